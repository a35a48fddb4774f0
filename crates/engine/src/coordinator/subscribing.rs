//! Running watches' queries, and answering their waiters.

use std::sync::Arc;

use leaseflow_protocol::Space;
use leaseflow_protocol::request::{Answer, Code, Problem};

use super::state::Coordinator;
use crate::execute::{Part, RunEnd};
use crate::ids::Ticket;
use crate::peers::Task;
use crate::scheduler::Origin;
use crate::stats::Counter;
use crate::submission::Submission;
use crate::watches::Step;

impl Coordinator {
    pub(super) fn add_watch(&mut self, ticket: Ticket, submission: Arc<Submission>) {
        let (config, now_ms) = (&self.cx.config, self.cx.now_ms);
        let allowed = self.access.check(submission.bearer.as_ref());
        if let Err(no) = allowed.and_then(|()| self.watches.add(ticket, submission, config, now_ms))
        {
            self.reply(Origin::Client(ticket), Answer::Refused(no));
        }
    }

    pub(super) fn poll_watches(&mut self) {
        if self.watches.is_unused() {
            return;
        }
        for step in self.watches.poll(&mut self.leases, self.cx.now_ms) {
            match step {
                Step::Run(id, submission) => {
                    self.cx.stats.count(Counter::WatchRuns);
                    let (timeout_ms, entry) = (submission.timeout_ms, self.cx.tenure);
                    let task =
                        Task { submission, discovered: Vec::new(), entry, hops: 0, restarts: 0 };
                    self.admit(Origin::Watch(id), timeout_ms, task);
                }
                Step::Answer(ticket, bearer, answer) => {
                    let refusal = self.access.check(bearer.as_ref()).err();
                    self.reply(Origin::Client(ticket), refusal.map_or(answer, Answer::Refused));
                }
            }
        }
    }

    /// For a part that is about to be checked in. Its outbox is among every run's cells.
    pub(super) fn watch_keys_of(&mut self, part: &Part) {
        if self.watches.is_unused() {
            return;
        }
        for run in part.runs.iter().filter(|run| matches!(run.end, RunEnd::Answered(_))) {
            let Origin::Watch(id) = self.jobs[run.job].origin else { continue };
            let cells = part.cell_indexes[run.cells.clone()].iter().map(|it| &part.cells[*it]);
            let cells = cells.filter(|cell| cell.key.space() != Space::Queue);
            self.watches.handle_read(id, cells, &mut self.leases, self.cx.now_ms);
            if part.deployment < self.cx.deployments.entered() {
                self.watches.wake(id);
            }
        }
    }

    /// Sends every waiter to another worker.
    pub(super) fn end_watches(&mut self, message: &str) {
        for ticket in Vec::from_iter(self.watches.waiters().map(|(ticket, _)| ticket)) {
            self.end_watch(ticket, Code::Unavailable, message);
        }
    }

    pub(super) fn end_revoked_watches(&mut self) {
        let revoked = |(ticket, bearer)| Some((ticket, self.access.check(bearer).err()?));
        for (ticket, problem) in Vec::from_iter(self.watches.waiters().filter_map(revoked)) {
            self.end_watch(ticket, problem.code, &problem.message);
        }
    }

    /// Does nothing unless the ticket is a waiter's.
    pub(super) fn end_watch(&mut self, ticket: Ticket, code: Code, message: &str) {
        if self.watches.remove(ticket, self.cx.now_ms).is_some() {
            self.reply(Origin::Client(ticket), Answer::Refused(Problem::new(code, message)));
        }
    }
}
