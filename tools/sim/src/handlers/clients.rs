//! The clients, who make the most of what the contract allows.
//!
//! They send an id to several workers at once, cancel it, look it up, reuse it
//! and send it again long after. A workflow with no id is sent only once. No
//! time passes between a client and a worker, so real-time order is as strict
//! as it can be.

use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::request::{Answer, Code, Nonce, Operation, Outcome};
use tracing::debug;

use crate::agenda::MS;
use crate::history::Receipt;
use crate::shelves;
use crate::violation::{Checked, require, violated};
use crate::watches::as_if_run;
use crate::worker::Input;
use crate::workflows::{Arguments, Program};
use crate::world::{Event, World};

/// The pause before a retry stops doubling after this many.
const BACKOFF_DOUBLINGS_MAX: u32 = 8;

impl World {
    pub(crate) fn plan_new_request(&mut self, delay_us: u64) {
        self.clients.planned += 1;
        self.agenda.after(delay_us, Event::NewRequest);
    }

    pub(crate) fn plan_send(&mut self, request: usize, delay_us: u64) {
        self.clients.planned += 1;
        self.agenda.after(delay_us, Event::Send(request));
    }

    /// Sends a repeatable request until it gets a real answer.
    pub(crate) fn insist_on(&mut self, request: usize, delay_us: u64) {
        self.clients.owed.insert(request, 0);
        self.plan_send(request, delay_us);
    }

    pub(crate) fn new_request(&mut self) {
        self.clients.planned -= 1;
        if let Some(log) = self.queue_log.clone().filter(|_| self.dice.chance(0.8)) {
            return self.post(&log);
        }
        let (request, mischief) = (self.history.requests.len(), self.clients.mischief);
        let recent = request.checked_sub(1 + self.dice.below(8));
        let reused_id = recent.filter(|_| self.dice.chance(mischief / 2.0));
        let reused_id =
            reused_id.and_then(|recent| self.history.requests[recent].dated_id().cloned());
        let own_id = self.new_id(request);
        let operation = self.clients.workload.operation(&mut self.dice, request, own_id, reused_id);
        let id = operation.dated_id().cloned();
        self.history.add_request(operation);
        let Some(id) = id else { return self.plan_send(request, 0) };
        self.insist_on(request, 0);
        self.plan_late_copy(request);
        for trick in
            [None, Some(Operation::Cancel { id: id.clone() }), Some(Operation::Outcome { id })]
        {
            if self.dice.chance(mischief) {
                let request = trick.map_or(request, |trick| self.history.add_request(trick));
                let delay_us = self.dice.magnitude(1..=2000 * MS);
                self.plan_send(request, delay_us);
            }
        }
    }

    pub(crate) fn send_request(&mut self, request: usize) {
        self.clients.planned -= 1;
        let worker = match self.dice.chance(self.clients.favouritism) {
            true => (self.now_us() / (3000 * MS)) as usize % self.workers.len(),
            false => self.dice.below(self.workers.len()),
        };
        if self.workers[worker].engine().is_none() {
            return self.retry(request);
        }
        let is_impatient =
            !self.clients.expect_service && self.dice.chance(self.clients.impatience);
        let timeout_ms = match is_impatient {
            true => self.dice.magnitude(1..=1000) as u32,
            // As the real client does, since a batch that is not confirmed keeps its keys so long.
            false if self.history.requests[request].is_bulk() && !self.clients.expect_service => {
                let failures = self.clients.owed.get(&request).map_or(0, |it| *it.min(&3));
                1000 << failures
            }
            false => TIMEOUT_MS_DEFAULT,
        };
        let call = self.history.add_call(request);
        let operation = &self.history.requests[request];
        debug!(
            "{} call {call} to worker {worker}: request {request}, {operation:?}",
            self.now_us()
        );
        self.clients.open.insert(call, (worker, self.now_us()));
        self.receive(worker, Input::Request { call, timeout_ms });
    }

    pub(crate) fn answer(&mut self, call: usize, answer: Answer) -> Checked {
        let request = self.history.calls[call].request;
        let Some((worker, sent_us)) = self.clients.open.remove(&call) else {
            violated!(Invariant, "call {call} was answered again, with {answer:?}")
        };
        let answer = match answer {
            Answer::Held(nonce) => {
                self.confirm(call, (worker, sent_us), nonce);
                return Ok(());
            }
            // That speaks for the confirmation alone.
            Answer::Refused(problem)
                if self.history.confirmed.contains_key(&request)
                    && problem.code != Code::IdExpired =>
            {
                Answer::Unknown(problem)
            }
            answer if self.watches_queries => as_if_run(&self.history.requests[request], answer),
            answer => answer,
        };
        if self.clients.expect_service {
            self.tally.add(name_of_wait(self.now_us() - sent_us), 1);
        }
        self.tally.add(name_of(&answer), 1);
        if !self.is_outside_window(request, &answer)?
            && let Answer::Refused(problem) | Answer::Unknown(problem) = &answer
        {
            let is_excused = !self.clients.expect_service || problem.code == Code::Overloaded;
            require!(is_excused, Progress, "with no fault, request {request} got {answer:?}");
            self.retry(request);
        } else {
            self.clients.ended += 1;
            self.clients.owed.remove(&request);
        }
        if let Answer::Decided { outcome, .. } = &answer {
            self.ledger.check_acknowledged(&self.history, request, outcome)?;
            self.read_back(outcome);
        }
        self.history.add_answer(call, answer);
        Ok(())
    }

    /// The client may have been killed, or may confirm through another worker. It may read a key at
    /// once, which must show the batch unless that is confirmed again later.
    fn confirm(&mut self, call: usize, (mut worker, sent_us): (usize, u64), nonce: Nonce) {
        let request = self.history.calls[call].request;
        if self.dice.chance(0.5) {
            worker = self.dice.below(self.workers.len());
        }
        let is_killed = !self.clients.expect_service && self.dice.chance(self.clients.mischief);
        if is_killed || self.workers[worker].engine().is_none() {
            self.tally.add("batch_unconfirmed", 1);
            return self.retry(request);
        }
        let moment = self.history.next_moment();
        self.history.confirmed.insert(request, moment);
        self.clients.open.insert(call, (worker, sent_us));
        self.receive(worker, Input::Confirmation { call, nonce });
        if let Operation::Import { pairs, .. } = &self.history.requests[request]
            && let Some((key, _)) = pairs.first()
            && self.dice.chance(self.clients.mischief)
        {
            let request = self.history.add_request(Operation::Get { key: key.clone() });
            self.plan_send(request, 0);
        }
    }

    /// A stale read is likeliest just after the write was acknowledged.
    fn read_back(&mut self, outcome: &Outcome) {
        if self.dice.chance(self.clients.mischief)
            && let Some(receipt) = Receipt::of(outcome)
            && let Some((key, _)) = self.history.runs[receipt.run].writes.first()
        {
            let request = self.add_read(key.clone());
            match self.history.requests[request].id() {
                Some(_) => self.insist_on(request, 0),
                None => self.plan_send(request, 0),
            }
        }
    }

    /// A repeatable request for one key's value. Only a workflow can read a slot of a collection.
    pub(crate) fn add_read(&mut self, key: String) -> usize {
        if shelves::locate(&key).is_none() {
            return self.history.add_request(Operation::Get { key });
        }
        let program = Program::Append { reads: vec![key], writes: Vec::new() };
        let request = self.history.requests.len();
        let (id, declared) = (self.new_id(request), Vec::new());
        self.history.add_request(
            Arguments { request, program, declared, padding_bytes: 0 }.to_operation(Some(id)),
        )
    }

    /// The worker has died, and taken its connections with it.
    pub(crate) fn drop_calls_to(&mut self, worker: usize) {
        let dropped: Vec<_> =
            self.clients.open.extract_if(.., |_, (at, _)| *at == worker).collect();
        dropped.into_iter().for_each(|(call, _)| self.retry(self.history.calls[call].request));
    }

    fn retry(&mut self, request: usize) {
        let Some(failures) = self.clients.owed.get_mut(&request) else { return };
        *failures += 1;
        let delay_us = self.dice.within(1..=(5 * MS) << (*failures).min(BACKOFF_DOUBLINGS_MAX));
        match &self.history.requests[request] {
            Operation::Run { id: Some(id), .. }
                if self.dice.chance(self.clients.mischief / 2.0) =>
            {
                self.clients.owed.remove(&request);
                let cancel = self.history.add_request(Operation::Cancel { id: id.clone() });
                self.insist_on(cancel, delay_us);
            }
            _ => self.plan_send(request, delay_us),
        }
    }
}

fn name_of(answer: &Answer) -> &'static str {
    match answer {
        Answer::Decided { replayed: true, .. } => "answer_replayed",
        Answer::Decided { outcome: Outcome::Committed { .. }, .. } => "answer_committed",
        Answer::Decided { outcome: Outcome::Aborted { code, .. }, .. } if code == "cancelled" => {
            "answer_cancelled"
        }
        Answer::Decided { .. } => "answer_aborted",
        Answer::Undecided => "answer_undecided",
        Answer::Held(_) => "answer_held",
        Answer::Found(_) => "answer_found",
        Answer::IdReused { .. } => "answer_id_reused",
        Answer::Refused(_) => "answer_refused",
        Answer::Unknown(_) => "answer_unknown",
    }
}

/// A long wait with no fault breaks no promise, but many of them point to a convoy.
fn name_of_wait(wait_us: u64) -> &'static str {
    match wait_us / MS {
        0..100 => "healthy_waits_0_ms_up",
        100..1000 => "healthy_waits_100_ms_up",
        1000..3000 => "healthy_waits_1000_ms_up",
        _ => "healthy_waits_3000_ms_up",
    }
}
