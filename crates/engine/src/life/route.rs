//! Taking a request in, sending it to its keys, and answering it.
//!
//! A job is answered exactly once. One that is not repeatable is never sent or
//! run again after it has been forwarded.

use std::sync::Arc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::advice::{Advice, Clue};
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};

use super::Life;
use super::admit::foreseen_wait_ms_max;
use crate::job::{Job, JobId, Origin, Phase, Task};
use crate::message::Message;
use crate::placement::{Anchor, Escort, Pull};
use crate::{Action, Counter, Submission, Ticket};

/// A forwarded job is routed again after this many ask timeouts without an answer.
const FORWARD_TIMEOUT_ASKS: u64 = 4;
/// How often deadlines are looked at.
const REVIEW_INTERVAL_MS: u64 = 40;

impl Life {
    pub(crate) fn handle_request(&mut self, ticket: Ticket, submission: Submission) {
        if self.view.id_window.is_in_force()
            && let Err(problem) = submission.check_first_sent()
        {
            return self.reply(Origin::Client(ticket), Answer::Refused(problem));
        }
        let timeout_ms = submission.timeout_ms;
        let submission = Arc::new(submission);
        let task =
            Task { submission, discovered: Vec::new(), entry: self.tenure, hops: 0, setbacks: 0 };
        self.admit(Origin::Client(ticket), timeout_ms, task);
    }

    pub(crate) fn handle_abandoned(&mut self, ticket: Ticket) {
        let is_droppable = |job: &Job| {
            matches!(job.origin, Origin::Client(it) if it == ticket)
                && !job.is_in_doubt()
                && !matches!(job.phase, Phase::Running)
        };
        if let Some((id, _)) = self.jobs.iter().find(|(_, job)| is_droppable(job)) {
            self.give_up(id, Code::Timeout, "the caller hung up");
        }
    }

    pub(super) fn handle_forward(&mut self, from: Tenure, job: JobId, timeout_ms: u32, task: Task) {
        if self.peers.forwards_open.insert((from, job)) {
            self.admit(Origin::Peer(from, job), timeout_ms, task);
        }
    }

    /// Sends the job to the home of its hottest key, or starts a round of gathering here.
    pub(super) fn route(&mut self, id: JobId) {
        let job = &mut self.jobs[id];
        let anchor = self.placement.anchor(job.task.wants(&self.placement).map(|(key, _)| key));
        job.escort = anchor.map_or_else(Escort::default, |anchor| Escort::of(anchor.key));
        let wait_ms_max = foreseen_wait_ms_max(job.task.submission.timeout_ms.into());
        if let Some(Anchor { key, .. }) = anchor
            && !self.lanes.join(
                &mut job.place,
                job.escort,
                job.task.entry,
                wait_ms_max,
                self.now_ms,
            )
        {
            let key = key.clone();
            return self.turn_away(id, &key);
        }
        job.anchor = match (&job.task.submission.operation, anchor) {
            (Operation::Import { .. } | Operation::Restore { .. }, _) => Pull::FIXED,
            _ if job.task.must_rally() => Pull::of_rally(self.tenure),
            (_, Some(Anchor { key, home, .. })) if self.view.has_ended(home) => {
                // Its other keys would only have to follow it to the key's next home.
                // With a share of it there is nothing to wait for, and the job would spin.
                let is_here =
                    self.cache.find(key).is_some_and(|slot| self.cache[slot].is_usable(false));
                let only = (!is_here).then(|| key.clone());
                job.anchor = Pull::COLD;
                return self.gather(id, only.as_ref());
            }
            (_, Some(Anchor { home, .. })) if home != self.tenure => return self.forward(id, home),
            (Operation::Get { .. } | Operation::Outcome { .. }, _) => Pull::NONE,
            (_, anchor) => anchor.map_or(Pull::COLD, |anchor| anchor.pull),
        };
        self.gather_in_turn(id);
    }

    pub(super) fn forward(&mut self, id: JobId, to: Tenure) {
        self.let_go(id);
        self.end_turn(id);
        let job = &mut self.jobs[id];
        job.phase = Phase::Forwarded { to, sent_ms: self.now_ms };
        self.lanes.leave_common(&mut job.place);
        let task = Task { hops: job.task.hops.saturating_add(1), ..job.task.clone() };
        let timeout_ms = job.deadline_ms.saturating_sub(self.now_ms) as u32;
        let number = self.peers.next_forward();
        self.stats.count(Counter::Forwards);
        self.send(to, Message::Forward { number, job: id, timeout_ms, task });
    }

    pub(super) fn handle_answer(&mut self, id: JobId, answer: Answer) {
        if self.jobs.get(id).is_some_and(|job| matches!(job.phase, Phase::Forwarded { .. })) {
            // A job in a great hurry is turned away by a holder that has room for all others.
            let is_patient = self.jobs[id].deadline_ms > self.now_ms + 2 * self.config.wait_ms_max;
            if answer.is_overloaded() && is_patient {
                self.lanes.back_off(&mut self.jobs[id].place, self.now_ms);
            }
            let job = self.remove(id);
            if let (Origin::Client(ticket), Answer::Decided { .. }) = (job.origin, &answer) {
                self.actions.extend(self.advice(&job).map(|advice| Action::Advise(ticket, advice)));
            }
            self.reply(job.origin, job.qualify(answer));
        }
    }

    /// Where a forwarded job's client could have sent it.
    fn advice(&self, job: &Job) -> Option<Advice> {
        let Submission { operation: Operation::Run { workflow, arguments, .. }, keys, .. } =
            &*job.task.submission
        else {
            return None;
        };
        let Anchor { key, home, pull } =
            self.placement.anchor(keys.iter()).filter(|it| !it.pull.is_counter)?;
        let clue = Clue::to(key.name(), workflow, arguments)?;
        Some(Advice {
            clue,
            url: self.view.member(home)?.profile.url.clone(),
            strength: pull.strength,
        })
    }

    /// Deals with jobs whose time or reservation has run out, or whose forward has come to nothing.
    pub(super) fn review_jobs(&mut self) {
        if self.now_ms / REVIEW_INTERVAL_MS == self.ticked_ms / REVIEW_INTERVAL_MS {
            return;
        }
        self.excuse_stuck_jobs();
        self.end_slow_turns();
        let forward_timeout_ms = FORWARD_TIMEOUT_ASKS * self.config.ask_timeout_ms;
        for id in self.jobs.keys().collect::<Vec<_>>() {
            let job = &self.jobs[id];
            let is_repeatable = job.task.submission.operation.is_repeatable();
            match job.phase {
                Phase::Running => {}
                _ if self.now_ms >= job.deadline_ms => {
                    self.stats.count(Counter::TimedOut);
                    self.give_up(id, Code::Timeout, "there was no outcome in the time allowed");
                }
                Phase::Forwarded { to, sent_ms } => {
                    let has_ended = self.view.has_ended(to);
                    if is_repeatable && (has_ended || self.now_ms >= sent_ms + forward_timeout_ms) {
                        self.stats.count(Counter::ForwardsRepeated);
                        self.jobs[id].has_copies = true;
                        // Routed afresh, it might take keys from the copy that is only slow.
                        if has_ended || self.is_silent(to) {
                            self.route(id);
                        } else {
                            self.forward(id, to);
                        }
                    } else if has_ended {
                        self.give_up(
                            id,
                            Code::Unavailable,
                            "the worker that was running it failed",
                        );
                    }
                }
                // A reservation that has run out would only crowd ready jobs out of the queue.
                Phase::Gathering { pins_until_ms, .. }
                    if job.reserves && self.now_ms >= pins_until_ms =>
                {
                    self.queue.remove(&(job.priority(), id));
                }
                _ => {}
            }
        }
    }

    pub(super) fn give_up(&mut self, id: JobId, code: Code, message: &str) {
        let job = self.remove(id);
        let answer = if job.is_in_doubt() {
            Answer::Unknown(Problem::new(code, message))
        } else {
            job.task.submission.not_run(code, message)
        };
        self.reply(job.origin, answer);
    }

    pub(super) fn remove(&mut self, id: JobId) -> Job {
        self.let_go(id);
        self.end_turn(id);
        let mut job = self.jobs.remove(id).expect("a job is removed once");
        self.lanes.leave(&mut job.place, self.now_ms);
        self.job_bytes -= job.task.submission.bytes();
        job
    }

    pub(super) fn reply(&mut self, origin: Origin, answer: Answer) {
        match origin {
            Origin::Client(ticket) => self.actions.push(Action::Answer(ticket, answer)),
            Origin::Peer(tenure, job) => {
                self.peers.forwards_open.remove(&(tenure, job));
                self.send(tenure, Message::Answer(job, answer));
            }
        }
    }
}
