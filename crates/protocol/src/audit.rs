//! The audit log: who made each administrative call, and who was refused.
//!
//! One commit puts an event in two queues. Consumers acknowledge the events of [`AUDIT_TOPIC`].
//! No call receives or acknowledges those of [`AUDIT_RECORD`], so that is whole, and goes wherever
//! events go: into backups, the archive and a standby.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::failure::DEAD_LETTERS;

/// A topic that consumers read like any other.
pub const AUDIT_TOPIC: &str = "leaseflow.audit";
/// The copy that `GET /v1/audit` reads.
pub const AUDIT_RECORD: &str = "leaseflow.audit.record";
/// In the answer to `GET /v1/audit`, `on` or `off`.
pub const AUDIT_HEADER: &str = "leaseflow-audit";

/// Whether only Leaseflow itself may emit to `topic`.
pub fn is_reserved(topic: &str) -> bool {
    matches!(topic, DEAD_LETTERS | AUDIT_TOPIC | AUDIT_RECORD)
}

/// One call that was let in, or some that were refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEvent {
    /// When it came, by its worker's clock.
    pub unix_ms: u64,
    /// Its token's name, `(certificate)`, or `(unknown)` if it had no good credential.
    pub caller: String,
    /// What it asked for, such as `export`.
    pub action: String,
    /// The prefix, key, name or setting that it asked that for.
    pub target: String,
    /// The other end of its connection.
    pub from: IpAddr,
    /// Whether it was let in. It may have failed after that.
    pub allowed: bool,
    /// How many of the caller's refusals this sums. The other fields are those of the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
}
