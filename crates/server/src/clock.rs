//! The clocks that the standard library lacks, or spells at length.

use std::time::SystemTime;

/// The wall clock, which nothing relies on to be right.
pub(crate) fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}
