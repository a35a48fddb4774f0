//! Where each group's replicas are now, as far as one process has heard.
//!
//! The truth is in each group's own log. A [`Chart`] copies only what has been
//! committed there, so it may be behind but is never wrong, and two charts merge
//! by keeping the later of each entry. It finds peers and leaders, and tells a node
//! which replicas to run. It never counts a vote or an acknowledgement.

use std::collections::{BTreeMap, BTreeSet};

use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EmptyNode, Membership};
use serde::{Deserialize, Serialize};

use crate::consensus::{Leadership, LogId, Types};
use crate::shape::{Group, NodeIndex, Shape};

pub(crate) type Nodes = BTreeSet<NodeIndex>;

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
        let since = Some(LogId::new(Leadership { term: 0, node_id: 0 }, 0));
        Self { since, voters: voters.into_iter().collect(), ..Self::default() }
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Chart {
    pub addresses: BTreeMap<NodeIndex, Address>,
    /// Any other group is where the store's shape first put it.
    pub moved: BTreeMap<Group, Seating>,
    /// Nodes that an operator has ever asked to remove.
    pub dismissed: Nodes,
}

impl Chart {
    pub(crate) fn of_group(group: Group, seating: Seating) -> Self {
        Self { moved: [(group, seating)].into(), ..Self::default() }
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
        let founded = Seating::founding([]).since;
        for (group, seating) in other.moved {
            if self.moved.get(&group).map_or(founded, |known| known.since) < seating.since {
                self.moved.insert(group, seating);
                is_news = true;
            }
        }
        is_news
    }

    pub(crate) fn seating(&self, shape: Shape, group: Group) -> Seating {
        let founding = || Seating::founding(shape.replicas_of(group));
        self.moved.get(&group).cloned().unwrap_or_else(founding)
    }

    /// Whether `node` was removed, and so may be stopped for good.
    pub(crate) fn has_left(&self, shape: Shape, node: NodeIndex) -> bool {
        let has_seat = |group| self.seating(shape, group).nodes().contains(&node);
        self.dismissed.contains(&node) && !shape.groups().any(has_seat)
    }

    /// Who should lead `group` whenever it can, so that every node leads about as many.
    pub(crate) fn preferred_leader(&self, shape: Shape, group: Group) -> Option<NodeIndex> {
        if self.moved.is_empty() {
            return shape.replicas_of(group).first().copied();
        }
        let mut led = BTreeMap::<NodeIndex, usize>::new();
        for earlier in shape.groups() {
            let voters = self.seating(shape, earlier).voters;
            let leader = voters.into_iter().min_by_key(|node| led.get(node).copied());
            if earlier == group {
                return leader;
            }
            *led.entry(leader?).or_default() += 1;
        }
        None
    }
}
