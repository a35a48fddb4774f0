//! Cached rows: an arena, and a hash table of where each is.
//!
//! A library's table would do, but for one thing: it cannot be asked to fetch a key's
//! place from memory ahead of time, and waiting for memory is most of what a lookup costs.
//! This one probes linearly, is never full, and has nothing removed from it.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use leaseflow_protocol::Key;

use crate::storage::arena::{Address, Arena, prefetch};

const SPOTS_MIN: usize = 8;

#[derive(Default)]
pub(super) struct Rows {
    /// None, or a power of two.
    spots: Box<[Spot]>,
    hasher: RandomState,
    arena: Arena,
    len: usize,
}

#[derive(Clone, Copy, Default)]
struct Spot {
    /// Zero if the spot is free.
    mark: u32,
    address: Address,
}

impl Rows {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.arena.size_bytes() + size_of_val(&*self.spots)
    }

    fn mark_of(&self, key: &Key) -> u32 {
        self.hasher.hash_one(key) as u32 | 1 << 31
    }

    fn probe(&self, mark: u32) -> impl Iterator<Item = usize> + use<> {
        let count = self.spots.len();
        (0..count).map(move |step| (mark as usize + step) & (count - 1))
    }

    /// The spots that may be those of `key`.
    fn candidates(&self, key: &Key) -> impl Iterator<Item = usize> {
        let mark = self.mark_of(key);
        let taken = self.probe(mark).take_while(|spot| self.spots[*spot].mark != 0);
        taken.filter(move |spot| self.spots[*spot].mark == mark)
    }

    fn find(&self, key: &Key) -> Option<usize> {
        self.candidates(key).find(|spot| self.arena.get(self.spots[*spot].address).0 == key.encoded())
    }

    pub(super) fn prefetch_spot(&self, key: &Key) {
        self.probe(self.mark_of(key)).take(1).for_each(|spot| prefetch(&self.spots[spot]));
    }

    pub(super) fn prefetch_row(&self, key: &Key) {
        self.candidates(key).take(1).for_each(|spot| self.arena.prefetch(self.spots[spot].address));
    }

    pub(super) fn get(&self, key: &Key) -> Option<&[u8]> {
        Some(self.arena.get(self.spots[self.find(key)?].address).1)
    }

    pub(super) fn put(&mut self, key: &Key, row: &[u8]) {
        let found = self.find(key);
        if found.is_some_and(|spot| self.arena.overwrite(self.spots[spot].address, row)) {
            return;
        }
        let address = self.arena.push([&[], key.encoded()], row);
        if let Some(spot) = found {
            self.spots[spot].address = address;
            return;
        }
        if self.len >= self.spots.len() / 4 * 3 {
            let larger = vec![Spot::default(); SPOTS_MIN.max(self.spots.len() * 2)];
            let old = std::mem::replace(&mut self.spots, larger.into());
            old.iter().filter(|spot| spot.mark != 0).for_each(|spot| self.place(*spot));
        }
        self.place(Spot { mark: self.mark_of(key), address });
        self.len += 1;
    }

    fn place(&mut self, new: Spot) {
        let free = self.probe(new.mark).find(|spot| self.spots[*spot].mark == 0);
        self.spots[free.expect("the table is never full")] = new;
    }
}
