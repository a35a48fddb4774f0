//! Watching the disk fill, and having workers refuse writes before it is full.
//!
//! A node whose disk is full stops, and so could not even take deletes. So each keeps a reserve.
//! One that is into it tells the membership service, unless its groups can do without it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use leaseflow_protocol::store::{MetaRequest, Request, Store};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_store::parts::{Context, Purpose, Room, Volume, blocking};
use leaseflow_store::{Client, NodeStatus};
use tokio::time::sleep;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_REST: Duration = Duration::from_millis(400);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// An hour's, over which merges take room and give it back.
const SAMPLES_MAX: usize = 360;

/// What has lately been free, the oldest first.
#[derive(Default)]
struct Trend(VecDeque<(Instant, u64)>);

impl Trend {
    /// Gives the seconds until nothing is free, if the disk is filling.
    fn record(&mut self, now: Instant, free_bytes: u64) -> Option<u64> {
        if self.0.back().is_none_or(|(last, _)| now - *last >= SAMPLE_INTERVAL) {
            self.0.push_back((now, free_bytes));
            self.0.drain(..self.0.len().saturating_sub(SAMPLES_MAX));
        }
        let (then, was_free_bytes) = *self.0.front().filter(|_| self.0.len() > 1)?;
        let taken_bytes = was_free_bytes.checked_sub(free_bytes).filter(|bytes| *bytes > 0)?;
        Some(((now - then).as_secs_f64() * free_bytes as f64 / taken_bytes as f64) as u64)
    }
}

pub(super) async fn watch(volume: Arc<Volume>, context: &Context) -> Infallible {
    tokio::select! {
        biased;
        never = measure(&volume, context) => never,
        never = report(&volume, context) => never,
    }
}

async fn measure(volume: &Arc<Volume>, context: &Context) -> Infallible {
    let mut trend = Trend::default();
    loop {
        let volume = volume.clone();
        if let Ok(Some(room)) = blocking(move || Ok(volume.check())).await {
            let Room { free_bytes, is_short, .. } = room;
            let full_in_s = trend.record(Instant::now(), free_bytes);
            let before = context.metrics.room.lock().replace(Room { full_in_s, ..room });
            if is_short && !before.is_some_and(|it| it.is_short) {
                tracing::warn!(free_bytes, "the disk is nearly full; grow it, or add store nodes");
            }
        }
        sleep(CHECK_INTERVAL).await;
    }
}

async fn report(volume: &Volume, context: &Context) -> Infallible {
    let mut client = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_short = context.metrics.room.lock().is_some_and(|it| it.is_short);
        if !is_short || context.version() < ClusterVersion::FULL_DISKS {
            continue;
        }
        if is_needed(context).await {
            let client = client.get_or_insert_with(|| Client::over(context.directory.copy()));
            let report = MetaRequest::ReportFull { node: context.name.clone() };
            client.call(Request::Meta(report)).await.ok();
            let report = MetaRequest::ReportReserveSpent;
            if volume.is_spent() && context.version() >= report.version() {
                client.call(Request::Meta(report)).await.ok();
            }
        }
        sleep(REPORT_REST).await;
    }
}

/// Whether any of this node's groups has no quorum of others that are running and have room.
async fn is_needed(context: &Context) -> bool {
    let directory = &context.directory;
    let ask = |node| directory.ask::<NodeStatus>(node, Purpose::Status);
    let statuses = join_all(directory.nodes().into_iter().map(ask)).await.into_iter().flatten();
    let roomy = statuses.filter(|it| it.fault.is_none() && !it.is_short_of_room());
    let roomy = roomy.map(|status| status.index).collect();
    let mut own = directory.groups().into_iter().filter(|group| context.is_member_of(*group));
    own.any(|group| !directory.membership(group).is_quorum(&roomy))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_until_full_goes_by_the_last_hour() {
        let (mut trend, start) = (Trend::default(), Instant::now());
        let mut at = |s, free_bytes| trend.record(start + Duration::from_secs(s), free_bytes);
        assert_eq!([at(0, 9000), at(1, 8000), at(10, 8000)], [None, None, Some(80)]);
        let level = (2..=SAMPLES_MAX as u64).map(|step| at(10 * step, 8000));
        assert!(Vec::from_iter(level).ends_with(&[Some(28_720), None]));
    }
}
