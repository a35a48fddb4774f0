//! Numbering snapshot epochs, of which at most one is open.
//!
//! A backup opens one, waits until every member has entered it, and reads. It stays open only while
//! its reader keeps renewing it, so one that dies or hangs needs no cleaning up after. A reader
//! that has stalled keeps it only until another wants a turn. An epoch that has ended never opens
//! again.

use leaseflow_protocol::SnapshotEpoch;
use leaseflow_protocol::membership::SnapshotStatus;
use serde::{Deserialize, Serialize};

/// How long one hold lasts, by the membership service's clock.
const HOLD_MS: u64 = 5000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshots {
    latest: SnapshotEpoch,
    /// The nonce of the latest snapshot's reader.
    reader: Option<u64>,
    is_stalled: bool,
    open_until_ms: Option<u64>,
}

impl Snapshots {
    /// The latest snapshot, and whether it is open.
    pub(crate) fn latest(&self) -> (SnapshotEpoch, bool) {
        (self.latest, self.open_until_ms.is_some())
    }

    /// `entered` is the latest snapshot that every member has entered, if there are members.
    pub(crate) fn hold(
        &mut self,
        nonce: u64,
        is_stalled: bool,
        entered: Option<SnapshotEpoch>,
        clock_ms: u64,
    ) -> SnapshotStatus {
        match (self.reader == Some(nonce), self.open_until_ms) {
            (true, None) => return SnapshotStatus::Ended,
            (false, Some(_)) if !self.is_stalled => return SnapshotStatus::Queued,
            (false, _) => {
                (self.latest, self.reader) = (SnapshotEpoch(self.latest.0 + 1), Some(nonce))
            }
            (true, Some(_)) => {}
        }
        (self.is_stalled, self.open_until_ms) = (is_stalled, Some(clock_ms + HOLD_MS));
        match entered {
            Some(entered) if entered < self.latest => SnapshotStatus::Entering(self.latest),
            _ => SnapshotStatus::Entered(self.latest),
        }
    }

    pub(crate) fn end(&mut self, nonce: u64) {
        self.open_until_ms.take_if(|_| self.reader == Some(nonce));
    }

    /// Ends the one that is open, and numbers the next above `snapshot`.
    pub(crate) fn skip_to(&mut self, snapshot: SnapshotEpoch) {
        (self.latest, self.open_until_ms) = (self.latest.max(snapshot), None);
    }

    pub(crate) fn expire(&mut self, clock_ms: u64) {
        self.open_until_ms.take_if(|until_ms| *until_ms <= clock_ms);
    }
}
