//! Showing people text and times that others may have chosen.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

/// Spells out control characters, which could command a terminal or begin a false line.
pub(crate) fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for letter in text.chars() {
        if letter.is_control() {
            shown.extend(letter.escape_default());
        } else {
            shown.push(letter);
        }
    }
    shown
}

/// A time for people. One that no calendar has is shown as the last that does.
pub(crate) fn time(unix_ms: u64) -> impl fmt::Display {
    const YEAR_9999_UNIX_MS: u64 = 253_370_764_800_000;
    let since_epoch = Duration::from_millis(unix_ms.min(YEAR_9999_UNIX_MS));
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since_epoch)
}
