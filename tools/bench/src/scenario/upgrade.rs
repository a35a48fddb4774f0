//! A rolling upgrade under load, done as the docs tell an operator to, with no pause between nodes.

use std::env;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use leaseflow_cluster::{Node, Release, Role};

use super::faults::blocking;
use super::findings::worst_seconds_ms;
use crate::finding::Finding;
use crate::finding::Goal::AtMost;
use crate::traffic::{Class, Plan};
use crate::workload::{Stretch, Workload, sleep_until_second};

const P99_MS_MAX: f64 = 100.0;

/// Restarts each store node and then each worker on this program, and finalizes.
pub(super) async fn roll(
    workload: &mut Workload<'_>,
    plan: Plan,
) -> Result<(Stretch, Vec<Finding>)> {
    let (testbed, at_s) = (workload.testbed, plan.window(plan.event_s.clone()).start);
    let (cluster, release) = (testbed.cluster()?, Release::of(env::current_exe()?));
    let before = testbed.client().upgrade().await?.version;
    let upgrade = async |start: Instant| {
        sleep_until_second(start, at_s).await;
        let mut stages = Vec::new();
        for role in [Role::Store, Role::Worker] {
            for node in cluster.with_role(role).filter(|node| !node.is_postgres()) {
                let began = start.elapsed();
                blocking(node, Node::stop).await?;
                node.run_by(&release).start().await?;
                cluster.wait_until_ready().await?;
                stages.push((format!("restarting {}", node.name), began..start.elapsed()));
            }
        }
        let began = start.elapsed();
        let after = testbed.client().finalize_upgrade().await?.version;
        stages.push(("finalizing".to_owned(), began..start.elapsed()));
        Ok((stages, after, start.elapsed().as_secs_f64() - at_s as f64))
    };
    let (stretch, (stages, after, took_s)) = workload.run_beside(plan, upgrade).await?;
    let known = testbed.client().upgrade().await?;
    ensure!(known.version == after && known.target == after, "it was not finalized: {known:?}");

    let Stretch { plan, timeline, .. } = &stretch;
    let failed = timeline.summary(&Class::ALL, plan.measured()).unanswered;
    let [calm_ms, worst_ms] = worst_seconds_ms(&stretch);
    // Whatever came after the load had ended was not put to the test.
    let load_left_s = (plan.measured().end - at_s) as f64;
    let going = format!("going from cluster version {before} to {after} took");
    let mut findings = vec![
        Finding::new(going, took_s, "s", AtMost(load_left_s)),
        Finding::new("requests that failed", failed as f64, "", AtMost(0.0)),
        Finding::plain("worst one-second p99 before the upgrade", calm_ms, "ms"),
        Finding::new("  from then on", worst_ms, "ms", AtMost(P99_MS_MAX)),
    ];
    for (stage, Range { start, end }) in stages {
        let seconds = start.as_secs() as usize..(end + Duration::from_secs(1)).as_secs() as usize;
        let worst_ms = timeline.summary(&Class::ALL, seconds).worst_second_p99_ms;
        let name = format!("  {stage}, for {:.1} s", (end - start).as_secs_f64());
        findings.push(Finding::plain(name, worst_ms, "ms"));
    }
    Ok((stretch, findings))
}
