//! Taking a request in, and bringing it together with its keys.
//!
//! A job that is not repeatable is never sent or run again after it has been forwarded.

use std::sync::Arc;

use leaseflow_protocol::advice::ArgumentHash;
use leaseflow_protocol::expiry::ClockLag;
use leaseflow_protocol::request::{Answer, Code, Nonce, Operation};
use leaseflow_protocol::{Space, Tenure};

use super::confirming::UNCONFIRMED;
use super::starting::is_optional;
use super::state::Coordinator;
use crate::admission::{Arrival, Party, Seat};
use crate::command::Command::Client;
use crate::ids::{JobId, Set, Ticket};
use crate::leases::{GatherRequest, Stage};
use crate::peers::{Message, Task};
use crate::placement::{HottestKey, Weight};
use crate::scheduler::{Job, Origin, Phase};
use crate::stages::{Lap, Stopwatch};
use crate::stats::Counter;
use crate::submission::Submission;
use crate::transaction::Want;

/// A job escalates after this many hops and restarts together.
const DETOURS_MAX: u8 = 4;
/// Or this many if it has a split key, whose work is too much for the one worker where fights end.
const SPLIT_DETOURS_MAX: u8 = 8;
/// A job follows routes for this many hops.
const ROUTED_HOPS_MAX: u8 = 3;
/// If every group is only very slow, each is lost in turn, and a job must in the end wait for one.
const DIVERSIONS_MAX: u8 = 2;
/// However many its restarts, a job that is stuck keeps its other keys no longer than this.
const PATIENCE_MS_MAX: u64 = 1280;
/// How many keys a job goes on gathering that earlier runs touched, and its last did not.
const SPARE_KEYS_MAX: usize = 4;
/// A job that is only finding more keys goes behind those that wait, once its runs have taken this long.
const TURN_MS_MAX: f32 = 20.0;

impl Coordinator {
    pub(crate) fn handle_request(&mut self, ticket: Ticket, mut submission: Arc<Submission>) {
        if self.cx.view.id_window.is_in_force()
            && let Err(problem) = submission.check_first_sent(self.cx.view.id_date_ms)
        {
            return self.reply(Origin::Client(ticket), Answer::Refused(problem));
        }
        if submission.command.is_watch() {
            return self.add_watch(ticket, submission);
        }
        if self.cx.view.has_quoted_ids && submission.command.call().is_some() {
            Arc::make_mut(&mut submission).declare_quoted_id();
        }
        let timeout_ms = submission.timeout_ms;
        let task = Task {
            submission,
            discovered: Vec::new(),
            entry: self.cx.tenure,
            hops: 0,
            restarts: 0,
        };
        self.admit(Origin::Client(ticket), timeout_ms, task);
    }

    pub(super) fn handle_forward(&mut self, from: Tenure, job: JobId, timeout_ms: u32, task: Task) {
        if !self.has_code() {
            let message = "the worker that it was sent on to is loading the deployment; try again";
            self.reply(
                Origin::Peer(from, job),
                task.submission.not_run(Code::Unavailable, message),
            );
        } else if let Err(problem) = task.submission.check_again() {
            self.reply(Origin::Peer(from, job), Answer::Refused(problem));
        } else if self.forwards_open.insert((from, job)) {
            self.forget_circular_routes(from, &task);
            self.admit(Origin::Peer(from, job), timeout_ms, task);
        }
    }

    /// A route that would send a job back, or on and on, is out of date here or somewhere on its way.
    /// Without it the job asks for the key, and the holder's reply is the truth.
    fn forget_circular_routes(&mut self, from: Tenure, task: &Task) {
        while let Some(HottestKey { key, home, .. }) = self.hottest_key_of(task)
            && (home == from || task.hops >= ROUTED_HOPS_MAX)
            && self.cx.placement.forget_route(&key)
        {}
    }

    pub(super) fn admit(&mut self, origin: Origin, timeout_ms: u32, task: Task) {
        if let Err(problem) = self.access.check(task.submission.bearer.as_ref()) {
            return self.reply(origin, task.submission.not_run(problem.code, &problem.message));
        }
        if self.cx.view.is_closed() {
            let why = self.cx.view.why_closed();
            return self.reply(origin, task.submission.not_run(Code::Unavailable, why));
        }
        if let Client(Operation::Confirm(nonce)) = task.submission.command
            && nonce.tenure == self.cx.tenure
        {
            return self.confirm(origin, nonce);
        }
        let hottest = self.hottest_key_of(&task);
        if let (Origin::Peer(from, _), None) = (origin, &hottest)
            && let Some(notice) = self.cx.placement.correction(&task.submission.keys)
        {
            self.cx.send(from, Message::Placement(notice));
        }
        let seat = match self.seek_seat(&task, hottest.as_ref(), timeout_ms) {
            Ok(seat) => seat,
            Err(reason) => {
                return self.reply(origin, task.submission.not_run(Code::Overloaded, reason));
            }
        };
        let id = self.jobs.insert(Job {
            crossed_workers: task.hops > 0,
            task,
            origin,
            arrival: self.cx.time_readings.count_arrival(),
            arrived_ms: self.cx.now_ms,
            deadline_ms: self.cx.now_ms + u64::from(timeout_ms),
            seat,
            phase: Phase::Queued,
            tag: None,
            turn_ms: 0.0,
            answer_bytes: 0,
            patience_ms: self.cx.config.patience_ms,
            has_hot_key: hottest.is_some(),
            has_turn: false,
            reserves: false,
            has_copies: false,
            diversions: 0,
            stopwatch: Stopwatch::default(),
        });
        self.route_by(id, hottest);
    }

    fn hottest_key_of(&self, task: &Task) -> Option<HottestKey> {
        let placement = &self.cx.placement;
        placement.hottest(task.wants(placement).map(|(key, _)| key))
    }

    fn seek_seat(
        &mut self,
        task: &Task,
        hottest: Option<&HottestKey>,
        timeout_ms: u32,
    ) -> Result<Seat, &'static str> {
        let (Submission { command, workflow, bytes, .. }, now_ms) =
            (&*task.submission, self.cx.now_ms);
        let arrival = Arrival {
            hottest: hottest.map(|hottest| hottest.key.stable_hash()),
            workflow: *workflow,
            entry: task.entry,
            bytes: *bytes as usize,
            timeout_ms,
        };
        let argument_hash = || {
            let ((workflow, arguments), key) = (command.call()?, &hottest?.key);
            ArgumentHash::to(key.name(), workflow, arguments)
                .filter(|clue| self.cx.placement.clues.holds(*clue, key))
        };
        let run_delay_ms = |jobs| self.scheduler.expected_delay_ms(jobs, now_ms);
        let seat = self.admission.admit(&arrival, run_delay_ms, argument_hash, now_ms);
        seat.inspect_err(|_| self.cx.stats.count(Counter::Overloaded))
    }

    /// Routes a job again. If it has turned out to have a hot key, it moves to that key's flow.
    pub(super) fn route(&mut self, id: JobId) {
        let job = &self.jobs[id];
        let hottest = self.hottest_key_of(&job.task);
        if hottest.is_some() && !job.has_hot_key {
            let task = job.task.clone();
            let round_ms = self.leases.stage(id).map_or(0, |_| self.leases.round(id).1);
            match self.seek_seat(&task, hottest.as_ref(), task.submission.timeout_ms) {
                Ok(seat) => self.admission.transfer(
                    &mut self.jobs[id].seat,
                    seat,
                    round_ms as f32,
                    self.cx.now_ms,
                ),
                Err(reason) => return self.give_up(id, Code::Overloaded, reason),
            }
            let job = &mut self.jobs[id];
            (job.has_hot_key, job.has_turn) = (true, job.reserves);
        }
        self.route_by(id, hottest);
    }

    /// Sends the job to the home of its hottest key, or starts a round of gathering here.
    fn route_by(&mut self, id: JobId, hottest: Option<HottestKey>) {
        let (task, cx) = (&self.jobs[id].task, &self.cx);
        let mut only = None;
        let weight = match (&task.submission.command, &hottest) {
            (command, _) if command.is_bulk() => Weight::FIXED,
            // A balancer may send it to any worker.
            (&Client(Operation::Confirm(Nonce { tenure, .. })), _) => {
                return match cx.view.has_ended(tenure) {
                    true => self.give_up(id, Code::Unavailable, UNCONFIRMED),
                    false => self.forward(id, tenure),
                };
            }
            _ if self.escalates(task) => Weight::escalated_at(cx.tenure),
            (_, Some(HottestKey { key, home, .. }))
                if *home != cx.tenure && cx.view.has_ended(*home) =>
            {
                // Its other keys would only have to follow it to the key's next home.
                // With a read lease of it there is nothing to wait for, and the job would spin.
                only = (!self.leases.can_read(key)).then_some(key);
                Weight::COLD
            }
            (_, Some(hottest)) if hottest.home != cx.tenure => match self.leases.inertia(id) {
                inertia if inertia > hottest.weight => inertia,
                _ => return self.forward_to_home(id, hottest),
            },
            (Client(Operation::Get { .. } | Operation::Outcome { .. }), _) => Weight::NONE,
            (command, None) if command.is_watch() => Weight::WATCH,
            (_, Some(hottest)) => hottest.weight,
            (_, None) => match self.usual_home(id) {
                Some(home) => return self.forward(id, home),
                None => Weight::COLD,
            },
        };
        if cx.commit.is_full_for_stuck_shards(cx.view.members.len()) && cx.needs_stuck_group(task) {
            let message = "the store's group for one of its keys is out of reach; try again later";
            return self.give_up(id, Code::Unavailable, message);
        }
        if only.is_none() {
            let job = &self.jobs[id];
            // One that declares no keys has started before anything is known of what it will fetch.
            let has_turn = job.has_turn && self.admission.has_room_for_values(&job.seat);
            // Others wait for one that reserves, and it would lose its place among them.
            let party = if has_turn && job.reserves { None } else { self.first_full_party(id) };
            let may_start = || !cx.commit.is_behind() && self.admission.may_start(&job.seat);
            if party.is_some() || !has_turn && !may_start() {
                return self.queue(id, party);
            }
        }
        let job = &mut self.jobs[id];
        (job.phase, job.has_turn) = (Phase::Started, only.is_none());
        job.stopwatch.begin(Lap::Gather, self.cx.clock_us);
        let wanted =
            GatherRequest { task: &job.task, only, hottest: weight, patience_ms: job.patience_ms };
        self.leases.gather(&mut self.cx, id, wanted);
        self.admission.start(&mut job.seat, self.leases.fetch_of(id));
        if let Some(HottestKey { home, .. }) = hottest.as_ref().filter(|_| only.is_some()) {
            let (fetch, party) = (self.leases.fetch_of(id), Party::Peer(*home));
            self.admission.record_fetch(&mut job.seat, fetch, Some(party));
            self.admission.set_aside(&mut job.seat);
        }
        if job.reserves {
            self.schedule(id);
        }
    }

    fn escalates(&self, task: &Task) -> bool {
        let (placement, detours) = (&self.cx.placement, task.hops.saturating_add(task.restarts));
        let has_split_key = || task.wants(placement).any(|(key, _)| placement.is_split(key));
        detours >= DETOURS_MAX && (detours >= SPLIT_DETOURS_MAX || !has_split_key())
    }

    fn forward_to_home(&mut self, id: JobId, HottestKey { key, home, weight }: &HottestKey) {
        if self.is_full(id, Party::Peer(*home)) {
            return self.queue(id, Some(Party::Peer(*home)));
        }
        let (task, cx) = (&self.jobs[id].task, &mut self.cx);
        let was_found = task.hops == 0 && !task.discovered.is_empty();
        // A counter's work will run here once that is split, as will that of a key that comes back.
        let is_plain = key.space() == Space::User && !weight.withholds_advice;
        if was_found && is_plain && task.submission.command.call().is_some() {
            cx.placement.habits.record_move(task.submission.workflow, *home, cx.now_ms);
        }
        self.forward(id, *home);
    }

    /// Where a job that has just entered would probably find its hot key.
    fn usual_home(&self, id: JobId) -> Option<Tenure> {
        let (task, cx) = (&self.jobs[id].task, &self.cx);
        let home = cx.placement.habits.home_of(task.submission.workflow, cx.now_ms)?;
        let is_new = task.hops == 0 && task.restarts == 0 && task.discovered.is_empty();
        (is_new && !cx.view.has_ended(home) && cx.peers.has_room(home)).then_some(home)
    }

    fn schedule(&mut self, id: JobId) {
        let (job, virtual_time) = (&mut self.jobs[id], self.scheduler.virtual_time());
        job.tag.get_or_insert_with(|| self.admission.tag(&job.seat, virtual_time));
        self.leases.prefetch_keys_of(id);
        self.scheduler.push(id, job);
    }

    pub(super) fn handle_gathered(&mut self, id: JobId) {
        let Some(job) = self.jobs.get_mut(id).filter(|job| matches!(job.phase, Phase::Started))
        else {
            return;
        };
        job.stopwatch.begin(Lap::Other, self.cx.clock_us);
        self.admission.make_ready(&mut job.seat);
        if self.leases.stage(id).is_some() {
            self.admission.record_fetch(&mut job.seat, self.leases.fetch_of(id), None);
        }
        self.schedule(id);
    }

    pub(super) fn forward(&mut self, id: JobId, to: Tenure) {
        self.leases.let_go(id);
        let (job, cx) = (&mut self.jobs[id], &mut self.cx);
        job.phase =
            Phase::Forwarded { to, sent_ms: cx.now_ms, is_relayed: cx.peers.is_relayed(to) };
        job.has_turn = false;
        job.stopwatch.begin(Lap::Other, cx.clock_us);
        self.admission.forward(&mut job.seat);
        let task = Task { hops: job.task.hops.saturating_add(1), ..job.task.clone() };
        let timeout_ms = job.deadline_ms.saturating_sub(cx.now_ms) as u32;
        let number = cx.peers.next_forward();
        cx.stats.count(Counter::Forwards);
        let lag = task.submission.lag;
        if lag != ClockLag::NONE {
            return cx.send(to, Message::LaggingForward { number, job: id, timeout_ms, task, lag });
        }
        cx.send(to, Message::Forward { number, job: id, timeout_ms, task });
    }

    /// Starts another round for each job that lost a key before its turn came. Says if any did.
    pub(super) fn reroute_preempted(&mut self) -> bool {
        let mut has_any = false;
        while let Some(id) = self.scheduler.poll_preempted() {
            has_any = true;
            if let Some(Stage::Ready { .. }) = self.leases.stage(id) {
                self.restart(id);
            }
        }
        has_any
    }

    /// Gathers what a run turned out to need. Most workflows choose among a few keys,
    /// and stop missing once they have them all. One that does not must reserve its keys.
    pub(super) fn rerun(&mut self, id: JobId, mut wants: Vec<Want>) {
        self.cx.stats.count(Counter::Reruns);
        let job = &mut self.jobs[id];
        let wanted: Set<_> = wants.iter().map(|want| &want.key).collect();
        let (used, mut spares): (Vec<_>, Vec<_>) =
            job.task.discovered.drain(..).partition(|old| wanted.contains(&old.key));
        drop(wanted);
        // Pages that were read ahead in vain are no sign of that, and are never more than were used.
        if spares.len() > SPARE_KEYS_MAX && spares.len() <= used.len() {
            spares.retain(|old| old.exclusive || old.key.space() != Space::Page);
        }
        spares.truncate(SPARE_KEYS_MAX);
        let keys_keep_changing = spares.len() == SPARE_KEYS_MAX;
        wants.extend(spares);
        job.task.discovered = wants;
        if keys_keep_changing {
            self.cx.stats.add(Counter::Reservations, usize::from(!job.reserves));
            job.reserves = true;
            self.restart(id);
        } else {
            if job.turn_ms >= TURN_MS_MAX {
                (job.tag, job.turn_ms) = (None, 0.0);
            }
            self.route(id);
        }
    }

    /// Gathers what a reconnaissance run needed. That holds only if no younger job runs first.
    pub(super) fn rerun_in_order(&mut self, id: JobId, wants: Vec<Want>) {
        self.cx.stats.count(Counter::ReconnaissanceRuns);
        let job = &mut self.jobs[id];
        (job.task.discovered, job.reserves) = (wants, true);
        self.start_over(id);
    }

    /// Whether the job waits for a key in a lost group that another run might do without.
    pub(super) fn should_divert(&self, id: JobId) -> bool {
        let (job, outage) = (&self.jobs[id], self.cx.outage());
        !outage.lost().is_empty()
            && job.diversions < DIVERSIONS_MAX
            && self
                .leases
                .missing_keys(id)
                .any(|key| outage.covers(key) && is_optional(key, &job.task))
    }

    /// Runs the job again without those keys. It misses any that it still needs.
    pub(super) fn divert(&mut self, id: JobId) {
        self.cx.stats.count(Counter::Diversions);
        let job = &mut self.jobs[id];
        job.diversions += 1;
        job.task.discovered.retain(|want| !self.cx.outage().covers(&want.key));
        self.route(id);
    }

    /// For a job that is in a fight for its keys.
    fn restart(&mut self, id: JobId) {
        self.cx.stats.count(Counter::Restarts);
        let task = &mut self.jobs[id].task;
        task.restarts = task.restarts.saturating_add(1);
        self.start_over(id);
    }

    /// Routes the job again, with more patience.
    fn start_over(&mut self, id: JobId) {
        let (job, (round_began_ms, _)) = (&mut self.jobs[id], self.leases.round(id));
        job.patience_ms =
            (2 * job.patience_ms.max(self.cx.now_ms - round_began_ms)).min(PATIENCE_MS_MAX);
        self.route(id);
    }
}
