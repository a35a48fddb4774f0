//! Offering one key more than it can take, and spikes of orders on a few.

use anyhow::Result;

use super::findings::{GOODPUT_PERCENT_MIN, recovery};
use super::plans::Plans;
use crate::finding::Goal::{AtLeast, AtMost};
use crate::finding::{Finding, P99_MS_MAX};
use crate::traffic::{Class, Plan, Source, Stream};
use crate::workload::{Stretch, Workload};

const FIRST_RATE: f64 = 250.0;
/// A probe that commits less of what it offers is past the key's peak.
const KEPT_UP_SHARE_MIN: f64 = 0.95;
/// How near the search brings the rates on each side of the peak.
const GAP_RATIO_MAX: f64 = 1.2;
const SPIKE_P99_MS_MAX: f64 = 25.0;

/// Adds the key's overload to `plan`, for the length of its event.
pub(super) async fn overload(
    workload: &mut Workload<'_>,
    plans: &Plans<'_>,
    mut plan: Plan,
) -> Result<(Stretch, Vec<Finding>)> {
    let peak = match plans.args.key_rate {
        Some(rate) => rate.into(),
        None => find_peak(workload, plans).await?,
    };
    let per_second = plans.multiple() * peak;
    plan.streams.push(Stream { source: Source::HotTransfers, per_second, event_only: true });
    let stretch = workload.run(plan).await?;

    let Stretch { plan, timeline, .. } = &stretch;
    let calm = timeline.summary(&[Class::Rides], plan.window(0..plan.event_s.start));
    let [bystanders, hot] = [Class::Rides, Class::Transfers]
        .map(|class| timeline.summary(&[class], plan.window(plan.event_s.clone())));
    let (goodput, multiple) = (hot.committed_per_second, plans.multiple());
    let findings = vec![
        Finding::plain("the key's own peak", peak, "a second"),
        Finding::plain(format!("its goodput at {multiple} times that"), goodput, "a second"),
        Finding::new("  against it", 100.0 * goodput / peak, "%", AtLeast(GOODPUT_PERCENT_MIN)),
        Finding::plain("p99 of bystanders before", calm.p99_ms, "ms"),
        Finding::new("  meanwhile", bystanders.p99_ms, "ms", AtMost(P99_MS_MAX)),
        recovery(&stretch),
    ];
    Ok((stretch, findings))
}

/// The most that the key commits in any probe, with no other traffic and however long the waits.
async fn find_peak(workload: &mut Workload<'_>, plans: &Plans<'_>) -> Result<f64> {
    let (mut rate, mut peak) = (FIRST_RATE, 1.0_f64);
    let (mut kept_up, mut fell_behind) = (FIRST_RATE / 4.0, f64::INFINITY);
    while fell_behind / kept_up > GAP_RATIO_MAX {
        let streams = vec![Stream::constant(Source::HotTransfers, rate)];
        let stretch = workload.run(Plan { streams, ..plans.probe(rate) }).await?;
        let probe = stretch.timeline.summary(&Class::ALL, stretch.plan.measured());
        eprintln!("{rate:>9.0} a second on one key: {:.0} committed", probe.committed_per_second);
        peak = peak.max(probe.committed_per_second);
        if probe.committed as f64 >= KEPT_UP_SHARE_MIN * probe.due as f64 {
            kept_up = rate;
        } else {
            fell_behind = rate;
        }
        rate = (kept_up * fell_behind).sqrt().min(4.0 * kept_up);
    }
    Ok(peak)
}

pub(super) fn spikes(Stretch { plan, timeline, .. }: &Stretch) -> Vec<Finding> {
    let [orders, bystanders] =
        [Class::Orders, Class::Rides].map(|class| timeline.summary(&[class], plan.measured()));
    vec![
        Finding::new("p99 of orders", orders.p99_ms, "ms", AtMost(SPIKE_P99_MS_MAX)),
        Finding::plain("  in the worst spike", orders.worst_second_p99_ms, "ms"),
        Finding::new("p99 of bystanders", bystanders.p99_ms, "ms", AtMost(P99_MS_MAX)),
    ]
}
