//! The copies of keys that runs work on, and what they learn of them.

use std::sync::Arc;

use leaseflow_protocol::{Key, Value};
use serde::{Deserialize, Serialize};

use crate::ids::LineId;

/// The most that an after-image of a write takes besides its key and its values.
pub(crate) const IMAGE_OVERHEAD_BYTES: usize = 48;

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
    /// It has too many runs for one worker, or is often lent, so even a plain value is worth splitting.
    pub is_crowded: bool,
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

impl Cell {
    /// What each write in the part adds to the journal, which gets only the last value.
    pub(crate) fn bytes_per_write(&self) -> usize {
        self.value.as_ref().map_or(0, |it| it.len()).checked_div(self.writes as usize).unwrap_or(0)
    }

    #[cfg(test)]
    pub(crate) fn held(key: Key, value: Option<Value>) -> Self {
        Self {
            line: LineId::default(),
            key,
            value,
            writable: true,
            carried_from: None,
            is_contended: false,
            is_crowded: false,
            original: None,
            sequence_hint: None,
            is_sequence_news: false,
            counting: Counting::default(),
            writes: 0,
            record_bytes: 0,
            before_image_bytes: 0,
        }
    }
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
    /// One read it and wrote it, but only to add to it.
    pub is_added_to: bool,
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
