//! A timer for moments under a millisecond away, which is the tick of tokio's own.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub(crate) struct Timer {
    file: AsyncFd<OwnedFd>,
    armed_for: Option<Instant>,
}

impl Timer {
    pub(crate) fn new() -> io::Result<Self> {
        let file = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the descriptor is owned, so it stays open and the same until it is dropped.
        let file = unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?;
        Ok(Self { file, armed_for: None })
    }

    /// The thread's other tasks get a turn even if `moment` has passed. Cancelling loses nothing.
    pub(crate) async fn sleep_until(&mut self, moment: Instant) -> io::Result<()> {
        if self.armed_for.replace(moment) != Some(moment) {
            // Zero would disarm it.
            let left = moment.duration_since(Instant::now()).max(Duration::from_nanos(1));
            let it_value = left.try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.file, TimerfdTimerFlags::empty(), &once)?;
        }
        self.file.readable().await?.clear_ready();
        self.armed_for = None;
        Ok(())
    }
}
