//! Refusing writes while the store's disks are nearly full.
//!
//! Reads go on, and so does whatever makes room: deletes, and the queues' steps.

use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Answer, Code, Operation};

use crate::command::Command;
use crate::submission::Submission;
use crate::transaction::Transaction;

/// The answer in place of the run's own, if its writes must not be committed.
pub(super) fn refusal(
    submission: &Submission,
    view: &View,
    transaction: &Transaction<'_>,
) -> Option<Answer> {
    let node = view.full_node.as_ref()?;
    let is_exempt = matches!(
        submission.command,
        Command::Queue(_)
            | Command::Client(
                Operation::Get { .. } | Operation::Outcome { .. } | Operation::Cancel { .. }
            )
    );
    (!is_exempt && transaction.needs_room()).then(|| {
        let reason = format!(
            "the disk of {node} is nearly full, so only reads and deletes are served; \
             grow it, add store nodes, or delete keys"
        );
        submission.not_run(Code::Unavailable, &reason)
    })
}
