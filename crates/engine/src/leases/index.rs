//! From a key's hash to its line in the cache.

use leaseflow_protocol::prefetch;

use crate::ids::LineId;

/// It is split so that growing never stalls the engine for long.
const TABLES: usize = 256;

pub(super) struct Index(Box<[leaseflow_protocol::Index]>);

fn table_of(hash: u64) -> usize {
    (hash >> 32) as usize % TABLES
}

impl Index {
    pub(super) fn new() -> Self {
        Self(vec![Default::default(); TABLES].into())
    }

    pub(super) fn prefetch(&self, hash: u64) {
        prefetch(self.0[table_of(hash)].start(hash));
    }

    /// The lines whose keys may have this hash. There is seldom more than one.
    pub(super) fn candidates(&self, hash: u64) -> impl Iterator<Item = LineId> {
        self.0[table_of(hash)].candidates(hash).map(LineId)
    }

    pub(super) fn insert(&mut self, hash: u64, line: LineId) {
        self.0[table_of(hash)].insert(hash, line.0);
    }

    pub(super) fn remove(&mut self, hash: u64, line: LineId) {
        self.0[table_of(hash)].remove(hash, line.0);
    }
}
