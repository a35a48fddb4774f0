//! The *expiry horizon*: the store may drop any idle key whose deadline is before it.
//!
//! It never falls, so it must never get ahead of the true time. It trails both a worker's clock and
//! the store's. In case those leap together, as on one machine, it also moves at a bounded speed.

use serde::{Deserialize, Serialize};

/// How far it trails. A request that is under way is rarely older.
const LAG_MS: u64 = 60_000;
/// How many times faster than the membership service's clock it catches up after an outage.
const SPEED_MAX: u64 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ExpiryHorizon {
    pub(crate) before_ms: u64,
    /// By the membership service's clock.
    moved_ms: u64,
}

impl ExpiryHorizon {
    /// Takes a step towards `now_ms`, and says whether it moved.
    pub(crate) fn advance(&mut self, now_ms: u64, clock_ms: u64) -> bool {
        let reach_ms = match self.before_ms {
            0 => u64::MAX,
            before_ms => before_ms + (clock_ms - self.moved_ms) * SPEED_MAX,
        };
        let before_ms = now_ms.saturating_sub(LAG_MS).clamp(self.before_ms, reach_ms);
        self.moved_ms = clock_ms;
        std::mem::replace(&mut self.before_ms, before_ms) < before_ms
    }
}
