//! Recording a run that ended in an exception or at a limit.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::failure::{DEAD_LETTERS, FAILURE_CODES, Failure, is_traceparent};
use leaseflow_protocol::request::{Mode, Operation, Outcome};
use leaseflow_protocol::workflow::{Runner, Transaction as _};

use super::transaction::Transaction;
use crate::queues::Posting;
use crate::submission::Submission;

/// For an abort whose writes have been discarded. If it is a failure, tells the runner, and
/// posts a dead letter for its id. Says whether there was room for that.
pub(super) fn record_if_failure(
    submission: &Submission,
    outcome: &Outcome,
    tenure: Tenure,
    transaction: &mut Transaction<'_>,
    runner: &mut dyn Runner,
) -> bool {
    let (Operation::Run { workflow, arguments, id }, Outcome::Aborted { code, message }) =
        (&submission.operation, outcome)
    else {
        return true;
    };
    if !FAILURE_CODES.contains(&code.as_str()) || !transaction.is_for_real() {
        return true;
    }
    let Some((deployment, stack)) = runner.backtrace() else { return true };
    let traceparent = match submission.mode.as_deref() {
        Some(Mode::Traced(parent)) if is_traceparent(parent) => Some(parent.clone()),
        _ => None,
    };
    let failure = Failure {
        unix_ms: submission.priority.unix_ms,
        id: id.as_ref().map(|id| id.name.clone()),
        workflow: workflow.clone(),
        deployment,
        code: code.clone(),
        message: message.clone(),
        stack,
        traceparent,
        arguments: None,
    };
    if id.is_some() {
        let mut posting = Posting::new(transaction, submission);
        let emitted = posting.emit(DEAD_LETTERS, failure.to_event(arguments));
        // It stops only if it has missed an outbox, and so will run again.
        if emitted.and_then(|()| posting.finish(tenure)) == Ok(false) {
            return false;
        }
    }
    if transaction.is_for_real() {
        runner.report(failure);
    }
    true
}
