//! Holding work back while it outruns an archive that is sound, so that a burst makes no gap.
//!
//! A tenure may journal, in each tenth of a second, as much as its backlog has room for. So the backlog nears its bound
//! ever more slowly, and never passes it. Work then waits as it does for a full journal, and the excess
//! is refused. An archive that is late holds nothing back, since no commit may wait for it.

/// The room is used up at this pace,
const FILLING_MS: u64 = 100;
/// but for this share of the bound, which is for jobs that have run and for the least pace.
const RESERVE_SHARE: usize = 8;
/// Thousands of small commits a second go on whatever the backlog.
const BYTES_PER_MS_MIN: u64 = 512;
/// A backlog under this share of its bound is not paced.
const UNPACED_SHARE: usize = 4;
/// An allowance that is not used is kept for so long.
const SAVED_MS: u64 = 100;

#[derive(Default)]
pub(super) struct Pacing {
    /// What may be journaled now. The last entry may overdraw it.
    allowed_bytes: i64,
    counted_ms: u64,
}

impl Pacing {
    pub(super) fn is_spent(&self) -> bool {
        self.allowed_bytes < 0
    }

    pub(super) fn spend(&mut self, bytes: usize) {
        self.allowed_bytes -= bytes as i64;
    }

    /// Counts the time since the last call.
    pub(super) fn advance(&mut self, [bytes, bytes_max]: [usize; 2], is_late: bool, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.counted_ms, now_ms));
        let room_bytes = (bytes_max - bytes_max / RESERVE_SHARE).saturating_sub(bytes) as u64;
        let earned = |ms: u64| (ms * BYTES_PER_MS_MIN.max(room_bytes / FILLING_MS)) as i64;
        self.allowed_bytes = match is_late || bytes <= bytes_max / UNPACED_SHARE {
            true => earned(SAVED_MS),
            false => earned(SAVED_MS).min(self.allowed_bytes + earned(elapsed_ms)),
        };
    }
}
