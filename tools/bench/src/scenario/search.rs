//! Finding the highest rate at which the slowest 1% wait no longer than a limit.
//!
//! Short probes double the rate until it misses, and then narrow the gap. One stall can
//! spoil a probe, so the miss that bounds the answer must happen twice. A probe is also
//! too short to see compaction, so only a run of full length can give the answer. All
//! this is done on one population, and every try is on the curve.

use anyhow::Result;

use super::plans::Plans;
use crate::args::core_count;
use crate::finding::{Finding, Goal};
use crate::report::Point;
use crate::system::Subject;
use crate::traffic::{Class, Plan};
use crate::workload::{Stretch, Workload};

const FIRST_RATE_PER_CORE: f64 = 125.0;
const RATE_MIN: f64 = 50.0;
/// How near the lowest miss must be to the highest rate that held, among probes,
const PROBE_GAP_RATIO_MAX: f64 = 1.05;
/// and among full runs, which cost ten times as much.
const FULL_GAP_RATIO_MAX: f64 = 1.15;
const FULL_RUNS_MAX: usize = 6;
/// After the first full run that misses. Each further step is the square of the last.
const FIRST_STEP_DOWN: f64 = 0.9;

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

    /// The fastest run of full length that held. If none did, the finding says so.
    pub(super) async fn confirm_highest(
        &mut self,
        workload: &mut Workload<'_, impl Subject>,
    ) -> Result<(Stretch, Vec<Finding>)> {
        let first = self.probe(workload).await?;
        let probe_count = self.curve.len();
        let is_hopeful = self.curve.iter().any(Point::holds);
        let (mut point, mut stretch) = self.try_rate(first, Plans::full, workload).await?;
        while is_hopeful && let Some(rate) = next_full_rate(&self.curve[probe_count..]) {
            let (next_point, next_stretch) = self.try_rate(rate, Plans::full, workload).await?;
            if next_point.holds() || !point.holds() {
                (point, stretch) = (next_point, next_stretch);
            }
        }
        let goal = Goal::AtMost(point.p99_ms_max);
        Ok((stretch, vec![Finding::new("p99 at the rate found", point.all.p99_ms, "ms", goal)]))
    }

    async fn probe(&mut self, workload: &mut Workload<'_, impl Subject>) -> Result<f64> {
        let first = FIRST_RATE_PER_CORE * core_count() as f64;
        while let Some(rate) = next_probe_rate(&self.curve, first) {
            self.try_rate(rate, Plans::probe, workload).await?;
        }
        Ok(best_rate(&self.curve))
    }

    async fn try_rate(
        &mut self,
        rate: f64,
        plan: fn(&Plans<'a>, f64) -> Plan,
        workload: &mut Workload<'_, impl Subject>,
    ) -> Result<(Point, Stretch)> {
        let stretch = workload.run(plan(self.plans, rate)).await?;
        let all = stretch.timeline.summary(&Class::ALL, stretch.plan.measured());
        let (seconds, p99_ms_max) = (stretch.plan.length_s, self.plans.p99_ms_max());
        let point = Point { offered_per_second: rate, seconds, p99_ms_max, all };
        eprintln!("{rate:>9} a second for {seconds} s: p99 {:.2} ms", all.p99_ms);
        self.curve.push(point);
        Ok((point, stretch))
    }
}

fn highest(curve: &[Point], condition: impl Fn(&Point) -> bool) -> Option<f64> {
    let rates = curve.iter().filter(|point| condition(point)).map(|point| point.offered_per_second);
    rates.reduce(f64::max)
}

/// The rates that were tried above `floor`, from the lowest up, with their repeats.
fn rates_above(curve: &[Point], floor: f64) -> Vec<f64> {
    let rates = curve.iter().map(|point| point.offered_per_second);
    let mut rates: Vec<f64> = rates.filter(|rate| *rate > floor).collect();
    rates.sort_by(f64::total_cmp);
    rates
}

/// What to probe after `probes`, if anything.
fn next_probe_rate(probes: &[Point], first: f64) -> Option<f64> {
    let Some(top) = highest(probes, |_| true) else { return Some(first) };
    let Some(best) = highest(probes, Point::holds) else {
        // A cold start can spoil the low rates, so the whole curve is worth having.
        if probes.iter().all(Point::keeps_up) {
            return Some(2.0 * top);
        }
        let lower = (rates_above(probes, 0.0)[0] / 2.0).round();
        return (lower >= RATE_MIN).then_some(lower);
    };
    match rates_above(probes, best)[..] {
        [] => Some(2.0 * best),
        [miss, ..] if miss / best > PROBE_GAP_RATIO_MAX => Some((best * miss).sqrt().round()),
        [miss, again, ..] if miss == again => None,
        [miss, ..] => Some(miss),
    }
}

/// The highest rate that held. If none did, half of the highest that was kept up with.
fn best_rate(probes: &[Point]) -> f64 {
    let half_of_capacity = || Some(highest(probes, Point::keeps_up)? / 2.0);
    highest(probes, Point::holds).or_else(half_of_capacity).unwrap_or(RATE_MIN)
}

/// What to run at full length after `runs`, if anything.
fn next_full_rate(runs: &[Point]) -> Option<f64> {
    let best = highest(runs, Point::holds);
    let miss = *rates_above(runs, best.unwrap_or(0.0)).first()?;
    let rate = match best {
        _ if runs.len() >= FULL_RUNS_MAX => return None,
        Some(best) if miss / best <= FULL_GAP_RATIO_MAX => return None,
        Some(best) => (best * miss).sqrt(),
        None => miss * FIRST_STEP_DOWN.powi(1 << (runs.len() - 1)),
    };
    (rate >= RATE_MIN).then_some(rate.round())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Timeline;

    /// Of a system that falls behind at 100,000.
    fn point(rate: f64, p99_ms: f64) -> Point {
        let mut all = Timeline::default().summary(&Class::ALL, 0..1);
        (all.due, all.committed, all.p99_ms) = (rate as u64, rate.min(100_000.0) as u64, p99_ms);
        Point { offered_per_second: rate, seconds: 1, p99_ms_max: crate::finding::P99_MS_MAX, all }
    }

    /// `p99_ms` is given a rate, and how many probes came before.
    fn probe(p99_ms: impl Fn(f64, usize) -> f64) -> (f64, Vec<Point>) {
        let mut curve = Vec::new();
        while let Some(rate) = next_probe_rate(&curve, 4_000.0) {
            curve.push(point(rate, p99_ms(rate, curve.len())));
            assert!(curve.len() < 25);
        }
        (best_rate(&curve), curve)
    }

    #[test]
    fn it_closes_in_on_the_limit_from_either_side() {
        for limit in [300.0, 4_100.0, 50_000.0, 99_000.0] {
            let (found, _) = probe(|rate, _| 10.0 * rate / limit);
            assert!((0.95 * limit..=limit).contains(&found), "{found} for {limit}");
        }
    }

    #[test]
    fn no_single_stall_lowers_the_answer() {
        for stalled in 0..12 {
            let p99_ms = |rate, index| if index == stalled { 30.0 } else { rate / 5_000.0 };
            let (found, _) = probe(p99_ms);
            assert!((47_500.0..=50_000.0).contains(&found), "{found} after stall {stalled}");
        }
    }

    #[test]
    fn where_no_rate_holds_the_whole_curve_is_measured() {
        let (found, curve) = probe(|_, _| 25.0);
        assert_eq!((found, highest(&curve, |_| true)), (32_000.0, Some(128_000.0)));
    }

    #[test]
    fn full_runs_find_a_limit_that_probes_were_too_short_to_see() {
        for limit in [80_000.0, 75_000.0, 60_000.0, 40_000.0] {
            let run = |rate| point(rate, 10.0 * rate / limit);
            let mut runs = vec![run(80_000.0)];
            while let Some(rate) = next_full_rate(&runs) {
                runs.push(run(rate));
            }
            let found = highest(&runs, Point::holds).unwrap();
            assert!((0.87 * limit..=limit).contains(&found), "{found} for {limit}");
        }
    }
}
