//! An entry's id that only gets later, and that tasks can wait on.

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::consensus::LogId;

/// A watch channel would wake its receivers in a random order.
#[derive(Default)]
pub(crate) struct Rising {
    entry: Mutex<Option<LogId>>,
    raised: Notify,
}

impl Rising {
    pub(crate) fn get(&self) -> Option<LogId> {
        *self.entry.lock()
    }

    pub(crate) fn raise(&self, entry: LogId) {
        let mut latest = self.entry.lock();
        if Some(entry) > *latest {
            *latest = Some(entry);
            drop(latest);
            self.raised.notify_waiters();
        }
    }

    /// Waits until it is later than `seen`, and moves that up.
    pub(crate) async fn next(&self, seen: &mut Option<LogId>) -> LogId {
        loop {
            let raised = self.raised.notified();
            if let Some(entry) = self.get().filter(|entry| Some(*entry) > *seen) {
                return *seen.insert(entry);
            }
            raised.await;
        }
    }

    /// Waits until it is `entry`, or a later one of the same leader. One leader has one log.
    pub(crate) async fn reach(&self, entry: LogId) {
        let mut seen = None;
        loop {
            let latest = self.next(&mut seen).await;
            if latest.leader_id == entry.leader_id && latest.index >= entry.index {
                return;
            }
        }
    }
}
