//! What a restore asks of the workers that read an archive's parts for it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::time::{Tick, Timeline};
use crate::{Key, Tenure, Value};

/// So many batches of one part are on their way to the store at once.
pub const BATCHES_PER_PART_MAX: u32 = 8;

/// What `POST /v1/restore/parts` takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartOrder {
    /// Where the part is.
    pub origin: Origin,
    /// Which it is.
    pub part: PartName,
    /// How many batches it counts for, which bounds how many parts a worker has in hand.
    pub weight: u32,
    /// What to do with it.
    pub task: PartTask,
}

/// One moment of one archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The archive,
    pub url: String,
    /// and whose it is.
    pub owner: String,
    /// That of the moment.
    pub timeline: Timeline,
    /// The cut that its base is after.
    pub after: Tick,
    /// Its cut, and that cut's date. On a worker's machine the URL may name a copy that differs.
    pub end: (Tick, u64),
}

/// One page of a base, or one of the cuts that follow it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartName {
    /// By its number.
    Page(u64),
    /// With the tenures that have segments in it.
    Cut(Tick, BTreeSet<Tenure>),
}

impl PartName {
    /// How many objects have its writes.
    pub fn object_count(&self) -> usize {
        match self {
            Self::Page(_) => 1,
            Self::Cut(_, tenures) => tenures.len(),
        }
    }

    /// That of its [batches](crate::load::LoadBatch), if the base is `after` this cut.
    pub fn version(&self, after: Tick) -> u32 {
        match self {
            Self::Page(_) => 1,
            Self::Cut(tick, _) => (tick.0.saturating_sub(after.0) as u32).saturating_add(1),
        }
    }
}

/// What a worker does with a part.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartTask {
    /// It sees that each object is whole.
    Check,
    /// It gives the queues' writes.
    Read,
    /// It also loads the other writes, into the load that has this source.
    Load(String),
}

/// The answer to a [`PartOrder`], in postcard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartReport {
    /// The order's, so that a proxy's own page cannot pass for a part that was loaded.
    pub part: PartName,
    /// After a check: the size of its objects.
    pub stored_bytes: usize,
    /// How many record groups the worker's store has, which says how much it can take at once.
    pub record_groups: usize,
    /// After any other task: the queues' writes, which are not loaded as they are.
    pub queued: Vec<(Key, Option<Value>)>,
}
