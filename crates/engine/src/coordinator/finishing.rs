//! From an executor's results, another worker's answer or a deadline, to a job's one answer.

use std::mem;

use leaseflow_protocol::request::{Answer, Code, Problem};

use super::state::Coordinator;
use crate::action::Action;
use crate::admission::TOO_SLOW;
use crate::commit::Waiter;
use crate::execute::{Part, RunEnd, answer_bytes};
use crate::ids::{JobId, Ticket};
use crate::leases::Stage;
use crate::membership::Renewing;
use crate::peers::Message;
use crate::scheduler::{Job, Origin, Phase};
use crate::stages::{Lap, Stages};
use crate::stats::Counter;

/// A forwarded job is routed again after this many peer timeouts without an answer.
const FORWARD_TIMEOUTS: u64 = 4;
/// A job that still waits for its turn when only this part of its time is left is refused.
pub(super) const LAST_SHARE: u32 = 4;
/// Behind a full journal, so is one that has less than this many times that journal's lag.
const LAGS_MIN: u64 = 2;
/// How often deadlines are looked at.
const REVIEW_INTERVAL_MS: u64 = 40;

impl Coordinator {
    pub(super) fn take_back(&mut self, part: Part) {
        let (executor, mut part) = (part.executor, Some(part));
        while let Some((part, run_ms)) =
            self.scheduler.take_back(&mut self.cx, executor, part.take())
        {
            self.commit(part, run_ms);
        }
    }

    /// The answers join the open entry before their writes do. So nothing may close that entry in
    /// between, or an answer could leave while its writes can still be lost.
    pub(super) fn commit(&mut self, part: Part, run_ms: f32) {
        let entry = self.cx.commit.journal.open_sequence();
        let mut unfinished = Vec::new();
        let is_large = self.is_large(&part);
        self.watch_keys_of(&part);
        if !part.is_inline {
            part.runs.iter().for_each(|run| self.leases.prefetch_keys_of(run.job));
        }
        for run in part.runs {
            self.jobs[run.job].stopwatch.record_run(part.began_us, self.cx.clock_us);
            match run.end {
                RunEnd::Answered(answer) => {
                    let own = if is_large { &part.cell_indexes[run.cells] } else { &[] };
                    let written_bytes =
                        own.iter().map(|it| part.cells[*it].bytes_per_write()).sum();
                    self.hold_answer(run.job, answer, run_ms, written_bytes);
                }
                end => {
                    // The keys that it wants may be named after its new `tx.now`.
                    let submission = &mut self.jobs[run.job].task.submission;
                    if run.submission.now_ms() > submission.now_ms()
                        || run.submission.tried.is_some()
                    {
                        *submission = run.submission;
                    }
                    unfinished.push((run.job, end));
                }
            }
        }
        let open = self.cx.commit.journal.open_sequence();
        assert_eq!(open, entry, "rule 10: answers are in the entry that has their writes");
        let journal = &mut self.cx.commit.journal;
        let position = part.cells.iter().any(|cell| cell.writes > 0).then(|| journal.position());
        journal.recorder.end_part(&part.timing, part.snapshot, position);
        self.leases.check_in(&mut self.cx, part.cells, part.snapshot);
        self.cx.deployments.end_part(part.deployment, &mut self.cx.commit.journal);
        self.cx.cutoffs.barrier.end_part(part.cutoff, &mut self.cx.commit.journal);
        for (job, end) in unfinished {
            self.jobs[job].turn_ms += run_ms;
            match end {
                RunEnd::Missed(wants) => self.rerun(job, wants),
                RunEnd::NeedsTime => self.await_time(job),
                RunEnd::Reconnoitred(wants) => self.rerun_in_order(job, wants),
                _ => self.leases.make_ready(&self.cx, job),
            }
        }
    }

    fn hold_answer(&mut self, id: JobId, answer: Answer, run_ms: f32, written_bytes: usize) {
        let (job, cx) = (&mut self.jobs[id], &mut self.cx);
        let (_, round_ms) = self.leases.round(id);
        self.admission.record_run(&job.seat, round_ms, written_bytes);
        self.admission.finish(&mut job.seat, round_ms as f32 + run_ms, cx.now_ms);
        self.leases.record_uses(cx, id, &job.task);
        job.crossed_workers |= self.leases.let_go(id);
        cx.placement.habits.record_stay(job.task.submission.workflow);
        cx.stats.count(Counter::Finished);
        cx.stats.add(Counter::FinishedLocally, usize::from(!job.crossed_workers));
        job.answer_bytes = answer_bytes(&answer) as u32;
        self.scheduler.answer_bytes += job.answer_bytes as usize;
        job.phase = Phase::Committing(answer);
        job.stopwatch.begin(Lap::Commit, cx.clock_us);
        cx.commit.journal.hold(Waiter::Answer(id));
    }

    /// The job is gone if its time ran out.
    pub(super) fn answer_committed(&mut self, id: JobId) {
        let Some(mut job) = self.remove(id) else {
            return self.access.handle_overdue_commit(id);
        };
        let Phase::Committing(mut answer) = mem::replace(&mut job.phase, Phase::Queued) else {
            unreachable!("a job that waits for the journal has run");
        };
        self.admission.record_commit(&job.seat, self.cx.now_ms);
        // Another copy may be at a worker whose older code takes these arguments.
        if let Answer::Refused(Problem { code: Code::InvalidArguments | Code::TooLarge, message }) =
            &answer
            && job.task.submission.command.id().is_some()
            && self.cx.view.is_deploying()
        {
            let message = format!("{message}; but a deploy is under way, so ask again");
            answer = Answer::Unknown(Problem::new(Code::Unavailable, message));
        }
        let answer = job.qualify(answer);
        self.advise(&job, &answer);
        match job.origin {
            Origin::Peer(from, id) => {
                self.forwards_open.remove(&(from, id));
                self.cx.send(from, Message::TimedAnswer(id, answer, job.stopwatch.stages));
            }
            origin => self.reply(origin, answer),
        }
    }

    /// Takes the answer of the worker that a job was forwarded to.
    pub(super) fn handle_answer(&mut self, id: JobId, answer: Answer, stages: Stages) {
        let Some(job @ Job { phase: Phase::Forwarded { .. }, .. }) = self.jobs.get_mut(id) else {
            return;
        };
        job.stopwatch.stages = stages;
        let cx = &self.cx;
        if !answer.is_overloaded() {
            // Whether its wait there was too long is for that worker to judge.
            self.admission.finish(&mut job.seat, f32::INFINITY, cx.now_ms);
        } else if job.deadline_ms > cx.now_ms + 2 * cx.config.delay_target_ms {
            // A job in a great hurry is refused by a holder that has room for all others.
            self.admission.back_off(&mut job.seat);
        }
        let job = self.remove(id).expect("it was just found");
        self.advise(&job, &answer);
        self.reply(job.origin, job.qualify(answer));
    }

    pub(crate) fn handle_abandoned(&mut self, ticket: Ticket) {
        self.end_watch(ticket, Code::Timeout, "the caller hung up");
        self.abandoned.insert(ticket);
    }

    /// Few callers hang up, so their jobs are searched for, and no other pays for an index.
    pub(super) fn drop_abandoned(&mut self) {
        if self.abandoned.is_empty() {
            return;
        }
        let abandoned = mem::take(&mut self.abandoned);
        for id in self.jobs.keys().collect::<Vec<_>>() {
            if let Origin::Client(ticket) = self.jobs[id].origin
                && abandoned.contains(&ticket)
                && !self.jobs[id].is_in_doubt()
                && self.leases.stage(id) != Some(Stage::Running)
            {
                self.give_up(id, Code::Timeout, "the caller hung up");
            }
        }
    }

    /// Deals with jobs that are out of time or slow to gather, whose token has been revoked, or
    /// whose forward has come to nothing.
    pub(super) fn review_jobs(&mut self) {
        let now_ms = self.cx.now_ms;
        if now_ms / REVIEW_INTERVAL_MS == self.ticked_ms / REVIEW_INTERVAL_MS {
            return;
        }
        for id in self.jobs.keys().collect::<Vec<_>>() {
            let job = &self.jobs[id];
            let stage =
                matches!(job.phase, Phase::Started).then(|| self.leases.stage(id)).flatten();
            let has_begun =
                stage == Some(Stage::Running) || matches!(job.phase, Phase::Committing(_));
            if !has_begun
                && let Err(problem) = self.access.check(job.task.submission.bearer.as_ref())
            {
                self.give_up(id, problem.code, &problem.message);
                continue;
            }
            match (&job.phase, stage) {
                (_, Some(Stage::Running)) => {}
                _ if now_ms >= job.deadline_ms => self.time_out(id),
                // A burst is admitted before its pace is known, and may have been too long.
                (Phase::Queued | Phase::Started, _) if self.is_too_late(job) => {
                    self.cx.stats.count(Counter::Overloaded);
                    self.give_up(id, Code::Overloaded, TOO_SLOW);
                }
                (_, Some(Stage::Gathering { .. })) if self.should_divert(id) => self.divert(id),
                (_, Some(Stage::Gathering { .. })) => {
                    self.suspect_recovery(id);
                    self.review_gathering(id);
                }
                (Phase::Queued, _) => self.admission.review_queued(&mut self.jobs[id].seat, now_ms),
                (Phase::Forwarded { .. }, _) => self.review_forward(id),
                _ => {}
            }
        }
        self.set_aside_those_behind_held();
        let bearers = self.jobs.values().filter_map(|job| job.task.submission.bearer.as_ref());
        let enforced = self.access.enforced();
        self.access.review(bearers);
        if self.access.enforced() > enforced {
            self.end_revoked_watches();
        }
    }

    /// Whether a job that has not run has too little time left for the work ahead of it. A stall is
    /// waited out, and so is a key that is slow to come.
    pub(super) fn is_too_late(&self, job: &Job) -> bool {
        let (journal, now_ms) = (&self.cx.commit.journal, self.cx.now_ms);
        let left_ms = job.deadline_ms - now_ms;
        let is_late = left_ms < u64::from(job.task.submission.timeout_ms / LAST_SHARE);
        if journal.is_full() && self.stall().is_none() {
            return is_late || left_ms < LAGS_MIN * journal.lag_ms(now_ms);
        }
        is_late && matches!(job.phase, Phase::Queued) && self.admission.is_moving(&job.seat, now_ms)
    }

    /// A new view may show that the worker which has a job has ended.
    pub(super) fn review_forwards(&mut self) {
        for id in self.jobs.keys().collect::<Vec<_>>() {
            self.review_forward(id);
        }
    }

    fn review_forward(&mut self, id: JobId) {
        let (job, cx) = (&mut self.jobs[id], &mut self.cx);
        let Phase::Forwarded { to, sent_ms, is_relayed } = job.phase else { return };
        let has_ended = cx.view.has_ended(to);
        let is_late = cx.now_ms >= sent_ms + FORWARD_TIMEOUTS * cx.config.peer_timeout_ms;
        // Even on a detour its answer may have taken the broken link, which the other end finds later.
        let is_lost = if is_relayed { is_late } else { cx.peers.is_relayed(to) };
        if !has_ended && !is_late && !is_lost {
            return;
        }
        if job.task.submission.command.is_repeatable() {
            cx.stats.count(Counter::ForwardsRepeated);
            job.has_copies = true;
            // Routed afresh, it might take keys from the copy that is only slow.
            if has_ended || cx.peers.is_silent(to) { self.route(id) } else { self.forward(id, to) }
        } else if has_ended {
            self.give_up(id, Code::Unavailable, "the worker that was running it failed");
        } else if is_lost {
            self.give_up(id, Code::Unavailable, "the link to the worker that was running it broke");
        }
    }

    pub(super) fn time_out(&mut self, id: JobId) {
        self.cx.stats.count(Counter::TimedOut);
        self.give_up(id, Code::Timeout, "there was no outcome in the time allowed");
    }

    pub(super) fn give_up(&mut self, id: JobId, code: Code, message: &str) {
        let job = self.remove(id).expect("a job is answered once");
        if matches!(job.phase, Phase::Committing(_)) {
            self.access.handle_overdue(id, job.task.submission.bearer);
        }
        let answer = if job.is_in_doubt() {
            Answer::Unknown(Problem::new(code, message))
        } else {
            job.task.submission.not_run(code, message)
        };
        self.reply(job.origin, answer);
    }

    fn remove(&mut self, id: JobId) -> Option<Job> {
        let mut job = self.jobs.remove(id)?;
        if matches!(job.phase, Phase::Started) {
            self.leases.let_go(id);
        }
        self.admission.remove(&mut job.seat);
        self.scheduler.answer_bytes -= job.answer_bytes as usize;
        self.report_stages(&mut job);
        Some(job)
    }

    fn report_stages(&mut self, Job { origin, stopwatch, task, .. }: &mut Job) {
        stopwatch.begin(Lap::Other, self.cx.clock_us);
        let (Origin::Client(ticket), stages) = (*origin, stopwatch.stages) else { return };
        self.cx.stats.add(Counter::GatherMicroseconds, stages.gather_us as usize);
        self.cx.stats.add(Counter::RunMicroseconds, stages.run_us as usize);
        self.cx.stats.add(Counter::CommitMicroseconds, stages.commit_us as usize);
        if task.submission.is_timed {
            self.answers.push(Action::Time(ticket, stages, task.submission.clone()));
        }
    }

    pub(super) fn reply(&mut self, origin: Origin, answer: Answer) {
        match origin {
            Origin::Client(ticket) => self.answers.push(Action::Answer(ticket, answer)),
            Origin::Peer(tenure, job) => {
                self.forwards_open.remove(&(tenure, job));
                self.cx.send(tenure, Message::Answer(job, answer));
            }
            Origin::Watch(id) => {
                let (config, now_ms) = (&self.cx.config, self.cx.now_ms);
                self.watches.handle_answer(id, answer, &mut self.leases, config, now_ms);
            }
            Origin::Nobody => {}
        }
    }
}
