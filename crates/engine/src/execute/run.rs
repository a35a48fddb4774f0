//! A run: one execution of a job. A job that misses a key has another.

use std::ops::Range;
use std::sync::Arc;

use leaseflow_protocol::request::{Answer, Outcome};

use crate::ids::JobId;
use crate::layers::counters::Owner;
use crate::submission::Submission;
use crate::transaction::Want;

#[derive(Debug)]
pub(crate) struct Run {
    pub job: JobId,
    pub submission: Arc<Submission>,
    pub cells: Range<usize>,
    /// If it misses, the runs after it would only change its keys again.
    pub reserves: bool,
    /// It has missed before, so it goes on past a miss, to find more keys at once.
    pub speculates: bool,
    /// The worker that could have run it without help, given escrows of its counters.
    pub escrow_owner: Option<Owner>,
    /// It came to this worker at least this long ago.
    pub age_ms: u32,
    /// The store's time has been read since then.
    pub has_read_time: bool,
    pub end: RunEnd,
    /// So it may have taken very long, even if it also missed.
    pub has_passed_a_limit: bool,
}

#[derive(Debug)]
pub(crate) enum RunEnd {
    NotStarted,
    Answered(Answer),
    /// It needs more than it was given, and had no effects. These are all that it touched.
    Missed(Vec<Want>),
    /// The same, but it will touch these only if the runs on its sequence keep their order.
    Reconnoitred(Vec<Want>),
    /// It had no effects, and must wait for a reading of the time.
    NeedsTime,
}

/// The size of the part of it that can be large.
pub(crate) fn answer_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Found(Some(value))
        | Answer::Decided { outcome: Outcome::Committed { result: value }, .. } => value.len(),
        _ => 0,
    }
}
