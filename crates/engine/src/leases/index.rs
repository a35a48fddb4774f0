//! From a key's hash to its slot in the cache: open addressing with linear probing.
//!
//! A bucket holds half of the hash beside the slot. So a lookup misses one line, which can be
//! [prefetched](Index::prefetch), and neither growing nor removing reads any entry. Most keys come
//! and go within a tenth of a second, so removal shifts buckets back and leaves no tombstones.

use std::mem;

use crate::ids::Slot;
use crate::prefetch::prefetch;

/// It is split so that growing never stalls the engine for long.
const TABLES: usize = 256;
const BUCKETS_MIN: usize = 8;

pub(super) struct Index(Box<[Table]>);

#[derive(Clone)]
struct Table {
    /// A power of two, and at most three quarters full.
    buckets: Box<[Bucket]>,
    len: usize,
}

#[derive(Clone, Copy, PartialEq)]
struct Bucket {
    hash: u32,
    slot: Slot,
}

const EMPTY: Bucket = Bucket { hash: 0, slot: Slot(u32::MAX) };

fn table_of(hash: u64) -> usize {
    (hash >> 32) as usize % TABLES
}

impl Index {
    pub(super) fn new() -> Self {
        Self(vec![Table { buckets: [EMPTY; BUCKETS_MIN].into(), len: 0 }; TABLES].into())
    }

    pub(super) fn prefetch(&self, hash: u64) {
        let table = &self.0[table_of(hash)];
        prefetch(&table.buckets[table.wrap(hash as usize)]);
    }

    /// The slots whose keys may have this hash. There is seldom more than one.
    pub(super) fn candidates(&self, hash: u64) -> impl Iterator<Item = Slot> {
        let run = self.0[table_of(hash)].run(hash as u32);
        run.filter(move |(_, bucket)| bucket.hash == hash as u32).map(|(_, bucket)| bucket.slot)
    }

    pub(super) fn insert(&mut self, hash: u64, slot: Slot) {
        assert_ne!(slot, EMPTY.slot, "memory runs out before slots do");
        let table = &mut self.0[table_of(hash)];
        table.len += 1;
        if table.len > table.buckets.len() / 4 * 3 {
            let larger = vec![EMPTY; 2 * table.buckets.len()].into();
            let old = mem::replace(&mut table.buckets, larger);
            old.into_iter().filter(|bucket| *bucket != EMPTY).for_each(|bucket| table.put(bucket));
        }
        table.put(Bucket { hash: hash as u32, slot });
    }

    pub(super) fn remove(&mut self, hash: u64, slot: Slot) {
        let table = &mut self.0[table_of(hash)];
        let found = table.run(hash as u32).find(|(_, bucket)| bucket.slot == slot);
        let (mut hole, _) = found.expect("every entry is indexed");
        let mut place = table.wrap(hole + 1);
        while table.buckets[place] != EMPTY {
            let bucket = table.buckets[place];
            let steps_from = |start: usize| table.wrap(place.wrapping_sub(start));
            if steps_from(bucket.hash as usize) >= steps_from(hole) {
                table.buckets[mem::replace(&mut hole, place)] = bucket;
            }
            place = table.wrap(place + 1);
        }
        table.buckets[hole] = EMPTY;
        table.len -= 1;
    }
}

impl Table {
    fn wrap(&self, place: usize) -> usize {
        place & (self.buckets.len() - 1)
    }

    /// The full buckets from where `hash` belongs, with their places.
    fn run(&self, hash: u32) -> impl Iterator<Item = (usize, Bucket)> {
        let places = (hash as usize..).map(|place| self.wrap(place));
        places.map(|place| (place, self.buckets[place])).take_while(|(_, it)| *it != EMPTY)
    }

    fn put(&mut self, bucket: Bucket) {
        let place = self.wrap(bucket.hash as usize + self.run(bucket.hash).count());
        self.buckets[place] = bucket;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::proptest;

    use super::*;

    proptest! {
        /// Few hashes in one table, so that runs are long, collide and wrap round.
        #[test]
        fn it_finds_just_what_a_map_has(steps in vec((0..40u32, 0..70u64), 0..400)) {
            let (mut index, mut hashes) = (Index::new(), BTreeMap::new());
            for (slot, hash) in steps.into_iter().map(|(slot, hash)| (Slot(slot), hash)) {
                if let Some(hash) = hashes.remove(&slot) {
                    index.remove(hash, slot);
                } else {
                    hashes.insert(slot, hash);
                    index.insert(hash, slot);
                }
                let found = (0..70).flat_map(|hash| index.candidates(hash).map(move |it| (it, hash)));
                let mut found: Vec<_> = found.collect();
                found.sort();
                assert_eq!(found, Vec::from_iter(hashes.clone()));
            }
        }
    }
}
