//! Loading a new cluster's records directly, which is how a backup or an archive is restored.
//!
//! The cluster is *closed* meanwhile. Every tenure is ended, and those that follow run nothing, so
//! no key has a holder, and nobody sees half of what is loaded. Record groups drop no row until it
//! is opened, and so take any write-back that has the load's token. A later write of a key has a
//! higher version. So batches may come in any order, and any number of times. One that comes after
//! the cluster is open is [turned away](crate::store::RecordRequest::Load) by each record group.

use serde::{Deserialize, Serialize};

use crate::access::{TokenHash, TokenSpec};
use crate::membership::DeploymentId;
use crate::{FencingToken, Key, Value};

/// How the name of a [standby](crate::standby)'s source begins.
pub(crate) const STANDBY_SOURCE: &str = "standby ";
/// The source of a primary that has seen a promotion. Its stage stays open, and so its tenures last,
/// until they have uploaded everything.
const YIELDING_SOURCE: &str = "yielding";
const STANDBY: &str =
    "this cluster is a standby, and serves nothing until `leaseflow standby promote`";
/// What a primary that has seen a promotion says to everything.
pub const REPLACED: &str = "this cluster's standby was promoted; send clients there";
const CLOSED: &str = "a restore into this cluster has not ended; if it has stopped, run it again, \
                          or keep just what it has loaded with `leaseflow restore --abandon`";

/// The one load that a cluster may have, and how far it has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Rises by one with each change, and each time that a restore goes on with it.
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
    /// What [`Self::parts`] is while it is [in doubt](Self::is_in_doubt).
    pub const PARTS_UNKNOWN: u64 = u64::MAX;

    /// What it is once a restore has loaded every part, and keeps the cluster closed.
    pub const PARTS_ALL: u64 = u64::MAX - 1;

    /// Whether the records may have some commits and lack earlier ones, since more is to be loaded.
    pub fn is_partial(&self) -> bool {
        let has_all = self.stage == LoadStage::Loading && self.parts == Self::PARTS_ALL;
        self.stage.is_closed() && !has_all
    }

    /// Whether the workers do it by themselves.
    pub fn is_standby(&self) -> bool {
        self.source.starts_with(STANDBY_SOURCE)
    }

    /// Whether the store may have gone back during it, so that it must begin again.
    pub fn is_in_doubt(&self) -> bool {
        self.stage == LoadStage::Loading && self.parts == Self::PARTS_UNKNOWN
    }

    /// Whether the cluster has seen its standby's promotion, and so never serves again.
    #[inline]
    pub fn is_replaced(&self) -> bool {
        self.stage == LoadStage::Replaced || self.source == YIELDING_SOURCE
    }

    /// Makes it so, and ends no tenure.
    pub fn yielding(self) -> Self {
        Self { source: YIELDING_SOURCE.to_owned(), ..self }
    }

    /// What a request or a backup is told while the cluster is closed.
    pub fn why_closed(&self) -> &'static str {
        if self.is_replaced() {
            REPLACED
        } else if self.is_standby() {
            STANDBY
        } else {
            CLOSED
        }
    }
}

/// Only [`Self::Closing`] is left for an earlier one, unless a succession puts the load in doubt.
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

/// What `POST /v1/restore` takes. Each may be repeated, and is answered with [`Stepped`].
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
    /// The same, if the load still has this revision. So one that comes late stops no later run.
    AbandonAt(u64),
}

/// How a load stands after a [`LoadStep`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stepped {
    /// The load.
    #[serde(flatten)]
    pub load: Load,
    /// What the tokens in the step are called here, if they are good. Earlier releases do not say.
    pub token_names: Option<Vec<String>>,
    /// A run gives this with its later steps, since what it has loaded may be in no other.
    pub store_incarnation: Option<String>,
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
