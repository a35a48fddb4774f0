//! Giving back the disk of ids that have been forgotten.
//!
//! Such rows already read as absent, so replicas may drop them at different times.
//! Every compaction drops those that it meets, which costs no write of its own.
//! So that an idle table shrinks too, each forgetting also asks for a merge of the
//! whole table. However short the id window, those take only a small share of the time.

use std::ffi::CStr;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rocksdb::compaction_filter::{CompactionFilter, Decision};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use rocksdb::properties::LIVE_SST_FILES_SIZE;
use rocksdb::{CompactOptions, DB};

use crate::machine::is_forgotten_row;

const NAME: &CStr = c"forgotten ids";
/// A forced merge is followed by a second's rest for each so many bytes that it wrote. Its
/// own length would be a poor measure, since it waits for every other thread.
const BYTES_PER_SECOND_OF_REST: u64 = 512 << 10;
/// A table as small as this needs none.
const FREE_BYTES: u64 = 32 << 20;

/// The date before which one table's ids may be dropped. Clones are the same.
#[derive(Clone, Default)]
pub(super) struct Horizon(Arc<AtomicU64>);

impl CompactionFilterFactory for Horizon {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        Filter { before_ms: self.0.load(Ordering::Acquire) }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

pub(super) struct Filter {
    before_ms: u64,
}

impl CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], row: &[u8]) -> Decision {
        if is_forgotten_row(key, row, self.before_ms) { Decision::Remove } else { Decision::Keep }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

/// Merges a whole table in the background when asked, and stops when it is dropped.
pub(super) struct Reclaimer {
    database: Arc<DB>,
    horizon: Horizon,
    /// Holds one request, since a merge meets all that were made before it began.
    requests: SyncSender<()>,
    is_stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Reclaimer {
    /// `database` must have been opened with `horizon` as its filter.
    pub(super) fn start(database: Arc<DB>, horizon: Horizon) -> io::Result<Self> {
        let ((requests, requested), is_stopping) = (sync_channel(1), Arc::<AtomicBool>::default());
        let work = {
            let (database, is_stopping) = (database.clone(), is_stopping.clone());
            move || merge_when_asked(&database, &requested, &is_stopping)
        };
        let thread = Some(thread::Builder::new().name("reclaim".into()).spawn(work)?);
        Ok(Self { database, horizon, requests, is_stopping, thread })
    }

    pub(super) fn drop_ids(&self, before_ms: u64) {
        if self.horizon.0.fetch_max(before_ms, Ordering::AcqRel) < before_ms {
            self.request_merge();
        }
    }

    pub(super) fn request_merge(&self) {
        self.requests.try_send(()).ok();
    }
}

fn merge_when_asked(database: &DB, requested: &Receiver<()>, is_stopping: &AtomicBool) {
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    let is_stopping = || is_stopping.load(Ordering::Acquire);
    let mut next_at = Instant::now();
    while requested.recv().is_ok() {
        while !is_stopping() && Instant::now() < next_at {
            thread::park_timeout(next_at.saturating_duration_since(Instant::now()));
        }
        if is_stopping() {
            return;
        }
        database.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
        let bytes = database.property_int_value(LIVE_SST_FILES_SIZE).ok().flatten().unwrap_or(0);
        let rest_seconds = bytes.saturating_sub(FREE_BYTES) / BYTES_PER_SECOND_OF_REST;
        next_at = Instant::now() + Duration::from_secs(rest_seconds);
    }
}

impl Drop for Reclaimer {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Release);
        self.request_merge();
        self.database.cancel_all_background_work(false);
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            thread.join().ok();
        }
    }
}
