//! Numbering consistent cuts, of which at most one is open.
//!
//! A cut stays open only while its reader keeps holding it, so one that dies or
//! hangs needs no cleaning up after. One that has stalled keeps its cut only until
//! another wants a turn. A cut that has ended never opens again.

use leaseflow_protocol::Cut;
use leaseflow_protocol::roster::CutStanding;
use serde::{Deserialize, Serialize};

/// How long one hold lasts, by the roster's clock.
const HOLD_MS: u64 = 5000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cuts {
    latest: Cut,
    /// The nonce of the latest cut's reader.
    reader: Option<u64>,
    is_stalled: bool,
    open_until_ms: Option<u64>,
}

impl Cuts {
    /// The latest cut, and whether it is open.
    pub(crate) fn latest(&self) -> (Cut, bool) {
        (self.latest, self.open_until_ms.is_some())
    }

    /// `entered` is the latest cut that every member has entered, if there are members.
    pub(crate) fn hold(
        &mut self,
        nonce: u64,
        is_stalled: bool,
        entered: Option<Cut>,
        clock_ms: u64,
    ) -> CutStanding {
        match (self.reader == Some(nonce), self.open_until_ms) {
            (true, None) => return CutStanding::Ended,
            (false, Some(_)) if !self.is_stalled => return CutStanding::Queued,
            (false, _) => (self.latest, self.reader) = (Cut(self.latest.0 + 1), Some(nonce)),
            (true, Some(_)) => {}
        }
        (self.is_stalled, self.open_until_ms) = (is_stalled, Some(clock_ms + HOLD_MS));
        match entered {
            Some(entered) if entered < self.latest => CutStanding::Entering(self.latest),
            _ => CutStanding::Entered(self.latest),
        }
    }

    pub(crate) fn end(&mut self, nonce: u64) {
        self.open_until_ms.take_if(|_| self.reader == Some(nonce));
    }

    pub(crate) fn expire(&mut self, clock_ms: u64) {
        self.open_until_ms.take_if(|until_ms| *until_ms <= clock_ms);
    }
}
