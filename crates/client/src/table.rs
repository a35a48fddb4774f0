//! The requests of one connection that have no answer yet.
//!
//! Every request that enters leaves exactly once, and the table always knows
//! whether it may have reached the worker. There is no I/O here, and no
//! callback is run here, since the table is behind a lock.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use leaseflow_protocol::batch::Call;

use crate::{Answer, Operation, Problem};

/// Requests waiting for an answer.
const WAITING_MAX: usize = 1 << 20;
/// Requests not yet written to the socket.
const UNSENT_BYTES_MAX: usize = 64 << 20;
/// How long past its timeout a request waits, so that the worker can say what held it up.
const GRACE: Duration = Duration::from_millis(100);
/// The longest timeout that a frame can carry.
pub(crate) const TIMEOUT_MAX: Duration = Duration::from_millis(u32::MAX as u64);

pub(crate) struct Waiting {
    pub(crate) on_answer: Box<dyn FnOnce(Answer) + Send>,
    deadline: Instant,
    has_id: bool,
    pub(crate) sent: bool,
}

impl Waiting {
    pub(crate) fn fail(self, problem: Problem) {
        (self.on_answer)(if self.sent {
            Answer::Unknown(problem)
        } else {
            Answer::turned_away(self.has_id, problem)
        });
    }
}

#[derive(Default)]
pub(crate) struct Table {
    next_number: u64,
    waiting: HashMap<u64, Waiting>,
    unsent: VecDeque<(u64, Operation)>,
    unsent_bytes: usize,
    /// No request expires before this, so most sweeps look at none.
    first_deadline: Option<Instant>,
    /// Whether the task that sends and expires them has gone.
    pub(crate) is_stopped: bool,
}

impl Table {
    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.waiting.len() >= WAITING_MAX || self.unsent_bytes >= UNSENT_BYTES_MAX
    }

    pub(crate) fn insert(
        &mut self,
        operation: Operation,
        deadline: Instant,
        on_answer: Box<dyn FnOnce(Answer) + Send>,
    ) {
        let has_id = operation.id().is_some();
        self.waiting.insert(self.next_number, Waiting { on_answer, deadline, has_id, sent: false });
        self.unsent_bytes += operation.size_bytes();
        self.unsent.push_back((self.next_number, operation));
        self.first_deadline = Some(self.first_deadline.map_or(deadline, |at| at.min(deadline)));
        self.next_number += 1;
    }

    /// Moves about `bytes_max` of requests to `calls`. From here on they count as sent.
    pub(crate) fn take_unsent(&mut self, now: Instant, bytes_max: usize, calls: &mut Vec<Call>) {
        let keep_bytes = self.unsent_bytes.saturating_sub(bytes_max);
        while self.unsent_bytes > keep_bytes
            && let Some((number, operation)) = self.unsent.pop_front()
        {
            self.unsent_bytes -= operation.size_bytes();
            let waiting = self.waiting.get_mut(&number).expect("an unsent request is waiting");
            waiting.sent = true;
            let left = waiting.deadline.saturating_duration_since(now);
            let timeout_ms = u32::try_from(left.as_micros().div_ceil(1000)).unwrap_or(u32::MAX);
            calls.push(Call { number, timeout_ms, operation });
        }
    }

    /// The request that an answer is for, unless it has expired or was never sent.
    pub(crate) fn answered(&mut self, number: u64) -> Option<Waiting> {
        self.waiting.get(&number).filter(|waiting| waiting.sent)?;
        self.waiting.remove(&number)
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) -> Vec<Waiting> {
        let is_over = |deadline| deadline + GRACE <= now;
        if !self.first_deadline.is_some_and(is_over) {
            return Vec::new();
        }
        self.remove_if(|waiting| is_over(waiting.deadline))
    }

    pub(crate) fn remove_if(&mut self, condition: impl Fn(&Waiting) -> bool) -> Vec<Waiting> {
        let removed = self.waiting.extract_if(|_, waiting| condition(waiting));
        let removed = removed.map(|(_, waiting)| waiting).collect();
        self.unsent.retain(|(number, _)| self.waiting.contains_key(number));
        self.unsent_bytes = self.unsent.iter().map(|(_, operation)| operation.size_bytes()).sum();
        self.first_deadline = self.waiting.values().map(|waiting| waiting.deadline).min();
        removed
    }
}
