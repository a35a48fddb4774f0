//! Changes to a table's rows, gathered in memory.
//!
//! Each change is a *merge operand*, as RocksDB calls it: a row that replaces the stored one if
//! that has an older stamp, or if there is none and the operand may create one. Operands can be
//! settled in any order, any number of times, and as late as the row is next read. So making one
//! reads nothing.
//!
//! A record's row is a byte that says whether it may create, then its stamp, then the record. No
//! row is empty. An empty one stands for none, since that is all that a table can make of an
//! operand that had nothing to replace.

mod bucket;
mod index;

use foldhash::HashMap;
use itertools::Itertools;
use leaseflow_protocol::{Record, Stamp};
use smallvec::SmallVec;

pub(crate) use self::bucket::Bucket;

/// Each bucket begins with room for this share of all the bytes, so that few ever have to move.
const BUCKETS_PER_CAPACITY: usize = 256;

/// How a key begins, which for a record is its space and its slot. Keys that begin alike have
/// a bucket of their own. So no index is large enough to stop its thread while it grows, a scan
/// sorts only the buckets that it reaches, and each is sorted within the processor's cache.
type Stem = [u8; 3];

/// What is to become of one row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Change<'a> {
    /// An empty one deletes.
    Put(&'a [u8]),
    /// Only for a record's row.
    Merge(&'a [u8]),
}

#[cfg(test)]
impl<'a> Change<'a> {
    /// The row that is left once it has been made to `stored`.
    pub(crate) fn made_to(self, stored: &'a [u8]) -> &'a [u8] {
        match self {
            Self::Put(row) => row,
            Self::Merge(operand) => settle(stored, operand),
        }
    }
}

/// Replaces what is in `operand`.
pub(crate) fn encode_operand(record: &Record, may_create: bool, operand: &mut Vec<u8>) {
    operand.clear();
    postcard::to_io(&(may_create, record.stamp(), record), operand)
        .expect("a record can be encoded");
}

/// The row that is left once `operand` has been made to `stored`.
pub(crate) fn settle<'a>(stored: &'a [u8], operand: &'a [u8]) -> &'a [u8] {
    let applies = if stored.is_empty() { may_create(operand) } else { is_newer(operand, stored) };
    if applies { operand } else { stored }
}

/// One operand that does what all of these would. One that may not create, and is made while there
/// is no row, is below the floor, and so older than any that follows and may.
pub(crate) fn combine<'a>(operands: impl Iterator<Item = &'a [u8]> + Clone) -> Option<Vec<u8>> {
    let newest = operands.clone().reduce(|old, new| if is_newer(new, old) { new } else { old });
    let mut combined = newest?.to_vec();
    *combined.first_mut()? = operands.into_iter().any(may_create).into();
    Some(combined)
}

fn may_create(operand: &[u8]) -> bool {
    operand.first() == Some(&1)
}

fn is_newer(operand: &[u8], stored: &[u8]) -> bool {
    let stamp = |row| postcard::from_bytes::<(bool, Stamp)>(row).ok().map(|(_, stamp)| stamp);
    stamp(operand) > stamp(stored)
}

/// At most one operand for each key.
#[derive(Default)]
pub(crate) struct Changes {
    buckets: HashMap<Stem, Bucket>,
    bucket_capacity_bytes: usize,
    size_bytes: usize,
}

/// Asks the processor to fetch `place` from memory, and does not wait for it.
pub(crate) fn prefetch<T>(place: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch of any address is harmless, and every x86-64 processor has it.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(place.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) place, options(nostack, readonly));
    }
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
    /// With room for about `bytes`, which takes up no memory until it is used.
    pub(crate) fn with_capacity(bytes: usize) -> Self {
        Self { bucket_capacity_bytes: bytes / BUCKETS_PER_CAPACITY, ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.buckets.values().map(Bucket::len).sum()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.buckets.get(&first_bytes(key))?.get(key)
    }

    /// Brings the places of `keys` into the processor's cache. Looking them up in turn would
    /// wait for memory for each. Here all those waits overlap.
    pub(crate) fn warm(&self, keys: impl Iterator<Item: AsRef<[u8]>>) {
        let locate = |key: &[u8]| {
            self.buckets.get(&first_bytes(key)).map(|bucket| (bucket, bucket.hash(key)))
        };
        let located: SmallVec<[_; 32]> = keys.filter_map(|key| locate(key.as_ref())).collect();
        located.iter().for_each(|(bucket, hash)| bucket.prefetch_index(*hash));
        located.iter().for_each(|(bucket, hash)| bucket.prefetch_row(*hash));
    }

    /// [Combines](combine) `operand` with any earlier one to `key`.
    pub(crate) fn add(&mut self, key: &[u8], operand: &[u8]) {
        let bucket = self.buckets.entry(first_bytes(key));
        let bucket = bucket.or_insert_with(|| Bucket::with_capacity(self.bucket_capacity_bytes));
        let before_bytes = bucket.size_bytes();
        bucket.add(key, operand);
        self.size_bytes += bucket.size_bytes() - before_bytes;
    }

    /// In no order.
    pub(crate) fn buckets(&self) -> impl Iterator<Item = (&Stem, &Bucket)> {
        self.buckets.iter()
    }

    /// Those to keys from `first` on, in the order of their keys.
    pub(crate) fn sorted_from(&self, first: Vec<u8>) -> impl Iterator<Item = (&[u8], &[u8])> {
        let first_stem: Stem = first_bytes(&first);
        let buckets = self.buckets().filter(|(stem, _)| **stem >= first_stem);
        let buckets = buckets.sorted_unstable_by_key(|(stem, _)| **stem);
        buckets.flat_map(move |(_, bucket)| bucket.sorted_from(&first))
    }

    /// Those to keys before `end`, last first.
    pub(crate) fn reversed_before(&self, end: Vec<u8>) -> impl Iterator<Item = (&[u8], &[u8])> {
        let last_stem: Stem = first_bytes(&end);
        let buckets = self.buckets().filter(|(stem, _)| **stem <= last_stem);
        let buckets = buckets.sorted_unstable_by_key(|(stem, _)| **stem).rev();
        let rows =
            buckets.flat_map(|(_, bucket)| bucket.sorted_from(&[]).collect_vec().into_iter().rev());
        rows.skip_while(move |(key, _)| **key >= *end)
    }

    /// Keeps most of the memory that was used.
    pub(crate) fn clear(&mut self) {
        self.size_bytes = 0;
        // Otherwise each would stay as large as it has ever been.
        self.buckets.retain(|_, bucket| !bucket.is_sparse());
        self.buckets.values_mut().for_each(|bucket| bucket.clear(self.bucket_capacity_bytes));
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
                    let operand = [&[u8::from(*creates)], &**row].concat();
                    changes.add(key, &operand);
                    let earlier = expected.get(&**key).map(Vec::as_slice);
                    let both = combine(earlier.into_iter().chain([&*operand])).unwrap();
                    prop_assert_eq!(changes.get(key), Some(&*both));
                    expected.insert(key, both);
                }
                changes.warm([&first].into_iter());
                prop_assert_eq!(changes.get(&first), expected.get(&*first).map(Vec::as_slice));
                let later = expected.split_off(&*first);
                let later = later.iter().map(|(key, operand)| (*key, &**operand));
                prop_assert!(changes.sorted_from(first.clone()).eq(later));
                changes.clear();
            }
        }
    }
}
