//! Changes to a table's rows, gathered in memory.
//!
//! A row is *offered*: it replaces the stored one if that has an older stamp, or if there is
//! none and the offer may create one. RocksDB calls this a merge operand. Offers can be settled
//! in any order, any number of times, and as late as the row is next read. So making one reads
//! nothing.
//!
//! A record's row is a byte that says whether it may create, then its stamp, then the record. No
//! row is empty. An empty one stands for none, since that is all that a table can make of an
//! offer that had nothing to replace.

mod index;

use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use itertools::Itertools;
use leaseflow_protocol::{Record, Stamp};

use self::index::Index;

/// What a change costs beyond its bytes: its place in an index that may be mostly empty.
const OVERHEAD_BYTES: usize = 24;
/// Before each key come its length and its offer's.
const HEADER_BYTES: usize = 8;
const CACHE_LINE_BYTES: usize = 64;
/// A listing takes a few keys from every index. So the rest are sorted only if they are reached.
const HEAD_KEYS: usize = 32;

/// How a key begins, which for a record is its space and its slot. Keys that begin alike
/// have an index of their own. So no index is large enough to stop its thread while it
/// grows, and a scan sorts only those that it reaches.
type Stem = [u8; 3];

/// What is to become of one row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Change<'a> {
    /// An empty one deletes.
    Put(&'a [u8]),
    /// Only for a record's row.
    Offer(&'a [u8]),
}

#[cfg(test)]
impl<'a> Change<'a> {
    /// The row that is left once it has been made to `stored`.
    pub(crate) fn made_to(self, stored: &'a [u8]) -> &'a [u8] {
        match self {
            Self::Put(row) => row,
            Self::Offer(offer) => settle(stored, offer),
        }
    }
}

/// Replaces what is in `offer`.
pub(crate) fn encode_offer(record: &Record, may_create: bool, offer: &mut Vec<u8>) {
    offer.clear();
    postcard::to_io(&(may_create, record.stamp(), record), offer).expect("a record can be encoded");
}

/// The row that is left once `offer` has been made to `stored`.
pub(crate) fn settle<'a>(stored: &'a [u8], offer: &'a [u8]) -> &'a [u8] {
    let applies = if stored.is_empty() { may_create(offer) } else { is_newer(offer, stored) };
    if applies { offer } else { stored }
}

/// One offer that does what all of these would. One that may not create, and is made while there
/// is no row, is below the floor, and so older than any that follows and may.
pub(crate) fn combine<'a>(offers: impl Iterator<Item = &'a [u8]> + Clone) -> Option<Vec<u8>> {
    let newest = offers.clone().reduce(|old, new| if is_newer(new, old) { new } else { old });
    let mut combined = newest?.to_vec();
    *combined.first_mut()? = offers.into_iter().any(may_create).into();
    Some(combined)
}

fn may_create(offer: &[u8]) -> bool {
    offer.first() == Some(&1)
}

fn is_newer(offer: &[u8], stored: &[u8]) -> bool {
    let stamp = |row| postcard::from_bytes::<(bool, Stamp)>(row).ok().map(|(_, stamp)| stamp);
    stamp(offer) > stamp(stored)
}

/// At most one offer for each key. None has an allocation of its own.
#[derive(Default)]
pub(crate) struct Changes {
    bytes: Vec<u8>,
    indexes: HashMap<Stem, Index>,
    len: usize,
    hasher: RandomState,
}

/// The key and the offer that begin at `start`.
fn read(bytes: &[u8], start: u32) -> (&[u8], &[u8]) {
    let (header, rest) = bytes[start as usize..].split_at(HEADER_BYTES);
    let length = |at: usize| u32::from_le_bytes(first_bytes(&header[at..])) as usize;
    let (key, rest) = rest.split_at(length(0));
    (key, &rest[..length(4)])
}

fn header(key: &[u8], offer: &[u8]) -> [u8; HEADER_BYTES] {
    (key.len() as u64 | (offer.len() as u64) << 32).to_le_bytes()
}

fn append(bytes: &mut Vec<u8>, key: &[u8], offer: &[u8]) -> u32 {
    let start = u32::try_from(bytes.len()).expect("a buffer is written out long before 4 GiB");
    bytes.extend_from_slice(&header(key, offer));
    bytes.extend_from_slice(key);
    bytes.extend_from_slice(offer);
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

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len() + self.len * OVERHEAD_BYTES
    }

    fn hash(&self, key: &[u8]) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let index = self.indexes.get(&first_bytes(key))?;
        let spot = index.find(self.hash(key), |start| read(&self.bytes, start).0 == key)?;
        Some(read(&self.bytes, index.start_at(spot)).1)
    }

    /// Brings what is known of `keys` into the processor's cache. Looking them up in turn
    /// would wait for memory twice for each. Here all those waits overlap.
    pub(crate) fn warm(&self, keys: impl Iterator<Item: AsRef<[u8]>>) {
        let locate = |key: &[u8]| Some((self.indexes.get(&first_bytes(key))?, self.hash(key)));
        let located: Vec<_> = keys.filter_map(|key| locate(key.as_ref())).collect();
        located.iter().for_each(|(index, hash)| index.touch(*hash));
        let starts = located.iter().filter_map(|(index, hash)| {
            index.find(*hash, |_| true).map(|spot| index.start_at(spot))
        });
        self.touch(&starts.collect_vec());
    }

    fn touch(&self, starts: &[u32]) {
        for start in starts.iter().map(|start| *start as usize) {
            black_box((self.bytes[start], self.bytes.get(start + CACHE_LINE_BYTES).copied()));
        }
    }

    /// [Combines](combine) `offer` with any earlier one to `key`.
    pub(crate) fn add(&mut self, key: &[u8], offer: &[u8]) {
        let (hash, bytes) = (self.hash(key), &mut self.bytes);
        let index = self.indexes.entry(first_bytes(key)).or_default();
        let Some(spot) = index.find(hash, |start| read(bytes, start).0 == key) else {
            self.len += 1;
            return index.insert(hash, append(bytes, key, offer));
        };
        let earlier = read(bytes, index.start_at(spot)).1;
        let creates = may_create(earlier) || may_create(offer);
        if is_newer(offer, earlier) {
            if offer.len() > earlier.len() {
                index.set_start_at(spot, append(bytes, key, offer));
            } else {
                let place = &mut bytes[index.start_at(spot) as usize..];
                place[..HEADER_BYTES].copy_from_slice(&header(key, offer));
                place[HEADER_BYTES + key.len()..][..offer.len()].copy_from_slice(offer);
            }
        }
        bytes[index.start_at(spot) as usize + HEADER_BYTES + key.len()] = creates.into();
    }

    /// Each stem, and the changes to its keys, in no order.
    pub(crate) fn by_stem(
        &self,
    ) -> impl Iterator<Item = (&Stem, impl Iterator<Item = (&[u8], &[u8])>)> {
        self.indexes.iter().map(|(stem, index)| {
            let starts = std::iter::once(index).flat_map(|index| {
                let starts = index.starts().collect_vec();
                self.touch(&starts);
                starts
            });
            (stem, starts.map(|start| read(&self.bytes, start)))
        })
    }

    /// Those to keys from `first` on, in the order of their keys.
    pub(crate) fn sorted_from(&self, first: Vec<u8>) -> impl Iterator<Item = (&[u8], &[u8])> {
        let first_stem: Stem = first_bytes(&first);
        let indexes = self.indexes.iter().filter(|(stem, _)| **stem >= first_stem);
        let indexes = indexes.sorted_unstable_by_key(|(stem, _)| **stem);
        let starts = indexes.flat_map(move |(_, index)| self.sort(index, &first));
        starts.map(|start| read(&self.bytes, start))
    }

    /// Where the keys of `index` start, in their order, from `first` on.
    fn sort<'a>(&'a self, index: &Index, first: &[u8]) -> impl Iterator<Item = u32> + use<'a> {
        let key_at = |start| read(&self.bytes, start).0;
        // Numbers are much quicker to compare than keys, and seldom tie.
        let number = |key: &[u8]| {
            u128::from_be_bytes(first_bytes(key.get(size_of::<Stem>()..).unwrap_or_default()))
        };
        let order = move |left: &(u128, u32), right: &(u128, u32)| {
            left.0.cmp(&right.0).then_with(|| key_at(left.1).cmp(key_at(right.1)))
        };
        let starts = index.starts().collect_vec();
        self.touch(&starts);
        let wanted = starts.into_iter().filter(|start| key_at(*start) >= first);
        let mut rest = wanted.map(|start| (number(key_at(start)), start)).collect_vec();
        let mut head = Vec::new();
        if rest.len() > HEAD_KEYS {
            rest.select_nth_unstable_by(HEAD_KEYS, order);
            head.extend(rest.drain(..HEAD_KEYS));
        }
        let sorted = [head, rest]
            .into_iter()
            .flat_map(move |keys| keys.into_iter().sorted_unstable_by(order));
        sorted.map(|(_, start)| start)
    }

    /// Keeps the memory that was used, which costs more to map than to fill.
    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.len = 0;
        // Otherwise each index would stay as large as it has ever been.
        self.indexes.retain(|_, index| !index.is_sparse());
        self.indexes.values_mut().for_each(Index::clear);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Short ones, and many that share an index and more than sixteen bytes.
    fn any_key() -> impl Strategy<Value = Vec<u8>> {
        (prop_oneof![Just(0), Just(3), Just(20)], vec(0..3_u8, 0..6))
            .prop_map(|(zeros, end)| [vec![0; zeros], end].concat())
    }

    proptest! {
        #[test]
        fn changes_are_kept_and_sorted_as_by_a_map(
            rounds in vec(vec((any_key(), vec(0..3_u8, 0..5), any::<bool>()), 0..400), 2),
            first in any_key(),
        ) {
            let mut changes = Changes::default();
            for round in &rounds {
                let mut expected = BTreeMap::<&[u8], Vec<u8>>::new();
                for (key, row, creates) in round {
                    let offer = [&[u8::from(*creates)], &**row].concat();
                    changes.add(key, &offer);
                    let earlier = expected.get(&**key).map(Vec::as_slice);
                    let both = combine(earlier.into_iter().chain([&*offer])).unwrap();
                    prop_assert_eq!(changes.get(key), Some(&*both));
                    expected.insert(key, both);
                }
                changes.warm([&first].into_iter());
                prop_assert_eq!(changes.get(&first), expected.get(&*first).map(Vec::as_slice));
                let later = expected.split_off(&*first);
                let later = later.iter().map(|(key, offer)| (*key, &**offer));
                prop_assert!(changes.sorted_from(first.clone()).eq(later));
                changes.clear();
            }
        }
    }
}
