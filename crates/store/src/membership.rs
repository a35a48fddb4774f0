//! Which nodes have one group, in Raft's terms.

use std::collections::BTreeSet;

use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EmptyNode, EntryPayload};
use serde::{Deserialize, Serialize};

use crate::consensus::{Entry, Leadership, LogId, Types};
use crate::shape::NodeIndex;

pub(crate) type Nodes = BTreeSet<NodeIndex>;

pub(crate) const FIRST_LOG_ID: LogId = LogId { leader_id: Leadership::unelected(0, 0), index: 0 };

/// A joint configuration, and its learners.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    /// The entry of the group's log that says so.
    pub since: Option<LogId>,
    pub voters: Nodes,
    /// The voters before, while a decision needs a majority of those too. Else empty.
    pub outgoing: Nodes,
    /// They copy the log, and count for nothing.
    pub learners: Nodes,
}

impl Membership {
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

    pub(crate) fn to_raft(&self) -> openraft::Membership<NodeIndex, EmptyNode> {
        let sets = [&self.outgoing, &self.voters].into_iter().filter(|set| !set.is_empty());
        openraft::Membership::new_with_defaults(sets.cloned().collect(), self.nodes())
    }

    /// What a group's log begins with, if this is its founding membership.
    pub(crate) fn first_entry(&self) -> Entry {
        Entry { log_id: FIRST_LOG_ID, payload: EntryPayload::Membership(self.to_raft()) }
    }

    pub(crate) fn nodes(&self) -> Nodes {
        &(&self.voters | &self.outgoing) | &self.learners
    }

    pub(crate) fn gives_a_vote(&self, node: NodeIndex) -> bool {
        self.voters.contains(&node) || self.outgoing.contains(&node)
    }

    pub fn is_quorum(&self, nodes: &Nodes) -> bool {
        let has_majority = |set: &Nodes| set.intersection(nodes).count() > set.len() / 2;
        has_majority(&self.voters) && (self.outgoing.is_empty() || has_majority(&self.outgoing))
    }
}
