//! Telling a standby from a copy of it, which has all its bytes but is another incarnation.
//!
//! A standby keeps rewriting its *seat* in the archive, and only the incarnation that has the seat
//! may be promoted. After a failover the new one finds the seat silent, and takes it.

use crate::silence::Silence;

/// Longer than a holder takes to replace its oldest worker.
const VACANT_AFTER_MS: u64 = 6000;

/// Whose the seat is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seating {
    /// This incarnation's, or nobody's.
    Ours,
    /// Another's, which may have ended.
    Unsettled,
    /// Another's, which has been seen to live. So this one is no successor of that.
    Taken,
}

/// One incarnation's watch on the seat.
#[derive(Debug)]
pub struct Seat {
    prefix: String,
    silence: Silence<Vec<u8>>,
}

impl Seat {
    /// For the incarnation with this number.
    pub fn new(incarnation: u128) -> Self {
        Self { prefix: format!("{incarnation:032x} "), silence: Silence::default() }
    }

    /// What to write there, given a new random number.
    pub fn entry(&self, nonce: u64) -> String {
        format!("{}{nonce}", self.prefix)
    }

    /// Takes what is there now.
    pub fn observe(&mut self, now_ms: u64, found: Option<&[u8]>) -> Seating {
        let Some(other) = found.filter(|it| !it.starts_with(self.prefix.as_bytes())) else {
            self.silence = Silence::default();
            return Seating::Ours;
        };
        match self.silence.observe(now_ms, other.to_vec()) {
            _ if self.silence.was_broken() => Seating::Taken,
            VACANT_AFTER_MS.. => Seating::Ours,
            _ => Seating::Unsettled,
        }
    }
}
