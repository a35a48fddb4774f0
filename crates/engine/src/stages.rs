//! Where a job's time went, for people. No decision depends on it.
//!
//! The clock is the shell's, in microseconds, as of the start of each turn. So a stage costs an
//! addition, and no reading of a clock.

use serde::{Deserialize, Serialize};

/// Over all of a job's runs, at the worker that answered it. The rest of its wait was in queues.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stages {
    /// Waiting for its keys.
    pub gather_us: u32,
    /// At an executor, with the rest of its part.
    pub run_us: u32,
    /// Waiting for its append.
    pub commit_us: u32,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Lap {
    #[default]
    Other,
    Gather,
    Commit,
}

#[derive(Debug, Default)]
pub(crate) struct Stopwatch {
    pub stages: Stages,
    lap: Lap,
    since_us: u32,
}

impl Stopwatch {
    /// Ends the last lap, and begins this one.
    pub(crate) fn begin(&mut self, lap: Lap, clock_us: u32) {
        match self.lap {
            Lap::Other => {}
            Lap::Gather => add(&mut self.stages.gather_us, self.since_us, clock_us),
            Lap::Commit => add(&mut self.stages.commit_us, self.since_us, clock_us),
        }
        (self.lap, self.since_us) = (lap, clock_us);
    }

    pub(crate) fn record_run(&mut self, began_us: u32, clock_us: u32) {
        add(&mut self.stages.run_us, began_us, clock_us);
    }
}

fn add(sum_us: &mut u32, since_us: u32, clock_us: u32) {
    *sum_us = sum_us.saturating_add(clock_us.wrapping_sub(since_us));
}
