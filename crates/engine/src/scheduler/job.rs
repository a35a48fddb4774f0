//! A request while a worker is responsible for it.

use leaseflow_protocol::request::{Answer, Code, Outcome};
use leaseflow_protocol::{Tenure, prefetch};
use slotmap::DenseSlotMap;

use crate::admission::Seat;
use crate::ids::{JobId, Priority, SubscriptionId, Ticket};
use crate::peers::Task;
use crate::stages::Stopwatch;

pub(crate) type Jobs = DenseSlotMap<JobId, Job>;

/// Who is waiting for a job's answer.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Origin {
    Client(Ticket),
    Peer(Tenure, JobId),
    Watch(SubscriptionId),
    /// It is a batch that has been answered with a nonce, and awaits confirmation.
    Nobody,
}

#[derive(Debug)]
pub(crate) struct Job {
    pub task: Task,
    pub origin: Origin,
    /// Its place among the jobs that have come to this tenure.
    pub arrival: u64,
    pub arrived_ms: u64,
    pub deadline_ms: u64,
    pub seat: Seat,
    pub phase: Phase,
    /// Its start tag in the scheduler's fair queue, from when it first came there.
    pub tag: Option<u64>,
    /// What its runs have taken under that tag.
    pub turn_ms: f32,
    /// Of the answer that waits for the journal, once it has one.
    pub answer_bytes: u32,
    /// For how long into a round of gathering it keeps its keys from younger jobs.
    pub patience_ms: u64,
    /// It has had a hot key, and so has its flow for good.
    pub has_hot_key: bool,
    /// Admission has started it, so it does not queue again for another round.
    pub has_turn: bool,
    /// Its keys depend on values that others keep changing, so they must wait for it.
    pub reserves: bool,
    /// It has waited for another worker.
    pub crossed_workers: bool,
    /// It was routed again after a forward, and that copy may have run, or may yet.
    pub has_copies: bool,
    /// How often it has stopped waiting for a lost shard, to look for other keys.
    pub diversions: u8,
    pub stopwatch: Stopwatch,
}

#[derive(Debug)]
pub(crate) enum Phase {
    /// It waits for admission to start it, and has no keys.
    Queued,
    /// Another worker is running it. If `is_relayed`, it went round a broken link.
    Forwarded { to: Tenure, sent_ms: u64, is_relayed: bool },
    /// It is gathering its keys, or has them. The lease table knows which.
    Started,
    /// It has met a near deadline, has no keys, and waits for a reading of the time.
    AwaitingTime,
    /// It has run, and its answer waits for the journal (rule 2).
    Committing(Answer),
}

impl Job {
    /// Prefetches these, and then the answers that they hold.
    pub(crate) fn prefetch_all<'a>(jobs: impl Iterator<Item = &'a Self> + Clone) {
        jobs.clone().for_each(prefetch);
        for job in jobs {
            if let Phase::Committing(Answer::Decided {
                outcome: Outcome::Committed { result },
                ..
            }) = &job.phase
            {
                prefetch(&result[..]);
            }
        }
    }

    pub(crate) fn priority(&self) -> Priority {
        self.task.submission.priority
    }

    pub(crate) fn is_bulk(&self) -> bool {
        self.task.submission.command.is_bulk()
    }

    /// A refusal promises that the request never takes effect, which one copy cannot say for all.
    /// That of an expired id already says that the outcome is not known.
    pub(crate) fn qualify(&self, answer: Answer) -> Answer {
        match answer {
            Answer::Refused(problem) if self.has_copies && problem.code != Code::IdExpired => {
                Answer::Unknown(problem)
            }
            answer => answer,
        }
    }

    /// Whether it may have had effects by now.
    pub(crate) fn is_in_doubt(&self) -> bool {
        matches!(self.phase, Phase::Forwarded { .. } | Phase::Committing(_))
    }
}
