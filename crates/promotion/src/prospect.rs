//! Whether a promotion that may lose nothing could end, judged before it is asked for.
//!
//! It cannot be taken back, and its claim stops the primary until the archive has every commit.

use crate::silence::{SILENCE_MS_MAX, Silence};
use crate::takeover::Signs;

/// A large lag is watched for so long. A primary that has just died is seen to be silent first.
const LAG_WATCH_MS: u64 = 2 * SILENCE_MS_MAX;

/// What the primary has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Showing {
    /// It lives, and its archive keeps up or falls no further behind.
    Lives,
    /// It lives, and its cuts are so many milliseconds behind, and falling further.
    FallsBehind(u64),
    /// Nothing.
    Silent,
}

/// A short watch on the primary's latest timeline.
#[derive(Debug, Default)]
pub struct Prospect {
    silence: Silence<Signs>,
    /// When it first looked, and the lag then.
    first: Option<(u64, u64)>,
}

impl Prospect {
    /// Takes a look that began at `now_ms`. `None` asks for another.
    pub fn observe(&mut self, now_ms: u64, signs: Signs) -> Option<Showing> {
        if self.silence.observe(now_ms, signs) >= SILENCE_MS_MAX {
            return Some(Showing::Silent);
        }
        let lag_ms = signs.lag_ms();
        let (first_ms, first_lag_ms) = *self.first.get_or_insert((now_ms, lag_ms));
        match () {
            () if !self.silence.was_broken() => None,
            () if signs.is_lag_above(0) && now_ms - first_ms < LAG_WATCH_MS => None,
            () if signs.is_lag_above(first_lag_ms) => Some(Showing::FallsBehind(lag_ms)),
            () => Some(Showing::Lives),
        }
    }
}
