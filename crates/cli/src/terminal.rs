//! Showing people text and times that others may have chosen, and asking before harm is done.

use std::fmt;
use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_protocol::time::calendar_time;

/// Fails unless the operator agrees, with `--yes` or else at the terminal.
pub(crate) fn confirm(warning: &str, has_agreed: bool) -> Result<()> {
    if has_agreed {
        return Ok(());
    }
    ensure!(io::stdin().is_terminal(), "{warning} Nothing was changed; pass --yes to go ahead");
    eprint!("{warning}\nGo ahead? [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(matches!(answer.trim(), "y" | "Y" | "yes"), "nothing was changed");
    Ok(())
}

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

/// Unix milliseconds, from RFC 3339, from a date for its first moment in UTC, or from how long ago.
pub(crate) fn parse_time(text: &str) -> Result<u64, &'static str> {
    let exact = |text: &str| {
        u64::try_from(chrono::DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis()).ok()
    };
    let ago = || {
        let ago_ms = humantime::parse_duration(text).ok()?.as_millis().try_into().ok()?;
        Some(leaseflow_client::unix_ms().saturating_sub(ago_ms))
    };
    exact(text).or_else(|| exact(&format!("{text}T00:00:00Z"))).or_else(ago).ok_or(
        "a time is in RFC 3339 with its zone, such as 2027-01-08T10:29:53Z, or is a date in UTC, or \
         how long ago, such as 2h",
    )
}

/// A time for people.
pub(crate) fn time(unix_ms: u64) -> impl fmt::Display {
    humantime::format_rfc3339_seconds(calendar_time(unix_ms))
}

/// The same, to the millisecond.
pub(crate) fn exact_time(unix_ms: u64) -> impl fmt::Display {
    humantime::format_rfc3339_millis(calendar_time(unix_ms))
}

/// It is drawn only at a terminal.
pub(crate) fn progress_bar(doing: &'static str, steps: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {bar} {percent}%, {eta} left");
    ProgressBar::new(steps).with_style(style.expect("it is well formed")).with_message(doing)
}
