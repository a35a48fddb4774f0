//! Refusing requests before they are parsed, and before any user code runs.
//!
//! The shell keeps a [`Quotas`] where it reads requests, and has the engine renew it after
//! each poll. A request's keys are not known that early, so a flooded key's requests are
//! told by their [`ArgumentHash`]. This only saves work: the engine still judges all that get past.

use leaseflow_protocol::advice::{ArgumentHash, argument_hashes};
use leaseflow_protocol::request::{Answer, Code, Problem};

use crate::command::Command;
use crate::ids::Map;
use crate::submission::workflow_hash;

pub(super) const WORKER_IS_FULL: &str = "this worker cannot keep up; slow down";
pub(super) const KEY_IS_FULL: &str = "one of its keys has more work than it can do; slow down";
pub(super) const STORE_IS_FULL: &str = "the store cannot keep up; slow down";
pub(super) const MEMORY_IS_FULL: &str = "too many requests are in progress; try again shortly";
pub(crate) const TOO_SLOW: &str = "it would not run in the time allowed; try again shortly";

/// What a flow's requests have in common, as far as can be seen without their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Classifier {
    ArgumentHash(ArgumentHash),
    Workflow(u64),
}

/// How many more requests are worth preparing.
#[derive(Debug, Default)]
pub struct Quotas {
    /// For each flow that is at its limit. The others have room for any number.
    pub(super) by_classifier: Map<Classifier, Quota>,
}

#[derive(Debug)]
pub(super) struct Quota {
    pub left: usize,
    pub refused: usize,
}

impl Quotas {
    pub(crate) fn refused(&self) -> usize {
        self.by_classifier.values().map(|quota| quota.refused).sum()
    }

    /// Takes up room for `command`, or gives the answer that turns it away.
    pub fn take(&mut self, command: &Command) -> Result<(), Answer> {
        let Some(classifier) = self.classifier_of(command) else { return Ok(()) };
        let Some(quota) = self.by_classifier.get_mut(&classifier) else { return Ok(()) };
        if let Some(left) = quota.left.checked_sub(1) {
            quota.left = left;
            return Ok(());
        }
        quota.refused += 1;
        crate::placement::note("quota");
        let reason = if matches!(classifier, Classifier::ArgumentHash(_)) {
            KEY_IS_FULL
        } else {
            WORKER_IS_FULL
        };
        Err(Answer::turned_away(command.id().is_some(), Problem::new(Code::Overloaded, reason)))
    }

    fn classifier_of(&self, command: &Command) -> Option<Classifier> {
        if self.by_classifier.is_empty() {
            return None;
        }
        let by_argument = command.call().and_then(|(workflow, arguments)| {
            argument_hashes(workflow, arguments)
                .map(|(argument_hash, _)| Classifier::ArgumentHash(argument_hash))
                .find(|classifier| self.by_classifier.contains_key(classifier))
        });
        by_argument.or_else(|| Some(Classifier::Workflow(workflow_hash(command))))
    }
}
