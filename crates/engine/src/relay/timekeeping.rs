//! What the rest of a worker may ask about [the time](super::clock).

use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::{ClockLag, StoreTime};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::version::ClusterVersion;

use super::host::{Host, sleep};
use super::state::Queues;
use super::witness::OwnClocks;

const CLOCK_PAUSE_MS: u64 = 100;

impl Queues {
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

    /// The last deadline that has surely passed, if the cluster's version has deadlines. It is by a
    /// reading that is made after this call, and so waits for as long as the store is out.
    pub async fn expired_through_ms(&self, host: &impl Host) -> Option<u64> {
        let mut version = self.state().view.version;
        while version == ClusterVersion::default() {
            match host.call_store(Request::Meta(MetaRequest::View)).await {
                Some(Reply::View(view)) => version = view.version.max(ClusterVersion::BASE),
                _ => sleep(host, CLOCK_PAUSE_MS).await,
            }
        }
        self.clock.follow(None, version);
        if version < ClusterVersion::EXPIRY {
            return None;
        }
        loop {
            match self.clock.read(host).await {
                Ok(reading) if reading.is_settled() => return Some(reading.passed_ms()),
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
