//! How well placed a store node is to lead.

use serde::{Deserialize, Serialize};

/// How much of the cluster one store node is in touch with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub nodes_missed: usize,
    pub clients: usize,
}

impl Reach {
    pub(crate) fn exceeds(self, other: Self) -> bool {
        self.nodes_missed < other.nodes_missed && self.clients > other.clients
    }
}
