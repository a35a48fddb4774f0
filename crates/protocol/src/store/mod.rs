//! All that a worker may ask of the store.
//!
//! The store has three kinds of shard: one *meta* shard with the membership service, the
//! deployments and the access tokens, *journal* shards, and *record* shards. These
//! always hold:
//!
//! - No request spans shards, but for [`JournalRequest::SealThrough`].
//! - Every reply is linearizable, even to a request that changed nothing, and
//!   whatever it reports is durable on a majority. But a store may spread a record
//!   shard over several machines, so a request takes effect on each key at its own moment.
//! - Any request may be repeated, or arrive late, without harm.
//!
//! A claim is the exception to the second. Its grants need not be durable yet, but they are never
//! taken back, and what it says of other tenures may be out of date.

mod bounded;
mod clocks;
mod groups;
mod incarnation;
mod numbering;
mod requests;

use std::pin::Pin;

use serde::{Deserialize, Serialize};

pub use self::bounded::bounded;
pub use self::clocks::{Basis, Clocks, MachineId};
pub use self::groups::{Groups, RecordGroup};
pub use self::incarnation::{Incarnation, Succession, Traces};
pub use self::numbering::Numbers;
pub use self::requests::{
    Claimed, JournalRequest, Listing, MetaRequest, RecordRequest, Reply, Request, Sequence,
};
use crate::overview::StoreHealth;
use crate::version::ClusterVersion;
use crate::{Key, SLOT_COUNT, Value};

/// A connection to a store.
pub trait Store: Send + Sync + 'static {
    /// How this store is sharded.
    fn layout(&self) -> &Layout;

    /// How its record shards have been split, if it has heard that any has.
    fn groups(&self) -> Option<Groups> {
        None
    }

    /// Whether each claim waits for a durable write, and so takes many times as long as a read.
    fn has_durable_claims(&self) -> bool {
        false
    }

    /// How long a worker should gather small calls for, because so many others are calling too.
    fn call_interval_ms(&self) -> u64 {
        0
    }

    /// Rises while calls to journals wait for a long message, and that is seen to be crossing.
    fn journal_progress(&self) -> u64 {
        0
    }

    /// The same, for calls of any kind.
    fn progress(&self) -> u64 {
        0
    }

    /// The slot that a scan has reached, if this store scans in the order of slots.
    fn slot_of_cursor(&self, _cursor: &Value) -> Option<usize> {
        None
    }

    /// The cursor with which such a store's scan begins at a slot.
    fn cursor_of_slot(&self, _slot: usize) -> Option<Value> {
        None
    }

    /// Sends `request` now, whether or not the future is polled, and fails
    /// rather than wait long. Requests to one shard normally arrive in the
    /// order of these calls, which is what lets appends be pipelined.
    fn call(&self, request: Request) -> PendingReply;

    /// The only incarnation that serves this connection. `None` if any will.
    fn incarnation(&self) -> Option<Incarnation> {
        None
    }

    /// Ends once the store is found to be another incarnation, so that only a new connection is of
    /// any use. Nothing that was learned through this one may be kept.
    fn superseded(&self) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(std::future::pending())
    }

    /// Shuts out every program that lacks `version`, and then has its entries name that. It may be
    /// repeated. Call it only after [`MetaRequest::RaiseVersionFloor`].
    fn raise_version(&self, version: ClusterVersion) -> PendingRaise<'_> {
        Box::pin(async move { Err(Unavailable(format!("it cannot be raised to {version}"))) })
    }

    /// What its nodes say of themselves, if it can tell.
    fn health(&self) -> PendingHealth<'_> {
        Box::pin(async { Vec::new() })
    }
}

/// The store's reply, once it comes.
pub type PendingReply = Pin<Box<dyn Future<Output = Result<Reply, Unavailable>> + Send>>;

/// Fails within a few seconds if some node does not answer.
pub type PendingRaise<'a> = Pin<Box<dyn Future<Output = Result<(), Unavailable>> + Send + 'a>>;

/// Comes within a few seconds, even if no node answers.
pub type PendingHealth<'a> = Pin<Box<dyn Future<Output = Vec<StoreHealth>> + Send + 'a>>;

/// No reply came. The request may have taken effect, or may yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the store is unavailable: {0}")]
pub struct Unavailable(pub String);

/// The index of a record shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard(pub u16);

/// Which record shard owns each slot. That never changes, however the store grows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    owners: Vec<Shard>,
    shard_count: u16,
}

impl Layout {
    /// Deals the slots out evenly.
    pub fn even(shard_count: u16) -> Self {
        let owners = (0..SLOT_COUNT as u16).map(|slot| Shard(slot % shard_count)).collect();
        Self { owners, shard_count }
    }

    /// The shard that has `key`'s record.
    pub fn shard_of(&self, key: &Key) -> Shard {
        self.owners[key.slot()]
    }

    /// Every record shard.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = Shard> + use<> {
        (0..self.shard_count).map(Shard)
    }
}
