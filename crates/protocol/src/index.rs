//! From a key's hash to a number that says where its entry is: open addressing with linear probing.
//!
//! A bucket holds half of the hash beside the number. So a lookup misses one line, which can be
//! [prefetched](Index::start) as a library's cannot, and neither growing nor removing reads any
//! entry. Most keys soon go again, so removal shifts buckets back and leaves no tombstones.

use std::{iter, mem};

use crate::Lines;

const USUAL_RUN_BUCKETS: usize = 6;
const BUCKETS_MIN: usize = 8;

/// It holds no keys, so whoever looks one up must check each [candidate](Self::candidates).
#[derive(Clone, Debug)]
pub struct Index {
    /// A power of two, and at most three quarters full.
    buckets: Box<[Bucket]>,
    len: usize,
}

#[derive(Clone, Copy, Debug)]
struct Bucket {
    /// Zero if it is empty.
    mark: u32,
    number: u32,
}

const EMPTY: Bucket = Bucket { mark: 0, number: 0 };

fn mark_of(hash: u64) -> u32 {
    hash as u32 | 1 << 31
}

impl Default for Index {
    fn default() -> Self {
        Self { buckets: [EMPTY; BUCKETS_MIN].into(), len: 0 }
    }
}

impl Index {
    /// How many numbers it has.
    pub fn count(&self) -> usize {
        self.len
    }

    /// What it has asked of the allocator by growing.
    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.buckets[BUCKETS_MIN..])
    }

    /// The bucket at which a search for `hash` begins, to be prefetched.
    #[inline]
    pub fn start(&self, hash: u64) -> &impl Sized {
        &self.buckets[self.wrap(hash as usize)]
    }

    /// Notes the lines that a search for `hash` is likely to read.
    #[inline]
    pub fn locate(&self, hash: u64, lines: &mut Lines) {
        lines.add(self.start(hash), USUAL_RUN_BUCKETS * size_of::<Bucket>());
    }

    /// The numbers whose keys may have this hash. There is seldom more than one.
    #[inline]
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = u32> {
        let (mark, mut place) = (mark_of(hash), hash as usize);
        iter::from_fn(move || {
            loop {
                let bucket = self.buckets[self.wrap(place)];
                place = place.wrapping_add(1);
                match bucket.mark {
                    0 => return None,
                    found if found == mark => return Some(bucket.number),
                    _ => {}
                }
            }
        })
    }

    /// Adds `number`, beside any others with this hash.
    pub fn insert(&mut self, hash: u64, number: u32) {
        self.len += 1;
        if self.len > self.buckets.len() / 4 * 3 {
            let larger = vec![EMPTY; 2 * self.buckets.len()].into();
            let old = mem::replace(&mut self.buckets, larger);
            old.into_iter().filter(|bucket| bucket.mark != 0).for_each(|bucket| self.put(bucket));
        }
        self.put(Bucket { mark: mark_of(hash), number });
    }

    /// Panics unless `number` was inserted with this hash.
    pub fn remove(&mut self, hash: u64, number: u32) {
        let mut hole = self.place_of(hash, number);
        let mut place = self.wrap(hole + 1);
        while self.buckets[place].mark != 0 {
            let bucket = self.buckets[place];
            let steps_from = |start: usize| self.wrap(place.wrapping_sub(start));
            if steps_from(bucket.mark as usize) >= steps_from(hole) {
                self.buckets[mem::replace(&mut hole, place)] = bucket;
            }
            place = self.wrap(place + 1);
        }
        self.buckets[hole] = EMPTY;
        self.len -= 1;
    }

    /// Gives an entry another number. Panics unless `old` was inserted with this hash.
    #[inline]
    pub fn replace(&mut self, hash: u64, old: u32, new: u32) {
        self.buckets[self.place_of(hash, old)].number = new;
    }

    #[inline]
    fn place_of(&self, hash: u64, number: u32) -> usize {
        let mark = mark_of(hash);
        let place = self.search(mark, |it| (it.mark, it.number) == (mark, number));
        assert!(self.buckets[place].mark != 0, "every entry is indexed");
        place
    }

    #[inline]
    fn wrap(&self, place: usize) -> usize {
        place & self.buckets.len().wrapping_sub(1)
    }

    /// The first place from where `mark` belongs whose bucket is empty or `is_wanted`.
    #[inline]
    fn search(&self, mark: u32, is_wanted: impl Fn(Bucket) -> bool) -> usize {
        let mut place = self.wrap(mark as usize);
        while self.buckets[place].mark != 0 && !is_wanted(self.buckets[place]) {
            place = self.wrap(place + 1);
        }
        place
    }

    fn put(&mut self, bucket: Bucket) {
        self.buckets[self.search(bucket.mark, |_| false)] = bucket;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::proptest;

    use super::*;

    proptest! {
        /// Few hashes, so that runs are long, collide and wrap round.
        #[test]
        fn it_finds_just_what_a_map_has(steps in vec((0..40u32, 0..70u64), 0..400)) {
            let (mut index, mut hashes) = (Index::default(), BTreeMap::new());
            for (number, hash) in steps {
                if let Some(hash) = hashes.remove(&number) {
                    index.remove(hash, number);
                } else {
                    hashes.insert(number, hash);
                    index.insert(hash, number);
                }
                let found = (0..70).flat_map(|hash| index.candidates(hash).map(move |it| (it, hash)));
                let mut found: Vec<_> = found.collect();
                found.sort();
                assert_eq!(found, Vec::from_iter(hashes.clone()));
            }
        }
    }
}
