//! The way back to the client of one request.

use std::sync::Arc;
use std::time::Instant;

use leaseflow_net::access::Caller;
use leaseflow_protocol::advice::Advice;
use leaseflow_protocol::batch::Return;
use leaseflow_protocol::request::{Answer, Code, Outcome, Problem};
use tokio::sync::oneshot;

use crate::clients::budget::Reservation;
use crate::clients::limits::unread;
use crate::sockets::outbox::{Outbox, Room};
use crate::stats::metrics::Metrics;
use crate::stats::timing::Timing;

/// An answer of this size always has room, since it takes less than its request gives back.
const SHORT_BYTES_MAX: usize = 1 << 10;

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
    pub(crate) fn send(self, answer: Answer, advice: Option<Advice>, metrics: &Metrics) {
        self.send_within(Room::All, answer, advice, metrics);
    }

    pub(crate) fn send_within(
        self,
        room: Room,
        answer: Answer,
        advice: Option<Advice>,
        metrics: &Metrics,
    ) {
        match self {
            Self::Step(sender) => drop(sender.send(answer)),
            Self::Http(sender) => {
                metrics.count_answer(&answer);
                drop(sender.send(answer));
            }
            Self::Batch { outbox, number } => {
                let bytes = Some(size_bytes(&answer)).filter(|bytes| *bytes > SHORT_BYTES_MAX);
                // A full outbox stops the reading, so short frames are bounded in number.
                outbox.push_either(bytes.map(|bytes| (bytes, room)), |has_room| {
                    let answer = if has_room { answer } else { Answer::Unknown(unread()) };
                    metrics.count_answer(&answer);
                    Return { number, answer, advice }
                });
            }
        }
    }
}

fn size_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Decided { outcome, .. } | Answer::IdReused { original: outcome } => match outcome {
            Outcome::Committed { result } => result.len(),
            Outcome::Aborted { code, message } => code.len() + message.len(),
        },
        Answer::Found(Some(value)) => value.len(),
        Answer::Refused(problem) | Answer::Unknown(problem) => problem.message.len(),
        Answer::Found(None) | Answer::Undecided | Answer::Held(_) => 0,
    }
}
