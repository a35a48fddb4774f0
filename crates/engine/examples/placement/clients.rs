//! Clients that see each request through, with the same patience as `leaseflow bench`.

use std::collections::BTreeMap;
use std::mem;

use leaseflow_engine::{Submission, Ticket};
use leaseflow_protocol::request::{Answer, Operation};
use rand::prelude::*;

use crate::traffic::{Class, Traffic, Workflows};

const ATTEMPT_TIMEOUT_MS: u32 = 2000;
const BACKOFF_FIRST_US: u64 = 10_000;
const BACKOFF_MAX_US: u64 = 1_000_000;
/// A request is given up after this long, and counts as having waited for it.
const PATIENCE_US: u64 = 10_000_000;

struct Request {
    operation: Operation,
    class: Class,
    entry: usize,
    due_us: u64,
    backoff_us: u64,
}

pub(crate) struct Clients {
    workers: usize,
    random: StdRng,
    attempts: u64,
    /// By their tickets.
    sent: BTreeMap<u64, Request>,
    /// By when each is sent again, and its last ticket.
    resting: BTreeMap<(u64, u64), Request>,
    /// Of those that have ended lately, by class.
    waits_us: [Vec<u64>; 3],
}

impl Clients {
    pub(crate) fn new(workers: usize) -> Self {
        let (sent, resting, waits_us) = Default::default();
        Self { workers, random: StdRng::seed_from_u64(2), attempts: 0, sent, resting, waits_us }
    }

    /// The next attempt that is due, and the worker that it goes to.
    pub(crate) fn poll(
        &mut self,
        now_us: u64,
        traffic: &mut Traffic,
    ) -> Option<(usize, Ticket, Submission)> {
        let rested = self.resting.first_entry().filter(|first| first.key().0 <= now_us);
        let request = rested.map(|first| first.remove()).or_else(|| {
            let (entry, operation, class) = traffic.poll(now_us)?;
            Some(Request { operation, class, entry, due_us: now_us, backoff_us: BACKOFF_FIRST_US })
        })?;
        self.attempts += 1;
        let (entry, operation, seed) =
            (traffic.awake(request.entry), request.operation.clone(), self.attempts);
        self.sent.insert(self.attempts, request);
        let submission =
            Submission::new(operation, ATTEMPT_TIMEOUT_MS, now_us / 1000, seed, &mut Workflows(0));
        Some((entry, Ticket(self.attempts), submission.unwrap()))
    }

    pub(crate) fn handle(&mut self, now_us: u64, Ticket(ticket): Ticket, answer: &Answer) {
        let mut request = self.sent.remove(&ticket).unwrap();
        let wait_us = now_us - request.due_us;
        if matches!(answer, Answer::Decided { .. }) || wait_us >= PATIENCE_US {
            return self.waits_us[request.class as usize].push(wait_us);
        }
        if !answer.is_overloaded() {
            request.entry = self.random.random_range(0..self.workers);
        }
        let rest_us = self.random.random_range(request.backoff_us / 2..request.backoff_us);
        request.backoff_us = BACKOFF_MAX_US.min(2 * request.backoff_us);
        self.resting.insert((now_us + rest_us, ticket), request);
    }

    pub(crate) fn open(&self) -> usize {
        self.sent.len() + self.resting.len()
    }

    /// The waits of ordinary and of extra requests that have ended since the last call.
    pub(crate) fn take_waits_us(&mut self) -> [Vec<u64>; 2] {
        let [ordinary, extra, _copies] = mem::take(&mut self.waits_us);
        [ordinary, extra]
    }
}
