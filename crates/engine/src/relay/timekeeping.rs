//! What the rest of a worker may ask about [the time](super::clock).

use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::{ClockLag, StoreTime};
use leaseflow_protocol::request::Problem;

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
    /// The last that may [prove](Queues::settle) to have, as after an outage.
    pub pending_ms: Option<u64>,
    /// That moment, by the steady clock.
    pub steady_ms: u64,
}

impl Queues {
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
    pub async fn prepare_tenure(&self, host: &impl Host, tenure: Tenure) {
        self.clock.follow(Some(tenure));
        drop(self.clock.now(host).await);
    }

    /// Waits until no worker that has left has a say, and gives the last deadline that had passed.
    /// It fails if the time rests on one machine's clock.
    pub async fn settle(&self, host: &impl Host, expired: Expired) -> Result<u64, Problem> {
        let Some(pending_ms) = expired.pending_ms else { return Ok(expired.through_ms) };
        let waited_ms = |it: Reading| it.when.steady_ms - expired.steady_ms;
        let is_final = |it: Reading| match it.is_known {
            true => it.is_settled() && it.pending_ms().is_none(),
            false => waited_ms(it) >= SECOND_CLOCK_WAIT_MS,
        };
        let reading = self.read_until(host, is_final).await;
        let passed_ms = reading.passed_ms().saturating_sub(waited_ms(reading));
        let through_ms = passed_ms.clamp(expired.through_ms, pending_ms);
        reading.is_known.then_some(through_ms).ok_or_else(lone_clock)
    }

    /// Which deadlines have passed. It is by a reading that is made after this call, and so waits for
    /// as long as the store is out.
    pub async fn expired(&self, host: &impl Host) -> Expired {
        let reading = self.read_until(host, Reading::is_settled).await;
        let (through_ms, pending_ms) = (reading.passed_ms(), reading.pending_ms());
        Expired { through_ms, pending_ms, steady_ms: reading.when.steady_ms }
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
