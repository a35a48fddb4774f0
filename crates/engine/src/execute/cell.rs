//! What a part is made of: runs, and copies of their keys.

use std::ops::Range;
use std::sync::Arc;

use leaseflow_protocol::request::Answer;
use leaseflow_protocol::{Key, Value};
use serde::{Deserialize, Serialize};

use super::split::Owner;
use crate::ids::{JobId, LineId};
use crate::submission::Submission;

/// The most that an after-image of a write takes besides its key and its values.
pub(super) const IMAGE_OVERHEAD_BYTES: usize = 48;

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
}

/// One key, for the length of one part.
#[derive(Clone, Debug)]
pub(crate) struct Cell {
    pub line: LineId,
    pub key: Key,
    pub value: Option<Value>,
    pub writable: bool,
    /// Its place in the part before this one, if that was still running and may change it.
    pub carried_from: Option<u32>,
    /// Many workers use it, so if it is a counter it is worth splitting.
    pub is_contended: bool,
    /// What it held when the part began, once a run has written it.
    pub original: Option<Value>,
    /// Workflows name other keys after its value, so it is a sequence.
    pub sequence_hint: Option<Arc<SequenceHint>>,
    /// This part has shown that. Otherwise it is remembered from an earlier one.
    pub is_sequence_news: bool,
    pub counting: Counting,
    pub writes: u32,
    /// What its record may add to the journal entry besides any new value: a before-image keeps
    /// the old one, and so does a key that is only read and let go. Zero once counted.
    pub record_bytes: u32,
    /// The most that its before-image holds, if it is written while a snapshot is open.
    pub before_image_bytes: u32,
}

/// A key that a run touched.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Want {
    pub key: Key,
    /// It writes the key, so a read lease will not do.
    pub exclusive: bool,
    /// It only counts with the key, so an escrow may do.
    pub is_counter: bool,
}

/// What a part's runs did with a key, as far as that bears on splitting it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counting {
    /// One added to it, or took from it.
    pub is_counted: bool,
    /// One read it, which would have merged it.
    pub is_read: bool,
}

/// What is known of a key after whose value workflows name others: one of those, and what it
/// held before it was used.
#[derive(Debug)]
pub(crate) struct SequenceHint {
    pub(super) key: Key,
    pub(super) value: Option<Value>,
}
