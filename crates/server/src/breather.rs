//! Letting requests collect in their sockets for a moment, while the engine is busy.
//!
//! Each group of requests that is read goes through the worker and the store as one wave, and
//! much of what a small wave costs is wake-ups and system calls. So an intake thread that runs
//! out of work sleeps where no client can wake it, as a network card holds back interrupts.
//!
//! There is no pause while the engine has time to spare, however many requests are waiting.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread;
use std::time::{Duration, Instant};

const PAUSE_US_MAX: f32 = 1000.0;
/// The pause grows from nothing to its longest between these shares of the engine's time.
const BUSY_SHARES: [f32; 2] = [0.55, 0.85];
const WINDOW: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Breather {
    pause_us: AtomicU32,
    /// Without this a thread could pause twice, and not look at its sockets in between.
    has_read: AtomicBool,
}

impl Breather {
    pub(crate) fn handle_read(&self) {
        self.has_read.store(true, Relaxed);
    }

    /// For an intake thread that has nothing left to do.
    pub(crate) fn pause(&self) {
        let pause_us = self.pause_us.load(Relaxed);
        if pause_us > 0 && self.has_read.swap(false, Relaxed) {
            thread::sleep(Duration::from_micros(pause_us.into()));
        }
    }
}

/// How much of its time the engine's thread is at work.
pub(crate) struct Duty {
    since: Instant,
    busy: Duration,
}

impl Duty {
    pub(crate) fn new(now: Instant) -> Self {
        Self { since: now, busy: Duration::ZERO }
    }

    pub(crate) fn record(&mut self, began: Instant, ended: Instant, breather: &Breather) {
        self.busy += ended - began;
        if ended - self.since >= WINDOW {
            let (share, [low, high]) =
                (self.busy.div_duration_f32(ended - self.since), BUSY_SHARES);
            let pause_us = PAUSE_US_MAX * ((share - low) / (high - low)).clamp(0.0, 1.0);
            breather.pause_us.store(pause_us as u32, Relaxed);
            *self = Self::new(ended);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pause_comes_and_goes_with_the_engines_load() {
        let (breather, mut now) = (Breather::default(), Instant::now());
        let mut duty = Duty::new(now);
        let pauses_us = [0.2, 1.0, 0.7, 0.0].map(|share| {
            now += WINDOW;
            duty.record(now - WINDOW.mul_f32(share), now, &breather);
            breather.pause_us.load(Relaxed)
        });
        assert!(matches!(pauses_us, [0, 1000, 490..510, 0]), "{pauses_us:?}");
    }
}
