//! Releasing arrivals when they are due, whatever has become of earlier ones.
//!
//! This has a thread of its own because tokio's timers tick in milliseconds,
//! which is as long as the waits being measured.

use std::thread;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;

use crate::traffic::{Arrival, Schedule};

/// At high rates arrivals share a wake-up and a system call. What that delays
/// them by is counted in their waits.
const RELEASE_INTERVAL_MIN: Duration = Duration::from_micros(200);
const RELEASE_ARRIVALS_MAX: usize = 256;
/// A sender this far behind holds its pacer up. Waits still count from when due.
pub(super) const RELEASES_QUEUED_MAX: usize = 64;

/// The thread ends with the schedule, or soon after the receiver is dropped.
pub(super) fn spawn(schedule: Schedule, start: Instant) -> mpsc::Receiver<Vec<Arrival>> {
    let (sender, receiver) = mpsc::channel(RELEASES_QUEUED_MAX);
    thread::spawn(move || {
        let mut schedule = schedule.peekable();
        let mut earliest = start;
        while let Some(next) = schedule.peek() {
            let release_at = earliest.max(start + next.due);
            thread::sleep(release_at.saturating_duration_since(Instant::now()));
            let now = Instant::now();
            let due = std::iter::from_fn(|| schedule.next_if(|next| start + next.due <= now));
            let release: Vec<Arrival> = due.take(RELEASE_ARRIVALS_MAX).collect();
            if release.len() < RELEASE_ARRIVALS_MAX {
                earliest = now + RELEASE_INTERVAL_MIN;
            }
            if sender.blocking_send(release).is_err() {
                return;
            }
        }
    });
    receiver
}
