//! The name of one election, and of the entries that its winner logs.
//!
//! Raft takes two entries with one term and one index for the same, and so all that came before
//! them. But old copies of a group's disks can elect the same node in the same term a second time,
//! and log other entries. So each election also draws a nonce, which tells the two apart.

use openraft::vote::RaftLeaderId;
use serde::{Deserialize, Serialize};

use crate::shape::NodeIndex;

/// A term and its leader. Totally ordered, and later is greater.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, derive_more::Display,
)]
#[display("T{term}-N{node_id}")]
pub struct Leadership {
    pub term: u64,
    pub node_id: NodeIndex,
    nonce: [u8; 8],
}

impl Leadership {
    /// One that no election has drawn.
    pub const fn unelected(term: u64, node_id: NodeIndex) -> Self {
        Self { term, node_id, nonce: [0; 8] }
    }

    /// Later than any that `node_id` may draw in `term`.
    #[cfg(test)]
    pub(crate) const fn last_of(term: u64, node_id: NodeIndex) -> Self {
        Self { term, node_id, nonce: [u8::MAX; 8] }
    }
}

impl RaftLeaderId for Leadership {
    type Term = u64;
    type NodeId = NodeIndex;
    type Committed = Self;

    const TOTALLY_ORDERED: bool = true;

    /// openraft calls this once for each election or pre-vote, and with term 0 for "no vote yet".
    fn new(term: u64, node_id: NodeIndex) -> Self {
        Self { term, node_id, nonce: if term == 0 { [0; 8] } else { nonce().to_le_bytes() } }
    }

    fn term(&self) -> u64 {
        self.term
    }

    fn node_id(&self) -> &NodeIndex {
        &self.node_id
    }

    fn to_committed(&self) -> Self {
        *self
    }
}

/// Random bits. They change the sizes of messages and of entries, so a simulation seeds them.
pub(crate) fn nonce() -> u64 {
    #[cfg(test)]
    if let Some(seeded) = crate::simulation::runtime::next_nonce() {
        return seeded;
    }
    rand::random()
}
