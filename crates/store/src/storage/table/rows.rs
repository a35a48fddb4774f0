//! Records as rows of a table.
//!
//! A row's key is the record's space, then its slot, then its name. So a scan of
//! a space is one range, and a group's share is one range for each space.

use std::cmp::Ordering;
use std::io;
use std::ops::Range;

use leaseflow_machines::Records;
use leaseflow_protocol::expiry::split_deadline;
use leaseflow_protocol::{AfterImage, Key, Record, Space, Stamp};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::decode;
use crate::control::splits::key_range::KeyPlace;

/// How a row's key begins: its space and its slot.
pub(crate) type Stem = [u8; 3];
/// A usual one needs no allocation.
pub(crate) type RowKey = SmallVec<[u8; 64]>;

/// Whether a row says nothing, now that `records` is saved. A damaged one is kept.
pub fn is_obsolete_row(row_key: &[u8], row: &[u8], records: &Records) -> bool {
    // Most rows are passed over without being copied.
    let may_be = match postcard::from_bytes::<(bool, Stamp, Option<&[u8]>)>(row) {
        Ok((_, _, Some(value))) if row_key.starts_with(&[Space::User as u8]) => {
            split_deadline(value).is_some_and(|(at_ms, _)| at_ms < records.expired_before_ms())
        }
        Ok((_, _, Some(_))) if records.ids_forgotten_before_ms() == 0 => false,
        Ok((_, _, Some(_))) => row_key.starts_with(&[Space::Id as u8]),
        Ok((_, _, None)) => true,
        Err(_) => false,
    };
    let is_obsolete = |AfterImage { key, record }| records.is_obsolete(&key, &record);
    row.is_empty() || may_be && image_of(row_key, row).is_ok_and(is_obsolete)
}

pub(crate) fn row_key(key: &Key) -> RowKey {
    row_key_in(key.slot(), key)
}

pub(crate) fn stem_of(key: &Key) -> Stem {
    stem(key.space(), key.slot())
}

pub(crate) fn stem(space: Space, slot: usize) -> Stem {
    let [high, low] = (slot as u16).to_be_bytes();
    [space as u8, high, low]
}

/// One range for each space.
pub fn rows_of_slots(Range { start, end }: Range<u16>) -> [Range<Vec<u8>>; Space::ALL.len()] {
    Space::ALL.map(|space| {
        first_row_key(space, &KeyPlace::of_slot(start))
            ..first_row_key(space, &KeyPlace::of_slot(end))
    })
}

/// Where `key` would be, if it hashed to `slot`.
pub(crate) fn row_key_in(slot: usize, key: &Key) -> RowKey {
    let name = &key.encoded()[1..];
    let mut row_key = RowKey::from_elem(0, 3 + name.len());
    row_key[..3].copy_from_slice(&stem(key.space(), slot));
    row_key[3..].copy_from_slice(name);
    row_key
}

/// Parts the rows of `space` that are before `place` from the rest.
pub(crate) fn first_row_key(space: Space, place: &KeyPlace) -> Vec<u8> {
    let (slot, name) = match place.key.first().cmp(&Some(&(space as u8))) {
        Ordering::Less => (place.slot, &[][..]),
        Ordering::Equal => (place.slot, &place.key[1..]),
        Ordering::Greater => (place.slot.saturating_add(1), &[][..]),
    };
    [&[space as u8][..], &slot.to_be_bytes(), name].concat()
}

pub(crate) fn record_of(row: &[u8]) -> io::Result<Record> {
    decode::<(bool, Stamp, Record)>(row).map(|(_, _, record)| record)
}

pub(crate) fn key_of(row_key: &[u8]) -> io::Result<Key> {
    let space = Space::ALL.into_iter().find(|space| row_key.first() == Some(&(*space as u8)));
    let name = row_key.get(size_of::<Stem>()..).and_then(|name| str::from_utf8(name).ok());
    let key = space.zip(name).map(|(space, name)| Key::new(space, name));
    key.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a row has no key"))
}

/// The [`Key::stable_hash`] of the key of a record's row.
pub(crate) fn hash_of(row_key: &[u8]) -> u64 {
    let [space, _, _, ..] = *row_key else { return 0 };
    let mut encoded = RowKey::from_slice(&row_key[size_of::<Stem>() - 1..]);
    encoded[0] = space;
    xxh3_64(&encoded)
}

pub(crate) fn image_of(row_key: &[u8], row: &[u8]) -> io::Result<AfterImage> {
    Ok(AfterImage { key: key_of(row_key)?, record: record_of(row)? })
}
