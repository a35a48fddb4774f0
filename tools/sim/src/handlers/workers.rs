//! The simulator's shell around one engine, in place of the server's.
//!
//! Inputs wait in an inbox until the worker is next polled, as they would in
//! its sockets. A pause is just a poll that comes very late.

use std::mem;

use leaseflow_engine::{Action, Engine, Envelope, Submission, Ticket};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::ClockLag;
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::request::Operation;
use leaseflow_protocol::workflow::Secret;
use tracing::debug;

use crate::agenda::MS;
use crate::history::History;
use crate::network::Node;
use crate::queues::host::{counts, is_own};
use crate::store_client::{RESEND_BYTES_MAX, StoreClient};
use crate::violation::Checked;
use crate::watches::watch_if_query;
use crate::worker::{Input, Process, Worker};
use crate::workflows::passed_a_limit;
use crate::world::{EPOCH_UNIX_MS, Event, World};

/// How often a run that passes a limit was slow to do so, and how slow.
const RUNAWAY_CHANCE: f64 = 0.02;
const RUNAWAY_US: u64 = 25 * MS;

impl World {
    /// Does nothing if the worker is running.
    pub(crate) fn start(&mut self, index: usize) {
        let (worker, now_us) = (&mut self.workers[index], self.agenda.now_us());
        if worker.process.is_none() {
            debug!("{now_us} worker {index} starts with {:?}", worker.config);
            let (config, layout) = (worker.config.clone(), self.store.layout().clone());
            let engine = Engine::new(config, layout, self.dice.seed());
            let (inbox, mut store) = <(_, StoreClient)>::default();
            store.resend_bytes_max = self.dice.pick(&[0, 200, RESEND_BYTES_MAX]);
            worker.process = Some(Process { engine, inbox, store, tasks: None, poll_us: u64::MAX });
            worker.paused_until_us = 0;
            self.poll_by(index, now_us);
        }
    }

    /// Does nothing if the worker is down.
    pub(crate) fn stop(&mut self, index: usize) {
        let Some(process) = self.workers[index].process.take() else { return };
        debug!("{} worker {index} stops", self.now_us());
        for (counter, count) in counts(&process.engine, process.tasks.as_ref()) {
            self.tally.add(counter.name(), count);
        }
        self.drop_calls_to(index);
    }

    pub(crate) fn receive(&mut self, index: usize, input: Input) {
        let worker = &mut self.workers[index];
        match (&mut worker.process, input) {
            (Some(process), Input::Store(number, _))
                if !process.store.awaited.contains_key(&number) => {}
            (Some(process), input) => {
                process.inbox.push(input);
                let poll_us = self.agenda.now_us() + self.dice.within(0..=worker.poll_delay_us);
                self.poll_by(index, poll_us);
            }
            (None, Input::Peer(Envelope { from, to, .. })) if worker.refuses => {
                if let Some(sender) = self.worker_with(from) {
                    self.refuse_connection(index, to, sender);
                }
            }
            (None, _) => {}
        }
    }

    pub(crate) fn worker_with(&self, tenure: Tenure) -> Option<usize> {
        self.workers
            .iter()
            .position(|worker| worker.engine().and_then(Engine::tenure) == Some(tenure))
    }

    /// Tells `caller` that the address of `tenure`, which is `refuser`'s, refused it.
    pub(crate) fn refuse_connection(&mut self, refuser: usize, tenure: Tenure, caller: usize) {
        for arrival_us in self.arrivals_us(Node::Worker(refuser), Node::Worker(caller)) {
            self.agenda.at(arrival_us, Event::Input(caller, Input::PeerGone(tenure)));
        }
    }

    fn poll_by(&mut self, index: usize, poll_us: u64) {
        let Worker { process: Some(process), paused_until_us, .. } = &mut self.workers[index]
        else {
            return;
        };
        let poll_us = poll_us.max(*paused_until_us);
        if poll_us < process.poll_us {
            process.poll_us = poll_us;
            self.agenda.at(poll_us, Event::Poll(index));
        }
    }

    pub(crate) fn poll(&mut self, index: usize) -> Checked {
        let (worker, now_us) = (&mut self.workers[index], self.agenda.now_us());
        let Some(process) = worker.process.as_mut().filter(|process| process.poll_us == now_us)
        else {
            return Ok(());
        };
        process.poll_us = u64::MAX;
        if now_us < worker.paused_until_us {
            self.poll_by(index, now_us);
            return Ok(());
        }
        let now_ms = now_us / MS + worker.clock_lead_ms;
        let [unix_ms, store_ms] = [worker.wall_clock_error_ms, self.store_clock_error_ms]
            .map(|error_ms| (EPOCH_UNIX_MS + now_us / MS).saturating_add_signed(error_ms));
        let lag = ClockLag::between(unix_ms, store_ms);
        let engine = &mut process.engine;
        if let Some(groups) = self.splits.news() {
            engine.set_groups(groups);
        }
        for input in mem::take(&mut process.inbox) {
            debug!("{now_us} worker {index} takes {input:?}");
            let mut submit = |call: usize, operation, timeout_ms, history: &mut History| {
                let seed = self.dice.seed();
                let submission = Submission::new(
                    operation,
                    timeout_ms,
                    unix_ms,
                    seed,
                    Secret::default(),
                    history,
                );
                let submission = submission.expect("every request is within the limits");
                engine.handle_request(now_ms, Ticket(call as u64), submission.lagging(lag));
            };
            match input {
                Input::Request { call, timeout_ms } => {
                    let request = self.history.calls[call].request;
                    self.history.clocks.note_request(request, unix_ms, store_ms);
                    let operation = self.history.requests[request].clone();
                    let operation =
                        if self.watches_queries { watch_if_query(operation) } else { operation };
                    submit(call, operation, timeout_ms, &mut self.history);
                }
                Input::Confirmation { call, nonce } => {
                    submit(call, Operation::Confirm(nonce), TIMEOUT_MS_DEFAULT, &mut self.history);
                }
                Input::Peer(envelope) => engine.handle_peer(now_ms, envelope),
                Input::PeerGone(tenure) => engine.handle_peer_gone(now_ms, tenure),
                Input::Store(number, reply) => {
                    if let Some((call, reply)) = process.store.handle_response(number, reply) {
                        engine.handle_store(now_ms, call, reply);
                    }
                }
                Input::LeaderEpoch(shard, epoch) => process.store.handle_epoch(shard, epoch),
                Input::Uploaded(id, outcome) => engine.handle_uploaded(now_ms, id, &outcome),
                Input::TimeRead(request) => engine.handle_time_read(now_ms, request),
                Input::Executed(executed) => engine.handle_executed(now_ms, executed),
            }
        }
        if self.poll_tasks(index, now_ms, unix_ms)? {
            self.poll_by(index, now_us + MS);
        }
        self.act(index, now_ms)
    }

    /// Polls the engine, and does what it asks.
    fn act(&mut self, index: usize, now_ms: u64) -> Checked {
        let now_us = self.now_us();
        let (engine, _) = self.workers[index].engine_and_tasks();
        engine.set_clock_us(now_us as u32);
        let actions: Vec<Action> = engine.poll_actions(now_ms).collect();
        let timeout_us = now_us + engine.poll_timeout().saturating_sub(now_ms).max(1) * MS;
        let uploads: Vec<_> = std::iter::from_fn(|| engine.poll_upload()).collect();
        // No clock stands still here, so all that matters of a reading is how long it takes.
        if let Some(request) = engine.poll_time_request() {
            let read_us = now_us + self.dice.magnitude(100..=20 * MS);
            self.agenda.at(read_us, Event::Input(index, Input::TimeRead(request)));
        }
        uploads.into_iter().for_each(|upload| self.begin_upload(index, upload));
        self.poll_by(index, timeout_us);
        actions.into_iter().try_for_each(|action| self.perform(index, action))?;
        self.call_store(index)
    }

    fn perform(&mut self, index: usize, action: Action) -> Checked {
        let (worker, now_us) = (&self.workers[index], self.now_us());
        debug!("{now_us} worker {index} gives {action:?}");
        match action {
            Action::Answer(ticket, answer) if is_own(ticket) => {
                self.workers[index].tasks().expect("they asked").answer(ticket, answer);
                self.poll_by(index, now_us + 1);
            }
            Action::Answer(Ticket(call), answer) => return self.answer(call as usize, answer),
            Action::Store(call, request) => {
                self.workers[index].store_client().handle_call(call, request)
            }
            Action::Send(envelope) => {
                let view = worker.engine().expect("it has just been polled").view();
                let Some(member) = view.member(envelope.to) else {
                    assert!(view.is_retired(envelope.to), "the view has every receiver");
                    return Ok(());
                };
                let to = member.profile.peer_address.parse().expect("an address is an index");
                for arrival_us in self.arrivals_us(Node::Worker(index), Node::Worker(to)) {
                    self.agenda.at(arrival_us, Event::Input(to, Input::Peer(envelope.clone())));
                }
            }
            Action::Advise(..) | Action::Time(..) => {}
            Action::Execute(part) => {
                // A part shares nothing, so all that matters is when its result comes back.
                let (true_ms, clocks) = (self.unix_ms(), &mut self.history.clocks);
                clocks.true_ms = true_ms;
                clocks.store_ms = true_ms.saturating_add_signed(self.store_clock_error_ms);
                clocks.worker_ms = true_ms.saturating_add_signed(worker.wall_clock_error_ms);
                clocks.passed_ms = clocks.passed_ms.max(true_ms);
                let first_run = self.history.runs.len();
                let executed = Input::Executed(part.execute(&mut self.history));
                let runs_away = self.history.runs[first_run..].iter().any(passed_a_limit)
                    && self.dice.chance(RUNAWAY_CHANCE);
                let started_us = now_us.max(worker.executors_stuck_until_us);
                let done_us = started_us
                    + self.dice.within(1..=worker.execution_us)
                    + if runs_away { RUNAWAY_US } else { 0 };
                self.agenda.at(done_us, Event::Input(index, executed));
            }
        }
        Ok(())
    }
}
