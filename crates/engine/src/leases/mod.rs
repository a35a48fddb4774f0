//! The cache and the lock table: the keys that a tenure holds, and the jobs and workers that want
//! them.
//!
//! Between workers this is a directory-based coherence protocol, whose directory is the store. A
//! key is held (one writer), shared (many readers) or absent. To a job it is a lock manager: the
//! job [`gather`]s its keys, they are checked out to an executor and back in ([`checkout`]), and it
//! lets go. A key that is missing is [`acquire`]d from the store or from its holder. It leaves by a
//! [`hand_off`] to another worker or to nobody ([`evict`]), and meanwhile may be read elsewhere
//! under a [`read_lease`].
//!
//! ```text
//!   unknown ── claim or grant ──▶ held ── handoff ──▶ departed ── written back ──▶ unknown
//! ```
//!
//! - A line's record is the last that this tenure adopted or journaled. It names this tenure
//!   exactly when the key is held, and its fencing token only rises (rule 7).
//! - Only a held key is written or journaled, and none leaves while an executor has it.
//! - A line is forgotten only when all about it is written back, and no attempt is in progress
//!   (rules 8 and 9).
//! - Nothing that tells of a record leaves before that record is durable (rule 3), but for an
//!   [`early_release`] (rule 23).
//!
//! Most keys, such as ids and receipts, are claimed, used by one job and let go. That path touches
//! one [`line`](mod@line) until the job has run, and allocates nothing. The key is then packed among
//! the [`departed`]. All else about a key is made when it is first contended.
//!
//! The logic is level-triggered. An event changes some state and marks the key dirty. Each dirty
//! key is then [`reconcile`]d, which looks at how things stand and does what they call for. So
//! doing that twice is harmless, and a timer needs no purpose.

mod acquire;
mod cache;
mod checkout;
mod claim;
mod claims;
mod contention;
mod departed;
mod early_release;
mod evict;
mod gather;
mod hand_off;
mod index;
mod line;
mod outboxes;
mod pages;
mod read_lease;
mod reconcile;
mod seals;
mod table;
mod watched;

pub(crate) use self::claims::ClaimCall;
pub(crate) use self::gather::GatherRequest;
pub(crate) use self::table::{Event, Fetch, Leases, Stage};
