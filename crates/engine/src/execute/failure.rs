//! Recording a run that ended in an exception or at a limit.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::failure::{DEAD_LETTERS, Failure, Fault};
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::Runner;

use crate::layers::queues::Posting;
use crate::submission::Submission;
use crate::transaction::Transaction;

/// For an abort whose writes have been discarded. If it is a failure, tells the runner, and
/// posts a dead letter for its id. Says whether there was room for that.
pub(super) fn record_if_failure(
    submission: &Submission,
    outcome: &Outcome,
    tenure: Tenure,
    transaction: &mut Transaction<'_>,
    runner: &mut dyn Runner,
) -> bool {
    let (Some((workflow, arguments)), Outcome::Aborted { code, message }) =
        (submission.command.call(), outcome)
    else {
        return true;
    };
    if !matches!(transaction.fault, Some(Fault::Exception | Fault::Limit))
        || !transaction.is_for_real()
    {
        return true;
    }
    let Some((deployment, stack)) = runner.backtrace() else { return true };
    let traceparent = submission.command.traceparent().map(String::from);
    let id = submission.command.id();
    let failure = Failure {
        unix_ms: runner.store_time().date_ms(submission.priority.unix_ms, submission.lag),
        id: id.map(str::to_owned),
        workflow: workflow.to_owned(),
        deployment,
        code: code.clone(),
        message: message.clone(),
        stack,
        traceparent,
        arguments: None,
        trial: false,
    };
    if id.is_some() {
        let mut posting = Posting::new(submission.sender());
        let emitted = posting.emit(transaction, DEAD_LETTERS, failure.to_event(arguments));
        // It stops only if it has missed an outbox, and so will run again.
        if emitted.and_then(|()| posting.finish(transaction, tenure)) == Ok(false) {
            return false;
        }
    }
    if transaction.is_for_real() {
        runner.report(failure);
    }
    true
}
