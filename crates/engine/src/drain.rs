//! How fast a queue drains, whatever its jobs wait for.
//!
//! Executors are not the only thing that jobs take turns at. If each names a new key after
//! a ticket number, then each waits for the claims of all before it.
//!
//! Time counts only from one late job's end to that of another, which was already late
//! then. So it is not counted while jobs wait side by side, for a slow store or a stall.

use crate::placement::Heat;

/// With fewer endings than about this, the estimate leans towards zero.
const ENDINGS_TRUSTED: f32 = 16.0;
/// So it does with less time than this, for a backlog's first jobs are its slowest.
const QUEUED_MS_TRUSTED: f32 = 500.0;

#[derive(Default)]
pub(crate) struct Drain {
    endings: Heat,
    queued_ms: Heat,
    late_ending_ms: Option<u64>,
}

impl Drain {
    /// Notes the end of a job that was `due_ms` to end.
    pub(crate) fn record(&mut self, due_ms: u64, now_ms: u64) {
        self.endings.add(1.0, now_ms);
        if now_ms > due_ms
            && let Some(previous_ms) = self.late_ending_ms.replace(now_ms)
            && previous_ms > due_ms
        {
            self.queued_ms.add((now_ms - previous_ms) as f32, now_ms);
        }
    }

    /// How long a job is likely to wait behind this many.
    pub(crate) fn wait_ms(&self, jobs: usize, now_ms: u64) -> f32 {
        let queued_ms = self.queued_ms.uses(now_ms);
        let trust = (queued_ms / QUEUED_MS_TRUSTED).min(1.0);
        trust * jobs as f32 * queued_ms / (self.endings.uses(now_ms) + ENDINGS_TRUSTED)
    }
}
