//! What a node asks of each compaction of a table's sorted runs: to wait its turn, and to drop obsolete rows.
//!
//! A compaction needs room for a copy of all that it reads. A node's tables grow at one pace and
//! forget at one moment, so they would all be compacted whole together, and need twice their
//! room. Instead only one is at a time. Lesser compactions would come together too, and take the cores
//! that commits need. They have a turn of their own, and wait only so long, so sorted runs do not pile up.
//!
//! A row is dropped only by a compaction of the whole table, and by a low-water mark that was saved before that
//! compaction chose its sorted runs (S8). Otherwise an older operand in another sorted run would bring the key back.
//! RocksDB does not say when it chose, but that was after the last such compaction began.

use std::ffi::CStr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use leaseflow_machines::Records;
use leaseflow_store::parts::{Current, SmallSteps};
use rocksdb::compaction_filter::{CompactionFilter, Decision};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio_util::sync::CancellationToken;

const NAME: &CStr = c"obsolete rows";
/// A busy table gains about six sorted runs meanwhile.
const LESSER_WAIT_MAX: Duration = Duration::from_secs(20);
const LESSER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One for a node. Clones are the same.
#[derive(Clone, Default)]
pub(crate) struct Turn {
    /// Its tables have this in the order that they ask.
    pub whole: Arc<Mutex<()>>,
    lesser: Arc<Mutex<()>>,
}

/// Those of one table. Clones are the same.
#[derive(Clone)]
pub(super) struct Compactions {
    turn: Turn,
    generations: Current,
    saved: Arc<parking_lot::Mutex<Saved>>,
    closing: CancellationToken,
}

/// States of the group that the table has flushed.
#[derive(Default)]
struct Saved {
    latest: Option<Arc<Records>>,
    before_last_compaction: Option<Arc<Records>>,
}

impl Compactions {
    pub(super) fn taking(turn: Turn, generations: Current) -> Self {
        Self { turn, generations, saved: Arc::default(), closing: CancellationToken::new() }
    }

    pub(super) fn handle_saved(&self, records: Records) {
        self.saved.lock().latest = Some(records.into());
    }

    /// Ends every wait for a turn, so that closing one table never waits for another's compaction.
    pub(super) fn close(&self) {
        self.closing.cancel();
    }

    pub(super) fn is_closed(&self) -> bool {
        self.closing.is_cancelled()
    }

    fn await_turn(&self) -> Option<OwnedMutexGuard<()>> {
        block_on(self.closing.run_until_cancelled(self.turn.whole.clone().lock_owned()))
    }

    fn await_lesser_turn(&self) -> Option<OwnedMutexGuard<()>> {
        let deadline = Instant::now() + LESSER_WAIT_MAX;
        loop {
            let turn = self.turn.lesser.clone().try_lock_owned().ok();
            if turn.is_some() || self.is_closed() || Instant::now() >= deadline {
                return turn;
            }
            thread::sleep(LESSER_POLL_INTERVAL);
        }
    }
}

impl CompactionFilterFactory for Compactions {
    type Filter = Compaction;

    /// RocksDB calls this on a compaction's own thread, before it has written anything.
    fn create(&mut self, context: CompactionFilterContext) -> Compaction {
        let (generations, steps) = (self.generations.clone(), SmallSteps::default());
        if !context.is_full_compaction {
            return Compaction {
                _turn: self.await_lesser_turn(),
                records: None,
                generations,
                steps,
            };
        }
        let (turn, saved) = (self.await_turn(), &mut *self.saved.lock());
        let records = std::mem::replace(&mut saved.before_last_compaction, saved.latest.clone());
        Compaction { _turn: turn, records, generations, steps }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

/// Lives as long as one compaction.
pub(super) struct Compaction {
    _turn: Option<OwnedMutexGuard<()>>,
    records: Option<Arc<Records>>,
    generations: Current,
    steps: SmallSteps,
}

impl CompactionFilter for Compaction {
    fn filter(&mut self, _level: u32, key: &[u8], row: &[u8]) -> Decision {
        self.steps.give_way();
        match &self.records {
            Some(records) if self.generations.lets_go(key, row, records) => Decision::Remove,
            _ => Decision::Keep,
        }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

#[test]
fn a_lesser_merge_waits_for_another_but_not_for_a_whole_one_or_once_it_is_closed() {
    let turn = Turn::default();
    let [first, second] = [(); 2].map(|()| Compactions::taking(turn.clone(), Current::default()));
    let (_whole, lesser) = (first.await_turn(), first.await_lesser_turn());
    assert!(lesser.is_some());
    let waiting = thread::spawn(move || second.await_lesser_turn());
    thread::sleep(3 * LESSER_POLL_INTERVAL);
    drop(lesser);
    let taken = waiting.join().unwrap();
    assert!(taken.is_some());
    first.close();
    assert!(first.await_lesser_turn().is_none());
}
