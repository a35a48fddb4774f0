//! Cached rows: an arena, and an index of where each is.

use leaseflow_protocol::{Index, Key, Lines};

use crate::storage::table::arena::{Address, Arena};

#[derive(Default)]
pub(super) struct Rows {
    pub index: Index,
    arena: Arena,
}

impl Rows {
    pub(super) fn len(&self) -> usize {
        self.index.count()
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.arena.size_bytes() + self.index.size_bytes()
    }

    fn find(&self, key: &Key) -> Option<Address> {
        self.index.candidates(key.stable_hash()).find(|it| self.arena.get(*it).0 == key.encoded())
    }

    #[inline]
    pub(super) fn locate_chunk(&self, key: &Key, lines: &mut Lines) {
        self.index
            .candidates(key.stable_hash())
            .take(1)
            .for_each(|it| self.arena.locate_chunk(it, lines));
    }

    #[inline]
    pub(super) fn locate(&self, key: &Key, lines: &mut Lines) {
        self.index
            .candidates(key.stable_hash())
            .take(1)
            .for_each(|it| self.arena.locate(it, lines));
    }

    pub(super) fn get(&self, key: &Key) -> Option<&[u8]> {
        Some(self.arena.get(self.find(key)?).1)
    }

    pub(super) fn put(&mut self, key: &Key, row: &[u8]) {
        if let Some(address) = self.find(key) {
            if self.arena.overwrite(address, row) {
                return;
            }
            self.index.remove(key.stable_hash(), address);
        }
        self.index.insert(key.stable_hash(), self.arena.push([&[], key.encoded()], row));
    }
}
