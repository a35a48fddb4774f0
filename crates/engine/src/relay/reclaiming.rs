//! Removing the [expired](crate::layers::expiry) keys that nobody touches.

use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::expiry::{is_tombstone, is_unexpired};
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::request::Operation;
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::{AfterImage, Space};

use super::host::{Host, sleep};
use super::state::Queues;

/// Each pass is a new view for every worker.
const PASS_PAUSE_MS: u64 = 30_000;
/// A store that goes by pages is left most of its time for other work.
const PAGE_PAUSE_MS: u64 = 10;
/// The same where each page is sent here, with its values.
pub(super) const SCAN_PAUSE_MS: u64 = 100;
const READS_AT_ONCE_MAX: usize = 128;

impl Queues {
    /// While this worker is the sweeper, has the store drop expired keys, and [recalls](super::recalling)
    /// timers if the time has gone back. It runs for ever.
    pub async fn reclaim(&self, host: &impl Host) {
        // Before this worker began, the time may have been any.
        let mut peak_ms = u64::MAX;
        loop {
            sleep(host, PASS_PAUSE_MS).await;
            let recent_peak_ms = self.clock.take_peak_ms();
            peak_ms = peak_ms.max(recent_peak_ms);
            if self.state().departures().is_some() {
                self.reclaim_once(host).await;
                let now = self.store_time(host.unix_ms(), host.steady_ms());
                let has_gone_back = now.latest.is_some_and(|it| it.after_ms(0) < peak_ms);
                if has_gone_back && self.recall_timers(host).await.is_some() {
                    // Records lag, so the next pass looks again.
                    peak_ms = recent_peak_ms;
                }
            }
        }
    }

    pub(crate) async fn reclaim_once(&self, host: &impl Host) {
        let Some(now_ms) = self.reclaimable_through_ms(host).await else { return };
        let advance = MetaRequest::AdvanceExpiry { now_ms };
        let Some(Reply::View(view)) = host.call_store(Request::Meta(advance)).await else { return };
        for shard in self.layout.shards() {
            forget(host, shard, view.expired_before_ms).await;
            if view.expired_before_ms > now_ms && !view.is_closed() {
                expire_sheltered(host, shard, now_ms).await;
            }
        }
    }

    /// A standby goes by its primary's time too, since it may be on one machine. A restore drops
    /// nothing until it has ended.
    async fn reclaimable_through_ms(&self, host: &impl Host) -> Option<u64> {
        let passed_ms = self.clock.read(host).await.ok().filter(|it| it.is_known)?.passed_ms();
        if !self.state().view.is_closed() {
            return Some(passed_ms);
        }
        let status = Request::Meta(MetaRequest::Archive(ArchiveRequest::Status));
        let Reply::Archive(progress) = host.call_store(status).await? else { return None };
        Some(passed_ms.min(progress.standby.latest_ms?))
    }
}

/// The store keeps [sheltered](leaseflow_protocol::expiry::sheltered) keys for as long as the
/// horizon is ahead. So they are read, which deletes those that have expired.
async fn expire_sheltered(host: &impl Host, shard: Shard, now_ms: u64) {
    let has_expired = |it: &AfterImage| {
        it.record.value.as_ref().is_some_and(|it| !is_unexpired(it, now_ms) && !is_tombstone(it))
    };
    let read = |it: &AfterImage| Operation::Get { key: it.key.name().to_owned() }.into();
    let mut next = Some(None);
    while let Some(cursor) = next {
        let scan = RecordRequest::Scan { space: Space::User, prefix: String::new(), cursor };
        let reply = host.call_store(Request::Records(shard, scan)).await;
        let Some(Reply::Page { mut images, cursor }) = reply else { return };
        images.retain(has_expired);
        for expired in images.chunks(READS_AT_ONCE_MAX) {
            host.perform(expired.iter().map(read).collect(), now_ms, TIMEOUT_MS_DEFAULT).await;
        }
        next = cursor.map(Some);
        sleep(host, SCAN_PAUSE_MS).await;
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
