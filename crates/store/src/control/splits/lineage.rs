//! Which group each new group is split from, and what it takes: linear hashing.
//!
//! A store founded with `n` groups of a kind has `n` shards of it for ever. Each further
//! group is the *child* of an earlier one, serves the same shard, and takes half of what
//! its parent had left. All of that follows from its number, so nobody has to agree on it.
//! Whenever the number of groups has doubled, they are even again.

use std::ops::Range;

use leaseflow_protocol::store::{RecordGroup, Shard};
use leaseflow_protocol::{SLOT_COUNT, Tenure};

use crate::shape::{Group, Shape};

/// Of each kind. Up to this many, every record group gets a slot.
pub(crate) const SPREAD_GROUPS_MAX: u16 = SLOT_COUNT as u16 / 2;

impl Group {
    fn number(self) -> usize {
        match self {
            Self::Meta => 0,
            Self::Journals(number) | Self::Records(Shard(number)) => number.into(),
        }
    }

    fn with_number(self, number: usize) -> Self {
        match self {
            Self::Meta => Self::Meta,
            Self::Journals(_) => Self::Journals(number as u16),
            Self::Records(_) => Self::Records(Shard(number as u16)),
        }
    }
}

impl Shape {
    fn founded_like(&self, group: Group) -> usize {
        match group {
            Group::Meta => 1,
            Group::Journals(_) => self.journal_groups.into(),
            Group::Records(_) => self.record_groups.into(),
        }
    }

    /// How many groups of its kind there are once its generation is complete.
    pub(crate) fn generation_end(&self, group: Group) -> usize {
        let founded = self.founded_like(group);
        founded * (group.number() / founded + 1).next_power_of_two()
    }

    /// The founding group that it descends from, which is named like their shard.
    pub(crate) fn root_of(&self, group: Group) -> Group {
        group.with_number(group.number() % self.founded_like(group))
    }

    pub(crate) fn parent_of(&self, group: Group) -> Option<Group> {
        let is_child = self.root_of(group) != group;
        is_child.then(|| group.with_number(group.number() - self.generation_end(group) / 2))
    }

    /// Every child that it may have, the eldest first.
    pub(crate) fn children_of(&self, group: Group) -> impl Iterator<Item = Group> + use<> {
        let first_gap = (group != Group::Meta).then(|| self.generation_end(group));
        std::iter::successors(first_gap, |gap| Some(gap * 2))
            .map(move |gap| group.number() + gap)
            .take_while(|number| *number < SPREAD_GROUPS_MAX.into())
            .map(move |number| group.with_number(number))
    }

    /// Where its shard's slots are its own, or its descendants'. A child takes the lower half.
    pub(crate) fn slots_of(&self, group: Group) -> Range<u16> {
        match (group, self.parent_of(group)) {
            (Group::Meta | Group::Journals(_), _) => 0..0,
            (_, None) => 0..SLOT_COUNT as u16,
            (_, Some(parent)) => {
                let width = SLOT_COUNT * self.founded_like(group) / self.generation_end(group);
                let end = self.slots_of(parent).end - width as u16;
                end - width as u16..end
            }
        }
    }

    /// The record group that has `slot` once there are `count`, and all are filled.
    pub(crate) fn heir_of_slot(&self, slot: u16, count: u16) -> RecordGroup {
        let mut group = self.group_of_slot(slot);
        let has_it = |it: &Group| it.number() < count.into() && self.slots_of(*it).contains(&slot);
        while let Some(child) = self.children_of(group).find(has_it) {
            group = child;
        }
        RecordGroup(group.number() as u16)
    }

    /// Whether `tenure` is in the half of its parent's that a journal group takes.
    pub(crate) fn is_dealt_to(&self, child: Group, tenure: Tenure) -> bool {
        tenure.0 as usize % self.generation_end(child) == child.number()
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn each_further_group_takes_slots_from_its_parent_alone() {
        let shape = Shape { nodes: 3, replicas: 3, journal_groups: 3, record_groups: 3 };
        for (count, slot) in (3..SPREAD_GROUPS_MAX).cartesian_product(0..SLOT_COUNT as u16) {
            let [old, new] = [count, count + 1].map(|count| shape.heir_of_slot(slot, count).0);
            let parent = shape.parent_of(Group::Records(Shard(new)));
            assert!(new == old || new == count && parent == Some(Group::Records(Shard(old))));
        }
    }

    #[test]
    fn each_doubling_deals_slots_and_tenures_out_evenly() {
        let shape = Shape { nodes: 3, replicas: 3, journal_groups: 3, record_groups: 3 };
        for count in [3, 6, 12, 24] {
            let last_heir = |mut group, takes: &dyn Fn(Group) -> bool| {
                let exists = |child: &Group| child.number() < count;
                while let Some(child) = shape.children_of(group).filter(exists).find(|c| takes(*c))
                {
                    assert_eq!(shape.parent_of(child), Some(group));
                    group = child;
                }
                group
            };
            let by_slot = (0..SLOT_COUNT as u16).counts_by(|slot| {
                let root = Group::Records(Shard(slot % 3));
                let heir = last_heir(root, &|child| shape.slots_of(child).contains(&slot));
                assert_eq!(usize::from(shape.heir_of_slot(slot, count as u16).0), heir.number());
                heir
            });
            let by_tenure = (0..SLOT_COUNT as u32).counts_by(|tenure| {
                let root = Group::Journals(tenure as u16 % 3);
                last_heir(root, &|child| shape.is_dealt_to(child, Tenure(tenure)))
            });
            for shares in [by_slot, by_tenure] {
                assert_eq!(shares.len(), count);
                assert!(shares.values().all(|share| share.abs_diff(SLOT_COUNT / count) <= 1));
            }
        }
    }
}
