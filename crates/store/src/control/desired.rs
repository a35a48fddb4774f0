//! Where an operator wants replicas to be.

use serde::{Deserialize, Serialize};

use crate::membership::Nodes;

/// The nodes that an operator's latest command wants replicas on. A later desired placement fences off the commands
/// of earlier ones, as a fencing token does. The nodes break a tie between two that begin together.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DesiredPlacement {
    /// Zero until the first command, and any node will then do.
    pub revision: u64,
    pub nodes: Nodes,
}

impl DesiredPlacement {
    pub(crate) fn admits(&self, nodes: &Nodes) -> bool {
        self.revision == 0 || nodes.is_subset(&self.nodes)
    }

    /// A command that is run again has the desired placement that it had.
    pub(crate) fn followed_by(&self, nodes: Nodes) -> Self {
        Self { revision: self.revision.saturating_add((nodes != self.nodes).into()), nodes }
    }
}

/// An operator's last word on a node that was once removed. Of two at once, a removal wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Admission {
    pub revision: u64,
    pub is_removed: bool,
}
