//! What [expiry](crate::layers::expiry) needs besides runs: the store's time, and the removal of
//! keys that nobody touches.

use leaseflow_protocol::expiry::{ClockLag, StoreTime};
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::version::ClusterVersion;

use super::host::{Host, sleep};
use super::state::Queues;

const CLOCK_PAUSE_MS: u64 = 100;
/// Each pass is a new view for every worker.
const PASS_PAUSE_MS: u64 = 30_000;
/// A store that goes by pages is left most of its time for other work.
const PAGE_PAUSE_MS: u64 = 10;

impl Queues {
    /// The store's time, when this worker's clocks show these.
    pub fn store_time(&self, unix_ms: u64, steady_ms: u64) -> StoreTime {
        self.clock.store_time(unix_ms, steady_ms)
    }

    /// How far this worker is behind the store, when its clocks show these.
    pub fn clock_lag(&self, unix_ms: u64, steady_ms: u64) -> ClockLag {
        self.clock.lag(unix_ms, steady_ms)
    }

    /// The last deadline that has surely passed, if the cluster's version has deadlines.
    pub fn expired_through_ms(&self, host: &impl Host) -> Option<u64> {
        let (version, own_ms) = (self.state().view.version, host.unix_ms());
        let passed_ms = self.store_time(own_ms, host.steady_ms()).passed_ms(own_ms);
        (version >= ClusterVersion::EXPIRY).then_some(passed_ms)
    }

    /// Keeps [`Self::store_time`] exact, for ever.
    pub async fn keep_time(&self, host: &impl Host) {
        loop {
            drop(self.clock.now(host).await);
            sleep(host, CLOCK_PAUSE_MS).await;
        }
    }

    /// While this worker is the sweeper, has the store drop expired keys. It runs for ever.
    pub async fn reclaim(&self, host: &impl Host) {
        loop {
            sleep(host, PASS_PAUSE_MS).await;
            let is_its_job = || {
                let state = self.state();
                state.view.version >= ClusterVersion::EXPIRY && state.departures().is_some()
            };
            if is_its_job() {
                self.reclaim_once(host).await;
            }
        }
    }

    pub(crate) async fn reclaim_once(&self, host: &impl Host) {
        let advance = MetaRequest::AdvanceExpiry { now_ms: host.unix_ms() };
        let Some(Reply::View(view)) = host.call_store(Request::Meta(advance)).await else { return };
        for shard in self.layout.shards() {
            forget(host, shard, view.expired_before_ms).await;
        }
    }
}

/// A shard that does not answer is left for the next pass.
async fn forget(host: &impl Host, shard: Shard, before_ms: u64) {
    let page = |cursor| Request::Records(shard, RecordRequest::ForgetExpired { before_ms, cursor });
    let mut cursor = None;
    while let Some(Reply::Page { cursor: Some(next), .. }) = host.call_store(page(cursor)).await {
        cursor = Some(next);
        sleep(host, PAGE_PAUSE_MS).await;
    }
}
