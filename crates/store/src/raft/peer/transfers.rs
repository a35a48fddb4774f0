//! The snapshots that are under way, for which the log is kept.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use openraft::LogIdOptionExt;
use parking_lot::{Mutex, MutexGuard};

use crate::raft::log::Log;
use crate::state_machine::{Contents, Snapshot};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// However small a table is, its transfer may take as long as it takes to write the log so many times.
const RETAINED_LOGS_MAX: u64 = 4;

/// Ends once so much has been logged since `snapshot` that its transfer should be given up. Its
/// link is then slower than the log grows, so its receiver could not catch up anyway.
pub(super) fn outgrown(
    snapshot: &Snapshot,
    log: &Log,
    retained_bytes: u64,
) -> impl Future<Output = io::Error> + use<> {
    let table_bytes = if let Contents::Outgoing(_, bytes) = snapshot.snapshot { bytes } else { 0 };
    let limit = log.header().end_offset + 2 * table_bytes + RETAINED_LOGS_MAX * retained_bytes;
    let log = log.clone();
    async move {
        while log.header().end_offset <= limit {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        tracing::warn!("a snapshot is begun again, since its link is slower than the log grows");
        io::Error::other("the log has outgrown a snapshot")
    }
}

/// The snapshots that one replica is sending, by the first entry that each one lacks.
#[derive(Default)]
pub(crate) struct Transfers {
    sending: Mutex<Vec<Weak<u64>>>,
    /// Whether the last was [given up](outgrown), so that its receiver surely lacks it.
    pub was_given_up: AtomicBool,
}

impl Transfers {
    /// The transfer lasts until what this returns is dropped.
    pub(super) fn begin(&self, snapshot: &Snapshot) -> Arc<u64> {
        self.was_given_up.store(false, Ordering::Relaxed);
        let next_index = Arc::new(snapshot.meta.last_log_id.next_index());
        self.under_way().push(Arc::downgrade(&next_index));
        next_index
    }

    /// The first entry that a receiver will need, once it has its snapshot.
    pub(crate) fn first_needed(&self) -> Option<u64> {
        self.under_way().iter().filter_map(Weak::upgrade).map(|next_index| *next_index).min()
    }

    fn under_way(&self) -> MutexGuard<'_, Vec<Weak<u64>>> {
        let mut transfers = self.sending.lock();
        transfers.retain(|transfer| transfer.strong_count() > 0);
        transfers
    }
}
