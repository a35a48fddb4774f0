//! Telling a standing queue from a burst, and bounding it.
//!
//! As in CoDel (Nichols and Jacobson), a queue is standing if even its *shortest* delay in an
//! interval was above the target. The flow is then limited to what it can finish within the target,
//! by Little's law. What is queued beyond that is refused at once, and later excess as it arrives.
//!
//! - Delay is taken from jobs that end. A stall ends none, so its backlog is taken in.
//! - A queue that is shrinking by itself is left alone, however long it is. One that shrinks only
//!   between bursts, each of which leaves it longer, is growing.
//! - The limit falls only while the queue stands. If that empties between bursts, what was finished
//!   says nothing of what could be, so the limit rises.
//! - It is lifted by degrees. Otherwise one lull would let in a burst, only for that to be dropped.
//!   So it outlasts a short time with no jobs at all, and rises by what could have been done in that.

use std::mem;

pub(super) const INTERVAL_MS: u64 = 100;
/// A stall may pile up this many in one flow, however small they are. More would take long to drain.
pub(super) const BACKLOG_JOBS_MAX: usize = 1 << 14;
/// The interval in which a stall ends looks like an overload. The next does not.
const BAD_INTERVALS_MIN: u32 = 2;
/// A limit outlasts so many intervals with no arrivals.
const IDLE_INTERVALS_MAX: u32 = 10;

/// What has been seen since the last review.
#[derive(Default)]
struct Interval {
    began_ms: u64,
    jobs_at_start: usize,
    finished: u32,
    service_ms: f32,
    delay_min_ms: Option<f32>,
    was_limit_reached: bool,
}

#[derive(Default)]
pub(super) struct Codel {
    interval: Interval,
    bad_intervals: u32,
    /// The longest that it has grown to since it began to stand.
    peak: Option<usize>,
    /// Since the last interval in which its limit was reached.
    has_emptied: bool,
    /// How many it finished in an interval, when its limit was last cut.
    capacity: usize,
    limit: Option<usize>,
    /// The limit is what another worker had room for.
    is_remote: bool,
    /// How long each job holds up the next, while the queue is standing. Otherwise zero.
    pace_ms: f32,
    /// How many were gathering or running in the last interval, on average.
    in_service: usize,
}

impl Codel {
    pub(super) fn new(now_ms: u64) -> Self {
        Self { interval: Interval { began_ms: now_ms, ..Interval::default() }, ..Self::default() }
    }

    pub(super) fn limit(&self) -> Option<usize> {
        self.limit
    }

    pub(super) fn in_service(&self) -> usize {
        self.in_service
    }

    /// After how many intervals with no arrivals it has nothing worth remembering.
    pub(super) fn idle_intervals_max(&self) -> u32 {
        if self.limit.is_some() && !self.is_remote { IDLE_INTERVALS_MAX } else { 1 }
    }

    /// How many of a queue that is still growing should be dropped.
    pub(super) fn excess(&self, jobs: usize) -> usize {
        let limit = self.limit.filter(|_| self.bad_intervals >= BAD_INTERVALS_MIN);
        limit.map_or(0, |limit| jobs.saturating_sub(limit))
    }

    pub(super) fn expected_delay_ms(&self, jobs: usize) -> f32 {
        jobs as f32 * self.pace_ms
    }

    pub(super) fn record_length(&mut self, jobs: usize) {
        self.has_emptied |= jobs == 0;
        self.interval.was_limit_reached |= self.limit.is_some_and(|limit| jobs >= limit);
    }

    /// Notes that the limit turned a request away, though jobs may have ended since.
    pub(super) fn record_refusal(&mut self) {
        self.interval.was_limit_reached = true;
    }

    /// Notes a job that has ended. Its `service_ms` is what it would have taken by itself.
    pub(super) fn record_finish(&mut self, delay_ms: f32, service_ms: f32) {
        let interval = &mut self.interval;
        interval.finished += 1;
        interval.service_ms += service_ms;
        interval.delay_min_ms = Some(interval.delay_min_ms.map_or(delay_ms, |it| it.min(delay_ms)));
    }

    /// Notes that the key's holder refused one of the flow's jobs, and has room for `jobs` at most.
    /// So the excess is refused where it enters, and the holder spends its time on work.
    pub(super) fn back_off(&mut self, jobs: usize) {
        self.is_remote |= self.limit.is_none();
        self.limit = Some(self.limit.unwrap_or(usize::MAX).min(jobs.max(1)));
        self.record_refusal();
    }

    /// Notes that one of the flow's jobs runs here. If its key has just come from a holder that was
    /// full, that holder's limit would leave this worker idle.
    pub(super) fn record_start(&mut self) {
        if mem::take(&mut self.is_remote) {
            self.limit = None;
        }
    }

    /// Ends the interval, unless no job has ended in it.
    pub(super) fn review(&mut self, jobs: usize, target_ms: f32, limit_min: usize, now_ms: u64) {
        self.record_length(jobs);
        let interval = &self.interval;
        let Some(delay_ms) = interval.delay_min_ms else {
            let unused = if jobs == 0 { self.capacity } else { 0 };
            self.limit = self.limit.map(|limit| limit + unused);
            return;
        };
        let is_standing = delay_ms > target_ms;
        let is_bad = is_standing && jobs >= interval.jobs_at_start;
        self.bad_intervals = match self.peak {
            _ if !is_bad => 0,
            Some(peak) if jobs >= peak => BAD_INTERVALS_MIN,
            _ => self.bad_intervals.saturating_add(1),
        };
        self.peak = self.peak.max(is_bad.then_some(jobs)).filter(|_| is_standing);
        let is_reached = self.limit.is_some() && interval.was_limit_reached;
        let stays_full = is_reached && !mem::take(&mut self.has_emptied);
        let is_cut = self.bad_intervals >= BAD_INTERVALS_MIN || is_standing && stays_full;

        let (elapsed_ms, finished) =
            ((now_ms - interval.began_ms).max(1) as f32, interval.finished as f32);
        let queue = finished * target_ms / elapsed_ms;
        let sustainable = interval.service_ms / elapsed_ms + queue;
        self.in_service = (interval.service_ms / elapsed_ms) as usize;
        self.limit = match self.limit {
            _ if is_cut => Some(limit_min.max(sustainable.ceil() as usize)),
            // Delay shows only when jobs end, so larger steps would overshoot.
            Some(limit) if is_reached => Some(limit + 1 + (limit / 4).min(queue as usize / 2)),
            Some(limit) => Some(limit_min.max(2 * limit)),
            None => None,
        };
        self.limit.take_if(|limit| *limit >= BACKLOG_JOBS_MAX);
        self.is_remote &= self.limit.is_some() && !is_cut;
        if is_cut {
            self.capacity = (finished * INTERVAL_MS as f32 / elapsed_ms) as usize;
        }
        self.pace_ms = if is_cut { elapsed_ms / finished } else { 0.0 };
        self.interval = Interval { began_ms: now_ms, jobs_at_start: jobs, ..Interval::default() };
    }
}
