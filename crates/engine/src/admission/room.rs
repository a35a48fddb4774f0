//! Refusing requests before they are parsed, and before any user code runs.
//!
//! The shell keeps a [`Room`] where it reads requests, and has the engine renew it after
//! each poll. A request's keys are not known that early, so a flooded key's requests are
//! told by their [`Clue`]. This only saves work: the engine still judges all that get past.

use std::mem;

use leaseflow_protocol::advice::{Clue, clues};
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};

use crate::submission::workflow_hash;

pub(super) const WORKER_IS_FULL: &str = "this worker cannot keep up; slow down";
pub(super) const KEY_IS_FULL: &str = "one of its keys has more work than it can do; slow down";
pub(super) const MEMORY_IS_FULL: &str = "too many requests are in progress; try again shortly";
pub(super) const TOO_SLOW: &str = "it would not run in the time allowed; try again shortly";

/// What a flow's requests have in common, as far as can be seen without their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sign {
    Clue(Clue),
    Workflow(u64),
}

/// How many more requests are worth preparing.
#[derive(Debug, Default)]
pub struct Room {
    /// For each flow that is at its limit. The others have room for any number.
    by_sign: Vec<(Sign, usize)>,
    refused: usize,
}

impl Room {
    pub(super) fn new(by_sign: Vec<(Sign, usize)>) -> Self {
        Self { by_sign, refused: 0 }
    }

    /// Takes on the figures of `newer`, and says how many were refused since the last time.
    pub(crate) fn renew(&mut self, newer: Self) -> usize {
        mem::replace(self, newer).refused
    }

    /// Takes up room for `operation`, or gives the answer that turns it away.
    pub fn take(&mut self, operation: &Operation) -> Result<(), Answer> {
        let Some(place) = self.place_of(operation) else { return Ok(()) };
        let (sign, room) = &mut self.by_sign[place];
        if let Some(left) = room.checked_sub(1) {
            *room = left;
            return Ok(());
        }
        self.refused += 1;
        let reason = if matches!(sign, Sign::Clue(_)) { KEY_IS_FULL } else { WORKER_IS_FULL };
        Err(Answer::turned_away(operation.id().is_some(), Problem::new(Code::Overloaded, reason)))
    }

    fn place_of(&self, operation: &Operation) -> Option<usize> {
        if self.by_sign.is_empty() {
            return None;
        }
        let place_of = |sign| self.by_sign.iter().position(|(flooded, _)| *flooded == sign);
        let by_clue = match operation {
            Operation::Run { workflow, arguments, .. } => {
                clues(workflow, arguments).find_map(|(clue, _)| place_of(Sign::Clue(clue)))
            }
            _ => None,
        };
        by_clue.or_else(|| place_of(Sign::Workflow(workflow_hash(operation))))
    }
}
