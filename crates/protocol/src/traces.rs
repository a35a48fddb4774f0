//! What a worker says of its learned traces, which run a workflow's usual paths without the interpreter.

use serde::{Deserialize, Serialize};

/// How one workflow's runs have been made, since its deployment was loaded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceStats {
    /// The name that it is exported under.
    pub workflow: String,
    /// Runs that a trace made.
    pub traced: u64,
    /// Runs that the interpreter made to check a trace, which agreed.
    pub checked: u64,
    /// Runs that no trace could make.
    pub interpreted: u64,
    /// Times that a trace was not as the interpreter. One turns the workflow's traces off there.
    pub differences: u64,
    /// How many traces it has.
    pub paths: u32,
    /// What last kept a path from being learned, and where in the code. It has no users' data.
    pub obstacle: Option<String>,
}

impl TraceStats {
    /// All of them, but for tries that stopped to fetch a key.
    pub fn runs(&self) -> u64 {
        self.traced.saturating_add(self.checked).saturating_add(self.interpreted)
    }

    /// The share of runs that took a traced path, from 0 to 1.
    pub fn share(&self) -> f64 {
        self.traced.saturating_add(self.checked) as f64 / self.runs().max(1) as f64
    }

    /// Adds another worker's.
    pub fn add(&mut self, other: &Self) {
        if self.obstacle.is_none() || other.differences > 0 {
            self.obstacle.clone_from(&other.obstacle);
        }
        self.workflow.clone_from(&other.workflow);
        self.traced = self.traced.saturating_add(other.traced);
        self.checked = self.checked.saturating_add(other.checked);
        self.interpreted = self.interpreted.saturating_add(other.interpreted);
        self.differences = self.differences.saturating_add(other.differences);
        self.paths = self.paths.max(other.paths);
    }
}
