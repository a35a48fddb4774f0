//! Spacing out the driver's turns, as a network card coalesces interrupts.
//!
//! Most of what a small turn costs is wake-ups and system calls, here and at the store, and a request
//! waits for three turns. So the interval grows with the load, and stays far below a commit's time.
//! With few requests in flight there is none, and nor is there once a turn's own work fills it. While
//! a crowded store has calls wait for a beat, two or three turns in each beat are enough.
//!
//! Appends are slow when machines or links are crowded, which is when fewer packets help most, and a
//! wait for a turn is least noticed. So the interval grows with their time too, at any rate.

use std::time::{Duration, Instant};

const INTERVAL_PER_REQUEST: Duration = Duration::from_micros(10);
/// However many are in flight, only a high rate makes it longer than this.
const USUAL_INTERVAL: Duration = Duration::from_micros(200);
/// It is reached at this rate, and is in proportion below that.
const INTERVAL_MAX: Duration = Duration::from_millis(1);
const FULL_RATE: f32 = 50_000.0;
const RATE_WINDOW: Duration = Duration::from_millis(50);
/// Slower appends than this give the interval a share of the excess, up to a limit.
const PROMPT_APPEND: Duration = Duration::from_millis(2);
const TURNS_PER_APPEND: u32 = 8;
const SLOW_INTERVAL_MAX: Duration = Duration::from_millis(2);
const SLOW_INTERVAL_PER_REQUEST: Duration = Duration::from_micros(50);
/// Their time is an average over about this many.
const APPENDS_AVERAGED: u32 = 16;
/// The kernel may lengthen any sleep by this much.
const TIMER_SLACK: Duration = Duration::from_micros(50);

pub(crate) struct Pacing {
    turn_began: Instant,
    interval: Duration,
    window_began: Instant,
    arrivals: usize,
    per_second: f32,
    by_appends: Duration,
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
            by_appends: Duration::ZERO,
        }
    }

    pub(crate) fn record_append(&mut self, took: Duration) {
        // Limited before it is averaged, so that a stall is soon forgotten.
        let interval = SLOW_INTERVAL_MAX.min(took.saturating_sub(PROMPT_APPEND) / TURNS_PER_APPEND);
        self.by_appends = (self.by_appends * (APPENDS_AVERAGED - 1) + interval) / APPENDS_AVERAGED;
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
        let requests = if load.feeds_executors { 0 } else { load.in_flight as u32 };
        let by_appends = self.by_appends.min(SLOW_INTERVAL_PER_REQUEST * requests);
        (self.turn_began, self.interval) = (now, by_beat.max(by_rate).max(by_appends));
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
    fn turns_are_further_apart_only_while_appends_are_slow() {
        let (now, ms) = (Instant::now(), Duration::from_millis);
        let mut pacing = Pacing::new(now);
        let mut pause_after = |appends, took, in_flight| {
            (0..appends).for_each(|_| pacing.record_append(took));
            let load = Load { arrivals: 0, in_flight, feeds_executors: false, call_interval_ms: 0 };
            pacing.begin_turn(now, load);
            pacing.pause(now)
        };
        assert!(pause_after(1, ms(5000), 100) < USUAL_INTERVAL, "one stall is not crowding");
        assert!((ms(1)..SLOW_INTERVAL_MAX).contains(&pause_after(100, ms(80), 100)));
        assert_eq!(pause_after(1, ms(80), 1), Duration::ZERO);
        assert!(pause_after(50, ms(1), 100) < USUAL_INTERVAL);
    }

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
