//! Running a batch of an import or a restore only while its client is still there.
//!
//! A network can deliver a batch long after its command was killed, and it would then undo whatever
//! has been written since. So a batch that has its keys is answered with a nonce, and runs only if
//! that comes back while it still has them. It takes effect at the moment that it got them, which was
//! before the client last spoke. So a confirmation that is late does no harm, and no clock matters.
//!
//! A batch that turns out to need more keys is held again, under a new nonce. Its client chooses
//! its timeout, so that alone does not bound how long others wait.

use std::mem;

use leaseflow_protocol::request::{Answer, Code, Nonce, Problem};

use super::state::Coordinator;
use crate::execute::Run;
use crate::ids::Set;
use crate::leases::Stage;
use crate::scheduler::{HeldPart, Job, Origin};

pub(super) const UNCONFIRMED: &str = "the batch was not confirmed while it had its keys";
/// A batch that has been unconfirmed for this long gives way to anything that waits for it.
const HOLD_MS_MAX: u64 = 2000;

impl Coordinator {
    pub(super) fn ask_for_confirmations(&mut self) {
        for (id, nonce) in self.scheduler.held.take_untold() {
            // Or a few whose clients have gone would take this worker's room, and hold up other keys.
            self.admission.set_aside(&mut self.jobs[id].seat);
            let origin = mem::replace(&mut self.jobs[id].origin, Origin::Nobody);
            self.reply(origin, Answer::Held(nonce));
        }
    }

    /// The batch's next answer goes to whoever has confirmed it.
    pub(super) fn confirm(&mut self, origin: Origin, nonce: Nonce) {
        let Some(id) = self.scheduler.held.confirm(nonce) else {
            // This may be a copy of a confirmation that came in time.
            return self.reply(origin, Answer::Unknown(Problem::new(Code::Timeout, UNCONFIRMED)));
        };
        self.jobs[id].origin = origin;
    }

    /// Jobs that wait for a held batch, or for a job that does, would take this worker's room.
    pub(super) fn set_aside_those_behind_held(&mut self) {
        if self.scheduler.held.is_empty() {
            return;
        }
        let (leases, mut promised) = (&self.leases, Set::default());
        let is_ready = |id| matches!(leases.stage(id), Some(Stage::Ready { .. }));
        let mut ready = Vec::from_iter(self.jobs.iter_mut().filter(|(id, _)| is_ready(*id)));
        ready.sort_unstable_by_key(|(id, job)| (job.tag, job.priority(), *id));
        for (id, job) in ready {
            let lines = || leases.keys_of(id).filter(|key| key.is_writable).map(|key| key.line);
            if self.scheduler.held.blocks(leases, id) || lines().any(|it| promised.contains(&it)) {
                promised.extend(lines());
                self.admission.set_aside(&mut job.seat);
            }
        }
    }

    /// Frees the keys of batches that are out of time, that have kept others waiting too long, or
    /// whose credential is revoked. Confirmed ones that were with them start over.
    pub(super) fn review_held(&mut self) {
        while let Some(mut held) = self.scheduler.held.pop_if(|HeldPart { part, unconfirmed }| {
            let is_late = |run: &Run| {
                let Job { deadline_ms, task, .. } = &self.jobs[run.job];
                self.cx.now_ms >= *deadline_ms
                    || self.access.check(task.submission.bearer.as_ref()).is_err()
            };
            let is_awaited = || {
                part.snapshot < self.cx.snapshots.entered()
                    || part.deployment < self.cx.deployments.entered()
                    || part.cutoff < self.cx.cutoffs.barrier.entered()
                    || self.cx.view.is_closed()
                    || part.cells.iter().any(|cell| self.leases.is_awaited(cell.line))
                    || part
                        .runs
                        .iter()
                        .any(|it| self.admission.is_in_the_way(&self.jobs[it.job].seat))
            };
            let is_overdue =
                !unconfirmed.is_empty() && self.cx.now_ms >= part.began_ms + HOLD_MS_MAX;
            part.runs.iter().any(is_late) || is_overdue && is_awaited()
        }) {
            for (id, _) in held.unconfirmed {
                held.part.runs.retain(|run| run.job != id);
                self.time_out(id);
            }
            self.commit(held.part, 0.0);
        }
    }
}
