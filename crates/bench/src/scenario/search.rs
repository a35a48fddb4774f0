//! Finding the highest rate at which the slowest 1% wait at most 10 ms.
//!
//! Short probes double the rate until the cluster cannot keep up, and then narrow
//! the gap. A probe is too short to see compaction, so a rate is only reported as
//! sustained once a run of full length has held it. Every try is on the curve.

use anyhow::Result;

use super::plans::Plans;
use crate::args::core_count;
use crate::report::{Finding, Goal, Point};
use crate::system::Subject;
use crate::traffic::{Class, Plan};
use crate::workload::{Stretch, Workload};

pub(crate) const P99_MS_MAX: f64 = 10.0;
const FIRST_RATE_PER_CORE: f64 = 125.0;
const RATE_MIN: f64 = 50.0;
/// How near the lowest miss must be to the highest rate that held.
const GAP_RATIO_MAX: f64 = 1.05;
const FULL_RUNS_MAX: usize = 4;
const STEP_DOWN: f64 = 0.85;

pub(super) struct Search<'a> {
    plans: &'a Plans<'a>,
    pub(super) curve: Vec<Point>,
}

impl<'a> Search<'a> {
    pub(super) fn new(plans: &'a Plans<'a>) -> Self {
        Self { plans, curve: Vec::new() }
    }

    pub(super) async fn given_or_share_of_highest(
        &mut self,
        given: Option<u32>,
        share: f64,
        workload: &mut Workload<'_, impl Subject>,
    ) -> Result<f64> {
        match given {
            Some(rate) => Ok(rate.into()),
            None => Ok(share * self.probe(workload).await?),
        }
    }

    /// The last run of full length, which held unless the finding says otherwise.
    pub(super) async fn confirm_highest(
        &mut self,
        workload: &mut Workload<'_, impl Subject>,
    ) -> Result<(Stretch, Vec<Finding>)> {
        let mut rate = self.probe(workload).await?;
        let mut runs_left = if self.curve.iter().any(Point::holds) { FULL_RUNS_MAX } else { 1 };
        loop {
            let (point, stretch) = self.try_rate(rate, self.plans.full(rate), workload).await?;
            runs_left -= 1;
            if point.holds() || runs_left == 0 {
                let goal = Goal::AtMost(P99_MS_MAX);
                let finding = Finding::new("p99 at the rate found", point.all.p99_ms, "ms", goal);
                return Ok((stretch, vec![finding]));
            }
            rate = (rate * STEP_DOWN).round();
        }
    }

    async fn probe(&mut self, workload: &mut Workload<'_, impl Subject>) -> Result<f64> {
        while let Some(rate) = next_rate(&self.curve, FIRST_RATE_PER_CORE * core_count() as f64) {
            self.try_rate(rate, self.plans.probe(rate), workload).await?;
        }
        Ok(best_rate(&self.curve))
    }

    async fn try_rate(
        &mut self,
        rate: f64,
        plan: Plan,
        workload: &mut Workload<'_, impl Subject>,
    ) -> Result<(Point, Stretch)> {
        let stretch = workload.run(plan).await?;
        let all = stretch.timeline.summary(&Class::ALL, stretch.plan.measured());
        let point = Point { offered_per_second: rate, seconds: stretch.plan.length_s, all };
        eprintln!("{rate:>9} a second for {} s: p99 {:.2} ms", point.seconds, all.p99_ms);
        self.curve.push(point);
        Ok((point, stretch))
    }
}

fn highest(curve: &[Point], condition: impl Fn(&Point) -> bool) -> Option<f64> {
    let rates = curve.iter().filter(|point| condition(point)).map(|point| point.offered_per_second);
    rates.reduce(f64::max)
}

/// What to probe after `curve`, if anything.
fn next_rate(curve: &[Point], first: f64) -> Option<f64> {
    let Some(top) = highest(curve, |_| true) else { return Some(first) };
    let best = highest(curve, Point::holds);
    // One miss may be a hiccup, so it takes two in a row to stop the climb.
    if curve.iter().all(Point::keeps_up) && best.is_none_or(|best| top < 4.0 * best) {
        return Some(2.0 * top);
    }
    let rates = curve.iter().map(|point| point.offered_per_second);
    let Some(best) = best else {
        let lower = (rates.fold(top, f64::min) / 2.0).round();
        return (lower >= RATE_MIN).then_some(lower);
    };
    let miss = rates.filter(|rate| *rate > best).reduce(f64::min)?;
    (miss / best > GAP_RATIO_MAX).then(|| (best * miss).sqrt().round())
}

/// The highest rate that held. If none did, half of the highest that was kept up with.
fn best_rate(curve: &[Point]) -> f64 {
    let half_of_capacity = || Some(highest(curve, Point::keeps_up)? / 2.0);
    highest(curve, Point::holds).or_else(half_of_capacity).unwrap_or(RATE_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Timeline;

    /// Searches a system that has the given p99 at each rate, and falls behind at 100,000.
    fn search(p99_ms: impl Fn(f64) -> f64) -> (f64, Vec<Point>) {
        let mut curve = Vec::new();
        while let Some(rate) = next_rate(&curve, 4_000.0) {
            let mut all = Timeline::default().summary(&Class::ALL, 0..1);
            (all.due, all.committed) = (rate as u64, rate.min(100_000.0) as u64);
            all.p99_ms = p99_ms(rate);
            curve.push(Point { offered_per_second: rate, seconds: 1, all });
            assert!(curve.len() < 20);
        }
        (best_rate(&curve), curve)
    }

    #[test]
    fn it_closes_in_on_the_limit_from_either_side() {
        for limit in [300.0, 4_100.0, 50_000.0, 99_000.0] {
            let (found, _) = search(|rate| 10.0 * rate / limit);
            assert!((0.95 * limit..=limit).contains(&found), "{found} for {limit}");
        }
    }

    #[test]
    fn one_hiccup_does_not_end_the_climb() {
        let (found, _) = search(|rate| if rate == 8_000.0 { 30.0 } else { rate / 5_000.0 });
        assert!(found > 45_000.0);
    }

    #[test]
    fn where_no_rate_holds_the_whole_curve_is_measured() {
        let (found, curve) = search(|_| 25.0);
        assert_eq!((found, highest(&curve, |_| true)), (32_000.0, Some(128_000.0)));
    }
}
