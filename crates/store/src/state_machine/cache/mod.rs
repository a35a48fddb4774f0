//! A group's records as far as memory has them: its buffer, a Bloom filter, and a row cache.
//!
//! Most claims are of a key that is new, which the filter says is absent, or of one that was
//! written before, whose row is cached. Every replica keeps the filters, so that any can take over
//! under load. Only one that leads, or is meant to, keeps rows. See [`warming`].
//!
//! Both are changed as each entry is applied, so a claim that they can answer looks nowhere else,
//! and a checkpoint never touches them. These always hold:
//!
//! - A cached row is the latest, or else an obsolete one that the table has dropped.
//! - Every key of the table's mutable part or of the buffer is in its slot's filter, if the slot has
//!   one. The table's generations have filters of their own.
//! - No id is cached, since only a retry reads one.

mod budget;
mod filter;
mod rows;
#[cfg(test)]
mod tests;
mod warming;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use leaseflow_machines::Sink;
use leaseflow_protocol::{Key, Lines, Record, Space};

pub use self::budget::CacheBudget;
use self::budget::Share;
use self::filter::Filter;
use self::rows::Rows;
use super::buffer::Buffer;
use crate::storage::Table;
use crate::storage::table::arena::ARENA_BYTES_MAX;
use crate::storage::table::changes::{encode_operand, may_create, settle};

impl CacheBudget {
    /// Makes a change to `slot`, and pays for it. Whichever slot grows while the node is over its
    /// budget evicts its old rows, and its young ones become old.
    fn change<T>(&self, slot: &mut Slot, change: impl FnOnce(&mut Slot) -> T) -> T {
        let before_bytes = slot.size_bytes();
        let result = change(slot);
        if slot.size_bytes() != before_bytes {
            let room_bytes = self.bytes_max.saturating_sub(self.used_bytes() - before_bytes);
            while slot.has_rows()
                && (slot.size_bytes() > room_bytes || slot.rows_bytes() > ARENA_BYTES_MAX)
            {
                slot.old = std::mem::take(&mut slot.young);
            }
            // It wraps, so that this can also subtract.
            let growth = slot.size_bytes().wrapping_sub(before_bytes);
            self.used_bytes.fetch_add(growth, Ordering::Relaxed);
        }
        result
    }
}

pub(super) struct Cache {
    pub table: Arc<dyn Table>,
    pub buffer: Buffer,
    /// The slots that the table may have rows of.
    own_slots: Vec<u16>,
    slots: Box<[Slot]>,
    keeps_rows: bool,
    /// Whether it has had every filter, and has loaded its rows since it was told to keep them.
    is_warm: bool,
    /// The most that the table's mutable part has had since the filters were last made to shrink.
    table_rows_max: u64,
    budget: Arc<CacheBudget>,
    share: Share,
    scratch: Vec<u8>,
}

/// Rows are evicted a generation at a time, which takes no list and no allocation for each.
#[derive(Default)]
struct Slot {
    filter: Option<Filter>,
    /// Rows that were read or changed since room ran short. They hide those in `old`.
    young: Rows,
    old: Rows,
    is_preloaded: bool,
    /// While a scan makes its next filter, the hashes of the keys which that may miss.
    latecomers: Option<Vec<u64>>,
}

impl Cache {
    pub(super) fn new(
        table: Arc<dyn Table>,
        own_slots: Vec<u16>,
        budget: Arc<CacheBudget>,
    ) -> Self {
        let count = own_slots.iter().max().map_or(0, |last| last + 1);
        let slots = (0..count).map(|_| Slot::default()).collect();
        let (buffer, keeps_rows, is_warm, table_rows_max, mut share, scratch) = Default::default();
        let generations = table.census_of_generations();
        let first = Share { slots: own_slots.len(), generations, ..Share::default() };
        budget.change_share(&mut share, first);
        Self {
            table,
            buffer,
            own_slots,
            slots,
            keeps_rows,
            is_warm,
            table_rows_max,
            budget,
            share,
            scratch,
        }
    }

    /// Notes what [`Self::locate_index`] will read.
    #[inline]
    pub(super) fn locate_slot(&self, key: &Key, lines: &mut Lines) {
        self.slots.get(key.slot()).inspect(|slot| lines.add_whole(*slot));
    }

    /// Notes the lines at which a lookup of `key` begins.
    pub(super) fn locate_index(&self, key: &Key, lines: &mut Lines) {
        let Some(slot) = self.slots.get(key.slot()) else { return };
        slot.filter.iter().for_each(|filter| lines.add(filter.word_of(key.stable_hash()), 1));
        slot.generations(key).for_each(|rows| rows.index.locate(key.stable_hash(), lines));
    }

    /// Notes what [`Self::locate_row`] will read.
    #[inline]
    pub(super) fn locate_chunk(&self, key: &Key, lines: &mut Lines) {
        let Some(slot) = self.slots.get(key.slot()) else { return };
        slot.generations(key).for_each(|rows| rows.locate_chunk(key, lines));
    }

    /// Notes where the row of `key` is cached.
    pub(super) fn locate_row(&self, key: &Key, lines: &mut Lines) {
        let Some(slot) = self.slots.get(key.slot()) else { return };
        slot.generations(key).for_each(|rows| rows.locate(key, lines));
        if slot.surely_lacks(key.stable_hash()) {
            self.table.locate_in_generations(key.space(), key.stable_hash(), lines);
        }
    }

    /// The row of `key`, if that is known without the table. Empty if it has none.
    pub(super) fn peek(&self, key: &Key) -> Option<&[u8]> {
        let slot = self.slots.get(key.slot())?;
        let hash = key.stable_hash();
        if slot.surely_lacks(hash) && !self.table.may_be_in_generations(key.space(), hash) {
            return Some(&[]);
        }
        slot.generations(key).find_map(|rows| rows.get(key))
    }

    /// Keeps `row`, which must be the latest of `key`.
    pub(super) fn keep(&mut self, key: &Key, row: &[u8]) {
        if let Some(slot) = self.slots.get_mut(key.slot())
            && !row.is_empty()
            && key.space() != Space::Id
        {
            self.budget.change(slot, |slot| slot.young.put(key, row));
        }
    }

    /// Makes changes, of which the table learns at the next checkpoint.
    pub(super) fn merge<'a>(&mut self, operands: impl Iterator<Item = (&'a Key, &'a [u8])>) {
        let room_bytes = if self.keeps_rows { self.budget.unread_row_bytes_max() } else { 0 };
        let (changes, table) = (self.buffer.fresh(), &*self.table);
        for (key, operand) in operands {
            let is_new = self.slots.get_mut(key.slot()).is_some_and(|slot| {
                self.budget.change(slot, |slot| slot.merge(key, operand, room_bytes, table))
            });
            changes.add(key, operand, is_new);
        }
    }
}

impl Sink for Cache {
    fn merge_record(&mut self, key: &Key, record: &Record, may_create: bool) {
        let mut operand = std::mem::take(&mut self.scratch);
        encode_operand(record, may_create, &mut operand);
        self.merge([(key, &*operand)].into_iter());
        self.scratch = operand;
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        let bytes = self.slots.iter().map(Slot::size_bytes).sum();
        self.budget.used_bytes.fetch_sub(bytes, Ordering::Relaxed);
        self.budget.change_share(&mut self.share, Share::default());
    }
}

impl Slot {
    /// Whether neither the buffer nor the table's mutable part has such a key.
    fn surely_lacks(&self, hash: u64) -> bool {
        self.filter.as_ref().is_some_and(|filter| !filter.may_have(hash))
    }

    fn has_rows(&self) -> bool {
        self.young.len() + self.old.len() > 0
    }

    fn rows_bytes(&self) -> usize {
        self.young.size_bytes() + self.old.size_bytes()
    }

    fn size_bytes(&self) -> usize {
        self.filter.as_ref().map_or(0, Filter::size_bytes) + self.rows_bytes()
    }

    /// Those that may have `key`, the younger first.
    fn generations(&self, key: &Key) -> impl Iterator<Item = &Rows> {
        let is_id = key.space() == Space::Id;
        [&self.young, &self.old].into_iter().filter(move |rows| !is_id && rows.len() > 0)
    }

    /// Says whether it [surely lacked](Self::surely_lacks) the key. Even then its dropped tombstone
    /// may be here, or its row from a generation.
    fn merge(&mut self, key: &Key, operand: &[u8], room_bytes: usize, table: &dyn Table) -> bool {
        self.latecomers.iter_mut().for_each(|hashes| hashes.push(key.stable_hash()));
        let is_new = self.filter.as_mut().is_some_and(|filter| filter.insert(key.stable_hash()));
        if key.space() == Space::Id {
            return is_new;
        }
        let replaces = |row: &[u8]| std::ptr::eq(settle(row, operand), operand);
        let is_first = is_new
            && operand.len() <= room_bytes
            && may_create(operand)
            && !table.may_be_in_generations(key.space(), key.stable_hash());
        if let Some(row) = self.young.get(key) {
            if replaces(row) {
                self.young.put(key, operand);
            }
        } else if self.old.get(key).map_or(is_first, replaces) {
            if room_bytes > 0 { &mut self.old } else { &mut self.young }.put(key, operand);
        }
        is_new
    }
}
