//! Where one request's time went: for its `Server-Timing` header, and for the log if it was slow.

use std::time::Duration;
use std::{fmt, mem};

use leaseflow_engine::{Command, Stages};

use crate::clock::unix_ms;

const LINES_PER_SECOND_MAX: usize = 10;

/// In milliseconds, which add up to its whole wait at the worker that it entered at.
#[derive(Clone, Copy)]
pub(crate) struct Timing {
    queue: f64,
    gather: f64,
    run: f64,
    commit: f64,
}

impl Timing {
    pub(crate) fn new(wait: Duration, Stages { gather_us, run_us, commit_us }: Stages) -> Self {
        let [gather, run, commit] = [gather_us, run_us, commit_us].map(u128::from);
        let queue = wait.as_micros().saturating_sub(gather + run + commit);
        let [queue, gather, run, commit] = [queue, gather, run, commit].map(|us| us as f64 / 1e3);
        Self { queue, gather, run, commit }
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { queue, gather, run, commit } = self;
        write!(out, "queue;dur={queue}, gather;dur={gather}, run;dur={run}, commit;dur={commit}")
    }
}

#[derive(Default)]
pub(crate) struct SlowLog(LineBudget);

impl SlowLog {
    pub(crate) fn record(&mut self, command: &Command, timing: Timing) {
        let Some((workflow, _)) = command.call() else { return };
        let Some(unlogged) = self.0.take(unix_ms() / 1000, LINES_PER_SECOND_MAX) else { return };
        // A client's text is quoted, so that it cannot begin a false line.
        tracing::warn!(
            target: "workflow",
            id = command.id(),
            workflow,
            queue_ms = timing.queue,
            gather_ms = timing.gather,
            run_ms = timing.run,
            commit_ms = timing.commit,
            traceparent = command.traceparent(),
            unlogged = (unlogged > 0).then_some(unlogged),
            "a request was slow"
        );
    }
}

/// Bounds the lines of one kind that are logged in each second.
#[derive(Default)]
pub(super) struct LineBudget {
    second: u64,
    lines_in_second: usize,
    unlogged: u64,
}

impl LineBudget {
    /// If a line may be logged, gives how many have not been since the last.
    pub(super) fn take(&mut self, second: u64, lines_max: usize) -> Option<u64> {
        if mem::replace(&mut self.second, second) != second {
            self.lines_in_second = 0;
        }
        if self.lines_in_second == lines_max {
            self.unlogged += 1;
            return None;
        }
        self.lines_in_second += 1;
        Some(mem::take(&mut self.unlogged))
    }
}
