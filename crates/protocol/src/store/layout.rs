//! The record shards, and which has each key.

use serde::{Deserialize, Serialize};

use crate::{Key, SLOT_COUNT};

/// The index of a record shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard(pub u16);

/// Which record shard owns each slot. That never changes, however the store grows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub(super) owners: Vec<Shard>,
    pub(super) shard_count: u16,
}

impl Layout {
    /// Deals the slots out evenly.
    pub fn even(shard_count: u16) -> Self {
        let owners = (0..SLOT_COUNT as u16).map(|slot| Shard(slot % shard_count)).collect();
        Self { owners, shard_count }
    }

    /// The shard that has `key`'s record.
    pub fn shard_of(&self, key: &Key) -> Shard {
        self.owners[key.slot()]
    }

    /// Every record shard.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = Shard> + use<> {
        (0..self.shard_count).map(Shard)
    }
}
