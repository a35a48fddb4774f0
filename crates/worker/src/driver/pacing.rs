//! Spacing out the driver's turns, as a network card coalesces interrupts.
//!
//! Most of what a small turn costs is wake-ups and system calls, here and at the store, and a request
//! waits for three turns. So the interval grows with the load, and stays far below a commit's time.
//! With few requests in flight there is none, and nor is there once a turn's own work fills it. While
//! a crowded store has calls wait for a beat, two or three turns in each beat are enough.

use std::time::{Duration, Instant};

const INTERVAL_PER_REQUEST: Duration = Duration::from_micros(10);
/// However many are in flight, only a high rate makes it longer than this.
const USUAL_INTERVAL: Duration = Duration::from_micros(200);
/// It is reached at this rate, and is in proportion below that.
const INTERVAL_MAX: Duration = Duration::from_millis(1);
const FULL_RATE: f32 = 50_000.0;
const RATE_WINDOW: Duration = Duration::from_millis(50);
/// The kernel may lengthen any sleep by this much.
const TIMER_SLACK: Duration = Duration::from_micros(50);

pub(crate) struct Pacing {
    turn_began: Instant,
    interval: Duration,
    window_began: Instant,
    arrivals: usize,
    per_second: f32,
}

/// How things stand as a turn begins.
pub(crate) struct Load {
    /// Requests and messages since the last.
    pub(crate) arrivals: usize,
    pub(crate) in_flight: usize,
    /// A hot key's executor would go idle while its results waited for a turn.
    pub(crate) feeds_executors: bool,
    pub(crate) call_interval_ms: u64,
}

impl Pacing {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            turn_began: now,
            interval: Duration::ZERO,
            window_began: now,
            arrivals: 0,
            per_second: 0.0,
        }
    }

    pub(crate) fn begin_turn(&mut self, now: Instant, load: Load) {
        self.arrivals += load.arrivals;
        let window = now - self.window_began;
        if window >= RATE_WINDOW {
            self.per_second = self.arrivals as f32 / window.as_secs_f32();
            (self.window_began, self.arrivals) = (now, 0);
        }
        let share = if load.feeds_executors { 0.0 } else { self.per_second / FULL_RATE };
        let by_requests = INTERVAL_PER_REQUEST * load.in_flight as u32;
        let by_beat = by_requests.min(USUAL_INTERVAL) * (1 + 2 * load.call_interval_ms as u32);
        let by_rate = by_requests.min(INTERVAL_MAX.mul_f32(share.min(1.0)));
        (self.turn_began, self.interval) = (now, by_beat.max(by_rate * leaseflow_net::lab::or(2, 100) / 100));
    }

    /// How long to sleep, for the next turn to begin on time.
    pub(crate) fn pause(&self, now: Instant) -> Duration {
        (self.turn_began + self.interval).saturating_duration_since(now + TIMER_SLACK)
    }

    /// For intake threads, which a request waits for twice.
    pub(crate) fn nap(&self) -> Duration {
        (self.interval / 2).saturating_sub(TIMER_SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_requests_at_a_high_rate_wait_long_for_a_turn() {
        let pause = |arrivals, in_flight, feeds_executors| {
            let began = Instant::now();
            let (mut pacing, now) = (Pacing::new(began), began + Duration::from_secs(1));
            pacing.begin_turn(
                now,
                Load { arrivals, in_flight, feeds_executors, call_interval_ms: 0 },
            );
            pacing.pause(now)
        };
        assert_eq!(pause(1_000_000, 1, false), Duration::ZERO);
        assert_eq!(pause(1000, 10_000, false), USUAL_INTERVAL - TIMER_SLACK);
        assert_eq!(pause(1_000_000, 10_000, true), USUAL_INTERVAL - TIMER_SLACK);
        assert!((USUAL_INTERVAL..INTERVAL_MAX).contains(&pause(1_000_000, 10_000, false)));
    }
}
