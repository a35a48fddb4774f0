//! From a change in the cache to its record in the store: redo logging with early lock release.
//!
//! A change goes into the cache and the [`journal`] together, and the next workflow runs on it at
//! once: no key is held across a disk write. Only what leaves this worker waits. Entries become
//! durable in order, so nothing that leaves can depend on a write that is later lost.
//! [`write_back`] is the checkpointer: it copies durable after-images to their records, and trims
//! the journal.
//!
//! ```text
//!   trimmed  <=  written back  <=  durable  <=  sent  <  open
//! ```

mod journal;
mod write_back;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::Layout;

pub use self::journal::Entry;
use self::journal::Journal;
pub(crate) use self::journal::{Append, Waiter, image_bytes};
use self::write_back::WriteBack;
pub(crate) use self::write_back::{CALL_BYTES_MAX, CALL_KEYS_MAX};
use crate::config::Config;

pub(crate) struct Commit {
    pub journal: Journal,
    pub write_back: WriteBack,
    bytes_max: usize,
}

impl Commit {
    pub(crate) fn new(tenure: Tenure, config: &Config, layout: &Layout) -> Self {
        Self {
            journal: Journal::new(config),
            write_back: WriteBack::new(tenure, config, layout),
            bytes_max: config.journal_bytes_max,
        }
    }

    /// The part of the journal that is not written back.
    pub(crate) fn bytes(&self) -> usize {
        self.journal.undurable_bytes() + self.write_back.backlog_bytes()
    }

    /// Whether more work would only wait for the store, or make recovery long.
    pub(crate) fn is_behind(&self) -> bool {
        self.journal.is_congested() || self.bytes() >= self.bytes_max
    }

    /// Passes the oldest entry on to write-back if it has become durable, and gives its waiters.
    pub(crate) fn pop_durable(&mut self, layout: &Layout, now_ms: u64) -> Option<Vec<Waiter>> {
        let (batch, waiters) = self.journal.pop_durable(now_ms)?;
        self.write_back.push(self.journal.durable(), batch, layout, now_ms);
        Some(waiters)
    }
}
