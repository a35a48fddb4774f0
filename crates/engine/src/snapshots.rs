//! Consistent snapshots, or snapshot epochs, which let a backup read one state while commits go on.
//!
//! A workflow is *after* a snapshot if this tenure had entered the snapshot when it gave
//! the workflow to an executor. The first such write to a key keeps the old value
//! in the record, as its *before-image*. A tenure enters a snapshot before it uses a record
//! with such a before-image (rule 13), so nothing before a snapshot depends on anything after it.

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
