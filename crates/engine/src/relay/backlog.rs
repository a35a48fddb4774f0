//! What waits in the queues, for people and their alerts.
//!
//! All of it is read from the store's records, so it moves no lease and may be a moment behind.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::overview::Backlog;
use leaseflow_protocol::{Key, Value};

use super::consumer::Event;
use super::host::Host;
use super::state::Queues;
use crate::layers::queues::format::{
    Message, Names, TIMERS, chunk_key, decode, directory_key, index_key, page_key,
};
use crate::layers::queues::index::{Index, Pointer};
use crate::layers::queues::sites::Site;

/// Twice the time between two tries of a timer that cannot run.
const RECENT_MS: u64 = 10_000;
/// What one look at a topic reads.
const PEEKED_RECORDS_MAX: usize = 1000;
const PEEKED_BYTES_MAX: usize = 1 << 20;

/// Something that a try of timers has shown, and when, by the steady clock.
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

impl Queues {
    /// About how many messages each queue has, if this worker is the sweeper and the store
    /// answers. It reads only the indexes.
    pub async fn backlog(&self, host: &impl Host) -> Option<Backlog> {
        self.state().departures()?;
        let directories = self.read_sites(host, directory_key()).await?;
        let mut backlog = Backlog::default();
        for queue in directories.iter().flat_map(|value| decode::<Vec<String>>(value)) {
            if queue == leaseflow_protocol::audit::AUDIT_RECORD {
                continue;
            }
            let pointers = self.read_index(host, &queue).await?;
            let count = pointers.iter().map(|pointer| pointer.count).sum();
            if queue == TIMERS {
                backlog.timers = count;
                continue;
            }
            // A page is younger than its chunks, which show once they come to the front again.
            let dates =
                pointers.iter().filter(|it| it.count > 0).map(|it| Names::unix_ms_of(it.name));
            let age_ms = dates.min().map_or(0, |unix_ms| host.unix_ms().saturating_sub(unix_ms));
            backlog.oldest_event_ms.insert(queue.clone(), age_ms);
            backlog.topics.insert(queue, count);
        }
        Some(backlog)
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
