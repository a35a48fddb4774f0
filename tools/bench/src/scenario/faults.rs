//! Scenarios that kill, restart or stall nodes under load, and measure what clients feel.
//!
//! Each leaves the cluster whole again, so that its books can be read and another run can follow.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use leaseflow_cluster::{Node, Role};
use leaseflow_net::fan_out::all_or_first_error;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, sleep_until};

use super::findings::{normal_p99_ms, worst_seconds_ms};
use crate::finding::Finding;
use crate::finding::Goal::AtMost;
use crate::traffic::{Class, Plan};
use crate::workload::{Stretch, Workload, sleep_until_second};

const LEADER_RECOVERY_S_MAX: f64 = 1.0;
const LEADER_AND_WORKER_RECOVERY_S_MAX: f64 = 1.5;
const RESTART_P99_MS_MAX: f64 = 50.0;
/// How long a load balancer goes on sending to a worker that is lost.
const HEALTH_CHECK: Duration = Duration::from_millis(100);
const STALL: Duration = Duration::from_millis(330);
const STALL_COUNT: u32 = 10;
/// A slow node is frozen for this long, and then runs for as long.
const SLOW_PERIOD: Duration = Duration::from_millis(30);
/// How long the cluster has to take a slow node's roles away.
const SLOW_GRACE_S: usize = 5;
const SLOW_P99_RATIO_MAX: f64 = 1.25;

/// Kills the store node that leads most groups, and the plan's dead worker if it has one.
pub(super) async fn kill(
    workload: &mut Workload<'_>,
    plan: Plan,
) -> Result<(Stretch, Vec<Finding>)> {
    let (testbed, at_s) = (workload.testbed, plan.window(plan.event_s.clone()).start);
    let cluster = testbed.cluster()?;
    let worker = plan.shape.lost.and_then(|dead| cluster.with_role(Role::Worker).nth(dead.index));
    let is_known = plan.is_loss_known.clone();
    let kill = async |start| {
        sleep_until_second(start, at_s - 1).await;
        let victims: Vec<_> = [testbed.chief_leader().await?].into_iter().chain(worker).collect();
        sleep_until_second(start, at_s).await;
        kill_unannounced(&victims, &is_known).await?;
        Ok(victims)
    };
    let (stretch, victims) = workload.run_beside(plan, kill).await?;
    all_or_first_error(victims.iter().map(|victim| victim.start())).await?;
    cluster.wait_until_ready().await?;

    let Stretch { plan, timeline, .. } = &stretch;
    let (normal_ms, rest) = (normal_p99_ms(&stretch), at_s..plan.measured().end);
    let recovery_s = timeline.seconds_until_p99_is_within(normal_ms, rest.clone());
    let goal = worker.map_or(LEADER_RECOVERY_S_MAX, |_| LEADER_AND_WORKER_RECOVERY_S_MAX);
    let recovered = rest.end.min(at_s.saturating_add(recovery_s.ceil() as usize))..rest.end;
    let [worst_ms, later_ms] =
        [rest, recovered].map(|seconds| timeline.summary(&Class::ALL, seconds).worst_second_p99_ms);
    let findings = vec![
        Finding::new(
            format!("p99 is within {normal_ms:.0} ms again after"),
            recovery_s,
            "s",
            AtMost(goal),
        ),
        Finding::plain("worst one-second p99 from the kill on", worst_ms, "ms"),
        Finding::plain("  once it had recovered", later_ms, "ms"),
    ];
    Ok((stretch, findings))
}

/// Clients learn of it a health check later.
pub(super) async fn kill_unannounced(victims: &[&Node], is_known: &AtomicBool) -> Result<()> {
    victims.iter().try_for_each(|victim| victim.begin_to_kill())?;
    sleep(HEALTH_CHECK).await;
    is_known.store(true, Ordering::Relaxed);
    all_or_first_error(victims.iter().map(|victim| blocking(victim, Node::kill))).await.map(drop)
}

/// Stops the store node that leads most groups as a service manager would, and starts it again.
pub(super) async fn restart(
    workload: &mut Workload<'_>,
    plan: Plan,
) -> Result<(Stretch, Vec<Finding>)> {
    let (testbed, at_s) = (workload.testbed, plan.window(plan.event_s.clone()).start);
    let restart = async |start| {
        sleep_until_second(start, at_s).await;
        let (node, began) = (testbed.chief_leader().await?, Instant::now());
        blocking(node, Node::stop).await?;
        let stopped_s = began.elapsed().as_secs_f64();
        node.start().await?;
        testbed.cluster()?.wait_until_ready().await?;
        Ok([stopped_s, began.elapsed().as_secs_f64()])
    };
    let (stretch, [stopped_s, ready_s]) = workload.run_beside(plan, restart).await?;
    let [calm_ms, worst_ms] = worst_seconds_ms(&stretch);
    let findings = vec![
        Finding::plain("worst one-second p99 before the restart", calm_ms, "ms"),
        Finding::new("  from then on", worst_ms, "ms", AtMost(RESTART_P99_MS_MAX)),
        Finding::plain("the node had stopped after", stopped_s, "s"),
        Finding::plain("  and was ready again after", ready_s, "s"),
    ];
    Ok((stretch, findings))
}

/// Freezes two store nodes at a time, each pair in turn, so that groups lose their quorum.
pub(super) async fn stall(
    workload: &mut Workload<'_>,
    plan: Plan,
) -> Result<(Stretch, Vec<Finding>)> {
    let (testbed, event) = (workload.testbed, plan.window(plan.event_s.clone()));
    let stores: Vec<_> = testbed.cluster()?.with_role(Role::Store).collect();
    let stall = async |start: Instant| {
        sleep_until_second(start, event.start - 1).await;
        let before = testbed.live_tenures().await?;
        let [first, span] = [event.start, event.len()].map(|it| Duration::from_secs(it as u64));
        for turn in 0..STALL_COUNT {
            sleep_until((start + first + span * turn / STALL_COUNT).into()).await;
            let pair = || stores.iter().cycle().skip(turn as usize).take(2);
            pair().try_for_each(|node| node.pause())?;
            sleep(STALL).await;
            pair().try_for_each(|node| node.resume())?;
        }
        Ok(before)
    };
    let (stretch, before) = workload.run_beside(plan, stall).await?;
    testbed.cluster()?.wait_until_ready().await?;
    let after = testbed.live_tenures().await?;
    // Tenures are numbered as they begin, so this counts those that came and went too.
    let [last_before, last] = [&before, &after].map(|live| live.iter().max().copied().unwrap_or(0));
    let begun = last.saturating_sub(last_before) as usize;
    let ended = (before.len() + begun).saturating_sub(after.len());
    let [calm_ms, worst_ms] = worst_seconds_ms(&stretch);
    let findings = vec![
        Finding::new("tenures ended", ended as f64, "", AtMost(0.0)),
        Finding::plain("worst one-second p99 before the stalls", calm_ms, "ms"),
        Finding::plain("  from then on", worst_ms, "ms"),
    ];
    Ok((stretch, findings))
}

/// Freezes the store node that leads most groups for half of the time, until the run ends.
pub(super) async fn slow_down(
    workload: &mut Workload<'_>,
    plan: Plan,
) -> Result<(Stretch, Vec<Finding>)> {
    let (testbed, event) = (workload.testbed, plan.window(plan.event_s.clone()));
    let slow_down = async |start: Instant| {
        sleep_until_second(start, event.start - 1).await;
        let node = testbed.chief_leader().await?;
        sleep_until_second(start, event.start).await;
        while start.elapsed().as_secs() < event.end as u64 {
            node.pause()?;
            sleep(SLOW_PERIOD).await;
            node.resume()?;
            sleep(SLOW_PERIOD).await;
        }
        Ok(())
    };
    let (stretch, ()) = workload.run_beside(plan, slow_down).await?;
    let settled = event.start + SLOW_GRACE_S.min(event.len() / 2);
    let [calm_ms, first_ms, later_ms] =
        [stretch.plan.measured().start..event.start, event.start..settled, settled..event.end]
            .map(|seconds| stretch.timeline.summary(&Class::ALL, seconds).p99_ms);
    let grace_s = settled - event.start;
    let ratio = if calm_ms.is_finite() { later_ms / calm_ms } else { f64::NAN };
    let findings = vec![
        Finding::plain("p99 before the node was slow", calm_ms, "ms"),
        Finding::plain(format!("  in its first {grace_s} s"), first_ms, "ms"),
        Finding::plain("  from then on", later_ms, "ms"),
        Finding::new("  against before", ratio, "times", AtMost(SLOW_P99_RATIO_MAX)),
    ];
    Ok((stretch, findings))
}

pub(super) async fn blocking(node: &Node, action: fn(&Node) -> Result<()>) -> Result<()> {
    let node = node.clone();
    spawn_blocking(move || action(&node)).await?
}
