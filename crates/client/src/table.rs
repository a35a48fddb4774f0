//! The requests of one connection that have no answer yet.
//!
//! Every request that enters leaves exactly once, and the table always knows
//! whether it may have reached the worker. There is no I/O here, and no
//! callback is run here, since the table is behind a lock.
//!
//! A request is encoded as it enters, and its number names its slot. So it takes no memory of its
//! own, which would have left the core's cache by the time that it was answered.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, BytesMut};
use leaseflow_protocol::batch::{Call, NEW_ID_MARK};
use slab::Slab;

use crate::recipient::Recipient;
use crate::{Answer, Operation, Problem};

/// Requests waiting for an answer. A number's remainder by this is its slot.
const WAITING_MAX: u64 = 1 << 20;
/// Requests not yet written to the socket.
const UNSENT_BYTES_MAX: usize = 64 << 20;
/// Unsent requests may wait for others while this many times as many are in flight. So they wait
/// for a quarter of a round trip at most, and a caller with a fixed window keeps most of it in use.
const IN_FLIGHT_PER_UNSENT_MIN: usize = 4;
/// More than this gain nothing by sharing a write.
const GATHERED_BYTES_MAX: usize = 64 << 10;
/// How long past its timeout a request waits, so that the worker can say what held it up.
const GRACE: Duration = Duration::from_millis(100);
/// The longest timeout that a frame can carry.
pub(crate) const TIMEOUT_MAX: Duration = Duration::from_millis(u32::MAX as u64);

/// What is known of one attempt, beside its operation.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sending {
    /// It goes to this worker because of a learned route.
    pub(crate) is_routed: bool,
    /// See [`NEW_ID_MARK`].
    pub(crate) is_new_id: bool,
}

pub(crate) struct Waiting {
    pub(crate) recipient: Recipient,
    number: u64,
    deadline: Instant,
    has_id: bool,
    is_watch: bool,
    /// It is at this worker because of a learned route.
    pub(crate) is_routed: bool,
    pub(crate) sent: bool,
}

impl Waiting {
    pub(crate) fn failure(&self, problem: Problem) -> Answer {
        if self.sent { Answer::Unknown(problem) } else { Answer::turned_away(self.has_id, problem) }
    }
}

#[derive(Default)]
pub(crate) struct Table {
    inserted: u64,
    waiting: Slab<Waiting>,
    /// Each one's slot, and how much of `operations` is its own.
    unsent: VecDeque<(usize, usize)>,
    operations: BytesMut,
    /// Watches wait for as long as nothing happens, so they do not make a connection busy.
    watches: usize,
    /// No request expires before this, so most sweeps look at none.
    first_deadline: Option<Instant>,
    /// When the first routed request came, of those since the worker last spoke.
    pub(crate) routed_since: Option<Instant>,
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

    /// Whether the unsent requests, if any, are too few beside those in flight to be worth a write.
    pub(crate) fn can_gather(&self) -> bool {
        let in_flight = self.waiting.len().saturating_sub(self.unsent.len() + self.watches);
        leaseflow_net::lab::get(8) == 0 && self.unsent.len() * IN_FLIGHT_PER_UNSENT_MIN <= in_flight
            && self.operations.len() < GATHERED_BYTES_MAX
    }

    pub(crate) fn is_full(&self) -> bool {
        self.waiting.len() as u64 >= WAITING_MAX || self.operations.len() >= UNSENT_BYTES_MAX
    }

    pub(crate) fn insert(
        &mut self,
        operation: &Operation,
        deadline: Instant,
        Sending { is_routed, is_new_id }: Sending,
        recipient: Recipient,
    ) {
        let (slot, has_id) = (self.waiting.vacant_key(), operation.id().is_some());
        let number = self.inserted.wrapping_mul(WAITING_MAX) + slot as u64;
        self.waiting.insert(Waiting {
            recipient,
            number,
            deadline,
            has_id,
            is_watch: operation.is_watch(),
            is_routed,
            sent: false,
        });
        let start = self.operations.len();
        postcard::to_io(operation, (&mut self.operations).writer())
            .expect("an operation can be encoded");
        if is_new_id {
            self.operations.put_u8(NEW_ID_MARK);
        }
        self.unsent.push_back((slot, self.operations.len() - start));
        self.first_deadline = Some(self.first_deadline.map_or(deadline, |at| at.min(deadline)));
        self.inserted += 1;
        self.watches += usize::from(operation.is_watch());
    }

    /// Moves about `bytes_max` of requests to `frames`. From here on they count as sent.
    pub(crate) fn take_frames(&mut self, now: Instant, bytes_max: usize, frames: &mut Vec<u8>) {
        while frames.len() < bytes_max
            && let Some((head, length)) = self.pop_unsent(now)
        {
            leaseflow_net::wire::encode_with_tail(&head, &self.operations[..length], frames);
            self.operations.advance(length);
        }
    }

    /// The same, for one request that is to go by itself.
    pub(crate) fn take_call(&mut self, now: Instant) -> Option<Call> {
        let ((number, timeout_ms), length) = self.pop_unsent(now)?;
        let operation = postcard::from_bytes(&self.operations.split_to(length));
        Some(Call { number, timeout_ms, operation: operation.expect("it was encoded here") })
    }

    /// Gives the fields of a [`Call`] that come before its operation, and that one's length.
    fn pop_unsent(&mut self, now: Instant) -> Option<((u64, u32), usize)> {
        let (slot, length) = self.unsent.pop_front()?;
        let waiting = &mut self.waiting[slot];
        waiting.sent = true;
        let left = waiting.deadline.saturating_duration_since(now);
        let timeout_ms = u32::try_from(left.as_micros().div_ceil(1000)).unwrap_or(u32::MAX);
        Some(((waiting.number, timeout_ms), length))
    }

    /// The request that an answer is for, unless it has expired or was never sent.
    pub(crate) fn answered(&mut self, number: u64) -> Option<Waiting> {
        let slot = (number % WAITING_MAX) as usize;
        self.routed_since = None;
        self.waiting.get(slot).filter(|waiting| waiting.number == number && waiting.sent)?;
        Some(self.remove(slot))
    }

    fn remove(&mut self, slot: usize) -> Waiting {
        let waiting = self.waiting.remove(slot);
        self.watches -= usize::from(waiting.is_watch);
        waiting
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) -> Vec<Waiting> {
        let is_over = |deadline| deadline + GRACE <= now;
        if !self.first_deadline.is_some_and(is_over) {
            return Vec::new();
        }
        self.remove_if(|waiting| is_over(waiting.deadline))
    }

    pub(crate) fn remove_if(&mut self, condition: impl Fn(&Waiting) -> bool) -> Vec<Waiting> {
        let slots = self.waiting.iter().filter(|(_, it)| condition(it)).map(|(slot, _)| slot);
        let removed = Vec::from_iter(slots).into_iter().map(|slot| self.remove(slot)).collect();
        let mut old = self.operations.split();
        self.unsent.retain(|&(slot, length)| {
            let (operation, stays) = (old.split_to(length), self.waiting.contains(slot));
            if stays {
                self.operations.unsplit(operation);
            }
            stays
        });
        self.first_deadline = self.waiting.iter().map(|(_, waiting)| waiting.deadline).min();
        self.routed_since.take_if(|_| self.waiting.iter().all(|(_, waiting)| !waiting.is_routed));
        removed
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::request::Mode;

    use super::*;

    fn insert(table: &mut Table, operation: &Operation, count: usize) {
        for _ in 0..count {
            let recipient = Recipient::Callback(Box::new(drop));
            table.insert(operation, Instant::now(), Sending::default(), recipient);
        }
    }

    fn send_all(table: &mut Table) -> Vec<Call> {
        std::iter::from_fn(|| table.take_call(Instant::now())).collect()
    }

    #[test]
    fn requests_gather_only_while_they_are_few_beside_those_in_flight() {
        let (mut table, get) = (Table::default(), Operation::Get { key: "a".into() });
        insert(&mut table, &get, 40);
        assert!(!table.can_gather());
        let calls = send_all(&mut table);
        insert(&mut table, &get, 10);
        assert!(table.can_gather());
        table.answered(calls[0].number);
        assert!(!table.can_gather());
        send_all(&mut table);
        insert(&mut table, &Operation::Get { key: "a".repeat(GATHERED_BYTES_MAX) }, 1);
        assert!(!table.can_gather());
    }

    #[test]
    fn no_request_gathers_behind_watches() {
        let (mut table, get) = (Table::default(), Operation::Get { key: "a".into() });
        let (arguments, mode) = ("[]".into(), Mode::Watch(String::new()));
        let watch = Operation::RunWith { workflow: "a".into(), arguments, id: None, mode };
        insert(&mut table, &watch, 40);
        let calls = send_all(&mut table);
        insert(&mut table, &get, 1);
        assert!(!table.can_gather());
        table.answered(calls[0].number);
        table.remove_if(|_| true);
        assert_eq!(table.watches, 0);
    }

    #[test]
    fn a_late_answer_is_not_taken_for_that_of_the_next_request_in_its_slot() {
        let (mut table, now) = (Table::default(), Instant::now());
        let get = |key: &str| Operation::Get { key: key.into() };
        let insert = |table: &mut Table, key, deadline| {
            table.insert(
                &get(key),
                deadline,
                Sending::default(),
                Recipient::Callback(Box::new(drop)),
            );
        };
        insert(&mut table, "late", now);
        let late = table.take_call(now).unwrap();
        for (key, deadline) in [("first", now + GRACE), ("unsent", now), ("second", now + GRACE)] {
            insert(&mut table, key, deadline);
        }
        assert_eq!(table.remove_expired(now + GRACE).len(), 2);
        ["third", "fourth"].into_iter().for_each(|key| insert(&mut table, key, now));
        let calls: Vec<_> = std::iter::from_fn(|| table.take_call(now)).collect();
        assert!(
            calls
                .iter()
                .map(|it| &it.operation)
                .eq(&["first", "second", "third", "fourth"].map(get))
        );
        assert!(table.answered(late.number).is_none());
        assert!(calls.iter().all(|call| table.answered(call.number).is_some()));
    }
}
