//! `leaseflow audit`: who made each administrative call, and who was refused.

use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use leaseflow_client::unix_ms;
use leaseflow_protocol::audit::AuditEvent;

use crate::output;
use crate::remote::Remote;
use crate::terminal::{exact_time, printable};

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    switch: Option<Switch>,
    /// Only the events of so long ago or since, such as 1d.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
    /// Only those of the caller with this name.
    #[arg(long, value_name = "NAME")]
    caller: Option<String>,
    /// Print each as a line of JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Debug, clap::Subcommand)]
enum Switch {
    /// Turn the log on. From then on, a call whose event cannot commit is `unavailable`.
    Start(Remote),
    /// Turn it off. Its events stay.
    Stop(Remote),
}

pub(crate) async fn run(Args { switch, since, caller, json, remote }: Args) -> Result<()> {
    if let Some(switch @ (Switch::Start(remote) | Switch::Stop(remote))) = &switch {
        let is_on = matches!(switch, Switch::Start(_));
        remote.connect().await?.set_audited(is_on).await?;
        eprintln!("the audit log is {}", if is_on { "on" } else { "off" });
        return Ok(());
    }
    let age_ms = since.and_then(|it| it.as_millis().try_into().ok()).unwrap_or(u64::MAX);
    let client = remote.connect().await?;
    let (mut chunks, is_on) = client.audit_log(unix_ms().saturating_sub(age_ms)).await?;
    let mut text = Vec::new();
    while let Some(chunk) = chunks.try_next().await? {
        text.extend_from_slice(&chunk);
    }
    let events = serde_json::Deserializer::from_slice(&text).into_iter();
    let mut events: Vec<AuditEvent> = events.collect::<Result<_, _>>()?;
    events.retain(|event| caller.as_ref().is_none_or(|caller| event.caller == *caller));
    events.sort_by_key(|event| event.unix_ms);
    let mut out = output::stdout()?;
    for event in events {
        let line = if json { serde_json::to_string(&event)? } else { printable(&line_of(&event)) };
        writeln!(out, "{line}")?;
    }
    if !is_on {
        eprintln!("the audit log is off; `leaseflow audit start` turns it on");
    }
    Ok(())
}

fn line_of(AuditEvent { unix_ms, caller, action, target, from, count, .. }: &AuditEvent) -> String {
    let more = count.filter(|count| *count > 1).map(|count| format!(", and {} more", count - 1));
    let (time, more) = (exact_time(*unix_ms), more.unwrap_or_default());
    format!("{time}  {caller:<24} {from:<15} {action:<16} {target}{more}").trim_end().to_owned()
}
