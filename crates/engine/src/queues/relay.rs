//! What the loops that move messages share: a worker's state, and how they ask for steps.
//!
//! They are clients of the engine like any other, written as futures that wait only for their
//! [`Host`]. So a server, the simulator and the testbed all run the same ones. Any may stop at any
//! point, or run beside a copy of itself. Where no workflow emits or schedules, all that they do
//! is for one worker to read a few records from when a tenure ends until it is retired.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::overview::Backlog;
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use leaseflow_protocol::store::{Groups, Layout, RecordRequest, Reply, Request};
use leaseflow_protocol::{Key, Tenure, Value};
use serde::de::DeserializeOwned;

use super::batch_size::BatchSize;
use super::clock::Reading;
use super::format::{TIMERS, decode, directory_key, encode, index_key};
use super::index::Index;
use super::sites::Site;
use super::steps::Step;
use super::timers::Late;
use crate::engine::Engine;
use crate::health::Outage;
use crate::stats::Stats;

pub(super) const RETRY_PAUSE_MS: u64 = 50;
/// A step on an index is forwarded, and may be lost on the way. Any other only waits for its keys.
pub(super) const INDEX_TIMEOUT_MS: u32 = 1000;

/// A worker, as its queues see it.
pub trait Host {
    /// The wall clock, in Unix milliseconds. It may be wrong, and may jump.
    fn unix_ms(&self) -> u64;

    /// A monotonic clock, in milliseconds from any start.
    fn steady_ms(&self) -> u64;

    /// Gives the engine these requests, as if they came at `unix_ms`, each with a new random
    /// seed. The answers are in the same order. `timeout_ms` is for them all, and for their `keys`.
    fn perform(
        &self,
        operations: Vec<Operation>,
        unix_ms: u64,
        timeout_ms: u32,
    ) -> impl Future<Output = Vec<Answer>>;

    /// Calls the store once. `None` if there is no reply.
    fn call_store(&self, request: Request) -> impl Future<Output = Option<Reply>>;

    /// Waits until `is_over`, which it asks again after each [`Self::wake`], or for `timeout_ms`.
    fn wait(&self, timeout_ms: Option<u64>, is_over: impl Fn() -> bool)
    -> impl Future<Output = ()>;

    /// Says that something has changed.
    fn wake(&self);
}

/// One worker's part in events and timers. Nothing here needs to outlast its process.
pub struct Queues {
    pub(super) layout: Layout,
    state: Mutex<State>,
}

#[derive(Default)]
pub(super) struct State {
    pub tenure: Option<Tenure>,
    pub view: Arc<View>,
    /// That tenure's outboxes that have been written since they were sorted.
    pub written: u64,
    /// If anything of that tenure's waits for a lost group, the outboxes that do.
    pub postponed: Option<u64>,
    /// The spare sites where it may have lists with links.
    pub spares: BTreeSet<Site>,
    outage: Option<Arc<Outage>>,
    /// The outbox that the next round starts from.
    pub turn: u32,
    /// When to look for timers that are due. While there are any, some worker has such a time.
    pub timers_due_ms: Option<u64>,
    pub batch_size: BatchSize,
    /// Timers that have run out of time, and wait for a longer try. The oldest is first.
    pub late: VecDeque<Late>,
    pub clock: Option<Reading>,
    /// When a timer that cannot run was last logged.
    pub warned_ms: u64,
    pub stats: Stats,
}

impl State {
    /// How many tenures have ended and how many are retired, if this worker is the *sweeper*: the
    /// oldest of those that serve the newest code. One that cannot load any runs no steps.
    pub(super) fn departures(&self) -> Option<[usize; 2]> {
        let left = [self.view.live().count(), self.view.members.len()];
        let counts = left.map(|left| self.view.tenures_begun as usize - left);
        let sweeper = self.view.live().min_by_key(|member| Reverse(member.serving))?;
        (Some(sweeper.tenure) == self.tenure).then_some(counts)
    }
}

impl Queues {
    /// With nothing to do yet.
    pub fn new(layout: Layout) -> Self {
        Self { layout, state: Mutex::default() }
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic stops the process")
    }

    pub(super) fn outage(&self) -> Arc<Outage> {
        let none = || Outage::of(&self.layout, &Groups::unsplit(&self.layout), Vec::new());
        Arc::clone(self.state().outage.get_or_insert_with(none))
    }

    /// What has happened here. None of it is among the engine's own counts.
    pub fn stats(&self) -> Stats {
        self.state().stats.clone()
    }

    /// Call it after each poll of the engine. Says whether to [wake](Host::wake) the host.
    pub fn observe(&self, engine: &mut Engine) -> bool {
        let (state, written) = (&mut *self.state(), engine.take_written_outboxes());
        let mut has_news = written != 0 && state.written == 0;
        if state.tenure != engine.tenure() || state.view.revision != engine.view().revision {
            if state.tenure != engine.tenure() {
                (state.written, state.postponed, state.spares) = Default::default();
            }
            (state.tenure, state.view) = (engine.tenure(), Arc::clone(engine.view()));
            has_news = true;
        }
        if state.outage.as_ref().map(Arc::as_ptr) != engine.outage().map(Arc::as_ptr) {
            state.outage = engine.outage().cloned();
        }
        state.written |= written;
        has_news
    }

    /// About how many messages each queue has, if this worker is the sweeper and the store
    /// answers. It reads only the indexes' records, so it moves no lease and scans nothing.
    pub async fn backlog(&self, host: &impl Host) -> Option<Backlog> {
        self.state().departures()?;
        let directories = self.read_sites(host, directory_key()).await?;
        let mut backlog = Backlog::default();
        for queue in directories.iter().flat_map(|value| decode::<Vec<String>>(value)) {
            let index = self.read_record(host, index_key(&queue)).await?;
            let pointers = index.map_or_else(Index::default, |value| decode(&value)).pointers;
            let count = pointers.iter().map(|pointer| pointer.count).sum();
            if queue == TIMERS {
                backlog.timers = count;
            } else {
                backlog.topics.insert(queue, count);
            }
        }
        Some(backlog)
    }

    /// The values at all of a key's sites.
    async fn read_sites(&self, host: &impl Host, home: Key) -> Option<Vec<Value>> {
        let mut values = Vec::new();
        for site in Site::all() {
            values.extend(self.read_record(host, site.key(&home, &self.layout)).await?);
        }
        Some(values)
    }

    pub(super) async fn read_record(&self, host: &impl Host, key: Key) -> Option<Option<Value>> {
        let request = Request::Records(self.layout.shard_of(&key), RecordRequest::Read(vec![key]));
        let Reply::Records(mut records) = host.call_store(request).await? else { return None };
        Some(records.pop()?.value)
    }
}

pub(super) async fn sleep(host: &impl Host, duration_ms: u64) {
    host.wait(Some(duration_ms), || false).await;
}

pub(super) async fn step<T: DeserializeOwned>(
    host: &impl Host,
    step: Step,
    unix_ms: u64,
) -> Result<T, Problem> {
    steps(host, vec![step], unix_ms).await.pop().expect("each request is answered")
}

/// A step that fails may have taken effect, or may yet.
pub(super) async fn steps<T: DeserializeOwned>(
    host: &impl Host,
    steps: Vec<Step>,
    unix_ms: u64,
) -> Vec<Result<T, Problem>> {
    let is_on_index = |step: &Step| matches!(step, Step::Relink { .. } | Step::Take { .. });
    let timeout_ms =
        if steps.iter().all(is_on_index) { INDEX_TIMEOUT_MS } else { TIMEOUT_MS_DEFAULT };
    steps_within(host, steps, unix_ms, timeout_ms).await
}

pub(super) async fn steps_within<T: DeserializeOwned>(
    host: &impl Host,
    steps: Vec<Step>,
    unix_ms: u64,
    timeout_ms: u32,
) -> Vec<Result<T, Problem>> {
    if steps.is_empty() {
        return Vec::new();
    }
    let operations = steps.iter().map(|step| Operation::Queue(encode(step))).collect();
    let reply = |answer| match answer {
        Answer::Found(Some(reply)) => Ok(decode(&reply)),
        Answer::Refused(problem) | Answer::Unknown(problem) => Err(problem),
        _ => Err(Problem::new(Code::Unavailable, "a queue's step got an answer that does not fit")),
    };
    host.perform(operations, unix_ms, timeout_ms).await.into_iter().map(reply).collect()
}
