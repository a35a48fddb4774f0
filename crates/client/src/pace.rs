//! How long a batch of an import or a restore is given to cross, going by the last one.
//!
//! Too little, and a second copy slows the first. Too much, and a few frozen workers take all of its
//! time. So this is estimated as TCP's retransmission timeout is: only a first try is measured, since
//! a later one may just be told the first's outcome, and each timeout backs off.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// 1 Mbit/s, which is also what is assumed at first.
const BYTES_PER_MS_MIN: u64 = 125;
/// A batch may take this many times as long as the last, since more may be in flight.
const SLACK: u64 = 4;

#[derive(Default)]
pub(crate) struct Pace {
    bytes_per_ms: AtomicU64,
}

impl Pace {
    pub(crate) fn time_for(&self, bytes: usize) -> Duration {
        let bytes_per_ms = self.bytes_per_ms.load(Ordering::Relaxed).max(BYTES_PER_MS_MIN);
        Duration::from_millis(bytes as u64 / bytes_per_ms)
    }

    pub(crate) fn record_first_try(&self, bytes: usize, took: Duration) {
        let allowed_ms = SLACK * (took.as_millis() as u64 + 1);
        self.bytes_per_ms.store(bytes as u64 / allowed_ms, Ordering::Relaxed);
    }

    pub(crate) fn back_off(&self) {
        self.bytes_per_ms.store(self.bytes_per_ms.load(Ordering::Relaxed) / 2, Ordering::Relaxed);
    }
}
