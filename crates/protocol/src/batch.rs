//! The batched protocol: many operations at once over one connection.
//!
//! A client asks for an HTTP upgrade at [`PATH`]. From then on it sends
//! [`Call`]s, and the worker sends one [`Return`] for each, in any order.
//! The SDKs encode these by hand, from docs/reference/batched-protocol.md: change all of them together.

use serde::{Deserialize, Deserializer, Serialize};

use crate::advice::Advice;
use crate::request::{Answer, Operation};

/// Where a worker offers the upgrade.
pub const PATH: &str = "/v1/batch";
/// The `Upgrade` header. Its version rises with any change to the frames that the other side
/// would misread.
pub const UPGRADE: &str = "leaseflow-batch/4";
/// Where a proxy passes no upgrade, a client may post one [`Operation`] of this type to [`PATH`],
/// and get its [`Answer`]. The version is that of [`UPGRADE`].
pub const MEDIA_TYPE: &str = "application/x-leaseflow-batch-4";
/// In a worker's answer to the upgrade: the id of its cluster.
pub const CLUSTER: &str = "leaseflow-cluster";
/// The longest frame, in either direction.
pub const FRAME_BYTES_MAX: usize = 2 << 20;

/// A frame from the client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Chosen by the client, to match the answer by.
    pub number: u64,
    /// How long the worker may take, from when it reads this.
    pub timeout_ms: u32,
    /// What to do.
    pub operation: Operation,
}

/// A last byte that may follow a [`Call`] in its frame. It says that the client made the id up for
/// this very call, and has sent no other copy. A worker of an earlier release ignores it.
///
/// HTTP has no such mark, since a proxy may send a request twice.
pub const NEW_ID_MARK: u8 = 1;

/// Whether a frame ends with [`NEW_ID_MARK`]. It is read as `(Call, IsNewId)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IsNewId(pub bool);

impl<'de> Deserialize<'de> for IsNewId {
    fn deserialize<D: Deserializer<'de>>(rest: D) -> Result<Self, D::Error> {
        Ok(Self(u8::deserialize(rest).is_ok_and(|byte| byte == NEW_ID_MARK)))
    }
}

/// A frame from the worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Return {
    /// The number of the call.
    pub number: u64,
    /// What came of it.
    pub answer: Answer,
    /// Where it would better have been sent.
    pub advice: Option<Advice>,
}
