//! Refusing writes while the store's disks are nearly full.
//!
//! Reads go on, and so does whatever makes room: deletes, and the queues' steps. A run that only
//! reads stores its outcome, so that too is refused once the reserve is nearly used up.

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
    let counts_ids = view.is_reserve_spent || submission.command.is_bulk();
    (!is_exempt && transaction.needs_room(counts_ids)).then(|| {
        let reason = format!(
            "the disk of {node} is nearly full, so only reads and deletes are served; \
             grow it, add store nodes, or delete keys"
        );
        submission.not_run(Code::Unavailable, &reason)
    })
}

#[test]
fn an_outcome_or_an_unchanged_page_or_an_escrow_stops_no_cleanup() {
    use leaseflow_protocol::Key;
    use leaseflow_protocol::Space::{Escrow, Id, Page, User};

    use crate::transaction::Cell;

    let needs_room = |writes: &[(_, Option<&'static str>, Option<&'static str>)]| {
        let cell = |&(space, old, _): &(_, Option<&'static str>, _)| {
            Cell::held(Key::new(space, "k"), old.map(Into::into))
        };
        let mut cells = Vec::from_iter(writes.iter().map(cell));
        let indexes = Vec::from_iter(0..cells.len());
        let mut transaction = Transaction::new(&mut cells, &indexes);
        for (space, _, new) in writes {
            transaction.write(*space, "k", new.map(Into::into));
        }
        [false, true].map(|counts_ids| transaction.needs_room(counts_ids))
    };
    let (outcome, deletion) = ((Id, None, Some("an outcome")), (User, Some("1"), None));
    assert_eq!(needs_room(&[outcome]), [false, true]);
    assert_eq!(needs_room(&[outcome, deletion]), [false, false]);
    assert_eq!(needs_room(&[(Page, Some("leaf"), Some("leaf"))]), [false, false]);
    assert_eq!(needs_room(&[deletion, (Escrow, None, Some("100"))]), [false, false]);
    assert_eq!(needs_room(&[(Escrow, None, Some("100"))]), [true, true]);
    assert_eq!(needs_room(&[(User, Some("1"), Some("2"))]), [true, true]);
}
