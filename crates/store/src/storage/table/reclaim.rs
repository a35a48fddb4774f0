//! Giving back the disk of tombstones, and of ids that have been forgotten.
//!
//! Such rows already read as absent, so replicas may drop them at different times. Every compaction
//! of a whole table drops some, which costs no write of its own. So that an idle table shrinks
//! too, such compactions are also asked for. However often, they take only a small share of the time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use leaseflow_machines::Records;
use parking_lot::Mutex;
use rocksdb::properties::{ESTIMATE_NUM_KEYS, LIVE_SST_FILES_SIZE};
use rocksdb::{CompactOptions, DB};

use super::compaction::Compactions;

/// A forced compaction is followed by a second's rest for each so many bytes that it wrote. Its
/// own length would be a poor measure, since it waits for every other thread.
const BYTES_PER_SECOND_OF_REST: u64 = 512 << 10;
/// A table as small as this needs none.
const FREE_BYTES: u64 = 32 << 20;

/// Compacts a whole table in the background when asked, and stops when it is dropped.
pub(super) struct Reclaimer {
    database: Arc<DB>,
    compactions: Compactions,
    compactions_asked: AtomicU64,
    /// Holds one request, since a compaction meets all that were made before it began.
    requests: SyncSender<()>,
    requested: Arc<Mutex<Receiver<()>>>,
    /// About how many the last compaction left. `None` after each checkpoint, which adds rows.
    rows_left: Arc<Mutex<Option<u64>>>,
    /// `None` until one could be started.
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl Reclaimer {
    /// `database` must have been opened with `compactions` as its filter.
    pub(super) fn start(database: Arc<DB>, compactions: Compactions) -> Self {
        let (requests, requested) = sync_channel(1);
        let (requested, thread) = (Arc::new(requested.into()), None.into());
        let (compactions_asked, rows_left) = (0.into(), Arc::default());
        let reclaimer = Self {
            database,
            compactions,
            compactions_asked,
            requests,
            requested,
            rows_left,
            thread,
        };
        reclaimer.start_thread();
        reclaimer
    }

    /// If none is to be had, a request waits until the next checkpoint tries again.
    fn start_thread(&self) {
        let mut thread = self.thread.lock();
        if thread.is_none() {
            let (database, compactions) = (self.database.clone(), self.compactions.clone());
            let (requested, rows_left) = (self.requested.clone(), self.rows_left.clone());
            let work =
                move || compact_when_asked(&database, &requested.lock(), &compactions, &rows_left);
            *thread = thread::Builder::new().name("reclaim".into()).spawn(work).ok();
        }
    }

    pub(super) fn drop_obsolete(&self, records: Records, compactions: u64) {
        self.start_thread();
        self.compactions.handle_saved(records);
        *self.rows_left.lock() = None;
        if self.compactions_asked.fetch_max(compactions, Ordering::Relaxed) < compactions {
            self.request_compaction();
        }
    }

    pub(super) fn rows_left(&self) -> Option<u64> {
        *self.rows_left.lock()
    }

    pub(super) fn request_compaction(&self) {
        self.requests.try_send(()).ok();
    }
}

fn compact_when_asked(
    database: &DB,
    requested: &Receiver<()>,
    compactions: &Compactions,
    rows_left: &Mutex<Option<u64>>,
) {
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    let mut next_at = Instant::now();
    while requested.recv().is_ok() {
        while !compactions.is_closed() && Instant::now() < next_at {
            thread::park_timeout(next_at.saturating_duration_since(Instant::now()));
        }
        if compactions.is_closed() {
            return;
        }
        // The first settles every operand, and only the second can drop what that leaves.
        (0..2).for_each(|_| database.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options));
        let rows = database.property_int_value(ESTIMATE_NUM_KEYS).ok().flatten();
        *rows_left.lock() = rows;
        let bytes = database.property_int_value(LIVE_SST_FILES_SIZE).ok().flatten().unwrap_or(0);
        let rest_seconds = bytes.saturating_sub(FREE_BYTES) / BYTES_PER_SECOND_OF_REST;
        next_at = Instant::now() + Duration::from_secs(rest_seconds);
    }
}

impl Drop for Reclaimer {
    fn drop(&mut self) {
        self.database.cancel_all_background_work(false);
        self.compactions.close();
        self.request_compaction();
        if let Some(thread) = self.thread.get_mut().take() {
            thread.thread().unpark();
            thread.join().ok();
        }
    }
}
