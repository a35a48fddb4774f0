//! Pacing the answers that say `overloaded`, so that retries cannot crowd out work.
//!
//! A client that is told at once may ask again at once, and a worker can end up doing little
//! but refuse. So these answers pass through a token bucket, which the other answers
//! fill. The rest wait their turn, for a bounded time. That slows any client that waits for
//! its answer, however it is written. The request itself is already gone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use leaseflow_protocol::request::Answer;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::clients::responder::ReplyTo;
use crate::stats::metrics::Metrics;

/// So clients that do not retry are told at once, up to three times what the worker can do.
const TOKENS_PER_SERVED: u64 = 2;
const TOKENS_MAX: u64 = 4096;
/// Nor does one wait for more than half of its request's timeout.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// Beyond this many, they leave at once again.
const WAITING_MAX: usize = 128 << 10;
const RELEASE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Refusals {
    queue: Mutex<WaitQueue<(ReplyTo, Answer)>>,
    filled: Notify,
}

struct WaitQueue<T> {
    /// By when each is due, and then in the order in which they came.
    waiting: BTreeMap<(Instant, u64), T>,
    arrivals: u64,
    /// Those that were taken, and those that lapsed.
    tokens_used: u64,
}

impl<T> Default for WaitQueue<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), arrivals: 0, tokens_used: 0 }
    }
}

impl<T> WaitQueue<T> {
    /// Gives the refusal back if it may leave now. `served` counts the other answers so far.
    fn offer(&mut self, refusal: T, due: Instant, served: u64) -> Option<T> {
        if self.waiting.len() >= WAITING_MAX || self.waiting.is_empty() && self.take_token(served) {
            return Some(refusal);
        }
        self.arrivals += 1;
        self.waiting.insert((due, self.arrivals), refusal);
        None
    }

    fn poll(&mut self, now: Instant, served: u64) -> Option<T> {
        let (&(due, _), _) = self.waiting.first_key_value()?;
        let may_leave = self.take_token(served) || due <= now;
        may_leave.then(|| self.waiting.pop_first()).flatten().map(|(_, refusal)| refusal)
    }

    fn take_token(&mut self, served: u64) -> bool {
        let earned = served * TOKENS_PER_SERVED;
        let has_token = self.tokens_used < earned + TOKENS_MAX;
        self.tokens_used = self.tokens_used.max(earned) + u64::from(has_token);
        has_token
    }
}

impl Refusals {
    pub(crate) fn send(
        &self,
        reply_to: ReplyTo,
        answer: Answer,
        received: Instant,
        timeout_ms: u32,
        metrics: &Metrics,
    ) {
        let due = received + WAIT_MAX.min(Duration::from_millis(timeout_ms.into()) / 2);
        let mut queue = self.queue.lock();
        let was_empty = queue.waiting.is_empty();
        let leaving = queue.offer((reply_to, answer), due, metrics.served());
        drop(queue);
        match leaving {
            Some((reply_to, answer)) => reply_to.send(answer, None, metrics),
            None if was_empty => self.filled.notify_one(),
            None => {}
        }
    }

    pub(crate) async fn keep_releasing(&self, metrics: &Metrics) {
        loop {
            self.filled.notified().await;
            while self.release(Instant::now(), metrics) {
                tokio::time::sleep(RELEASE_INTERVAL).await;
            }
        }
    }

    pub(crate) fn release_all(&self, metrics: &Metrics) {
        self.release(Instant::now() + WAIT_MAX, metrics);
    }

    /// Says whether any still wait.
    fn release(&self, now: Instant, metrics: &Metrics) -> bool {
        let (mut queue, served) = (self.queue.lock(), metrics.served());
        let leaving: Vec<_> = std::iter::from_fn(|| queue.poll(now, served)).collect();
        let any_wait = !queue.waiting.is_empty();
        drop(queue);
        leaving.into_iter().for_each(|(reply_to, answer)| reply_to.send(answer, None, metrics));
        any_wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers refusals until one must wait, and counts those that did not.
    fn exhaust(queue: &mut WaitQueue<()>, due: Instant, served: u64) -> u64 {
        std::iter::from_fn(|| queue.offer((), due, served)).count() as u64
    }

    #[test]
    fn refusals_keep_step_with_other_answers_until_they_are_due() {
        let (mut queue, now) = (WaitQueue::default(), Instant::now());
        let due = now + WAIT_MAX;
        assert_eq!(exhaust(&mut queue, due, 0), TOKENS_MAX);
        (1..100).for_each(|_| assert_eq!(queue.offer((), due, 0), None));
        let mut count = |now, served| std::iter::from_fn(|| queue.poll(now, served)).count() as u64;
        assert_eq!(count(now, 0), 0);
        assert_eq!(count(now, 10), 10 * TOKENS_PER_SERVED);
        assert_eq!(count(due, 10), 100 - 10 * TOKENS_PER_SERVED);
    }

    #[test]
    fn a_long_calm_saves_up_few_tokens_and_the_queue_is_bounded() {
        let (mut queue, due, served) = (WaitQueue::default(), Instant::now(), 1_000_000);
        assert_eq!(exhaust(&mut queue, due, served), TOKENS_MAX);
        let waiting = (1..).take_while(|_| queue.offer((), due, served).is_none()).count();
        assert_eq!(1 + waiting, WAITING_MAX);
    }
}
