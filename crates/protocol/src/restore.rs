//! The transactions of a restore, and the one mark by which a cluster knows of it.
//!
//! Each step reads the mark and changes it in the same transaction. So a batch is loaded once, and
//! only while its own restore is the open one. The mark is no id, so no id window forgets it, and
//! no backup carries it into another cluster.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::membership::DeploymentId;
use crate::{Space, Value};

/// The mark's name in [`Space::Queue`], which no workflow can reach. Backups
/// leave it out.
pub const MARK: &str = "restore";
/// How far a batch may be ahead of the first that is missing.
pub const BATCHES_AHEAD_MAX: u16 = 256;

/// One transaction. A backup is named by its [nonce](crate::backup::Ending::nonce), and a step
/// for any but the mark's changes nothing. Each is answered with the mark as it then stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Changes nothing.
    Read,
    /// Opens a restore, unless one has done anything here.
    Begin {
        /// Which backup.
        nonce: u64,
        /// The deployment that it is to replace.
        deployment: DeploymentId,
    },
    /// Loads a batch that an open restore lacks. It is refused if it would overwrite a key or an id.
    Load {
        /// Which backup.
        nonce: u64,
        /// Its place among that backup's batches, from zero.
        number: u64,
        /// What it holds.
        batch: Batch,
    },
    /// Moves on to a stage, unless it is past that or is no longer open.
    Reach {
        /// Which backup.
        nonce: u64,
        /// Where to.
        stage: Stage,
    },
}

/// Names and values of one kind, within the limits of an import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// What they are.
    pub kind: Kind,
    /// As the backup has them.
    pub pairs: Vec<(String, Value)>,
}

/// What a [`Batch`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Users' keys.
    Keys,
    /// Ids, with their outcomes.
    Ids,
    /// What keeps the ids of waiting timers from being scheduled again.
    Markers,
    /// Events and timers. Those that are due may run as soon as they are loaded.
    Chunks,
    /// Pages of sorted collections.
    Pages,
}

impl Kind {
    /// Where its names go, unless the queues decide that.
    pub fn space(self) -> Option<Space> {
        match self {
            Self::Keys => Some(Space::User),
            Self::Ids => Some(Space::Id),
            Self::Pages => Some(Space::Page),
            Self::Markers | Self::Chunks => None,
        }
    }
}

/// How far a restore has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Keys and ids are missing. Until they are all there, the cluster should hold nothing else.
    Loading,
    /// They are there, and what is left only adds to them.
    Loaded,
    /// The code is deployed, and no event or timer was loaded before that.
    Deployed,
    /// Nothing is left.
    Ended,
    /// An operator has given up on what was left, and the cluster goes on with what it has.
    Abandoned,
}

/// Which restore a cluster has had, and how far that has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Which backup.
    pub nonce: u64,
    /// The deployment that was current when it began.
    pub deployment: DeploymentId,
    /// Only ever rises.
    pub stage: Stage,
    /// Every batch before this is loaded, and so are those in `ahead`.
    first_missing: u64,
    ahead: BTreeSet<u64>,
}

impl Mark {
    /// Of a restore that has done nothing yet.
    pub fn new(nonce: u64, deployment: DeploymentId) -> Self {
        Self { nonce, deployment, stage: Stage::Loading, first_missing: 0, ahead: BTreeSet::new() }
    }

    /// Whether it has still done nothing, so that another may take its place.
    pub fn is_blank(&self) -> bool {
        *self == Self::new(self.nonce, self.deployment)
    }

    /// Whether more may yet be loaded.
    pub fn is_open(&self) -> bool {
        self.stage < Stage::Ended
    }

    /// Whether that batch is loaded.
    pub fn has(&self, number: u64) -> bool {
        number < self.first_missing || self.ahead.contains(&number)
    }

    /// Notes a batch that was missing. Says whether it was near enough to the others.
    pub fn add(&mut self, number: u64) -> bool {
        let is_near = number - self.first_missing < BATCHES_AHEAD_MAX.into();
        self.ahead.extend(is_near.then_some(number));
        while self.ahead.remove(&self.first_missing) {
            self.first_missing += 1;
        }
        is_near
    }

    /// As it is stored and sent.
    pub fn encode(&self) -> Value {
        postcard::to_stdvec(self).expect("a mark is plain data").into()
    }

    /// The inverse of [`Mark::encode`].
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_knows_batches_that_came_out_of_order_and_stays_small() {
        let mut mark = Mark::new(7, DeploymentId(0));
        assert!(!mark.add(BATCHES_AHEAD_MAX.into()) && mark.is_blank());
        assert!(mark.add(2) && mark.add(0) && !mark.is_blank());
        assert_eq!([0, 1, 2, 3].map(|number| mark.has(number)), [true, false, true, false]);
        assert!(mark.add(1) && mark.has(2) && mark.ahead.is_empty());
    }
}
