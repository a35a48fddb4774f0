//! The epoch of imports: a fencing token for the batches that a killed import leaves on their way.
//!
//! It is random, so no other cluster has had it. It is kept in many keys that always change
//! together, so that an import's workers need not pass one key between them.

use leaseflow_protocol::request::{Answer, Operation};
use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Key, Space, Value};

use super::transaction::Transaction;
use crate::submission::Submission;

/// In [`Space::Queue`], which no workflow can reach, under a name that backups leave out.
pub(crate) fn epoch_key(copy: u8) -> Key {
    Key::new(Space::Queue, &format!("import/{copy}"))
}

pub(super) fn begin_epoch(submission: &Submission, transaction: &mut Transaction<'_>) -> Answer {
    let epoch = Value::from(&submission.priority.seed.to_le_bytes()[..]);
    for key in (0..=u8::MAX).map(epoch_key) {
        transaction.write(Space::Queue, key.name(), Some(epoch.clone()));
    }
    Answer::Found(Some(epoch))
}

/// The answer for a batch whose epoch is over.
pub(super) fn refuse_if_fenced(
    operation: &Operation,
    transaction: &mut Transaction<'_>,
) -> Result<Option<Answer>, Stop> {
    let Operation::FencedImport { epoch, copy, .. } = operation else { return Ok(None) };
    let current = transaction.read(Space::Queue, epoch_key(*copy).name())?;
    Ok((current.as_ref() != Some(epoch)).then_some(Answer::Found(current)))
}

pub(super) fn is_import(operation: &Operation) -> bool {
    matches!(operation, Operation::Import { .. } | Operation::FencedImport { .. })
}
