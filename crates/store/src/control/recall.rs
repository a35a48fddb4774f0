//! Putting back into a lost placement map the added groups that this node's disk has.
//!
//! A group that no node's map has is [taken for new](crate::rollback::notes), and may then start
//! without one of its members. So a node does this before it shows its map to anyone.

use std::io;

use leaseflow_protocol::store::Shard;
use openraft::EntryPayload;
use openraft::type_config::alias::StoredMembershipOf;

use crate::consensus::Types;
use crate::control::placement::{Founding, PlacementMap};
use crate::control::splits::lineage::SPREAD_GROUPS_MAX;
use crate::membership::Membership;
use crate::raft::context::Context;
use crate::shape::Group;
use crate::state_machine::Saved;

impl Context {
    /// Returns the groups that it has left out. A map that has a [ruling](crate::rollback::rulings)
    /// was not lost, so they are of a history that was given up.
    pub(crate) fn recall_groups(&self) -> io::Result<Vec<Group>> {
        let (shape, known) = (self.identity.shape, self.directory.placement());
        let groups = (0..SPREAD_GROUPS_MAX)
            .flat_map(|number| [Group::Journals(number), Group::Records(Shard(number))])
            .filter(|group| shape.parent_of(*group).is_some() && !known.added.contains_key(group));
        let mut disowned = Vec::new();
        for group in groups {
            let header = self.disk.header(group)?;
            // With no vote, it has only its first entry, or was being erased.
            if header.vote.is_none() || header.last.is_none() {
                continue;
            }
            if known.ruling.is_made() {
                disowned.push(group);
                continue;
            }
            let membership = match Saved::peek(&*self.disk, group)?.last_membership {
                saved if saved.log_id().is_some() => saved,
                _ if header.purged.is_none() => self.first_membership(group)?,
                _ => return Err(self.disk.condemn(format!("the table of {group} is lost"))),
            };
            // If these are not its first nodes then it has moved, and nobody goes by those.
            let membership = Membership::of(&membership);
            let initial_nodes = membership.voters.clone();
            let added =
                [(group, Founding { attempt: 0, is_over: true, filled_by: None, initial_nodes })]
                    .into();
            self.directory
                .learn(PlacementMap { added, ..PlacementMap::of_group(group, membership) });
        }
        Ok(disowned)
    }

    fn first_membership(&self, group: Group) -> io::Result<StoredMembershipOf<Types>> {
        match self.disk.entries(group, 0..1, 0)?.pop().map(|it| (it.log_id, it.payload)) {
            Some((id, EntryPayload::Membership(first))) => {
                Ok(StoredMembershipOf::<Types>::new(Some(id), first))
            }
            _ => Err(self.disk.condemn(format!("the log of {group} names no members"))),
        }
    }
}
