//! Giving back the disk of tombstones, and of ids that have been forgotten.
//!
//! Such rows already read as absent, so replicas may drop them at different times. Every compaction
//! of a whole table drops some, which costs no write of its own. So that an idle table shrinks
//! too, such compactions are also asked for. However often, they take only a small share of the time,
//! unless the disk is short. Each waits until there is room for what it will write.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use leaseflow_machines::Records;
use leaseflow_store::parts::{Allotment, Volume, give_way};
use lz4_flex::block::{compress_into, get_maximum_output_size};
use parking_lot::Mutex;
use rocksdb::properties::{ESTIMATE_NUM_KEYS, LIVE_SST_FILES_SIZE, PropName};
use rocksdb::{CompactOptions, DB, ReadOptions};
use serde::{Deserialize, Serialize};

use super::compaction::Compactions;
use crate::seal;

/// A forced compaction is followed by a second's rest for each so many bytes that it wrote. Its
/// own length would be a poor measure, since it waits for every other thread.
const BYTES_PER_SECOND_OF_REST: u64 = 512 << 10;
/// A table as small as this needs none.
const FREE_BYTES: u64 = 32 << 20;
const REST_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// While the disk is short, a rest is this many times as long as the work before it.
const SHORT_REST_PER_WORK: u32 = 2;
/// RocksDB compresses about so much at a time.
const BLOCK_BYTES: usize = 4 << 10;
/// What it adds to a row: its lengths, its sequence number, and its share of the filter and index.
const ROW_OVERHEAD_BYTES: u64 = 12;
const PROGRESS: &str = "reclaimed";

/// Compacts a whole table in the background when asked, and stops when it is dropped.
pub(super) struct Reclaimer {
    shared: Arc<Shared>,
    compactions_asked: AtomicU64,
    /// Holds one request, since a compaction meets all that were made before it began.
    requests: SyncSender<()>,
    /// `None` until one could be started.
    thread: Mutex<Option<JoinHandle<()>>>,
}

struct Shared {
    database: Arc<DB>,
    compactions: Compactions,
    volume: Arc<Volume>,
    requested: Mutex<Receiver<()>>,
    /// About how many the last compaction left. `None` after each checkpoint, which adds rows.
    rows_left: Mutex<Option<u64>>,
    progress: Mutex<Progress>,
}

/// Saved, so that a start compacts only if the last boot left that undone. Its loss costs one compaction.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// What came with the last request that was met.
    reclaimed: Option<Records>,
    is_owing: bool,
    /// What came with the last request, until its compaction begins.
    #[serde(skip)]
    wanted: Option<Records>,
    #[serde(skip)]
    has_been_asked: bool,
}

impl Reclaimer {
    /// `database` must have been opened with `compactions` as its filter.
    pub(super) fn start(database: Arc<DB>, compactions: Compactions, volume: Arc<Volume>) -> Self {
        let (requests, requested) = sync_channel(1);
        let saved = fs::read(database.path().join(PROGRESS)).unwrap_or_default();
        let progress = Mutex::new(seal::open(&saved).unwrap_or_default());
        let (requested, rows_left) = (requested.into(), None.into());
        let shared =
            Arc::new(Shared { database, compactions, volume, requested, rows_left, progress });
        let reclaimer = Self { shared, compactions_asked: 0.into(), requests, thread: None.into() };
        reclaimer.start_thread();
        reclaimer
    }

    /// If none is to be had, a request waits until the next checkpoint tries again.
    fn start_thread(&self) {
        let mut thread = self.thread.lock();
        if thread.is_none() {
            let shared = self.shared.clone();
            let work = move || shared.compact_when_asked();
            *thread = thread::Builder::new().name("reclaim".into()).spawn(work).ok();
        }
    }

    pub(super) fn drop_obsolete(&self, records: Records, compactions: u64) {
        self.start_thread();
        self.shared.compactions.handle_saved(records.clone());
        *self.shared.rows_left.lock() = None;
        let has_risen =
            self.compactions_asked.fetch_max(compactions, Ordering::Relaxed) < compactions;
        let mut progress = self.shared.progress.lock();
        if has_risen || progress.is_owing && !progress.has_been_asked {
            (progress.is_owing, progress.has_been_asked) = (true, true);
            progress.wanted = Some(records);
            self.shared.save(&progress);
            self.request_compaction();
        }
    }

    pub(super) fn reclaimed(&self) -> Option<Records> {
        self.shared.progress.lock().reclaimed.clone()
    }

    pub(super) fn rows_left(&self) -> Option<u64> {
        *self.shared.rows_left.lock()
    }

    pub(super) fn request_compaction(&self) {
        self.requests.try_send(()).ok();
    }

    pub(super) fn stop_compacting(&self) {
        // Together, or a compaction that this cuts short would be saved as done.
        let _progress = self.shared.progress.lock();
        self.shared.database.cancel_all_background_work(false);
        self.shared.compactions.close();
    }
}

impl Shared {
    fn save(&self, progress: &Progress) {
        fs::write(self.database.path().join(PROGRESS), seal::close(progress)).ok();
    }

    fn count(&self, name: &PropName) -> u64 {
        self.database.property_int_value(name).ok().flatten().unwrap_or(0)
    }

    /// About what a compaction would write. It reads the whole table.
    fn compacted_bytes(&self) -> u64 {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        let mut rows = self.database.raw_iterator_opt(options);
        let (mut block, mut packed, mut bytes) = (Vec::new(), Vec::new(), 0);
        rows.seek_to_first();
        while let Some((key, row)) = rows.item().filter(|_| !self.compactions.is_closed()) {
            block.extend_from_slice(key);
            block.extend_from_slice(row);
            bytes += ROW_OVERHEAD_BYTES;
            if block.len() >= BLOCK_BYTES {
                packed.resize(get_maximum_output_size(block.len()), 0);
                bytes += compress_into(&block, &mut packed).expect("it has room") as u64;
                block.clear();
                give_way();
            }
            rows.next();
        }
        bytes + block.len() as u64
    }

    /// `None` if the table is closed first.
    fn await_room(&self) -> Option<Allotment> {
        // The table's size when it was last read, and how much of that a compaction would drop.
        let (mut weighed_bytes, mut dead_bytes, mut next_at) = (0, 0, Instant::now());
        while !self.compactions.is_closed() {
            let (size_bytes, began) = (self.count(LIVE_SST_FILES_SIZE), Instant::now());
            if let Some(room) = self.volume.allot(size_bytes.max(weighed_bytes) - dead_bytes) {
                return Some(room);
            } else if size_bytes == weighed_bytes || began < next_at {
                thread::park_timeout(REST_CHECK_INTERVAL);
            } else {
                weighed_bytes = size_bytes;
                dead_bytes = size_bytes.saturating_sub(self.compacted_bytes());
                next_at = Instant::now() + began.elapsed() * SHORT_REST_PER_WORK;
            }
        }
        None
    }

    fn compact_when_asked(&self) {
        let Self { database, compactions, .. } = self;
        let count = |name| self.count(name);
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        let (requested, mut next_at, mut rows) = (self.requested.lock(), Instant::now(), 0);
        let mut short_next_at = next_at;
        while requested.recv().is_ok() {
            // A rest ends early once most rows have left, as they do for generations.
            while Instant::now() < next_at
                && (Instant::now() < short_next_at || !self.volume.is_short())
                && !compactions.is_closed()
                && count(ESTIMATE_NUM_KEYS) >= rows / 2
            {
                thread::park_timeout(REST_CHECK_INTERVAL);
            }
            if compactions.is_closed() {
                return;
            }
            let (wanted, mut worked) = (self.progress.lock().wanted.take(), Duration::ZERO);
            // The first settles every operand, and only the second can drop what that leaves.
            for _ in 0..2 {
                let Some(_room) = self.await_room() else { return };
                let began = Instant::now();
                database.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
                worked += began.elapsed();
            }
            short_next_at = Instant::now() + worked * SHORT_REST_PER_WORK;
            rows = count(ESTIMATE_NUM_KEYS);
            *self.rows_left.lock() = Some(rows);
            let rest_bytes = count(LIVE_SST_FILES_SIZE).saturating_sub(FREE_BYTES);
            next_at = Instant::now() + Duration::from_secs(rest_bytes / BYTES_PER_SECOND_OF_REST);
            let mut progress = self.progress.lock();
            if wanted.is_some() && !compactions.is_closed() {
                (progress.reclaimed, progress.is_owing) = (wanted, progress.wanted.is_some());
                self.save(&progress);
            }
        }
    }
}

impl Drop for Reclaimer {
    fn drop(&mut self) {
        self.stop_compacting();
        self.request_compaction();
        if let Some(thread) = self.thread.get_mut().take() {
            thread.thread().unpark();
            thread.join().ok();
        }
    }
}
