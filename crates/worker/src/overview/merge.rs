//! Adding up the workers' samples.
//!
//! Latencies are added as histograms, so the p99 is that of all requests together.
//! Samples come from other processes, so no sum here may overflow.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leaseflow_protocol::overview::{HeldKey, LatestAbort, Overview, WorkerHealth, WorkflowCounts};

use crate::failures;
use crate::metrics::Latencies;
use crate::sample::Sample;
use crate::tally::{count_abort, keep_latest};

const HOT_KEYS_MAX: usize = 100;
const FAILURES_MAX: usize = 100;

/// A worker, and its sample if it gave one.
pub(super) type Surveyed = (WorkerHealth, Option<Arc<Sample>>);

/// Fills in all that comes from the workers.
pub(super) fn merge(surveyed: Vec<Surveyed>) -> Overview {
    let mut overview = Overview::default();
    let mut latencies = Latencies::default();
    let mut workflows = BTreeMap::<String, WorkflowCounts>::new();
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
    // Samples are not taken at one instant, so a key that has just moved may be in two.
    let mut seen = BTreeSet::new();
    overview.hot_keys.sort_by_key(|key| key.hot.held_ms);
    overview.hot_keys.retain(|key| seen.insert(key.hot.key.clone()));
    let heat = |key: &HeldKey| key.hot.uses_per_second;
    overview.hot_keys.sort_by(|one, other| heat(other).total_cmp(&heat(one)));
    overview.hot_keys.truncate(HOT_KEYS_MAX);
    overview.workflows = workflows.into_values().collect();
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
