//! Messages, and the worst network that could carry them.
//!
//! The network keeps every message for ever, and may deliver any of them at any
//! step. That is loss, delay, reordering and repetition in one. It also means
//! that nothing needs retrying, and that sending a message at the first moment
//! allowed covers sending it at any later one.

use std::fmt;

use crate::record::{Key, PerKey, Record, Stamp, Tenure};

/// A position in a journal. The first entry is number 1.
pub(crate) type Sequence = u8;

/// A journal entry: the new state of each key that it changes.
pub(crate) type AfterImages = PerKey<Option<Record>>;

/// One tenure's try at getting one key. It spans any number of claims and requests.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Attempt {
    pub tenure: Tenure,
    pub key: Key,
    pub number: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Message {
    /// To any worker at all, since hints go stale and requests travel with grants.
    Ask(Attempt),
    Claim {
        attempt: Attempt,
        known: Option<Record>,
    },
    Answer(Answer, Attempt, Record),
    Append {
        from: Tenure,
        sequence: Sequence,
        images: AfterImages,
    },
    WriteBack {
        from: Tenure,
        key: Key,
        record: Record,
    },
    Revocation(Revocation),
    Released(Revocation),
}

/// The ways in which a record reaches a worker that is trying for its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Answer {
    ClaimReply,
    Grant,
    Moved,
    ReadLease,
}

impl fmt::Display for Answer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ClaimReply => "the store's reply",
            Self::Grant => "the grant",
            Self::Moved => "the redirection",
            Self::ReadLease => "the read lease",
        })
    }
}

/// A holder's demand that a sharer stop reading.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Revocation {
    pub holder: Tenure,
    pub sharer: Tenure,
    pub key: Key,
    pub stamp: Stamp,
}
