//! A client's request inside the worker, and the way back for its answer.
//!
//! The request does not depend on its client: if that hangs up, the work goes
//! on and only the answer is dropped.

use std::sync::Arc;
use std::time::Instant;

use leaseflow_protocol::advice::Advice;
use leaseflow_protocol::batch::Return;
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use tokio::sync::oneshot;

use crate::admission::Pass;
use crate::metrics::Metrics;
use crate::outbox::Outbox;
use crate::refusals;
use crate::shell::Shell;

pub(crate) struct Request {
    pub(crate) operation: Operation,
    pub(crate) asker: Asker,
}

/// Whoever waits for an admitted request.
pub(crate) struct Asker {
    pub(crate) route: Route,
    pub(crate) admitted: Instant,
    pub(crate) timeout_ms: u32,
    pub(crate) pass: Pass,
    pub(crate) advice: Option<Advice>,
    /// Whether it may see the outcomes of requests other than its own.
    pub(crate) may_read: bool,
}

pub(crate) enum Route {
    Http(oneshot::Sender<Answer>),
    Batch { outbox: Arc<Outbox>, number: u64 },
}

impl Asker {
    pub(crate) fn answer(self, mut answer: Answer, now: Instant, shell: &Shell) {
        if answer.is_overloaded() {
            return refusals::send(shell, self.route, answer, now, self.timeout_ms);
        }
        if !self.may_read && matches!(answer, Answer::IdReused { .. }) {
            answer = Answer::Refused(Problem::id_reused());
        }
        shell.metrics.waits.record(now.saturating_duration_since(self.admitted));
        self.route.send(answer, self.advice, &shell.metrics);
        // Only now, so that a worker that has drained has no answer left to give.
        drop(self.pass);
    }
}

impl Route {
    pub(crate) fn send(self, mut answer: Answer, advice: Option<Advice>, metrics: &Metrics) {
        // A full outbox stops the reading, so these short frames are bounded in number.
        if matches!(&self, Self::Batch { outbox, .. } if outbox.is_full()) {
            let message = "answers are not being read; read them faster";
            answer = Answer::Unknown(Problem::new(Code::Overloaded, message));
        }
        metrics.answered(&answer);
        match self {
            Self::Http(sender) => drop(sender.send(answer)),
            Self::Batch { outbox, number } => {
                outbox.push(&Return { number, answer, advice });
            }
        }
    }
}
