//! Running a batch of an import or a restore only while its client is still there.
//!
//! A network can deliver a batch long after its command was killed, and it would then undo whatever
//! has been written since. So a batch that has its keys is answered with a nonce, and runs only if
//! that comes back while it still has them. It takes effect at the moment that it got them, which was
//! before the client last spoke. So a confirmation that is late does no harm, and no clock matters.
//!
//! A batch that turns out to need more keys is held again, under a new nonce.

use std::mem;

use leaseflow_protocol::request::{Answer, Code, Nonce, Problem};

use super::state::Coordinator;
use crate::scheduler::{Job, Origin};

pub(super) const UNCONFIRMED: &str = "the batch was not confirmed while it had its keys";

impl Coordinator {
    pub(super) fn ask_for_confirmations(&mut self) {
        for (id, nonce) in self.scheduler.held.take_untold() {
            // Or a few whose clients have gone would fill the window, and hold up other keys.
            self.admission.excuse(&mut self.jobs[id].seat);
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

    /// Frees the keys of batches that are out of time, or whose credential is revoked, since a
    /// revocation would wait for as long as they asked. Confirmed ones that were with them start over.
    pub(super) fn review_held(&mut self) {
        while let Some(mut held) = self.scheduler.held.pop_late(|id| {
            let Job { deadline_ms, task, .. } = &self.jobs[id];
            self.cx.now_ms >= *deadline_ms
                || self.access.check(task.submission.bearer.as_ref()).is_err()
        }) {
            for (id, _) in held.unconfirmed {
                held.part.runs.retain(|run| run.job != id);
                self.time_out(id);
            }
            self.commit(held.part, 0.0);
        }
    }
}
