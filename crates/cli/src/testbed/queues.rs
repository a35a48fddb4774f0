//! The testbed's events and timers. The real loops run, but only when asked, and never wait.

use std::cell::{Cell, RefCell};

use anyhow::{Result, anyhow, bail};
use futures::FutureExt;
use leaseflow_client::{Answer, Outcome, Problem};
use leaseflow_engine::{Command, Event, Host, Queues, Receive};
use leaseflow_protocol::failure::FAILURE_CODES;
use leaseflow_protocol::limits::EVENTS_PER_CALL_MAX;
use leaseflow_protocol::store::{Clocks, Reply, Request};
use serde::Serialize;

use super::solo::Solo;

/// More than a test means to run, unless a timer schedules itself with no delay.
const TIMER_BATCHES_MAX: usize = 100_000;

pub(super) struct Testbed {
    solo: RefCell<Solo>,
    queues: Queues,
    unix_ms: Cell<u64>,
    failed_timers: RefCell<Vec<FailedTimer>>,
}

/// A timer that a cluster would keep a dead letter of.
#[derive(Serialize)]
pub(super) struct FailedTimer {
    id: String,
    workflow: String,
    code: String,
    message: String,
}

impl Testbed {
    pub(super) fn new(solo: Solo) -> Self {
        let queues = Queues::new(solo.store.layout().clone());
        Self {
            solo: RefCell::new(solo),
            queues,
            unix_ms: Cell::new(0),
            failed_timers: RefCell::default(),
        }
    }

    /// `now_unix_ms` is what a workflow sees as `tx.now`.
    pub(super) fn run(&self, command: impl Into<Command>, now_unix_ms: u64) -> Answer {
        let answer = self.solo.borrow_mut().perform(command.into(), now_unix_ms);
        self.flush();
        answer
    }

    pub(super) fn keys(&self, prefix: &str) -> Vec<String> {
        self.solo.borrow_mut().keys(prefix)
    }

    /// Runs each timer that is due by `to_ms`, at its own time or else at `from_ms`.
    /// Gives those that failed.
    pub(super) fn advance(&self, from_ms: u64, to_ms: u64) -> Result<Vec<FailedTimer>> {
        self.unix_ms.set(from_ms);
        for _ in 0..TIMER_BATCHES_MAX {
            match finish(self.queues.run_due_timers(self))? {
                Some(next_ms) if next_ms <= to_ms => self.unix_ms.update(|it| it.max(next_ms)),
                _ => return Ok(self.failed_timers.take()),
            }
            self.flush();
        }
        bail!("timers keep coming due; does one schedule itself with no delay?")
    }

    pub(super) fn take_events(&self, topic: &str) -> Result<Vec<Event>> {
        let (mut all, ask) = (Vec::new(), Receive { max: EVENTS_PER_CALL_MAX, lease_ms: 1 });
        loop {
            let (events, has_more) = finish(self.queues.receive(self, topic, ask))?;
            let ids: Vec<_> = events.iter().map(|event| event.id.clone()).collect();
            finish(self.queues.acknowledge(self, topic, &ids))?;
            all.extend(events);
            if !has_more {
                return Ok(all);
            }
        }
    }

    fn perform_noting_failure(&self, command: Command, unix_ms: u64) -> Answer {
        let timer = match &command {
            Command::Timer(workflow, _, id) => Some((workflow.clone(), id.name.clone())),
            _ => None,
        };
        let answer = self.solo.borrow_mut().perform(command, unix_ms);
        if let Some((workflow, id)) = timer
            && let Answer::Decided { outcome, replayed: false } = &answer
            && let Outcome::Aborted { code, message } = outcome.clone()
            && FAILURE_CODES.contains(&&*code)
            && !self.solo.borrow().has_chosen_to_abort()
        {
            self.failed_timers.borrow_mut().push(FailedTimer { id, workflow, code, message });
        }
        answer
    }

    fn flush(&self) {
        self.queues.observe(&mut self.solo.borrow_mut().engine);
        self.queues.flush(self).now_or_never().expect("nothing here waits");
    }
}

fn finish<T>(work: impl Future<Output = Result<T, Problem>>) -> Result<T> {
    work.now_or_never().expect("nothing here waits").map_err(|problem| anyhow!(problem.message))
}

impl Host for Testbed {
    fn unix_ms(&self) -> u64 {
        self.unix_ms.get()
    }

    fn steady_ms(&self) -> u64 {
        self.unix_ms.get()
    }

    async fn perform(&self, commands: Vec<Command>, unix_ms: u64, _: u32) -> Vec<Answer> {
        commands.into_iter().map(|command| self.perform_noting_failure(command, unix_ms)).collect()
    }

    /// With no other tenure to look after, all that is ever asked is the time.
    async fn call_store(&self, _: Request) -> Option<Reply> {
        let unix_ms = self.unix_ms.get();
        Some(Reply::Clocks(Clocks { unix_ms, uptime_ms: unix_ms, ..Clocks::default() }))
    }

    async fn wait(&self, _: Option<u64>, _: impl Fn() -> bool) {}

    fn wake(&self) {}
}
