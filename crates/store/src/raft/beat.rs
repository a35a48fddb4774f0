//! The moments at which a node's replicas do their periodic checks.
//!
//! Waking a thread costs far more than any check does. With a timer each, a replica's checks drift
//! apart until each has a wake-up to itself. So they all go by one origin.

use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

use super::context::Context;

impl Context {
    /// For a loop that is to go round once in each `interval`. It waits for over half of that.
    pub(crate) fn next_beat(&self, interval: Duration) -> Sleep {
        sleep_until(self.started + beat_after(Instant::now() - self.started, interval))
    }
}

fn beat_after(now: Duration, interval: Duration) -> Duration {
    let beats = (now + interval / 2).as_nanos() / interval.as_nanos() + 1;
    Duration::from_nanos_u128(beats * interval.as_nanos())
}

#[test]
fn checks_that_have_drifted_apart_meet_again_and_none_comes_at_once() {
    let at = |now_ms| beat_after(Duration::from_millis(now_ms), Duration::from_millis(100));
    assert_eq!([0, 101, 149, 150, 199].map(|ms| at(ms).as_millis()), [100, 200, 200, 300, 300]);
}
