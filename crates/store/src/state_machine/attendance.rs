//! When each voter last fell silent or came back, so that a snapshot can be compared with its log.
//!
//! A leader that is put back with its memory logs other entries under ids that it has used, and a
//! snapshot has only ids. But the follower that has the first entries is silent in the second history.
//! So the log says so, with digests of the entries at which its own may end, and the table keeps that.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::consensus::LogId;
use crate::fingerprint::Digests;
use crate::shape::NodeIndex;

/// How many nodes that were moved away while absent have their digests kept, at up to 20 KB each.
const DEPARTED_MAX: usize = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Attendance(BTreeMap<NodeIndex, Change>);

/// The last that was logged of one node.
#[derive(Clone, Serialize, Deserialize)]
struct Change {
    id: LogId,
    /// While it is absent, the entries just before this one.
    missed: Option<Digests>,
}

impl Attendance {
    /// Only the start of an absence counts, since that is where the node's log ends.
    pub(crate) fn record(&mut self, id: LogId, node: NodeIndex, missed: Option<&Digests>) {
        if self.absence_of(node).is_some() != missed.is_some()
            && missed.is_none_or(Digests::is_within_bounds)
        {
            self.0.insert(node, Change { id, missed: missed.cloned() });
        }
    }

    /// Frees the room of those that left longest ago, and may never be back.
    pub(super) fn keep_digests_of(&mut self, is_member: impl Fn(NodeIndex) -> bool) {
        let gone = self.0.iter_mut().filter(|(node, it)| !is_member(**node) && it.missed.is_some());
        let earliest = gone.sorted_by_key(|(_, change)| change.id).rev().skip(DEPARTED_MAX);
        earliest.for_each(|(_, change)| change.missed = Some(Digests::default()));
    }

    pub(crate) fn absence_of(&self, node: NodeIndex) -> Option<(LogId, &Digests)> {
        let change = self.0.get(&node)?;
        Some((change.id, change.missed.as_ref()?))
    }
}
