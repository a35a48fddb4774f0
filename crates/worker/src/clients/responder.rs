//! The way back to the client of one request.

use std::sync::Arc;
use std::time::Instant;

use leaseflow_net::access::Caller;
use leaseflow_protocol::advice::Advice;
use leaseflow_protocol::batch::Return;
use leaseflow_protocol::request::{Answer, Code, Problem};
use tokio::sync::oneshot;

use crate::clients::limits::Reservation;
use crate::sockets::outbox::Outbox;
use crate::stats::metrics::Metrics;
use crate::stats::timing::Timing;

/// Answers a request that has memory reserved, once.
pub(crate) struct Responder {
    pub(crate) reply_to: ReplyTo,
    pub(crate) received: Instant,
    pub(crate) timeout_ms: u32,
    pub(crate) reservation: Reservation,
    pub(crate) caller: Caller,
    /// Whether the client may see the outcomes of requests other than its own.
    pub(crate) may_read: bool,
    /// Told before the answer is sent, if the request reaches the engine.
    pub(crate) timing: Option<oneshot::Sender<Timing>>,
}

pub(crate) enum ReplyTo {
    Http(oneshot::Sender<Answer>),
    Batch {
        outbox: Arc<Outbox>,
        number: u64,
    },
    /// The worker itself asked, for its queues. That counts as no client's request.
    Step(oneshot::Sender<Answer>),
}

/// A responder is dropped unanswered only when its worker stops.
pub(crate) fn or_stopped(received: Result<Answer, oneshot::error::RecvError>) -> Answer {
    let stopped = |_| Problem::new(Code::Unavailable, "this worker stopped; ask another");
    received.map_err(stopped).unwrap_or_else(Answer::Unknown)
}

impl Responder {
    /// Whether the client has hung up, or its certificate has been revoked.
    pub(crate) fn is_abandoned(&self) -> bool {
        let has_hung_up = match &self.reply_to {
            ReplyTo::Http(sender) | ReplyTo::Step(sender) => sender.is_closed(),
            ReplyTo::Batch { outbox, .. } => outbox.is_closed(),
        };
        has_hung_up || self.caller.is_shut_out()
    }
}

impl ReplyTo {
    pub(crate) fn send(self, mut answer: Answer, advice: Option<Advice>, metrics: &Metrics) {
        // A full outbox stops the reading, so these short frames are bounded in number.
        if matches!(&self, Self::Batch { outbox, .. } if outbox.is_full()) {
            let message = "answers are not being read; read them faster";
            answer = Answer::Unknown(Problem::new(Code::Overloaded, message));
        }
        if !matches!(self, Self::Step(_)) {
            metrics.count_answer(&answer);
        }
        match self {
            Self::Http(sender) | Self::Step(sender) => drop(sender.send(answer)),
            Self::Batch { outbox, number } => {
                outbox.push(&Return { number, answer, advice });
            }
        }
    }
}
