//! Which parts each executor has, and how long workflows have lately taken.

use std::sync::{Arc, Mutex};

use crate::execute::{Carry, Part, RunEnd};
use crate::placement::Heat;

/// A workflow is taken to need at most this many runs, so that its first misses alone
/// do not make it seem endless.
const RUNS_PER_WORKFLOW_MAX: f32 = 8.0;

#[derive(Default)]
pub(super) struct Executor {
    pub carry: Arc<Mutex<Carry>>,
    /// The numbers of the last part given out, and of the last taken back.
    pub dispatched: u64,
    returned: u64,
    returned_ms: u64,
    /// Results that overtook those of the part before.
    early: Option<Part>,
    /// How many jobs must be waiting before a second part is tried. `None` if none may follow.
    pub follow_at_jobs: Option<usize>,
}

impl Executor {
    pub(super) fn parts(&self) -> u64 {
        self.dispatched - self.returned
    }

    /// Gives the results that are next in order, if there are some, and how long they took.
    pub(super) fn take_back(&mut self, part: Option<Part>, now_ms: u64) -> Option<(Part, u64)> {
        let part = part.or_else(|| self.early.take())?;
        if part.number > self.returned + 1 {
            assert!(self.early.replace(part).is_none(), "an executor has at most two parts");
            return None;
        }
        assert_eq!(part.number, self.returned + 1, "a part comes back once");
        let took_ms = now_ms - part.began_ms.max(self.returned_ms);
        (self.returned, self.returned_ms) = (part.number, now_ms);
        Some((part, took_ms))
    }
}

/// Counts the runs that missed, too.
#[derive(Default)]
pub(super) struct Pace {
    runs: Heat,
    finished: Heat,
    busy_ms: Heat,
}

impl Pace {
    pub(super) fn record(&mut self, part: &Part, took_ms: u64, now_ms: u64) {
        let finished = part.runs.iter().filter(|run| matches!(run.end, RunEnd::Answered(_)));
        self.finished.add(finished.count() as f32, now_ms);
        self.runs.add(part.runs.len() as f32, now_ms);
        self.busy_ms.add(took_ms as f32, now_ms);
    }

    /// Leans towards zero while there is little to go on.
    pub(super) fn run_ms(&self, now_ms: u64) -> f32 {
        let workflows =
            self.finished.uses(now_ms).max(self.runs.uses(now_ms) / RUNS_PER_WORKFLOW_MAX);
        self.busy_ms.uses(now_ms) / (workflows + 1.0)
    }
}
