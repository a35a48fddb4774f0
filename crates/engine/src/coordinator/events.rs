//! Handing each event to the part that it is for, and gathering the parts' actions.

use std::sync::Arc;

use leaseflow_protocol::access::{GoodTokens, RevokedKeys};
use leaseflow_protocol::membership::{View, rendezvous_hash};
use leaseflow_protocol::request::Code;
use leaseflow_protocol::store::{
    JournalRequest, MetaRequest, RecordRequest, Reply, Request, Sequence, Unavailable,
};
use leaseflow_protocol::{Tenure, prefetch};

use super::state::Coordinator;
use crate::action::{Action, OwnPurpose};
use crate::commit::{Append, Cutoff, Waiter};
use crate::config::TICK_MS;
use crate::leases::Event;
use crate::membership::Renewing;
use crate::peers::{Envelope, Message};
use crate::scheduler::Job;
use crate::stats::{Counter, Stats};

/// A busy worker asks this many others how they are doing, which is the power of two choices.
const LOAD_PROBES: usize = 2;

impl Coordinator {
    /// Moves time on, and acts on the last event while its keys are still in the core's cache.
    pub(crate) fn advance_to(&mut self, now_ms: u64) {
        self.cx.now_ms = now_ms;
        self.settle();
    }

    /// Leaves no key dirty, and no job's news untold.
    fn settle(&mut self) {
        self.leases.reconcile(&mut self.cx);
        self.leases.gathered().filter_map(|job| self.jobs.get(job)).for_each(prefetch);
        while let Some(event) = self.leases.poll_event() {
            match event {
                Event::Gathered(job) => self.handle_gathered(job),
                Event::Redirected(job, holder) => self.forward(job, holder),
            }
        }
    }

    pub(crate) fn handle_view(&mut self, view: Arc<View>) {
        let cx = &mut self.cx;
        cx.view = Arc::clone(&view);
        // Every message carries its sender's snapshot. So whoever hears first tells the
        // rest, and all enter within about one trip of each other, not one renewal.
        if view.is_snapshot_open && view.snapshot > cx.snapshots.entered() {
            for other in view.live().filter(|member| member.tenure != cx.tenure).collect::<Vec<_>>()
            {
                cx.send(other.tenure, Message::Ping(cx.now_ms));
            }
        }
        cx.snapshots.enter(view.snapshot, &mut cx.commit.journal);
        cx.cutoffs.follow(view.snapshot, cx.now_ms);
        cx.commit.journal.recorder.handle_view(view.archive.as_deref(), cx.tenure, cx.now_ms);
        cx.peers.handle_view(&view, cx.now_ms);
        cx.health.cuts.forget_ended(&view);
        self.access.handle_view(view.tokens_revision);
        self.leases.handle_view(&view);
        self.review_forwards();
    }

    pub(crate) fn handle_access(
        &mut self,
        tokens: Option<Arc<GoodTokens>>,
        keys: Arc<RevokedKeys>,
    ) {
        self.access.handle_lists(tokens, keys);
    }

    pub(crate) fn handle_peer(&mut self, envelope: Envelope) {
        let (Envelope { from, load, snapshot, message, .. }, cx) = (envelope, &mut self.cx);
        cx.snapshots.enter(snapshot, &mut cx.commit.journal);
        cx.placement.loads.handle_report(from, load, cx.now_ms);
        let Some((from, message)) = cx.peers.receive(from, message, &cx.view, cx.now_ms) else {
            return;
        };
        match message {
            Message::LeaseRequest(key, request) => {
                self.leases.handle_lease_request(cx, &key, request)
            }
            Message::Reply(key, attempt, reply) => {
                self.leases.handle_lease_reply(cx, from, &key, attempt, *reply)
            }
            Message::Revoke(key, stamp) => self.leases.handle_revocation(cx, from, key, stamp),
            Message::Released(key, stamp) => self.leases.handle_released(from, &key, stamp),
            Message::Forward { number, job, timeout_ms, task } => {
                if cx.peers.accept_forward(from, number) {
                    self.handle_forward(from, job, timeout_ms, task);
                }
            }
            Message::LaggingForward { number, job, timeout_ms, mut task, lag } => {
                if cx.peers.accept_forward(from, number) {
                    Arc::make_mut(&mut task.submission).lag = lag;
                    self.handle_forward(from, job, timeout_ms, task);
                }
            }
            Message::Answer(job, answer) => self.handle_answer(job, answer, Default::default()),
            Message::TimedAnswer(job, answer, stages) => self.handle_answer(job, answer, stages),
            Message::Placement(notice) => cx.placement.handle_notice(from, notice, cx.now_ms),
            Message::Probe(group, keys) => self.handle_probe(from, group, keys),
            Message::Reached(group) => cx.health.cuts.handle_reached(from, group, cx.now_ms),
            Message::Time => self.begin_timing(from),
            Message::Timed(took_ms) => cx.health.slowness.handle_timed(from, took_ms, cx.now_ms),
            Message::Relayed { .. } | Message::Ping(_) | Message::Pong(_) => {}
        }
    }

    pub(crate) fn handle_peer_gone(&mut self, tenure: Tenure) {
        self.cx.peers.handle_refusal(tenure, &self.cx.view, self.cx.now_ms);
    }

    pub(crate) fn handle_peer_progress(&mut self, tenure: Tenure) {
        self.cx.peers.handle_progress(tenure, self.cx.now_ms);
    }

    pub(crate) fn handle_journal_progress(&mut self) {
        self.cx.commit.journal.handle_progress(self.cx.now_ms);
        self.cx.health.trials.handle_progress(self.cx.now_ms);
    }

    pub(crate) fn handle_store(&mut self, purpose: OwnPurpose, reply: Result<Reply, Unavailable>) {
        let cx = &mut self.cx;
        if reply.is_err() {
            cx.health.trials.failed_ms = cx.now_ms;
        }
        match purpose {
            OwnPurpose::Append(append) => self.handle_appended(append, reply),
            OwnPurpose::Trial => self.handle_trial(reply),
            OwnPurpose::Claim(call) => self.leases.handle_claimed(cx, call, reply),
            OwnPurpose::Probe(asker, group) => self.handle_probed(asker, group, reply.is_ok()),
            OwnPurpose::Recheck(group) => {
                cx.health.suspects.handle_read(group, reply.is_ok(), cx.now_ms)
            }
            OwnPurpose::Archive(timeline) => {
                if let Ok(reply) = reply {
                    cx.commit.journal.recorder.handle_reply(timeline, &reply, cx.now_ms);
                }
            }
            OwnPurpose::Seal(sharer) => self.leases.seals.handle_reply(sharer, reply),
            OwnPurpose::WriteBack(call) => {
                cx.commit.write_back.handle_reply(call, reply == Ok(Reply::Done), cx.now_ms)
            }
        }
    }

    fn handle_appended(&mut self, append: Append, reply: Result<Reply, Unavailable>) {
        let mut journal_end = None;
        if let Ok(Reply::Journal { end, sealed }) = reply {
            (journal_end, self.is_sealed) = (Some(end), self.is_sealed || sealed);
        } else if reply == Ok(Reply::TooLarge) {
            // No later entry can be taken either, and what is in the cache rests on this one.
            tracing::error!(
                "the store refused a journal entry as too large; starting a new tenure"
            );
            self.is_sealed = true;
        }
        if self.cx.commit.journal.handle_reply(append, journal_end, self.cx.now_ms) {
            self.cx.stats.count(Counter::AppendsRewound);
        }
        while let Some(waiters) = self.cx.commit.pop_durable(self.cx.now_ms) {
            let took_ms = self.cx.commit.journal.latency_ms();
            self.cx.health.slowness.record_commit(took_ms, self.cx.now_ms);
            Job::prefetch_all(waiters.iter().filter_map(|waiter| match waiter {
                Waiter::Answer(job) => self.jobs.get(*job),
                _ => None,
            }));
            for waiter in waiters {
                match waiter {
                    Waiter::Answer(job) => self.answer_committed(job),
                    Waiter::Send(to, message) => self.cx.send(to, *message),
                    Waiter::Timing { asker, asked_ms, commits } => {
                        self.go_on_timing(asker, asked_ms, commits)
                    }
                    Waiter::Key(line) => self.leases.wake(line),
                    Waiter::Snapshot(snapshot) => self.cx.snapshots.durable = snapshot,
                    Waiter::Deployment(deployment) => self.cx.deployments.durable = deployment,
                    Waiter::Cutoff(cutoff) => self.cx.cutoffs.barrier.durable = cutoff,
                }
            }
        }
    }

    pub(crate) fn hurry_write_back(&mut self, entry: Sequence) -> Option<Sequence> {
        self.cx.commit.write_back.hurry(entry)
    }

    pub(crate) fn cut_off(&mut self, made: Option<Cutoff>) -> (Cutoff, bool) {
        let cx = &mut self.cx;
        let cutoff = made.unwrap_or_else(|| cx.cutoffs.make(&mut cx.commit.journal, cx.now_ms));
        (cutoff, cx.cutoffs.barrier.durable >= cutoff)
    }

    pub(crate) fn leave(&mut self) {
        self.end_watches("this worker is stopping; try another");
        self.cx.commit.write_back.leave();
        for (worker, notice) in self.cx.placement.leave(&self.cx.view, &self.cx.health) {
            self.cx.send(worker, Message::Placement(notice));
        }
    }

    /// Parts come first, and then the calls that jobs wait for, so that the shell starts those soonest.
    pub(crate) fn poll(
        &mut self,
        call_interval_ms: u64,
        is_out_of_touch: bool,
        actions: &mut Vec<Action>,
    ) {
        self.cx.health.trials.is_out_of_touch = is_out_of_touch;
        self.drop_abandoned();
        if self.cx.now_ms / TICK_MS > self.ticked_ms / TICK_MS {
            self.tick();
        }
        self.review_parked();
        self.poll_watches();
        self.leases.evict_while_full(&mut self.cx);
        self.admission.begin_turn();
        loop {
            self.start_queued();
            self.settle();
            self.scheduler.poll(&mut self.cx, &mut self.leases, &self.jobs);
            if !self.reroute_preempted() {
                break;
            }
        }
        self.ask_for_confirmations();
        actions.extend(self.scheduler.drain_parts().map(Action::Execute));

        let cx = &mut self.cx;
        let (tenure, now_ms) = (cx.tenure, cx.now_ms);
        let call = |purpose: OwnPurpose, request| purpose.call(tenure, request);
        if let Some(append) = cx.health.trials.poll(now_ms) {
            actions.push(call(OwnPurpose::Trial, Request::Journal(tenure, append)));
        }
        while let Some(sharer) = self.leases.seals.poll() {
            let seal = Request::Journal(sharer, JournalRequest::Seal);
            actions.push(call(OwnPurpose::Seal(sharer), seal));
        }
        let earlier = actions.len();
        (cx.pace.interval_ms, cx.pace.origin_ms) = (call_interval_ms, cx.config.origin_ms);
        self.leases.poll_claims(cx, |claim, request| {
            actions.push(call(OwnPurpose::Claim(claim), request))
        });
        if actions.len() > earlier {
            cx.pace.record_claims(now_ms);
        }
        cx.commit.flush_due(now_ms);
        cx.stats.add(Counter::RecordsCarried, cx.commit.carry_if_due(&cx.groups));
        while let Some((append, request)) = cx.commit.journal.poll(cx.pace.for_appends(), now_ms) {
            cx.pace.record_append(now_ms);
            cx.stats.count(Counter::Appends);
            if let JournalRequest::Append { entry, .. } = &request {
                cx.stats.add(Counter::AppendBytes, entry.len());
            }
            actions.push(call(OwnPurpose::Append(append), Request::Journal(tenure, request)));
        }
        while let Some((id, request)) = cx.commit.write_back.poll(now_ms) {
            if let Request::Records(_, RecordRequest::WriteBack(images)) = &request {
                cx.stats.add(Counter::RecordsWrittenBack, images.count());
            }
            actions.push(call(OwnPurpose::WriteBack(id), request));
        }
        let (journal, bytes_max) = (&mut cx.commit.journal, cx.config.archive_bytes_max);
        let own = (tenure, cx.config.profile.name.as_str());
        if let Some((timeline, request)) =
            journal.recorder.poll(own, journal.durable(), bytes_max, now_ms)
        {
            let request = Request::Meta(MetaRequest::Archive(request));
            actions.push(call(OwnPurpose::Archive(timeline), request));
        }
        self.leases.forget_departed(cx);
        self.flush(actions);
    }

    fn flush(&mut self, actions: &mut Vec<Action>) {
        let is_unfit = !self.has_code() || self.cx.health.is_unfit();
        let cx = &mut self.cx;
        let (from, load, snapshot) =
            (cx.tenure, cx.placement.loads.own(is_unfit, cx.now_ms), cx.snapshots.entered());
        for (to, message) in cx.peers.drain() {
            cx.stats.count(Counter::PeerMessages);
            cx.stats.add(Counter::Relayed, usize::from(matches!(message, Message::Relayed { .. })));
            actions.push(Action::Send(Envelope { from, to, load, snapshot, message }));
        }
        actions.append(&mut self.answers);
    }

    fn tick(&mut self) {
        let now_ms = self.cx.now_ms;
        self.leases.tick(&mut self.cx, now_ms - self.ticked_ms);
        if self.cx.health.trials.is_out_of_touch {
            // It may have been fenced, and would then never hear of a change.
            self.end_watches("this worker cannot reach the store; try another");
        } else if self.cx.view.is_replaced() {
            self.end_watches(self.cx.view.why_closed());
        }
        let is_stalled = self.stall().is_some();
        self.cx.commit.journal.tick(now_ms, now_ms - self.ticked_ms, is_stalled);
        self.cx.commit.write_back.tick(self.cx.view.members.len(), now_ms);
        self.review_groups();
        self.review_held();
        self.review_jobs();
        self.review_time_readings();
        self.review_admission();
        self.review_placement();
        self.cx.peers.tick(&self.cx.view, self.admission.overdue_ms(), now_ms);
        let journal_ms = self.cx.commit.journal.stalled_since_ms();
        self.cx.health.trials.tick(&self.cx.peers.silent(), journal_ms, now_ms);
        self.scheduler.tick(now_ms);
        self.ticked_ms = now_ms;
    }

    fn review_placement(&mut self) {
        let cx = &mut self.cx;
        let Some(notices) = cx.placement.review(cx.now_ms, &cx.config, &cx.view, &mut cx.health)
        else {
            return;
        };
        notices
            .into_iter()
            .for_each(|(worker, notice)| cx.send(worker, Message::Placement(notice)));
        if cx.placement.loads.seeks_relief() {
            for other in self.some_others() {
                self.cx.send(other, Message::Ping(self.cx.now_ms));
            }
        }
        if self.cx.placement.seeks_successors(&self.cx.health) {
            self.ask_for_probes(&self.some_others());
        }
        if self.cx.config.rebalances && self.cx.placement.seeks_timings(&self.cx.health) {
            self.ask_for_timings(&self.some_others());
        }
    }

    /// A few live workers, and different ones each time.
    fn some_others(&self) -> Vec<Tenure> {
        let cx = &self.cx;
        let mut others: Vec<_> =
            cx.view.live().map(|it| it.tenure).filter(|it| *it != cx.tenure).collect();
        others.sort_by_key(|other| rendezvous_hash(Tenure(cx.now_ms as u32), *other));
        others.truncate(if crate::placement::lab(32) { 8 } else { LOAD_PROBES });
        others
    }

    /// Answers every job, and gives up the counts. Whatever was appended or
    /// forwarded may have committed (rule 12).
    pub(crate) fn end(mut self, actions: &mut Vec<Action>) -> Stats {
        self.end_watches("the worker lost its tenure; try again");
        for job in self.jobs.keys().collect::<Vec<_>>() {
            self.give_up(job, Code::Unavailable, "the worker lost its tenure; try again");
        }
        self.flush(actions);
        self.cx.stats
    }
}
