//! The keys that a tenure holds, shares, wants or has lately given away.
//!
//! It finds entries, counts their bytes, and has the hand of the CLOCK algorithm. Deciding what
//! may be evicted or forgotten is left to the caller.

use std::ops;

use leaseflow_protocol::store::Sequence;
use leaseflow_protocol::{Key, Record, Tenure, Value, prefetch};

use super::entry::{Entry, Lease};
use super::index::Index;
use super::pages::Pages;
use crate::ids::Slot;

/// A key's entry, and its share of an index that has just grown and of the tables left behind.
const ENTRY_BYTES: usize = size_of::<Entry>() + 32;

fn resident_bytes(entry: &Entry) -> usize {
    if entry.lease == Lease::None {
        return 0;
    }
    let value_bytes =
        |value: Option<&Value>| value.map_or(0, |it| rounded_up(it.allocated_bytes()));
    ENTRY_BYTES
        + rounded_up(entry.key.allocated_bytes())
        + value_bytes(entry.record.value.as_ref())
        + value_bytes(entry.record.before_image().and_then(|it| it.value.as_ref()))
}

/// What an allocation really takes. The allocator's sizes come in four steps to each doubling.
fn rounded_up(bytes: usize) -> usize {
    let step = (bytes.next_power_of_two() / 8).max(16);
    (bytes + step - 1) & !(step - 1)
}

pub(super) struct Cache {
    tenure: Tenure,
    entries: Pages<Entry>,
    index: Index,
    resident_bytes: usize,
    hand: usize,
}

impl Cache {
    pub(super) fn new(tenure: Tenure) -> Self {
        Self { tenure, entries: Pages::new(), index: Index::new(), resident_bytes: 0, hand: 0 }
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    /// What the held and shared keys take. The others are bounded by the
    /// number of jobs and the length of the journal.
    pub(super) fn resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    pub(super) fn get(&self, slot: Slot) -> Option<&Entry> {
        self.entries.get(slot.0)
    }

    pub(super) fn find(&self, key: &Key) -> Option<Slot> {
        self.index.candidates(key.stable_hash()).find(|slot| self[*slot].key == *key)
    }

    /// Prefetches all that finding these keys will read.
    pub(super) fn prefetch_keys<'a>(&self, keys: impl Iterator<Item = &'a Key> + Clone) {
        keys.clone().for_each(|key| self.index.prefetch(key.stable_hash()));
        let slots = keys.flat_map(|key| self.index.candidates(key.stable_hash()));
        self.prefetch(slots);
    }

    pub(super) fn prefetch(&self, slots: impl Iterator<Item = Slot>) {
        slots.for_each(|slot| self.entries.prefetch(slot.0));
    }

    /// Prefetches all that removing these entries will touch.
    pub(super) fn prefetch_removal(&self, slots: impl Iterator<Item = Slot> + Clone) {
        self.prefetch(slots.clone());
        for entry in slots.filter_map(|slot| self.get(slot)) {
            self.index.prefetch(entry.key.stable_hash());
            entry.record.value.as_deref().and_then(<[u8]>::first).into_iter().for_each(prefetch);
        }
    }

    pub(super) fn find_or_insert(&mut self, key: &Key, now_ms: u64) -> Slot {
        if let Some(slot) = self.find(key) {
            return slot;
        }
        let slot = Slot(self.entries.insert(Entry::new(key.clone(), now_ms)));
        self.index.insert(key.stable_hash(), slot);
        slot
    }

    pub(super) fn remove(&mut self, slot: Slot, written_back: Sequence) {
        let entry = self.entries.remove(slot.0);
        assert_eq!(entry.lease, Lease::None, "a lease is given up before it is forgotten");
        assert!(entry.journaled_at <= written_back, "rule 8: its record is up to date");
        assert!(entry.is_idle(), "rule 9: no attempt or job refers to it");
        self.index.remove(entry.key.stable_hash(), slot);
    }

    /// Changes a record. The key is held afterwards if the record names us.
    pub(super) fn update(&mut self, slot: Slot, change: impl FnOnce(&mut Record)) {
        let tenure = self.tenure;
        self.account(slot, |entry| {
            change(&mut entry.record);
            entry.lease =
                if entry.record.holder == Some(tenure) { Lease::Held } else { Lease::None };
        });
    }

    /// Starts reading a key that another tenure holds.
    pub(super) fn take_read_lease(&mut self, slot: Slot, record: Record) {
        self.account(slot, |entry| (entry.record, entry.lease) = (record, Lease::Shared));
    }

    pub(super) fn drop_read_lease(&mut self, slot: Slot) {
        if self[slot].lease == Lease::Shared {
            self.account(slot, |entry| entry.lease = Lease::None);
        }
    }

    fn account(&mut self, slot: Slot, change: impl FnOnce(&mut Entry)) {
        let entry = &mut self.entries[slot.0];
        self.resident_bytes -= resident_bytes(entry);
        change(entry);
        self.resident_bytes += resident_bytes(entry);
    }

    /// How many steps take the clock hand all the way round.
    pub(super) fn circumference(&self) -> usize {
        self.entries.capacity()
    }

    /// Moves the clock hand one step, and gives the lease there if nobody is using it.
    pub(super) fn advance_hand(&mut self) -> Option<Slot> {
        self.hand = (self.hand + 1) % self.circumference().max(1);
        let entry = self.entries.get(self.hand as u32)?;
        (entry.lease != Lease::None && entry.is_at_rest()).then_some(Slot(self.hand as u32))
    }
}

impl ops::Index<Slot> for Cache {
    type Output = Entry;

    #[inline]
    fn index(&self, slot: Slot) -> &Entry {
        &self.entries[slot.0]
    }
}

impl ops::IndexMut<Slot> for Cache {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Entry {
        &mut self.entries[slot.0]
    }
}
