//! Where each group's replicas are now, as far as one process has heard.
//!
//! The truth is in each group's own log. A [`Chart`] copies only what has been
//! committed there, so it may be behind but is never wrong, and two charts merge
//! by keeping the later of each entry. It finds peers and leaders, and tells a node
//! which replicas to run. It never counts a vote or an acknowledgement.

use std::collections::{BTreeMap, BTreeSet};

use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EmptyNode, EntryPayload, Membership};
use serde::{Deserialize, Serialize};

use crate::consensus::{Entry, Leadership, LogId, Types};
use crate::shape::{Group, NodeIndex, Shape};
use crate::territory::{Stage, Territory};

pub(crate) type Nodes = BTreeSet<NodeIndex>;

const FIRST_LOG_ID: LogId = LogId { leader_id: Leadership { term: 0, node_id: 0 }, index: 0 };

/// Which nodes have one group: Raft's membership.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seating {
    /// The entry of the group's log that says so.
    pub since: Option<LogId>,
    pub voters: Nodes,
    /// The voters before, while a decision needs a majority of those too. Else empty.
    pub outgoing: Nodes,
    /// They copy the log, and count for nothing.
    pub learners: Nodes,
}

impl Seating {
    pub(crate) fn founding(voters: impl IntoIterator<Item = NodeIndex>) -> Self {
        Self { since: Some(FIRST_LOG_ID), voters: voters.into_iter().collect(), ..Self::default() }
    }

    pub(crate) fn of(stored: &StoredMembershipOf<Types>) -> Self {
        let mut sets = stored.get_joint_config().iter().rev().cloned();
        Self {
            since: *stored.log_id(),
            voters: sets.next().unwrap_or_default(),
            outgoing: sets.next().unwrap_or_default(),
            learners: stored.membership().non_write_voter_ids().collect(),
        }
    }

    pub(crate) fn membership(&self) -> Membership<NodeIndex, EmptyNode> {
        let sets = [&self.outgoing, &self.voters].into_iter().filter(|set| !set.is_empty());
        Membership::new_with_defaults(sets.cloned().collect(), self.nodes())
    }

    /// What a group's log begins with, if this is its founding seating.
    pub(crate) fn first_entry(&self) -> Entry {
        Entry { log_id: FIRST_LOG_ID, payload: EntryPayload::Membership(self.membership()) }
    }

    pub(crate) fn nodes(&self) -> Nodes {
        &(&self.voters | &self.outgoing) | &self.learners
    }

    pub(crate) fn gives_a_vote(&self, node: NodeIndex) -> bool {
        self.voters.contains(&node) || self.outgoing.contains(&node)
    }

    pub(crate) fn is_quorum(&self, nodes: &Nodes) -> bool {
        let has_majority = |set: &Nodes| set.intersection(nodes).count() > set.len() / 2;
        has_majority(&self.voters) && (self.outgoing.is_empty() || has_majority(&self.outgoing))
    }
}

/// Where a node says that it can be reached. It raises the revision when that changes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Address {
    pub revision: u64,
    pub text: String,
}

/// Where a group that was added is created, as its parent's log has it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Founding {
    /// Once it is, an empty disk has lost something, and must not create the group again.
    pub is_over: bool,
    pub founders: Nodes,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Chart {
    pub addresses: BTreeMap<NodeIndex, Address>,
    /// The groups that the store's shape does not have.
    pub added: BTreeMap<Group, Founding>,
    /// Any other group is where it was created.
    pub moved: BTreeMap<Group, Seating>,
    /// Nodes that an operator has ever asked to remove.
    pub dismissed: Nodes,
}

impl Chart {
    pub(crate) fn of_group(group: Group, seating: Seating) -> Self {
        Self { moved: [(group, seating)].into(), ..Self::default() }
    }

    pub(crate) fn of_territory(territory: &Territory) -> Self {
        let added = territory.children.iter().map(|child| {
            let (is_over, founders) = (child.stage != Stage::Founding, child.founders.clone());
            (child.group, Founding { is_over, founders })
        });
        Self { added: added.collect(), ..Self::default() }
    }

    /// Says whether there was any news in `other`.
    pub(crate) fn merge(&mut self, other: Self) -> bool {
        let mut is_news = !other.dismissed.is_subset(&self.dismissed);
        self.dismissed.extend(other.dismissed);
        for (node, address) in other.addresses {
            if self.addresses.get(&node) < Some(&address) {
                self.addresses.insert(node, address);
                is_news = true;
            }
        }
        for (group, founding) in other.added {
            if self.added.get(&group) < Some(&founding) {
                self.added.insert(group, founding);
                is_news = true;
            }
        }
        let founded = Some(FIRST_LOG_ID);
        for (group, seating) in other.moved {
            if self.moved.get(&group).map_or(founded, |known| known.since) < seating.since {
                self.moved.insert(group, seating);
                is_news = true;
            }
        }
        is_news
    }

    pub(crate) fn seating(&self, shape: Shape, group: Group) -> Seating {
        match (self.moved.get(&group), self.added.get(&group), shape.parent_of(group)) {
            (Some(seating), ..) => seating.clone(),
            (None, Some(founding), _) => Seating::founding(founding.founders.clone()),
            (None, None, None) => Seating::founding(shape.replicas_of(group)),
            (None, None, Some(_)) => Seating::default(),
        }
    }

    pub(crate) fn groups(&self, shape: Shape) -> impl Iterator<Item = Group> {
        shape.groups().chain(self.added.keys().copied())
    }

    /// The seating that `group` is to be created with, while that may not have been done.
    pub(crate) fn founding_of(&self, group: Group) -> Option<Seating> {
        let founding = self.added.get(&group).filter(|founding| !founding.is_over)?;
        (!self.moved.contains_key(&group)).then(|| Seating::founding(founding.founders.clone()))
    }

    /// Whether `node` was removed, and so may be stopped for good.
    pub(crate) fn has_left(&self, shape: Shape, node: NodeIndex) -> bool {
        let has_seat = |group| self.seating(shape, group).nodes().contains(&node);
        self.dismissed.contains(&node) && !self.groups(shape).any(has_seat)
    }

    /// Who should lead `group` whenever it can, so that every node leads about as many.
    pub(crate) fn preferred_leader(&self, shape: Shape, group: Group) -> Option<NodeIndex> {
        let mut led = BTreeMap::<NodeIndex, usize>::new();
        for earlier in self.groups(shape) {
            let leader = if self.moved.is_empty() && !self.added.contains_key(&earlier) {
                shape.replicas_of(earlier).first().copied()
            } else {
                let voters = self.seating(shape, earlier).voters;
                voters.into_iter().min_by_key(|node| led.get(node).copied())
            };
            if earlier == group {
                return leader;
            }
            *led.entry(leader?).or_default() += 1;
        }
        None
    }
}
