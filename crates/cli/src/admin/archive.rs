//! `leaseflow archive`: turning continuous backup on and off, and seeing what it can restore.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use humantime::{format_duration, parse_duration};
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_client::Client;
use leaseflow_protocol::archive::{Gap, Setting, Status};

use super::showing::{Patience, StatusArgs, show_lag};
use crate::output;
use crate::remote::Remote;
use crate::terminal::{exact_time, printable};

/// `--json` has them all.
const NAMES_MAX: usize = 3;
const UNFINISHED: &str =
    "the archive is on, but cannot be restored yet; see `leaseflow archive status`";

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Begin, and wait until there is a first moment that can be restored.
    Start {
        /// file:///a/folder that every worker shares, or s3://bucket/prefix.
        archive: String,
        /// How far back a restore and the feed can go. Start it again to change that.
        #[arg(long, value_name = "DURATION", default_value = "30d", value_parser = parse_duration)]
        keep: Duration,
        #[command(flatten)]
        remote: Remote,
    },
    /// Show the span that can be restored, the lag, and any gap.
    Status(StatusArgs),
    /// Stop. What the archive has stays, and can still be restored.
    Stop(Remote),
}

pub(crate) async fn run(command: Command) -> Result<()> {
    let status = match command {
        Command::Start { archive, keep, remote } => {
            start(Setting { url: archive, keep_ms: keep.as_millis().try_into()? }, &remote).await?
        }
        Command::Status(args) => return args.print(Client::archive, show).await,
        Command::Stop(remote) => remote.connect().await?.stop_archive().await?,
    };
    show(&status)
}

async fn start(setting: Setting, remote: &Remote) -> Result<Status> {
    let client = remote.connect().await?;
    let mut status = client.start_archive(&setting).await?;
    let style = ProgressStyle::with_template("{spinner} the base has {human_pos} keys, {elapsed}")?;
    let (progress, mut patience) =
        (ProgressBar::no_length().with_style(style), Patience::new(remote));
    while !status.has_base() {
        ensure!(status.url.is_some(), "the archive was stopped meanwhile");
        ensure!(patience.lasts(status.scanned_keys).await, "{UNFINISHED}, and the workers' logs");
        status = client.archive().await.context(UNFINISHED)?;
        progress.set_position(status.scanned_keys.unwrap_or(0));
    }
    progress.finish_and_clear();
    Ok(status)
}

fn show(status: &Status) -> Result<()> {
    let mut out = output::stdout()?;
    let length = |length_ms| format_duration(Duration::from_millis(length_ms));
    match status.url.as_ref().zip(status.keep_ms) {
        Some((url, keep_ms)) => {
            writeln!(out, "archiving to {}, which keeps {}", printable(url), length(keep_ms))?
        }
        None => writeln!(out, "the archive is off")?,
    }
    if let Some((earliest_ms, latest_ms)) = status.earliest_ms.zip(status.latest_ms) {
        writeln!(
            out,
            "it can restore from {} to {}",
            exact_time(earliest_ms),
            exact_time(latest_ms)
        )?;
    }
    show_lag(status.lag_ms)?;
    if let Some(keys) = status.scanned_keys {
        writeln!(out, "the next base has {keys} keys so far")?;
    }
    if !status.waiting_for.is_empty() {
        let (named, others) = status.waiting_for.split_at(status.waiting_for.len().min(NAMES_MAX));
        let others =
            if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        let named = named.join(", ");
        writeln!(out, "it is waiting for {}{others}; see the workers' logs", printable(&named))?;
    }
    for Gap { from_ms, to_ms, reason } in &status.gaps {
        let to = to_ms.map_or("now".to_owned(), |to_ms| exact_time(to_ms).to_string());
        writeln!(out, "it has a gap from {} to {to}: {}", exact_time(*from_ms), printable(reason))?;
    }
    Ok(())
}
