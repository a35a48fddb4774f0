//! The types and settings that openraft runs with.

use std::fmt;
use std::sync::Arc;

use leaseflow_machines::{Directive, LeaderEpoch};
use leaseflow_protocol::Value;
use leaseflow_protocol::version::ClusterVersion;
use openraft::raft::responder::Responder;
use openraft::type_config::alias;
use openraft::{EmptyNode, EntryPayload, SnapshotPolicy};
use serde::{Deserialize, Serialize};

use crate::codec::{FRAME_BYTES_MAX, MESSAGE_BYTES_MAX, decode, decompress, encode_after};
pub use crate::leadership::Leadership;
use crate::raft::clock::Stretched;
use crate::shape::{NodeIndex, Tier};

/// What an entry or a request is taken to cost beyond its own bytes.
const OVERHEAD_BYTES: usize = 128;

#[cfg(not(test))]
type Runtime = openraft::TokioRuntime;
#[cfg(test)]
type Runtime = crate::simulation::runtime::Seeded;

openraft::declare_raft_types!(
    pub Types:
        D = Packed,
        R = Vec<Value>,
        NodeId = NodeIndex,
        Node = EmptyNode,
        LeaderId = Leadership,
        Responder<T> = Receipt<T>,
        AsyncRuntime = Stretched<Runtime>,
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;

/// Requests that arrived together, and share an entry of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Proposal {
    /// The leader's clock, so that every replica applies them at the same time.
    pub wall_ms: u64,
    /// From the leader of a record group. It is applied first.
    pub directive: Option<Directive>,
    pub commands: Vec<Value>,
}

/// A [`Proposal`] as it is sent and logged.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Packed {
    /// The cluster version that every replica decodes and applies it under.
    pub version: ClusterVersion,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// In the journals' tier, whose thread every commit waits for. Clients compress those entries.
    Plain(Arc<Proposal>),
    /// By the leader, once. From then until it is applied it costs only a copy.
    Compressed {
        unpacked_bytes: usize,
        bytes: Value,
        /// Only at that leader, whose answers need not wait for it to be unpacked.
        #[serde(skip)]
        original: Option<Arc<Proposal>>,
    },
}

/// The first two are unversioned.
#[derive(Serialize, Deserialize)]
enum Stored {
    Plain(Arc<Proposal>),
    Compressed { unpacked_bytes: usize, bytes: Value },
    Versioned(ClusterVersion, Body),
}

impl From<Stored> for Packed {
    fn from(stored: Stored) -> Self {
        let body = match stored {
            Stored::Versioned(version, body) => return Self { version, body },
            Stored::Plain(proposal) => Body::Plain(proposal),
            Stored::Compressed { unpacked_bytes, bytes } => {
                Body::Compressed { unpacked_bytes, bytes, original: None }
            }
        };
        Self { version: ClusterVersion::UNVERSIONED, body }
    }
}

impl From<Packed> for Stored {
    fn from(Packed { version, body }: Packed) -> Self {
        match body {
            _ if version != ClusterVersion::UNVERSIONED => Self::Versioned(version, body),
            Body::Plain(proposal) => Self::Plain(proposal),
            Body::Compressed { unpacked_bytes, bytes, .. } => {
                Self::Compressed { unpacked_bytes, bytes }
            }
        }
    }
}

impl Proposal {
    pub fn pack(self, tier: Tier, version: ClusterVersion) -> Packed {
        if tier == Tier::Journals {
            return Packed { version, body: Body::Plain(self.into()) };
        }
        let encoded = encode_after(Vec::with_capacity(OVERHEAD_BYTES + self.size_bytes()), &self);
        let (bytes, original) = (lz4_flex::block::compress(&encoded).into(), Some(self.into()));
        Packed {
            version,
            body: Body::Compressed { unpacked_bytes: encoded.len(), bytes, original },
        }
    }

    fn size_bytes(&self) -> usize {
        self.commands.iter().map(request_bytes).sum()
    }
}

impl Packed {
    /// Packed or unpacked, whichever is more, so that it bounds both space and work.
    fn size_bytes(&self) -> usize {
        match &self.body {
            Body::Plain(proposal) => proposal.size_bytes(),
            Body::Compressed { unpacked_bytes, bytes, .. } => {
                bytes.len().max(FRAME_BYTES_MAX.min(*unpacked_bytes))
            }
        }
    }

    /// Whether it fits in a frame, beside the page of entries that may come before it.
    pub(crate) fn can_be_sent(&self) -> bool {
        self.size_bytes() <= MESSAGE_BYTES_MAX.midpoint(FRAME_BYTES_MAX)
    }

    /// `None` if it is malformed.
    pub(crate) fn unpack(self) -> Option<Arc<Proposal>> {
        match self.body {
            Body::Plain(proposal) | Body::Compressed { original: Some(proposal), .. } => {
                Some(proposal)
            }
            Body::Compressed { unpacked_bytes, bytes, original: None } => {
                decode(&decompress(&bytes, unpacked_bytes)?).ok()
            }
        }
    }
}

impl fmt::Display for Packed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes of requests", self.size_bytes())
    }
}

/// A leadership is never held twice, nor resumed after a restart, so it can name an epoch.
pub fn epoch_of(Leadership { term, node_id, .. }: Leadership) -> LeaderEpoch {
    LeaderEpoch(term.saturating_mul(1 << NodeIndex::BITS) | u64::from(node_id))
}

/// The latest that any of them names.
pub(crate) fn version_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> ClusterVersion {
    let versions = entries.into_iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(packed) => Some(packed.version),
        EntryPayload::Blank | EntryPayload::Membership(_) => None,
    });
    versions.max().unwrap_or_default()
}

pub(crate) fn request_bytes(request: &Value) -> usize {
    OVERHEAD_BYTES + request.len()
}

pub fn entry_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(packed) => OVERHEAD_BYTES + packed.size_bytes(),
        EntryPayload::Blank | EntryPayload::Membership(_) => OVERHEAD_BYTES,
    }
}

/// Is told how a proposal ended, once Raft is done with it.
pub struct Receipt<T>(Box<dyn FnOnce(T) + Send + Sync>);

impl<T> Receipt<T> {
    pub(crate) fn new(deliver: impl FnOnce(T) + Send + Sync + 'static) -> Self {
        Self(Box::new(deliver))
    }
}

impl<T: Send + 'static> Responder<Types, T> for Receipt<T> {
    fn on_complete(self, result: T) {
        (self.0)(result);
    }
}

pub(crate) fn config() -> openraft::Config {
    let config = openraft::Config {
        // A follower waits out the longest timeout and then a random one, so a leader
        // is replaced after 400 to 500 ms of silence: eight heartbeats or more. See `raft::clock`.
        heartbeat_interval: 50,
        heartbeat_min_interval: Some(25),
        election_timeout_min: 150,
        election_timeout_max: 250,
        enable_pre_vote: Some(true),
        backoff: Some("10ms 20ms ...100ms".into()),
        // Whether a replica may campaign is for the startup check to say.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Safe only because of the startup check.
        allow_log_reversion: Some(true),
        // openraft counts entries, and ours differ in size. See `replica::upkeep`.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Default::default()
    };
    config.validate().expect("these settings are valid")
}

/// How far a replica has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HardState {
    pub vote: Option<Vote>,
    /// The end of its log.
    pub position: Option<LogId>,
    /// The last entry that it knows to be committed. It is no promise, and may be far behind.
    pub committed: Option<LogId>,
}

impl HardState {
    /// Whether a disk that stands here has kept all that `mark` promised.
    pub(crate) fn covers(&self, mark: &Self) -> bool {
        self.vote >= mark.vote && self.position >= mark.position
    }

    pub(crate) fn leadership(&self) -> Option<Leadership> {
        self.vote.map(|vote| vote.leader_id)
    }
}
