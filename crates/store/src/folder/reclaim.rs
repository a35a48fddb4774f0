//! Giving back the disk of ids that have been forgotten.
//!
//! Such rows already read as absent, so replicas may drop them at different times.
//! Every compaction drops those that it meets, which costs no write of its own.
//! One over all the ids follows each forgetting, so that an idle table shrinks too.

use std::ffi::CStr;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use leaseflow_protocol::Space;
use rocksdb::compaction_filter::{CompactionFilter, Decision};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use rocksdb::{CompactOptions, DB};

use crate::machine::is_forgotten_row;

const NAME: &CStr = c"forgotten ids";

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

/// Compacts one table's ids in the background, and stops doing so when it is dropped.
pub(super) struct Reclaimer {
    database: Arc<DB>,
    horizon: Horizon,
    compaction: Mutex<Option<JoinHandle<()>>>,
}

impl Reclaimer {
    /// `database` must have been opened with `horizon` as its filter.
    pub(super) fn new(database: Arc<DB>, horizon: Horizon) -> Self {
        Self { database, horizon, compaction: Mutex::default() }
    }

    pub(super) fn drop_ids(&self, before_ms: u64) -> io::Result<()> {
        let is_news = self.horizon.0.fetch_max(before_ms, Ordering::AcqRel) < before_ms;
        let mut compaction = self.compaction.lock().expect("no holder panics");
        // If the last is still going, the disk is busy enough, and the next will do.
        if is_news && compaction.as_ref().is_none_or(JoinHandle::is_finished) {
            let database = self.database.clone();
            let thread = thread::Builder::new().name("reclaim".into());
            *compaction = Some(thread.spawn(move || compact_ids(&database))?);
        }
        Ok(())
    }
}

fn compact_ids(database: &DB) {
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    database.compact_range_opt(Some([Space::Id as u8]), Some([Space::Id as u8 + 1]), &options);
}

impl Drop for Reclaimer {
    fn drop(&mut self) {
        if let Ok(Some(compaction)) = self.compaction.get_mut().map(Option::take) {
            self.database.cancel_all_background_work(false);
            compaction.join().ok();
        }
    }
}
