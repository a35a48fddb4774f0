//! Changes to a table's rows, gathered in memory.
//!
//! A row may be *offered*: it replaces the stored one only if there is one, and
//! that has an older stamp. Offers can be settled in any order, any number of
//! times, and as late as the row is next read. So making one reads nothing.
//!
//! No row is empty. An empty one stands for none, since that is all that a table
//! can make of an offer that had nothing to replace.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use leaseflow_protocol::Stamp;

/// What a change costs beyond its bytes: its place in a hash table, and in a sorted list.
const OVERHEAD_BYTES: usize = 128;
/// A hash table that grows stops its thread, for as long as it is large. So there are many.
const PARTS: usize = 32;

/// What is to become of one row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Change<'a> {
    /// An empty one deletes.
    Put(&'a [u8]),
    /// Begins with its [`Stamp`], as must the row that it is offered to.
    Offer(&'a [u8]),
}

/// The row that is left once `offer` has been made to `stored`.
pub(crate) fn settle<'a>(stored: &'a [u8], offer: &'a [u8]) -> &'a [u8] {
    let stamp = |row| postcard::from_bytes::<Stamp>(row).ok();
    match (stamp(stored), stamp(offer)) {
        (Some(old), Some(new)) if old < new => offer,
        _ => stored,
    }
}

/// At most one change for each key. None has an allocation of its own.
#[derive(Default)]
pub(crate) struct Changes {
    bytes: Vec<u8>,
    parts: [HashTable<Place>; PARTS],
    hasher: RandomState,
}

/// Where a key is in the bytes. Its row follows it.
struct Place {
    hash: u64,
    start: usize,
    key_bytes: u32,
    row_bytes: u32,
    is_offer: bool,
}

impl Place {
    fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start..][..self.key_bytes as usize]
    }

    fn row<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start + self.key_bytes as usize..][..self.row_bytes as usize]
    }

    fn change<'a>(&self, bytes: &'a [u8]) -> Change<'a> {
        if self.is_offer { Change::Offer(self.row(bytes)) } else { Change::Put(self.row(bytes)) }
    }

    fn overwrite(&mut self, bytes: &mut Vec<u8>, key: &[u8], row: &[u8]) {
        if row.len() <= self.row_bytes as usize {
            bytes[self.start + key.len()..][..row.len()].copy_from_slice(row);
        } else {
            self.start = append(bytes, key, row);
        }
        self.row_bytes = row.len() as u32;
    }
}

fn append(bytes: &mut Vec<u8>, key: &[u8], row: &[u8]) -> usize {
    let start = bytes.len();
    bytes.extend_from_slice(key);
    bytes.extend_from_slice(row);
    start
}

/// From bits of the hash that the tables do not use.
fn part_of(hash: u64) -> usize {
    (hash >> 32) as usize % PARTS
}

impl Changes {
    /// With room for `bytes`, which takes up no memory until it is used.
    pub(crate) fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len() + self.parts.iter().map(HashTable::len).sum::<usize>() * OVERHEAD_BYTES
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Change<'_>> {
        let hash = self.hasher.hash_one(key);
        let place = self.parts[part_of(hash)].find(hash, |place| place.key(&self.bytes) == key)?;
        Some(place.change(&self.bytes))
    }

    /// Makes `change` on top of any earlier one to `key`.
    pub(crate) fn add(&mut self, key: &[u8], change: Change<'_>) {
        let (hash, bytes) = (self.hasher.hash_one(key), &mut self.bytes);
        let entry = self.parts[part_of(hash)].entry(
            hash,
            |place| place.key(bytes) == key,
            |place| place.hash,
        );
        match (entry, change) {
            (Entry::Vacant(entry), Change::Put(row) | Change::Offer(row)) => {
                entry.insert(Place {
                    hash,
                    start: append(bytes, key, row),
                    key_bytes: key.len() as u32,
                    row_bytes: row.len() as u32,
                    is_offer: matches!(change, Change::Offer(_)),
                });
            }
            (Entry::Occupied(mut entry), Change::Put(row)) => {
                entry.get_mut().overwrite(bytes, key, row);
                entry.get_mut().is_offer = false;
            }
            (Entry::Occupied(mut entry), Change::Offer(offer)) => {
                if std::ptr::eq(settle(entry.get().row(bytes), offer), offer) {
                    entry.get_mut().overwrite(bytes, key, offer);
                }
            }
        }
    }

    /// In the order of their keys.
    pub(crate) fn sorted(&self) -> Vec<(&[u8], Change<'_>)> {
        // Comparing whole keys would miss the processor's cache every time.
        let prefix = |place: &Place| {
            let mut prefix = [0; size_of::<u128>()];
            prefix.iter_mut().zip(place.key(&self.bytes)).for_each(|(to, from)| *to = *from);
            u128::from_be_bytes(prefix)
        };
        let mut places: Vec<_> =
            self.parts.iter().flatten().map(|place| (prefix(place), place)).collect();
        places.sort_unstable_by(|(left_prefix, left), (right_prefix, right)| {
            let by_key = || left.key(&self.bytes).cmp(right.key(&self.bytes));
            left_prefix.cmp(right_prefix).then_with(by_key)
        });
        let change = |(_, place): (_, &Place)| (place.key(&self.bytes), place.change(&self.bytes));
        places.into_iter().map(change).collect()
    }

    /// Keeps the memory, which costs more to map than to fill.
    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.parts.iter_mut().for_each(HashTable::clear);
    }
}
