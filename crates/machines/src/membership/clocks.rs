//! The clocks that workers ask for: each other's, and the one that events' leases go by.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::Clocks;
use serde::{Deserialize, Serialize};

use super::{CLOCK_STEP_MS_MAX, Membership};

/// A worker gives its time each second.
const TESTIMONY_LIFETIME_MS: u64 = 5000;
/// A gap in the log is taken for an outage once the service has run for this long after it.
const GAP_LIFETIME_MS: u64 = 10_000;

/// The time as a worker last gave it. It is counted on by the logical clock, which does not jump.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Testimony {
    unix_ms: u64,
    clock_ms: u64,
}

/// How far the clock of events' leases is ahead of the logical one.
///
/// If this shard goes back, others still have leases from the time that it has lost. All that shows
/// here is a gap between two entries, and then a new incarnation. So that gap counts after all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LeaseClock {
    lead_ms: u64,
    /// The wall time that the logical clock has lately left out.
    gap_ms: u64,
    /// When it last did so, by itself.
    gap_ended_ms: u64,
}

impl LeaseClock {
    pub(super) fn follow(&mut self, [last_wall_ms, wall_ms]: [u64; 2], clock_ms: u64) {
        if clock_ms - self.gap_ended_ms > GAP_LIFETIME_MS {
            self.gap_ms = 0;
        }
        self.gap_ms = self.gap_ms.saturating_sub(last_wall_ms.saturating_sub(wall_ms));
        if let Some(left_out_ms) =
            wall_ms.saturating_sub(last_wall_ms).checked_sub(CLOCK_STEP_MS_MAX)
        {
            // Small ones come all the time, and must not keep an old outage alive.
            if left_out_ms > self.gap_ms {
                self.gap_ended_ms = clock_ms;
            }
            self.gap_ms = self.gap_ms.saturating_add(left_out_ms);
        }
    }

    pub(super) fn succeed(&mut self, is_first: bool) {
        let gap_ms = std::mem::take(&mut self.gap_ms);
        self.lead_ms += if is_first { 0 } else { gap_ms };
    }
}

impl Membership {
    pub(crate) fn lease_clock_ms(&self) -> u64 {
        self.clock_ms + self.lease_clock.lead_ms
    }

    pub(crate) fn exchange_clocks(&mut self, given: Option<(Tenure, u64)>) -> Clocks {
        if let Some((tenure, unix_ms)) = given
            && let Some(state) = self.members.get_mut(&tenure)
        {
            state.testimony = Some(Testimony { unix_ms, clock_ms: self.clock_ms });
        }
        let counted_on = |Testimony { unix_ms, clock_ms }| {
            let age_ms = self.clock_ms - clock_ms;
            (age_ms < TESTIMONY_LIFETIME_MS).then(|| unix_ms.saturating_add(age_ms))
        };
        let mut all: Vec<u64> = self.live().filter_map(|it| counted_on(it.testimony?)).collect();
        all.sort_unstable();
        let medians = |last: usize| [all[last / 2], all[last.div_ceil(2)]];
        Clocks {
            unix_ms: self.last_wall_ms,
            uptime_ms: self.lease_clock_ms(),
            workers_ms: all.len().checked_sub(1).map(medians),
            nodes_ms: None,
        }
    }
}
