//! What every rule speaks of: jobs, their fates, and time.

use std::collections::BTreeMap;

/// Names a job.
pub type Number = u32;

/// A reading of the one clock that timed the whole history, in any unit.
pub type Moment = u64;

/// The time of something that has not been seen to happen.
pub const NEVER: Moment = Moment::MAX;

/// Whether a job took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It may have, or may yet.
    Unknown,
    /// It did.
    Committed,
    /// It was aborted, cancelled or refused.
    NoEffects,
}

/// Something that needs a place in the serial order, with what all the calls about it have shown.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    /// Whether it took effect.
    pub fate: Fate,
    /// How many list elements one run of it writes.
    pub append_count: usize,
    /// It took effect after its first copy was sent...
    pub sent: Moment,
    /// ...and before anybody first heard of its outcome.
    pub known: Moment,
}

impl Default for Job {
    fn default() -> Self {
        Self { fate: Fate::Unknown, append_count: 0, sent: NEVER, known: NEVER }
    }
}

/// Every job of a history.
pub type Jobs = BTreeMap<Number, Job>;
