//! Where jobs wait until they may start. They hold no keys here, and cost nothing.
//!
//! A flow has a queue for each party that has no room for its jobs, and the queues take turns. A job
//! waits for its parties in their order, and for each at most once, or one with many keys might
//! never find room at all of them together.
//!
//! A party's queue is *standing* once it has gone on growing though it moves. Its jobs are then
//! refused by their age. A stall moves none, so its backlog is taken in, and is served as long as it
//! shrinks. CoDel's shortest delay would not do here, since one answer makes room for many jobs.

use std::collections::VecDeque;
use std::mem;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::RecordGroup;

use super::codel::{BACKLOG_JOBS_MAX, INTERVAL_MS};
use crate::ids::{JobId, Map};

/// A queue that has not moved for this long waits out a stall, and not for work that is ahead.
const STALL_MS: u64 = 500;
/// The interval in which a stall ends looks like an overload, and so may the next, while room grows.
const GROWTHS_MIN: u32 = 3;

/// One that only some jobs need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Party {
    Group(RecordGroup),
    Peer(Tenure),
}

/// A flow, and the party that is waited for. `None` is for the journal and this worker itself.
pub(super) type QueueName = (usize, Option<Party>);

#[derive(Default)]
struct Queue {
    /// Each with when it came. Some may have ended while they waited.
    jobs: VecDeque<(JobId, u64)>,
    moved_ms: Option<u64>,
    /// It is among those that take turns.
    is_listed: bool,
    /// When it was last measured, its length then, and how many times in a row it had not shrunk.
    measured_ms: u64,
    length: usize,
    growths: u32,
    standing_until_ms: u64,
}

impl Queue {
    fn is_moving(&self, now_ms: u64) -> bool {
        self.moved_ms.is_some_and(|moved_ms| now_ms < moved_ms + STALL_MS)
    }

    /// How many of the first jobs have waited too long in a standing queue.
    fn review(&mut self, target_ms: u64, is_long: bool, now_ms: u64) -> usize {
        let late = self.jobs.partition_point(|(_, since_ms)| now_ms > since_ms + target_ms);
        if now_ms >= self.measured_ms + INTERVAL_MS && self.moved_ms > Some(self.measured_ms) {
            let has_grown = is_long && late > 0 && self.jobs.len() >= self.length;
            self.growths = if has_grown { self.growths + 1 } else { 0 };
            (self.measured_ms, self.length) = (now_ms, self.jobs.len());
        }
        let is_standing = self.growths >= GROWTHS_MIN || now_ms < self.standing_until_ms;
        if late == 0 || !is_standing || !self.is_moving(now_ms) {
            return 0;
        }
        (self.growths, self.standing_until_ms) = (0, now_ms + STALL_MS);
        late
    }
}

#[derive(Default)]
pub(super) struct Door {
    queues: Map<QueueName, Queue>,
    turns: VecDeque<QueueName>,
    /// Those that have had no room in this round of turns.
    passed_over: Vec<QueueName>,
    /// Whether any queue may be for a party. A full worker asks that for each key of each job.
    has_party_queues: bool,
}

impl Door {
    pub(super) fn is_empty(&self) -> bool {
        self.turns.is_empty() && self.passed_over.is_empty()
    }

    pub(super) fn has_queue(&self, name: QueueName) -> bool {
        let may_have = if name.1.is_some() { self.has_party_queues } else { !self.is_empty() };
        may_have && self.queues.get(&name).is_some_and(|queue| queue.is_listed)
    }

    pub(super) fn is_moving(&self, name: QueueName, now_ms: u64) -> bool {
        self.queues.get(&name).is_some_and(|queue| queue.is_moving(now_ms))
    }

    pub(super) fn has_moved_since(&self, name: QueueName, since_ms: u64) -> bool {
        self.queues.get(&name).is_some_and(|queue| queue.moved_ms > Some(since_ms))
    }

    /// Whether any job waits for more than a party that has stopped.
    pub(super) fn is_crowded(&self, now_ms: u64) -> bool {
        self.turns.iter().any(|name| name.1.is_none() || self.is_moving(*name, now_ms))
    }

    /// Says whether the queue had a place for it.
    pub(super) fn push(&mut self, name: QueueName, job: JobId, now_ms: u64) -> bool {
        let queue = self.queues.entry(name).or_default();
        if queue.jobs.len() >= BACKLOG_JOBS_MAX {
            return false;
        }
        queue.jobs.push_back((job, now_ms));
        self.has_party_queues |= name.1.is_some();
        if !mem::replace(&mut queue.is_listed, true) {
            self.turns.push_back(name);
        }
        true
    }

    /// The next job whose queue `has_room`. `None` ends a round, in which room is only taken.
    pub(super) fn pop(
        &mut self,
        has_room: impl Fn(QueueName) -> bool,
        now_ms: u64,
    ) -> Option<JobId> {
        while let Some(name) = self.turns.pop_front() {
            if !has_room(name) {
                self.passed_over.push(name);
                continue;
            }
            let queue = self.queues.get_mut(&name).expect("a queue is kept while it is listed");
            let next = queue.jobs.pop_front();
            queue.is_listed = !queue.jobs.is_empty();
            self.turns.extend(queue.is_listed.then_some(name));
            if let Some((job, _)) = next {
                queue.moved_ms = Some(now_ms);
                return Some(job);
            }
        }
        self.turns.extend(self.passed_over.drain(..));
        None
    }

    /// Gives the jobs that standing queues have too many of, each with its queue. No party's queue
    /// is standing below this delay, or while all together are shorter than this.
    pub(super) fn review(
        &mut self,
        is_queued: impl Fn(JobId) -> bool,
        excess_of_flow: impl Fn(usize) -> usize,
        (target_ms, length_min): (u64, usize),
        now_ms: u64,
    ) -> Vec<(JobId, QueueName)> {
        let is_long = self.queues.values().map(|it| it.jobs.len()).sum::<usize>() >= length_min;
        let (mut dropped, mut excesses) = (Vec::new(), Map::default());
        self.queues.retain(|name @ (flow, party), queue| {
            while queue.jobs.pop_front_if(|(job, _)| !is_queued(*job)).is_some() {}
            if party.is_none() || queue.is_moving(now_ms) {
                let excess = excesses.entry(*flow).or_insert_with(|| excess_of_flow(*flow));
                let kept = queue.jobs.len().saturating_sub(*excess);
                *excess -= queue.jobs.len() - kept;
                dropped.extend(queue.jobs.drain(kept..).map(|(job, _)| (job, *name)));
            }
            let late = party.map_or(0, |_| queue.review(target_ms, is_long, now_ms));
            dropped.extend(queue.jobs.drain(..late).map(|(job, _)| (job, *name)));
            queue.is_listed = !queue.jobs.is_empty();
            queue.is_listed || queue.is_moving(now_ms)
        });
        self.turns.retain(|name| self.queues.get(name).is_some_and(|queue| queue.is_listed));
        self.has_party_queues =
            self.queues.iter().any(|(name, it)| name.1.is_some() && it.is_listed);
        dropped
    }
}
