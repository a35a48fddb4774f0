//! Logging the failures of runs on this worker, and keeping the latest for the overview.
//!
//! Each workflow has a rate and a place of its own, so one that fails all the time hides no
//! other's one failure. Only deployed workflows run, so clients cannot make this grow.

use std::cmp::Reverse;
use std::collections::VecDeque;

use foldhash::HashMap;
use leaseflow_protocol::failure::Failure;
use parking_lot::Mutex;

use super::timing::LineBudget;
use crate::clock::unix_ms;

const LINES_PER_SECOND_MAX: usize = 5;
const KEPT_PER_WORKFLOW_MAX: usize = 16;
const SAMPLED_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Failures(Mutex<HashMap<String, Workflow>>);

#[derive(Default)]
struct Workflow {
    latest: VecDeque<Failure>,
    lines: LineBudget,
}

impl Failures {
    pub(crate) fn record(&self, failure: &Failure) {
        let Some(unlogged) = self.admit(failure, unix_ms() / 1000) else { return };
        // Text from user code is quoted, so that it cannot begin a false line.
        tracing::warn!(
            target: "workflow",
            id = failure.id,
            workflow = failure.workflow,
            deployment = failure.deployment.0,
            trial = failure.trial.then_some(true),
            code = failure.code,
            error = failure.message,
            stack = failure.stack.join(" < "),
            traceparent = failure.traceparent,
            unlogged = (unlogged > 0).then_some(unlogged),
            "a workflow failed"
        );
    }

    /// If it is to be logged, gives how many have not been.
    fn admit(&self, failure: &Failure, second: u64) -> Option<u64> {
        let mut workflows = self.0.lock();
        let workflow = workflows.entry(failure.workflow.clone()).or_default();
        let unlogged = workflow.lines.take(second, LINES_PER_SECOND_MAX)?;
        workflow.latest.truncate(KEPT_PER_WORKFLOW_MAX - 1);
        workflow.latest.push_front(failure.clone());
        Some(unlogged)
    }

    pub(crate) fn latest(&self) -> Vec<Failure> {
        let all = self.0.lock().values().flat_map(|it| it.latest.iter().cloned()).collect();
        keep_latest(all, SAMPLED_MAX)
    }
}

/// Newest first. Workflows take turns for the places, so each keeps its own latest.
pub(crate) fn keep_latest(mut failures: Vec<Failure>, count_max: usize) -> Vec<Failure> {
    failures.sort_by_key(|failure| Reverse(failure.unix_ms));
    let mut counts = HashMap::<String, usize>::default();
    let turn = |failure: Failure| {
        let count = counts.entry(failure.workflow.clone()).and_modify(|it| *it += 1).or_default();
        (*count, failure)
    };
    let mut in_turn: Vec<_> = failures.into_iter().map(turn).collect();
    in_turn.sort_by_key(|(turn, _)| *turn);
    let mut kept: Vec<_> = in_turn.into_iter().take(count_max).map(|(_, it)| it).collect();
    kept.sort_by_key(|failure| Reverse(failure.unix_ms));
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    fn failure(workflow: &str, unix_ms: u64) -> Failure {
        Failure { workflow: workflow.into(), unix_ms, ..Failure::default() }
    }

    #[test]
    fn a_flood_is_counted_and_hides_no_other_workflow() {
        let failures = Failures::default();
        let flood = |second| {
            (0..100).filter_map(|_| failures.admit(&failure("loud", 2), second)).collect::<Vec<_>>()
        };
        assert_eq!(flood(1), [0; 5]);
        assert_eq!(failures.admit(&failure("quiet", 1), 1), Some(0));
        assert_eq!(flood(2), [95, 0, 0, 0, 0]);
        assert_eq!(keep_latest(failures.latest(), 2), [failure("loud", 2), failure("quiet", 1)]);
    }
}
