//! Keeping a workflow that runs into its limits from holding up the others.
//!
//! Such a run has an executor for a long time. So for a while afterwards, that
//! workflow's jobs are batched apart, on one executor at most, and it rests
//! between runaways in case that is the only executor.

use crate::ids::Map;
use crate::submission::Submission;

/// A run that passes a limit sooner than this has held nobody up.
pub(super) const RUNAWAY_MS_MIN: u64 = 20;
const SUSPICION_MS: u64 = 2000;
const REST_MS: u64 = 20;

#[derive(Default)]
pub(super) struct Runaways {
    /// By the hash of the workflow.
    suspected_until_ms: Map<u64, u64>,
    rests_until_ms: u64,
    pub is_running: bool,
}

impl Runaways {
    pub(super) fn record(&mut self, submission: &Submission, now_ms: u64) {
        self.suspected_until_ms.insert(submission.workflow, now_ms + SUSPICION_MS);
        self.rests_until_ms = now_ms + REST_MS;
    }

    pub(super) fn forgive(&mut self, now_ms: u64) {
        self.suspected_until_ms.retain(|_, until_ms| now_ms < *until_ms);
    }

    pub(super) fn is_suspect(&self, submission: &Submission) -> bool {
        let suspects = &self.suspected_until_ms;
        !suspects.is_empty() && suspects.contains_key(&submission.workflow)
    }

    /// Whether a part of suspects may start.
    pub(super) fn have_turn(&self, now_ms: u64) -> bool {
        !self.suspected_until_ms.is_empty() && !self.is_running && now_ms >= self.rests_until_ms
    }
}
