//! What a node asks of each merge of a table's runs: to wait its turn, and to drop forgotten ids.
//!
//! A merge needs room for a copy of all that it reads. A node's tables grow at one pace and
//! forget at one moment, so they would all be merged whole together, and need twice their
//! room. Instead only one is at a time. Lesser merges never wait, so runs do not pile up.

use std::ffi::CStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::executor::block_on;
use rocksdb::compaction_filter::{CompactionFilter, Decision};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio_util::sync::CancellationToken;

use crate::machine::is_forgotten_row;

const NAME: &CStr = c"forgotten ids";

/// One for a node. Its tables have it in the order that they ask.
pub(super) type Turn = Arc<Mutex<()>>;

/// Those of one table. Clones are the same.
#[derive(Clone)]
pub(super) struct Merges {
    turn: Turn,
    /// The date before which ids may be dropped.
    horizon_ms: Arc<AtomicU64>,
    closing: CancellationToken,
}

impl Merges {
    pub(super) fn taking(turn: Turn) -> Self {
        Self { turn, horizon_ms: Arc::default(), closing: CancellationToken::new() }
    }

    /// Says whether that is later than before.
    pub(super) fn drop_ids(&self, before_ms: u64) -> bool {
        self.horizon_ms.fetch_max(before_ms, Ordering::AcqRel) < before_ms
    }

    /// Ends every wait for a turn, so that closing one table never waits for another's merge.
    pub(super) fn close(&self) {
        self.closing.cancel();
    }

    pub(super) fn is_closed(&self) -> bool {
        self.closing.is_cancelled()
    }

    fn await_turn(&self) -> Option<OwnedMutexGuard<()>> {
        block_on(self.closing.run_until_cancelled(self.turn.clone().lock_owned()))
    }
}

impl CompactionFilterFactory for Merges {
    type Filter = Merge;

    /// RocksDB calls this on a merge's own thread, before it has written anything.
    fn create(&mut self, context: CompactionFilterContext) -> Merge {
        let turn = if context.is_full_compaction { self.await_turn() } else { None };
        Merge { _turn: turn, horizon_ms: self.horizon_ms.load(Ordering::Acquire) }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

/// Lives as long as one merge.
pub(super) struct Merge {
    _turn: Option<OwnedMutexGuard<()>>,
    horizon_ms: u64,
}

impl CompactionFilter for Merge {
    fn filter(&mut self, _level: u32, key: &[u8], row: &[u8]) -> Decision {
        if is_forgotten_row(key, row, self.horizon_ms) { Decision::Remove } else { Decision::Keep }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}
