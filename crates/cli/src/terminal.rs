//! Showing people text and times that others may have chosen, and asking before harm is done.

use std::fmt;
use std::io::{self, IsTerminal};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};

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

/// A time for people. One that no calendar has is shown as the last that does.
pub(crate) fn time(unix_ms: u64) -> impl fmt::Display {
    const YEAR_9999_UNIX_MS: u64 = 253_370_764_800_000;
    let since_epoch = Duration::from_millis(unix_ms.min(YEAR_9999_UNIX_MS));
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since_epoch)
}
