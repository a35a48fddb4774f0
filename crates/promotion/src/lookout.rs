//! Whether one worker of a primary may serve, by its own looks for a claim.
//!
//! Every worker keeps looking, and needs neither its store nor another worker to stop.
//!
//! - Once it has read a claim it takes no request, and answers only until the standby could open.
//! - One that has not been looking, since it was frozen or has just started, first waits for a look.
//! - Under a [guard](leaseflow_protocol::guard), it serves only until [`LEASE_MS`] after the start of
//!   the last look that found no claim in the guard's archive. So a new worker has no lease, and
//!   neither a pause nor a slow read lengthens one.
//! - With no guard, an archive that is out of reach holds a worker up only after a start or a freeze.

use std::ops::Range;

use leaseflow_protocol::guard::{Guard, LEASE_MS};

use crate::silence::SILENCE_MS_MAX;
use crate::yielding::PULSE_INTERVAL_MS;

/// No standby opens so soon after a look that found no claim.
const CLEAR_MS: u64 = SILENCE_MS_MAX - PULSE_INTERVAL_MS;
/// An archive that answers no look for so long after a start is taken to be out of reach.
const STARTING_WAIT_MS_MAX: u64 = 10_000;
/// The same after a freeze, when clients are waiting.
const WAKING_WAIT_MS_MAX: u64 = 5000;

/// What a worker may do for its clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Service {
    /// Everything.
    #[default]
    Open,
    /// Their requests and answers wait.
    Waiting,
    /// It confirms nothing until it has a lease again.
    Lapsed,
    /// It refuses requests, and answers those that it has.
    Draining,
    /// It confirms nothing, since the standby may have opened without that.
    Closed,
}

/// One worker's watch. Its times are by a clock that runs on while the machine sleeps.
#[derive(Debug, Default)]
pub struct Lookout {
    awake_ms: u64,
    /// When the latest look began that found no claim.
    clear_ms: Option<u64>,
    /// The same for a look that read an archive, with its URL.
    lease: Option<(u64, String)>,
    /// It waits during this, for a look that began then.
    wait_ms: Range<u64>,
    is_claimed: bool,
}

impl Lookout {
    /// The worker has learned which archive is its cluster's.
    pub fn handle_start(&mut self, now_ms: u64) {
        (self.awake_ms, self.wait_ms) = (now_ms, now_ms..now_ms + STARTING_WAIT_MS_MAX);
    }

    /// Call it before each look, and at least once a second.
    pub fn handle_tick(&mut self, now_ms: u64) {
        if self.was_frozen(now_ms) {
            self.wait_ms = now_ms..self.wait_ms.end.max(now_ms + WAKING_WAIT_MS_MAX);
        }
        self.awake_ms = self.awake_ms.max(now_ms);
    }

    /// Takes what a look has found in the archive at `url`, or that it knew of no archive.
    pub fn handle_look(&mut self, began_ms: u64, url: Option<&str>, is_claimed: bool) {
        self.is_claimed |= is_claimed;
        self.clear_ms = self.clear_ms.max((!is_claimed).then_some(began_ms));
        if let Some(url) = url.filter(|_| self.clear_ms == Some(began_ms)) {
            self.lease = Some((began_ms, url.to_owned()));
        }
    }

    /// How long ago its lease under `guard` began. If it has had none, that is a whole lease.
    pub fn lease_age_ms(&self, now_ms: u64, guard: &Guard) -> u64 {
        let lease = self.lease.as_ref().filter(|(_, url)| *url == guard.url);
        lease.map_or(LEASE_MS, |(began_ms, _)| now_ms.saturating_sub(*began_ms))
    }

    /// What it may do now, given the guard that is in force.
    pub fn poll(&self, now_ms: u64, guard: Option<&Guard>) -> Service {
        let awaits_a_look = now_ms < self.wait_ms.end && self.clear_ms < Some(self.wait_ms.start);
        match self.is_claimed {
            true if self.clear_ms.is_some_and(|it| now_ms < it + CLEAR_MS) => Service::Draining,
            true => Service::Closed,
            false if awaits_a_look || self.was_frozen(now_ms) => Service::Waiting,
            false if guard.is_some_and(|it| self.lease_age_ms(now_ms, it) >= LEASE_MS) => {
                Service::Lapsed
            }
            false => Service::Open,
        }
    }

    fn was_frozen(&self, now_ms: u64) -> bool {
        now_ms > self.awake_ms + CLEAR_MS
    }
}
