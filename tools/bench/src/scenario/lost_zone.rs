//! Losing a whole zone under load, and getting it back, with no operator.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::Result;
use futures::future::try_join_all;
use leaseflow_cluster::Node;

use super::faults::blocking;
use super::findings::normal_p99_ms;
use crate::finding::Finding;
use crate::finding::Goal::AtMost;
use crate::traffic::{Class, Plan, Share};
use crate::workload::{Stretch, Workload, sleep_until_second};
use crate::zones::LOST_ZONE;

const RECOVERY_S_MAX: usize = 3;
const LATER_P99_MS_MAX: f64 = 100.0;

/// Kills the zone's nodes, or if `is_silent` cuts them off, for as long as the plan's event lasts.
pub(super) async fn lose(
    workload: &mut Workload<'_>,
    mut plan: Plan,
    is_silent: bool,
) -> Result<(Stretch, Vec<Finding>)> {
    let (cluster, zones) = (workload.testbed.cluster()?, workload.testbed.zones()?);
    plan.shape.lost_zone = Some(Share { index: LOST_ZONE, count: cluster.spec.zones });
    let (away, is_back) = (plan.window(plan.event_s.clone()), plan.is_zone_back.clone());
    let victims = cluster.nodes().iter().filter(|node| node.zone == Some(LOST_ZONE) && !is_silent);
    let lose = async |start: Instant| {
        sleep_until_second(start, away.start).await;
        zones.set_cut(is_silent);
        try_join_all(victims.clone().map(|victim| blocking(victim, Node::kill))).await?;
        sleep_until_second(start, away.end).await;
        zones.set_cut(false);
        try_join_all(victims.clone().map(Node::start)).await?;
        cluster.wait_until_ready().await?;
        is_back.store(true, Relaxed);
        Ok(start.elapsed().as_secs_f64() - away.end as f64)
    };
    let (stretch, ready_s) = workload.run_beside(plan, lose).await?;

    let (timeline, measured) = (&stretch.timeline, stretch.plan.measured());
    let (normal_ms, end) = (normal_p99_ms(&stretch), measured.end);
    let recovery_s = timeline.seconds_until_p99_is_within(normal_ms, away.start..end);
    let recovered = away.end.min(away.start + RECOVERY_S_MAX);
    let [all, without, back, later] =
        [measured, recovered..away.end, away.end..end, recovered..end]
            .map(|seconds| timeline.summary(&Class::ALL, seconds));
    let (recovery, limit) =
        (format!("p99 is within {normal_ms:.0} ms again after"), AtMost(LATER_P99_MS_MAX));
    let findings = vec![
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
    ];
    Ok((stretch, findings))
}
