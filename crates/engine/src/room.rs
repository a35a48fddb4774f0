//! Turning requests away before they are parsed, and before any user code runs.
//!
//! The shell keeps a [`Room`] where it reads requests, and has the engine renew it after
//! each poll. A request's keys are not known that early, so a flooded key's requests are
//! told by their [`Clue`]. This only saves work: the engine still judges all that get past.

use leaseflow_protocol::advice::{Clue, clues};
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};

pub(crate) const WORKER_IS_FULL: &str = "this worker cannot keep up; slow down";
pub(crate) const KEY_IS_FULL: &str = "one of its keys has more work than it can do; slow down";

/// How many more requests are worth preparing.
#[derive(Debug)]
pub struct Room {
    pub(crate) requests: usize,
    /// Why there is room for no more.
    pub(crate) reason: &'static str,
    pub(crate) by_clue: Vec<(Clue, usize)>,
    pub(crate) turned_away: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self { requests: usize::MAX, reason: WORKER_IS_FULL, by_clue: Vec::new(), turned_away: 0 }
    }
}

impl Room {
    /// Takes up room for `operation`, or gives the answer that turns it away.
    pub fn take(&mut self, operation: &Operation) -> Result<(), Answer> {
        let reason = if self.requests == 0 {
            self.reason
        } else if self.take_by_clue(operation) {
            self.requests -= 1;
            return Ok(());
        } else {
            KEY_IS_FULL
        };
        self.turned_away += 1;
        Err(Answer::turned_away(operation.id().is_some(), Problem::new(Code::Overloaded, reason)))
    }

    fn take_by_clue(&mut self, operation: &Operation) -> bool {
        let Operation::Run { workflow, arguments, .. } = operation else { return true };
        if self.by_clue.is_empty() {
            return true;
        }
        let place = clues(workflow, arguments)
            .find_map(|(clue, _)| self.by_clue.iter().position(|(flooded, _)| *flooded == clue));
        let Some((_, room)) = place.map(|place| &mut self.by_clue[place]) else { return true };
        room.checked_sub(1).map(|left| *room = left).is_some()
    }
}
