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

use super::journal::{Journal, Waiter};
use crate::commit::Barrier;

pub(crate) type Snapshots = Barrier<SnapshotEpoch>;

impl From<SnapshotEpoch> for Waiter {
    fn from(snapshot: SnapshotEpoch) -> Self {
        Self::Snapshot(snapshot)
    }
}

impl Snapshots {
    pub(crate) fn enter_that_of(&mut self, record: &Record, journal: &mut Journal) {
        if let Some(before_image) = record.before_image() {
            self.enter(before_image.snapshot, journal);
        }
    }
}
