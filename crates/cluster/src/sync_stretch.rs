//! Making this machine's disk pass for a slower one.

use std::str::FromStr;
use std::time::Duration;

use serde::Serialize;

const SYNC_MS_MAX: f64 = 1000.0;

/// The least time that a sync of a store node's log takes, drawn evenly for each one.
#[derive(Clone, Copy, Debug, Serialize, derive_more::Display)]
#[display("{min_ms}-{max_ms}")]
pub struct SyncStretch {
    min_ms: f64,
    max_ms: f64,
}

impl SyncStretch {
    /// What each time is drawn from.
    pub fn range(self) -> std::ops::RangeInclusive<Duration> {
        Duration::from_secs_f64(self.min_ms / 1e3)..=Duration::from_secs_f64(self.max_ms / 1e3)
    }
}

impl FromStr for SyncStretch {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (min, max) = text.split_once('-').unwrap_or((text, text));
        match (min.parse(), max.parse()) {
            (Ok(min_ms), Ok(max_ms)) if (min_ms..=SYNC_MS_MAX).contains(&max_ms) => {
                Ok(Self { min_ms, max_ms })
            }
            _ => Err(format!("give up to {SYNC_MS_MAX} milliseconds, or a range such as 0.5-1")),
        }
    }
}
