//! The durable entries that recovery would still need, and when to trim the rest.
//!
//! A journal is trimmed only as a prefix, so one after-image for a group that is stuck would pin
//! all that follows it. Such after-images are therefore *carried* forward: appended again, as a
//! log-structured store's cleaner moves live data. Say that entry 3 has one, and 4 to 9 are written
//! back. It is appended again as 10, and once that is durable the journal is trimmed through 9.
//!
//! - The checkpoint never falls. Each after-image up to it is written back, or is in the carried
//!   entries that come straight after it. [`super::scan`] relies on their being first.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use leaseflow_protocol::store::{RecordGroup, Sequence};

/// A trim only shortens recovery, so it waits until there is this much, or for this long.
const TRIM_BYTES: usize = 2 << 20;
const TRIM_INTERVAL_MS: u64 = 1000;
/// Entries that only confirm reads are empty, and a carry lets so many go as well.
const PINNED_ENTRIES_MAX: usize = 1 << 16;

/// Entries that repeat all that some groups lacked of earlier ones.
pub(super) struct Carry {
    pub groups: Vec<RecordGroup>,
    pub entries: RangeInclusive<Sequence>,
    pub bytes: usize,
}

#[derive(Default)]
pub(super) struct Tail {
    /// The last entry that recovery can do without.
    checkpoint: Sequence,
    /// The sizes of the durable entries after that.
    entry_bytes: VecDeque<usize>,
    bytes: usize,
    /// One that the checkpoint has yet to reach.
    pub carry: Option<Carry>,
    /// What is before the checkpoint and not trimmed, and when it will be at the latest.
    trimmable_bytes: usize,
    trim_due_ms: Option<u64>,
    pub trims_at_once: bool,
    /// No trim reaches this entry (rule 20).
    pub first_unarchived: Option<Sequence>,
    /// The checkpoints that are due to be trimmed through. Only a checkpoint has its carry behind it.
    due: VecDeque<Sequence>,
}

impl Tail {
    pub(super) fn durable(&self) -> Sequence {
        Sequence(self.checkpoint.0 + self.entry_bytes.len() as u64)
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds the next durable entry. Says whether that alone may let the checkpoint move.
    pub(super) fn push(&mut self, bytes: usize) -> bool {
        self.entry_bytes.push_back(bytes);
        self.bytes += bytes;
        self.entry_bytes.len() == 1
            || self.carry.as_ref().is_some_and(|carry| *carry.entries.end() == self.durable())
    }

    /// Whether to append so much again: it must free as much, or else the journal be half full.
    pub(super) fn is_carry_due(&self, stuck_bytes: usize, bytes_max: usize) -> bool {
        let worthwhile = stuck_bytes.max(TRIM_BYTES).min(bytes_max.div_ceil(2));
        self.carry.is_none()
            && (self.bytes >= stuck_bytes + worthwhile
                || self.entry_bytes.len() >= PINNED_ENTRIES_MAX)
    }

    /// Moves the checkpoint on, given the oldest entry that each group may lack some of.
    pub(super) fn advance(&mut self, lacked: &[Sequence], now_ms: u64) {
        let durable = self.durable();
        let mut needed = lacked.iter().copied().min().unwrap_or(durable.next());
        let is_reached = |Carry { groups, entries, .. }: &mut Carry| {
            let mut lacked = (0..).map(RecordGroup).zip(lacked);
            *entries.end() <= durable
                && lacked.all(|(group, it)| it >= entries.start() || groups.contains(&group))
        };
        if let Some(carry) = self.carry.take_if(is_reached) {
            needed = needed.max(*carry.entries.start());
        }
        while self.checkpoint.next() < needed {
            let bytes = self.entry_bytes.pop_front().expect("each durable entry has a size");
            self.checkpoint = self.checkpoint.next();
            self.bytes -= bytes;
            self.trimmable_bytes += bytes;
            self.trim_due_ms.get_or_insert(now_ms + TRIM_INTERVAL_MS);
        }
    }

    /// Where to trim the journal through, if it is time to.
    pub(super) fn poll_trim(&mut self, now_ms: u64) -> Option<Sequence> {
        let is_due = |due_ms: &mut u64| {
            self.trims_at_once || now_ms >= *due_ms || self.trimmable_bytes >= TRIM_BYTES
        };
        if self.trim_due_ms.take_if(is_due).is_some() {
            self.trimmable_bytes = 0;
            self.due.push_back(self.checkpoint);
        }
        let is_archived = |it: &mut Sequence| self.first_unarchived.is_none_or(|first| *it < first);
        std::iter::from_fn(|| self.due.pop_front_if(is_archived)).last()
    }
}
