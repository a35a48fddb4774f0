//! Seeing one request through to its final outcome, as a careful client would.

use std::time::{Duration, Instant};

use leaseflow_client::{Answer, RetryBudget};

use crate::job::{Call, Reply};

const BACKOFF_FIRST: Duration = Duration::from_millis(10);
/// After a refusal that the budget had no retry for.
const BACKOFF_SPENT_MIN: Duration = Duration::from_millis(200);
const BACKOFF_MAX: Duration = Duration::from_secs(1);

/// One sender's connections to the system under test, whose entries are numbered.
pub(crate) trait Gateway {
    /// Sends `call` once, and waits a bounded time.
    async fn send(&self, entry: usize, call: &Call) -> Attempt;

    /// Sends `call` as `send` does, if that can be done with no future, and says whether it could.
    fn post(&self, _entry: usize, _call: &Call, _tag: usize) -> bool {
        false
    }

    /// Waits until some posted calls have ended. Cancelling the wait loses nothing.
    async fn collect(&self, _answers: &mut Vec<(usize, Answer)>) {
        std::future::pending().await
    }

    /// What such an answer means.
    fn interpret(_call: &Call, answer: Answer) -> Attempt {
        Attempt::Wrong(format!("nothing was posted, yet {answer:?} came"))
    }

    /// Gives the outcome of a call that has an id, first aborting it if it has none.
    async fn cancel(&self, entry: usize, call: &Call) -> Attempt;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Attempt {
    Decided {
        reply: Reply,
        /// Whether an earlier attempt with this id decided it.
        replayed: bool,
    },
    /// No outcome yet, because the entry has too much to do.
    Busy,
    /// No outcome yet, and another entry may do better.
    Lost,
    /// An answer that a correct system never gives.
    Wrong(String),
}

/// The last attempt of one copy of a request.
pub(super) struct Exchange {
    pub(super) attempt: Attempt,
    pub(super) ended: Instant,
    pub(super) resent: u32,
}

impl Exchange {
    pub(super) fn new(attempt: Attempt) -> Self {
        Self { attempt, ended: Instant::now(), resent: 0 }
    }

    pub(super) fn is_open(&self) -> bool {
        matches!(self.attempt, Attempt::Busy | Attempt::Lost)
    }

    /// After an attempt at `entry`, makes more until one is final, or the next would start
    /// after `deadline`. As in the client library, those after a refusal are within a `budget`.
    pub(super) async fn persist(
        mut self,
        mut entry: usize,
        entry_count: usize,
        deadline: Instant,
        budget: &RetryBudget,
        attempt_at: impl AsyncFn(usize) -> Attempt,
    ) -> Self {
        let mut backoff = BACKOFF_FIRST;
        while self.is_open() && Instant::now() + backoff <= deadline {
            if self.attempt == Attempt::Lost {
                entry = (entry + rand::random_range(1..entry_count.max(2))) % entry_count;
            }
            tokio::time::sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = BACKOFF_MAX.min(2 * backoff);
            let needs_token = self.attempt == Attempt::Busy;
            if needs_token && !budget.take() {
                backoff = backoff.max(BACKOFF_SPENT_MIN);
                continue;
            }
            self = Self { resent: self.resent + 1, ..Self::new(attempt_at(entry).await) };
            if !self.is_open() {
                budget.record_outcome(needs_token);
            }
        }
        self
    }
}
