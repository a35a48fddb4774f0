//! The keys that a tenure holds, shares, wants or has lately given away.
//!
//! An entry's record is the last that this tenure adopted or journaled. It
//! names this tenure exactly when the key is held. Deciding what may be
//! forgotten is left to the caller.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use hashbrown::HashTable;
use leaseflow_protocol::store::Sequence;
use leaseflow_protocol::{Key, Record, Space, Tenure, Value};

use crate::execute::Numbering;
use crate::job::JobId;
use crate::life::{Acquisition, QueuedAsk, Recall};
use crate::pages::Pages;
use crate::placement::{Escort, Heat, Role};

/// A key's entry, and its share of an index that has just grown and of the tables left behind.
const ENTRY_BYTES: usize = size_of::<Cached>() + 20;

/// An entry's place. It is stable while the entry has any [`Activity`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(test, derive(Default))]
pub(crate) struct Slot(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lease {
    None,
    /// The record's holder will recall it before writing.
    Shared,
    Held,
}

#[derive(Debug)]
pub(crate) struct Cached {
    pub key: Key,
    record: Record,
    lease: Lease,
    /// The last journal entry with a fact about this key.
    pub journaled_at: Sequence,
    pub heat: Heat,
    /// Passes of the clock hand that it survives without another use. Zero when it comes.
    pub credit: u8,
    pub escort: Escort,
    pub role: Role,
    activity: Option<Box<Activity>>,
}

/// What is going on around a key. Most keys, most of the time, have none.
#[derive(Debug, Default)]
pub(crate) struct Activity {
    /// The jobs that need the key, in the order that they came.
    pub users: VecDeque<User>,
    /// Other workers' asks, oldest workflow first.
    pub asks: Vec<QueuedAsk>,
    pub acquisition: Option<Acquisition>,
    pub recall: Option<Recall>,
    /// An executor may be writing it.
    pub running: bool,
    /// That workflows name other keys after its value, and until when to believe it.
    pub numbering: Option<(Arc<Numbering>, u64)>,
    /// When it was lent, if it has not come back.
    pub lent_ms: Option<u64>,
    /// It is on the list of keys to tend.
    pub stirred: bool,
    /// When a timer will next stir it.
    pub wake_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct User {
    pub job: JobId,
    pub exclusive: bool,
    /// The job's round of gathering does not end until the key has come.
    pub awaiting: bool,
}

impl Cached {
    pub(crate) fn record(&self) -> &Record {
        &self.record
    }

    pub(crate) fn lease(&self) -> Lease {
        self.lease
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.lease == Lease::Held && self.record.sharers().is_empty()
    }

    pub(crate) fn is_usable(&self, exclusive: bool) -> bool {
        if exclusive { self.is_writable() } else { self.lease != Lease::None }
    }

    /// Whether it is held, and placement has a say in where it belongs.
    pub(crate) fn is_at_home(&self) -> bool {
        self.lease == Lease::Held && !self.is_borrowed() && self.key.space() != Space::Portion
    }

    pub(crate) fn is_borrowed(&self) -> bool {
        self.activity().is_some_and(|activity| activity.asks.iter().any(QueuedAsk::is_lenders))
    }

    pub(crate) fn activity(&self) -> Option<&Activity> {
        self.activity.as_deref()
    }

    pub(crate) fn activity_mut(&mut self) -> &mut Activity {
        self.activity.get_or_insert_default()
    }

    /// Drops the activity if nothing is going on, and says whether that is so.
    pub(crate) fn settle(&mut self) -> bool {
        self.activity.take_if(|activity| {
            activity.users.is_empty()
                && activity.asks.is_empty()
                && activity.acquisition.is_none()
                && activity.recall.is_none()
                && !activity.running
                && !activity.stirred
        });
        self.activity.is_none()
    }

    fn resident_bytes(&self) -> usize {
        if self.lease == Lease::None {
            return 0;
        }
        let past = self.record.past().and_then(|past| past.value.as_ref());
        let values = self.record.value.iter().chain(past).map(Value::allocated_bytes);
        ENTRY_BYTES + values.chain([self.key.allocated_bytes()]).map(rounded_up).sum::<usize>()
    }
}

/// What an allocation really takes. The allocator's sizes come in four steps to each doubling.
fn rounded_up(bytes: usize) -> usize {
    bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(16))
}

/// The index is split so that growing it never stalls the engine for long.
const INDEX_PARTS: usize = 256;

pub(crate) struct Cache {
    tenure: Tenure,
    entries: Pages<Cached>,
    index: Vec<HashTable<Slot>>,
    resident_bytes: usize,
    hand: usize,
}

impl Cache {
    pub(crate) fn new(tenure: Tenure) -> Self {
        let index = vec![HashTable::new(); INDEX_PARTS];
        Self { tenure, entries: Pages::new(), index, resident_bytes: 0, hand: 0 }
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    /// What the held and shared keys take. The others are bounded by the
    /// number of jobs and the length of the journal.
    pub(crate) fn resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    pub(crate) fn get(&self, slot: Slot) -> Option<&Cached> {
        self.entries.get(slot.0 as usize)
    }

    pub(crate) fn find(&self, key: &Key) -> Option<Slot> {
        let table = &self.index[index_part(key)];
        table.find(key.stable_hash(), |slot| self[*slot].key == *key).copied()
    }

    pub(crate) fn find_or_insert(&mut self, key: &Key, now_ms: u64) -> Slot {
        if let Some(slot) = self.find(key) {
            return slot;
        }
        let place = self.entries.insert(Cached {
            key: key.clone(),
            record: Record::default(),
            lease: Lease::None,
            journaled_at: Sequence::default(),
            heat: Heat::new(0.0, now_ms),
            credit: 0,
            escort: Escort::default(),
            role: Role::default(),
            activity: None,
        });
        let slot = Slot(u32::try_from(place).expect("memory runs out before slots do"));
        let rehash = |slot: &Slot| self.entries[slot.0 as usize].key.stable_hash();
        self.index[index_part(key)].insert_unique(key.stable_hash(), slot, rehash);
        slot
    }

    pub(crate) fn remove(&mut self, slot: Slot) {
        let entry = self.entries.remove(slot.0 as usize);
        assert_eq!(entry.lease, Lease::None, "a lease is given up before it is forgotten");
        let table = &mut self.index[index_part(&entry.key)];
        let indexed = table.find_entry(entry.key.stable_hash(), |other| *other == slot);
        indexed.expect("every entry is indexed").remove();
    }

    /// Changes a record. The key is held afterwards if the record names us.
    pub(crate) fn update(&mut self, slot: Slot, change: impl FnOnce(&mut Record)) {
        let tenure = self.tenure;
        self.account(slot, |entry| {
            change(&mut entry.record);
            entry.lease =
                if entry.record.holder == Some(tenure) { Lease::Held } else { Lease::None };
        });
    }

    /// Starts reading a key that another tenure holds.
    pub(crate) fn share(&mut self, slot: Slot, record: Record) {
        self.account(slot, |entry| (entry.record, entry.lease) = (record, Lease::Shared));
    }

    pub(crate) fn drop_share(&mut self, slot: Slot) {
        if self[slot].lease == Lease::Shared {
            self.account(slot, |entry| entry.lease = Lease::None);
        }
    }

    fn account(&mut self, slot: Slot, change: impl FnOnce(&mut Cached)) {
        let entry = &mut self.entries[slot.0 as usize];
        self.resident_bytes -= entry.resident_bytes();
        change(entry);
        self.resident_bytes += entry.resident_bytes();
    }

    /// How many steps take the clock hand all the way round.
    pub(crate) fn circumference(&self) -> usize {
        self.entries.capacity()
    }

    /// Moves the clock hand one step, and gives the lease there if nobody is using it.
    pub(crate) fn advance_hand(&mut self) -> Option<Slot> {
        self.hand = (self.hand + 1) % self.circumference().max(1);
        let entry = self.entries.get(self.hand)?;
        (entry.lease != Lease::None && entry.activity.is_none()).then_some(Slot(self.hand as u32))
    }
}

fn index_part(key: &Key) -> usize {
    (key.stable_hash() >> 32) as usize % INDEX_PARTS
}

impl Index<Slot> for Cache {
    type Output = Cached;

    fn index(&self, slot: Slot) -> &Cached {
        &self.entries[slot.0 as usize]
    }
}

impl IndexMut<Slot> for Cache {
    fn index_mut(&mut self, slot: Slot) -> &mut Cached {
        &mut self.entries[slot.0 as usize]
    }
}
