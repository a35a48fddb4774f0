//! A last phase, in which ids are kept for only a second or two.
//!
//! Clients' clocks are off by about as much, and they send ids again long after.
//! Outcomes are then lost for good, which the checks of a whole history cannot
//! work with. So it is the ledger that sees whether any id is decided twice.

use leaseflow_protocol::request::{Answer, Code};
use leaseflow_protocol::store::{MetaRequest, Request};
use leaseflow_protocol::{Id, IdWindow, id};
use tracing::debug;

use crate::agenda::MS;
use crate::violation::{Checked, require};
use crate::world::World;

impl World {
    pub(crate) fn run_with_id_window(&mut self) -> Checked {
        debug!("{} phase: ids are forgotten", self.now_us());
        let (length_ms, set_ms) = (self.dice.within(200..=2000), self.unix_ms());
        let window = IdWindow { length_ms: Some(length_ms), horizon_ms: set_ms - length_ms };
        let revision = self.store.meta().view().revision;
        self.apply(Request::Meta(MetaRequest::SetIdWindow { window, revision, by: None }))?;
        self.clients.id_window_ms = Some(length_ms);
        // Only a worker that misses the horizon's moves can run a forgotten id again.
        if self.dice.chance(0.5) {
            self.faults.dwell_on_old_views();
        }
        self.suffer()?;
        self.await_clients()?;
        self.await_rest()?;

        // However the store's clock has leapt.
        let horizon_ms = self.store.meta().view().id_window.horizon_ms;
        let (moved_ms, passed_ms) = (horizon_ms - window.horizon_ms, self.unix_ms() - set_ms);
        require!(moved_ms <= 2 * passed_ms, Invariant, "the horizon leapt {moved_ms} ms");

        self.store_clock_error_ms = 0;
        self.wait_until(|world| {
            let mut dates = (world.groups.iter().flat_map(|group| group.rows(0)))
                .filter_map(|(key, record)| id::forgettable_date_ms(key, record));
            let is_forgotten = !dates.any(|date_ms| date_ms < horizon_ms);
            require!(is_forgotten, Progress, "ids from before {horizon_ms} are still kept");
            Ok(())
        })
    }

    /// The id for a new request.
    pub(crate) fn new_id(&mut self, request: usize) -> Id {
        let first_sent_ms = self
            .clients
            .id_window_ms
            .map(|length_ms| self.unix_ms() + self.dice.within(0..=2 * length_ms) - length_ms);
        Id { name: format!("request-{request}"), first_sent_ms }
    }

    /// Sends `request` again at about the time that its id is forgotten.
    pub(crate) fn plan_late_copy(&mut self, request: usize) {
        if let Some(length_ms) = self.clients.id_window_ms {
            let delay_us = self.dice.within(0..=4 * length_ms * MS);
            self.plan_send(request, delay_us);
        }
    }

    /// Whether `answer` says, with good reason, that it is too late for `request`.
    pub(crate) fn is_outside_window(&mut self, request: usize, answer: &Answer) -> Checked<bool> {
        let operation = &self.history.requests[request];
        let (Some(_), Some(id)) = (self.clients.id_window_ms, operation.dated_id()) else {
            return Ok(false);
        };
        let window = self.store.meta().view().id_window;
        match answer {
            Answer::Refused(problem) if problem.code == Code::IdExpired => {
                require!(window.has_expired(id), Invariant, "{id:?} is within {window:?}");
                self.tally.add("ids_expired", 1);
                Ok(true)
            }
            Answer::Refused(problem) if problem.code == Code::BadRequest => {
                let has_wrong_clock = self.workers.iter().any(|it| it.wall_clock_error_ms != 0);
                require!(id.first_sent_ms.is_none() || has_wrong_clock, Invariant, "{answer:?}");
                Ok(true)
            }
            _ => Ok(false),
        }
    }
}
