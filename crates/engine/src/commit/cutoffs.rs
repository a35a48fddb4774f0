//! Cutoffs, which let a listing or an export leave expired keys out without deleting them.
//!
//! A run goes by its `tx.now` however long it waits, so it may find a key alive that a reader has
//! since left out. It must not then renew or spend that key. After a *cutoff*, a run that has found
//! a key alive writes nothing if that key's deadline came before the cutoff. It runs again at
//! once, with the present as its `tx.now`.
//!
//! A tenure makes a cutoff as it begins, as it enters a snapshot, and when a listing asks. That is a
//! moment by the steady clock, so clocks that were wrong at the time leave nothing behind.

use leaseflow_protocol::SnapshotEpoch;
use serde::{Deserialize, Serialize};

use super::journal::{Journal, Waiter};
use crate::commit::Barrier;

/// Counts the cutoffs that listings have asked one tenure for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cutoff(u64);

impl From<Cutoff> for Waiter {
    fn from(cutoff: Cutoff) -> Self {
        Self::Cutoff(cutoff)
    }
}

pub(crate) struct Cutoffs {
    pub barrier: Barrier<Cutoff>,
    latest_ms: u64,
    /// The latest that has had its cutoff.
    snapshot: SnapshotEpoch,
}

impl Cutoffs {
    /// No earlier reader could ask a new tenure, though it may be handed runs of any age.
    pub(crate) fn new(now_ms: u64) -> Self {
        Self { barrier: Barrier::default(), latest_ms: now_ms, snapshot: SnapshotEpoch::default() }
    }

    pub(crate) fn make(&mut self, journal: &mut Journal, now_ms: u64) -> Cutoff {
        let cutoff = Cutoff(self.barrier.entered().0 + 1);
        self.latest_ms = now_ms;
        self.barrier.enter(cutoff, journal);
        cutoff
    }

    /// A snapshot has a barrier of its own.
    pub(crate) fn follow(&mut self, entered: SnapshotEpoch, now_ms: u64) {
        if entered > self.snapshot {
            (self.snapshot, self.latest_ms) = (entered, now_ms);
        }
    }

    /// How long ago the latest was.
    pub(crate) fn age_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.latest_ms)
    }
}
