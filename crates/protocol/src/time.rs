//! Commit times, which give consistent cuts with no global order.
//!
//! While the [archive](crate::archive) is on, a write's [`Version`] is its transaction's *time*: a
//! Lamport clock whose high bits are a [`Tick`] of the membership service's clock. A transaction's
//! time is above that of every write which it read or replaced (rule 18). So those up to the end of
//! any tick are a consistent *cut*. With the archive off, versions only count, and stay small.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::Version;

/// The time between cuts.
pub const TICK_MS: u64 = 500;
/// No key is written this often, so a version from here on is a time.
pub const FIRST_TIME: Version = Version(1 << 41);
/// How many of a time's bits count within its tick.
const COUNT_BITS: u32 = 22;

/// Numbers the intervals between cuts, and names the cut at the end of each.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display,
)]
pub struct Tick(pub u64);

impl Tick {
    /// The one that the archive's clock is in when it shows this.
    pub fn at(clock_ms: u64) -> Self {
        Self(clock_ms / TICK_MS)
    }

    /// What that clock shows as it ends.
    pub fn end_ms(self) -> u64 {
        self.next().0.saturating_mul(TICK_MS)
    }

    /// The one after.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The one before.
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// Its earliest time.
    pub fn first_time(self) -> Version {
        Version(FIRST_TIME.0.saturating_add(self.0 << COUNT_BITS))
    }
}

impl Version {
    /// The tick that it is in, if it is a time.
    #[inline]
    pub fn tick(self) -> Option<Tick> {
        Some(Tick(self.0.checked_sub(FIRST_TIME.0)? >> COUNT_BITS))
    }

    /// Whether half of its tick's times are used up, which takes minutes in one tick.
    pub fn is_crowded(self) -> bool {
        self.0 & 1 << (COUNT_BITS - 1) != 0
    }
}

/// Names one unbroken run of cuts, by about when it began, in Unix milliseconds. Later is greater.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display,
)]
pub struct Timeline(pub u64);

/// What a view says of an archive that is on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archiving {
    /// Where it is.
    pub url: String,
    /// Tells this cluster's archives from others'.
    pub owner: String,
    /// The one being written.
    pub timeline: Timeline,
    /// The archive's clock when the view was made. It moves with no new revision.
    pub clock_ms: u64,
    /// Its first cut, once that is chosen. The feed has every transaction after it.
    pub first: Option<Tick>,
    /// The base that is being made, if one is.
    pub scanning: Option<Scanning>,
}

/// A base whose shards the workers are to scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scanning {
    /// The records have all up to this cut (rule 21).
    pub after: Tick,
    /// Whether the timeline cannot be restored without it.
    pub is_urgent: bool,
}

/// For showing. A time that no calendar has is taken as the last that does.
pub fn calendar_time(unix_ms: u64) -> SystemTime {
    const YEAR_9999_UNIX_MS: u64 = 253_370_764_800_000;
    UNIX_EPOCH + Duration::from_millis(unix_ms.min(YEAR_9999_UNIX_MS))
}
