//! Which groups a store has, and which nodes they first live on.
//!
//! Nodes are known by index, never by address: two processes may well reach
//! the same node at different addresses.

use std::num::ParseIntError;
use std::str::FromStr;

use derive_more::Display;
use leaseflow_protocol::store::{Layout, Request, Shard};
use leaseflow_protocol::{Key, SLOT_COUNT};
use serde::{Deserialize, Serialize};

/// A store node's place in the list of all of them, from 0.
pub type NodeIndex = u16;

/// Tells one cluster's disks and connections from another's. Written in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display)]
#[serde(into = "String", try_from = "String")]
#[display("{_0:016x}")]
pub struct ClusterId(pub u64);

impl ClusterId {
    /// An id for a new cluster.
    pub fn random() -> Self {
        Self(rand::random())
    }
}

impl FromStr for ClusterId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for ClusterId {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        text.parse()
    }
}

/// How a store was first divided. It never changes, and is the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display)]
#[display(
    "{nodes} founders, {replicas} replicas, {journal_groups} journal groups, {record_groups} record groups"
)]
pub struct Shape {
    /// How many store nodes founded it. More may join later.
    pub nodes: u16,
    /// How many copies each group has: 1, 3 or 5.
    pub replicas: u16,
    /// How many groups the journals were spread over. More may be added.
    pub journal_groups: u16,
    /// How many groups the records were spread over. More may be added.
    pub record_groups: u16,
}

impl Shape {
    /// Three replicas if there are nodes enough, and an equal share of records for each node
    /// to lead. A node has about one replica of journals, since each group syncs on its own.
    pub fn for_nodes(nodes: u16) -> Self {
        let replicas = if nodes < 3 { 1 } else { 3 };
        let journal_groups = nodes.div_ceil(replicas);
        Self { nodes, replicas, journal_groups, record_groups: nodes.saturating_mul(2) }
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        let groups_allowed = 1..=SLOT_COUNT as u16;
        if ![1, 3, 5].contains(&self.replicas) {
            Err(format!("a store has 1, 3 or 5 replicas, not {}", self.replicas))
        } else if self.nodes < self.replicas {
            Err(format!("{0} replicas need at least {0} store nodes", self.replicas))
        } else if !groups_allowed.contains(&self.journal_groups)
            || !groups_allowed.contains(&self.record_groups)
        {
            Err(format!("a store has from 1 to {SLOT_COUNT} groups of each kind"))
        } else {
            Ok(())
        }
    }

    pub(crate) fn layout(&self) -> Layout {
        Layout::even(self.record_groups)
    }

    /// How many replicas of `tier` a node has, if it has its share among the initial nodes.
    pub fn groups_per_node(&self, tier: Tier) -> usize {
        let groups = self.groups().filter(|group| group.tier() == tier).count();
        (groups * usize::from(self.replicas)).div_ceil(self.nodes.into())
    }

    #[cfg(test)]
    pub(crate) fn majority(&self) -> usize {
        usize::from(self.replicas / 2 + 1)
    }

    /// The founding ones. The placement map has the rest.
    pub(crate) fn groups(&self) -> impl Iterator<Item = Group> + use<> {
        let journals = (0..self.journal_groups).map(Group::Journals);
        let records = (0..self.record_groups).map(|shard| Group::Records(Shard(shard)));
        [Group::Meta].into_iter().chain(journals).chain(records)
    }

    pub(crate) fn groups_on(self, node: NodeIndex) -> impl Iterator<Item = Group> {
        self.groups().filter(move |group| self.replicas_of(*group).contains(&node))
    }

    /// The founding group of the shard that `request` is for.
    pub(crate) fn group_of(&self, request: &Request) -> Group {
        match request {
            Request::Meta(_) => Group::Meta,
            Request::Journal(tenure, _) => {
                Group::Journals((tenure.0 % u32::from(self.journal_groups)) as u16)
            }
            Request::Records(shard, _) => Group::Records(*shard),
        }
    }

    /// Whether `request`, and every key that it names, belongs to the shard that `group` founded.
    pub(crate) fn owns(&self, group: Group, request: &Request) -> bool {
        let owns_keys = match request {
            Request::Records(_, request) => {
                request.keys().all(|key| self.group_of_key(&key) == group)
            }
            Request::Meta(_) | Request::Journal(..) => true,
        };
        self.group_of(request) == group && owns_keys
    }

    /// Agrees with [`Self::layout`], without building it.
    pub(crate) fn group_of_key(&self, key: &Key) -> Group {
        self.group_of_slot(key.slot() as u16)
    }

    pub(crate) fn group_of_slot(&self, slot: u16) -> Group {
        Group::Records(Shard(slot % self.record_groups))
    }

    /// The nodes that `group` is created on. The first should lead it.
    pub(crate) fn replicas_of(&self, group: Group) -> Vec<NodeIndex> {
        let first = match group {
            Group::Meta => 0,
            // With fewer groups than nodes, they begin at even intervals.
            Group::Journals(number) => {
                u32::from(number) * u32::from(self.nodes.max(self.journal_groups))
                    / u32::from(self.journal_groups)
            }
            Group::Records(Shard(number)) => u32::from(number),
        };
        let nodes = first..first + u32::from(self.replicas);
        nodes.map(|node| (node % u32::from(self.nodes)) as NodeIndex).collect()
    }
}

/// A Raft group, which replicates a shard or a part of one.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display,
)]
pub enum Group {
    #[display("meta")]
    Meta,
    #[display("journals-{_0}")]
    Journals(u16),
    #[display("records-{}", _0.0)]
    Records(Shard),
}

impl Group {
    pub fn tier(self) -> Tier {
        match self {
            Self::Meta | Self::Journals(_) => Tier::Journals,
            Self::Records(_) => Tier::Records,
        }
    }
}

/// The groups of a node that share a log and threads. Every commit waits for the first
/// tier, so nothing of the second is ever queued ahead of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// With the meta group, whose renewals must be prompt too.
    Journals,
    Records,
}

impl Tier {
    /// In an order that lets `tier as usize` be an index.
    pub const ALL: [Self; 2] = [Self::Journals, Self::Records];

    pub fn name(self) -> &'static str {
        match self {
            Self::Journals => "journals",
            Self::Records => "records",
        }
    }
}

/// Names one node of one cluster. Disks and connections are checked against it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display)]
#[display("store node {index} of cluster {cluster} ({shape})")]
pub struct Identity {
    pub cluster: ClusterId,
    pub shape: Shape,
    pub index: NodeIndex,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_gets_an_equal_share_of_replicas_and_leaders() {
        for (nodes, journals) in [(3, 1..=1), (7, 1..=2), (17, 1..=2), (18, 1..=1)] {
            let shape = Shape::for_nodes(nodes);
            for node in 0..nodes {
                let groups = shape.groups_on(node).filter(|group| *group != Group::Meta);
                let (records, others): (Vec<_>, Vec<_>) =
                    groups.partition(|group| group.tier() == Tier::Records);
                let leads = |group: &&Group| shape.replicas_of(**group)[0] == node;
                assert_eq!((records.len(), records.iter().filter(leads).count()), (6, 2));
                assert!(
                    journals.contains(&others.len()) && others.iter().filter(leads).count() < 2
                );
            }
        }
    }
}
