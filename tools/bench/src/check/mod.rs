//! Telling whether the system under test was right.
//!
//! The [`Referee`] judges each answer as it arrives, and a [`Page`] of the ledger
//! remembers it in four bytes. Afterwards an [`Audit`] holds the system's own
//! books against the ledger.

mod audit;
mod ledger;
mod referee;
mod totals;

pub(crate) use self::audit::Audit;
pub(crate) use self::ledger::Page;
pub(crate) use self::referee::{Bounds, Referee};
pub(crate) use self::totals::{Books, Totals};

const EXAMPLES_MAX: usize = 10;

/// What was found to be wrong.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Violations {
    pub(crate) count: u64,
    /// The first few.
    pub(crate) examples: Vec<String>,
}

impl Violations {
    pub(crate) fn add(&mut self, description: String) {
        self.count += 1;
        if self.examples.len() < EXAMPLES_MAX {
            self.examples.push(description);
        }
    }

    fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.examples.extend_from_slice(&other.examples);
        self.examples.truncate(EXAMPLES_MAX);
    }
}
