//! The global promo's scenarios, which watch its lease from the side.
//!
//! The traffic is told nothing of what is seen here.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::time::sleep;

use crate::finding::Goal::AtMost;
use crate::finding::{Finding, P99_MS_MAX};
use crate::job::Kind;
use crate::testbed::Testbed;
use crate::traffic::{Class, Plan};
use crate::workload::{Stretch, Workload, sleep_until_second, unix_ms_at};

pub(super) const PAUSE_S: u32 = 3;
/// A worker that answers nothing for this long was paused, and for longer than its lease.
const SILENCE_MIN: Duration = Duration::from_secs(2);
const HOT_P99_MS_MAX: f64 = 25.0;
const OUTAGE_S_MAX: f64 = 2.5;

pub(super) async fn hot(
    workload: &mut Workload<'_>,
    plan: Plan,
) -> Result<(Stretch, Vec<Finding>)> {
    let (testbed, key, measured) = (workload.testbed, promo_key(workload), plan.measured());
    // A lease's token rises by one with each move.
    let count_moves = async |start| {
        sleep_until_second(start, measured.start).await;
        let first = testbed.lease(&key).await?.token;
        sleep_until_second(start, measured.end).await;
        Ok(testbed.lease(&key).await?.token.0.saturating_sub(first.0))
    };
    let (stretch, moves) = workload.run_beside(plan, count_moves).await?;
    let [hot, bystanders] = [Class::HotRides, Class::Rides]
        .map(|class| stretch.timeline.summary(&[class], measured.clone()));
    let moves_per_second = moves as f64 / measured.len() as f64;
    let findings = vec![
        Finding::new("hot rides left unanswered", hot.unanswered as f64, "", AtMost(0.0)),
        Finding::new("p99 of hot rides", hot.p99_ms, "ms", AtMost(HOT_P99_MS_MAX)),
        Finding::new("p99 of bystanders", bystanders.p99_ms, "ms", AtMost(P99_MS_MAX)),
        Finding::new("moves of the promo's lease", moves_per_second, "a second", AtMost(1.0)),
        budget_left(workload).await?,
    ];
    Ok((stretch, findings))
}

pub(super) async fn paused(
    workload: &mut Workload<'_>,
    plan: Plan,
) -> Result<(Stretch, Vec<Finding>)> {
    let (testbed, key) = (workload.testbed, promo_key(workload));
    let pause_at_s = plan.window(plan.event_s.clone()).start;
    let pause = async |start: Instant| {
        let Ok(cluster) = testbed.cluster() else {
            return watch_pause(testbed, &key, start, pause_at_s).await;
        };
        sleep_until_second(start, pause_at_s).await;
        let holder = holder_of(testbed, &key).await?;
        let node = cluster.node(&holder)?;
        node.pause()?;
        let paused_at = start.elapsed();
        sleep(Duration::from_secs(PAUSE_S.into())).await;
        node.resume()?;
        Ok((holder, Some(paused_at)))
    };
    let (mut stretch, (holder, paused_at)) = workload.run_beside(plan, pause).await?;
    let paused_at = paused_at.with_context(|| {
        format!("{holder} held the promo, but did not fall silent; pause it at the time printed")
    })?;
    // Finding the holder may have taken a while.
    let start_s = paused_at.as_secs_f64().round() as u32 - stretch.plan.warm_up_s;
    stretch.plan.event_s = start_s..start_s + PAUSE_S;
    let served_at = stretch.timeline.first_hot_commit_after(paused_at);
    let outage_s = served_at.map_or(f64::INFINITY, |at| at.saturating_sub(paused_at).as_secs_f64());
    let name = format!("promo served again, from the pause of {holder}");
    let outage = Finding::new(name, outage_s, "s", AtMost(OUTAGE_S_MAX));
    Ok((stretch, vec![outage, budget_left(workload).await?]))
}

/// Leaves the pause to the operator. Gives the holder, and when it fell silent, if it did.
async fn watch_pause(
    testbed: &Testbed,
    key: &str,
    start: Instant,
    from_s: usize,
) -> Result<(String, Option<Duration>)> {
    let to_s = from_s + PAUSE_S as usize;
    let [from, to] = [from_s, to_s].map(|second| unix_ms_at(start, second));
    eprintln!("pause the holder of {key} at Unix ms {from}, and resume it at {to}");
    sleep_until_second(start, from_s.saturating_sub(1)).await;
    let holder = holder_of(testbed, key).await?;
    let url = testbed.url_of(&holder).await?;
    sleep_until_second(start, from_s).await;
    let deadline = start + Duration::from_secs(to_s as u64);
    let silent_at = testbed.await_silence(&url, SILENCE_MIN, deadline).await?;
    Ok((holder, silent_at.map(|at| at - start)))
}

async fn holder_of(testbed: &Testbed, key: &str) -> Result<String> {
    testbed.lease(key).await?.holder.context("nobody holds the promo; pass a longer --warm-up")
}

/// The audit checks that it is not overdrawn, and that the receipts account for it.
async fn budget_left(workload: &Workload<'_>) -> Result<Finding> {
    let cents = workload.testbed.balance(&promo_key(workload)).await?;
    Ok(Finding::new("budget left", cents as f64, "cents", AtMost(0.0)))
}

fn promo_key(workload: &Workload<'_>) -> String {
    workload.names.key(Kind::Promo.account(workload.population.global_promo()))
}
