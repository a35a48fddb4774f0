//! Parts that have their keys, and wait for their clients to confirm their batches.
//!
//! A nonce is made only after its part has been given its keys, and is good only while that part has
//! them. Such a part takes up no executor, so a slow client delays only the work on its own keys.

use std::mem;

use leaseflow_protocol::request::Nonce;

use crate::execute::Part;
use crate::ids::JobId;
use crate::leases::Leases;

/// In place of an executor's number. No part follows one that is held.
pub(super) const NO_EXECUTOR: usize = u16::MAX as usize;

pub(crate) struct HeldPart {
    pub part: Part,
    pub unconfirmed: Vec<(JobId, Nonce)>,
}

#[derive(Default)]
pub(crate) struct Held {
    parts: Vec<HeldPart>,
    nonces_made: u64,
    /// Those that no client has been told yet.
    untold: Vec<(JobId, Nonce)>,
}

impl Held {
    pub(super) fn push(&mut self, part: Part) {
        let mut unconfirmed = Vec::new();
        for run in &part.runs {
            self.nonces_made += 1;
            let (number, seed) = (self.nonces_made, run.submission.priority.seed);
            unconfirmed.push((run.job, Nonce { tenure: part.tenure, number, seed }));
        }
        self.untold.extend(&unconfirmed);
        self.parts.push(HeldPart { part, unconfirmed });
    }

    pub(crate) fn take_untold(&mut self) -> Vec<(JobId, Nonce)> {
        mem::take(&mut self.untold)
    }

    /// Gives the batch that was waiting for `nonce`, if one still is.
    pub(crate) fn confirm(&mut self, nonce: Nonce) -> Option<JobId> {
        self.parts.iter_mut().find_map(|HeldPart { unconfirmed, .. }| {
            let place = unconfirmed.iter().position(|(_, it)| *it == nonce)?;
            Some(unconfirmed.remove(place).0)
        })
    }

    pub(super) fn pop_confirmed(&mut self) -> Option<Part> {
        let place = self.parts.iter().position(|held| held.unconfirmed.is_empty())?;
        Some(self.parts.remove(place).part)
    }

    pub(crate) fn pop_if(&mut self, suits: impl Fn(&HeldPart) -> bool) -> Option<HeldPart> {
        let place = self.parts.iter().position(suits)?;
        Some(self.parts.remove(place))
    }

    /// Whether a job waits for a key that one of them has.
    pub(crate) fn blocks(&self, leases: &Leases, job: JobId) -> bool {
        !self.is_empty() && leases.keys_of(job).any(|key| key.executor == Some(NO_EXECUTOR))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }
}
