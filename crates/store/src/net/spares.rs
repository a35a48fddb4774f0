//! Connections that a crowded store's clients and nodes open before they need them.
//!
//! After an election every client dials the winner, and twice if it must resend. Hundreds of TLS
//! handshakes take a node seconds, in which its record groups grant nothing, and the dials for its
//! other elections wait too. So each process keeps a few idle connections to every node.
//!
//! A spare is greeted when it is taken, just as a new connection is. So the node makes every check
//! on what its caller knows by then. Any node may hang up on one, which costs only a dial.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::net::{Connection, Purpose, Service};
use crate::shape::NodeIndex;

/// Enough for a client, if the node wins two record groups and one other at once.
const SPARES_PER_NODE: usize = 5;

#[derive(Default)]
pub(super) struct Spares(Mutex<BTreeMap<NodeIndex, Vec<Connection>>>);

impl Spares {
    pub(super) fn lacks(&self, node: NodeIndex) -> bool {
        self.0.lock().get(&node).map_or(0, Vec::len) < SPARES_PER_NODE
    }

    pub(super) fn add(&self, node: NodeIndex, spare: Connection) {
        self.0.lock().entry(node).or_default().push(spare);
    }

    /// Only for what a change of leader waits for.
    pub(super) fn take(&self, node: NodeIndex, purpose: Purpose) -> Option<Connection> {
        use Service::{Append, PreVote, Requests, Vote};
        let Purpose::Replica(_, Requests(_) | PreVote | Vote | Append) = purpose else {
            return None;
        };
        self.0.lock().get_mut(&node)?.pop()
    }

    pub(super) fn hang_up(&self, node: NodeIndex) {
        self.0.lock().remove(&node);
    }
}
