//! Deciding whether a request becomes a job, or is turned away before it costs anything.
//!
//! Fixed bounds guard memory and keep recovery short. Well within them, the
//! [lanes](crate::lanes) keep waits short. A job that has a place is not turned away later,
//! unless it turns out to need a hot key that has no room.

use leaseflow_protocol::Key;
use leaseflow_protocol::advice::Clue;
use leaseflow_protocol::request::{Code, Operation};

use super::{Life, Turn};
use crate::job::{Job, JobId, Origin, Phase, Task};
use crate::lanes::Place;
use crate::placement::{Escort, Pull};
use crate::room::{KEY_IS_FULL, WORKER_IS_FULL};
use crate::{Counter, Room};

/// Half of a request's time is left for what cannot be foreseen.
pub(super) fn foreseen_wait_ms_max(time_left_ms: u64) -> f32 {
    time_left_ms as f32 / 2.0
}

impl Life {
    pub(super) fn admit(&mut self, origin: Origin, timeout_ms: u32, task: Task) {
        let place = match self.find_place(timeout_ms) {
            Ok(place) => place,
            Err(reason) => {
                self.stats.count(Counter::Overloaded);
                return self.reply(origin, task.submission.not_run(Code::Overloaded, reason));
            }
        };
        self.job_bytes += task.submission.bytes();
        self.youngest = self.youngest.max(task.submission.priority);
        let job = self.jobs.insert(Job {
            crossed_workers: task.hops > 0,
            task,
            origin,
            deadline_ms: self.now_ms + u64::from(timeout_ms),
            place,
            turn: Turn::NotSought,
            phase: Phase::Gathering { awaited: 0, pins_until_ms: 0 },
            needs: Vec::new(),
            anchor: Pull::COLD,
            escort: Escort::default(),
            patience_ms: self.config.patience_ms,
            round_began_ms: self.now_ms,
            reserves: false,
            has_copies: false,
        });
        self.route(job);
    }

    fn find_place(&mut self, timeout_ms: u32) -> Result<Place, &'static str> {
        self.check_bounds()?;
        let wait_ms = self.queue.len() as f32 * self.pace.run_ms(self.now_ms);
        if wait_ms.max(self.lanes.keyless_wait_ms(self.now_ms))
            > foreseen_wait_ms_max(timeout_ms.into())
        {
            return Err("it would not run in the time allowed; try again shortly");
        }
        self.lanes.enter(self.now_ms).ok_or(WORKER_IS_FULL)
    }

    fn check_bounds(&self) -> Result<(), &'static str> {
        let config = &self.config;
        if self.jobs.len() >= config.jobs_max || self.job_bytes >= config.job_bytes_max {
            Err("too many requests are in progress; try again shortly")
        } else if self.claims.backlogs().sum::<usize>() >= config.backlog_max
            || self.journal.is_congested(config)
            || self.gauges().journal_bytes >= config.journal_bytes_max
        {
            Err("the store is falling behind; try again shortly")
        } else {
            Ok(())
        }
    }

    pub(crate) fn room(&self) -> Room {
        match self.check_bounds() {
            Ok(()) => self.lanes.room(self.tenure),
            Err(reason) => Room { requests: 0, reason, ..Room::default() },
        }
    }

    /// For a job whose anchor's lane is full.
    pub(super) fn turn_away(&mut self, id: JobId, anchor: &Key) {
        self.stats.count(Counter::Overloaded);
        let job = &mut self.jobs[id];
        if let Operation::Run { workflow, arguments, .. } = &job.task.submission.operation {
            self.lanes.record_flood(job.escort, || Clue::to(anchor.name(), workflow, arguments));
        }
        self.lanes.excuse(&mut job.place);
        self.give_up(id, Code::Overloaded, KEY_IS_FULL);
    }

    /// Jobs that wait for a lost worker count only against the fixed bounds, so that they
    /// do not shut out those that could run.
    pub(super) fn excuse_stuck_jobs(&mut self) {
        if !self.is_anyone_missing() {
            return;
        }
        for Job { phase, place, .. } in self.jobs.values_mut() {
            let may_await_a_worker =
                matches!(phase, Phase::Gathering { .. } | Phase::Forwarded { .. });
            if may_await_a_worker && self.now_ms >= place.since_ms + self.config.ask_timeout_ms {
                self.lanes.excuse(place);
            }
        }
    }
}
