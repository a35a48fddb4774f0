//! Records as rows of a table.
//!
//! A row's key is the record's space, then its slot, then its name. So a scan of
//! a space is one range, and a slot can be moved as one range for each space.
//! Names are in order only within a slot, so a listing merges the slots.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use leaseflow_protocol::store::RecordRequest;
use leaseflow_protocol::{Fact, Key, Record, SLOT_COUNT, Space};

use crate::consensus::{decode, encode};
use crate::disk::{Changes, Table};

/// A table, seen through the changes of a batch that is not written yet.
pub(super) struct Overlay {
    table: Arc<dyn Table>,
    changes: Changes,
}

impl Overlay {
    pub(super) fn new(table: Arc<dyn Table>) -> Self {
        Self { table, changes: Changes::new() }
    }

    pub(super) fn into_changes(self) -> Changes {
        self.changes
    }

    /// The records in `space`, from the row at or after `from` on.
    fn rows(&self, space: Space, from: Vec<u8>) -> impl Iterator<Item = io::Result<Fact>> {
        let stored = self.table.clone().cursor(&from);
        stored
            .merge_join_by(self.changes.range(from..), |row, (changed, _)| {
                row.as_ref().map_or(Ordering::Less, |(key, _)| key.cmp(changed))
            })
            .filter_map(|row| match row {
                EitherOrBoth::Left(row) => Some(row),
                EitherOrBoth::Right((key, value)) | EitherOrBoth::Both(_, (key, value)) => {
                    Some(Ok((key.clone(), value.clone()?)))
                }
            })
            .take_while(move |row| !matches!(row, Ok((key, _)) if !key.starts_with(&[space as u8])))
            .map(|row| row.and_then(|(key, value)| fact_of(&key, &value)))
    }
}

impl leaseflow_machines::Table for Overlay {
    type Error = io::Error;

    fn get(&self, key: &Key) -> io::Result<Option<Record>> {
        let key = row_key(key);
        match self.changes.get(&key) {
            Some(changed) => changed.as_deref().map(decode).transpose(),
            None => self.table.get(&key)?.as_deref().map(decode).transpose(),
        }
    }

    fn put(&mut self, key: &Key, record: &Record) {
        self.changes.insert(row_key(key), Some(encode(record)));
    }

    fn delete(&mut self, key: &Key) {
        self.changes.insert(row_key(key), None);
    }

    fn scan(&self, space: Space, after: Option<&Key>) -> impl Iterator<Item = io::Result<Fact>> {
        let from = after.map_or(vec![space as u8], |key| [row_key(key), vec![0]].concat());
        self.rows(space, from)
    }

    fn sorted_from(&self, first: &Key) -> impl Iterator<Item = io::Result<Fact>> {
        let mut slots = Vec::new();
        let mut slot = 0;
        while slot < SLOT_COUNT {
            let mut rows = self.rows(first.space(), row_key_in(slot, first)).peekable();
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
        slots.into_iter().kmerge_by(|one, other| match (one, other) {
            (Ok(one), Ok(other)) => one.key < other.key,
            // An error comes first, or the keys behind it would silently be left out.
            _ => one.is_err(),
        })
    }
}

/// Whether a replica that has nobody to answer can skip `request`.
pub(super) fn is_read(request: &RecordRequest) -> bool {
    matches!(request, RecordRequest::Read(_) | RecordRequest::Scan { .. } | RecordRequest::List(_))
}

fn row_key(key: &Key) -> Vec<u8> {
    row_key_in(key.slot(), key)
}

/// Where `key` would be, if it hashed to `slot`.
fn row_key_in(slot: usize, key: &Key) -> Vec<u8> {
    let (space, name) = key.encoded().split_at(1);
    [space, &(slot as u16).to_be_bytes(), name].concat()
}

fn fact_of(row_key: &[u8], value: &[u8]) -> io::Result<Fact> {
    let key = match row_key {
        [space, _, _, name @ ..] => Key::decode([&[*space], name].concat().into()),
        _ => None,
    };
    let key = key.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a row has no key"))?;
    Ok(Fact { key, record: decode(value)? })
}
