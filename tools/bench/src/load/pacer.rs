//! Releasing arrivals when they are due, whatever has become of earlier ones.

use std::io;
use std::iter::{Peekable, from_fn};
use std::time::{Duration, Instant};

use crate::timer::Timer;
use crate::traffic::{Arrival, Schedule};

/// At high rates arrivals share a wake-up and a system call. What that delays
/// them by is counted in their waits.
const RELEASE_INTERVAL_MIN: Duration = Duration::from_micros(200);
/// Among hundreds of workers they must wait longer, or each would have a packet to itself.
const RELEASE_INTERVAL_PER_WORKER: Duration = Duration::from_micros(6);
/// The connections share a sender's thread, and must not wait for a whole backlog. But
/// with far fewer, resending would crowd out the requests that are due.
const RELEASE_ARRIVALS_MAX: usize = 16 << 10;

fn release_interval(workers: usize) -> Duration {
    RELEASE_INTERVAL_MIN.max(RELEASE_INTERVAL_PER_WORKER * workers as u32)
}

/// The requests for one worker that are released together share a packet.
pub(crate) fn packets_per_request(per_second: f64, workers: usize) -> f64 {
    let together = per_second * release_interval(workers).as_secs_f64() / workers as f64;
    (1.0 - (-together).exp()) / together
}

pub(super) struct Pacer {
    schedule: Peekable<Schedule>,
    start: Instant,
    interval: Duration,
    earliest: Instant,
    timer: Timer,
}

impl Pacer {
    pub(super) fn new(schedule: Schedule, start: Instant, workers: usize) -> io::Result<Self> {
        Ok(Self {
            schedule: schedule.peekable(),
            start,
            interval: release_interval(workers),
            earliest: start,
            timer: Timer::new()?,
        })
    }

    /// Waits until an arrival is due, and says whether there was one left. The thread's
    /// other tasks get a turn even if it is overdue. Cancelling the wait loses nothing.
    pub(super) async fn wait(&mut self) -> io::Result<bool> {
        let Some(next) = self.schedule.peek() else { return Ok(false) };
        self.timer.sleep_until(self.earliest.max(self.start + next.due)).await?;
        Ok(true)
    }

    /// The arrivals that are due by `now`, which counts from the start.
    pub(super) fn release(&mut self, now: Duration) -> impl Iterator<Item = Arrival> {
        self.earliest = self.start + now + self.interval;
        from_fn(move || self.schedule.next_if(|next| next.due <= now)).take(RELEASE_ARRIVALS_MAX)
    }
}
