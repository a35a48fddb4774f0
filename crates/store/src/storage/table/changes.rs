//! Changes to a table's rows, gathered in memory.
//!
//! Each change is a *merge operand*, as RocksDB calls it: a row that replaces the stored one if
//! that has an older stamp, or if there is none and the operand may create one. Operands can be
//! settled in any order, any number of times, and as late as the row is next read. So making one
//! reads nothing.
//!
//! So changes are only appended, with no index, and each row's are combined when they are sorted.
//! The rare lookup searches one slot's hashes.
//!
//! A record's row is a byte that says whether it may create, then its stamp, then the record. No
//! row is empty. An empty one stands for none, since that is all that a table can make of an
//! operand that had nothing to replace.

use std::borrow::Cow;

use itertools::Itertools;
use leaseflow_protocol::{Key, Lines, Record, SLOT_COUNT, Space, Stamp};

use super::arena::{Address, Arena};
use super::rows::{Stem, stem_of};

/// What a change costs beyond its bytes, in lists that may be half empty.
const OVERHEAD_BYTES: usize = 12;
/// Set in the tag of a change that creates its row.
const CREATES: u32 = 1;
/// The place of a bucket that does not exist.
const NOWHERE: u16 = u16::MAX;
/// Keys are sorted by so many bytes at a time, which leaves room in a `u128` for a change's number.
const DIGIT_BYTES: usize = 12;

/// What is to become of one row.
#[derive(Clone, Debug, PartialEq)]
pub enum Change<'a> {
    /// An empty one deletes.
    Put(&'a [u8]),
    /// Only for a record's row.
    Merge(Cow<'a, [u8]>),
}

impl Change<'_> {
    /// The row that is left once it has been made to `stored`.
    pub fn made_to<'a>(&'a self, stored: &'a [u8]) -> &'a [u8] {
        match self {
            Self::Put(row) => row,
            Self::Merge(operand) => settle(stored, operand),
        }
    }

    /// The same where `stored` may be a generation's. That is the newer if a put has come late.
    pub(crate) fn read_over<'a>(&'a self, stored: &'a [u8]) -> &'a [u8] {
        match self {
            Self::Put(row) if is_newer(stored, row) => stored,
            _ => self.made_to(stored),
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
pub fn settle<'a>(stored: &'a [u8], operand: &'a [u8]) -> &'a [u8] {
    let applies = if stored.is_empty() { may_create(operand) } else { is_newer(operand, stored) };
    if applies { operand } else { stored }
}

/// One operand that does what all of these would. One that may not create, and is made while there
/// is no row, is below the low-water mark, and so older than any that follows and may.
pub fn combine<'a>(mut operands: impl Iterator<Item = &'a [u8]> + Clone) -> Option<Cow<'a, [u8]>> {
    let mut combined = Cow::Borrowed(newest(operands.clone())?);
    if !may_create(&combined) && operands.any(may_create) {
        *combined.to_mut().first_mut()? = 1;
    }
    Some(combined)
}

pub(crate) fn newest<'a>(operands: impl Iterator<Item = &'a [u8]>) -> Option<&'a [u8]> {
    operands.reduce(|old, new| if is_newer(new, old) { new } else { old })
}

pub(crate) fn may_create(operand: &[u8]) -> bool {
    operand.first() == Some(&1)
}

fn is_newer(operand: &[u8], stored: &[u8]) -> bool {
    let stamp = |row| postcard::from_bytes::<(bool, Stamp)>(row).ok().map(|(_, stamp)| stamp);
    stamp(operand) > stamp(stored)
}

/// Keys with one [`Stem`] have a bucket of their own. So a scan sorts only the buckets that it
/// reaches, and each is sorted within the processor's cache.
#[derive(Clone, Default)]
pub(crate) struct Changes {
    buckets: Vec<Bucket>,
    /// Where each is, by slot and then by space. A hash map's could not be prefetched.
    places: Vec<[u16; Space::ALL.len()]>,
    len: usize,
    size_bytes: usize,
}

/// Changes in the order that they were made.
#[derive(Clone, Default)]
struct Bucket {
    stem: Stem,
    operands: Arena,
    /// Where each is, and a tag of some bits of its key's hash and [`CREATES`].
    list: Vec<(Address, u32)>,
}

/// Where [`Changes::places`] has the bucket of `stem`.
#[inline]
fn slot_and_space([tag, high, low]: Stem) -> (usize, usize) {
    let space = Space::ALL.iter().position(|space| *space as u8 == tag);
    (u16::from_be_bytes([high, low]).into(), space.expect("a stem begins with a space"))
}

fn tag_of(key: &Key) -> u32 {
    key.stable_hash() as u32 & !CREATES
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
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// `is_new` says that the key surely has no earlier change, and no row unless in a generation. Its
    /// row is then put rather than merged, which costs the table less at every later read and merge.
    pub(crate) fn add(&mut self, key: &Key, operand: &[u8], is_new: bool) {
        let stem = stem_of(key);
        let (slot, space) = slot_and_space(stem);
        if self.places.is_empty() {
            self.places = vec![[NOWHERE; _]; SLOT_COUNT];
        }
        let place = &mut self.places[slot][space];
        if *place == NOWHERE {
            *place = self.buckets.len() as u16;
            self.buckets.push(Bucket { stem, ..Bucket::default() });
        }
        let Bucket { operands, list, .. } = &mut self.buckets[usize::from(*place)];
        let before_bytes = operands.size_bytes();
        let tag = tag_of(key) | u32::from(is_new && may_create(operand));
        list.push((operands.push([&stem, &key.encoded()[1..]], operand), tag));
        self.size_bytes += operands.size_bytes() - before_bytes + OVERHEAD_BYTES;
        self.len += 1;
    }

    #[inline]
    fn bucket(&self, stem: Stem) -> Option<&Bucket> {
        let (slot, space) = slot_and_space(stem);
        self.buckets.get(usize::from(self.places.get(slot)?[space]))
    }

    /// Notes what [`Self::locate_end`] will read.
    #[inline]
    pub(crate) fn locate_bucket(&self, key: &Key, lines: &mut Lines) {
        self.bucket(stem_of(key)).inspect(|bucket| lines.add_whole(*bucket));
    }

    /// Notes where a change to `key` would go.
    #[inline]
    pub(crate) fn locate_end(&self, key: &Key, lines: &mut Lines) {
        if let Some(Bucket { operands, list, .. }) = self.bucket(stem_of(key)) {
            lines.add(list.as_ptr_range().end, 1);
            operands.locate_end(lines);
        }
    }

    /// The row of `key` once its changes have been made to `stored`.
    pub(crate) fn row_over<'a>(&'a self, key: &Key, stored: &'a [u8]) -> &'a [u8] {
        let Some(bucket) = self.bucket(stem_of(key)) else { return stored };
        let alike = bucket.list.iter().filter(|(_, tag)| tag & !CREATES == tag_of(key));
        let operands = alike.map(|(address, _)| bucket.operands.get(*address));
        let own = operands.filter(|it| it.0[size_of::<Stem>()..] == key.encoded()[1..]);
        own.fold(stored, |row, (_, operand)| settle(row, operand))
    }

    /// The operands to keys with `stem`, in the order that they were made.
    pub(crate) fn of_stem(&self, stem: Stem) -> impl Iterator<Item = (&[u8], &[u8])> {
        let bucket = self.bucket(stem).into_iter();
        bucket.flat_map(|bucket| bucket.list.iter().map(|it| bucket.operands.get(it.0)))
    }

    /// One for each key from `first` on, in the order of the keys.
    pub(crate) fn sorted_from(&self, first: Vec<u8>) -> impl Iterator<Item = (&[u8], Change<'_>)> {
        let first_stem: Stem = first_bytes(&first);
        let buckets = self.buckets.iter().filter(|bucket| bucket.stem >= first_stem);
        let buckets = buckets.sorted_unstable_by_key(|bucket| bucket.stem);
        buckets.flat_map(move |bucket| bucket.sorted_from(&first))
    }

    /// The same for the keys before `end`, last first.
    pub(crate) fn reversed_before(
        &self,
        end: Vec<u8>,
    ) -> impl Iterator<Item = (&[u8], Change<'_>)> {
        let last_stem: Stem = first_bytes(&end);
        let buckets = self.buckets.iter().filter(|bucket| bucket.stem <= last_stem);
        let buckets = buckets.sorted_unstable_by_key(|bucket| bucket.stem).rev();
        let rows = buckets.flat_map(|bucket| bucket.sorted_from(&[]).into_iter().rev());
        rows.skip_while(move |(key, _)| **key >= *end)
    }
}

impl Bucket {
    fn sorted_from<'a>(&'a self, first: &[u8]) -> Vec<(&'a [u8], Change<'a>)> {
        let mut lines = Lines::default();
        self.list.iter().for_each(|(address, _)| self.operands.locate(*address, &mut lines));
        lines.prefetch();
        let changes = Vec::from_iter(self.list.iter().map(|it| self.operands.get(it.0)));
        let get = |number: u32| changes[number as usize];
        let wanted =
            (0..self.list.len() as u32).filter(|it| first.is_empty() || get(*it).0 >= first);
        let mut order = Vec::with_capacity(changes.len());
        order.extend(wanted.map(|number| Sortable::new(&[], number)));
        sort(&mut order, |number| get(number).0);
        let keys = order.chunk_by(|one, next| {
            one.ties_with(next) && get(one.number()).0 == get(next.number()).0
        });
        let combined = keys.map(|same| {
            let earliest = same[0].number();
            let (key, creates) = (get(earliest).0, self.list[earliest as usize].1 & CREATES != 0);
            let operands = same.iter().map(|it| get(it.number()).1);
            let change = match creates {
                // Even if the last may not create, as when the mark passed a grant before its release.
                true => newest(operands).map(Change::Put),
                false => combine(operands).map(Change::Merge),
            };
            (key, change.expect("no operand is empty"))
        });
        let mut sorted = Vec::with_capacity(order.len());
        sorted.extend(combined);
        sorted
    }
}

/// Some bytes of a change's key, and then its number. Words are much quicker to compare than keys.
#[derive(Clone, Copy)]
struct Sortable(u128);

impl Sortable {
    fn new(digits: &[u8], number: u32) -> Self {
        Self(
            u128::from_be_bytes(first_bytes(digits)) >> u32::BITS << u32::BITS | u128::from(number),
        )
    }

    fn number(self) -> u32 {
        self.0 as u32
    }

    fn ties_with(&self, other: &Self) -> bool {
        self.0 >> u32::BITS == other.0 >> u32::BITS
    }
}

/// A radix sort of changes by their keys. Those with the same key stay in their order.
fn sort<'a>(changes: &mut [Sortable], key_of: impl Fn(u32) -> &'a [u8]) {
    let mut tied = vec![(changes, size_of::<Stem>())];
    while let Some((changes, depth)) = tied.pop() {
        let mut has_digits = false;
        for change in &mut *changes {
            let rest = key_of(change.number()).get(depth..).unwrap_or_default();
            *change = Sortable::new(rest, change.number());
            has_digits |= !rest.is_empty();
        }
        if has_digits {
            changes.sort_unstable_by_key(|change| change.0);
            let ties = changes.chunk_by_mut(Sortable::ties_with);
            tied.extend(ties.filter(|tie| tie.len() > 1).map(|tie| (tie, depth + DIGIT_BYTES)));
        } else {
            // They differ at most in how many zeros they end with.
            changes.sort_unstable_by_key(|it| (key_of(it.number()).len(), it.number()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::LazyLock;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::storage::table::rows::row_key;

    /// In few slots. Many share more than sixteen bytes, or end with zeros.
    static KEYS: LazyLock<Vec<Key>> = LazyLock::new(|| {
        let ends = (0..11)
            .flat_map(|length| vec!["\0ab".chars(); length].into_iter().multi_cartesian_product());
        let names = itertools::iproduct!(ends, [0, 3, 20]);
        let keys =
            names.map(|(end, zeros)| Key::user(&("\0".repeat(zeros) + &String::from_iter(end))));
        let short = (0..12).map(|zeros| Key::user(&"\0".repeat(zeros)));
        short.chain(keys.filter(|key| key.slot() < 2).take(100)).collect()
    });

    proptest! {
        #[test]
        fn changes_are_kept_and_sorted_as_by_a_map(
            made in vec((0..KEYS.len(), vec(0..3_u8, 0..5), any::<[bool; 2]>()), 0..400),
            first in 0..KEYS.len(),
        ) {
            let (mut changes, mut operands) = (Changes::default(), BTreeMap::<_, Vec<_>>::new());
            let mut created = Vec::new();
            for (key, row, [creates, is_known]) in made {
                let (key, operand) = (&KEYS[key], [vec![creates.into()], row].concat());
                let earlier = operands.entry(row_key(key)).or_default();
                changes.add(key, &operand, is_known && earlier.is_empty());
                created.extend((is_known && earlier.is_empty() && creates).then(|| row_key(key)));
                earlier.push(operand);
                let expected = earlier.iter().fold(&[][..], |row, operand| settle(row, operand));
                prop_assert_eq!(changes.row_over(key, &[]), expected);
            }
            let first = row_key(&KEYS[first]);
            let sorted = Vec::from_iter(changes.sorted_from(first.to_vec()));
            prop_assert!(sorted.iter().map(|it| it.0).eq(operands.range(first..).map(|it| &**it.0)));
            for (key, change) in sorted {
                let operands = &operands[key];
                let newest = operands.iter().reduce(|old, new| if is_newer(new, old) { new } else { old });
                let creates = operands.iter().any(|operand| may_create(operand));
                let expected = [&[creates.into()], &newest.unwrap()[1..]].concat();
                let is_put = created.iter().any(|it| **it == *key);
                let expected = if is_put { Change::Put(newest.unwrap()) } else { Change::Merge((&expected).into()) };
                prop_assert_eq!(change, expected);
            }
        }
    }
}
