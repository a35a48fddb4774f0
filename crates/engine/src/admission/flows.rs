//! The flows, their queues, and the window that they share.

use std::collections::VecDeque;
use std::mem;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::advice::ArgumentHash;
use slab::Slab;

use super::codel::{BACKLOG_JOBS_MAX, Codel, INTERVAL_MS};
use super::quotas::{
    Classifier, KEY_IS_FULL, MEMORY_IS_FULL, Quota, Quotas, TOO_SLOW, WORKER_IS_FULL,
};
use super::values::{Account, Charge, Values};
use super::window::Window;
use crate::config::Config;
use crate::ids::{JobId, Map};
use crate::leases::Fetch;

/// Beyond this many, a key's jobs join their workflow's flow, and workflows share one.
const FLOWS_MAX: usize = 256;
/// A workflow's quota would refuse its hot keys' requests too, though their flows have room. So it
/// has one only once this many in a row had no such key.
const UNMIXED_ARRIVALS_MIN: usize = 32;

/// Each is a hash of the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum FlowName {
    Key(u64),
    Workflow(u64),
}

/// A request that asks to be admitted.
pub(crate) struct Arrival {
    pub hottest: Option<u64>,
    pub workflow: u64,
    /// The worker that its client sent it to.
    pub entry: Tenure,
    pub bytes: usize,
    pub timeout_ms: u32,
}

/// How one job is counted.
#[derive(Debug)]
pub(crate) struct Seat {
    flow: usize,
    entry: Tenure,
    bytes: usize,
    charge: Charge,
    admitted_ms: u64,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// Queued here, or forwarded. It counts against its flow's limit.
    Waiting,
    /// It counts against that, and the window too.
    Started,
    /// It waits for a slow shard or worker, so only its bytes count, and it shuts nobody out.
    Excused,
    /// It has run, and waits for the journal. It counts against the window alone.
    Committing,
    /// Its answer is known.
    Finished,
}

struct Flow {
    name: FlowName,
    codel: Codel,
    /// Some may have ended while they waited.
    queue: VecDeque<JobId>,
    /// It is on the list of those that take turns.
    is_listed: bool,
    /// Those that count against its limit, and how many of them entered at each other worker.
    jobs: usize,
    forwarded_by: Map<Tenure, usize>,
    started: usize,
    committing: usize,
    bytes: usize,
    account: Account,
    is_idle: bool,
    /// The least start tag that its next job may have.
    next_tag: u64,
    /// How to tell its requests before they are parsed, once one has been refused.
    classifier: Option<Classifier>,
    /// Since then, how many in a row have entered here with none of another flow's that it also fits.
    unmixed_arrivals: usize,
}

impl Flow {
    fn reason(&self) -> &'static str {
        if matches!(self.name, FlowName::Key(_)) { KEY_IS_FULL } else { WORKER_IS_FULL }
    }

    /// Each entry worker may have its share even of a full flow, or the holder's own clients
    /// would win every race. `None` is for them.
    fn room_for(&self, entry: Option<Tenure>) -> usize {
        let Some(limit) = self.codel.limit() else { return usize::MAX };
        let local_jobs = self.jobs - self.forwarded_by.values().sum::<usize>();
        let own_jobs =
            entry.map_or(local_jobs, |entry| self.forwarded_by.get(&entry).copied().unwrap_or(0));
        let entries = self.forwarded_by.len() + usize::from(local_jobs > 0 || entry.is_none());
        let share = limit.div_ceil(entries.max(1));
        limit.saturating_sub(self.jobs).max(share.saturating_sub(own_jobs))
    }
}

pub(crate) struct Admission {
    tenure: Tenure,
    pub window: Window,
    pub values: Values,
    bytes_max: usize,
    delay_target_ms: f32,
    limit_min: usize,
    flows: Slab<Flow>,
    by_name: Map<FlowName, usize>,
    /// The flows with jobs in their queues, in the order of their turns.
    turns: VecDeque<usize>,
    /// The flows that have a classifier.
    flooded: Vec<usize>,
    started: usize,
    committing: usize,
    bytes: usize,
    reviewed_ms: u64,
}

impl Admission {
    pub(crate) fn new(tenure: Tenure, config: &Config) -> Self {
        Self {
            tenure,
            window: Window::new(config),
            values: Values::new(config.fetched_bytes_max),
            bytes_max: config.job_bytes_max,
            delay_target_ms: config.delay_target_ms as f32,
            limit_min: config.flow_jobs_min.max(1),
            flows: Slab::new(),
            by_name: Map::default(),
            turns: VecDeque::new(),
            flooded: Vec::new(),
            started: 0,
            committing: 0,
            bytes: 0,
            reviewed_ms: 0,
        }
    }

    /// Gives the request a seat, or the reason why not. `run_delay_ms` says how long so many jobs
    /// would wait for the executors, and `argument_hash` how to tell others with the same hottest
    /// key.
    pub(crate) fn admit(
        &mut self,
        arrival: &Arrival,
        run_delay_ms: impl FnOnce(usize) -> f32,
        argument_hash: impl FnOnce() -> Option<ArgumentHash>,
        now_ms: u64,
    ) -> Result<Seat, &'static str> {
        let Arrival { entry, bytes, timeout_ms, .. } = *arrival;
        let index = self.flow_of(arrival, now_ms);
        if !self.flooded.is_empty() && entry == self.tenure {
            self.count_arrival(index, arrival.workflow);
        }
        let flow = &mut self.flows[index];
        flow.is_idle = false;
        if flow.bytes >= self.bytes_max.saturating_sub(self.bytes)
            || flow.jobs + flow.committing >= BACKLOG_JOBS_MAX
        {
            return Err(MEMORY_IS_FULL);
        }
        if flow.room_for(Some(entry).filter(|entry| *entry != self.tenure)) == 0 {
            let is_key = matches!(flow.name, FlowName::Key(_));
            if flow.classifier.is_none() {
                flow.classifier = if is_key {
                    argument_hash().map(Classifier::ArgumentHash)
                } else {
                    Some(Classifier::Workflow(arrival.workflow))
                };
                flow.unmixed_arrivals = 0;
                self.flooded.extend(flow.classifier.map(|_| index));
            }
            return Err(flow.reason());
        }
        // Half of a request's time is left for what cannot be foreseen.
        if flow.codel.expected_delay_ms(flow.jobs).max(run_delay_ms(flow.jobs))
            > timeout_ms as f32 / 2.0
        {
            return Err(TOO_SLOW);
        }
        flow.bytes += bytes;
        self.bytes += bytes;
        let mut seat = Seat {
            flow: index,
            entry,
            bytes,
            charge: Charge::default(),
            admitted_ms: now_ms,
            state: State::Excused,
        };
        self.set_state(&mut seat, State::Waiting);
        Ok(seat)
    }

    /// Notes which flow a request is of, if only its workflow's quota could have stopped it.
    fn count_arrival(&mut self, index: usize, workflow: u64) {
        let Some(&workflows) = self.by_name.get(&FlowName::Workflow(workflow)) else { return };
        if index == workflows {
            self.flows[index].unmixed_arrivals += 1;
        } else if self.flows[index].classifier.is_none() {
            self.flows[workflows].unmixed_arrivals = 0;
        }
    }

    fn flow_of(&mut self, arrival: &Arrival, now_ms: u64) -> usize {
        let names = arrival.hottest.map(FlowName::Key).into_iter();
        for name in names.chain([FlowName::Workflow(arrival.workflow), FlowName::Workflow(0)]) {
            if let Some(index) = self.by_name.get(&name) {
                return *index;
            }
            // Some are kept for workflows, so that keys cannot crowd them out.
            let flows_max = match name {
                FlowName::Key(_) => FLOWS_MAX,
                FlowName::Workflow(0) => usize::MAX,
                FlowName::Workflow(_) => 2 * FLOWS_MAX,
            };
            if self.flows.len() < flows_max {
                let index = self.flows.insert(Flow {
                    name,
                    codel: Codel::new(now_ms),
                    queue: VecDeque::new(),
                    is_listed: false,
                    jobs: 0,
                    forwarded_by: Map::default(),
                    started: 0,
                    committing: 0,
                    bytes: 0,
                    account: Account::default(),
                    is_idle: false,
                    next_tag: 0,
                    classifier: None,
                    unmixed_arrivals: 0,
                });
                self.by_name.insert(name, index);
                return index;
            }
        }
        unreachable!("there is always room for the shared flow")
    }

    /// Moves a job to the seat that it has been given in another flow. To the old one it has ended,
    /// or a flow that all jobs only pass through would keep its limit for ever.
    pub(crate) fn transfer(&mut self, seat: &mut Seat, new: Seat, service_ms: f32, now_ms: u64) {
        self.finish(seat, service_ms, now_ms);
        let admitted_ms = seat.admitted_ms;
        self.remove(&mut mem::replace(seat, Seat { admitted_ms, ..new }));
    }

    fn set_state(&mut self, seat: &mut Seat, state: State) {
        let old = mem::replace(&mut seat.state, state);
        if old == state {
            return;
        }
        assert_ne!(old, State::Finished, "a job that is over is not counted again");
        let flow = &mut self.flows[seat.flow];
        let started = |state| usize::from(state == State::Started);
        flow.started = flow.started + started(state) - started(old);
        self.started = self.started + started(state) - started(old);
        let counted = |state| usize::from(matches!(state, State::Waiting | State::Started));
        flow.jobs = flow.jobs + counted(state) - counted(old);
        let committing = |state| usize::from(state == State::Committing);
        flow.committing = flow.committing + committing(state) - committing(old);
        self.committing = self.committing + committing(state) - committing(old);
        flow.codel.record_length(flow.jobs);
        if seat.entry != self.tenure && counted(state) != counted(old) {
            let jobs = flow.forwarded_by.entry(seat.entry).or_default();
            *jobs = *jobs + counted(state) - counted(old);
        }
    }

    fn has_room_in_window(&self, flow: &Flow) -> bool {
        flow.started < self.window.flow_jobs_max(self.started, self.committing)
            && self.values.has_room(&flow.account, &Charge::default())
    }

    /// Whether a job that has started may go on to gather more.
    pub(crate) fn has_room_for_values(&self, seat: &Seat) -> bool {
        self.values.has_room(&self.flows[seat.flow].account, &seat.charge)
    }

    /// Whether others of a job's flow wait for memory that it has, or will soon be refused for it.
    pub(crate) fn is_in_the_way(&self, seat: &Seat) -> bool {
        let flow = &self.flows[seat.flow];
        2 * flow.bytes >= self.bytes_max.saturating_sub(self.bytes)
            || flow.is_listed && self.values.is_in_the_way(&flow.account, &seat.charge)
    }

    /// Notes how far a job has got with its keys.
    pub(crate) fn record_fetch(&mut self, seat: &mut Seat, fetch: Fetch, is_late: bool) {
        let bytes = self.flows[seat.flow].account.expect(fetch, is_late);
        self.charge(seat, bytes);
    }

    /// Notes that a job now keeps so much in memory, besides its request.
    pub(crate) fn charge(&mut self, seat: &mut Seat, bytes: usize) {
        self.values.recharge(&mut self.flows[seat.flow].account, &mut seat.charge, bytes);
    }

    /// Takes a job's charge off its flow until it is next charged, unless too many are stranded.
    pub(crate) fn try_strand(&mut self, seat: &mut Seat) -> bool {
        self.values.strand(&mut self.flows[seat.flow].account, &mut seat.charge)
    }

    /// Whether a new job may start at once. If not, it is queued until [`Self::poll`] gives it.
    pub(crate) fn try_start(&mut self, id: JobId, seat: &Seat, is_store_behind: bool) -> bool {
        let flow = &self.flows[seat.flow];
        if !is_store_behind && !flow.is_listed && self.has_room_in_window(flow) {
            return true;
        }
        let flow = &mut self.flows[seat.flow];
        flow.queue.push_back(id);
        if !mem::replace(&mut flow.is_listed, true) {
            self.turns.push_back(seat.flow);
        }
        false
    }

    /// The next queued job that may start. It may have ended meanwhile.
    pub(crate) fn poll(&mut self) -> Option<JobId> {
        for _ in 0..self.turns.len() {
            let index = self.turns.pop_front()?;
            let has_room = self.has_room_in_window(&self.flows[index]);
            let flow = &mut self.flows[index];
            let next = flow.queue.pop_front_if(|_| has_room);
            flow.is_listed = !flow.queue.is_empty();
            self.turns.extend(flow.is_listed.then_some(index));
            if next.is_some() {
                return next;
            }
        }
        None
    }

    /// Notes that a job has begun a round of gathering.
    pub(crate) fn start(&mut self, seat: &mut Seat) {
        self.flows[seat.flow].codel.record_start();
        self.set_state(seat, State::Started);
    }

    /// A job's start tag: after the rest of its flow, and no earlier than what is running now.
    pub(crate) fn tag(&mut self, seat: &Seat, virtual_time: u64) -> u64 {
        let flow = &mut self.flows[seat.flow];
        let tag = flow.next_tag.max(virtual_time);
        flow.next_tag = tag + 1;
        tag
    }

    /// Whether work that runs here is being limited, or has to queue. A worker that waits for the
    /// store runs little, and would otherwise seem to have room for others' hot keys.
    pub(crate) fn is_full(&self) -> bool {
        !self.turns.is_empty() || self.flooded.iter().any(|index| self.flows[*index].started > 0)
    }

    /// Notes that a job is queued, or has been forwarded.
    pub(crate) fn wait(&mut self, seat: &mut Seat) {
        self.set_state(seat, State::Waiting);
    }

    /// Notes that a job's keys are slow to come.
    pub(crate) fn excuse(&mut self, seat: &mut Seat) {
        self.set_state(seat, State::Excused);
    }

    /// Notes that a job has run, and would have taken `service_ms` with no other in its way.
    pub(crate) fn finish(&mut self, seat: &mut Seat, service_ms: f32, now_ms: u64) {
        let latency_ms = (now_ms - seat.admitted_ms) as f32;
        let service_ms = service_ms.min(latency_ms);
        // An excused job was counted only for the first part of that.
        let counted_ms = if seat.state == State::Excused {
            service_ms.min(self.delay_target_ms)
        } else {
            service_ms
        };
        self.flows[seat.flow].codel.record_finish(latency_ms - service_ms, counted_ms);
        self.set_state(seat, State::Committing);
    }

    /// Notes that the worker that a job was forwarded to had no room for it.
    pub(crate) fn back_off(&mut self, seat: &mut Seat) {
        self.set_state(seat, State::Finished);
        let flow = &mut self.flows[seat.flow];
        flow.codel.back_off(flow.jobs);
    }

    /// Notes that a job has been answered.
    pub(crate) fn remove(&mut self, seat: &mut Seat) {
        self.set_state(seat, State::Finished);
        self.charge(seat, 0);
        self.flows[seat.flow].bytes -= seat.bytes;
        self.bytes -= seat.bytes;
    }

    /// Gives the queued jobs to refuse, and why. Some may have ended meanwhile.
    pub(crate) fn tick(
        &mut self,
        is_queued: impl Fn(JobId) -> bool,
        now_ms: u64,
    ) -> Vec<(JobId, &'static str)> {
        let mut dropped = Vec::new();
        if now_ms < self.reviewed_ms + INTERVAL_MS {
            return dropped;
        }
        self.reviewed_ms = now_ms;
        let limited = self.flows.iter().filter(|(_, flow)| flow.codel.limit().is_some()).count();
        // They share the floor, or their floors alone would make a long queue.
        let limit_min = self.limit_min.div_ceil(limited.max(1));
        self.flows.retain(|_, flow| {
            while flow.queue.pop_front_if(|id| !is_queued(*id)).is_some() {}
            flow.forwarded_by.retain(|_, jobs| *jobs > 0);
            flow.codel.review(flow.jobs, self.delay_target_ms, limit_min, now_ms);
            let (kept, reason) =
                (flow.queue.len().saturating_sub(flow.codel.excess(flow.jobs)), flow.reason());
            dropped.extend(flow.queue.drain(kept..).map(|job| (job, reason)));
            flow.classifier.take_if(|_| flow.codel.limit().is_none());
            let is_over =
                mem::replace(&mut flow.is_idle, true) && flow.bytes == 0 && !flow.is_listed;
            if is_over {
                self.by_name.remove(&flow.name);
            }
            !is_over
        });
        self.flooded
            .retain(|index| self.flows.get(*index).is_some_and(|flow| flow.classifier.is_some()));
        dropped
    }

    /// The room for requests that enter at this worker, in place of what is left of the last.
    pub(crate) fn renew(&mut self, last: &Quotas) -> Quotas {
        let mut quotas = Quotas::default();
        for index in &self.flooded {
            let flow = &mut self.flows[*index];
            let Some(classifier) = flow.classifier else { continue };
            if last.by_classifier.get(&classifier).is_some_and(|quota| quota.refused > 0) {
                flow.codel.record_refusal();
            }
            if matches!(classifier, Classifier::Workflow(_))
                && flow.unmixed_arrivals < UNMIXED_ARRIVALS_MIN
            {
                continue;
            }
            quotas
                .by_classifier
                .entry(classifier)
                .or_insert(Quota { left: flow.room_for(None), refused: 0 });
        }
        quotas
    }
}
