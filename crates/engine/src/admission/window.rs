//! How many jobs may gather and run at once: a congestion window.
//!
//! A worker's own queues show nothing of a backlog in the network, at the store or at other
//! workers. That shows only as keys that are slow to come. Left alone, it grows until peers time out
//! and clients try again elsewhere, which adds to it. So the window narrows while *most* jobs are
//! slow to gather. The excess then waits in its flow's queue, where [`super::codel`] deals with it.
//!
//! - Only jobs that have run count, so a lost worker or a stalled shard narrows nothing.
//! - A slow link looks the same, and sending less does not mend it. So each worker keeps its share
//!   of what a whole cluster can bear, and the windows of a few workers never narrow.
//! - Jobs that are slow to gather are excused from a window that is wide open, but from a narrowed
//!   one only when they are far slower than the rest. Otherwise it would hold nobody back.

use std::mem;

use crate::config::Config;

const JOBS_MIN: usize = 128;
/// The interval in which a stall ends looks like congestion. The next does not.
const SLOW_INTERVALS_MIN: u32 = 2;
/// A job is excused from a narrowed window after this many times the target.
const EXCUSE_TARGETS: u64 = 4;

pub(super) struct Window {
    jobs: usize,
    jobs_max: usize,
    cluster_jobs: usize,
    target_ms: u64,
    patience_ms: u64,
    /// Of the jobs that have run since the last review.
    quick: u32,
    slow: u32,
    slow_intervals: u32,
}

impl Window {
    pub(super) fn new(config: &Config) -> Self {
        let jobs = config.window_jobs.max(1);
        Self {
            jobs,
            jobs_max: jobs,
            cluster_jobs: config.cluster_jobs_min,
            target_ms: config.gather_target_ms,
            patience_ms: config.patience_ms,
            quick: 0,
            slow: 0,
            slow_intervals: 0,
        }
    }

    pub(super) fn jobs(&self) -> usize {
        self.jobs
    }

    /// How long a job that is still gathering counts against the window.
    pub(super) fn excuse_after_ms(&self) -> u64 {
        if self.jobs == self.jobs_max { self.patience_ms } else { EXCUSE_TARGETS * self.target_ms }
    }

    pub(super) fn record_round(&mut self, round_ms: u64) {
        *(if round_ms > self.target_ms { &mut self.slow } else { &mut self.quick }) += 1;
    }

    pub(super) fn review(&mut self, is_in_use: bool, workers: usize) {
        let (quick, slow) = (mem::take(&mut self.quick), mem::take(&mut self.slow));
        if slow > quick {
            self.slow_intervals = self.slow_intervals.saturating_add(1);
            if self.slow_intervals >= SLOW_INTERVALS_MIN {
                let jobs_min = JOBS_MIN.max(self.cluster_jobs / workers.max(1));
                self.jobs = (self.jobs - self.jobs / 4).max(jobs_min).min(self.jobs_max);
            }
        } else if quick > 0 || !is_in_use {
            self.slow_intervals = 0;
            self.jobs = (self.jobs + self.jobs.div_ceil(16)).min(self.jobs_max);
        }
    }
}
