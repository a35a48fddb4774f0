//! What time it is, for a queue. No one wrong clock may run a timer early, or change a lease.
//!
//! A timer is due only when this worker's clock and the store's both say so. Otherwise one clock
//! that jumped a year ahead would run a year's timers. The store's is that of a majority of its nodes,
//! so it is another clock even where this worker shares a machine with one. An event has no time but
//! its lease, which is a length. So that goes by the store's logical clock, which all workers share.
//!
//! This is a worker's only estimate of the store's time.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use leaseflow_protocol::expiry::{CLOCK_TOLERANCE_MS, ClockLag, StoreTime};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};

use super::host::Host;

/// The store's clocks are read again this long after they were asked for, or if ours jumps.
const CLOCK_READING_MS: u64 = 1000;
/// Keys go on expiring for this long without another, which outlasts an election.
const EXPIRY_READING_MS: u64 = 10_000;

/// The store's clocks, as they were last read.
#[derive(Clone, Copy)]
struct Reading {
    /// When, by this worker's clock.
    own_ms: u64,
    /// The same by its steady one.
    steady_ms: u64,
    round_trip_ms: u64,
    store_ms: u64,
    lead_ms: u64,
    uptime_ms: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Now {
    /// This worker's clock, less whatever it is ahead of the store's.
    pub unix_ms: u64,
    /// The store's logical clock.
    pub uptime_ms: u64,
    /// The most that the reading's way here has left that behind.
    pub lag_ms: u64,
}

impl Reading {
    fn at(self, own_ms: u64, elapsed_ms: u64) -> Now {
        let (unix_ms, uptime_ms) =
            (own_ms.saturating_sub(self.lead_ms), self.uptime_ms + elapsed_ms);
        // One that took longer serves only the call that waited for it.
        Now { unix_ms, uptime_ms, lag_ms: self.round_trip_ms.min(CLOCK_READING_MS) }
    }

    fn counted_on(self, own_ms: u64, steady_ms: u64) -> Option<Now> {
        let elapsed_ms = self.elapsed_ms(own_ms, steady_ms)?;
        (self.round_trip_ms + elapsed_ms < CLOCK_READING_MS).then(|| self.at(own_ms, elapsed_ms))
    }

    /// Unless either of this worker's clocks has jumped since.
    fn elapsed_ms(self, own_ms: u64, steady_ms: u64) -> Option<u64> {
        let elapsed_ms = steady_ms.saturating_sub(self.steady_ms);
        (own_ms.abs_diff(self.own_ms + elapsed_ms) < CLOCK_TOLERANCE_MS).then_some(elapsed_ms)
    }

    fn store_time(self, own_ms: u64, steady_ms: u64) -> StoreTime {
        match self.elapsed_ms(own_ms, steady_ms) {
            Some(elapsed_ms @ ..EXPIRY_READING_MS) => {
                let earliest_ms = self.store_ms + elapsed_ms;
                StoreTime { earliest_ms, latest_ms: earliest_ms + self.round_trip_ms }
            }
            _ => StoreTime { earliest_ms: self.store_ms, ..StoreTime::default() },
        }
    }
}

#[derive(Default)]
pub(super) struct Clock {
    reading: Mutex<Option<Reading>>,
    /// Its `store_ms` less its `steady_ms`, wrapping, so that intake takes no lock. At first, 0.
    offset_ms: AtomicU64,
}

impl Clock {
    fn reading(&self) -> MutexGuard<'_, Option<Reading>> {
        self.reading.lock().expect("a panic stops the process")
    }

    /// How far this worker's clock was last ahead of the store's wall clock.
    pub(super) fn lead_ms(&self) -> u64 {
        self.reading().map_or(0, |reading| reading.lead_ms)
    }

    /// It counts on by the steady clock, so it is right at once if ours is set back.
    pub(super) fn lag(&self, own_ms: u64, steady_ms: u64) -> ClockLag {
        match self.offset_ms.load(Ordering::Relaxed) {
            0 => ClockLag::UNKNOWN,
            offset_ms => ClockLag::between(own_ms, steady_ms.wrapping_add(offset_ms)),
        }
    }

    pub(super) fn store_time(&self, own_ms: u64, steady_ms: u64) -> StoreTime {
        self.reading().map(|reading| reading.store_time(own_ms, steady_ms)).unwrap_or_default()
    }

    pub(super) async fn now(&self, host: &impl Host) -> Result<Now, Problem> {
        let (reading, asked_ms) = (*self.reading(), host.steady_ms());
        if let Some(now) = reading.and_then(|it| it.counted_on(host.unix_ms(), asked_ms)) {
            return Ok(now);
        }
        let reply = host.call_store(Request::Meta(MetaRequest::Clock)).await;
        let Some(Reply::Clock { unix_ms: store_ms, uptime_ms }) = reply else {
            return Err(Problem::new(Code::Unavailable, "the store cannot be reached; try again"));
        };
        let (own_ms, steady_ms) = (host.unix_ms(), host.steady_ms());
        let round_trip_ms = steady_ms - asked_ms;
        let lead_ms = own_ms.saturating_sub(store_ms + CLOCK_TOLERANCE_MS);
        let reading = Reading { own_ms, steady_ms, round_trip_ms, store_ms, lead_ms, uptime_ms };
        self.record(reading);
        Ok(reading.at(own_ms, 0))
    }

    fn record(&self, reading: Reading) {
        *self.reading() = Some(reading);
        self.offset_ms.store(reading.store_ms.wrapping_sub(reading.steady_ms), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_set_back_lags_before_the_next_reading() {
        let (clock, own_ms, store_ms, steady_ms) = (Clock::default(), 50_000, 50_000, 7);
        assert_eq!(clock.lag(own_ms, steady_ms), ClockLag::UNKNOWN);
        let (round_trip_ms, lead_ms, uptime_ms) = (500, 0, 0);
        clock.record(Reading { own_ms, steady_ms, round_trip_ms, store_ms, lead_ms, uptime_ms });
        assert_eq!(clock.lag(50_800, 907), ClockLag::NONE);
        assert_eq!(clock.lag(30_900, 907).start_ms(30_900, StoreTime::default()), 50_900);
    }
}
