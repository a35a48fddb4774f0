//! Rows packed into one run of bytes, with an index. None has an allocation of its own.

use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::fast::RandomState;

use super::index::Index;
use super::{first_bytes, is_newer, may_create, prefetch};

/// What a row costs beyond its bytes: its place in an index that may be mostly empty.
const OVERHEAD_BYTES: usize = 24;
/// Before each key come its length and its row's.
const HEADER_BYTES: usize = 8;
const CACHE_LINE_BYTES: usize = 64;

/// At most one row, or operand, for each key.
#[derive(Default)]
pub(crate) struct Bucket {
    bytes: Vec<u8>,
    index: Index,
    hasher: RandomState,
}

/// The key and the row that begin at `start`.
fn read(bytes: &[u8], start: u32) -> (&[u8], &[u8]) {
    let (header, rest) = bytes[start as usize..].split_at(HEADER_BYTES);
    let length = |at: usize| u32::from_le_bytes(first_bytes(&header[at..])) as usize;
    let (key, rest) = rest.split_at(length(0));
    (key, &rest[..length(4)])
}

fn header(key: &[u8], row: &[u8]) -> [u8; HEADER_BYTES] {
    (key.len() as u64 | (row.len() as u64) << 32).to_le_bytes()
}

fn append(bytes: &mut Vec<u8>, key: &[u8], row: &[u8]) -> u32 {
    let start = u32::try_from(bytes.len()).expect("a bucket is emptied long before 4 GiB");
    bytes.extend_from_slice(&header(key, row));
    bytes.extend_from_slice(key);
    bytes.extend_from_slice(row);
    start
}

impl Bucket {
    /// With room for `bytes`, which takes up no memory until it is used.
    pub(super) fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.index.len()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len() + self.len() * OVERHEAD_BYTES
    }

    pub(crate) fn hash(&self, key: &[u8]) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    pub(crate) fn prefetch_index(&self, hash: u32) {
        self.index.prefetch(hash);
    }

    /// Fetches the row of a key with `hash`, or else where that would be added.
    pub(crate) fn prefetch_row(&self, hash: u32) {
        let found = self.index.find(hash, |_| true).map(|spot| self.index.start_at(spot) as usize);
        let row = self.bytes.as_ptr().wrapping_add(found.unwrap_or(self.bytes.len()));
        prefetch(row);
        prefetch(row.wrapping_add(CACHE_LINE_BYTES));
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<&[u8]> {
        if self.len() == 0 {
            return None;
        }
        let spot = self.index.find(self.hash(key), |start| read(&self.bytes, start).0 == key)?;
        Some(read(&self.bytes, self.index.start_at(spot)).1)
    }

    /// [Combines](super::combine) `operand` with any earlier one to `key`.
    pub(crate) fn add(&mut self, key: &[u8], operand: &[u8]) {
        let (hash, Self { bytes, index, .. }) = (self.hash(key), self);
        let Some(spot) = index.find(hash, |start| read(bytes, start).0 == key) else {
            return index.insert(hash, append(bytes, key, operand));
        };
        let earlier = read(bytes, index.start_at(spot)).1;
        let creates = may_create(earlier) || may_create(operand);
        if is_newer(operand, earlier) {
            if operand.len() > earlier.len() {
                index.set_start_at(spot, append(bytes, key, operand));
            } else {
                let place = &mut bytes[index.start_at(spot) as usize..];
                place[..HEADER_BYTES].copy_from_slice(&header(key, operand));
                place[HEADER_BYTES + key.len()..][..operand.len()].copy_from_slice(operand);
            }
        }
        bytes[index.start_at(spot) as usize + HEADER_BYTES + key.len()] = creates.into();
    }

    /// First reads all the bytes in order, which is far quicker than to wait for each row.
    fn starts(&self) -> impl Iterator<Item = u32> {
        black_box(self.bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |all, byte| all | byte));
        self.index.starts()
    }

    /// In no order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.starts().map(|start| read(&self.bytes, start))
    }

    /// Those from `first` on, in the order of their keys.
    pub(super) fn sorted_from<'a>(
        &'a self,
        first: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let wanted = self.starts().filter(|start| first.is_empty() || self.key_at(*start) >= first);
        let mut starts = Vec::from_iter(wanted.map(|start| (0, start)));
        self.sort(&mut starts);
        starts.into_iter().map(|(_, start)| read(&self.bytes, start))
    }

    fn key_at(&self, start: u32) -> &[u8] {
        read(&self.bytes, start).0
    }

    /// A radix sort, eight bytes at a time: numbers are much quicker to compare than keys.
    fn sort(&self, starts: &mut [(u64, u32)]) {
        let mut tied = vec![(starts, 0)];
        while let Some((starts, depth)) = tied.pop() {
            let mut has_digits = false;
            for (digit, start) in &mut *starts {
                let rest = self.key_at(*start).get(depth..).unwrap_or_default();
                *digit = u64::from_be_bytes(first_bytes(rest));
                has_digits |= !rest.is_empty();
            }
            if has_digits {
                starts.sort_unstable_by_key(|(digit, _)| *digit);
                let ties = starts.chunk_by_mut(|one, other| one.0 == other.0);
                tied.extend(ties.filter(|tie| tie.len() > 1).map(|tie| (tie, depth + 8)));
            } else {
                // They differ only in how many zeros they end with.
                starts.sort_unstable_by_key(|(_, start)| self.key_at(*start).len());
            }
        }
    }

    /// Whether its index is much larger than its keys need.
    pub(super) fn is_sparse(&self) -> bool {
        self.index.is_sparse()
    }

    /// Keeps the memory that was used, which costs more to map than to fill.
    pub(super) fn clear(&mut self, capacity_bytes: usize) {
        self.bytes.shrink_to(capacity_bytes.max(2 * self.bytes.len()));
        self.bytes.clear();
        self.index.clear();
    }
}
