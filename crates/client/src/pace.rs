//! How long a batch of an import or a restore is given to cross, going by the last one.
//!
//! Too little, and a second copy slows the first. Too much, and a few frozen workers take all of its
//! time. So this is estimated as TCP's retransmission timeout is: only a first try is measured, since
//! a later one may just be told the first's outcome, and each timeout backs off.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use leaseflow_protocol::limits::IMPORT_BYTES_MAX;

/// 1 Mbit/s for all that are in flight, which is also what is assumed at first.
const BYTES_PER_MS_MIN: u64 = 125;
/// A batch may take this many times as long as the last, since more may be in flight.
const SLACK: u64 = 4;

#[derive(Default)]
pub(crate) struct Pace {
    bytes_per_ms: AtomicU64,
    bytes_in_flight: AtomicU64,
}

/// A batch in flight. Drop it when that has ended.
pub(crate) struct Crossing<'a> {
    pace: &'a Pace,
    own_bytes: u64,
    /// With those ahead of it, up to one full batch: short ones share the link as its parts would.
    bytes: u64,
}

impl Pace {
    pub(crate) fn begin(&self, bytes: usize) -> Crossing<'_> {
        let own_bytes = bytes as u64;
        let ahead = self.bytes_in_flight.fetch_add(own_bytes, Ordering::Relaxed);
        let bytes = (ahead + own_bytes).min(IMPORT_BYTES_MAX as u64).max(own_bytes);
        Crossing { pace: self, own_bytes, bytes }
    }
}

impl Crossing<'_> {
    pub(crate) fn time(&self) -> Duration {
        let bytes_per_ms = self.pace.bytes_per_ms.load(Ordering::Relaxed).max(BYTES_PER_MS_MIN);
        Duration::from_millis(self.bytes / bytes_per_ms)
    }

    pub(crate) fn record_first_try(&self, took: Duration) {
        let allowed_ms = SLACK * (took.as_millis() as u64 + 1);
        self.pace.bytes_per_ms.store(self.bytes / allowed_ms, Ordering::Relaxed);
    }

    pub(crate) fn back_off(&self) {
        let bytes_per_ms = &self.pace.bytes_per_ms;
        bytes_per_ms.store(bytes_per_ms.load(Ordering::Relaxed) / 2, Ordering::Relaxed);
    }
}

impl Drop for Crossing<'_> {
    fn drop(&mut self) {
        self.pace.bytes_in_flight.fetch_sub(self.own_bytes, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_has_time_for_those_ahead_of_it_at_the_last_ones_pace() {
        let pace = Pace::default();
        let last_ms = |count| {
            let crossings: Vec<_> = (0..count).map(|_| pace.begin(50_000)).collect();
            crossings[count - 1].time().as_millis()
        };
        assert_eq!([16, 1, 100].map(last_ms), [6400, 400, 8388]);
        pace.begin(50_000).record_first_try(Duration::from_millis(9));
        assert_eq!(last_ms(16), 640);
    }
}
