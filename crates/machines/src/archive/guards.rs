//! A primary's [guard](leaseflow_protocol::guard). Only its own requests end it, so it outlasts an
//! archive that has turned itself off.

use leaseflow_protocol::guard::{Guard, GuardRequest};
use leaseflow_protocol::time::Archiving;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Guards {
    pub current: Option<Guard>,
    /// No number is used twice, so a late request ends no later guard.
    last_number: u64,
}

impl Guards {
    pub(crate) fn in_force(&self) -> Option<&Guard> {
        self.current.as_ref().filter(|guard| !guard.is_abandoned)
    }

    /// Says whether the view changes.
    pub(crate) fn apply(&mut self, request: GuardRequest, archiving: Option<Archiving>) -> bool {
        let before = self.current.clone();
        match (request, archiving) {
            (GuardRequest::Raise(after), Some(Archiving { url, owner, .. }))
                if self.in_force().is_none_or(|guard| guard.number <= after) =>
            {
                let number = self.last_number.max(after).saturating_add(1);
                let current = Some(Guard { url, owner, number, is_abandoned: false });
                *self = Self { current, last_number: number };
            }
            (GuardRequest::Raise(_), _) => {}
            (GuardRequest::Lift(number), _) => drop(self.current.take_if(|it| it.number == number)),
            (GuardRequest::Abandon(number), _) => {
                if let Some(guard) = self.current.as_mut().filter(|it| it.number == number) {
                    guard.is_abandoned = true;
                }
            }
        }
        self.current != before
    }
}
