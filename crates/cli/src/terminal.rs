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
