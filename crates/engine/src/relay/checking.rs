//! Finding the messages that nothing leads to any more, once in each incarnation of the store.
//!
//! A store that goes back may keep an outbox and lose its place in the registry, or keep a chunk and
//! lose its pointer. So the sweeper scans for both, while the queues go on serving. Records lag, which
//! can only make a pointer too many.
//!
//! An upgrade or a load is checked too, for what the first release stored: placeholders that do not
//! say which timer waits, and ids with quotes.
//!
//! Only an open cluster is checked, and a check counts only for the load that it began with. A scan of
//! a shard that is being loaded would miss chunks that nothing else links.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leaseflow_protocol::id::{Posted, is_incomplete, placeholder};
use leaseflow_protocol::membership::{Checked, View};
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::{Fingerprint, Key, Space, Value};

use super::host::{Host, sleep, step};
use super::state::Queues;
use crate::ids::Set;
use crate::layers::queues::format::{
    Message, TIMERS, Timer, chunk_key, decode, index_key, owner_of, page_key, parse_chunk,
    pointer_to,
};
use crate::layers::queues::index::{Index, Name, Pointer};
use crate::layers::queues::sites::Site;
use crate::layers::queues::steps::{QueueStep, STEP_CHUNKS_MAX};

const RETRY_MS: u64 = 500;
const STEP_TIMERS_MAX: usize = 256;

/// How far a scan has got.
struct Scan {
    space: Space,
    prefix: &'static str,
    /// The shards that are left, with their cursors.
    left: Vec<(Shard, Option<Value>)>,
}

impl Queues {
    /// Checks the queues whenever the store may have gone back, for ever.
    pub async fn check(&self, host: &impl Host) {
        loop {
            host.wait(None, || self.is_check_due()).await;
            self.check_if_due(host).await;
            sleep(host, RETRY_MS).await;
        }
    }

    fn is_check_due(&self) -> bool {
        let state = self.state();
        state.view.has_unchecked_queues && !state.view.is_closed() && state.departures().is_some()
    }

    /// `None` if it is not, or no longer, this worker's to do.
    pub(crate) async fn check_if_due(&self, host: &impl Host) -> Option<()> {
        let view = Arc::clone(&self.state().view);
        if view.has_quoted_ids && !self.has_quoted_ids(host).await? {
            self.note(host, &view, MetaRequest::NoteNoQuotedIdsAt).await?;
        }
        self.sweep_every_outbox(host).await?;
        self.link_every_chunk(host).await?;
        self.note(host, &view, MetaRequest::NoteQueuesCheckedAt).await
    }

    /// Tells the store what a check has found, unless the records are others than when it `began`.
    async fn note(
        &self,
        host: &impl Host,
        began: &View,
        named: fn(Checked) -> MetaRequest,
    ) -> Option<()> {
        let checked = began.checked();
        let tell = || async {
            let is_current = self.state().view.checked() == checked;
            if is_current {
                host.call_store(Request::Meta(named(checked))).await.map(drop)
            } else {
                Some(())
            }
        };
        self.insist(host, tell).await
    }

    /// Until it is known that there are none, each run claims a second key for its id.
    async fn has_quoted_ids(&self, host: &impl Host) -> Option<bool> {
        let mut scan = Scan { space: Space::Id, ..self.scan("\"") };
        while !scan.left.is_empty() {
            if !self.next_page(host, &mut scan).await?.is_empty() {
                return Some(true);
            }
        }
        Some(false)
    }

    async fn sweep_every_outbox(&self, host: &impl Host) -> Option<()> {
        let mut tenures = BTreeSet::new();
        for mut scan in [self.scan("o/"), self.scan("l/")] {
            while !scan.left.is_empty() {
                let found = self.next_page(host, &mut scan).await?.into_iter();
                tenures.extend(found.filter(|it| it.1.len() > 1).filter_map(|it| owner_of(&it.0)));
            }
        }
        tenures.retain(|tenure| self.state().view.is_retired(*tenure));
        for tenure in tenures {
            let sweep = || async { self.sweep_tenure(host, tenure, true).await.then_some(()) };
            self.insist(host, sweep).await?;
        }
        Some(())
    }

    async fn link_every_chunk(&self, host: &impl Host) -> Option<()> {
        let (mut scan, mut linked) = (self.scan("c/"), BTreeMap::<String, Set<Name>>::new());
        while !scan.left.is_empty() {
            let chunks = self.next_page(host, &mut scan).await?;
            let mut strays = BTreeMap::<&str, Vec<Pointer>>::new();
            let mut timers = Vec::new();
            for (key, value) in &chunks {
                let Some((queue, name)) = parse_chunk(key.name()) else { continue };
                if !linked.contains_key(queue) {
                    linked.insert(queue.to_owned(), self.chunks_in_index(host, queue).await?);
                }
                let messages: Vec<Message> = decode(value);
                if queue == TIMERS {
                    timers.extend(messages.iter().map(|it| decode::<Timer>(&it.body)));
                }
                let is_there =
                    |site: &Site| site.key(&chunk_key(queue, name), &self.layout) == *key;
                if !linked[queue].contains(&name)
                    && let Some(site) = Site::all().find(is_there)
                {
                    let pointer = pointer_to(name, site, &messages);
                    strays.entry(queue).or_default().extend(pointer);
                }
            }
            for (queue, pointers) in strays {
                self.relink(host, queue, &pointers).await?;
            }
            if !timers.is_empty() {
                self.look_for_timers(host, 0);
                self.identify(host, timers).await?;
            }
        }
        Some(())
    }

    /// Completes those of the timers' placeholders that earlier releases stored. Only their leases move.
    async fn identify(&self, host: &impl Host, timers: Vec<Timer>) -> Option<()> {
        let mut by_shard = BTreeMap::<Shard, Vec<Timer>>::new();
        for timer in timers {
            by_shard.entry(self.layout.shard_of(&Key::id(&timer.id))).or_default().push(timer);
        }
        for (shard, timers) in &by_shard {
            for timers in timers.chunks(STEP_TIMERS_MAX) {
                let read = RecordRequest::Read(timers.iter().map(|it| Key::id(&it.id)).collect());
                let call = || host.call_store(Request::Records(*shard, read.clone()));
                let Reply::Records(records) = self.insist(host, call).await? else { return None };
                let bare =
                    Vec::from_iter(timers.iter().zip(records).filter_map(|(timer, record)| {
                        record.value.filter(|value| is_incomplete(value))?;
                        let fingerprint = Fingerprint::of(&timer.workflow, &timer.arguments).ok();
                        let posted = Posted { salt: 0, at_ms: timer.at_ms };
                        Some((timer.id.clone(), placeholder(fingerprint, posted)))
                    }));
                let identify = || async {
                    step::<()>(host, QueueStep::Identify(bare.clone()), host.unix_ms()).await.ok()
                };
                if !bare.is_empty() {
                    self.insist(host, identify).await?;
                }
            }
        }
        Some(())
    }

    async fn relink(&self, host: &impl Host, queue: &str, pointers: &[Pointer]) -> Option<()> {
        for pointers in pointers.chunks(STEP_CHUNKS_MAX) {
            let relink = || async {
                let (queue, pointers) = (queue.to_owned(), pointers.to_vec());
                let relink = QueueStep::Relink { queue, pointers, emptied: Vec::new() };
                step::<()>(host, relink, host.unix_ms()).await.ok()
            };
            self.insist(host, relink).await?;
        }
        Some(())
    }

    async fn chunks_in_index(&self, host: &impl Host, queue: &str) -> Option<Set<Name>> {
        let read = |key: Key| self.insist(host, move || self.read_record(host, key.clone()));
        let index = read(index_key(queue)).await?.map(|value| decode::<Index>(&value));
        let (mut pointers, mut chunks) = (index.unwrap_or_default().pointers, Set::default());
        while let Some(Pointer { name, height, .. }) = pointers.pop() {
            if height == 0 {
                chunks.insert(name);
            } else if let Some(page) = read(page_key(queue, name)).await? {
                pointers.extend(decode::<Vec<Pointer>>(&page));
            }
        }
        Some(chunks)
    }

    fn scan(&self, prefix: &'static str) -> Scan {
        Scan {
            space: Space::Queue,
            prefix,
            left: self.layout.shards().map(|shard| (shard, None)).collect(),
        }
    }

    async fn next_page(&self, host: &impl Host, scan: &mut Scan) -> Option<Vec<(Key, Value)>> {
        let (shard, cursor) = scan.left.pop()?;
        let request = RecordRequest::Scan { space: scan.space, prefix: scan.prefix.into(), cursor };
        let call = || host.call_store(Request::Records(shard, request.clone()));
        let Reply::Page { images, cursor } = self.insist(host, call).await? else { return None };
        scan.left.extend(cursor.map(|cursor| (shard, Some(cursor))));
        Some(images.into_iter().filter_map(|it| Some((it.key, it.record.value?))).collect())
    }

    /// Tries until it works, so that an outage does not begin a long scan again.
    async fn insist<T, Attempt: Future<Output = Option<T>>>(
        &self,
        host: &impl Host,
        attempt: impl Fn() -> Attempt,
    ) -> Option<T> {
        while self.is_check_due() {
            if let Some(result) = attempt().await {
                return Some(result);
            }
            sleep(host, RETRY_MS).await;
        }
        None
    }
}
