//! Cluster versions, which let a cluster be upgraded one node at a time.
//!
//! A cluster has one version, as in CockroachDB. A program reads all that any earlier release
//! stored, but writes and sends only what the cluster's version allows, so the previous program can
//! run beside it, or be put back. These always hold:
//!
//! - The version only rises, and only once every node speaks the next.
//! - Each entry of a replicated log names its version. A state machine goes by that, and never by
//!   its own program's, so replicas agree.
//! - A process that meets a version which it does not speak stops, and never guesses.
//!
//! Old layouts are in [`compat`](crate::compat). `CONTRIBUTING.md` says how to change a format.

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// What a cluster may store and send. Each feature that changes that has a constant here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// Of whatever names no version. It is read, and never spoken.
    pub const UNVERSIONED: Self = Self(19);
    /// Control types describe themselves. A cluster has this once a later program has opened it.
    pub const BASE: Self = Self(20);
    /// The last of these.
    pub const NEWEST: Self = Self::BASE;
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::UNVERSIONED
    }
}
