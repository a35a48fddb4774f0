//! Messages, and the worst network that could carry them.
//!
//! The network keeps every message for ever, and may deliver any of them at any
//! step. That is loss, delay, reordering and repetition in one. It also means
//! that nothing needs retrying, and that sending a message at the first moment
//! allowed covers sending it at any later one.

use std::fmt;

use crate::forecast::Premises;
use crate::record::{Key, PerKey, Record, Stamp, Tenure};

/// A position in a journal. The first entry is number 1.
pub(crate) type Sequence = u8;

/// The new state of each key that an entry changes.
pub(crate) type Facts = PerKey<Option<Record>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Entry {
    pub sequence: Sequence,
    pub facts: Facts,
    pub premises: Premises,
}

/// One tenure's try at getting one key. It spans any number of claims and asks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Attempt {
    pub tenure: Tenure,
    pub key: Key,
    pub number: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Message {
    /// To any worker at all, since hints go stale and asks travel with grants.
    Ask(Attempt),
    Claim {
        attempt: Attempt,
        known: Option<Record>,
    },
    Answer(Answer, Attempt, Record),
    Forecast(Attempt, Record),
    Append(Tenure, Entry),
    WriteBack {
        from: Tenure,
        key: Key,
        record: Record,
    },
    Recall(Recall),
    Released(Recall),
}

/// The ways in which a record reaches a worker that is trying for its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Answer {
    ClaimReply,
    Grant,
    Moved,
    Share,
}

impl fmt::Display for Answer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ClaimReply => "the store's reply",
            Self::Grant => "the grant",
            Self::Moved => "the redirection",
            Self::Share => "the share",
        })
    }
}

/// A holder's demand that a sharer stop reading.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Recall {
    pub holder: Tenure,
    pub sharer: Tenure,
    pub key: Key,
    pub stamp: Stamp,
}

/// Sorted, so that the order of sending does not tell two states apart.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Network(Vec<Message>);

impl Network {
    pub(crate) fn send(&mut self, message: Message) {
        if let Err(position) = self.0.binary_search(&message) {
            self.0.insert(position, message);
        }
    }

    pub(crate) fn messages(&self) -> impl Iterator<Item = Message> {
        self.0.iter().copied()
    }

    pub(crate) fn discard(&mut self, is_spent: impl Fn(Message) -> bool) {
        self.0.retain(|&message| !is_spent(message));
    }
}
