//! Waiting until the archive has every commit of workers that take no more work.

use leaseflow_protocol::archive::Progress;
use leaseflow_protocol::time::{Tick, Timeline};

/// An archive that is so far behind may be waiting for a backlog.
const LATE_TICKS: u64 = 5;

/// Once it is done, their tenures can end and leave no gap.
#[derive(Debug, Default)]
pub struct Flush {
    awaited: Option<(Timeline, Tick)>,
    has_lagged: bool,
    is_last_round: bool,
}

impl Flush {
    /// Takes how the archive stands, and says whether it is done.
    pub fn poll(&mut self, progress: &Progress) -> bool {
        let Some(archiving) = &progress.archiving else { return true };
        let present = (archiving.timeline, archiving.tick_max());
        self.awaited.take_if(|(timeline, _)| *timeline != archiving.timeline);
        let (_, awaited) = *self.awaited.get_or_insert(present);
        self.has_lagged |= progress.written.is_none_or(|it| it.0 + LATE_TICKS < present.1.0);
        if progress.written < Some(awaited) {
            return false;
        }
        // A tenure counts as exposed through the last tick in which it had a backlog.
        if self.has_lagged && !self.is_last_round {
            (self.awaited, self.is_last_round) = (Some(present), true);
            return false;
        }
        true
    }
}
