//! What each step of a restore does to the mark, and to the keys that it loads.
//!
//! No step overwrites a key or an id, so a restore cannot undo what a client has done. Whether the
//! cluster is fit to be restored into at all is for the command to find out.

use leaseflow_protocol::request::{Answer, Code, Problem};
use leaseflow_protocol::restore::{Batch, MARK, Mark, RestoreStep};
use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Space, Tenure};

use crate::layers::queues;
use crate::submission::Submission;
use crate::transaction::Transaction;

fn decode(stored: &[u8]) -> Mark {
    Mark::decode(stored).expect("only this module writes it")
}

pub(super) fn perform(
    step: &RestoreStep,
    submission: &Submission,
    tenure: Tenure,
    transaction: &mut Transaction<'_>,
) -> Result<Answer, Stop> {
    let stored = transaction.read(Space::Queue, MARK)?;
    let mark = stored.as_deref().map(decode);
    let mark = match (step, mark) {
        (RestoreStep::Begin { nonce, deployment }, mark)
            if mark.as_ref().is_none_or(Mark::is_blank) =>
        {
            Mark::new(*nonce, *deployment)
        }
        (RestoreStep::Load { nonce, number, batch }, Some(mut mark))
            if mark.nonce == *nonce && mark.is_open() && !mark.has(*number) =>
        {
            if !mark.add(*number) {
                return Ok(refusal("this batch is too far ahead of the others".to_owned()));
            }
            if let Some(refusal) = load(batch, submission, tenure, transaction)? {
                transaction.discard_writes();
                return Ok(refusal);
            }
            mark
        }
        (RestoreStep::Reach { nonce, stage }, Some(mut mark))
            if mark.nonce == *nonce && mark.is_open() =>
        {
            mark.stage = mark.stage.max(*stage);
            mark
        }
        _ => return Ok(Answer::Found(stored)),
    };
    let value = Some(mark.encode());
    transaction.write(Space::Queue, MARK, value.clone());
    Ok(Answer::Found(value))
}

/// Gives the answer that turns the batch away, if it cannot be loaded.
fn load(
    Batch { kind, pairs }: &Batch,
    submission: &Submission,
    tenure: Tenure,
    transaction: &mut Transaction<'_>,
) -> Result<Option<Answer>, Stop> {
    let Some(space) = kind.space() else {
        let has_room = queues::restore(transaction, tenure, submission.priority, pairs)?;
        let reason = "the events and timers that are loaded have yet to be queued";
        return Ok((!has_room).then(|| submission.not_run(Code::Overloaded, reason)));
    };
    for (name, value) in pairs {
        if transaction.read(space, name)?.is_some() {
            let advice = "restore into a new cluster, and keep clients away from it";
            return Ok(Some(refusal(format!("a client has written {name:?}; {advice}"))));
        }
        transaction.write(space, name, Some(value.clone()));
    }
    Ok(None)
}

fn refusal(message: String) -> Answer {
    Answer::Refused(Problem::new(Code::BadRequest, message))
}
