//! What workers say to each other. Any of it may be lost, repeated or overtaken.

use std::sync::Arc;

use leaseflow_protocol::expiry::ClockLag;
use leaseflow_protocol::request::Answer;
use leaseflow_protocol::store::RecordGroup;
use leaseflow_protocol::{FencingToken, Key, Record, SnapshotEpoch, Stamp, Tenure, Value};
use serde::{Deserialize, Serialize};

use crate::ids::{Attempt, JobId, Priority};
use crate::placement::{Load, Notice, Placement, Reason, Terms, Usage, Weight};
use crate::stages::Stages;
use crate::submission::Submission;
use crate::transaction::Want;

/// A message from one tenure to another. The shell looks only at the addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// The sender.
    pub from: Tenure,
    /// The receiver. No other tenure acts on it, even at the same address.
    pub to: Tenure,
    /// How much the sender has to do.
    pub(crate) load: Load,
    /// The latest snapshot that the sender has entered.
    pub(crate) snapshot: SnapshotEpoch,
    pub(crate) message: Message,
}

impl Envelope {
    /// Whether one of the two workers has waited a while for the other, so the path may be dead.
    pub fn shows_doubt(&self) -> bool {
        matches!(self.message, Message::Ping(_) | Message::Pong(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    LeaseRequest(Key, LeaseRequest),
    /// What became of a lease request.
    Reply(Key, Attempt, Box<LeaseReply>),
    /// Stop reading the key from your cache, as of any read lease up to this stamp.
    Revoke(Key, Stamp),
    Released(Key, Stamp),
    /// Run this. Numbers rise, so that a repeat can be dropped.
    Forward {
        number: u64,
        job: JobId,
        timeout_ms: u32,
        task: Task,
    },
    Answer(JobId, Answer),
    Placement(Notice),
    /// A message that goes through a third worker, round a broken link.
    Relayed {
        from: Tenure,
        to: Tenure,
        /// Encoded, since to decode a type that holds itself takes a stack as deep as its sender likes.
        message: Value,
    },
    /// With the sender's time, which the pong gives back.
    Ping(u64),
    Pong(u64),
    /// My claims or write-backs of these keys go unanswered. Can you read them?
    Probe(RecordGroup, Vec<Key>),
    /// I could. If not, nothing is said.
    Reached(RecordGroup),
    /// My commits are slow. How long does one of yours take?
    Time,
    /// So many milliseconds.
    Timed(u64),
    /// As `Answer`, with where its time went.
    TimedAnswer(JobId, Answer, Stages),
    /// As `Forward`, for a submission with a lag.
    LaggingForward {
        number: u64,
        job: JobId,
        timeout_ms: u32,
        task: Task,
        lag: ClockLag,
    },
}

impl Message {
    /// Wraps it for a third worker to pass on.
    pub(crate) fn relayed(&self, from: Tenure, to: Tenure) -> Self {
        let message = postcard::to_stdvec(self).expect("our own messages can be encoded").into();
        Self::Relayed { from, to, message }
    }

    /// Whether the receiver is expected to say something back.
    pub(crate) fn is_question(&self) -> bool {
        matches!(
            self,
            Self::LeaseRequest(..)
                | Self::Revoke(..)
                | Self::Forward { .. }
                | Self::LaggingForward { .. }
                | Self::Ping(_)
        )
    }

    /// Whether it shows that messages get through both ways.
    pub(crate) fn is_response(&self) -> bool {
        matches!(
            self,
            Self::Reply(..)
                | Self::Released(..)
                | Self::Answer(..)
                | Self::TimedAnswer(..)
                | Self::Pong(_)
        )
    }
}

/// The part of a job that travels with it from worker to worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Task {
    pub submission: Arc<Submission>,
    /// What its last run touched, if that ended at a key that was not gathered, and
    /// then a few spare keys that earlier runs touched.
    pub discovered: Vec<Want>,
    /// Where the client sent it.
    pub entry: Tenure,
    pub hops: u8,
    pub restarts: u8,
}

impl Task {
    /// Every key that it is known to need, some perhaps twice, and whether it writes that.
    pub(crate) fn wants<'a>(
        &'a self,
        placement: &'a Placement,
    ) -> impl Iterator<Item = (&'a Key, bool)> {
        let declared = self.submission.keys.iter().map(|key| (placement.stand_in(key), false));
        declared.chain(self.discovered.iter().map(|Want { key, exclusive, is_counter }| {
            (if *is_counter { placement.stand_in(key) } else { key }, *exclusive)
        }))
    }
}

/// A request for a key's lease. One that is still waiting travels with the key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseRequest {
    pub from: Tenure,
    pub attempt: Attempt,
    /// The token under which the asker believes that the key is held.
    pub token: FencingToken,
    pub terms: Terms,
}

impl LeaseRequest {
    /// The lowest goes first. A forward that is repeated leaves copies of one
    /// request at two workers, and without a tie-break each would give way for ever.
    pub(crate) fn rank(&self) -> (Priority, Tenure) {
        (self.terms.priority, self.from)
    }
}

/// Every record in a reply is durable, or is an early release.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeaseReply {
    Grant(Grant),
    /// You may read this from your cache until it is revoked.
    ReadLease(Record),
    /// I do not hold the key. This is the last that I know of it.
    Moved(Record),
    /// The key stays here: send the work.
    Stay(Weight),
    /// I have let go of the key: claim it, with this record.
    Free {
        record: Record,
        heat: f32,
    },
}

/// A lease, with all that its last holder knew about who wants it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub record: Record,
    pub requests: Vec<LeaseRequest>,
    pub heat: f32,
    pub usage: Option<(Usage, Reason)>,
}
