//! Loading a new cluster's records directly, which is how a backup or an archive is restored.
//!
//! The cluster is *closed* meanwhile. Every tenure is ended, and those that follow run nothing, so
//! no key has a holder, and nobody sees half of what is loaded. Record groups drop no row until it
//! is opened, and so take any write-back that has the load's token. A later write of a key has a
//! higher version. So batches may come in any order, and any number of times. One that comes after
//! the cluster is open is an old after-image like any other, and changes nothing.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::access::{TokenHash, TokenSpec};
use crate::deployment::DeploymentId;
use crate::time::{Tick, Timeline};
use crate::{FencingToken, Key, Tenure, Value};

/// So many batches of one part are on their way to the store at once.
pub const BATCHES_PER_PART_MAX: usize = 8;
/// How the name of a [standby](crate::standby)'s source begins.
pub(crate) const STANDBY_SOURCE: &str = "standby ";
const STANDBY: &str =
    "this cluster is a standby, and serves nothing until `leaseflow standby promote`";
const REPLACED: &str = "this cluster's standby was promoted; send clients there";
const CLOSED: &str = "a restore into this cluster has not ended; if it has stopped, run it again, \
                          or keep just what it has loaded with `leaseflow restore --abandon`";

/// The one load that a cluster may have, and how far it has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Rises by one with each change.
    pub revision: u64,
    /// Names what is loaded.
    pub source: String,
    /// Where it is.
    pub stage: LoadStage,
    /// The one that was current when it began.
    pub deployment: DeploymentId,
    /// That of every record, and above any that the cluster had before.
    pub token: FencingToken,
    /// How many of the source's parts are known to be loaded, in its own order.
    pub parts: u64,
}

impl Load {
    /// Whether the workers do it by themselves.
    pub fn is_standby(&self) -> bool {
        self.source.starts_with(STANDBY_SOURCE)
    }

    /// What a request or a backup is told while the cluster is closed.
    pub fn why_closed(&self) -> &'static str {
        match self.stage {
            LoadStage::Replaced => REPLACED,
            _ if self.is_standby() => STANDBY,
            _ => CLOSED,
        }
    }
}

/// Only [`Self::Closing`] is ever left for an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadStage {
    /// There has been none.
    #[default]
    Unbegun,
    /// It is being found out whether the cluster has data.
    Closing,
    /// Batches are taken.
    Loading,
    /// All is loaded, and the record groups are being told.
    Ending,
    /// They are being told, though not all is loaded.
    Abandoning,
    /// It is open, with all of the source.
    Ended,
    /// It is open, with some.
    Abandoned,
    /// It is closed for good, since its standby was promoted.
    Replaced,
}

impl LoadStage {
    /// Whether nothing may run.
    pub fn is_closed(self) -> bool {
        !matches!(self, Self::Unbegun | Self::Ended | Self::Abandoned)
    }
}

/// What `POST /v1/restore` takes. Each may be repeated, and is answered with the [`Load`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadStep {
    /// Closes a cluster that has no data, for this source.
    Begin(String),
    /// Notes that so many of its parts are loaded.
    Advance(String, u64),
    /// Opens the cluster.
    End {
        /// Which load.
        source: String,
        /// Outboxes were loaded for the tenures up to this, which must count as retired.
        tenures: u32,
        /// Access tokens to add.
        tokens: Vec<(TokenHash, TokenSpec)>,
    },
    /// Opens it with whatever it has.
    Abandon,
}

/// What `POST /v1/restore/batches` takes, in postcard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadBatch {
    /// Which load.
    pub source: String,
    /// Of two writes of one key, the one with the higher stands. It is above zero.
    pub version: u32,
    /// Keys of any space, with their values as they are stored.
    pub writes: Vec<(Key, Option<Value>)>,
}

/// What `POST /v1/restore/parts` takes, so that a worker reads one part of an archive for itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadPart {
    /// The archive,
    pub url: String,
    /// and whose it is.
    pub owner: String,
    /// Which part.
    pub name: PartName,
    /// What to do with it.
    pub task: PartTask,
}

/// One page of a base, or one of the cuts that follow it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartName {
    /// Where it is.
    pub timeline: Timeline,
    /// The cut that the base is after.
    pub after: Tick,
    /// What has its writes.
    pub objects: PartObjects,
}

/// What has a part's writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartObjects {
    /// By its number.
    Page(u64),
    /// A cut's, by their tenures.
    Segments(Tick, BTreeSet<Tenure>),
}

/// What a worker does with a part.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartTask {
    /// It sees that each object is whole.
    Check,
    /// It gives the queues' writes.
    Read,
    /// It also loads the others, for this source.
    Load(String),
}

/// The answer to a [`LoadPart`], in postcard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartAnswer {
    /// After a check: the size of its objects.
    pub stored_bytes: usize,
    /// Otherwise: the queues' writes, which are not loaded as they are.
    pub queued: Vec<(Key, Option<Value>)>,
}

impl PartName {
    /// That of its records, as in [`LoadBatch`].
    pub fn version(&self) -> u32 {
        match self.objects {
            PartObjects::Page(_) => 1,
            PartObjects::Segments(tick, _) => tick.next().0.saturating_sub(self.after.0) as u32,
        }
    }
}

/// The writes of a [`LoadBatch`], as they are encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LoadWrites {
    count: usize,
    bytes: Vec<u8>,
}

impl LoadWrites {
    /// Adds one, and gives its place.
    pub fn push(&mut self, key: &Key, value: &Option<Value>) -> [usize; 3] {
        let start = self.bytes.len();
        let middle = postcard::to_io(key, &mut self.bytes).expect("it is plain data").len();
        let end = postcard::to_io(value, &mut self.bytes).expect("it is plain data").len();
        self.count += 1;
        [start, middle, end]
    }

    /// The key and the value at a place.
    pub fn at(&self, [start, middle, end]: [usize; 3]) -> [&[u8]; 2] {
        [&self.bytes[start..middle], &self.bytes[middle..end]]
    }

    /// Adds what [`Self::at`] has given.
    pub fn push_encoded(&mut self, write: [&[u8]; 2]) {
        write.into_iter().for_each(|bytes| self.bytes.extend_from_slice(bytes));
        self.count += 1;
    }

    /// Decodes them, as it is walked.
    pub fn into_writes(self) -> impl Iterator<Item = (Key, Option<Value>)> {
        let mut start = 0;
        (0..self.count).map(move |_| {
            let (write, rest) =
                postcard::take_from_bytes(&self.bytes[start..]).expect("it was encoded here");
            start = self.bytes.len() - rest.len();
            write
        })
    }

    /// About what their records take.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + self.count * size_of::<u64>()
    }

    /// The bytes of the batch that has these writes.
    pub fn encode(&self, source: &str, version: u32) -> Vec<u8> {
        let head = postcard::to_stdvec(&(source, version, self.count)).expect("it is plain data");
        [&head[..], &self.bytes].concat()
    }
}
