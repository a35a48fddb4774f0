//! Which keys a store loses together.
//!
//! A record shard begins as one group of replicas, and may be split among several. A call fails if
//! any of its keys is out of reach, so a worker keeps each group's keys apart. This is only a hint:
//! requests still name shards, and an old one costs time and nothing else. A slot only ever moves to
//! a new group, and all of that group's come from one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::layout::{Layout, Shard};
use crate::{Key, SLOT_COUNT};

/// The number of a record group. Modulo the number of shards, it is that of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordGroup(pub u16);

/// Which record group has each slot, as far as is known.
#[derive(Clone, Debug)]
pub struct Groups {
    owners: Arc<[RecordGroup]>,
    count: u16,
    shard_count: u16,
}

impl Groups {
    /// One for each shard.
    pub fn unsplit(layout: &Layout) -> Self {
        Self::new(layout, |slot| RecordGroup(layout.owners[slot].0))
    }

    /// `owner` gives each slot's group, which must be of the slot's shard.
    pub fn new(layout: &Layout, owner: impl Fn(usize) -> RecordGroup) -> Self {
        let owners: Arc<[_]> = (0..SLOT_COUNT).map(owner).collect();
        let count = owners.iter().fold(layout.shard_count, |count, it| count.max(it.0 + 1));
        let groups = Self { owners, count, shard_count: layout.shard_count };
        let shards = groups.owners.iter().map(|group| groups.shard_of(*group));
        assert!(shards.eq(layout.owners.iter().copied()), "a slot never leaves its shard");
        groups
    }

    /// The group that has `key`'s record.
    #[inline]
    pub fn group_of(&self, key: &Key) -> RecordGroup {
        self.owners[key.slot()]
    }

    /// The group of each slot.
    pub fn owners(&self) -> &[RecordGroup] {
        &self.owners
    }

    /// The shard that `group` has some of.
    pub fn shard_of(&self, group: RecordGroup) -> Shard {
        Shard(group.0 % self.shard_count)
    }

    /// Every group. There are only ever more.
    pub fn all(&self) -> impl ExactSizeIterator<Item = RecordGroup> + use<> {
        (0..self.count).map(RecordGroup)
    }

    /// Every group of `group`'s shard.
    pub fn siblings(&self, group: RecordGroup) -> impl Iterator<Item = RecordGroup> + use<> {
        (self.shard_of(group).0..self.count).step_by(self.shard_count.into()).map(RecordGroup)
    }
}
