//! The flows, and the room that they share at this worker and its journal.

use std::mem;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::advice::ArgumentHash;
use slab::Slab;

use super::codel::{BACKLOG_JOBS_MAX, Codel, INTERVAL_MS};
use super::door::{Door, Party};
use super::quotas::{
    Classifier, KEY_IS_FULL, MEMORY_IS_FULL, Quota, Quotas, STORE_IS_FULL, TOO_SLOW, WORKER_IS_FULL,
};
use super::room::{Bounds, Room, Sent};
use super::values::{Account, Charge, Values};
use crate::config::Config;
use crate::ids::{JobId, Map};
use crate::leases::Fetch;

/// Beyond this many, a key's jobs join their workflow's flow, and workflows share one.
const FLOWS_MAX: usize = 256;
/// A workflow's quota would refuse its hot keys' requests too, though their flows have room. So it
/// has one only once this many in a row had no such key.
const UNMIXED_ARRIVALS_MIN: usize = 32;
/// The floor of the journal's room is never divided further. See [`super::room`].
const JOURNAL_SHARES_MAX: usize = 16;
/// A flow may always have this part of the ready jobs, though a backlog of others' has them all.
const SPARSE_SHARE: usize = 64;
/// The usual time to gather is an average over about this many jobs, which fades in about this time.
const ROUNDS_AVERAGED: f32 = 16.0;
const ROUND_MEMORY_MS: f32 = 1000.0;
/// A wait of this many times that is out of the ordinary.
const OVERDUE_ROUNDS: f32 = 4.0;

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
    /// Put off by its waits for parties that had stopped, which are no sign that its flow is too large.
    admitted_ms: u64,
    state: State,
    /// The last party that it has waited for at the door, and whether it still does.
    party: Option<Party>,
    is_at_party: bool,
    /// When it came to that party's queue, or to the journal.
    sent: Sent,
}

impl Seat {
    pub(crate) fn has_yet_to_wait_for(&self, party: Party) -> bool {
        self.party < Some(party)
    }

    pub(crate) fn leave_door(&mut self, now_ms: u64) {
        if mem::take(&mut self.is_at_party) && self.state == State::Aside {
            self.admitted_ms += now_ms - self.sent.at_ms;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// It waits at the door, or has been forwarded. It counts against its flow's limit.
    Waiting,
    /// It counts against that, and takes room at the journal, which it will soon need.
    Gathering,
    /// It has its keys, and takes room at this worker too.
    Ready,
    /// It waits for a party that others of its flow may not need, so only its bytes count.
    Aside,
    /// It has run, and takes room only at the journal.
    Committing,
    /// Its answer is known.
    Finished,
}

struct Flow {
    name: FlowName,
    codel: Codel,
    /// Those that count against its limit, and how many of them entered at each other worker.
    jobs: usize,
    forwarded_by: Map<Tenure, usize>,
    ready: usize,
    committing: usize,
    bytes: usize,
    account: Account,
    /// The reviews since its last arrival.
    idle_intervals: u32,
    /// The least start tag that its next job may have.
    next_tag: u64,
    /// How to tell its requests before they are parsed, once one has been refused.
    classifier: Option<Classifier>,
    /// Since then, how many in a row have entered here with none of another flow's that it also fits.
    unmixed_arrivals: usize,
    /// Those that its limit has turned away, and that placement has not heard of.
    refusals: usize,
}

impl Flow {
    fn reason(&self, party: Option<Party>) -> &'static str {
        match (party, self.name) {
            (Some(Party::Group(_)), _) => STORE_IS_FULL,
            (Some(Party::Peer(_)), _) => MEMORY_IS_FULL,
            (None, FlowName::Key(_)) => KEY_IS_FULL,
            (None, FlowName::Workflow(_)) => WORKER_IS_FULL,
        }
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
    door: Door,
    pub values: Values,
    journal: Room,
    journal_bounds: Bounds,
    cluster_jobs_min: usize,
    ready_max: usize,
    bytes_max: usize,
    delay_target_ms: f32,
    limit_min: usize,
    flows: Slab<Flow>,
    by_name: Map<FlowName, usize>,
    /// The flows that have a classifier.
    flooded: Vec<usize>,
    ready: usize,
    /// The jobs that take room at the journal.
    uncommitted: usize,
    started_in_turn: usize,
    round_ms: f32,
    bytes: usize,
    reviewed_ms: u64,
}

impl Admission {
    pub(crate) fn new(tenure: Tenure, config: &Config) -> Self {
        Self {
            tenure,
            door: Door::default(),
            journal: Room::default(),
            journal_bounds: Bounds {
                usual: config.party_room,
                floor: 0,
                target_ms: config.latency_target_ms,
            },
            cluster_jobs_min: config.cluster_jobs_min,
            ready_max: config.ready_jobs_max.max(1),
            values: Values::new(config.fetched_bytes_max),
            bytes_max: config.job_bytes_max,
            delay_target_ms: config.delay_target_ms as f32,
            limit_min: config.flow_jobs_min.max(1),
            flows: Slab::new(),
            by_name: Map::default(),
            flooded: Vec::new(),
            ready: 0,
            uncommitted: 0,
            started_in_turn: 0,
            round_ms: 0.0,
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
        flow.idle_intervals = 0;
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
            flow.refusals += 1;
            return Err(flow.reason(None));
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
            state: State::Aside,
            party: None,
            is_at_party: false,
            sent: Sent::default(),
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
                    jobs: 0,
                    forwarded_by: Map::default(),
                    ready: 0,
                    committing: 0,
                    bytes: 0,
                    account: Account::default(),
                    idle_intervals: 0,
                    next_tag: 0,
                    classifier: None,
                    unmixed_arrivals: 0,
                    refusals: 0,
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
        let ready = |state| usize::from(state == State::Ready);
        flow.ready = flow.ready + ready(state) - ready(old);
        self.ready = self.ready + ready(state) - ready(old);
        let counted =
            |state| usize::from(matches!(state, State::Waiting | State::Gathering | State::Ready));
        flow.jobs = flow.jobs + counted(state) - counted(old);
        let committing = |state| usize::from(state == State::Committing);
        flow.committing = flow.committing + committing(state) - committing(old);
        let started =
            |it| usize::from(matches!(it, State::Gathering | State::Ready | State::Committing));
        self.uncommitted = self.uncommitted + started(state) - started(old);
        flow.codel.record_length(flow.jobs);
        if seat.entry != self.tenure && counted(state) != counted(old) {
            let jobs = flow.forwarded_by.entry(seat.entry).or_default();
            *jobs = *jobs + counted(state) - counted(old);
        }
    }

    /// Whether the journal and this worker have room. A flow may have as many more ready as it has
    /// gathering, or the executors would run dry while the next ones' keys come.
    fn has_room(&self, flow: &Flow) -> bool {
        let free = self.ready_max.saturating_sub(self.ready);
        flow.ready < free.max(self.ready_max.div_ceil(SPARSE_SHARE)) + flow.codel.in_service()
            && self.started_in_turn < self.ready_max
            && self.journal.fits_more_than(self.uncommitted, self.journal_bounds)
            && self.values.has_room(&flow.account, &Charge::default())
    }

    /// Whether they have room for a new job, and none of its flow is waiting for that.
    pub(crate) fn may_start(&self, seat: &Seat) -> bool {
        !self.door.has_queue((seat.flow, None)) && self.has_room(&self.flows[seat.flow])
    }

    /// Whether a job's flow has room in bytes at `party`, and no job waiting for it.
    pub(crate) fn is_open(&self, seat: &Seat, party: Party) -> bool {
        !self.door.has_queue((seat.flow, Some(party)))
            && self.values.has_room_at(&self.flows[seat.flow].account, party)
    }

    /// Whether a job that has started may go on to gather more.
    pub(crate) fn has_room_for_values(&self, seat: &Seat) -> bool {
        self.values.has_room(&self.flows[seat.flow].account, &seat.charge)
    }

    /// Whether others of a job's flow wait for memory that it has, or will soon be refused for it.
    pub(crate) fn is_in_the_way(&self, seat: &Seat) -> bool {
        let flow = &self.flows[seat.flow];
        2 * flow.bytes >= self.bytes_max.saturating_sub(self.bytes)
            || self.door.has_queue((seat.flow, None))
                && self.values.is_in_the_way(&flow.account, &seat.charge)
    }

    /// Notes how far a job has got with its keys, and which party keeps it waiting if it is late.
    pub(crate) fn record_fetch(&mut self, seat: &mut Seat, fetch: Fetch, party: Option<Party>) {
        let account = &mut self.flows[seat.flow].account;
        let bytes = account.expect(fetch, party.is_some());
        self.values.recharge(account, &mut seat.charge, Charge { bytes, party });
    }

    /// Whether a job that `party` keeps waiting should give up its values, and wait at the door.
    pub(crate) fn is_one_too_many(&self, seat: &Seat, party: Party) -> bool {
        self.values.is_overdrawn_at(&self.flows[seat.flow].account, party)
    }

    /// Notes that a job keeps nothing in memory but its request.
    pub(crate) fn discharge(&mut self, seat: &mut Seat) {
        let account = &mut self.flows[seat.flow].account;
        self.values.recharge(account, &mut seat.charge, Charge::default());
    }

    /// Has a job wait at the door until [`Self::poll`] gives it, or gives the reason to refuse it.
    pub(crate) fn queue(
        &mut self,
        id: JobId,
        seat: &mut Seat,
        party: Option<Party>,
        now_ms: u64,
    ) -> Result<(), &'static str> {
        self.discharge(seat);
        self.set_state(seat, State::Waiting);
        (seat.party, seat.is_at_party) = (party.or(seat.party), party.is_some());
        seat.sent.at_ms = now_ms;
        let has_place = self.door.push((seat.flow, party), id, now_ms);
        if has_place { Ok(()) } else { Err(self.flows[seat.flow].reason(party)) }
    }

    /// The next queued job that may start. It may have ended meanwhile.
    pub(crate) fn poll(&mut self, has_room: impl Fn(Party) -> bool, now_ms: u64) -> Option<JobId> {
        if self.door.is_empty() {
            return None;
        }
        let mut door = mem::take(&mut self.door);
        let may_move = |(index, party): (usize, Option<Party>)| {
            let flow = &self.flows[index];
            party.is_none_or(|it| has_room(it) && self.values.has_room_at(&flow.account, it))
                && self.has_room(flow)
        };
        let next = door.pop(may_move, now_ms);
        self.door = door;
        next
    }

    /// Sets a queued job aside if its party has stopped. Until then it counts against its flow, so
    /// that the excess of an overload is refused before it is parsed.
    pub(crate) fn review_queued(&mut self, seat: &mut Seat, now_ms: u64) {
        let since_ms = now_ms.saturating_sub(self.journal_bounds.target_ms);
        if seat.is_at_party
            && seat.sent.at_ms <= since_ms
            && !self.door.has_moved_since((seat.flow, seat.party), since_ms)
        {
            self.set_state(seat, State::Aside);
        }
    }

    /// Lets more jobs start. Only so many do between polls, or a full worker's turns would grow ever
    /// longer, and its backlog would pass for slow claims.
    pub(crate) fn begin_turn(&mut self) {
        self.started_in_turn = 0;
    }

    /// Whether a queued job waits for work that is ahead of it, and not for the end of a stall.
    pub(crate) fn is_moving(&self, seat: &Seat, now_ms: u64) -> bool {
        self.door.is_moving((seat.flow, seat.party.filter(|_| seat.is_at_party)), now_ms)
    }

    /// Notes that a job has begun a round of gathering.
    pub(crate) fn start(&mut self, seat: &mut Seat, fetch: Fetch) {
        self.flows[seat.flow].codel.record_start();
        self.started_in_turn += 1;
        seat.party = None;
        self.set_state(seat, if fetch.awaited == 0 { State::Ready } else { State::Gathering });
        self.record_fetch(seat, fetch, None);
    }

    /// Notes that a job has its keys.
    pub(crate) fn make_ready(&mut self, seat: &mut Seat) {
        self.set_state(seat, State::Ready);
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
    pub(crate) fn is_full(&self, now_ms: u64) -> bool {
        self.door.is_crowded(now_ms) || self.flooded.iter().any(|it| self.flows[*it].ready > 0)
    }

    /// The hash of each hot key whose work has been refused since the last call, and how often.
    pub(crate) fn take_refusals(&mut self) -> impl Iterator<Item = (u64, usize)> {
        self.flows.iter_mut().filter_map(|(_, flow)| match flow.name {
            FlowName::Key(key) if flow.refusals > 0 => Some((key, mem::take(&mut flow.refusals))),
            _ => None,
        })
    }

    /// Notes that a job has been forwarded.
    pub(crate) fn forward(&mut self, seat: &mut Seat) {
        seat.party = None;
        self.set_state(seat, State::Waiting);
        self.discharge(seat);
    }

    /// Notes that a job takes turns with others of its flow, so that it will not commit soon.
    pub(crate) fn wait(&mut self, seat: &mut Seat) {
        self.set_state(seat, State::Waiting);
    }

    /// Notes that a job waits for something that others of its flow may not need.
    pub(crate) fn set_aside(&mut self, seat: &mut Seat) {
        self.set_state(seat, State::Aside);
    }

    /// Notes how long a job that has run took to gather, and how much it wrote.
    pub(crate) fn record_run(&mut self, seat: &Seat, round_ms: u64, written_bytes: usize) {
        self.flows[seat.flow].account.record_written(written_bytes);
        // One that had all its keys says nothing of how long keys take to come.
        if round_ms > 0 {
            let round_ms = round_ms.min(self.journal_bounds.target_ms) as f32;
            self.round_ms += (round_ms - self.round_ms) / ROUNDS_AVERAGED;
        }
    }

    /// After how long a wait for a key is out of the ordinary, as things now are.
    pub(crate) fn overdue_ms(&self) -> u64 {
        (OVERDUE_ROUNDS * self.round_ms) as u64
    }

    /// Notes that a job has run, and would have taken `service_ms` with no other in its way.
    pub(crate) fn finish(&mut self, seat: &mut Seat, service_ms: f32, now_ms: u64) {
        let latency_ms = (now_ms - seat.admitted_ms) as f32;
        let service_ms = service_ms.min(latency_ms);
        self.flows[seat.flow].codel.record_finish(latency_ms - service_ms, service_ms);
        self.set_state(seat, State::Committing);
        self.discharge(seat);
        seat.sent = Sent { at_ms: now_ms, unanswered: self.uncommitted };
    }

    /// Notes that the journal has a job's commit.
    pub(crate) fn record_commit(&mut self, seat: &Seat, now_ms: u64) {
        self.journal.record_answer(seat.sent, self.journal_bounds, now_ms);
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
        self.discharge(seat);
        self.flows[seat.flow].bytes -= seat.bytes;
        self.bytes -= seat.bytes;
    }

    pub(crate) fn tick(&mut self, workers: usize, elapsed_ms: u64) {
        self.journal_bounds.floor = self.cluster_jobs_min / workers.clamp(1, JOURNAL_SHARES_MAX);
        // Or it would stay high for as long as no job ends.
        self.round_ms -= self.round_ms * (elapsed_ms as f32 / ROUND_MEMORY_MS).min(1.0);
    }

    /// Gives the queued jobs to refuse, and why. Some may have ended meanwhile.
    pub(crate) fn review(
        &mut self,
        is_queued: impl Fn(JobId) -> bool,
        now_ms: u64,
    ) -> Vec<(JobId, &'static str)> {
        let is_due = now_ms >= self.reviewed_ms + INTERVAL_MS;
        if is_due {
            self.reviewed_ms = now_ms;
            self.review_limits(now_ms);
        }
        let flows = &self.flows;
        let excess = |it| flows.get(it).filter(|_| is_due).map_or(0, |it| it.codel.excess(it.jobs));
        // A few callers that each wait for their answer make a queue that never shrinks.
        let standing = (self.delay_target_ms as u64, self.limit_min.min(self.journal_bounds.floor));
        let dropped = self.door.review(is_queued, excess, standing, now_ms);
        dropped.into_iter().map(|(job, (it, party))| (job, flows[it].reason(party))).collect()
    }

    fn review_limits(&mut self, now_ms: u64) {
        let limited = self.flows.iter().filter(|(_, flow)| flow.codel.limit().is_some()).count();
        // They share the floor, or their floors alone would make a long queue.
        let limit_min = self.limit_min.div_ceil(limited.max(1));
        self.flows.retain(|_, flow| {
            flow.forwarded_by.retain(|_, jobs| *jobs > 0);
            flow.codel.review(flow.jobs, self.delay_target_ms, limit_min, now_ms);
            flow.classifier.take_if(|_| flow.codel.limit().is_none());
            flow.idle_intervals = flow.idle_intervals.saturating_add(1);
            let is_over = flow.idle_intervals > flow.codel.idle_intervals_max() && flow.bytes == 0;
            if is_over {
                self.by_name.remove(&flow.name);
            }
            !is_over
        });
        self.flooded
            .retain(|index| self.flows.get(*index).is_some_and(|flow| flow.classifier.is_some()));
    }

    /// The room for requests that enter at this worker, in place of what is left of the last.
    pub(crate) fn renew(&mut self, last: &Quotas) -> Quotas {
        let mut quotas = Quotas::default();
        for index in &self.flooded {
            let flow = &mut self.flows[*index];
            let Some(classifier) = flow.classifier else { continue };
            if let Some(quota) = last.by_classifier.get(&classifier).filter(|it| it.refused > 0) {
                flow.codel.record_refusal();
                flow.refusals += quota.refused;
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
