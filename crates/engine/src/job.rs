//! A request while a worker is responsible for it.

use std::sync::Arc;

use leaseflow_protocol::request::{Answer, Code};
use leaseflow_protocol::{Key, Tenure};
use serde::{Deserialize, Serialize};

use crate::cache::Slot;
use crate::lanes::Place;
use crate::life::Turn;
use crate::placement::{Escort, Placement, Pull};
use crate::submission::Priority;
use crate::{Submission, Ticket};

slotmap::new_key_type! {
    /// Names a job within one tenure.
    pub(crate) struct JobId;
}

/// The part of a job that travels with it from worker to worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Task {
    pub submission: Arc<Submission>,
    /// What its last run touched, if that ended at a key that was not gathered, and
    /// then a few spare keys that earlier runs touched.
    pub discovered: Vec<Want>,
    /// Where the client sent it.
    pub entry: Tenure,
    pub hops: u8,
    pub setbacks: u8,
}

impl Task {
    /// Every key that it is known to need, some perhaps twice.
    pub(crate) fn wants<'a>(
        &'a self,
        placement: &'a Placement,
    ) -> impl Iterator<Item = (&'a Key, bool)> {
        let declared = self.submission.keys.iter().map(|key| (placement.stand_in(key), false));
        declared.chain(self.discovered.iter().map(|Want { key, exclusive, is_counter }| {
            (if *is_counter { placement.stand_in(key) } else { key }, *exclusive)
        }))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Want {
    pub key: Key,
    /// It writes the key, so a read lease will not do.
    pub exclusive: bool,
    /// It only counts with the key, so a portion may do.
    pub is_counter: bool,
}

/// Who is waiting for a job's answer.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Origin {
    Client(Ticket),
    Peer(Tenure, JobId),
}

#[derive(Debug)]
pub(crate) struct Job {
    pub task: Task,
    pub origin: Origin,
    pub deadline_ms: u64,
    pub place: Place,
    pub turn: Turn,
    pub phase: Phase,
    /// The cache entries that list it as a user.
    pub needs: Vec<Need>,
    /// The pull of the hottest key that keeps it at this worker.
    pub anchor: Pull,
    pub escort: Escort,
    /// For how long into a round it keeps its keys from younger jobs.
    pub patience_ms: u64,
    pub round_began_ms: u64,
    /// Its keys depend on values that others keep changing, so they must wait for it.
    pub reserves: bool,
    /// It has waited for another worker.
    pub crossed_workers: bool,
    /// It was routed again after a forward, and that copy may have run, or may yet.
    pub has_copies: bool,
}

impl Job {
    pub(crate) fn priority(&self) -> Priority {
        self.task.submission.priority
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

#[derive(Clone, Copy, Debug)]
pub(crate) struct Need {
    pub slot: Slot,
    pub exclusive: bool,
}

#[derive(Debug)]
pub(crate) enum Phase {
    /// Another worker is running it.
    Forwarded {
        to: Tenure,
        sent_ms: u64,
    },
    /// Its anchor has a backlog, and it has not begun to gather.
    InLine,
    /// Some of its keys have yet to arrive. Meanwhile it keeps the rest from
    /// going to younger workflows, but only for a while.
    Gathering {
        awaited: usize,
        pins_until_ms: u64,
    },
    /// It had all its keys when it joined the queue, as the tenure's `turn`th.
    Ready {
        turn: u64,
        since_ms: u64,
    },
    Running,
    /// It has run, and its answer waits for the journal (rule 2).
    Committing(Answer),
}
