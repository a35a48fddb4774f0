//! Adding up the workers' samples.
//!
//! Latencies are added as histograms, so the p99 is that of all requests together.
//! Samples come from other processes, so no sum here may overflow.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use leaseflow_protocol::admin::HotKey;
use leaseflow_protocol::overview::{HeldKey, LatestAbort, Overview, WorkerHealth, WorkflowCounts};
use leaseflow_protocol::traces::TraceStats;

use crate::stats::failures;
use crate::stats::metrics::Latencies;
use crate::stats::sample::Sample;
use crate::stats::tally::{count_abort, keep_latest};

const HOT_KEYS_MAX: usize = 100;
const FAILURES_MAX: usize = 100;

/// A worker, and its sample if it gave one.
pub(super) type Surveyed = (WorkerHealth, Option<Arc<Sample>>);

/// Fills in all that comes from the workers.
pub(super) fn merge(surveyed: Vec<Surveyed>) -> Overview {
    let mut overview = Overview::default();
    let mut latencies = Latencies::default();
    let mut workflows = BTreeMap::<String, WorkflowCounts>::new();
    let mut traces = BTreeMap::<String, TraceStats>::new();
    let mut aborts = Vec::<LatestAbort>::new();
    for (mut worker, sample) in surveyed {
        if let Some(sample) = sample {
            latencies.add(&sample.latencies);
            for (name, rate) in &sample.per_second {
                *overview.traffic.per_second.entry(name.clone()).or_default() += rate;
            }
            for counts in &sample.workflows {
                add_counts(workflows.entry(counts.name.clone()).or_default(), counts);
            }
            for stats in &sample.traces {
                traces.entry(stats.workflow.clone()).or_default().add(stats);
            }
            let held = |hot| HeldKey { holder: worker.name.clone(), hot };
            overview.hot_keys.extend(sample.hot_keys.iter().cloned().map(held));
            aborts.extend_from_slice(&sample.latest_aborts);
            overview.failures.extend_from_slice(&sample.failures);
            overview.backlog = overview.backlog.take().or_else(|| sample.backlog.clone());
            worker.vitals = Some(sample.vitals.clone());
        }
        overview.workers.push(worker);
    }
    overview.traffic.wait_p50_ms = latencies.quantile_ms(0.5);
    overview.traffic.wait_p99_ms = latencies.quantile_ms(0.99);
    // Shorter first, so that worker-2 comes before worker-10.
    overview.workers.sort_by_cached_key(|worker| (worker.name.len(), worker.name.clone()));
    overview.hot_keys = hottest(mem::take(&mut overview.hot_keys));
    overview.workflows = workflows.into_values().collect();
    overview.traces = traces.into_values().collect();
    overview.latest_aborts = keep_latest(aborts);
    overview.failures = failures::keep_latest(overview.failures, FAILURES_MAX);
    overview
}

fn add_counts(sum: &mut WorkflowCounts, counts: &WorkflowCounts) {
    sum.name.clone_from(&counts.name);
    sum.committed = sum.committed.saturating_add(counts.committed);
    sum.replayed = sum.replayed.saturating_add(counts.replayed);
    sum.undecided = sum.undecided.saturating_add(counts.undecided);
    sum.committed_per_second += counts.committed_per_second;
    sum.aborted_per_second += counts.aborted_per_second;
    for (code, count) in &counts.aborted {
        count_abort(&mut sum.aborted, code, *count);
    }
}

/// Each key once, with the uses of its escrows added.
fn hottest(keys: Vec<HeldKey>) -> Vec<HeldKey> {
    let (mut escrows, mut homes): (Vec<_>, Vec<_>) =
        keys.into_iter().partition(|key| key.hot.reason == HotKey::ESCROW_REASON);
    // Samples are not taken at one instant, so a key that has just moved may be in two.
    homes.sort_by_key(|key| Reverse(key.hot.held_ms));
    let mut keys: BTreeMap<_, _> = homes.into_iter().map(|it| (it.hot.key.clone(), it)).collect();
    // A counter with no home is shown at one worker for good, or it would seem to move.
    escrows.sort_by(|one, other| one.holder.cmp(&other.holder));
    for escrow in escrows {
        let HotKey { uses_per_second, workers, .. } = escrow.hot;
        let add = |whole: &mut HeldKey| {
            whole.hot.uses_per_second += uses_per_second;
            whole.hot.workers += workers;
        };
        keys.entry(escrow.hot.key.clone()).and_modify(add).or_insert(escrow);
    }
    let mut keys: Vec<_> = keys.into_values().collect();
    keys.sort_by(|one, other| other.hot.uses_per_second.total_cmp(&one.hot.uses_per_second));
    keys.truncate(HOT_KEYS_MAX);
    keys
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_counter_is_one_hot_key_with_all_its_uses() {
        let held = |key: &str, holder: &str, held_ms, reason: &str| {
            let (key, reason) = (key.into(), reason.into());
            let hot = HotKey { key, uses_per_second: 10.0, workers: 1.0, held_ms, reason };
            HeldKey { holder: holder.into(), hot }
        };
        let moved = [held("moved", "a", 900, ""), held("moved", "b", 5, "")];
        let escrows = ["c", "a", "b"].map(|holder| held("fees", holder, 1, HotKey::ESCROW_REASON));
        let keys = hottest([&moved[..], &escrows].concat());
        let shown = keys.iter().map(|it| (&*it.hot.key, &*it.holder, it.hot.uses_per_second));
        assert_eq!(Vec::from_iter(shown), [("fees", "a", 30.0), ("moved", "b", 10.0)]);
    }
}
