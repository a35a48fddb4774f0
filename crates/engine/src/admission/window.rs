//! How many jobs may be under way at once: a congestion window, after FAST TCP (Wei, Jin and Low).
//!
//! A worker's own queues show nothing of a backlog in the network, at the store or at other
//! workers. Left alone, that grows until every job times out with its keys claimed. So the window
//! is *what this worker has committed in the last target time*, plus a small floor.
//!
//! - While jobs take less than the target, it is wider than they need, and doubles with each round
//!   trip of a burst. While they take longer, it narrows. So by Little's law a full store answers in
//!   about the target, and the excess waits in its flow's queue, where [`super::codel`] deals with it.
//! - The floor is this worker's share of one for the whole cluster. So hundreds of workers cannot
//!   swamp a store between them, and a few are never held back by a link that is only slow.
//! - Those that gather and run have a further bound, so that few are ready and only wait. It widens
//!   with how many are gathering, or it would cap a key's rate wherever its jobs' other keys are far.
//! - A job that waits for a lost worker or a stalled shard must not hold the others back. As in TCP's
//!   RACK, it is told by being overtaken. When all jobs are slow, none is.

use crate::config::Config;

/// A flow may have this many times what is still free, so alone it has four fifths.
const FREE_MULTIPLE: usize = 4;
/// It may always have this part, though a backlog of others' has overfilled the window.
const SPARSE_SHARE: usize = 64;
/// That further bound is this many times the jobs that are gathering. A lone flow has half of it.
const GATHERING_MULTIPLE: f32 = 4.0;
/// A straggler has gathered for this many times as long as is usual.
const STRAGGLER_ROUNDS: f32 = 4.0;
/// What is usual is an average over about this many jobs, which fades in about this time.
const ROUNDS_AVERAGED: f32 = 16.0;
const ROUND_MEMORY_MS: f32 = 1000.0;
/// A job that was overtaken counts for at most this many times that. Or a few that wait for one slow
/// group would make slowness usual, and then fill the window.
const OVERTAKEN_ROUNDS_MAX: f32 = 2.0;
/// One commit fades to this in three target times.
const RECENT_COMMITS_MIN: f32 = 0.05;

pub(crate) struct Window {
    jobs_max: usize,
    widened_jobs_max: usize,
    cluster_jobs_min: usize,
    jobs_min: usize,
    target_ms: f32,
    patience_ms: u64,
    /// Each commit counts for less as it ages.
    commits: f32,
    /// So does the time that it gathered for. By Little's law, that tells how many are gathering.
    gathered_ms: f32,
    round_ms: f32,
    /// When the youngest of the jobs that have run began to gather.
    overtaken_before_ms: u64,
}

impl Window {
    pub(super) fn new(config: &Config) -> Self {
        Self {
            jobs_max: config.window_jobs.max(1),
            widened_jobs_max: config.window_jobs.max(1) * config.window_widening_max.max(1),
            cluster_jobs_min: config.cluster_jobs_min,
            jobs_min: 1,
            target_ms: config.latency_target_ms as f32,
            patience_ms: config.patience_ms,
            commits: 0.0,
            gathered_ms: 0.0,
            round_ms: 0.0,
            overtaken_before_ms: 0,
        }
    }

    /// How many jobs one flow may have gathering and running, when all together have so many, and
    /// so many more wait for the journal.
    pub(super) fn flow_jobs_max(&self, started: usize, committing: usize) -> usize {
        let jobs = (self.jobs_min + self.commits as usize).saturating_sub(committing);
        let widened = (GATHERING_MULTIPLE * self.gathered_ms / self.target_ms) as usize;
        let jobs_max = widened.clamp(self.jobs_max, self.widened_jobs_max);
        let by_free =
            (FREE_MULTIPLE * jobs.saturating_sub(started)).min(jobs_max.saturating_sub(started));
        by_free.max(jobs.min(jobs_max).div_ceil(SPARSE_SHARE))
    }

    pub(crate) fn is_straggler(&self, began_ms: u64, now_ms: u64) -> bool {
        let is_overtaken = began_ms <= self.overtaken_before_ms;
        // Stragglers may have filled the window, so that none can overtake them.
        let patience_ms = if is_overtaken { self.patience_ms } else { self.target_ms as u64 };
        now_ms >= began_ms + self.overdue_ms().max(patience_ms)
    }

    /// After how long a wait for a key is out of the ordinary, as things now are.
    pub(crate) fn overdue_ms(&self) -> u64 {
        (STRAGGLER_ROUNDS * self.round_ms.min(self.target_ms)) as u64
    }

    /// Notes when a job that has run began to gather, and how long that took.
    pub(crate) fn record_round(&mut self, began_ms: u64, round_ms: u64) {
        let is_overtaken = began_ms < self.overtaken_before_ms;
        let counted_ms_max = OVERTAKEN_ROUNDS_MAX * self.round_ms.max(self.patience_ms as f32);
        let counted_ms =
            (round_ms as f32).min(if is_overtaken { counted_ms_max } else { f32::MAX });
        self.overtaken_before_ms = self.overtaken_before_ms.max(began_ms);
        self.gathered_ms += (round_ms as f32).min(self.target_ms);
        // One that had all its keys says nothing of how long keys take to come.
        if round_ms > 0 {
            self.round_ms += (counted_ms - self.round_ms) / ROUNDS_AVERAGED;
        }
    }

    /// Whether a job has committed lately, so that a queue is work ahead and not a stall.
    pub(crate) fn is_committing(&self) -> bool {
        self.commits >= RECENT_COMMITS_MIN
    }

    pub(crate) fn record_commit(&mut self) {
        self.commits += 1.0;
    }

    pub(crate) fn tick(&mut self, elapsed_ms: u64) {
        let kept = (-(elapsed_ms as f32) / self.target_ms).exp();
        (self.commits, self.gathered_ms) = (self.commits * kept, self.gathered_ms * kept);
        // Or it would stay high for as long as no job ends.
        self.round_ms -= self.round_ms * (elapsed_ms as f32 / ROUND_MEMORY_MS).min(1.0);
    }

    pub(crate) fn share_among(&mut self, workers: usize) {
        self.jobs_min = (self.cluster_jobs_min / workers.max(1)).max(1);
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::membership::Profile;

    use super::*;

    fn usual_window() -> Window {
        let (name, url, peer_address, program) = Default::default();
        Window::new(&Config::new(Profile {
            name,
            url,
            peer_address,
            lease_timeout_ms: 2000,
            program,
            zone: None,
        }))
    }

    /// How many jobs of a lone flow start together, once each has long taken 40 ms.
    fn jobs_at_once(gathering_ms: u64) -> usize {
        let mut window = usual_window();
        window.share_among(24);
        let mut started = 0;
        for _ in 0..200 {
            started = (0..).find(|jobs| *jobs >= window.flow_jobs_max(*jobs, 0)).unwrap();
            window.tick(40);
            for _ in 0..started {
                window.record_round(0, gathering_ms);
                window.record_commit();
            }
        }
        started
    }

    #[test]
    fn waits_for_one_slow_group_do_not_become_usual_but_those_of_all_jobs_do() {
        let overdue_ms = |slow_one_in: u64| {
            let mut window = usual_window();
            for now_ms in 1000..2000 {
                let round_ms = if now_ms % slow_one_in == 0 { 1000 } else { 30 };
                window.record_round(now_ms - round_ms, round_ms);
            }
            window.overdue_ms()
        };
        assert!((120..175).contains(&overdue_ms(8)), "{}", overdue_ms(8));
        assert_eq!(overdue_ms(1), 700);
    }

    #[test]
    fn it_widens_for_keys_that_are_far_and_not_for_jobs_that_only_wait_to_run() {
        assert_eq!([jobs_at_once(1), jobs_at_once(40)], [512, 8192]);
    }
}
