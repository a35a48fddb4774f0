//! A histogram of waits that takes no lock, and can be read back.
//!
//! Each doubling has four buckets, so a quantile is within a quarter of the truth
//! and histograms of many workers can be added. Prometheus sees only the doublings.

use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use serde::{Deserialize, Serialize};

const STEPS: usize = 4;
const DOUBLINGS: usize = 16;
/// From 250 µs to 16 s.
const BOUNDS_US: [u64; STEPS * DOUBLINGS + 1] = {
    let (mut bounds, mut index) = ([0; STEPS * DOUBLINGS + 1], 0);
    while index < bounds.len() {
        bounds[index] = ((250 << (index / STEPS)) * (STEPS + index % STEPS) / STEPS) as u64;
        index += 1;
    }
    bounds
};
/// The last is for whatever is over every bound.
const BUCKET_COUNT: usize = BOUNDS_US.len() + 1;

pub(crate) struct Waits {
    buckets: [AtomicU64; BUCKET_COUNT],
    sum_us: AtomicU64,
}

/// A copy of the buckets.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct WaitCounts {
    buckets: Vec<u64>,
    sum_us: u64,
}

impl Waits {
    pub(crate) fn new() -> Self {
        Self { buckets: std::array::from_fn(|_| 0.into()), sum_us: 0.into() }
    }

    pub(crate) fn record(&self, wait: Duration) {
        let wait_us = wait.as_micros() as u64;
        self.buckets[BOUNDS_US.partition_point(|bound| *bound < wait_us)].fetch_add(1, Relaxed);
        self.sum_us.fetch_add(wait_us, Relaxed);
    }

    pub(crate) fn counts(&self) -> WaitCounts {
        let buckets = self.buckets.iter().map(|bucket| bucket.load(Relaxed)).collect();
        WaitCounts { buckets, sum_us: self.sum_us.load(Relaxed) }
    }
}

impl WaitCounts {
    pub(crate) fn since(&self, earlier: &Self) -> Self {
        let buckets = self.buckets.iter().zip(&earlier.buckets).map(|(now, then)| now - then);
        Self { buckets: buckets.collect(), sum_us: self.sum_us.wrapping_sub(earlier.sum_us) }
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.buckets.resize(BUCKET_COUNT, 0);
        for (sum, count) in self.buckets.iter_mut().zip(&other.buckets) {
            *sum = sum.saturating_add(*count);
        }
        self.sum_us = self.sum_us.wrapping_add(other.sum_us);
    }

    /// Takes the waits in a bucket to be spread evenly over it.
    pub(crate) fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let counts = self.buckets.iter().map(|count| *count as f64);
        let mut rank = quantile * counts.clone().sum::<f64>();
        let bound_ms = |index: usize| BOUNDS_US[index.min(BOUNDS_US.len() - 1)] as f64 / 1e3;
        for (index, count) in counts.enumerate().filter(|(_, count)| *count > 0.0) {
            if rank <= count {
                let low_ms = index.checked_sub(1).map_or(0.0, bound_ms);
                return Some(low_ms + (bound_ms(index) - low_ms) * rank / count);
            }
            rank -= count;
        }
        None
    }
}

impl EncodeMetric for WaitCounts {
    fn encode(&self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        let (mut doublings, mut count) = (Vec::new(), 0);
        for (index, bucket) in self.buckets.iter().enumerate() {
            count += bucket;
            match BOUNDS_US.get(index) {
                Some(_) if index % STEPS != 0 => continue,
                Some(bound_us) => doublings.push((*bound_us as f64 / 1e6, count)),
                None => doublings.push((f64::INFINITY, count)),
            }
            count = 0;
        }
        let (sum, count) = (self.sum_us as f64 / 1e6, self.buckets.iter().sum());
        encoder.encode_histogram::<NoLabelSet>(sum, count, &doublings, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::encoding::text::encode;
    use prometheus_client::registry::Registry;

    use super::*;

    fn counts(waits_ms: impl IntoIterator<Item = u64>) -> WaitCounts {
        let waits = Waits::new();
        waits_ms.into_iter().for_each(|wait_ms| waits.record(Duration::from_millis(wait_ms)));
        waits.counts()
    }

    #[test]
    fn quantiles_are_those_of_all_workers_requests_together() {
        let mut all = counts(1..=900);
        all.add(&counts(901..=1000));
        assert!((all.quantile_ms(0.5).unwrap() - 500.0).abs() < 5.0);
        assert!((all.quantile_ms(0.99).unwrap() - 990.0).abs() < 30.0);
        assert_eq!(all.since(&all).quantile_ms(0.5), None);
    }

    #[test]
    fn prometheus_sees_every_wait_under_the_right_doubling() {
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register("wait", "", counts([0, 2, 3, 4, 5, 60_000]));
        encode(&mut text, &registry).unwrap();
        for (bound, count) in
            [("0.00025", 1), ("0.002", 2), ("0.004", 4), ("16.384", 5), ("+Inf", 6)]
        {
            assert!(text.contains(&format!("wait_bucket{{le=\"{bound}\"}} {count}\n")), "{text}");
        }
    }
}
