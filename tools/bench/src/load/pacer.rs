//! Releasing arrivals when they are due, whatever has become of earlier ones.
//!
//! This has a timer of its own because tokio's tick in milliseconds, which is as
//! long as the waits being measured.

use std::io;
use std::iter::{Peekable, from_fn};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::traffic::{Arrival, Schedule};

/// At high rates arrivals share a wake-up and a system call. What that delays
/// them by is counted in their waits.
const RELEASE_INTERVAL_MIN: Duration = Duration::from_micros(200);
/// Among hundreds of workers they must wait longer, or each would have a packet to itself.
const RELEASE_INTERVAL_PER_WORKER: Duration = Duration::from_micros(6);
/// The connections share a sender's thread, and must not wait for a whole backlog. But
/// with far fewer, resending would crowd out the requests that are due.
const RELEASE_ARRIVALS_MAX: usize = 16 << 10;

pub(super) struct Pacer {
    schedule: Peekable<Schedule>,
    start: Instant,
    interval: Duration,
    earliest: Instant,
    timer: AsyncFd<OwnedFd>,
    is_armed: bool,
}

impl Pacer {
    pub(super) fn new(schedule: Schedule, start: Instant, workers: usize) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the descriptor is owned, so it stays open and the same until it is dropped.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        let interval = RELEASE_INTERVAL_MIN.max(RELEASE_INTERVAL_PER_WORKER * workers as u32);
        Ok(Self {
            schedule: schedule.peekable(),
            start,
            interval,
            earliest: start,
            timer,
            is_armed: false,
        })
    }

    /// Waits until an arrival is due, and says whether there was one left. The thread's
    /// other tasks get a turn even if it is overdue. Cancelling the wait loses nothing.
    pub(super) async fn wait(&mut self) -> io::Result<bool> {
        let Some(next) = self.schedule.peek() else { return Ok(false) };
        if !self.is_armed {
            let release_at = self.earliest.max(self.start + next.due);
            // Zero would disarm it.
            let left = release_at.duration_since(Instant::now()).max(Duration::from_nanos(1));
            let it_value = left.try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.is_armed = true;
        }
        self.timer.readable().await?.clear_ready();
        self.is_armed = false;
        Ok(true)
    }

    /// The arrivals that are due by `now`, which counts from the start.
    pub(super) fn release(&mut self, now: Duration) -> impl Iterator<Item = Arrival> {
        self.earliest = self.start + now + self.interval;
        from_fn(move || self.schedule.next_if(|next| next.due <= now)).take(RELEASE_ARRIVALS_MAX)
    }
}
