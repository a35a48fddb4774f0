//! How many timers a worker takes at once: a congestion window, with slow start.
//!
//! Each timer that is tried costs claims and journal space, even if it then runs out of time. So a
//! worker that takes more than it can manage finishes hardly any, and cannot remove those.
//!
//! The sign of that is how long the steps take that lease a batch and remove it. How long the timers
//! take says little, since they may be waiting for keys, and must not then hold back the rest.

pub(super) const BATCH_TIMERS_MAX: usize = 512;
pub(super) const BATCH_TIMERS_MIN: usize = 16;
/// A batch's steps are quick if they take less than this together, and slow if they take twice that.
const QUICK_STEPS_MS: u64 = 750;

pub(super) struct BatchSize(usize);

impl Default for BatchSize {
    fn default() -> Self {
        Self(BATCH_TIMERS_MIN)
    }
}

impl BatchSize {
    pub(super) fn get(&self) -> usize {
        self.0
    }

    /// `steps_ms` is `None` if a step failed. It grows only as far as it has been put to the test.
    pub(super) fn record(&mut self, timers: usize, steps_ms: Option<u64>) {
        let size = match steps_ms {
            Some(steps_ms) if steps_ms < QUICK_STEPS_MS => self.0.max(2 * timers),
            Some(steps_ms) if steps_ms < 2 * QUICK_STEPS_MS => self.0,
            _ => self.0 / 2,
        };
        self.0 = size.clamp(BATCH_TIMERS_MIN, BATCH_TIMERS_MAX);
    }
}
