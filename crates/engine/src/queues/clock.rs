//! What time it is, for a queue. No one wrong clock may run a timer early, or change a lease.
//!
//! A timer is due only when this worker's clock and the store's both say so. Otherwise one clock
//! that jumped a year ahead would run a year's timers. An event has no time but its lease, which
//! is a length. So that goes by the store's logical clock, which all workers share.

use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};

use super::relay::{Host, Queues};

/// The store's clocks are read again once ours has moved this far, either way.
const CLOCK_READING_MS: u64 = 1000;
/// A lead this small may only be the time that the reading took.
const CLOCK_TOLERANCE_MS: u64 = 100;

/// The store's clocks, as they were last read.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// When, by this worker's clock.
    own_ms: u64,
    /// How far that was ahead of the store's wall clock.
    pub lead_ms: u64,
    uptime_ms: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Now {
    /// This worker's clock, less whatever it is ahead of the store's.
    pub unix_ms: u64,
    /// The store's logical clock.
    pub uptime_ms: u64,
}

impl Reading {
    fn at(self, own_ms: u64) -> Now {
        let uptime_ms = self.uptime_ms + own_ms.saturating_sub(self.own_ms);
        Now { unix_ms: own_ms.saturating_sub(self.lead_ms), uptime_ms }
    }
}

impl Queues {
    pub(super) async fn now(&self, host: &impl Host) -> Result<Now, Problem> {
        let (own_ms, reading) = (host.unix_ms(), self.state().clock);
        if let Some(reading) = reading.filter(|it| own_ms.abs_diff(it.own_ms) < CLOCK_READING_MS) {
            return Ok(reading.at(own_ms));
        }
        let reply = host.call_store(Request::Meta(MetaRequest::Clock)).await;
        let Some(Reply::Clock { unix_ms: store_ms, uptime_ms }) = reply else {
            return Err(Problem::new(Code::Unavailable, "the store cannot be reached; try again"));
        };
        let own_ms = host.unix_ms();
        let lead_ms = own_ms.saturating_sub(store_ms + CLOCK_TOLERANCE_MS);
        let reading = Reading { own_ms, lead_ms, uptime_ms };
        self.state().clock = Some(reading);
        Ok(reading.at(own_ms))
    }
}
