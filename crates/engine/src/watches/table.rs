//! A tenure's waiters and subscriptions, and whose turn it is.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;

use leaseflow_protocol::Value;
use leaseflow_protocol::access::Bearer;
use leaseflow_protocol::expiry::{deadline_of, is_tombstone};
use leaseflow_protocol::request::{Answer, Code, Problem};
use slotmap::SlotMap;

use super::readers::Readers;
use super::subscription::Subscription;
use crate::config::{Config, TICK_MS};
use crate::ids::{Map, SubscriptionId, Ticket};
use crate::leases::Leases;
use crate::submission::Submission;
use crate::transaction::Cell;

/// A shorter wait might end before its subscription's next run.
const WAIT_MS_MIN: u32 = 200;
/// A subscription outlasts its last waiter by this long, since that one is about to ask again.
const LINGER_MS: u64 = 1000;
/// A token bucket bounds all the work. An answer takes one token.
const TOKENS_PER_MS: u64 = 100;
const TOKENS_PER_RUN: u64 = 5;

/// Why a subscription is in a queue. Each has its own, so that a crowd of arrivals delays no change.
#[derive(Clone, Copy)]
enum Cause {
    /// It [is urgent](Subscription::is_urgent), whatever else has happened.
    Change,
    Arrival,
    /// A run or a wait has ended.
    End,
}

#[derive(Clone, Copy)]
enum Turn {
    Queue(Cause),
    Timers,
    Deadlines,
}

/// Each has an equal share of the tokens.
const TURNS: [Turn; 6] = [
    Turn::Queue(Cause::Change),
    Turn::Queue(Cause::Arrival),
    Turn::Queue(Cause::End),
    Turn::Queue(Cause::Change),
    Turn::Timers,
    Turn::Deadlines,
];

/// What the coordinator is to do.
pub(crate) enum Step {
    /// Run this, and report to [`Watches::handle_answer`].
    Run(SubscriptionId, Arc<Submission>),
    /// Answer a waiter, if its credential is still good.
    Answer(Ticket, Option<Bearer>, Answer),
}

struct Waiter {
    submission: Arc<Submission>,
    subscription: SubscriptionId,
    number: u64,
    deadline_ms: u64,
}

#[derive(Default)]
pub(crate) struct Watches {
    waiters: Map<Ticket, Waiter>,
    deadlines: BTreeSet<(u64, Ticket)>,
    subscriptions: SlotMap<SubscriptionId, Subscription>,
    by_call: Map<(String, Value), SubscriptionId>,
    readers: Readers,
    /// One for each [`Cause`].
    queues: [VecDeque<SubscriptionId>; 3],
    timers: BTreeSet<(u64, SubscriptionId)>,
    /// Of the waiters and the subscriptions.
    bytes: usize,
    tokens: u64,
    refilled_ms: u64,
    /// The place in [`TURNS`] of the last.
    turn: usize,
}

impl Watches {
    pub(crate) fn len(&self) -> usize {
        self.waiters.len()
    }

    pub(crate) fn is_unused(&self) -> bool {
        self.subscriptions.is_empty()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes + self.readers.bytes()
    }

    pub(crate) fn waiters(&self) -> impl Iterator<Item = (Ticket, Option<&Bearer>)> {
        self.waiters.iter().map(|(ticket, waiter)| (*ticket, waiter.submission.bearer.as_ref()))
    }

    pub(crate) fn add(
        &mut self,
        ticket: Ticket,
        submission: Arc<Submission>,
        config: &Config,
        now_ms: u64,
    ) -> Result<(), Problem> {
        if self.len() >= config.watches_max || self.bytes() >= config.watch_bytes_max {
            return Err(no_room());
        }
        let id = *self.by_call.entry(call_of(&submission)).or_insert_with(|| {
            let subscription = Subscription::new(submission.clone(), now_ms);
            self.bytes += subscription.bytes();
            self.subscriptions.insert(subscription)
        });
        let number = self.change(id, |it| it.join(ticket, submission.clone(), now_ms));
        let deadline_ms = now_ms + u64::from(submission.timeout_ms.max(WAIT_MS_MIN));
        self.bytes += submission.bytes as usize;
        self.deadlines.insert((deadline_ms, ticket));
        self.waiters.insert(ticket, Waiter { submission, subscription: id, number, deadline_ms });
        self.enqueue(id, Cause::Arrival);
        Ok(())
    }

    /// Ends a wait, if that is one, with the best answer that there is for it.
    pub(crate) fn remove(&mut self, ticket: Ticket, now_ms: u64) -> Option<Step> {
        let Waiter { submission, subscription, number, deadline_ms } =
            self.waiters.remove(&ticket)?;
        self.bytes -= submission.bytes as usize;
        self.deadlines.remove(&(deadline_ms, ticket));
        self.enqueue(subscription, Cause::End);
        let answer = self.subscriptions[subscription].leave(number, now_ms).unwrap_or_else(|| {
            submission.not_run(Code::Timeout, "the query had no result in the time allowed")
        });
        Some(Step::Answer(ticket, submission.bearer, answer))
    }

    /// Watches the keys of a run that has ended here. Its part must not have been checked in.
    pub(crate) fn handle_read<'a>(
        &mut self,
        id: SubscriptionId,
        cells: impl Iterator<Item = &'a Cell>,
        leases: &mut Leases,
        now_ms: u64,
    ) {
        self.wake_readers(leases);
        self.unwatch(id, leases);
        let (unix_ms, mut stale_ms) = (self.subscriptions[id].latest_ms(now_ms), u64::MAX);
        let mut keys = Vec::new();
        for cell @ Cell { key, value, .. } in cells {
            if !leases.watch(cell) {
                stale_ms = now_ms;
                continue;
            }
            let live = value.as_deref().filter(|it| !is_tombstone(it));
            if let Some(deadline_ms) = deadline_of(key.space(), live) {
                stale_ms = stale_ms.min(now_ms + deadline_ms.saturating_sub(unix_ms));
            }
            self.readers.add(key, value.as_ref().map_or(0, |value| value.len()), id);
            keys.push(key.clone());
        }
        self.change(id, |it| (it.keys, it.stale_ms) = (keys, stale_ms));
    }

    /// Takes the answer to a [`Step::Run`].
    pub(crate) fn handle_answer(
        &mut self,
        id: SubscriptionId,
        answer: Answer,
        leases: &mut Leases,
        config: &Config,
        now_ms: u64,
    ) {
        self.change(id, |it| it.end_run(answer, now_ms));
        // How much a query reads and gives is known only now.
        if self.bytes() > config.watch_bytes_max {
            self.unwatch(id, leases);
            self.change(id, |it| it.refuse(no_room()));
        }
        self.enqueue(id, Cause::End);
    }

    /// Any query may now give something else.
    pub(crate) fn handle_deployed(&mut self) {
        self.subscriptions.keys().collect::<Vec<_>>().into_iter().for_each(|id| self.wake(id));
    }

    pub(crate) fn wake(&mut self, id: SubscriptionId) {
        self.subscriptions[id].stale_ms = 0;
        self.enqueue(id, Cause::Change);
    }

    /// Gives as much of what is due as there are tokens for.
    pub(crate) fn poll(&mut self, leases: &mut Leases, now_ms: u64) -> Vec<Step> {
        self.wake_readers(leases);
        let earned = TOKENS_PER_MS * (now_ms - mem::replace(&mut self.refilled_ms, now_ms));
        self.tokens = (self.tokens + earned).min(TOKENS_PER_MS * TICK_MS);
        let mut steps = Vec::new();
        let mut idle_turns = 0;
        while self.tokens > 0 && idle_turns < TURNS.len() {
            self.turn = (self.turn + 1) % TURNS.len();
            let until = self.tokens.saturating_sub(TOKENS_PER_RUN);
            idle_turns += 1;
            while self.tokens > until
                && let Some(step) = self.take_turn(TURNS[self.turn], leases, now_ms)
            {
                idle_turns = 0;
                steps.extend(step);
            }
        }
        steps
    }

    /// `None` if nothing of that kind is due.
    fn take_turn(&mut self, turn: Turn, leases: &mut Leases, now_ms: u64) -> Option<Option<Step>> {
        let id = match turn {
            Turn::Queue(cause) => self.dequeue(cause)?,
            Turn::Timers => self.timers.first().filter(|(at_ms, _)| *at_ms <= now_ms)?.1,
            Turn::Deadlines => {
                let ticket = self.deadlines.first().filter(|(at_ms, _)| *at_ms <= now_ms)?.1;
                self.tokens -= 1;
                return Some(self.remove(ticket, now_ms));
            }
        };
        Some(self.advance(id, leases, now_ms))
    }

    /// Does the next thing that a subscription calls for. To do so needlessly is harmless.
    fn advance(&mut self, id: SubscriptionId, leases: &mut Leases, now_ms: u64) -> Option<Step> {
        let subscription = self.subscriptions.get_mut(id)?;
        if let Some(timer_ms) = subscription.timer_ms.take() {
            self.timers.remove(&(timer_ms, id));
        }
        if subscription.is_running() {
            return None;
        }
        if let Some((ticket, digest)) = subscription.next_to_compare() {
            self.tokens = self.tokens.saturating_sub(1);
            if self.waiters[&ticket].submission.command.seen() != digest {
                return self.remove(ticket, now_ms);
            }
            self.enqueue(id, Cause::End);
            return None;
        }
        let unused_since_ms = subscription.unused_since_ms();
        let due_ms = unused_since_ms.map_or(subscription.next_run_ms(), |it| it + LINGER_MS);
        if due_ms > now_ms {
            subscription.timer_ms = Some(due_ms);
            self.timers.insert((due_ms, id));
        } else if unused_since_ms.is_none() {
            self.tokens = self.tokens.saturating_sub(TOKENS_PER_RUN);
            return Some(Step::Run(id, subscription.begin_run(now_ms).into()));
        } else {
            self.unwatch(id, leases);
            let subscription = self.subscriptions.remove(id)?;
            self.bytes -= subscription.bytes();
            self.by_call.remove(&call_of(subscription.submission()));
        }
        None
    }

    fn wake_readers(&mut self, leases: &mut Leases) {
        while let Some(key) = leases.poll_changed() {
            self.readers.take(&key).into_iter().for_each(|id| self.wake(id));
        }
    }

    fn unwatch(&mut self, id: SubscriptionId, leases: &mut Leases) {
        for key in self.change(id, |it| mem::take(&mut it.keys)) {
            self.readers.remove(&key, id, leases);
        }
    }

    /// Keeps count of the bytes.
    fn change<T>(&mut self, id: SubscriptionId, change: impl FnOnce(&mut Subscription) -> T) -> T {
        let subscription = &mut self.subscriptions[id];
        self.bytes -= subscription.bytes();
        let given = change(subscription);
        self.bytes += subscription.bytes();
        given
    }

    fn enqueue(&mut self, id: SubscriptionId, cause: Cause) {
        let subscription = &mut self.subscriptions[id];
        let cause = if subscription.is_urgent(self.refilled_ms) { Cause::Change } else { cause };
        if !mem::replace(&mut subscription.is_queued[cause as usize], true) {
            self.queues[cause as usize].push_back(id);
        }
    }

    fn dequeue(&mut self, cause: Cause) -> Option<SubscriptionId> {
        let id = self.queues[cause as usize].pop_front()?;
        if let Some(subscription) = self.subscriptions.get_mut(id) {
            subscription.is_queued[cause as usize] = false;
        }
        Some(id)
    }
}

fn call_of(submission: &Submission) -> (String, Value) {
    let (query, arguments) = submission.command.call().expect("a watch calls a query");
    (query.to_owned(), arguments.clone())
}

fn no_room() -> Problem {
    Problem::new(Code::Overloaded, "this worker has no room for more watches; try another")
}
