//! A retry budget: a token bucket that outcomes fill, as in gRPC and the AWS SDKs.
//!
//! Backing off bounds one request's retries, but not their sum. An overloaded cluster would
//! still be sent each excess request several times, and refusing those takes what little it has.

use std::time::Instant;

use parking_lot::Mutex;

const TOKENS_MAX: f32 = 100.0;
const TOKENS_PER_OUTCOME: f32 = 0.1;
/// So a client whose every request is refused goes on asking.
const TOKENS_PER_SECOND: f32 = 10.0;

/// Bounds the retries after `overloaded` that come to nothing, to a tenth of the outcomes.
pub struct RetryBudget {
    /// And when they were last topped up for the time that has passed.
    tokens: Mutex<(f32, Instant)>,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { tokens: Mutex::new((TOKENS_MAX, Instant::now())) }
    }
}

impl RetryBudget {
    /// Whether a request may be sent again now. If not, it should pause once more.
    pub fn take(&self) -> bool {
        let ((tokens, topped_up), now) = (&mut *self.tokens.lock(), Instant::now());
        *tokens = TOKENS_MAX.min(*tokens + (now - *topped_up).as_secs_f32() * TOKENS_PER_SECOND);
        *topped_up = now;
        let has_token = *tokens >= 1.0;
        *tokens -= f32::from(has_token);
        has_token
    }

    /// Notes an outcome. One that took a token gives it back, so a backlog drains once there is room.
    pub fn record_outcome(&self, took_token: bool) {
        self.tokens.lock().0 += TOKENS_PER_OUTCOME + f32::from(took_token);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_that_fail_run_out_and_those_that_succeed_do_not() {
        let budget = RetryBudget::default();
        for _ in 0..1000 {
            assert!(budget.take());
            budget.record_outcome(true);
        }
        assert!((100..200).contains(&(0..1000).filter(|_| budget.take()).count()));
        (0..500).for_each(|_| budget.record_outcome(false));
        assert!((49..100).contains(&(0..1000).filter(|_| budget.take()).count()));
    }
}
