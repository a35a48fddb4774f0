//! Carrying requests to the store, and replies back.

use std::mem;

use leaseflow_protocol::store::{JournalRequest, Reply, Request, Unavailable};
use tracing::debug;

use crate::agenda::MS;
use crate::group::Entry;
use crate::network::Node;
use crate::store_client::{Caller, Order, Response};
use crate::violation::Checked;
use crate::worker::Input;
use crate::world::{Event, World};

impl World {
    /// Makes the calls of a worker's client. Each ends with its first reply or its timeout, though
    /// the request may still arrive after that.
    pub(crate) fn call_store(&mut self, worker: usize) -> Checked {
        let client = self.workers[worker].store_client();
        self.tally.add("replies_of_earlier_epochs", mem::take(&mut client.replies_ignored));
        for grant in client.accepted.drain(..) {
            self.ledger.observe_acceptance(grant, &mut self.tally)?;
        }
        for (purpose, mut order, pause_us) in mem::take(&mut client.outgoing) {
            self.store_calls += 1;
            let caller = Caller { worker, number: self.store_calls };
            self.workers[worker].store_client().awaited.insert(caller.number, purpose);
            let delay_us = pause_us + self.faults.meddle(&mut self.dice, &mut order);
            let mut timeout_us = self.dice.magnitude(MS..=self.store_timeout_us);
            for arrival_us in self.arrivals_us(Node::Worker(worker), order.receiver()) {
                self.agenda.at(arrival_us + delay_us, Event::Store(caller, order.clone()));
                timeout_us = self.store_timeout_us;
            }
            let failure = Input::Store(caller.number, Err(Unavailable(String::new())));
            self.agenda.after(pause_us + timeout_us, Event::Input(worker, failure));
        }
        Ok(())
    }

    /// Has the store carry out a request now, while the ledger watches.
    pub(crate) fn apply(&mut self, request: Request) -> Checked<Reply> {
        if let Request::Records(shard, _) = request {
            let entry = Entry { order: Some(Order::Serve(request)), ..Entry::default() };
            return self.apply_entry(shard, &entry);
        }
        let wall_ms = self.unix_ms().saturating_add_signed(self.store_clock_error_ms);
        let reply =
            self.store.apply(request.clone(), wall_ms).expect("only a record shard can fail");
        debug!("{} store serves {request:?} -> {reply:?}", self.now_us());
        self.ledger.observe(&request, &reply, &self.workers, &mut self.tally)?;
        Ok(reply)
    }

    pub(super) fn serve(&mut self, caller: Caller, order: Order) -> Checked {
        debug!("{} store takes the call of {caller:?}", self.now_us());
        self.consider_ambush(caller.worker, &order);
        if let Order::Serve(Request::Journal(tenure, JournalRequest::Trim { .. })) = order {
            self.consider_killing_the_exposed(caller.worker, tenure)?;
        }
        let receiver = order.receiver();
        match order {
            Order::Claim(shard, claim) => self.serve_claim(caller, shard, &claim)?,
            Order::Serve(Request::Records(shard, _)) | Order::Resend(shard, _) => {
                self.serve_by_log(caller, shard, order)?;
            }
            Order::Serve(request) => {
                let mut reply = self.apply(request)?;
                // No journal here is long enough to fill a page, but any page may be short.
                if let Reply::Entries { entries, .. } = &mut reply {
                    entries.truncate(self.dice.magnitude(1..=32) as usize);
                }
                self.respond(receiver, caller, Ok(Response::Logged(reply)));
            }
        }
        Ok(())
    }

    pub(crate) fn respond(&mut self, from: Node, to: Caller, with: Result<Response, Unavailable>) {
        if let Some(arrival_us) = self.arrivals_us(from, Node::Worker(to.worker)).min() {
            self.agenda.at(arrival_us, Event::Input(to.worker, Input::Store(to.number, with)));
        }
    }
}
