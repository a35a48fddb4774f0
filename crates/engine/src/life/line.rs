//! Letting a backlog on a hot key through a little at a time.
//!
//! Thousands of jobs that all gather at once swamp the store with claims, and borrow keys
//! that they then keep for as long as the whole backlog takes to run, or lose again. So only
//! enough of a key's jobs to keep it busy have a *turn* at gathering and running. The rest
//! wait in its line, oldest first, where they cost nothing and hold nobody up.
//!
//! A job that is slow to gather gives up its turn, and goes on gathering without one.

use std::collections::BTreeSet;

use super::Life;
use crate::job::{Job, JobId, Phase};
use crate::placement::Escort;
use crate::submission::Priority;
use crate::{Counter, Map};

#[derive(Default)]
struct Line {
    turns_taken: usize,
    waiting: BTreeSet<(Priority, JobId)>,
}

/// One for each key that anchors a job which has a turn or waits for one.
#[derive(Default)]
pub(super) struct Lines {
    by_key: Map<Escort, Line>,
    /// Those in which a job waits, and a turn has lately ended.
    moving: Vec<Escort>,
}

/// Where a job stands with the line of its anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Turn {
    NotSought,
    Awaited(Escort),
    Taken(Escort),
    Over,
}

impl Life {
    /// Starts a round of gathering, at once unless the job is new to a key with a backlog.
    pub(super) fn gather_in_turn(&mut self, id: JobId) {
        let job = &mut self.jobs[id];
        if job.turn == Turn::NotSought && job.escort != Escort::default() {
            let line = self.lines.by_key.entry(job.escort).or_default();
            if line.turns_taken >= self.config.turns_max || !line.waiting.is_empty() {
                self.stats.count(Counter::WaitsInLine);
                line.waiting.insert((job.priority(), id));
                job.turn = Turn::Awaited(job.escort);
                self.let_go(id);
                self.jobs[id].phase = Phase::InLine;
                return;
            }
            line.turns_taken += 1;
            job.turn = Turn::Taken(job.escort);
        }
        self.gather(id, None);
    }

    /// Takes the job out of its line, whether or not it has had its turn.
    pub(super) fn end_turn(&mut self, id: JobId) {
        let job = &mut self.jobs[id];
        let (Turn::Awaited(key) | Turn::Taken(key)) = job.turn else { return };
        let line = self.lines.by_key.get_mut(&key).expect("a line outlasts its jobs");
        if job.turn == Turn::Taken(key) {
            line.turns_taken -= 1;
        } else {
            line.waiting.remove(&(job.priority(), id));
        }
        job.turn = Turn::Over;
        if !line.waiting.is_empty() {
            self.lines.moving.push(key);
        } else if line.turns_taken == 0 {
            self.lines.by_key.remove(&key);
        }
    }

    /// Ends the turns of jobs that are slow to gather, or a slow store or a lost worker would
    /// leave the executors idle behind them.
    pub(super) fn end_slow_turns(&mut self) {
        let store_is_behind =
            self.claims.backlogs().sum::<usize>() > self.config.backlog_max * 3 / 4;
        if store_is_behind || self.lines.by_key.values().all(|line| line.waiting.is_empty()) {
            return;
        }
        let is_slow = |job: &Job| {
            matches!(job.phase, Phase::Gathering { .. })
                && self.now_ms >= job.round_began_ms + self.config.patience_ms
        };
        let slow: Vec<JobId> =
            self.jobs.iter().filter(|(_, job)| is_slow(job)).map(|(id, _)| id).collect();
        slow.into_iter().for_each(|id| self.end_turn(id));
    }

    /// Gives the turns that have ended to those next in line.
    pub(super) fn advance_lines(&mut self) {
        while let Some(key) = self.lines.moving.pop() {
            while let Some(line) = self.lines.by_key.get_mut(&key)
                && line.turns_taken < self.config.turns_max
                && let Some((_, id)) = line.waiting.pop_first()
            {
                line.turns_taken += 1;
                self.jobs[id].turn = Turn::Taken(key);
                // The key may have moved meanwhile.
                self.route(id);
            }
        }
    }
}
