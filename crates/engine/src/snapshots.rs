//! Snapshot epochs, which let a backup read one consistent state while commits go on.
//!
//! This is a Chandy-Lamport cut, with copy-on-write. A workflow is *after* a snapshot if this
//! tenure had entered that epoch when it gave the workflow to an executor. The first such write to
//! a key keeps the old value in the record, as its *before-image*, which is what the backup reads.
//!
//! Workers enter at different moments. If A has entered and writes `x`, B must not copy `x` to `y`
//! before it has entered too, or the backup would have the new `y` and the old `x`. So every
//! message carries its sender's epoch, and a tenure enters that of a before-image before it uses
//! the record (rule 13).

use leaseflow_protocol::{Record, SnapshotEpoch};

use crate::commit::{Commit, Waiter};

#[derive(Default)]
pub(crate) struct Snapshots {
    entered: SnapshotEpoch,
    parts_running: usize,
    /// How many of those are from before it.
    stragglers: usize,
    /// The latest snapshot with everything before it durable.
    pub durable: SnapshotEpoch,
}

impl Snapshots {
    pub(crate) fn entered(&self) -> SnapshotEpoch {
        self.entered
    }

    pub(crate) fn enter(&mut self, snapshot: SnapshotEpoch, commit: &mut Commit) {
        if snapshot > self.entered {
            (self.entered, self.stragglers) = (snapshot, self.parts_running);
            self.mark_unless_straggling(commit);
        }
    }

    pub(crate) fn enter_that_of(&mut self, record: &Record, commit: &mut Commit) {
        if let Some(before_image) = record.before_image() {
            self.enter(before_image.snapshot, commit);
        }
    }

    /// Gives the snapshot that a new part is after.
    pub(crate) fn begin_part(&mut self) -> SnapshotEpoch {
        self.parts_running += 1;
        self.entered
    }

    /// Notes that a part which was dispatched in `snapshot` is in the journal.
    pub(crate) fn end_part(&mut self, snapshot: SnapshotEpoch, commit: &mut Commit) {
        self.parts_running -= 1;
        if snapshot < self.entered {
            self.stragglers -= 1;
            self.mark_unless_straggling(commit);
        }
    }

    fn mark_unless_straggling(&mut self, commit: &mut Commit) {
        if self.stragglers == 0 {
            commit.journal.hold(Waiter::Snapshot(self.entered));
        }
    }
}
