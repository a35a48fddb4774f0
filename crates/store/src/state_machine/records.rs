//! Reading a group's records: its table, seen through its buffer.
//!
//! Names are in order only within a slot, so a listing merges the slots.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use itertools::{Either, Itertools};
use leaseflow_protocol::{AfterImage, Key, Record, SLOT_COUNT, Space};

use super::buffer::Buffer;
use crate::control::splits::key_range::{KeyPlace, spot_of};
use crate::scheduling::give_way;
use crate::storage::Table;
use crate::storage::table::rows::{
    first_row_key, image_of, record_of, row_key, row_key_in, rows_of_slots,
};

/// A table as it is now: seen through its buffer.
pub(super) struct Rows<'a> {
    pub table: &'a Arc<dyn Table>,
    pub buffer: &'a Buffer,
    /// Scans and listings see only these.
    pub places: Range<KeyPlace>,
}

impl Rows<'_> {
    /// The records in `space`, from the row at or after `from` on.
    fn rows(&self, space: Space, from: Vec<u8>) -> impl Iterator<Item = io::Result<AfterImage>> {
        let from = from.max(first_row_key(space, &self.places.start));
        let end = first_row_key(space, &self.places.end);
        self.buffer
            .over(self.table.clone().cursor(&from), from)
            .take_while(move |row| !matches!(row, Ok((key, _)) if *key >= end))
            .map(|row| row.and_then(|(key, value)| image_of(&key, &value)))
    }

    /// The records in `space`, from the last row before `end` down.
    fn rows_back(
        &self,
        space: Space,
        end: Vec<u8>,
    ) -> impl Iterator<Item = io::Result<AfterImage>> {
        let first = first_row_key(space, &self.places.start);
        let end = end.min(first_row_key(space, &self.places.end));
        self.buffer
            .over_reversed(self.table.clone().cursor_back(&end), end)
            .take_while(move |row| !matches!(row, Ok((key, _)) if *key < first))
            .map(|row| row.and_then(|(key, value)| image_of(&key, &value)))
    }

    /// The records of every space.
    pub(super) fn in_order_of_places(&self) -> impl Iterator<Item = io::Result<AfterImage>> {
        merged(Space::ALL.map(|space| self.rows(space, Vec::new())), |one, other| {
            spot_of(one) < spot_of(other)
        })
    }
}

impl leaseflow_machines::Table for Rows<'_> {
    type Error = io::Error;

    fn get(&self, key: &Key) -> io::Result<Option<Record>> {
        let stored = self.table.get(&row_key(key))?.unwrap_or_default();
        let row = self.buffer.row_over(key, &stored);
        (!row.is_empty()).then(|| record_of(row)).transpose()
    }

    fn scan(
        &self,
        prefix: &Key,
        after: Option<&Key>,
    ) -> impl Iterator<Item = io::Result<AfterImage>> {
        let space = prefix.space();
        let from = after.map_or(vec![space as u8], |key| [&row_key(key), &[0][..]].concat());
        if prefix.name().is_empty() {
            return Either::Left(self.rows(space, from));
        }
        let slots = self.places.start.slot.into()..=self.places.end.slot.into();
        Either::Right(slots.flat_map(move |slot| {
            let is_wanted = move |AfterImage { key, .. }: &AfterImage| {
                key.slot() == slot && key.name().starts_with(prefix.name())
            };
            self.rows(space, row_key_in(slot, prefix).to_vec().max(from.clone()))
                .take_while(move |row| row.as_ref().map_or(true, is_wanted))
        }))
    }

    fn sorted_from(&self, first: &Key) -> impl Iterator<Item = io::Result<AfterImage>> {
        let rows_from = |slot| self.rows(first.space(), row_key_in(slot, first).to_vec());
        merged(each_slot(0..SLOT_COUNT, rows_from), |one, other| one < other)
    }

    fn reversed_from(&self, last: &Key) -> impl Iterator<Item = io::Result<AfterImage>> {
        let rows_from =
            |slot| self.rows_back(last.space(), [&row_key_in(slot, last), &[0][..]].concat());
        merged(each_slot((0..SLOT_COUNT).rev(), rows_from), |one, other| one > other)
    }
}

/// Seeks in each slot that has rows, and gives those of that slot alone.
fn each_slot<R: Iterator<Item = io::Result<AfterImage>>>(
    mut slots: impl Iterator<Item = usize>,
    rows_from: impl Fn(usize) -> R,
) -> Vec<impl Iterator<Item = io::Result<AfterImage>>> {
    let (mut runs, mut next) = (Vec::new(), slots.next());
    while let Some(slot) = next {
        give_way();
        let mut rows = rows_from(slot).peekable();
        next = match rows.peek() {
            None => None,
            // Most slots are other groups', and one seek passes over all those.
            Some(Ok(image)) if image.key.slot() != slot => slots.find(|it| *it == image.key.slot()),
            Some(_) => {
                let is_in_slot = move |image: &AfterImage| image.key.slot() == slot;
                runs.push(rows.take_while(move |row| row.as_ref().map_or(true, is_in_slot)));
                slots.next()
            }
        };
    }
    runs
}

fn merged(
    runs: impl IntoIterator<Item = impl Iterator<Item = io::Result<AfterImage>>>,
    is_before: fn(&Key, &Key) -> bool,
) -> impl Iterator<Item = io::Result<AfterImage>> {
    runs.into_iter().kmerge_by(move |one, other| match (one, other) {
        (Ok(one), Ok(other)) => is_before(&one.key, &other.key),
        // An error comes first, or the keys behind it would silently be left out.
        _ => one.is_err(),
    })
}

/// Drops the rows of the slots before `end`. The state that gave them up must be flushed.
pub(super) fn drop_slots(table: &dyn Table, end: u16) -> io::Result<()> {
    if end == 0 { Ok(()) } else { table.drop_ranges(&rows_of_slots(0..end)) }
}
