//! The [`Host`] of one simulated process. Its futures are polled whenever the worker is.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use leaseflow_engine::{Command, Counter, Engine, Host, Queues, Ticket};
use leaseflow_protocol::request::Answer;
use leaseflow_protocol::store::{Layout, Reply, Request};

use crate::agenda::MS;

/// Clients' tickets are all below this.
const FIRST_TICKET: u64 = 1 << 40;

pub(crate) struct Mailbox {
    pub(super) queues: Queues,
    pub(super) now_us: Cell<u64>,
    pub(super) unix_ms: Cell<u64>,
    /// Each with its time and its timeout.
    pub(super) requests: RefCell<Vec<(Ticket, Command, u64, u32)>>,
    pub(super) answers: RefCell<BTreeMap<Ticket, Answer>>,
    pub(super) calls: RefCell<Vec<(Ticket, Request)>>,
    pub(super) replies: RefCell<BTreeMap<Ticket, Option<Reply>>>,
    /// A wait looks again only after a wake, as a real one does, so a missing wake shows.
    wakes: Cell<u64>,
    tickets: Cell<u64>,
}

/// All that a crash loses of a worker's queues, and of the clients that were using them.
pub(crate) struct Tasks {
    pub(super) host: Rc<Mailbox>,
    futures: Vec<Pin<Box<dyn Future<Output = ()>>>>,
}

impl Tasks {
    pub(crate) fn answer(&self, ticket: Ticket, answer: Answer) {
        self.host.answers.borrow_mut().insert(ticket, answer);
    }

    pub(super) fn new(layout: Layout) -> Self {
        let (now_us, unix_ms, requests, answers, calls, replies, wakes) = Default::default();
        let (queues, tickets) = (Queues::new(layout), Cell::new(FIRST_TICKET));
        let host =
            Mailbox { queues, now_us, unix_ms, requests, answers, calls, replies, wakes, tickets };
        let mut tasks = Self { host: Rc::new(host), futures: Vec::new() };
        tasks.spawn(async |host| host.queues.deliver(host).await);
        tasks.spawn(async |host| host.queues.sweep(host).await);
        (0..2).for_each(|_| tasks.spawn(async |host| host.queues.run_timers(host).await));
        (0..2).for_each(|_| tasks.spawn(async |host| host.queues.run_late_timers(host).await));
        tasks
    }

    pub(super) fn spawn(&mut self, task: impl AsyncFnOnce(&Mailbox) + 'static) {
        let host = Rc::clone(&self.host);
        self.futures.push(Box::pin(async move { task(&host).await }));
    }

    pub(super) fn poll(&mut self) {
        let mut context = Context::from_waker(Waker::noop());
        self.futures.retain_mut(|future| future.as_mut().poll(&mut context).is_pending());
    }
}

pub(crate) fn is_own(ticket: Ticket) -> bool {
    ticket.0 >= FIRST_TICKET
}

/// All of a process's counts.
pub(crate) fn counts(engine: &Engine, tasks: Option<&Tasks>) -> Vec<(Counter, u64)> {
    let mut stats = engine.stats();
    tasks.iter().for_each(|tasks| stats.merge(&tasks.host.queues.stats()));
    Counter::ALL.iter().map(|counter| (*counter, stats.get(*counter))).collect()
}

impl Mailbox {
    fn ticket(&self) -> Ticket {
        Ticket(self.tickets.replace(self.tickets.get() + 1))
    }
}

async fn until<T>(mut look: impl FnMut() -> Option<T>) -> T {
    poll_fn(|_| look().map_or(Poll::Pending, Poll::Ready)).await
}

impl Host for Mailbox {
    fn unix_ms(&self) -> u64 {
        self.unix_ms.get()
    }

    fn steady_ms(&self) -> u64 {
        self.now_us.get() / MS
    }

    async fn perform(&self, commands: Vec<Command>, unix_ms: u64, timeout_ms: u32) -> Vec<Answer> {
        let (mut tickets, mut answers) = (Vec::new(), Vec::new());
        for command in commands {
            let ticket = self.ticket();
            self.requests.borrow_mut().push((ticket, command, unix_ms, timeout_ms));
            tickets.push(ticket);
        }
        for ticket in tickets {
            answers.push(until(|| self.answers.borrow_mut().remove(&ticket)).await);
        }
        answers
    }

    async fn call_store(&self, request: Request) -> Option<Reply> {
        let ticket = self.ticket();
        self.calls.borrow_mut().push((ticket, request));
        until(|| self.replies.borrow_mut().remove(&ticket)).await
    }

    async fn wait(&self, timeout_ms: Option<u64>, is_over: impl Fn() -> bool) {
        let end_us = timeout_ms.map_or(u64::MAX, |timeout_ms| self.now_us.get() + timeout_ms * MS);
        let mut wakes = None;
        let mut is_woken = || wakes.replace(self.wakes.get()) != wakes;
        until(|| (is_woken() && is_over() || self.now_us.get() >= end_us).then_some(())).await;
    }

    fn wake(&self) {
        self.wakes.update(|wakes| wakes + 1);
    }
}
