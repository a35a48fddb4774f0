//! The batches that a backup is read in, and the layouts by which earlier releases restored those.
//!
//! A restore is a [load](crate::load). A [`RestoreStep`] is only ever refused, and a [`Mark`] that
//! one has left in a store means nothing.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::deployment::DeploymentId;
use crate::{Space, Value};

/// One transaction of an earlier release's restore.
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
