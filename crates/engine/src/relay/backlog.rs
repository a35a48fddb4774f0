//! What waits in the queues, for people and their alerts.
//!
//! All of it is read from the store's records, so it moves no lease and may be a moment behind.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::failure::DEAD_LETTERS;
use leaseflow_protocol::overview::Backlog;
use leaseflow_protocol::store::{RecordRequest, Reply, Request};
use leaseflow_protocol::{Key, Space, Value};

use super::consumer::Event;
use super::host::Host;
use super::state::Queues;
use crate::layers::queues::format::{
    Message, Names, TIMERS, chunk_key, decode, directory_key, index_key, page_key, queue_of_index,
};
use crate::layers::queues::index::{Index, Pointer};
use crate::layers::queues::sites::Site;
use crate::layers::queues::steps::DIRECTORY_QUEUES_MAX;

/// Twice the time between two tries of a timer that cannot run.
const RECENT_MS: u64 = 10_000;
/// What one look at a topic reads.
const PEEKED_RECORDS_MAX: usize = 1000;
const PEEKED_BYTES_MAX: usize = 1 << 20;

/// Something that a try of timers or a scan has shown, and when, by the steady clock.
#[derive(Default)]
pub(super) struct Recent<T>(Option<(T, u64)>);

impl<T> Recent<T> {
    pub(super) fn set(&mut self, value: T, steady_ms: u64) {
        self.0 = Some((value, steady_ms));
    }

    pub(super) fn get(&self, steady_ms: u64) -> Option<&T> {
        self.0.as_ref().filter(|(_, at_ms)| steady_ms < at_ms + RECENT_MS).map(|(value, _)| value)
    }
}

/// How many messages an index has, and when the oldest was sorted.
fn measure(pointers: &[Pointer]) -> (u64, Option<u64>) {
    // A page is younger than its chunks, which show once they come to the front again.
    let dates = pointers.iter().filter(|it| it.count > 0).map(|it| Names::unix_ms_of(it.name));
    (pointers.iter().map(|pointer| pointer.count).sum(), dates.min())
}

/// Keeps as many as a directory has. Half are the longest, and the rest have waited longest.
fn keep_worst(queues: &mut Vec<(String, (u64, Option<u64>))>) {
    let is_built_in = |queue: &str| [TIMERS, DEAD_LETTERS].contains(&queue);
    queues.sort_by_key(|(queue, (count, _))| Reverse((is_built_in(queue), *count)));
    if let Some(rest) = queues.get_mut(DIRECTORY_QUEUES_MAX / 2..) {
        rest.sort_by_key(|(_, (_, unix_ms))| unix_ms.unwrap_or(u64::MAX));
    }
    queues.truncate(DIRECTORY_QUEUES_MAX);
}

impl Queues {
    /// About how many messages each queue has, if this worker is the sweeper and the store
    /// answers. It reads only the indexes.
    pub async fn backlog(&self, host: &impl Host) -> Option<Backlog> {
        self.state().departures()?;
        let mut backlog = Backlog::default();
        for queue in self.reported_queues(host).await? {
            if queue == leaseflow_protocol::audit::AUDIT_RECORD {
                continue;
            }
            let (count, oldest_ms) = measure(&self.read_index(host, &queue).await?);
            if queue == TIMERS {
                backlog.timers = count;
                continue;
            }
            let age_ms = oldest_ms.map_or(0, |unix_ms| host.unix_ms().saturating_sub(unix_ms));
            backlog.oldest_event_ms.insert(queue.clone(), age_ms);
            backlog.topics.insert(queue, count);
        }
        Some(backlog)
    }

    /// All the queues, while the directory has them. After that a scan finds the worst, now and then.
    async fn reported_queues(&self, host: &impl Host) -> Option<Vec<String>> {
        let directories = self.read_sites(host, directory_key()).await?;
        let listed = Vec::from_iter(directories.iter().flat_map(|it| decode::<Vec<String>>(it)));
        if listed.len() < DIRECTORY_QUEUES_MAX {
            return Some(listed);
        } else if let Some(worst) = self.state().worst_queues.get(host.steady_ms()) {
            return Some(worst.clone());
        }
        let mut left = Vec::from_iter(self.layout.shards().map(|shard| (shard, None)));
        let mut worst = Vec::new();
        while let Some((shard, cursor)) = left.pop() {
            let prefix = index_key("").name().to_owned();
            let scan = RecordRequest::Scan { space: Space::Queue, prefix, cursor };
            let reply = host.call_store(Request::Records(shard, scan)).await?;
            let Reply::Page { images, cursor } = reply else { return None };
            left.extend(cursor.map(|cursor| (shard, Some(cursor))));
            worst.extend(images.into_iter().filter_map(|image| {
                let index: Index = decode(&image.record.value?);
                Some((queue_of_index(&image.key)?.to_owned(), measure(&index.pointers)))
            }));
            keep_worst(&mut worst);
        }
        let worst = Vec::from_iter(worst.into_iter().map(|(queue, _)| queue));
        self.state().worst_queues.set(worst.clone(), host.steady_ms());
        Some(worst)
    }

    /// Up to `max` of a topic's events, leased or not, and about the oldest first.
    /// `None` if the store does not answer.
    pub async fn peek(&self, host: &impl Host, topic: &str, max: usize) -> Option<Vec<Event>> {
        let by_age = |pointers: Vec<Pointer>| pointers.into_iter().map(|it| (it.name, it));
        let mut unread: BTreeMap<_, _> = by_age(self.read_index(host, topic).await?).collect();
        let (mut read, mut events, mut bytes) = (BTreeSet::new(), Vec::new(), 0);
        while events.len() < max
            && bytes < PEEKED_BYTES_MAX
            && read.len() < PEEKED_RECORDS_MAX
            && let Some((name, Pointer { height, site, .. })) = unread.pop_first()
        {
            if !read.insert(name) {
                continue;
            } else if height > 0 {
                let page = self.read_record(host, page_key(topic, name)).await?;
                unread.extend(by_age(page.map_or_else(Vec::new, |it| decode(&it))));
                continue;
            }
            let key = site.key(&chunk_key(topic, name), &self.layout);
            let Some(chunk) = self.read_record(host, key).await? else { continue };
            bytes += chunk.len();
            events
                .extend(decode::<Vec<Message>>(&chunk).into_iter().map(|it| Event::of((name, it))));
        }
        events.truncate(max);
        Some(events)
    }

    /// The most that any timer was overdue, of those that this worker has lately tried.
    pub fn timers_late_ms(&self, steady_ms: u64) -> u64 {
        self.state().timers_late_ms.get(steady_ms).copied().unwrap_or(0)
    }

    /// Why the deployed code cannot run a due timer, if this worker has lately met one.
    pub fn stuck_timer(&self, steady_ms: u64) -> Option<String> {
        self.state().stuck_timer.get(steady_ms).cloned()
    }

    pub(super) fn note_timers_late(&self, late_ms: u64, steady_ms: u64) {
        let most_ms = &mut self.state().timers_late_ms;
        if most_ms.get(steady_ms) <= Some(&late_ms) {
            most_ms.set(late_ms, steady_ms);
        }
    }

    async fn read_index(&self, host: &impl Host, queue: &str) -> Option<Vec<Pointer>> {
        let index = self.read_record(host, index_key(queue)).await?;
        Some(index.map_or_else(Index::default, |value| decode(&value)).pointers)
    }

    /// The values at all of a key's sites.
    async fn read_sites(&self, host: &impl Host, home: Key) -> Option<Vec<Value>> {
        let mut values = Vec::new();
        for site in Site::all() {
            values.extend(self.read_record(host, site.key(&home, &self.layout)).await?);
        }
        Some(values)
    }
}
