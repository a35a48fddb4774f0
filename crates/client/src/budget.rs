//! A retry budget: a token bucket that outcomes fill and that leaks, as in Finagle.
//!
//! Backing off bounds one request's retries, but not their sum. An overloaded cluster would
//! still be sent each excess request several times, and refusing those takes what little it has.

use std::mem;
use std::time::Instant;

use parking_lot::Mutex;

const TOKENS_AT_REST: f64 = 100.0;
const TOKENS_PER_OUTCOME: f64 = 0.1;
/// The bucket drifts back to its rest in about this time. So a client whose every request is refused
/// goes on asking, and a busy one has saved enough to send again all that a failover turned away.
const MEMORY_SECONDS: f64 = 10.0;

/// Bounds the retries after `overloaded` that come to nothing, to a tenth of the outcomes.
pub struct RetryBudget {
    /// And when they last drifted.
    tokens: Mutex<(f64, Instant)>,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { tokens: Mutex::new((TOKENS_AT_REST, Instant::now())) }
    }
}

impl RetryBudget {
    /// Whether a request may be sent again now. If not, it should pause once more.
    pub fn take(&self) -> bool {
        self.add(-1.0, Instant::now())
    }

    /// Notes an outcome. One that took a token gives it back, so a backlog drains once there is room.
    pub fn record_outcome(&self, took_token: bool) {
        self.add(TOKENS_PER_OUTCOME + f64::from(took_token), Instant::now());
    }

    /// Notes many outcomes at once, none of which took a token.
    pub fn record_first_tries(&self, count: u32) {
        self.add(TOKENS_PER_OUTCOME * f64::from(count), Instant::now());
    }

    /// Does nothing if that would leave a debt.
    fn add(&self, change: f64, now: Instant) -> bool {
        let (tokens, drifted) = &mut *self.tokens.lock();
        let seconds = now.saturating_duration_since(mem::replace(drifted, now)).as_secs_f64();
        *tokens += (TOKENS_AT_REST - *tokens) * (seconds / MEMORY_SECONDS).min(1.0);
        let is_covered = *tokens + change >= 0.0;
        *tokens += if is_covered { change } else { 0.0 };
        is_covered
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn retries_that_fail_run_out_and_those_that_succeed_do_not() {
        let (budget, now) = (RetryBudget::default(), Instant::now());
        let retries = || (0..1000).filter(|_| budget.add(-1.0, now)).count();
        assert_eq!(retries(), 100);
        (0..505).for_each(|_| budget.record_outcome(false));
        assert!((49..100).contains(&retries()));
        budget.record_outcome(true);
        for _ in 0..1000 {
            assert!(budget.take());
            budget.record_outcome(true);
        }
    }

    #[test]
    fn what_a_busy_client_saves_covers_a_failover_and_is_then_forgotten() {
        let (budget, start) = (RetryBudget::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        // A thousand outcomes a second, for a minute.
        (0..60_000).for_each(|ms| assert!(budget.add(TOKENS_PER_OUTCOME, at(ms))));
        assert!(budget.add(-1000.0, at(60_000)) && !budget.add(-200.0, at(60_000)));
        assert!(budget.add(5000.0, at(60_000)) && !budget.add(-101.0, at(80_000)));
    }
}
