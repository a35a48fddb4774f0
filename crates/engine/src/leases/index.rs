//! From a key's hash to its place in the cache.

use leaseflow_protocol::{Key, Space, prefetch};

use crate::ids::LineId;

/// It is split so that growing never stalls the engine for long.
const TABLES: usize = 256;

pub(super) struct Index(Box<[leaseflow_protocol::Index; TABLES]>);

/// Set in the number of a key that has no line.
const DEPARTED: u32 = 1 << 31;

#[derive(Clone, Copy)]
pub(super) enum Place {
    Line(LineId),
    Departed(Ordinal),
}

/// How many of its group's keys departed before one. It wraps, long after that is forgotten.
#[derive(Clone, Copy)]
pub(super) struct Ordinal(u32);

impl Ordinal {
    pub(super) fn new(count: usize) -> Self {
        Self(count as u32 % DEPARTED)
    }

    /// How many departed before it, but for the first `count`.
    pub(super) fn after(self, count: usize) -> usize {
        (self.0.wrapping_sub(count as u32) % DEPARTED) as usize
    }
}

impl Place {
    fn of(number: u32) -> Self {
        number
            .checked_sub(DEPARTED)
            .map_or(Self::Line(LineId(number)), |it| Self::Departed(Ordinal(it)))
    }

    fn number(self) -> u32 {
        match self {
            Self::Line(LineId(line)) => line,
            Self::Departed(Ordinal(ordinal)) => DEPARTED + ordinal,
        }
    }

    pub(super) fn line(self) -> Option<LineId> {
        if let Self::Line(line) = self { Some(line) } else { None }
    }
}

/// What `key` is indexed by. Ids are never kept, so all are in one table, which stays in cache.
#[inline]
pub(super) fn hash_of(key: &Key) -> u64 {
    let hash = key.stable_hash();
    if key.space() == Space::Id { u64::from(hash as u32) } else { hash }
}

fn table_of(hash: u64) -> usize {
    (hash >> 32) as usize % TABLES
}

impl Index {
    pub(super) fn new() -> Self {
        Self(Box::new(std::array::from_fn(|_| Default::default())))
    }

    #[inline]
    pub(super) fn prefetch(&self, hash: u64) {
        prefetch(self.0[table_of(hash)].start(hash));
    }

    /// The places whose keys may have this hash. There is seldom more than one.
    #[inline]
    pub(super) fn candidates(&self, hash: u64) -> impl Iterator<Item = Place> {
        self.0[table_of(hash)].candidates(hash).map(Place::of)
    }

    pub(super) fn insert(&mut self, hash: u64, line: LineId) {
        assert!(line.0 < DEPARTED, "memory runs out before numbers do");
        self.0[table_of(hash)].insert(hash, line.0);
    }

    pub(super) fn replace(&mut self, hash: u64, old: Place, new: Place) {
        self.0[table_of(hash)].replace(hash, old.number(), new.number());
    }

    pub(super) fn remove(&mut self, hash: u64, place: Place) {
        self.0[table_of(hash)].remove(hash, place.number());
    }
}
