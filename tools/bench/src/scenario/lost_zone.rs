//! Losing a whole zone under load, and getting it back, with no operator.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::Result;
use leaseflow_cluster::Node;
use leaseflow_net::fan_out::all_or_first_error;

use super::faults::kill_unannounced;
use super::findings::normal_p99_ms;
use crate::finding::Finding;
use crate::finding::Goal::AtMost;
use crate::traffic::{Class, Plan, Share};
use crate::workload::{Stretch, Workload, sleep_until_second, unix_ms_at};
use crate::zones::LOST_ZONE;

/// With fewer, the loss of one leaves no majority.
pub(crate) const ZONES_MIN: u16 = 3;
const RECOVERY_S_MAX: usize = 3;
const LATER_P99_MS_MAX: f64 = 100.0;

/// How the zone goes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Loss {
    Killed,
    /// Its nodes run on, but nothing passes the relays between zones.
    CutOff,
    /// As silent as a cut, and it needs no relays.
    Frozen,
}

/// Takes the zone away for as long as the plan's event lasts.
pub(super) async fn lose(
    workload: &mut Workload<'_>,
    mut plan: Plan,
    loss: Loss,
) -> Result<(Stretch, Vec<Finding>)> {
    let testbed = workload.testbed;
    let count = testbed.cluster().map_or(ZONES_MIN.into(), |cluster| cluster.spec.zones);
    let lost = *plan.shape.lost.insert(Share { index: LOST_ZONE, count });
    let (away, is_known) = (plan.window(plan.event_s.clone()), plan.is_loss_known.clone());
    let lose = async |start: Instant| {
        if let Ok(cluster) = testbed.cluster() {
            let zones = (loss == Loss::CutOff).then(|| testbed.zones()).transpose()?;
            let nodes_if = |wanted| -> Vec<_> {
                let nodes = cluster.nodes().iter();
                nodes.filter(|node| node.zone == Some(LOST_ZONE) && loss == wanted).collect()
            };
            let (killed, frozen) = (nodes_if(Loss::Killed), nodes_if(Loss::Frozen));
            sleep_until_second(start, away.start).await;
            zones.inspect(|zones| zones.set_cut(true));
            frozen.iter().try_for_each(|node| node.pause())?;
            kill_unannounced(&killed, &is_known).await?;
            sleep_until_second(start, away.end).await;
            zones.inspect(|zones| zones.set_cut(false));
            frozen.iter().try_for_each(|node| node.resume())?;
            all_or_first_error(killed.into_iter().map(Node::start)).await?;
            cluster.wait_until_ready().await?;
        } else {
            let [from, to] = [away.start, away.end].map(|second| unix_ms_at(start, second));
            eprintln!("take the first zone away at Unix ms {from}, and bring it back at {to}");
            sleep_until_second(start, away.start).await;
            kill_unannounced(&[], &is_known).await?;
            sleep_until_second(start, away.end).await;
            testbed.wait_until_ready(lost).await?;
        }
        is_known.store(false, Relaxed);
        Ok(start.elapsed().as_secs_f64() - away.end as f64)
    };
    let survivors = testbed.live_tenures_outside(lost).await?;
    let (stretch, ready_s) = workload.run_beside(plan, lose).await?;
    let live = testbed.live_tenures().await?;
    let fenced = survivors.iter().filter(|tenure| !live.contains(tenure)).count();

    let mut findings = judge(&stretch, ready_s);
    let name = "workers of other zones that were fenced";
    findings.push(Finding::new(name, fenced as f64, "", AtMost(0.0)));
    Ok((stretch, findings))
}

/// `ready_s` is how long after its return the zone was ready.
fn judge(stretch: &Stretch, ready_s: f64) -> Vec<Finding> {
    let away = stretch.plan.window(stretch.plan.event_s.clone());
    let (timeline, measured) = (&stretch.timeline, stretch.plan.measured());
    let (normal_ms, end) = (normal_p99_ms(stretch), measured.end);
    let recovery_s = timeline.seconds_until_p99_is_within(normal_ms, away.start..end);
    let recovered = away.end.min(away.start + RECOVERY_S_MAX);
    let [all, without, back, later] =
        [measured, recovered..away.end, away.end..end, recovered..end]
            .map(|seconds| timeline.summary(&Class::ALL, seconds));
    let (recovery, limit) =
        (format!("p99 is within {normal_ms:.0} ms again after"), AtMost(LATER_P99_MS_MAX));
    vec![
        Finding::new("requests left unanswered", all.unanswered as f64, "", AtMost(0.0)),
        Finding::new(recovery, recovery_s, "s", AtMost(RECOVERY_S_MAX as f64)),
        Finding::new(
            format!("worst ten-second p99 from {RECOVERY_S_MAX} s on"),
            later.worst_ten_seconds_p99_ms,
            "ms",
            AtMost(normal_ms),
        ),
        Finding::new(
            "  worst one-second p99 without the zone",
            without.worst_second_p99_ms,
            "ms",
            limit,
        ),
        Finding::new("  and from its return on", back.worst_second_p99_ms, "ms", limit),
        // A return that ends after the load does was not put to the test.
        Finding::new(
            "it had its clients back after",
            ready_s,
            "s",
            AtMost((end - away.end) as f64),
        ),
    ]
}
