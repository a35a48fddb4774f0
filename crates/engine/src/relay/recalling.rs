//! Taking back the leases that timers were given while every clock was ahead.
//!
//! A timer's lease is its new due time, and its pointer then looks like that of any far timer. So
//! the sweeper scans the chunks, which have each timer's own time too.

use std::collections::BTreeMap;

use leaseflow_protocol::Space;
use leaseflow_protocol::store::{RecordRequest, Reply, Request};

use super::consumer::cut_short;
use super::host::{Host, sleep};
use super::reclaiming::SCAN_PAUSE_MS;
use super::state::Queues;
use super::timers::lease_ms_max;
use crate::layers::queues::format::{
    Guard, Message, MessageId, TIMERS, Timer, decode, index_key, parse_chunk,
};
use crate::layers::queues::index::Name;

impl Queues {
    /// `None` if it could not finish.
    pub(crate) async fn recall_timers(&self, host: &impl Host) -> Option<()> {
        if self.state().view.is_closed() {
            return None;
        }
        if self.read_record(host, index_key(TIMERS)).await?.is_none() {
            return Some(());
        }
        let mut left = Vec::from_iter(self.layout.shards().map(|shard| (shard, None)));
        while let Some((shard, cursor)) = left.pop() {
            let scan =
                RecordRequest::Scan { space: Space::Queue, prefix: format!("c/{TIMERS}/"), cursor };
            let reply = host.call_store(Request::Records(shard, scan)).await?;
            let Reply::Page { images, cursor } = reply else { return None };
            left.extend(cursor.map(|cursor| (shard, Some(cursor))));
            let now_ms = self.clock.read(host).await.ok().filter(|it| it.is_known)?.latest_ms;
            for image in images {
                let chunk = parse_chunk(image.key.name()).zip(image.record.value);
                let Some(((TIMERS, name), value)) = chunk else { continue };
                for (ends_ms, places) in overlong(name, decode(&value), now_ms) {
                    cut_short(host, TIMERS, places, ends_ms).await.ok()?;
                    self.look_for_timers(host, 0);
                }
            }
            sleep(host, SCAN_PAUSE_MS).await;
        }
        Some(())
    }
}

/// A chunk's leases that end later than any could, by when they do and when they should.
///
/// A timer with no placeholder counts as first sent when its lease ends, so it must keep that.
fn overlong(name: Name, chunk: Vec<Message>, now_ms: u64) -> BTreeMap<[u64; 2], Vec<MessageId>> {
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for message in chunk.into_iter().filter(|it| it.due_ms > now_ms + lease_ms_max(it.failures)) {
        let Timer { guard, at_ms, .. } = decode(&message.body);
        if guard == Guard::Placeholder && message.due_ms > at_ms {
            let ends_ms = [message.due_ms, at_ms.max(now_ms)];
            found.entry(ends_ms).or_default().push((name, message.number));
        }
    }
    found
}
