//! The snapshots that are under way, for which the log is kept.

use std::sync::{Arc, Weak};

use openraft::LogIdOptionExt;
use parking_lot::{Mutex, MutexGuard};

use crate::state_machine::Snapshot;

/// The snapshots that one replica is sending, by the first entry that each one lacks.
#[derive(Default)]
pub(crate) struct Transfers(Mutex<Vec<Weak<u64>>>);

impl Transfers {
    /// The transfer lasts until what this returns is dropped.
    pub(super) fn begin(&self, snapshot: &Snapshot) -> Arc<u64> {
        let next_index = Arc::new(snapshot.meta.last_log_id.next_index());
        self.under_way().push(Arc::downgrade(&next_index));
        next_index
    }

    /// The first entry that a receiver will need, once it has its snapshot.
    pub(crate) fn first_needed(&self) -> Option<u64> {
        self.under_way().iter().filter_map(Weak::upgrade).map(|next_index| *next_index).min()
    }

    fn under_way(&self) -> MutexGuard<'_, Vec<Weak<u64>>> {
        let mut transfers = self.0.lock();
        transfers.retain(|transfer| transfer.strong_count() > 0);
        transfers
    }
}
