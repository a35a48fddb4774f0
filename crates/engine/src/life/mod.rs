//! Everything that belongs to one tenure, and ends with it.
//!
//! The modules follow a workflow's path: [`admit`], [`route`], perhaps a [`line`](mod@line),
//! [`gather`], [`schedule`] and [`commit`]. Beside it runs a key's: [`acquire`],
//! [`hand_off`], [`share`] and [`evict`]. Workflows that fight over keys [`rally`]
//! at one worker, and a [`backlog`] keeps its key. A [`cut`] divides the workflows into those
//! before a backup and those after.
//!
//! An event never moves a key by itself. It changes some state and *stirs* the
//! key. Afterwards each stirred key is *tended*, which looks at how things stand,
//! and does what they call for. So tending twice is harmless, and a timer
//! needs no purpose.

mod acquire;
mod admit;
mod backlog;
mod claims;
mod commit;
mod cut;
mod evict;
mod gather;
mod hand_off;
mod line;
mod peers;
mod portions;
mod rally;
mod route;
mod runaways;
mod schedule;
mod share;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::request::Code;
use leaseflow_protocol::roster::{Stall, View};
use leaseflow_protocol::store::{Layout, Reply, Request, Sequence, Unavailable};
use slotmap::SlotMap;

pub(crate) use self::acquire::Acquisition;
use self::claims::Claims;
use self::commit::Waiter;
use self::cut::Cuts;
pub(crate) use self::hand_off::QueuedAsk;
use self::line::Lines;
pub(crate) use self::line::Turn;
use self::peers::Peers;
use self::runaways::Runaways;
use self::schedule::Pace;
pub(crate) use self::share::Recall;
use crate::action::{OwnPurpose, Purpose};
use crate::cache::{Cache, Lease, Slot};
use crate::engine::TICK_MS;
use crate::graph::Graph;
use crate::job::{Job, JobId};
use crate::journal::Journal;
use crate::lanes::Lanes;
use crate::placement::Placement;
use crate::submission::Priority;
use crate::write_back::WriteBack;
use crate::{Action, Call, Config, Gauges, HotKey, Stats};

pub(crate) struct Life {
    tenure: Tenure,
    config: Config,
    layout: Layout,
    view: Arc<View>,
    now_ms: u64,
    ticked_ms: u64,
    /// When a call to the store last got no reply.
    failed_ms: u64,
    sealed: bool,

    jobs: SlotMap<JobId, Job>,
    job_bytes: usize,
    lanes: Lanes,
    lines: Lines,
    /// The priority of the youngest job so far.
    youngest: Priority,
    /// The ready jobs, and those that reserve their keys, oldest first.
    queue: BTreeSet<(Priority, JobId)>,
    queue_changed: bool,
    looks_far: bool,
    /// How many jobs have become ready so far.
    turns: u64,
    graph: Graph,
    parts_running: usize,
    idle_executors: Vec<usize>,
    pace: Pace,
    runaways: Runaways,
    cuts: Cuts,

    cache: Cache,
    stirred: VecDeque<Slot>,
    timers: BinaryHeap<Reverse<(u64, Slot)>>,
    /// Keys that were given away, to be forgotten once that is written back.
    departed: VecDeque<(Sequence, Slot)>,
    attempts: u64,
    claims: Claims,
    placement: Placement,

    journal: Journal<Waiter>,
    write_back: WriteBack,
    peers: Peers,
    actions: Vec<Action>,
    stats: Stats,
}

impl Life {
    pub(crate) fn new(
        tenure: Tenure,
        config: Config,
        layout: Layout,
        now_ms: u64,
        is_rejoining: bool,
    ) -> Self {
        Self {
            tenure,
            view: Arc::default(),
            now_ms,
            ticked_ms: now_ms,
            failed_ms: 0,
            sealed: false,
            jobs: SlotMap::with_key(),
            job_bytes: 0,
            lanes: Lanes::new(&config),
            lines: Lines::default(),
            youngest: Priority::default(),
            queue: BTreeSet::new(),
            queue_changed: false,
            looks_far: false,
            turns: 0,
            graph: Graph::default(),
            parts_running: 0,
            idle_executors: (0..config.executors).rev().collect(),
            pace: Pace::default(),
            runaways: Runaways::default(),
            cuts: Cuts::default(),
            cache: Cache::new(tenure),
            stirred: VecDeque::new(),
            timers: BinaryHeap::new(),
            departed: VecDeque::new(),
            attempts: 0,
            claims: Claims::default(),
            placement: Placement::new(tenure, &config, now_ms),
            journal: Journal::new(),
            write_back: WriteBack::default(),
            peers: Peers::new(is_rejoining),
            actions: Vec::new(),
            stats: Stats::default(),
            config,
            layout,
        }
    }

    pub(crate) fn tenure(&self) -> Tenure {
        self.tenure
    }

    pub(crate) fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    pub(crate) fn is_fenced(&self) -> bool {
        self.sealed || self.view.has_ended(self.tenure)
    }

    pub(crate) fn stall(&self) -> Option<Stall> {
        let since_ms = self.journal.stalled_since_ms()?;
        let stall = if self.failed_ms > since_ms { Stall::Failing } else { Stall::Waiting };
        (self.now_ms > since_ms + u64::from(self.config.profile.lease_timeout_ms) / 4)
            .then_some(stall)
    }

    pub(crate) fn stats(&self) -> &Stats {
        &self.stats
    }

    pub(crate) fn gauges(&self) -> Gauges {
        Gauges {
            jobs: self.jobs.len(),
            cached_keys: self.cache.len(),
            cached_bytes: self.cache.resident_bytes(),
            journal_bytes: self.journal.undurable_bytes() + self.write_back.backlog_bytes(),
        }
    }

    pub(crate) fn hot_keys(&self) -> impl Iterator<Item = HotKey> {
        self.placement.hot_keys(self.now_ms)
    }

    pub(crate) fn handle_view(&mut self, view: Arc<View>) {
        self.view = view;
        self.review_cut();
        self.review_peers();
        // Every key that waits for another worker has a timer, and that worker may have ended.
        let waiting: Vec<Slot> = self.timers.iter().map(|Reverse((_, slot))| *slot).collect();
        waiting.into_iter().for_each(|slot| self.stir_if_present(slot));
    }

    pub(crate) fn handle_store(&mut self, purpose: OwnPurpose, reply: Result<Reply, Unavailable>) {
        if reply.is_err() {
            self.failed_ms = self.now_ms;
        }
        match purpose {
            OwnPurpose::Append(append) => self.handle_appended(append, reply),
            OwnPurpose::Claim(shard, number) => self.handle_claimed(shard, number, reply),
            OwnPurpose::WriteBack(errand) => {
                self.write_back.handle(errand, reply == Ok(Reply::Done), self.now_ms);
            }
        }
    }

    pub(crate) fn poll(&mut self, actions: &mut Vec<Action>) {
        if self.now_ms / TICK_MS > self.ticked_ms / TICK_MS {
            self.tick();
        }
        self.evict_while_full();
        loop {
            self.advance_lines();
            self.tend_stirred();
            self.schedule();
            if self.stirred.is_empty() {
                break;
            }
        }
        self.send_claims();
        self.send_appends();
        self.send_write_backs();
        actions.append(&mut self.actions);
    }

    fn tick(&mut self) {
        while let Some(&Reverse((wake_ms, slot))) = self.timers.peek()
            && wake_ms <= self.now_ms
        {
            self.timers.pop();
            self.stir_if_present(slot);
        }
        self.review_jobs();
        self.lanes.sweep(self.now_ms);
        self.review_placement();
        self.ping();
        // These can wait, and would keep new work turned away.
        if !self.journal.is_congested(&self.config) {
            self.evict_idle(self.now_ms - self.ticked_ms);
            self.evict_orphans();
        }
        self.runaways.forgive(self.now_ms);
        // A rest or a reservation may have run out.
        (self.queue_changed, self.looks_far) = (true, true);
        self.ticked_ms = self.now_ms;
    }

    /// Answers every job, and gives up the counts. Whatever was appended or
    /// forwarded may have committed (rule 12).
    pub(crate) fn end(mut self, actions: &mut Vec<Action>) -> Stats {
        for job in self.jobs.keys().collect::<Vec<_>>() {
            self.give_up(job, Code::Unavailable, "the worker lost its tenure; try again");
        }
        actions.append(&mut self.actions);
        self.stats
    }

    fn call_store(&mut self, purpose: OwnPurpose, request: Request) {
        self.actions.push(Action::Store(Call(Purpose::Own(self.tenure, purpose)), request));
    }

    /// Has the key tended before the next event, or in this poll.
    fn stir(&mut self, slot: Slot) {
        let activity = self.cache[slot].activity_mut();
        if !activity.stirred {
            activity.stirred = true;
            self.stirred.push_back(slot);
        }
    }

    /// For a slot that may have been emptied, or filled with another key, since it was noted.
    fn stir_if_present(&mut self, slot: Slot) {
        if self.cache.get(slot).is_some_and(|entry| entry.activity().is_some()) {
            self.stir(slot);
        }
    }

    fn stir_at(&mut self, wake_ms: u64, slot: Slot) {
        let next_ms = &mut self.cache[slot].activity_mut().wake_ms;
        if next_ms.is_none_or(|next_ms| next_ms <= self.now_ms || wake_ms < next_ms) {
            *next_ms = Some(wake_ms);
            self.timers.push(Reverse((wake_ms, slot)));
        }
    }

    pub(crate) fn tend_stirred(&mut self) {
        while let Some(slot) = self.stirred.pop_front() {
            self.tend(slot);
        }
    }

    fn tend(&mut self, slot: Slot) {
        self.cache[slot].activity_mut().stirred = false;
        if self.cache[slot].lease() == Lease::Held {
            self.tend_recall(slot);
            self.serve_asks(slot);
        } else {
            self.redirect_asks(slot);
            self.tend_acquisition(slot);
        }
        self.forget_if_done(slot);
    }
}
