//! What one worker's loops share.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use leaseflow_protocol::membership::View;
use leaseflow_protocol::store::{Groups, Layout, RecordRequest, Reply, Request};
use leaseflow_protocol::{Key, Tenure, Value};

use super::backlog::Recent;
use super::batch_size::BatchSize;
use super::clock::Clock;
use super::host::Host;
use crate::engine::Engine;
use crate::health::Outage;
use crate::layers::queues::chunks::ByChunk;
use crate::layers::queues::sites::Site;
use crate::stats::Stats;

/// One worker's part in events and timers. Nothing here needs to outlast its process.
pub struct Queues {
    pub(super) layout: Layout,
    pub(super) clock: Clock,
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
    /// When to look for timers that are due, by the steady clock. While there are any, some worker
    /// has such a time.
    pub timers_due_ms: Option<u64>,
    pub batch_size: BatchSize,
    /// Timers that have run out of time, and wait for a longer try. The oldest is first.
    pub late: VecDeque<Late>,
    /// When a timer that cannot run was last logged.
    pub warned_ms: u64,
    /// How late the latest of its timers was, when it was tried.
    pub timers_late_ms: Recent<u64>,
    /// Why the deployed code cannot run a timer that is due.
    pub stuck_timer: Recent<String>,
    /// The queues whose backlogs are reported, once the directory has no room for all.
    pub worst_queues: Recent<Vec<String>>,
    /// How long the last events took to lease.
    pub leasing_ms: u64,
    pub stats: Stats,
}

/// Timers of one batch that ran out of time.
pub(super) struct Late {
    pub places: ByChunk,
    /// When they were due by.
    pub now_ms: u64,
    pub lease_end_ms: u64,
    /// For their next try.
    pub timeout_ms: u32,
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
        Self { layout, clock: Clock::default(), state: Mutex::default() }
    }

    /// Keeps what an earlier incarnation's loops knew and a store that restarted may not: the time,
    /// and how far the clock of events' leases had got.
    pub fn inherit(&self, earlier: &Self) {
        self.clock.inherit(&earlier.clock);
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
            self.clock.follow(state.tenure, state.view.version);
            has_news = true;
        }
        if state.outage.as_ref().map(Arc::as_ptr) != engine.outage().map(Arc::as_ptr) {
            state.outage = engine.outage().cloned();
        }
        state.written |= written;
        has_news
    }

    pub(super) async fn read_record(&self, host: &impl Host, key: Key) -> Option<Option<Value>> {
        let request = Request::Records(self.layout.shard_of(&key), RecordRequest::Read(vec![key]));
        let Reply::Records(mut records) = host.call_store(request).await? else { return None };
        Some(records.pop()?.value)
    }
}
