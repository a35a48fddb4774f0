//! The ready jobs, and the search among them for a batch.
//!
//! Jobs are ranked by start-time fair queueing (Goyal, Vin and Cheng): each flow's are in the order
//! in which they came here, and flows take turns. So a job never waits out another key's backlog.
//!
//! A job that cannot run is set aside, and its keys are promised to it. It is looked at again only
//! when one of those comes back, so a long backlog costs nothing while other work goes past it. Nobody
//! tells the queue of a job that has left: that is found out when its turn comes.
//!
//! A hot key comes back for every part. So the rest of its backlog waits *behind* that key, and each
//! job there is looked at only once the one before it has got past.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::job::Job;
use crate::ids::{JobId, LineId, Map, Priority};
use crate::leases::{Leases, Stage};

/// Beyond this many, jobs that are set aside get no promises, and wait behind the one key that last
/// held them up.
const PROMISES_MAX: usize = 32;

type Rank = (u64, Priority, JobId);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Item {
    rank: Rank,
    /// The key that it was first behind. It stands for the others there.
    blocker: Option<LineId>,
}

/// Whom a batch is for.
#[derive(Clone, Copy)]
pub(super) enum Target {
    IdleExecutors,
    /// It follows this executor's part. Jobs that share no key with that are left out, unless they
    /// have been ready since `others_before_ms`.
    Following {
        executor: usize,
        others_before_ms: Option<u64>,
    },
}

enum Readiness {
    Gone,
    Preempted,
    Blocked(Option<LineId>),
    PassedOver,
    Runnable,
}

#[derive(Default)]
pub(super) struct Queue {
    /// A heap, so that a batch costs no more to find behind a long backlog.
    unexamined: BinaryHeap<Reverse<Item>>,
    set_aside: Vec<Rank>,
    behind: Map<LineId, BinaryHeap<Reverse<Rank>>>,
    behind_count: usize,
    /// The first of those jobs for each of their keys.
    promised: Map<LineId, Rank>,
    /// Jobs that turned out to have lost a key.
    pub preempted: Vec<JobId>,
}

impl Queue {
    /// Some may have left, or be counted twice.
    pub(super) fn len(&self) -> usize {
        self.unexamined.len() + self.set_aside.len() + self.behind_count
    }

    pub(super) fn unexamined(&self) -> usize {
        self.unexamined.len()
    }

    /// Adds a job that is ready, or one that reserves its keys while it gathers the rest.
    pub(super) fn push(&mut self, id: JobId, job: &Job) {
        let tag = job.tag.expect("a job is tagged before it is scheduled");
        self.unexamined.push(Reverse(Item { rank: (tag, job.priority(), id), blocker: None }));
    }

    pub(super) fn is_any_promised(&self, mut lines: impl Iterator<Item = LineId>) -> bool {
        !self.promised.is_empty() && lines.any(|line| self.promised.contains_key(&line))
    }

    /// Has the jobs that were set aside looked at again.
    pub(super) fn reconsider(&mut self) {
        let set_aside = self.set_aside.drain(..);
        self.unexamined.extend(set_aside.map(|rank| Reverse(Item { rank, blocker: None })));
        self.promised.clear();
        for line in Vec::from_iter(self.behind.keys().copied()) {
            self.bring_forward(line);
        }
    }

    /// Has the first job behind a key looked at.
    fn bring_forward(&mut self, line: LineId) {
        let Some(ranks) = self.behind.get_mut(&line) else { return };
        let Reverse(rank) = ranks.pop().expect("a key is listed only while jobs are behind it");
        if ranks.is_empty() {
            self.behind.remove(&line);
        }
        self.behind_count -= 1;
        self.unexamined.push(Reverse(Item { rank, blocker: Some(line) }));
    }

    fn put_behind(&mut self, line: LineId, rank: Rank) {
        self.promised.entry(line).or_insert(rank);
        self.behind.entry(line).or_default().push(Reverse(rank));
        self.behind_count += 1;
    }

    /// Takes out the first jobs that can run, of those that `is_eligible`.
    pub(super) fn choose(
        &mut self,
        leases: &Leases,
        target: Target,
        jobs_max: usize,
        is_eligible: impl Fn(JobId) -> bool,
        now_ms: u64,
    ) -> Vec<JobId> {
        let mut batch = Vec::with_capacity(self.unexamined.len().min(jobs_max));
        let (mut passed_over, mut last) = (Vec::new(), None);
        while batch.len() < jobs_max
            && let Some(Reverse(Item { rank: rank @ (.., job), blocker })) = self.unexamined.pop()
        {
            let has_promises_left = self.set_aside.len() < PROMISES_MAX;
            if let Some(line) = blocker {
                let is_held_up = leases.is_running(line) || self.is_promised_before(line, rank);
                if is_held_up && !has_promises_left {
                    self.put_behind(line, rank);
                    continue;
                }
                self.bring_forward(line);
            }
            // A job that was pushed twice comes out once.
            if last.replace(rank) == Some(rank) {
                continue;
            }
            match self.judge(leases, rank, target, &is_eligible, now_ms) {
                Readiness::Gone => {}
                Readiness::Preempted => self.preempted.push(job),
                Readiness::PassedOver => passed_over.push(Reverse(Item { rank, blocker: None })),
                Readiness::Runnable => batch.push(job),
                Readiness::Blocked(Some(line)) if !has_promises_left => self.put_behind(line, rank),
                Readiness::Blocked(_) => {
                    self.promise(leases, rank);
                    self.set_aside.push(rank);
                }
            }
        }
        self.unexamined.extend(passed_over);
        batch
    }

    fn judge(
        &self,
        leases: &Leases,
        rank: Rank,
        target: Target,
        is_eligible: impl Fn(JobId) -> bool,
        now_ms: u64,
    ) -> Readiness {
        let job = rank.2;
        let since_ms = match leases.stage(job) {
            Some(Stage::Gathering { pins_until_ms, .. }) if now_ms < pins_until_ms => {
                return Readiness::Blocked(None);
            }
            Some(Stage::Ready { since_ms, .. }) => since_ms,
            _ => return Readiness::Gone,
        };
        let (mut blocker, mut follows) = (None, false);
        for key in leases.keys_of(job) {
            if !key.is_usable {
                return Readiness::Preempted;
            }
            let may_follow = !key.is_asked_for
                && matches!(target, Target::Following { executor, .. } if key.executor == Some(executor));
            follows |= may_follow;
            if key.executor.is_some() && !may_follow
                || key.is_writable && self.is_promised_before(key.line, rank)
            {
                // Of several, the one that others wait for will hold it up longest.
                blocker =
                    blocker.filter(|_| !self.promised.contains_key(&key.line)).or(Some(key.line));
            }
        }
        let is_bystander = matches!(target, Target::Following { others_before_ms, .. }
            if !follows && others_before_ms.is_none_or(|before_ms| since_ms > before_ms));
        match blocker {
            _ if !is_eligible(job) => Readiness::PassedOver,
            Some(_) => Readiness::Blocked(blocker),
            None if is_bystander => Readiness::PassedOver,
            None => Readiness::Runnable,
        }
    }

    fn is_promised_before(&self, line: LineId, rank: Rank) -> bool {
        !self.promised.is_empty()
            && self.promised.get(&line).is_some_and(|promised| *promised < rank)
    }

    fn promise(&mut self, leases: &Leases, rank: Rank) {
        for key in leases.keys_of(rank.2).filter(|key| key.is_writable) {
            let promised = self.promised.entry(key.line).or_insert(rank);
            *promised = rank.min(*promised);
        }
    }
}
