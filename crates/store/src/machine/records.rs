//! Records as rows of a table.
//!
//! A row's key is the record's space, then its slot, then its name. So a scan of
//! a space is one range, and a territory is one range for each space.
//! Names are in order only within a slot, so a listing merges the slots.

use std::cmp::Ordering;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use leaseflow_protocol::id::forgettable_date_ms;
use leaseflow_protocol::{Fact, Key, Record, SLOT_COUNT, Space, Stamp};
use smallvec::SmallVec;

use super::buffer::{Buffer, Buffered};
use crate::changes::{Change, settle};
use crate::consensus::decode;
use crate::disk::Table;
use crate::territory::{Place, spot_of};

/// Made several times for each fact, so a usual one needs no allocation.
pub(super) type RowKey = SmallVec<[u8; 64]>;

/// Rows as they were once the entries before `next_index` were applied, or later.
#[derive(Default)]
pub(super) struct Bases<'a> {
    pub next_index: u64,
    pub rows: HashMap<&'a Key, &'a [u8]>,
}

/// A table as it is now: seen through its buffer.
pub(super) struct Rows<'a> {
    pub table: &'a Arc<dyn Table>,
    pub buffer: &'a mut Buffer,
    /// Rows that need not be read from the table.
    pub bases: Bases<'a>,
    /// Scans and listings see only these. Set it before each.
    pub places: Range<Place>,
    pub scratch: Vec<u8>,
}

impl Rows<'_> {
    fn add(&mut self, key: &Key, record: &Record, change: fn(&[u8]) -> Change<'_>) {
        self.scratch.clear();
        postcard::to_io(&(record.stamp(), record), &mut self.scratch)
            .expect("a record can be encoded");
        self.buffer.add(&row_key(key), change(&self.scratch));
    }

    /// The records in `space`, from the row at or after `from` on.
    fn rows(&self, space: Space, from: Vec<u8>) -> impl Iterator<Item = io::Result<Fact>> {
        let from = from.max(first_row_key(space, &self.places.start));
        let end = first_row_key(space, &self.places.end);
        self.buffer
            .over(self.table.clone().cursor(&from), from)
            .take_while(move |row| !matches!(row, Ok((key, _)) if *key >= end))
            .map(|row| row.and_then(|(key, value)| fact_of(&key, &value)))
    }

    /// The records of every space.
    pub(super) fn in_order_of_places(&self) -> impl Iterator<Item = io::Result<Fact>> {
        merged(Space::ALL.map(|space| self.rows(space, Vec::new())), |one, other| {
            spot_of(one) < spot_of(other)
        })
    }
}

impl leaseflow_machines::Table for Rows<'_> {
    type Error = io::Error;

    fn get(&self, key: &Key) -> io::Result<Option<Record>> {
        let (row_key, base, mut stored) = (row_key(key), self.bases.rows.get(key), Vec::new());
        let row = match self.buffer.get(&row_key, base.map_or(0, |_| self.bases.next_index)) {
            Buffered::Whole(row) => row,
            Buffered::Offers(offers) => {
                if base.is_none() {
                    stored = self.table.get(&row_key)?.unwrap_or_default();
                }
                offers.into_iter().fold(base.map_or(&*stored, |base| base), settle)
            }
        };
        (!row.is_empty()).then(|| record_of(row)).transpose()
    }

    fn put(&mut self, key: &Key, record: &Record) {
        self.add(key, record, |row| Change::Put(row));
    }

    fn offer(&mut self, key: &Key, record: &Record) {
        self.add(key, record, |row| Change::Offer(row));
    }

    fn delete(&mut self, key: &Key) {
        self.buffer.add(&row_key(key), Change::Put(&[]));
    }

    fn scan(&self, space: Space, after: Option<&Key>) -> impl Iterator<Item = io::Result<Fact>> {
        let from = after.map_or(vec![space as u8], |key| [&row_key(key), &[0][..]].concat());
        self.rows(space, from)
    }

    fn sorted_from(&self, first: &Key) -> impl Iterator<Item = io::Result<Fact>> {
        let mut slots = Vec::new();
        let mut slot = 0;
        while slot < SLOT_COUNT {
            let mut rows = self.rows(first.space(), row_key_in(slot, first).to_vec()).peekable();
            match rows.peek() {
                None => break,
                // Most slots are other groups', and one seek passes over all those.
                Some(Ok(fact)) if fact.key.slot() > slot => slot = fact.key.slot(),
                Some(_) => {
                    let is_in_slot = move |fact: &Fact| fact.key.slot() == slot;
                    slots.push(rows.take_while(move |row| row.as_ref().map_or(true, is_in_slot)));
                    slot += 1;
                }
            }
        }
        merged(slots, |one, other| one < other)
    }
}

fn merged(
    runs: impl IntoIterator<Item = impl Iterator<Item = io::Result<Fact>>>,
    is_before: fn(&Key, &Key) -> bool,
) -> impl Iterator<Item = io::Result<Fact>> {
    runs.into_iter().kmerge_by(move |one, other| match (one, other) {
        (Ok(one), Ok(other)) => is_before(&one.key, &other.key),
        // An error comes first, or the keys behind it would silently be left out.
        _ => one.is_err(),
    })
}

/// Drops the rows of the slots before `end`. The state that gave them up must be flushed.
pub(super) fn drop_slots(table: &dyn Table, end: u16) -> io::Result<()> {
    if end == 0 {
        return Ok(());
    }
    let ranges = Space::ALL.map(|space| {
        first_row_key(space, &Place::default())..first_row_key(space, &Place::of_slot(end))
    });
    table.drop_ranges(&ranges)
}

/// Whether a row is an idle id that is dated before `before_ms`. A damaged one is not.
pub(crate) fn is_forgotten_row(row_key: &[u8], row: &[u8], before_ms: u64) -> bool {
    let date_ms = || {
        let Fact { key, record } = fact_of(row_key, row).ok()?;
        forgettable_date_ms(&key, &record)
    };
    before_ms > 0
        && row_key.starts_with(&[Space::Id as u8])
        && date_ms().is_some_and(|date_ms| date_ms < before_ms)
}

pub(super) fn row_key(key: &Key) -> RowKey {
    row_key_in(key.slot(), key)
}

/// Where `key` would be, if it hashed to `slot`.
fn row_key_in(slot: usize, key: &Key) -> RowKey {
    let (space, name) = key.encoded().split_at(1);
    let [high, low] = (slot as u16).to_be_bytes();
    let mut row_key = RowKey::from_slice(&[space[0], high, low]);
    row_key.extend_from_slice(name);
    row_key
}

/// Parts the rows of `space` that are before `place` from the rest.
fn first_row_key(space: Space, place: &Place) -> Vec<u8> {
    let (slot, name) = match place.key.first().cmp(&Some(&(space as u8))) {
        Ordering::Less => (place.slot, &[][..]),
        Ordering::Equal => (place.slot, &place.key[1..]),
        Ordering::Greater => (place.slot.saturating_add(1), &[][..]),
    };
    [&[space as u8][..], &slot.to_be_bytes(), name].concat()
}

fn record_of(row: &[u8]) -> io::Result<Record> {
    decode::<(Stamp, Record)>(row).map(|(_, record)| record)
}

fn fact_of(row_key: &[u8], row: &[u8]) -> io::Result<Fact> {
    let key = match row_key {
        [space, _, _, name @ ..] => Key::decode([&[*space], name].concat().into()),
        _ => None,
    };
    let key = key.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a row has no key"))?;
    Ok(Fact { key, record: record_of(row)? })
}
