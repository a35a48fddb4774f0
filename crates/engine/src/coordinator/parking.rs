//! Keeping large results out of a full journal, for as long as they can still be refused.
//!
//! Every executor runs a job when the journal has any room, and what that writes is not known until
//! it has run. So a large part that comes back to a full journal is *parked*. To all else it is still
//! running, and has its keys. Parked parts commit in turn as room is made, before any more jobs run.
//!
//! One whose jobs have become too late is thrown away, and they are refused. That is safe because it
//! is its executor's only part: no other has seen what it wrote.

use leaseflow_protocol::request::Code;

use super::finishing::LAST_SHARE;
use super::state::Coordinator;
use crate::admission::TOO_SLOW;
use crate::execute::{Part, RunEnd};
use crate::ids::JobId;
use crate::stats::Counter;

/// A part is large if it would take this share of a full entry.
const LARGE_SHARE: usize = 4;

impl Coordinator {
    pub(crate) fn handle_executed(&mut self, part: Part) {
        if self.should_park(&part) {
            self.parked.push_back((part, self.cx.now_ms));
        } else {
            self.take_back(part);
        }
    }

    pub(super) fn is_large(&self, part: &Part) -> bool {
        part.journaled_bytes > self.cx.config.entry_bytes_max / LARGE_SHARE
    }

    /// A job that is slow to run would be too late each time that it was tried, so it goes straight in.
    fn should_park(&self, part: &Part) -> bool {
        let took_ms = self.cx.now_ms - part.began_ms;
        self.is_large(part)
            && (self.cx.commit.journal.is_full() || !self.parked.is_empty())
            && self.scheduler.is_alone(part)
            && part.runs.iter().all(|run| {
                run.submission.command.call().is_some()
                    && took_ms < u64::from(run.submission.timeout_ms / LAST_SHARE)
            })
    }

    pub(super) fn review_parked(&mut self) {
        for _ in 0..self.parked.len() {
            let (mut part, since_ms) = self.parked.pop_front().expect("they were counted");
            let is_over = |id: JobId| self.cx.now_ms >= self.jobs[id].deadline_ms;
            let is_late = |id: JobId| is_over(id) || self.is_too_late(&self.jobs[id]);
            let answered = part.runs.iter().filter(|run| matches!(run.end, RunEnd::Answered(_)));
            let mut refused = Vec::new();
            if answered.clone().all(|run| is_late(run.job)) && self.scheduler.is_alone(&part) {
                refused.extend(answered.map(|run| run.job));
                part.undo();
            } else if self.cx.commit.journal.is_full()
                && !part.runs.iter().any(|run| is_over(run.job))
            {
                self.parked.push_back((part, since_ms));
                continue;
            }
            // Or its workflows would be taken for slow.
            part.began_ms += self.cx.now_ms - since_ms;
            self.take_back(part);
            for id in refused {
                self.cx.stats.count(Counter::Overloaded);
                self.give_up(id, Code::Overloaded, TOO_SLOW);
            }
        }
    }
}
