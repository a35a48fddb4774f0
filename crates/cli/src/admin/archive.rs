//! `leaseflow archive`: turning continuous backup on and off, and seeing what it can restore.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use humantime::{format_duration, parse_duration};
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_protocol::archive::{Gap, Order, Status};
use tokio::time::{Instant, sleep};

use crate::output;
use crate::remote::Remote;
use crate::terminal::{exact_time, printable};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const UNFINISHED: &str =
    "the archive is on, but cannot be restored yet; see `leaseflow archive status`";

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Begin, and wait until there is a first moment that can be restored.
    Start {
        /// file:///a/folder that every worker shares, or s3://bucket/prefix.
        archive: String,
        /// How far back a restore and the feed can go. Start it again to change that [default: what
        /// that archive kept, or 30d for a new one]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        keep: Option<Duration>,
        #[command(flatten)]
        remote: Remote,
    },
    /// Show the span that can be restored, the lag, and any gap.
    Status {
        /// Print it as JSON.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Stop. What the archive has stays, and can still be restored.
    Stop {
        /// Serve with no lease, though the archive cannot be reached to tell the standby. That
        /// standby must not have been promoted, and must never be.
        #[arg(long)]
        abandon_standby: bool,
        #[command(flatten)]
        remote: Remote,
    },
}

pub(crate) async fn run(command: Command) -> Result<()> {
    let status = match command {
        Command::Start { archive, keep, remote } => {
            let keep_ms = keep.map(|keep| keep.as_millis().try_into()).transpose()?;
            start(Order { url: archive, keep_ms, revision: None }, &remote).await?
        }
        Command::Status { json: true, remote } => {
            let status = serde_json::to_string(&remote.connect().await?.archive().await?)?;
            return Ok(writeln!(output::stdout()?, "{status}")?);
        }
        Command::Status { remote, .. } => remote.connect().await?.archive().await?,
        Command::Stop { abandon_standby, remote } => {
            remote.connect().await?.stop_archive_with(abandon_standby).await?
        }
    };
    show(&status)
}

async fn start(order: Order, remote: &Remote) -> Result<Status> {
    let client = remote.connect().await?;
    let mut status = client.start_archive(order).await?;
    let style = ProgressStyle::with_template("{spinner} the base has {human_pos} keys, {elapsed}")?;
    let (progress, mut moved) = (ProgressBar::no_length().with_style(style), Instant::now());
    while !status.has_base() {
        let why = printable(status.trouble.as_deref().unwrap_or("it was stopped meanwhile"));
        ensure!(status.url.is_some(), "the archive is off: {why}");
        ensure!(moved.elapsed() < remote.timeout(), "{UNFINISHED}, and the workers' logs");
        sleep(POLL_INTERVAL).await;
        status = client.archive().await.context(UNFINISHED)?;
        let keys = status.scanned_keys.unwrap_or(0);
        if keys > progress.position() {
            moved = Instant::now();
        }
        progress.set_position(keys);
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
    if status.is_guarded {
        writeln!(out, "it has a standby, so a worker that cannot read it for 30 s stops serving")?;
    }
    if let Some(trouble) = &status.trouble {
        writeln!(out, "it vouches for no time: {}", printable(trouble))?;
    }
    if let Some((earliest_ms, latest_ms)) = status.earliest_ms.zip(status.latest_ms) {
        let can = if status.url.is_some() { "it can" } else { "when it was stopped, it could" };
        writeln!(
            out,
            "{can} restore from {} to {}",
            exact_time(earliest_ms),
            exact_time(latest_ms)
        )?;
    }
    if let Some(lag_ms) = status.lag_ms {
        writeln!(out, "its lag is {}", length(lag_ms))?;
    }
    if let Some(keys) = status.scanned_keys {
        writeln!(out, "the next base has {keys} keys so far")?;
    }
    if !status.waiting_for.is_empty() {
        writeln!(
            out,
            "it is waiting for {}; see the workers' logs",
            printable(&status.waiting_for.join(", "))
        )?;
    }
    for Gap { from_ms, to_ms, reason } in &status.gaps {
        let to = to_ms.map_or("now".to_owned(), |to_ms| exact_time(to_ms).to_string());
        writeln!(out, "it has a gap from {} to {to}: {}", exact_time(*from_ms), printable(reason))?;
    }
    Ok(())
}
