//! What the rest of a worker may ask about [the time](super::clock), and the rule for acting on it.
//!
//! **Nothing is done by a time that is not known.** A machine's clocks may leap or stand still at any
//! moment, and nothing on it can tell. So a time that is counted on from a reading only says when to
//! look, and whatever is done goes by a reading itself:
//!
//! 1. Something *ends* only when a reading's own lower bound has passed its time. So a key expires, a
//!    timer runs, an event comes again and an id is forgotten.
//! 2. Something *begins*, or is found to last, only by the upper bound of a reading that began after
//!    its request came. That is a key's life, a timer's delay and an event's lease.
//! 3. Whatever turns on a time between the bounds is `unavailable`.
//! 4. The bounds give each machine one vote, whatever runs on it.
//!
//! | Who | Keeps it with |
//! |---|---|
//! | A run | `needs_time` in `execute/dating.rs` |
//! | Timers, and events' leases | [`Clock::after`](super::clock::Clock::after) |
//! | Listings, exports and a new id window | [`Queues::expired`] |
//! | The bounds | `reading.rs`, and the membership service's `clocks.rs` |

use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::{ClockLag, StoreTime};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::MachineId;
use leaseflow_protocol::version::ClusterVersion;

use super::clock::lone_clock;
use super::host::{Host, sleep};
use super::reading::Reading;
use super::state::Queues;
use super::witness::OwnClocks;

const CLOCK_PAUSE_MS: u64 = 100;
/// Long enough for any worker that is running to have given its time.
const SECOND_CLOCK_WAIT_MS: u64 = 3000;

/// Which deadlines had passed at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expired {
    /// The last that surely had.
    pub through_ms: u64,
    /// The last that may have, if the clocks disagreed. A key between the two is neither shown nor
    /// left out.
    pub doubtful_ms: Option<u64>,
    /// Waiting may [narrow](Queues::settle) that doubt, as after an outage.
    pub is_pending: bool,
    /// That moment, by the steady clock.
    pub steady_ms: u64,
}

impl Expired {
    /// Why nothing can be done that turns on a doubtful time.
    pub fn in_doubt() -> Problem {
        let message = "this turns on the time, but the cluster's clocks disagree; try again, and \
                       check the clocks if this lasts";
        Problem::new(Code::Unavailable, message)
    }
}

impl Queues {
    /// Says whose clocks this worker reads. Call it before the first tenure.
    pub fn place_on(&self, machine: MachineId) {
        self.clock.place_on(machine);
    }

    /// Has this worker's clock believed, though no other machine's is heard.
    pub fn trust_clock(&self) {
        self.clock.trust();
    }

    /// The store's time, when this worker's clocks show these.
    pub fn store_time(&self, unix_ms: u64, steady_ms: u64) -> StoreTime {
        self.clock.store_time(OwnClocks { wall_ms: unix_ms, steady_ms })
    }

    /// How far `unix_ms` may be behind the time, when the steady clock shows this.
    pub fn clock_lag(&self, unix_ms: u64, steady_ms: u64) -> ClockLag {
        self.clock.lag(unix_ms, steady_ms)
    }

    /// Tries to read the time for a tenure, so that it need refuse nothing when it begins to serve.
    pub async fn prepare_tenure(&self, host: &impl Host, tenure: Tenure, version: ClusterVersion) {
        self.clock.follow(Some(tenure), version);
        drop(self.clock.now(host).await);
    }

    /// Waits until no worker that has left has a say, and then tells more of the same moment. It fails
    /// if the time rests on one machine's clock.
    pub async fn settle(&self, host: &impl Host, expired: Expired) -> Result<Expired, Problem> {
        let Some(doubtful_ms) = expired.doubtful_ms.filter(|_| expired.is_pending) else {
            return Ok(expired);
        };
        let waited_ms = |it: Reading| it.when.steady_ms - expired.steady_ms;
        let is_final = |it: Reading| match it.is_known {
            true => it.is_settled() && it.pending_ms().is_none(),
            false => waited_ms(it) >= SECOND_CLOCK_WAIT_MS,
        };
        let reading = self.read_until(host, is_final).await;
        let then =
            |it: u64| it.saturating_sub(waited_ms(reading)).clamp(expired.through_ms, doubtful_ms);
        let (through_ms, doubtful_ms) =
            (then(reading.passed_ms()), reading.doubtful_ms().map(then));
        let settled = Expired { through_ms, doubtful_ms, is_pending: false, ..expired };
        reading.is_known.then_some(settled).ok_or_else(lone_clock)
    }

    /// Which deadlines have passed. It is by a reading that is made after this call, and so waits for
    /// as long as the store is out.
    pub async fn expired(&self, host: &impl Host) -> Expired {
        let reading = self.read_until(host, Reading::is_settled).await;
        let (through_ms, pending_ms) = (reading.passed_ms(), reading.pending_ms());
        Expired {
            through_ms,
            doubtful_ms: reading.doubtful_ms().max(pending_ms).filter(|it| *it > through_ms),
            is_pending: pending_ms.is_some() || !reading.is_known,
            steady_ms: reading.when.steady_ms,
        }
    }

    /// Returns once a reading that began after this call has come, as a [`crate::TimeRequest`] asks.
    pub async fn read_time(&self, host: &impl Host) {
        self.read_until(host, |_| true).await;
    }

    async fn read_until(&self, host: &impl Host, will_do: impl Fn(Reading) -> bool) -> Reading {
        loop {
            match self.clock.read(host).await {
                Ok(reading) if will_do(reading) => return reading,
                _ => sleep(host, CLOCK_PAUSE_MS).await,
            }
        }
    }

    /// Keeps [`Self::store_time`] exact, for ever.
    pub async fn keep_time(&self, host: &impl Host) {
        loop {
            drop(self.clock.now(host).await);
            sleep(host, CLOCK_PAUSE_MS).await;
        }
    }
}
