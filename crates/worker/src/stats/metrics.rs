//! What only the shell can count.

use std::time::Duration;

use leaseflow_engine::Command;
use leaseflow_protocol::request::{Answer, Outcome};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;

const STATUSES: [&str; 5] = ["committed", "aborted", "read", "refused", "unknown"];
const LATENCY_US_MAX: u64 = 3_600_000_000;

pub(crate) struct Metrics {
    pub(crate) answers: Family<[(&'static str, &'static str); 1], Counter>,
    /// The members of `answers`, looked up once.
    by_status: [Counter; STATUSES.len()],
    /// Those of the `committed` answers that are to queries.
    queries: Counter,
    pub(crate) peer_bytes: Counter,
    pub(crate) peer_messages_dropped: Counter,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let answers = Family::<_, Counter>::default();
        Self {
            by_status: STATUSES.map(|status| answers.get_or_create(&[("status", status)]).clone()),
            answers,
            queries: Counter::default(),
            peer_bytes: Counter::default(),
            peer_messages_dropped: Counter::default(),
        }
    }

    pub(crate) fn count_answer(&self, answer: &Answer) {
        let [committed, aborted, read, refused, unknown] = &self.by_status;
        let counter = match answer {
            Answer::Decided { outcome: Outcome::Committed { .. }, .. } => committed,
            Answer::Decided { outcome: Outcome::Aborted { .. }, .. } => aborted,
            Answer::Found(_) | Answer::Undecided => read,
            Answer::Refused(_) | Answer::IdReused { .. } => refused,
            Answer::Unknown(_) => unknown,
            Answer::Held(_) => return,
        };
        counter.inc();
    }

    pub(crate) fn count_if_query(&self, command: &Command, answer: &Answer) {
        if matches!(command, Command::Query(..) | Command::QueryWithId(..))
            && !command.is_watch()
            && matches!(answer, Answer::Decided { outcome: Outcome::Committed { .. }, .. })
        {
            self.queries.inc();
        }
    }

    /// How many answers did not turn their requests away.
    pub(crate) fn served(&self) -> u64 {
        let [committed, aborted, read, ..] = &self.by_status;
        committed.get() + aborted.get() + read.get()
    }

    /// How many have been given, by status. A query changes nothing, so it counts as a read.
    pub(crate) fn answer_counts(&self) -> [(&'static str, u64); STATUSES.len()] {
        let mut counts = self.by_status.each_ref().map(Counter::get);
        let [committed, _, read, ..] = &mut counts;
        let queries = self.queries.get().min(*committed);
        (*committed, *read) = (*committed - queries, *read + queries);
        std::array::from_fn(|index| (STATUSES[index], counts[index]))
    }
}

/// Latencies to within a sixteenth, with no lock. Prometheus's buckets are made from them.
#[derive(Clone, Debug)]
pub(crate) struct Latencies(hdrhistogram::Histogram<u64>);

/// Microseconds, and how many requests took that long.
pub(crate) type LatencyCounts = Vec<(u64, u64)>;

impl Default for Latencies {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new_with_max(LATENCY_US_MAX, 1).expect("the range is valid"))
    }
}

impl Latencies {
    pub(crate) fn record(&mut self, latency: Duration) {
        self.0.saturating_record(latency.as_micros() as u64);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("all have the same range");
    }

    pub(crate) fn since(&self, earlier: &Self) -> Self {
        let mut later = self.clone();
        // This fails only for the empty report of an engine that has stopped.
        later.0.subtract(&earlier.0).map_or_else(|_| Self::default(), |()| later)
    }

    pub(crate) fn counts(&self) -> LatencyCounts {
        let pair = |bucket: hdrhistogram::iterators::IterationValue<u64>| {
            (self.0.median_equivalent(bucket.value_iterated_to()), bucket.count_at_value())
        };
        self.0.iter_recorded().map(pair).collect()
    }

    /// `counts` may come from another process, so nothing in it can overflow.
    pub(crate) fn add(&mut self, counts: &LatencyCounts) {
        for &(latency_us, count) in counts {
            self.0.saturating_record_n(latency_us, count.min(u32::MAX.into()));
        }
    }

    pub(crate) fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let middle_us = || self.0.median_equivalent(self.0.value_at_quantile(quantile));
        (!self.0.is_empty()).then(|| middle_us() as f64 / 1e3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn latencies(all_ms: impl Iterator<Item = u64>) -> Latencies {
        let mut latencies = Latencies::default();
        all_ms.for_each(|ms| latencies.record(Duration::from_millis(ms)));
        latencies
    }

    #[test]
    fn quantiles_are_those_of_all_workers_requests_together() {
        let mut all = latencies(1..=900);
        all.add(&latencies(901..=1000).counts());
        assert!((all.quantile_ms(0.5).unwrap() - 500.0).abs() < 5.0);
        assert!((all.quantile_ms(0.99).unwrap() - 990.0).abs() < 30.0);
        assert_eq!(all.since(&all).quantile_ms(0.5), None);
    }
}
