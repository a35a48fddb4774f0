//! `leaseflow standby`: a cluster that follows another's archive, until it takes its place.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use humantime::format_duration;
use leaseflow_net::access::tokens::STANDBY_SUFFIX;
use leaseflow_protocol::access::TokenSpec;
use leaseflow_protocol::standby::{AWAITED, Stage, StandbyStatus};
use tokio::time::{Instant, sleep};

use crate::output;
use crate::remote::Remote;
use crate::terminal::{exact_time, printable};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const UNFINISHED: &str =
    "the promotion has not ended, and goes on by itself; see `leaseflow standby status`";

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Make a new cluster keep following an archive. It serves nothing meanwhile.
    Follow {
        /// The primary's, as file:///a/folder or s3://bucket/prefix.
        archive: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// Show how far behind it is.
    Status {
        /// Print it as JSON.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Stop the primary for good, if it still runs, and open the standby for service.
    Promote(Remote),
}

pub(crate) async fn run(command: Command) -> Result<()> {
    let status = match command {
        Command::Follow { archive, remote } => remote.connect().await?.follow(&archive).await?,
        Command::Status { json: true, remote } => {
            let status = serde_json::to_string(&remote.connect().await?.standby().await?)?;
            return Ok(writeln!(output::stdout()?, "{status}")?);
        }
        Command::Status { remote, .. } => remote.connect().await?.standby().await?,
        Command::Promote(remote) => promote(&remote).await?,
    };
    show(&status)
}

async fn promote(remote: &Remote) -> Result<StandbyStatus> {
    let client = remote.connect().await?;
    let (mut status, mut moved) = (client.promote().await?, Instant::now());
    while status.stage == Stage::Promoting {
        if moved.elapsed() > remote.timeout() {
            show(&status)?;
            bail!(UNFINISHED);
        }
        sleep(POLL_INTERVAL).await;
        let before = std::mem::replace(&mut status, client.standby().await.context(UNFINISHED)?);
        // One that cannot take over may still load cuts.
        let is_stuck = status.trouble.as_ref().is_some_and(|trouble| trouble != AWAITED);
        if !is_stuck
            && (status.latest_ms > before.latest_ms || status.parts_left < before.parts_left)
        {
            moved = Instant::now();
        }
    }
    if status.stage != Stage::Promoted {
        bail!(
            "it was not promoted: {}",
            printable(status.trouble.as_deref().unwrap_or("run it again"))
        );
    }
    // This time it waits until the workers serve.
    let status = client.promote().await.unwrap_or(status);
    let tokens = client.tokens().await.unwrap_or_default();
    let names: Vec<_> = tokens.into_iter().map(|TokenSpec { name, .. }| name).collect();
    if !names.is_empty() {
        eprintln!("these tokens are good here: {}", printable(&names.join(", ")));
    }
    for name in names {
        if let Some(theirs) = name.strip_suffix(STANDBY_SUFFIX) {
            let (theirs, own) = (printable(theirs), printable(&name));
            eprintln!("the token {theirs} is now the primary's, and this cluster's own is {own}");
        }
    }
    Ok(status)
}

fn show(status: &StandbyStatus) -> Result<()> {
    let (mut out, url) = (output::stdout()?, printable(status.url.as_deref().unwrap_or_default()));
    match status.stage {
        Stage::None => writeln!(out, "this cluster is no standby"),
        Stage::Loading => writeln!(out, "loading {url}, with {} parts to go", status.parts_left),
        Stage::Following => writeln!(out, "following {url}"),
        Stage::Promoting => writeln!(out, "being promoted, with {} parts to go", status.parts_left),
        Stage::Promoted => writeln!(out, "promoted; it needs an archive of its own"),
        Stage::Replaced => {
            writeln!(out, "this cluster has stopped, since its standby was promoted")
        }
    }?;
    if let Some(latest_ms) = status.latest_ms {
        writeln!(out, "it has the primary's commits up to {}", exact_time(latest_ms))?;
    }
    if let Some(lag_ms) = status.lag_ms {
        writeln!(out, "its lag is {}", format_duration(Duration::from_millis(lag_ms)))?;
    }
    let verdict = status.has_every_commit.map(|has_all| match has_all {
        true => "the primary stopped first, so none was lost",
        false => "the primary was silent, so any later ones are lost; keep clients away from it",
    });
    if let Some(news) = verdict.or(status.trouble.as_deref()) {
        writeln!(out, "{}", printable(news))?;
    }
    Ok(())
}
