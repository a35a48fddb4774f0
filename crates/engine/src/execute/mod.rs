//! Running one part of a batch, on whichever thread the shell likes.
//!
//! A part carries copies of its keys' values, so it shares nothing with the
//! engine. Its workflows run in order, each on the results of the last.
//!
//! An id is a key like any other, whose value is the outcome. So an outcome is
//! written in the same transaction as the effects, and exactly-once needs no
//! mechanism of its own.

mod counter;
mod neighbours;
mod rehearsal;
#[cfg(test)]
mod tests;
mod transaction;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use leaseflow_protocol::id::{encode_date, split_date};
use leaseflow_protocol::limits::{VALUE_BYTES_MAX, WORKFLOW_KEYS_MAX};
use leaseflow_protocol::request::{Answer, Code, Operation, Outcome, Problem};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Stop};
use leaseflow_protocol::{Cut, Fingerprint, Id, IdWindow, Key, Space, Tenure, Value};
use serde::{Deserialize, Serialize};

pub use self::counter::Split;
pub(crate) use self::counter::{Counting, Owner};
use self::neighbours::Neighbours;
pub(crate) use self::rehearsal::Numbering;
use self::rehearsal::{Chain, numbering_among, rehearse};
use self::transaction::Transaction;
use crate::Submission;
use crate::cache::Slot;
use crate::job::{JobId, Want};
use crate::submission::Priority;

const LIMIT_EXCEEDED: &str = "limit_exceeded";
/// An import has many more keys than a workflow, and may make no larger an entry with their pasts.
const IMPORT_RECORD_BYTES_MAX: usize = WORKFLOW_KEYS_MAX * 2 * VALUE_BYTES_MAX;

/// Workflows that one executor runs back to back.
#[derive(Debug)]
pub struct Part {
    pub(crate) tenure: Tenure,
    pub(crate) executor: usize,
    pub(crate) began_ms: u64,
    /// Its workflows have lately run into their limits.
    pub(crate) has_suspects: bool,
    /// The latest cut that its workflows are after.
    pub(crate) cut: Cut,
    /// That cut is still open, so their writes keep the old values too.
    pub(crate) keeps_pasts: bool,
    pub(crate) id_window: IdWindow,
    pub(crate) runs: Vec<Run>,
    pub(crate) cells: Vec<Cell>,
    /// Indexes into `cells`. Each run owns a range of them.
    pub(crate) cell_indexes: Vec<usize>,
    /// No run starts once this much may have to be journaled.
    pub(crate) journaled_bytes_max: usize,
}

#[derive(Debug)]
pub(crate) struct Run {
    pub job: JobId,
    pub submission: Arc<Submission>,
    pub cells: Range<usize>,
    /// If it misses, the runs after it would only change its keys again.
    pub reserves: bool,
    /// The worker that could have run it without help, given portions of its counters.
    pub guest: Option<Owner>,
    pub end: RunEnd,
}

#[derive(Debug)]
pub(crate) enum RunEnd {
    NotStarted,
    Answered(Answer),
    /// It needs more than it was given, and had no effects. These are all that it touched.
    Missed(Vec<Want>),
    /// The same, but it will touch these only if the runs on its sequence keep their order.
    Rehearsed(Vec<Want>),
}

/// One key, for the length of one part.
#[derive(Clone, Debug)]
pub(crate) struct Cell {
    pub slot: Slot,
    pub key: Key,
    pub value: Option<Value>,
    pub writable: bool,
    /// Many workers use it, so if it is a counter it is worth splitting.
    pub is_contended: bool,
    /// What it held when the part began, once a run has written it.
    pub original: Option<Value>,
    /// Workflows name other keys after its value, so it is a [sequence](rehearsal).
    pub numbering: Option<Arc<Numbering>>,
    /// This part has shown that. Otherwise it is remembered from an earlier one.
    pub is_numbering_news: bool,
    pub counting: Counting,
    pub writes: u32,
    /// What its record may add to the journal entry besides any new value: a past keeps
    /// the old one, and so does a key that is only read and let go. Zero once counted.
    pub record_bytes: usize,
}

/// A [`Part`] that has run.
#[derive(Debug)]
pub struct Executed(pub(crate) Part);

impl Part {
    /// Below [`Config::executors`](crate::Config::executors). Parts with the same number must run
    /// one at a time, in the order given out, though on any thread.
    pub fn executor(&self) -> usize {
        self.executor
    }

    /// Runs the workflows. This takes as long as they do.
    pub fn execute(self, runner: &mut dyn Runner) -> Executed {
        self.execute_while(runner, || true)
    }

    /// The same, but `goes_on` is asked after each. Those that did not run are scheduled again.
    pub fn execute_while(
        mut self,
        runner: &mut dyn Runner,
        mut goes_on: impl FnMut() -> bool,
    ) -> Executed {
        let mut journaled_bytes = 0;
        let mut neighbours = Neighbours::default();
        let mut chain = Chain::new();
        for run in &mut self.runs {
            let indexes = &self.cell_indexes[run.cells.clone()];
            let record_bytes = indexes.iter().map(|index| self.cells[*index].record_bytes);
            if self.keeps_pasts
                && matches!(run.submission.operation, Operation::Import { .. })
                && record_bytes.sum::<usize>() > IMPORT_RECORD_BYTES_MAX
            {
                let reason = "this batch replaces too much to run during a backup or an export; \
                              try again when that has ended";
                run.end = RunEnd::Answered(run.submission.not_run(Code::Overloaded, reason));
                continue;
            }
            if !chain.is_empty() && numbering_among(&self.cells, indexes).is_some() {
                chain.push((run, indexes.to_vec()));
                continue;
            }
            let mut indexes = Cow::Borrowed(indexes);
            run.end = loop {
                let mut transaction = Transaction::new(&mut self.cells, &indexes, run.guest);
                match perform(&run.submission, self.id_window, &mut transaction, runner) {
                    Ok(answer) if !transaction.has_missed() => {
                        journaled_bytes += transaction.commit();
                        break RunEnd::Answered(answer);
                    }
                    _ => {
                        // Until then it may only be choosing among a few keys.
                        if run.reserves {
                            transaction.notice_sequences(&run.submission.keys);
                        }
                        let wants = transaction.wants();
                        match neighbours.supply(&wants, &self.cells, &indexes) {
                            Some(more) => indexes.to_mut().extend(more),
                            None => break RunEnd::Missed(wants),
                        }
                    }
                }
            };
            let must_wait = match &run.end {
                RunEnd::Answered(answer) => passed_a_limit(answer),
                _ if numbering_among(&self.cells, &indexes).is_some() => {
                    chain.push((run, indexes.into_owned()));
                    false
                }
                _ => run.reserves,
            };
            if must_wait || journaled_bytes >= self.journaled_bytes_max || !goes_on() {
                break;
            }
        }
        if !chain.is_empty() {
            rehearse(chain, &self.cells, self.id_window, runner);
        }
        Executed(self)
    }
}

/// Whether the run that gave `answer` passed a limit, and so may have taken very long.
pub(crate) fn passed_a_limit(answer: &Answer) -> bool {
    let Answer::Decided { outcome, replayed: false } = answer else { return false };
    matches!(outcome, Outcome::Aborted { code, .. } if code == LIMIT_EXCEEDED)
}

/// The value of an id's key, after its date.
#[derive(Serialize, Deserialize)]
pub(crate) struct Decision {
    /// `None` if the id was cancelled before any request with it ran.
    fingerprint: Option<Fingerprint>,
    outcome: Outcome,
}

impl Decision {
    pub(crate) fn decode(stored: &[u8]) -> Option<Self> {
        postcard::from_bytes(split_date(stored)?.1).ok()
    }

    fn replay(stored: &[u8], fingerprint: Option<Fingerprint>) -> Answer {
        let Some(Self { fingerprint: first, outcome }) = Self::decode(stored) else {
            let message = "this id's outcome is in a newer format; upgrade this worker";
            return Answer::Unknown(Problem::new(Code::Unavailable, message));
        };
        match first.zip(fingerprint) {
            Some((first, now)) if first != now => Answer::IdReused { original: outcome },
            _ => Answer::Decided { outcome, replayed: true },
        }
    }
}

/// An id is kept for a window after it was first sent, and after it was decided
/// by this worker's reckoning and the store's. Only the first matters to safety.
fn date_ms(id: &Id, submission: &Submission, window: IdWindow) -> u64 {
    let store_ms = window.horizon_ms.saturating_add(window.length_ms.unwrap_or(0));
    id.first_sent_ms.unwrap_or(0).max(submission.priority.unix_ms).max(store_ms)
}

/// The answer for an id with no outcome, if it may have had one that is forgotten (rule 14).
fn refuse_if_expired(operation: &Operation, window: IdWindow) -> Option<Answer> {
    let id = operation.dated_id().filter(|id| window.has_expired(id))?;
    let is_plain_lookup =
        matches!(operation, Operation::Outcome { .. }) && id.first_sent_ms.is_none();
    let message = "this id was first sent before the id window, so its outcome is no longer \
                   known; if it is new, check the sender's clock";
    (!is_plain_lookup).then(|| Answer::Refused(Problem::new(Code::IdExpired, message)))
}

fn perform(
    submission: &Submission,
    id_window: IdWindow,
    transaction: &mut Transaction<'_>,
    runner: &mut dyn Runner,
) -> Result<Answer, Stop> {
    let Submission { operation, fingerprint, .. } = submission;
    if let Some(id) = operation.id()
        && let Some(stored) = transaction.read(Space::Id, id)?
    {
        return Ok(Decision::replay(&stored, *fingerprint));
    }
    if let Some(refusal) = refuse_if_expired(operation, id_window) {
        return Ok(refusal);
    }
    let outcome = match operation {
        Operation::Get { key } => return Ok(Answer::Found(transaction.read_whole(key)?)),
        Operation::Outcome { .. } => return Ok(Answer::Undecided),
        Operation::Cancel { .. } => {
            aborted("cancelled", "the id was cancelled before it ran".into())
        }
        Operation::Import { pairs, .. } => {
            for (name, value) in pairs {
                transaction.replace(name, Some(value.clone()));
            }
            Outcome::Committed { result: "null".into() }
        }
        Operation::Restore { pairs, .. } => {
            for (name, value) in pairs {
                // An outcome is final, whatever a backup says.
                if transaction.read(Space::Id, name)?.is_none() {
                    transaction.write(Space::Id, name, Some(value.clone()));
                }
            }
            Outcome::Committed { result: "null".into() }
        }
        Operation::Run { workflow, arguments, .. } => {
            let Priority { unix_ms: now_unix_ms, seed } = submission.priority;
            let invocation = Invocation { workflow, arguments, now_unix_ms, seed };
            match runner.run(invocation, transaction) {
                Ending::Finished(outcome) => outcome,
                Ending::Stopped => aborted(LIMIT_EXCEEDED, transaction.passed_limit().ok_or(Stop)?),
                Ending::UnknownWorkflow => {
                    let message = format!("no workflow named {workflow:?} is deployed");
                    return Ok(Answer::Refused(Problem::new(Code::UnknownWorkflow, message)));
                }
            }
        }
    };
    if matches!(outcome, Outcome::Aborted { .. }) {
        transaction.discard_writes();
    }
    let decision = Decision { fingerprint: *fingerprint, outcome };
    if let Some(id) = operation.dated_id() {
        let date = encode_date(date_ms(id, submission, id_window)).to_vec();
        let stored = postcard::to_extend(&decision, date).expect("an outcome can be encoded");
        transaction.write(Space::Id, &id.name, Some(stored.into()));
    }
    Ok(Answer::Decided { outcome: decision.outcome, replayed: false })
}

fn aborted(code: &str, message: String) -> Outcome {
    Outcome::Aborted { code: code.into(), message }
}
