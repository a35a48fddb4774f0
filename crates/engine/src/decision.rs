//! The outcome that is stored under a client's id, or idempotency key.
//!
//! An id is a key like any other, whose value is the outcome. So an outcome is written in the same
//! transaction as the effects, and running at most once needs no mechanism of its own. A retry
//! finds the value, and is given that if its fingerprint matches. An outcome is never overwritten.
//! A waiting timer's id holds a placeholder, which is no outcome, and decides nothing.

use leaseflow_protocol::Fingerprint;
use leaseflow_protocol::id::split_date;
use leaseflow_protocol::request::{Answer, Code, Outcome, Problem};
use serde::{Deserialize, Serialize};

/// The value of an id's key, after its date.
#[derive(Serialize, Deserialize)]
pub(crate) struct Decision {
    /// `None` if the id was cancelled before any request with it ran.
    pub fingerprint: Option<Fingerprint>,
    pub outcome: Outcome,
}

impl Decision {
    pub(crate) fn decode(stored: &[u8]) -> Option<Self> {
        postcard::from_bytes(split_date(stored)?.1).ok()
    }

    pub(crate) fn replay(stored: &[u8], fingerprint: Option<Fingerprint>) -> Answer {
        let Some(Self { fingerprint: first, outcome }) = Self::decode(stored) else {
            let message = "this id's outcome is in a newer format; upgrade this worker";
            return Answer::Unknown(Problem::new(Code::Unavailable, message));
        };
        match first.zip(fingerprint) {
            Some((first, now)) if first != now => Answer::IdReused { original: outcome },
            _ => Answer::Decided { outcome, replayed: true },
        }
    }
}
