//! Changes to a table's rows, gathered in memory.
//!
//! A row may be *offered*: it replaces the stored one only if there is one, and
//! that has an older stamp. Offers can be settled in any order, any number of
//! times, and as late as the row is next read. So making one reads nothing.
//!
//! No row is empty. An empty one stands for none, since that is all that a table
//! can make of an offer that had nothing to replace.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use itertools::Itertools;
use leaseflow_protocol::Stamp;

/// What a change costs beyond its bytes: its place in a hash table that may be half empty.
const OVERHEAD_BYTES: usize = 40;

/// How a key begins, which for a record is its space and its slot. Keys that begin alike
/// have a hash table of their own. So no table is large enough to stop its thread while it
/// grows, and a scan sorts only those that it reaches.
type Stem = [u8; 3];

/// What is to become of one row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Change<'a> {
    /// An empty one deletes.
    Put(&'a [u8]),
    /// Begins with its [`Stamp`], as must the row that it is offered to.
    Offer(&'a [u8]),
}

impl<'a> Change<'a> {
    /// The row that is left once it has been made to `stored`.
    pub(crate) fn made_to(self, stored: &'a [u8]) -> &'a [u8] {
        match self {
            Self::Put(row) => row,
            Self::Offer(offer) => settle(stored, offer),
        }
    }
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
    parts: HashMap<Stem, HashTable<Place>>,
    len: usize,
    hasher: RandomState,
}

/// Where a key is in the bytes. Its row follows it.
struct Place {
    start: u32,
    key_bytes: u32,
    row_bytes: u32,
    is_offer: bool,
}

impl Place {
    fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start as usize..][..self.key_bytes as usize]
    }

    fn row<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start as usize + self.key_bytes as usize..][..self.row_bytes as usize]
    }

    fn change<'a>(&self, bytes: &'a [u8]) -> Change<'a> {
        if self.is_offer { Change::Offer(self.row(bytes)) } else { Change::Put(self.row(bytes)) }
    }

    fn overwrite(&mut self, bytes: &mut Vec<u8>, key: &[u8], row: &[u8]) {
        if row.len() <= self.row_bytes as usize {
            bytes[self.start as usize + key.len()..][..row.len()].copy_from_slice(row);
        } else {
            self.start = append(bytes, key, row);
        }
        self.row_bytes = row.len() as u32;
    }
}

fn append(bytes: &mut Vec<u8>, key: &[u8], row: &[u8]) -> u32 {
    let start = u32::try_from(bytes.len()).expect("a buffer is written out long before 4 GiB");
    bytes.extend_from_slice(key);
    bytes.extend_from_slice(row);
    start
}

/// Padded with zeros, so it never disagrees with the order of keys.
fn first_bytes<const COUNT: usize>(key: &[u8]) -> [u8; COUNT] {
    key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; COUNT];
        padded[..key.len()].copy_from_slice(key);
        padded
    })
}

impl Changes {
    /// With room for `bytes`, which takes up no memory until it is used.
    pub(crate) fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len() + self.len * OVERHEAD_BYTES
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Change<'_>> {
        let part = self.parts.get(&first_bytes(key))?;
        let place = part.find(self.hasher.hash_one(key), |place| place.key(&self.bytes) == key)?;
        Some(place.change(&self.bytes))
    }

    /// Makes `change` on top of any earlier one to `key`.
    pub(crate) fn add(&mut self, key: &[u8], change: Change<'_>) {
        let Self { bytes, parts, len, hasher } = self;
        let entry = parts.entry(first_bytes(key)).or_default().entry(
            hasher.hash_one(key),
            |place| place.key(bytes) == key,
            |place| hasher.hash_one(place.key(bytes)),
        );
        match (entry, change) {
            (Entry::Vacant(entry), Change::Put(row) | Change::Offer(row)) => {
                *len += 1;
                entry.insert(Place {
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

    /// Those to keys from `first` on, in the order of their keys.
    pub(crate) fn sorted_from(&self, first: Vec<u8>) -> impl Iterator<Item = (&[u8], Change<'_>)> {
        let first_stem: Stem = first_bytes(&first);
        let parts = self.parts.iter().filter(|(stem, _)| **stem >= first_stem);
        let parts = parts.sorted_unstable_by_key(|(stem, _)| **stem);
        parts.flat_map(move |(_, part)| {
            let changes = part.iter().map(|place| (place.key(&self.bytes), place));
            // Numbers are much quicker to compare than keys, and seldom tie.
            let numbered = changes.filter(|(key, _)| **key >= *first).map(|(key, place)| {
                let rest = key.get(size_of::<Stem>()..).unwrap_or_default();
                (u128::from_be_bytes(first_bytes(rest)), place)
            });
            let sorted =
                numbered.sorted_unstable_by(|(left_number, left), (right_number, right)| {
                    let by_key = || left.key(&self.bytes).cmp(right.key(&self.bytes));
                    left_number.cmp(right_number).then_with(by_key)
                });
            sorted.map(|(_, place)| (place.key(&self.bytes), place.change(&self.bytes)))
        })
    }

    /// Keeps the memory that was used, which costs more to map than to fill.
    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.len = 0;
        // Otherwise each table would stay as large as it has ever been.
        self.parts.retain(|_, part| part.len() >= part.capacity() / 4);
        self.parts.values_mut().for_each(HashTable::clear);
    }
}
