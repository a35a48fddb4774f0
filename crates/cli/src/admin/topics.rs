//! `leaseflow topics`: what waits in each topic.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use humantime::format_duration;

use crate::output;
use crate::remote::Remote;

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Print some of a topic's events as JSON lines, about the oldest first. It leases none.
    Peek {
        topic: String,
        /// The most events to print.
        #[arg(long, default_value_t = 10)]
        max: usize,
        #[command(flatten)]
        remote: Remote,
    },
}

pub(crate) async fn run(Args { command, json, remote }: Args) -> Result<()> {
    if let Some(Command::Peek { topic, max, remote }) = command {
        let events = remote.connect().await?.peek_events(&topic, max).await?;
        let mut out = output::stdout()?;
        return events.iter().try_for_each(|event| Ok(writeln!(out, "{event}")?));
    }
    let backlog = remote.connect().await?.overview().await?.backlog;
    let backlog = backlog
        .context("the worker that counts events, or the store, did not answer; try again")?;
    let mut out = output::stdout()?;
    if json {
        return Ok(writeln!(out, "{}", serde_json::to_string_pretty(&backlog)?)?);
    }
    let width = backlog.topics.keys().map(String::len).fold("TOPIC".len(), usize::max);
    writeln!(out, "{:<width$}  {:>10}  OLDEST", "TOPIC", "EVENTS")?;
    for (topic, count) in &backlog.topics {
        let age_ms = backlog.oldest_event_ms.get(topic).filter(|_| *count > 0);
        let age = age_ms.map(|ms| format_duration(Duration::from_secs(ms / 1000)).to_string());
        writeln!(out, "{topic:<width$}  {count:>10}  {}", age.as_deref().unwrap_or("-"))?;
    }
    Ok(())
}
