//! Write-backs that a follower has taken, and has not yet filed in its filters and its buffer.
//!
//! Each of a write-back's keys is in another slot, and so on other pages. Nobody reads a follower, so
//! it only appends them here, and later files many at once, a slot at a time.
//!
//! The backlog is filed before anything could tell: before any other command, a checkpoint, or the
//! first claim. One key's operands stay in their order.

use leaseflow_protocol::{Key, Lines, SLOT_COUNT};

use super::Cache;

/// So many are prefetched together.
const BATCH_IMAGES: usize = 64;

#[derive(Default)]
pub(super) struct Backlog {
    keys: Vec<Key>,
    slots: Vec<u16>,
    /// Where each key's operand ends.
    ends: Vec<usize>,
    operands: Vec<u8>,
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    #[inline]
    pub(super) fn push(&mut self, key: Key, operand: &[u8]) {
        self.operands.extend_from_slice(operand);
        self.ends.push(self.operands.len());
        self.slots.push(key.slot() as u16);
        self.keys.push(key);
    }

    #[inline]
    fn get(&self, number: u32) -> (&Key, &[u8]) {
        let number = number as usize;
        let start = number.checked_sub(1).map_or(0, |before| self.ends[before]);
        (&self.keys[number], &self.operands[start..self.ends[number]])
    }

    /// A counting sort, which is stable.
    fn by_slot(&self) -> Vec<u32> {
        let mut next = [0; SLOT_COUNT + 1];
        self.slots.iter().for_each(|slot| next[usize::from(*slot) + 1] += 1);
        (1..SLOT_COUNT).for_each(|slot| next[slot] += next[slot - 1]);
        let mut order = vec![0; self.slots.len()];
        for (number, slot) in (0..).zip(&self.slots) {
            order[next[usize::from(*slot)]] = number;
            next[usize::from(*slot)] += 1;
        }
        order
    }
}

impl Cache {
    #[inline]
    pub(in crate::state_machine) fn put_off(&mut self, key: Key, operand: &[u8]) {
        self.backlog.push(key, operand);
    }

    pub(in crate::state_machine) fn backlog_bytes(&self) -> usize {
        size_of_val(&self.backlog.keys[..]) + self.backlog.operands.len()
    }

    pub(in crate::state_machine) fn file_backlog(&mut self) {
        if self.backlog.is_empty() {
            return;
        }
        let (mut backlog, mut lines) = (std::mem::take(&mut self.backlog), Lines::default());
        for numbers in backlog.by_slot().chunks(BATCH_IMAGES) {
            let batch = numbers.iter().map(|number| backlog.get(*number));
            for (key, operand) in batch.clone() {
                lines.add_whole(key);
                lines.add(operand.as_ptr(), operand.len().min(256));
            }
            lines.prefetch();
            batch.clone().for_each(|(key, _)| self.locate_index(key, &mut lines));
            lines.prefetch();
            self.merge(batch);
        }
        let Backlog { keys, slots, ends, operands } = &mut backlog;
        keys.clear();
        slots.clear();
        ends.clear();
        operands.clear();
        self.backlog = backlog;
    }
}
