//! The entries that workers have shown one replica, until it has a leader to answer for them.

use std::collections::BTreeMap;
use std::time::Duration;

use leaseflow_protocol::store::Incarnation;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::consensus::LogId;
use crate::fingerprint::Fingerprint;

/// Each worker shows one at a time.
const ENTRIES_MAX: usize = 1024;

/// With when each was last shown, and in which incarnation.
#[derive(Default)]
pub(crate) struct Witnessed(Mutex<BTreeMap<Fingerprint, (Instant, Incarnation)>>);

impl Witnessed {
    pub(crate) fn record(&self, entry: Fingerprint, incarnation: Incarnation) {
        let mut entries = self.0.lock();
        entries.insert(entry, (Instant::now(), incarnation));
        if entries.len() > ENTRIES_MAX {
            entries.pop_first();
        }
    }

    pub(crate) fn latest(&self) -> Option<LogId> {
        self.0.lock().last_key_value().map(|(entry, _)| entry.id)
    }

    pub(crate) fn take_latest(&self) -> Option<(Fingerprint, Incarnation)> {
        self.0.lock().pop_last().map(|(entry, (_, incarnation))| (entry, incarnation))
    }

    pub(crate) fn forget_older_than(&self, age: Duration) {
        self.0.lock().retain(|_, (shown_at, _)| shown_at.elapsed() < age);
    }
}
