//! What a storm and an overload are judged by.

use std::ops::Range;

use crate::finding::Goal::{AtLeast, AtMost};
use crate::finding::{Finding, P99_MS_MAX};
use crate::meter::Metric;
use crate::traffic::Class;
use crate::workload::Stretch;

const STORM_P99_MS_MAX: f64 = 25.0;
/// How many times its calm value a second's p99 may be, and still be normal.
const P99_RATIO_MAX: f64 = 2.0;
/// How much of its locality a cluster must regain after a storm.
const LOCALITY_REGAINED_MIN: f64 = 0.9;
pub(super) const GOODPUT_PERCENT_MIN: f64 = 80.0;
const RECOVERY_S_MAX: f64 = 5.0;

pub(super) fn storm(stretch: &Stretch) -> Vec<Finding> {
    let plan = &stretch.plan;
    let Range { start, end } = plan.event_s;
    let [calm_ms, worst_ms] = worst_seconds_ms(stretch);

    // In a run of full length, the five seconds up to 30 s after the shift's end.
    let settled_s = (end - start) / 2;
    let settled = end + settled_s - settled_s.div_ceil(6)..end + settled_s;
    let [local_before, local_after] = [0..start, settled]
        .map(|seconds| 100.0 * stretch.change(plan.window(seconds)).local_share());
    let local_goal = AtLeast(LOCALITY_REGAINED_MIN * local_before);
    let moves = stretch.change(plan.window(start..end))[Metric::LeaseMoves];
    vec![
        Finding::plain("worst one-second p99 before the shift", calm_ms, "ms"),
        Finding::new("  from then on", worst_ms, "ms", AtMost(STORM_P99_MS_MAX)),
        against_calm(worst_ms, calm_ms),
        Finding::plain("lease moves in the shift", moves / f64::from(end - start), "a second"),
        Finding::plain("local workflows before the shift", local_before, "%"),
        Finding::new(format!("  {settled_s} s after its end"), local_after, "%", local_goal),
    ]
}

fn against_calm(worst_ms: f64, calm_ms: f64) -> Finding {
    let ratio = if calm_ms.is_finite() { worst_ms / calm_ms } else { f64::NAN };
    Finding::new("  against before", ratio, "times", AtMost(P99_RATIO_MAX))
}

/// How hard a flood really was. The moves include those of the cities' rides.
pub(super) fn flood(stretch: &Stretch, worker_count: usize) -> [Finding; 2] {
    let shift = stretch.plan.window(stretch.plan.event_s.clone());
    let each = |count: f64| count / (shift.len() * worker_count) as f64;
    let wanted = 2 * stretch.timeline.summary(&[Class::Transfers], shift.clone()).due;
    let moves = stretch.change(shift.clone())[Metric::LeaseMoves];
    [
        Finding::plain("keys that each worker wanted from others", each(wanted as f64), "a second"),
        Finding::plain("  leases that it was handed", each(moves), "a second"),
    ]
}

pub(super) fn overload(
    stretch: &Stretch,
    sustainable_per_second: f64,
    multiple: f64,
) -> Vec<Finding> {
    let Stretch { plan, timeline, readings, .. } = stretch;
    let Range { start, end } = plan.event_s;
    let summary = |seconds| timeline.summary(&Class::ALL, plan.window(seconds));
    let goodput = summary(start..end).committed_per_second;
    let goodput_percent = 100.0 * goodput / sustainable_per_second;

    let peak_mib = |seconds| {
        let bytes = readings[plan.window(seconds)].iter().map(|at| at[Metric::ResidentBytes]);
        bytes.fold(f64::NAN, f64::max) / f64::from(1 << 20)
    };
    let middle = start.midpoint(end);
    vec![
        Finding::plain("sustainable rate", sustainable_per_second, "a second"),
        Finding::plain(format!("goodput at {multiple} times that"), goodput, "a second"),
        Finding::new("  against it", goodput_percent, "%", AtLeast(GOODPUT_PERCENT_MIN)),
        recovery(stretch),
        Finding::plain("all nodes' peak memory before the overload", peak_mib(0..start), "MiB"),
        Finding::plain("  in its first half", peak_mib(start..middle), "MiB"),
        Finding::plain("  in its second half", peak_mib(middle..end), "MiB"),
        Finding::plain("  after it", peak_mib(end..plan.length_s), "MiB"),
    ]
}

/// The longest p99 that counts as normal after an event.
pub(super) fn normal_p99_ms(Stretch { plan, timeline, .. }: &Stretch) -> f64 {
    // The event catches requests of the second before it, whose waits would then pass for normal.
    let calm_s = plan.event_s.start.saturating_sub(1).max(1);
    let calm = timeline.summary(&Class::ALL, plan.window(0..calm_s));
    normal_after(calm.p99_ms)
}

/// A cluster that was failing before the event has no normal to regain, so no wait is within this.
fn normal_after(calm_ms: f64) -> f64 {
    if calm_ms.is_infinite() { f64::NAN } else { P99_MS_MAX.max(P99_RATIO_MAX * calm_ms) }
}

pub(super) fn busy_host(stretch: &Stretch) -> [Finding; 2] {
    let busy_s = stretch.plan.busy_s.clone();
    let busy = stretch.timeline.summary(&Class::ALL, stretch.plan.window(busy_s.clone()));
    [
        Finding::plain("worst one-second p99 on half the cores", busy.worst_second_p99_ms, "ms"),
        recovery_from(stretch, busy_s.end),
    ]
}

/// How long after an overload the last slow second ended.
pub(super) fn recovery(stretch: &Stretch) -> Finding {
    recovery_from(stretch, stretch.plan.event_s.end)
}

fn recovery_from(stretch: &Stretch, end: u32) -> Finding {
    let Stretch { plan, timeline, .. } = stretch;
    let normal_ms = normal_p99_ms(stretch);
    let p99_ms =
        |second: u32| timeline.summary(&Class::ALL, plan.window(second..second + 1)).p99_ms;
    let is_normal = |second| p99_ms(second) <= normal_ms;
    let recovery_s = match (end..plan.length_s).rfind(|second| !is_normal(*second)) {
        None => 0.0,
        Some(last) if last + 1 == plan.length_s => f64::INFINITY,
        Some(last) => f64::from(last + 1 - end),
    };
    let name = format!("p99 stays within {normal_ms:.0} ms again after");
    Finding::new(name, recovery_s, "s", AtMost(RECOVERY_S_MAX))
}

/// The worst second's p99 before the event, and from its start on.
pub(super) fn worst_seconds_ms(Stretch { plan, timeline, .. }: &Stretch) -> [f64; 2] {
    [0..plan.event_s.start, plan.event_s.start..plan.length_s]
        .map(|seconds| timeline.summary(&Class::ALL, plan.window(seconds)).worst_second_p99_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_goal_is_met_against_a_calm_in_which_requests_went_unanswered() {
        for (calm_ms, met) in [(20.0, Some(true)), (f64::INFINITY, Some(false))] {
            assert_eq!(against_calm(30.0, calm_ms).met, met);
            assert_eq!(Finding::new("", 30.0, "ms", AtMost(normal_after(calm_ms))).met, met);
        }
    }
}
