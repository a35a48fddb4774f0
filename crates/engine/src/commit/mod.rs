//! From a change in the cache to its record in the store: redo logging with early lock release.
//!
//! A change goes into the cache and the [`journal`] together, and the next workflow runs on it at
//! once: no key is held across a disk write. Only what leaves this worker waits. Entries become
//! durable in order, so nothing that leaves can depend on a write that is later lost.
//! [`write_back`] is the checkpointer: it copies durable after-images to their records, and trims
//! the journal's [`tail`].
//!
//! ```text
//!   trimmed  <=  written back  <=  durable  <=  sent  <  open
//! ```

mod barrier;
mod batch;
mod cutoffs;
mod journal;
mod scan;
mod snapshots;
mod tail;
mod write_back;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::Groups;

pub(crate) use self::barrier::Barrier;
pub(crate) use self::batch::image_bytes;
pub use self::cutoffs::Cutoff;
pub(crate) use self::cutoffs::Cutoffs;
use self::journal::Journal;
pub(crate) use self::journal::{Append, Waiter};
pub use self::scan::Scan;
pub(crate) use self::snapshots::Snapshots;
use self::tail::Carry;
use self::write_back::WriteBack;
pub(crate) use self::write_back::{CALL_BYTES_MAX, CALL_KEYS_MAX};
use crate::config::Config;

/// What waits for stuck groups may come to this part of one journal's bound, in all journals
/// together. Their store nodes keep it in memory, several times over, for as long as that lasts.
const STUCK_SHARE: usize = 2;
/// Jobs that have started may take the journal to this many times its bound. Small ones never do.
const OVERRUN_MAX: usize = 2;

pub(crate) struct Commit {
    pub journal: Journal,
    pub write_back: WriteBack,
    bytes_max: usize,
}

impl Commit {
    pub(crate) fn new(tenure: Tenure, config: &Config, groups: &Groups) -> Self {
        Self {
            journal: Journal::new(config),
            write_back: WriteBack::new(tenure, config, groups),
            bytes_max: config.journal_bytes_max,
        }
    }

    /// The part of the journal that is not written back.
    pub(crate) fn bytes(&self) -> usize {
        self.journal.undurable_bytes() + self.write_back.tail.bytes()
    }

    /// Whether more work would only wait for the journal, or make recovery long. What waits for a
    /// stuck group has a bound of its own, or it would hold up work that does not need that group.
    pub(crate) fn is_behind(&self) -> bool {
        self.journal.is_full() || self.bytes() >= self.bytes_max + self.write_back.excused_bytes()
    }

    /// Whether even jobs that have started must wait. Write-back needs no job, so that ends when
    /// the groups answer, or count as stuck.
    pub(crate) fn is_overrun(&self) -> bool {
        self.bytes() >= OVERRUN_MAX * self.bytes_max + self.write_back.excused_bytes()
    }

    /// Whether even jobs that have started are turned away, if they need a stuck group.
    pub(crate) fn is_overrun_for_stuck_shards(&self) -> bool {
        self.write_back.stuck_bytes() >= self.bytes_max
    }

    /// Whether work that needs a stuck group is turned away.
    pub(crate) fn is_full_for_stuck_shards(&self, tenures: usize) -> bool {
        self.write_back.stuck_bytes() * STUCK_SHARE * tenures.max(2) >= self.bytes_max
    }

    /// Appends again all that stuck groups lack, if the entries that it pins have grown large.
    /// Says how many after-images that was.
    pub(crate) fn carry_if_due(&mut self, groups: &Groups) -> usize {
        let write_back = &mut self.write_back;
        let stuck_bytes = write_back.stuck_bytes();
        // On a full link groups seem stuck by turns, and carries would come faster than they leave.
        if stuck_bytes == 0
            || self.journal.has_queue()
            || !write_back.tail.is_carry_due(stuck_bytes, self.bytes_max)
        {
            return 0;
        }
        let stuck: Vec<_> = groups.all().filter(|it| write_back.is_stuck(*it)).collect();
        let mut images: Vec<_> = stuck.iter().flat_map(|it| write_back.lacked_by(*it)).collect();
        let undurable = self.journal.undurable_images();
        images.extend(undurable.filter(|it| stuck.contains(&groups.group_of(&it.key))));
        let (count, bytes) = (images.len(), images.iter().map(image_bytes).sum());
        write_back.tail.carry =
            Some(Carry { groups: stuck, entries: self.journal.carry(images), bytes });
        count
    }

    /// Queues the write-backs that have waited long enough, and any trim.
    pub(crate) fn flush_due(&mut self, now_ms: u64) {
        self.write_back.tail.first_unarchived = self.journal.recorder.first_needed();
        self.write_back.flush_due(now_ms);
    }

    /// Passes the oldest entry on to write-back if it has become durable, and gives its waiters.
    pub(crate) fn pop_durable(&mut self, now_ms: u64) -> Option<Vec<Waiter>> {
        let (batch, waiters) = self.journal.pop_durable(now_ms)?;
        self.write_back.push(self.journal.durable(), batch, now_ms);
        Some(waiters)
    }
}
