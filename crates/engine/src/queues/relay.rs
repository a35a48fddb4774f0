//! The loops that take messages from outboxes to their queues.
//!
//! They are clients of the engine like any other, written as futures that wait only for their
//! [`Host`]. So a server, the simulator and the testbed all run the same ones. Any may stop at any
//! point, or run beside a copy of itself. Where no workflow emits or schedules, all that they do
//! is for one worker to read one record when a tenure is retired.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};

use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::overview::Backlog;
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use leaseflow_protocol::store::{Layout, RecordRequest, Reply, Request};
use leaseflow_protocol::{Key, Tenure, Value};
use serde::de::DeserializeOwned;

use super::batch_size::BatchSize;
use super::clock::Reading;
use super::format::{OUTBOXES, TIMERS, decode, directory_key, encode, index_key, registry_key};
use super::index::{Index, Name, Pointer};
use super::steps::{Sorted, Step};
use super::timers::Late;
use crate::engine::Engine;
use crate::stats::{Counter, Stats};

/// The pause between rounds of sorting, which is what makes chunks large under load.
const SORT_PAUSE_MS: u64 = 5;
/// No part is given an outbox that is being sorted, so a round takes only so many,
const SORTED_OUTBOXES_MAX: usize = 16;
/// and these besides, in turn, which brings all of them into the cache.
const WARMED_OUTBOXES: u64 = 0xffff;
/// Older jobs go first, and sorting is dated back by this. When it waits, outboxes grow, and
/// each is journaled whole whenever it is written.
const HEAD_START_MS: u64 = 1000;
pub(super) const RETRY_PAUSE_MS: u64 = 50;
/// A step on an index is forwarded, and may be lost on the way. Any other only waits for its keys.
const INDEX_TIMEOUT_MS: u32 = 1000;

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
    layout: Layout,
    state: Mutex<State>,
}

#[derive(Default)]
pub(super) struct State {
    tenure: Option<Tenure>,
    view: Arc<View>,
    /// That tenure's outboxes that have been written since they were sorted.
    written: u64,
    /// The outbox that the next round starts from.
    turn: u32,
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
    /// How many tenures are retired, if this worker is the *sweeper*: the oldest of those that
    /// serve the newest code. One that cannot load any runs no steps.
    fn retirements(&self) -> Option<usize> {
        let count = self.view.tenures_begun as usize - self.view.members.len();
        let sweeper = self.view.live().min_by_key(|member| Reverse(member.serving))?;
        (Some(sweeper.tenure) == self.tenure).then_some(count)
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

    /// What has happened here. None of it is among the engine's own counts.
    pub fn stats(&self) -> Stats {
        self.state().stats.clone()
    }

    /// Call it after each poll of the engine. Says whether to [wake](Host::wake) the host.
    pub fn observe(&self, engine: &mut Engine) -> bool {
        let (state, written) = (&mut *self.state(), engine.take_written_outboxes());
        let mut has_news = written != 0 && state.written == 0;
        if state.tenure != engine.tenure() || state.view.revision != engine.view().revision {
            state.written &= if state.tenure == engine.tenure() { u64::MAX } else { 0 };
            (state.tenure, state.view) = (engine.tenure(), Arc::clone(engine.view()));
            has_news = true;
        }
        state.written |= written;
        has_news
    }

    /// Empties this worker's outboxes, for ever.
    pub async fn deliver(&self, host: &impl Host) {
        loop {
            host.wait(None, || self.state().written != 0).await;
            self.flush(host).await;
        }
    }

    /// Empties them until they stay empty. What an ended tenure leaves is for the sweeper.
    pub async fn flush(&self, host: &impl Host) {
        let Some(tenure) = self.state().tenure else { return };
        let mut round = Round { tenure, outboxes: 0, linked: Vec::new(), is_retired: false };
        let mut written = 0;
        while self.state().tenure == Some(tenure) {
            let turn = {
                let mut state = self.state();
                written |= mem::take(&mut state.written);
                state.turn = (state.turn + WARMED_OUTBOXES.count_ones()) % OUTBOXES;
                state.turn
            };
            let in_turn = (0..OUTBOXES).map(|step| 1 << ((turn + step) % OUTBOXES));
            let chosen: u64 =
                in_turn.filter(|bit| written & bit != 0).take(SORTED_OUTBOXES_MAX).sum();
            round.outboxes = chosen | WARMED_OUTBOXES << turn;
            let is_done = self.sort_and_link(host, &mut round).await;
            written = written & !chosen | round.outboxes;
            if is_done && written == 0 {
                break;
            }
        }
    }

    /// Empties the outboxes of tenures as they are retired, for ever.
    pub async fn sweep(&self, host: &impl Host) {
        let mut swept = Some(0);
        loop {
            host.wait(None, || self.state().retirements().is_some_and(|it| Some(it) != swept))
                .await;
            let (retirements, view) = {
                let state = self.state();
                (state.retirements(), Arc::clone(&state.view))
            };
            // A retired tenure's journal is written back, so the record has whatever it wrote.
            let Some(registry) = self.read_record(host, registry_key()).await else {
                sleep(host, RETRY_PAUSE_MS).await;
                continue;
            };
            if let Some(registry) = registry {
                // It may have been the only one that was watching the timers.
                self.look_for_timers(host, 0);
                let tenures: Vec<Tenure> = decode(&registry);
                for tenure in tenures.into_iter().filter(|tenure| view.is_retired(*tenure)) {
                    let (outboxes, linked) = (u64::MAX, Vec::new());
                    let mut round = Round { tenure, outboxes, linked, is_retired: true };
                    while !self.sort_and_link(host, &mut round).await {
                        round.outboxes = u64::MAX;
                    }
                }
            }
            swept = retirements;
        }
    }

    /// About how many messages each queue has, if this worker is the sweeper and the store
    /// answers. It reads only the indexes' records, so it moves no lease and scans nothing.
    pub async fn backlog(&self, host: &impl Host) -> Option<Backlog> {
        self.state().retirements()?;
        let directory = self.read_record(host, directory_key()).await?;
        let mut backlog = Backlog::default();
        for queue in directory.map_or_else(Vec::<String>::new, |value| decode(&value)) {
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

    async fn read_record(&self, host: &impl Host, key: Key) -> Option<Option<Value>> {
        let request = Request::Records(self.layout.shard_of(&key), RecordRequest::Read(vec![key]));
        let Reply::Records(mut records) = host.call_store(request).await? else { return None };
        Some(records.pop()?.value)
    }

    /// Says whether there is nothing left to do.
    async fn sort_and_link(&self, host: &impl Host, round: &mut Round) -> bool {
        let Round { tenure, outboxes, is_retired, .. } = *round;
        let dated_ms = host.unix_ms().saturating_sub(HEAD_START_MS);
        let sort = Step::Sort { tenure, outboxes, linked: round.linked.clone(), is_retired };
        let Ok(Sorted { links, left, events, timers }) = step(host, sort, dated_ms).await else {
            sleep(host, RETRY_PAUSE_MS).await;
            return false;
        };
        self.state().stats.add(Counter::EventsQueued, events);
        self.state().stats.add(Counter::TimersQueued, timers);
        (round.outboxes, round.linked) = (left, Vec::new());
        if links.is_empty() {
            return left == 0;
        }
        let mut queues = BTreeMap::<String, Vec<(u64, Pointer)>>::new();
        for (sort, (queue, pointer)) in links {
            queues.entry(queue).or_default().push((sort, pointer));
        }
        let link = |(queue, chunks): (&String, &Vec<_>)| Step::Link {
            queue: queue.clone(),
            tenure,
            chunks: chunks.clone(),
        };
        let replies = steps::<()>(host, queues.iter().map(link).collect(), dated_ms).await;
        for ((queue, chunks), _) in queues.iter().zip(replies).filter(|(_, it)| it.is_ok()) {
            round.linked.extend(chunks.iter().map(|(_, pointer)| pointer.name));
            if let Some(due) = chunks.iter().map(|it| it.1.due).min().filter(|_| queue == TIMERS) {
                self.look_for_timers(host, due.unix_ms());
            }
        }
        sleep(host, if round.linked.is_empty() { RETRY_PAUSE_MS } else { SORT_PAUSE_MS }).await;
        false
    }
}

/// How far the emptying of one tenure's outboxes has got.
struct Round {
    tenure: Tenure,
    outboxes: u64,
    linked: Vec<Name>,
    is_retired: bool,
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
    let is_on_index =
        |step: &Step| matches!(step, Step::Link { .. } | Step::Relink { .. } | Step::Take { .. });
    let timeout_ms =
        if steps.iter().all(is_on_index) { INDEX_TIMEOUT_MS } else { TIMEOUT_MS_DEFAULT };
    let operations = steps.iter().map(|step| Operation::Queue(encode(step))).collect();
    let reply = |answer| match answer {
        Answer::Found(Some(reply)) => Ok(decode(&reply)),
        Answer::Refused(problem) | Answer::Unknown(problem) => Err(problem),
        _ => Err(Problem::new(Code::Unavailable, "a queue's step got an answer that does not fit")),
    };
    host.perform(operations, unix_ms, timeout_ms).await.into_iter().map(reply).collect()
}
