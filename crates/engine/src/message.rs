//! What workers say to each other. Any of it may be lost, repeated or overtaken.

use leaseflow_protocol::request::Answer;
use leaseflow_protocol::{Cut, Key, Record, Stamp, Tenure, Token};
use serde::{Deserialize, Serialize};

use crate::job::{JobId, Task};
use crate::placement::{Pull, Reason, Usage};
use crate::submission::Priority;

/// A message from one tenure to another. The shell looks only at the addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// The sender.
    pub from: Tenure,
    /// The receiver. No other tenure acts on it, even at the same address.
    pub to: Tenure,
    /// The sender has no room for more hot keys.
    pub(crate) is_busy: bool,
    /// The latest cut that the sender has entered.
    pub(crate) cut: Cut,
    pub(crate) message: Message,
}

impl Envelope {
    /// Whether one of the two workers has waited a while for the other, so the path may be dead.
    pub fn shows_doubt(&self) -> bool {
        matches!(self.message, Message::Ping | Message::Pong)
    }
}

/// One try at acquiring one key. A tenure never reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attempt(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Ask(Key, Ask),
    /// What became of an ask.
    Reply(Key, Attempt, Box<AskReply>),
    /// Stop reading the key from your cache, as of any share up to this stamp.
    Recall(Key, Stamp),
    Released(Key, Stamp),
    /// Run this. Numbers rise, so that a repeat can be dropped.
    Forward {
        number: u64,
        job: JobId,
        timeout_ms: u32,
        task: Task,
    },
    Answer(JobId, Answer),
    /// Where to send work: these keys of mine pull this hard, or no longer do.
    Hints(Vec<(Key, Pull)>),
    /// You have a portion of this counter, so work that only counts with it need not come here.
    Portion(Key),
    Ping,
    Pong,
}

impl Message {
    /// Whether the receiver is expected to say something back.
    pub(crate) fn is_question(&self) -> bool {
        matches!(self, Self::Ask(..) | Self::Recall(..) | Self::Forward { .. } | Self::Ping)
    }

    /// Whether it shows that messages get through both ways.
    pub(crate) fn is_response(&self) -> bool {
        matches!(self, Self::Reply(..) | Self::Released(..) | Self::Answer(..) | Self::Pong)
    }
}

/// A request for a key's lease. One that is still waiting travels with the key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub from: Tenure,
    pub attempt: Attempt,
    /// The token under which the asker believes that the key is held.
    pub token: Token,
    pub terms: Terms,
}

impl Ask {
    /// The lowest goes first. A forward that is repeated leaves copies of one
    /// request at two workers, and without a tie-break each would give way for ever.
    pub(crate) fn rank(&self) -> (Priority, Tenure) {
        (self.terms.priority, self.from)
    }
}

/// How badly a key is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// That of the oldest workflow that waits for the key.
    pub priority: Priority,
    /// The workflows would rather travel to the key, if it pulls harder than this.
    pub anchor: Pull,
    /// A read lease will not do.
    pub exclusive: bool,
    /// The asker only lent the key.
    pub is_lender: bool,
}

impl Terms {
    /// Terms that satisfy both.
    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            priority: self.priority.min(other.priority),
            anchor: self.anchor.max(other.anchor),
            exclusive: self.exclusive || other.exclusive,
            is_lender: self.is_lender || other.is_lender,
        }
    }
}

/// Every record in a reply is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AskReply {
    Grant(Grant),
    /// You may read this from your cache until it is recalled.
    Share(Record),
    /// I do not hold the key. This is the last that I know of it.
    Moved(Record),
    /// The key stays here: send the work.
    Stay(Pull),
}

/// A lease, with all that its last holder knew about who wants it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub record: Record,
    pub asks: Vec<Ask>,
    pub heat: f32,
    pub usage: Option<(Usage, Reason)>,
}
