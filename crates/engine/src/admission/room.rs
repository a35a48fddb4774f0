//! How much one party may leave unanswered.
//!
//! No fixed count suits both a fast store that is far away and a slow one that is near. So each answer
//! sets the room, by Little's law as in FAST TCP (Wei, Jin and Low). Say that 100 keys were
//! unanswered when a claim left, and its answer took 50 ms. In a target of 200 ms the group answers
//! 400, and that is its room.
//!
//! - The target is for one call, and is counted from the party's quickest answer. So distance is
//!   not taken for a queue, however many round trips a job makes.
//! - Time alone changes nothing. A party that stops fills the room that it had, and is sent no more.
//! - Only a late answer takes the room below what is usual, so a burst need not wait for it to grow.
//! - A party on a starved machine is late however little it is sent, so its room falls to about the
//!   floor. In a crowd a fair share of that would be nothing, so the shares are limited in number.

/// The same for every party of one kind.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bounds {
    /// The room of a party that has never been late.
    pub usual: usize,
    /// Every party has this much more. It is this worker's share of a floor for the whole cluster,
    /// so that workers come to equal shares of a full party.
    pub floor: usize,
    pub target_ms: u64,
}

/// When a call left, and how much was unanswered with it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sent {
    pub at_ms: u64,
    pub unanswered: usize,
}

pub(crate) struct Room {
    /// What the party answers in the target time, going by its newest answer.
    measured: usize,
    /// The most that this has been since an answer was last late.
    proven: usize,
    newest_ms: u64,
    quickest_ms: u64,
}

impl Default for Room {
    fn default() -> Self {
        Self { measured: 0, proven: usize::MAX, newest_ms: 0, quickest_ms: u64::MAX }
    }
}

impl Room {
    pub(crate) fn fits_more_than(&self, unanswered: usize, bounds: Bounds) -> bool {
        unanswered < bounds.floor.max(1) + self.measured.max(self.proven.min(bounds.usual))
    }

    pub(crate) fn record_answer(&mut self, sent: Sent, bounds: Bounds, now_ms: u64) {
        if sent.at_ms < self.newest_ms {
            return;
        }
        let took_ms = (now_ms - sent.at_ms).max(1);
        (self.newest_ms, self.quickest_ms) = (sent.at_ms, self.quickest_ms.min(took_ms));
        let target_ms = self.quickest_ms + bounds.target_ms;
        self.measured = (sent.unanswered as u64 * target_ms / took_ms) as usize;
        let is_late = took_ms > target_ms;
        self.proven = if is_late { self.measured } else { self.proven.max(self.measured) };
    }
}
