//! Turning batches into parts, whenever an executor can take one.
//!
//! Waking an executor costs as much as several workflows. So a few jobs wait for one that has
//! only just begun, rather than waking another.

use std::sync::Arc;

use super::executors::{Executor, Pace};
use super::graph::Graph;
use super::held::{Held, NO_EXECUTOR};
use super::job::{Job, Jobs};
use super::queue::{Queue, Target};
use super::runaways::{RUNAWAY_MS_MIN, Runaways};
use crate::archive::Timing;
use crate::config::Config;
use crate::context::Context;
use crate::execute::{Part, Run, RunEnd};
use crate::ids::JobId;
use crate::leases::{Leases, Stage};
use crate::stats::Counter;

/// Less work than this is not worth another executor,
const PART_MS_MIN: f32 = 1.0;
/// unless it is this share of a full batch,
const PARTS_PER_BATCH_MAX: usize = 8;
/// or the latest part has been out for this long. That is noticed by the next tick.
const PATIENCE_MS: u64 = 2;
/// A batch of slow workflows is smaller, since all that comes after it must wait.
const BATCH_MS_MAX: f32 = 5.0;
/// A part that runs on the engine's own thread is still in the core's cache when it comes back.
const SERIAL_JOBS_MAX: usize = 96;
/// With fewer jobs waiting than this, a chain is keeping up, and more parts would only cost more.
const FOLLOWING_JOBS_MIN: usize = 8;
/// A chain loses nothing by short parts. Its answers, and any job that shares a key with it, wait less.
const FOLLOWING_MS_MAX: f32 = 1.0;
/// Nothing runs while this much waits for the journal. A read's answer adds nothing to that.
const ANSWER_BYTES_MAX: usize = 128 << 20;

pub(crate) struct Scheduler {
    queue: Queue,
    /// The greatest start tag that has been dispatched.
    virtual_time: u64,
    /// Something has happened that may let a job run on an idle executor.
    has_news: bool,
    executors: Vec<Executor>,
    /// Whether they have threads of their own just now.
    pub is_parallel: bool,
    /// Until then, an executor is expected back at any moment.
    patient_until_ms: u64,
    pace: Pace,
    graph: Graph,
    runaways: Runaways,
    pub held: Held,
    /// Of the answers that wait for the journal.
    pub answer_bytes: usize,
    parts: Vec<Part>,
}

impl Scheduler {
    pub(crate) fn new(config: &Config) -> Self {
        let executors =
            (0..config.executors.min(NO_EXECUTOR)).map(|_| Executor::default()).collect();
        let (queue, pace, graph, runaways, parts) = Default::default();
        Self {
            queue,
            virtual_time: 0,
            has_news: false,
            executors,
            is_parallel: true,
            patient_until_ms: 0,
            pace,
            graph,
            runaways,
            held: Held::default(),
            answer_bytes: 0,
            parts,
        }
    }

    /// Adds a job that is ready, or one that reserves its keys while it gathers the rest.
    pub(crate) fn push(&mut self, id: JobId, job: &Job) {
        if job.reserves {
            self.queue.reconsider();
        }
        self.queue.push(id, job);
        self.has_news = true;
    }

    pub(crate) fn virtual_time(&self) -> u64 {
        self.virtual_time
    }

    /// How long a job would wait behind so many others, as far as they are ready.
    pub(crate) fn expected_delay_ms(&self, jobs: usize, now_ms: u64) -> f32 {
        jobs.min(self.queue.len()) as f32 * self.pace.run_ms(now_ms)
    }

    /// A rest or a reservation may have run out, or a job that was set aside have left.
    pub(crate) fn tick(&mut self, now_ms: u64) {
        self.runaways.forgive(now_ms);
        self.queue.reconsider();
        self.has_news = true;
    }

    pub(crate) fn drain_parts(&mut self) -> impl Iterator<Item = Part> {
        self.parts.drain(..)
    }

    /// A job that was ready, and turned out to have lost a key, or to need a stuck group.
    pub(crate) fn poll_preempted(&mut self) -> Option<JobId> {
        self.queue.preempted.pop()
    }

    /// Gives the executor's next results in order, with each run's share of the time that they took.
    /// Call it with what has come back, and then with `None` until there is no more.
    pub(crate) fn take_back(
        &mut self,
        cx: &mut Context,
        executor: usize,
        part: Option<Part>,
    ) -> Option<(Part, f32)> {
        let (part, took_ms) = self.executors[executor].take_back(part, cx.now_ms)?;
        if part.has_suspects {
            self.runaways.is_running = false;
        } else {
            self.pace.record(&part, took_ms, cx.now_ms);
        }
        for run in part.runs.iter().filter(|_| took_ms >= RUNAWAY_MS_MIN) {
            if run.has_passed_a_limit {
                cx.stats.count(Counter::Runaways);
                self.runaways.record(&run.submission, cx.now_ms);
            }
        }
        if self.queue.is_any_promised(part.cells.iter().map(|cell| cell.line)) {
            self.queue.reconsider();
        }
        (self.has_news, self.patient_until_ms) = (true, 0);
        let run_ms = took_ms as f32 / part.runs.len() as f32;
        Some((part, run_ms))
    }

    /// Whether its executor has no other part, before it or after it.
    pub(crate) fn is_alone(&self, part: &Part) -> bool {
        self.executors[part.executor].parts() == 1
    }

    fn idle(&self) -> impl Iterator<Item = usize> {
        (0..self.executors.len()).filter(|index| self.executors[*index].parts() == 0)
    }

    /// If parts run in turn, a second could not start sooner, and most jobs would be searched in vain.
    fn has_room(&self) -> bool {
        self.idle().count() >= if self.is_parallel { 1 } else { self.executors.len() }
    }

    /// Dispatches all that should run now.
    pub(crate) fn poll(&mut self, cx: &mut Context, leases: &mut Leases, jobs: &Jobs) {
        if cx.commit.journal.is_full()
            || cx.commit.is_overrun()
            || self.answer_bytes >= ANSWER_BYTES_MAX
        {
            return;
        }
        self.start_confirmed(cx);
        while self.has_news && self.queue.unexamined() > 0 && self.has_room() {
            if cx.now_ms < self.patient_until_ms && self.queue.unexamined() < self.part_jobs_min(cx)
            {
                break;
            }
            self.has_news = false;
            if self.runaways.have_turn(cx.now_ms) {
                self.start_batch(cx, leases, jobs, true);
            }
            if self.has_room() {
                self.start_batch(cx, leases, jobs, false);
            }
        }
        for index in 0..self.executors.len() {
            let executor = &self.executors[index];
            if self.is_parallel
                && executor.parts() == 1
                && executor.follow_at_jobs.is_some_and(|jobs| self.queue.len() >= jobs)
            {
                self.follow(cx, leases, jobs, index);
            }
        }
    }

    /// One may go behind another part, or chains on every executor would keep it waiting for ever.
    fn start_confirmed(&mut self, cx: &mut Context) {
        while !self.held.is_empty()
            && let Some(executor) =
                (0..self.executors.len()).min_by_key(|index| self.executors[*index].parts())
            && self.executors[executor].parts() < 2
            && let Some(part) = self.held.pop_confirmed()
        {
            self.give_out(cx, part, executor, false);
        }
    }

    fn part_jobs_min(&self, cx: &Context) -> usize {
        let jobs = (PART_MS_MIN / self.pace.run_ms(cx.now_ms)) as usize;
        jobs.min(cx.config.batch_jobs_max / PARTS_PER_BATCH_MAX).max(1)
    }

    fn jobs_within(&self, time_ms: f32, cx: &Context) -> usize {
        let jobs = (time_ms / self.pace.run_ms(cx.now_ms)) as usize;
        jobs.max(2 * FOLLOWING_JOBS_MIN).min(cx.config.batch_jobs_max)
    }

    fn start_batch(
        &mut self,
        cx: &mut Context,
        leases: &mut Leases,
        jobs: &Jobs,
        of_suspects: bool,
    ) {
        let is_eligible = |job| self.runaways.is_suspect(&jobs[job].task.submission) == of_suspects;
        let jobs_max = self.jobs_within(BATCH_MS_MAX, cx);
        let jobs_max = if self.is_parallel { jobs_max } else { jobs_max.min(match crate::lab(2) { 0 => SERIAL_JOBS_MAX, it => it as usize }) };
        let mut batch =
            self.queue.choose(leases, Target::IdleExecutors, jobs_max, is_eligible, cx.now_ms);
        self.drop_stuck(cx, jobs, &mut batch);
        if batch.is_empty() {
            return;
        }
        match batch.iter().position(|job| jobs[*job].is_bulk()) {
            Some(0) => return self.hold_bulk(cx, leases, jobs, batch),
            // Those before it go first, or one hold after another could keep their keys for ever.
            Some(first) => {
                batch.drain(first..).for_each(|job| self.queue.push(job, &jobs[job]));
                self.has_news = true;
            }
            None => {}
        }
        self.has_news |= batch.len() == jobs_max;
        let parts_max = if of_suspects || !self.is_parallel { 1 } else { self.idle().count() };
        let parts_max = parts_max.min(batch.len() / self.part_jobs_min(cx));
        for part in self.split(leases, batch, parts_max) {
            let executor = self.idle().next().expect("there is an executor for each part");
            self.dispatch(cx, leases, jobs, &part, executor, of_suspects);
        }
    }

    /// Sends back those that would add to a stuck group's large backlog. Routing turns them away.
    fn drop_stuck(&mut self, cx: &Context, jobs: &Jobs, batch: &mut Vec<JobId>) {
        if cx.commit.is_overrun_for_stuck_shards() {
            for job in batch.extract_if(.., |job| cx.needs_stuck_group(&jobs[*job].task)) {
                self.queue.preempted.push(job);
                self.has_news = true;
            }
        }
    }

    /// Those that share a key are held together. The other jobs are chosen again, after them.
    fn hold_bulk(&mut self, cx: &mut Context, leases: &mut Leases, jobs: &Jobs, batch: Vec<JobId>) {
        let (bulk, others): (Vec<_>, _) = batch.into_iter().partition(|job| jobs[*job].is_bulk());
        others.into_iter().for_each(|job| self.queue.push(job, &jobs[job]));
        self.has_news = true;
        for group in self.split(leases, bulk, usize::MAX) {
            let part = self.check_out(cx, leases, jobs, &group, NO_EXECUTOR);
            self.held.push(part);
        }
    }

    /// Queues a second part behind an executor's first, if enough jobs wait for its keys.
    fn follow(&mut self, cx: &mut Context, leases: &mut Leases, jobs: &Jobs, executor: usize) {
        let has_idle = self.idle().next().is_some();
        // With a chain on every executor, other work would never run.
        let others_before_ms = (!has_idle).then(|| cx.now_ms.saturating_sub(PATIENCE_MS));
        let is_eligible =
            |job| !jobs[job].reserves && !self.runaways.is_suspect(&jobs[job].task.submission);
        self.queue.reconsider();
        let (target, waiting) =
            (Target::Following { executor, others_before_ms }, self.queue.len());
        let jobs_max = self.jobs_within(FOLLOWING_MS_MAX, cx);
        let mut batch = self.queue.choose(leases, target, jobs_max, is_eligible, cx.now_ms);
        self.drop_stuck(cx, jobs, &mut batch);
        // Its keys must come back before they can be held for it, so the chain ends here.
        if batch.iter().any(|job| jobs[*job].is_bulk()) {
            batch.into_iter().for_each(|job| self.queue.push(job, &jobs[job]));
            (self.has_news, self.executors[executor].follow_at_jobs) = (true, None);
            return;
        }
        // Two chains that happen to share an executor part ways, if there is another for one of them.
        let is_worth_two = has_idle && batch.len() == jobs_max;
        let mut parts = self.split(leases, batch, 1 + usize::from(is_worth_two)).into_iter();
        let part = parts.next().unwrap_or_default();
        parts.flatten().for_each(|job| self.queue.push(job, &jobs[job]));
        self.has_news = true;
        if part.is_empty() {
            self.executors[executor].follow_at_jobs = Some(2 * waiting);
        } else {
            cx.stats.count(Counter::PartsPipelined);
            self.dispatch(cx, leases, jobs, &part, executor, false);
        }
    }

    /// The largest group comes first. Only a batch that is worth several executors pays for a graph.
    fn split(&mut self, leases: &Leases, batch: Vec<JobId>, parts_max: usize) -> Vec<Vec<JobId>> {
        if parts_max <= 1 {
            return vec![batch];
        }
        for job in &batch {
            self.graph.add(leases.keys_of(*job).filter(|key| key.is_writable).map(|key| key.line));
        }
        let jobs_of = |part: Vec<usize>| part.into_iter().map(|node| batch[node]).collect();
        self.graph.split(parts_max).into_iter().map(jobs_of).collect()
    }

    fn dispatch(
        &mut self,
        cx: &mut Context,
        leases: &mut Leases,
        jobs: &Jobs,
        batch: &[JobId],
        executor: usize,
        has_suspects: bool,
    ) {
        let part = Part { has_suspects, ..self.check_out(cx, leases, jobs, batch, executor) };
        // Those that miss rely on nothing running between them and their next try.
        let keeps_order = part.runs.iter().any(|run| run.reserves)
            || part.cells.iter().any(|cell| cell.sequence_hint.is_some());
        self.give_out(cx, part, executor, !has_suspects && !keeps_order);
    }

    fn give_out(&mut self, cx: &mut Context, part: Part, executor: usize, may_be_followed: bool) {
        let state = &mut self.executors[executor];
        state.dispatched += 1;
        state.follow_at_jobs = may_be_followed.then_some(FOLLOWING_JOBS_MIN);
        if part.has_suspects {
            self.runaways.is_running = true;
        } else {
            self.patient_until_ms = cx.now_ms + PATIENCE_MS;
        }
        cx.stats.count(Counter::Parts);
        let (number, carry) = (state.dispatched, Some(Arc::clone(&state.carry)));
        let timing = cx.commit.journal.recorder.begin_part(cx.now_ms);
        self.parts.push(Part {
            executor,
            number,
            carry,
            timing,
            began_ms: cx.now_ms,
            began_us: cx.clock_us,
            ..part
        });
    }

    /// This is the moment at which the jobs take effect, if their append turns out to be durable.
    fn check_out(
        &mut self,
        cx: &mut Context,
        leases: &mut Leases,
        jobs: &Jobs,
        batch: &[JobId],
        executor: usize,
    ) -> Part {
        let keys: usize = batch.iter().map(|job| leases.key_count(*job)).sum();
        let (mut cells, mut cell_indexes) = (Vec::with_capacity(keys), Vec::with_capacity(keys));
        let mut runs = Vec::with_capacity(batch.len());
        let has_executor = executor != NO_EXECUTOR;
        let outbox =
            has_executor.then(|| leases.check_out_outbox(cx, executor, &mut cells)).flatten();
        for &id in batch {
            let Some(Stage::Ready { since_ms, .. }) = leases.stage(id) else {
                unreachable!("only a ready job is dispatched, and only once");
            };
            cx.placement.loads.record_run(cx.now_ms - since_ms);
            let (job, first) = (&jobs[id], cell_indexes.len());
            self.virtual_time = self.virtual_time.max(job.tag.unwrap_or_default());
            leases.check_out(cx, id, executor, &mut cells, &mut cell_indexes);
            cell_indexes.extend(outbox);
            let own_cells = cell_indexes[first..].iter().map(|index| &cells[*index]);
            runs.push(Run {
                job: id,
                submission: Arc::clone(&job.task.submission),
                cells: first..cell_indexes.len(),
                reserves: job.reserves,
                speculates: !job.task.discovered.is_empty() && !job.reserves,
                escrow_owner: own_cells
                    .filter(|cell| cell.is_contended)
                    .find_map(|cell| leases.escrow_owner(cx, cell, job.task.entry)),
                age_ms: (cx.now_ms - job.arrived_ms) as u32,
                has_read_time: cx.config.has_exact_clock || cx.time_readings.covers(job.arrival),
                end: RunEnd::NotStarted,
                has_passed_a_limit: false,
            });
        }
        let parts_max = self.executors.len() * if self.is_parallel { 2 } else { 1 };
        let share_bytes = cx.commit.journal.room_bytes().div_ceil(parts_max);
        let snapshot = cx.snapshots.begin_part();
        cx.cutoffs.follow(snapshot, cx.now_ms);
        Part {
            tenure: cx.tenure,
            executor,
            number: 0,
            carry: None,
            began_ms: cx.now_ms,
            began_us: cx.clock_us,
            has_suspects: false,
            is_inline: !self.is_parallel,
            timing: Timing::Unstarted,
            snapshot,
            keeps_before_images: !cx.view.has_snapshot_ended(snapshot),
            uses_portions: cx.config.split_runs_per_second_min.is_some(),
            deployment: cx.deployments.begin_part(),
            cutoff: cx.cutoffs.barrier.begin_part(),
            cutoff_age_ms: cx.cutoffs.age_ms(cx.now_ms),
            view: Arc::clone(&cx.view),
            outage: Arc::clone(cx.outage()),
            runs,
            cells,
            cell_indexes,
            journaled_bytes: 0,
            journaled_bytes_max: share_bytes.min(cx.config.entry_bytes_max),
        }
    }
}
