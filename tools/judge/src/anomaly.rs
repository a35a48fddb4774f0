//! The five promises, and the ways in which a history can break them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::job::Number;

/// One fault often causes thousands of anomalies, and the first few tell the story.
const EXAMPLES_PER_ANOMALY_MAX: usize = 2;

/// What Leaseflow promises. `docs/promises.md` has the full wording.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// An acknowledged commit survives.
    Durable = 1,
    /// Workflows are strictly serializable, and see only committed writes.
    Serializable,
    /// A stale lease holder's writes are never accepted.
    Fenced,
    /// An id takes effect at most once, and keeps its outcome.
    AtMostOnce,
    /// A workflow may be delayed or aborted, and an abort has no effects.
    CleanAbort,
}

impl Promise {
    /// In order.
    pub const ALL: [Self; 5] =
        [Self::Durable, Self::Serializable, Self::Fenced, Self::AtMostOnce, Self::CleanAbort];
}

impl fmt::Display for Promise {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = match self {
            Self::Durable => "acknowledged commits survive",
            Self::Serializable => "workflows are strictly serializable",
            Self::Fenced => "a stale holder's writes are never accepted",
            Self::AtMostOnce => "an id takes effect once, and keeps its outcome",
            Self::CleanAbort => "delays end, and aborts have no effects",
        };
        formatter.pad(&format!("{}. {words}", *self as u8))
    }
}

/// Saved histories and reports show these names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Anomaly {
    /// An acknowledged append is missing from the final read.
    LostWrite,
    /// Two acknowledged appends took the same place in a list.
    Fork,
    /// An append was seen, and later was not there.
    DirtyRead,
    /// An append was seen whose job was aborted, cancelled or refused.
    AbortedRead,
    /// A job appended more often than one run of it can.
    Duplicate,
    /// No serial order agrees with both what was seen and when.
    Cycle,
    /// A value that no job can have produced.
    Garbage,
    /// An id gave two different outcomes, or called two answers the original.
    ChangedOutcome,
    /// An id had no outcome after its outcome had been reported.
    ForgottenOutcome,
    /// A job was given another job's outcome, or denied its own.
    MistakenIdentity,
    /// A request with an id was refused, though another copy might have committed.
    RefusedWithId,
    /// An id or a list got no final answer, though every fault was healed.
    NoFinalAnswer,
    /// An audit saw money made or lost, or an account that should have been deleted.
    Unbalanced,
    /// A counter was overdrawn, ran dry too soon, or showed a count that it cannot have had.
    Miscount,
    /// A key was seen well after its deadline, or after it had been seen gone.
    Outlived,
    /// A final balance or count is not the sum of the committed changes.
    WrongBooks,
}

impl Anomaly {
    /// Where a client cannot tell which of several promises failed, all are named.
    pub fn breaks(self) -> &'static [Promise] {
        use Promise::*;
        match self {
            Self::LostWrite => &[Durable],
            Self::Fork => &[Durable, Serializable, Fenced],
            Self::DirtyRead
            | Self::Cycle
            | Self::Garbage
            | Self::Unbalanced
            | Self::Miscount
            | Self::Outlived => &[Serializable],
            Self::AbortedRead => &[Serializable, CleanAbort],
            Self::Duplicate | Self::ChangedOutcome | Self::MistakenIdentity => &[AtMostOnce],
            Self::ForgottenOutcome => &[Durable, AtMostOnce],
            Self::RefusedWithId | Self::NoFinalAnswer => &[CleanAbort],
            Self::WrongBooks => &[Durable, Fenced, AtMostOnce, CleanAbort],
        }
    }
}

/// One case of an anomaly.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Example {
    /// What was seen.
    pub explanation: String,
    /// The jobs whose calls prove it.
    pub jobs: Vec<Number>,
}

/// Every case of one anomaly.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Finding {
    /// How many there are.
    pub count: u64,
    /// The first few.
    pub examples: Vec<Example>,
}

/// All that is wrong with a history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings(pub BTreeMap<Anomaly, Finding>);

impl Findings {
    /// Notes one case.
    pub fn add(&mut self, anomaly: Anomaly, jobs: &[Number], explanation: String) {
        let finding = self.0.entry(anomaly).or_default();
        finding.count += 1;
        if finding.examples.len() < EXAMPLES_PER_ANOMALY_MAX {
            finding.examples.push(Example { explanation, jobs: jobs.to_vec() });
        }
    }

    /// Notes all that was found elsewhere.
    pub fn include(&mut self, other: Self) {
        for (anomaly, found) in other.0 {
            let finding = self.0.entry(anomaly).or_default();
            finding.count += found.count;
            finding.examples.extend(found.examples);
        }
    }

    /// The anomalies found that break `promise`.
    pub fn against(&self, promise: Promise) -> impl Iterator<Item = Anomaly> {
        self.0.keys().copied().filter(move |anomaly| anomaly.breaks().contains(&promise))
    }
}
