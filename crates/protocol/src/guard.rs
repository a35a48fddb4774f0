//! The *guard*, which keeps a primary from serving beside its promoted [standby](crate::standby).
//!
//! Under a guard, a worker serves only while it has a *lease*: it has lately read the archive, and
//! found no claim there. So a standby that has claimed the archive need only wait the lease out.

use serde::{Deserialize, Serialize};

/// How long a worker may serve after the start of a look that found no claim.
pub const LEASE_MS: u64 = 30_000;
/// A lease that has not been renewed for so long raises the alert.
pub const LEASE_LATE_MS: u64 = 5000;
/// What a worker with no lease says to every request.
pub const LAPSED: &str = "this worker has not read the archive for 30 s, so its standby may have \
                          been promoted; bring the archive back, or if that standby will never be \
                          promoted, run `leaseflow archive stop --abandon-standby`";

/// What a primary's view says of its guard. It outlasts an archive that has turned itself off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    /// The archive in which a standby would make its claim,
    pub url: String,
    /// and the cluster's name there.
    pub owner: String,
    /// Above that of every earlier guard, of this cluster or in that archive.
    pub number: u64,
    /// An operator has ended it, so no lease is needed. The archive has yet to be told.
    pub is_abandoned: bool,
}

/// What an archive says of its owner's guards. Both only rise, so a late write changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// The latest guard that every tenure has heard of.
    pub held: u64,
    /// No standby may count on this guard, or on any earlier one.
    pub lifted: u64,
}

impl Marks {
    /// Whether a standby may count on the lease, if it read these after its claim.
    pub fn is_guarded(self) -> bool {
        self.held > self.lifted
    }

    /// The last number that the archive knows.
    pub fn latest(self) -> u64 {
        self.held.max(self.lifted)
    }
}

/// What a primary's workers tell its store. Each may come late, or twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GuardRequest {
    /// Begins a guard with a number above this, if the archive is on and has no such guard.
    Raise(u64),
    /// Ends this guard. The archive must say that it is lifted, and have had no claim after that.
    Lift(u64),
    /// Ends this guard's lease at an operator's order, though the archive could not be told.
    Abandon(u64),
}
