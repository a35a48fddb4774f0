//! The outcome that is stored under a client's id, or idempotency key.
//!
//! An id is a key like any other, whose value is the outcome. So an outcome is written in the same
//! transaction as the effects, and running at most once needs no mechanism of its own. A retry
//! finds the value, and is given that if its fingerprint matches. An outcome is never overwritten.
//! After it comes the nonce of the request that decided it. Workers may forward a request twice, and
//! the copy that finds its own nonce is no replay.
//! A waiting timer's id holds a placeholder, which is no outcome, but has the timer's fingerprint.

use std::ops::ControlFlow;

use leaseflow_protocol::Fingerprint;
use leaseflow_protocol::id::{is_placeholder, split_date, waiting_timer};
use leaseflow_protocol::request::{Answer, Code, Outcome, Problem};
use serde::{Deserialize, Serialize};

use crate::ids::Priority;

/// The value of an id's key, after its date.
#[derive(Serialize, Deserialize)]
pub(crate) struct Decision {
    /// `None` if the id was cancelled before any request or timer had used it.
    pub fingerprint: Option<Fingerprint>,
    pub outcome: Outcome,
}

/// What an id's value says that it stands for, whether it is decided or a timer waits under it.
pub(crate) fn first_use(stored: &[u8]) -> Option<Fingerprint> {
    waiting_timer(stored).or_else(|| Decision::decode(stored)?.fingerprint)
}

/// Tells one request from another with its id. All copies of a forwarded one have the same.
pub(crate) fn nonce_of(priority: Priority) -> [u8; 6] {
    let [nonce @ .., _, _] = priority.seed.to_le_bytes();
    nonce
}

impl Decision {
    pub(crate) fn decode(stored: &[u8]) -> Option<Self> {
        Self::decode_with_nonce(stored).map(|(decision, _)| decision)
    }

    fn decode_with_nonce(stored: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(split_date(stored)?.1).ok()
    }

    /// The fingerprint under which a request may decide an id that has this value, or else its answer.
    pub(crate) fn fingerprint_if_open(
        stored: Option<&[u8]>,
        own: Option<Fingerprint>,
        priority: Priority,
    ) -> ControlFlow<Answer, Option<Fingerprint>> {
        let Some(stored) = stored else { return ControlFlow::Continue(own) };
        if !is_placeholder(stored) {
            return ControlFlow::Break(Self::replay(stored, own, priority));
        }
        match (waiting_timer(stored), own) {
            // Its outcome would take the timer's place.
            (Some(timer), Some(own)) if timer != own => {
                ControlFlow::Break(Answer::Refused(Problem::id_reused()))
            }
            // An id that is cancelled goes on standing for its timer.
            (timer, own) => ControlFlow::Continue(own.or(timer)),
        }
    }

    fn replay(stored: &[u8], fingerprint: Option<Fingerprint>, priority: Priority) -> Answer {
        let Some((Self { fingerprint: first, outcome }, nonce)) = Self::decode_with_nonce(stored)
        else {
            let message = "this id's outcome is in a newer format; upgrade this worker";
            return Answer::Unknown(Problem::new(Code::Unavailable, message));
        };
        match first.zip(fingerprint) {
            Some((first, now)) if first != now => Answer::IdReused { original: outcome },
            _ => Answer::Decided { outcome, replayed: nonce != nonce_of(priority) },
        }
    }
}
