//! Which nodes' links have long messages on them, which may be why their probes are late.
//!
//! A node sees those of its peers for itself. Clients tell it of theirs in their probes, so the
//! news does not wait in the queue that it is about.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::membership::Nodes;
use crate::net::timeouts::TRANSFER_SILENCE_MAX;
use crate::shape::NodeIndex;

/// Any message may come in parts on a lossy link. One shorter than this fills no queue.
const LONG_BYTES_MIN: usize = 256 << 10;
/// Longer than the pause between two probes.
const NEWS_LIFETIME: Duration = Duration::from_millis(500);

/// When more of a long message was last seen to cross, to or from each node.
#[derive(Default)]
pub struct Crossings(Mutex<BTreeMap<NodeIndex, Instant>>);

impl Crossings {
    /// Notes that a part has crossed, of a message that has `bytes` in all.
    pub(crate) fn record_part(&self, node: NodeIndex, bytes: usize) {
        if bytes >= LONG_BYTES_MIN {
            self.0.lock().insert(node, Instant::now());
        }
    }

    pub(super) fn news(&self) -> Nodes {
        let crossings = self.0.lock();
        crossings.iter().filter(|(_, at)| at.elapsed() < NEWS_LIFETIME).map(|it| *it.0).collect()
    }

    pub(super) fn record_news(&self, nodes: Nodes) {
        self.0.lock().extend(nodes.into_iter().map(|node| (node, Instant::now())));
    }

    /// Whether one was under way at `node` at `time`, or has been since.
    pub(crate) fn has_had_any(&self, node: NodeIndex, time: Instant) -> bool {
        self.0.lock().get(&node).is_some_and(|at| *at + TRANSFER_SILENCE_MAX > time)
    }

    pub(crate) fn is_any_under_way(&self) -> bool {
        self.0.lock().values().any(|at| at.elapsed() < TRANSFER_SILENCE_MAX)
    }
}
