//! `leaseflow standby`: a cluster that follows another's archive, until it takes its place.

use std::io::Write;

use anyhow::{Context, Result, bail};
use leaseflow_client::Client;
use leaseflow_protocol::standby::{Stage, StandbyStatus};

use super::showing::{Patience, StatusArgs, show_lag};
use crate::output;
use crate::remote::Remote;
use crate::terminal::{exact_time, printable};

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
    Status(StatusArgs),
    /// Stop the primary for good, if it still runs, and open the standby for service.
    Promote(Remote),
}

pub(crate) async fn run(command: Command) -> Result<()> {
    let status = match command {
        Command::Follow { archive, remote } => remote.connect().await?.follow(&archive).await?,
        Command::Status(args) => return args.print(Client::standby, show).await,
        Command::Promote(remote) => promote(&remote).await?,
    };
    show(&status)
}

async fn promote(remote: &Remote) -> Result<StandbyStatus> {
    let client = remote.connect().await?;
    let (mut status, mut patience) = (client.promote().await?, Patience::new(remote));
    while status.stage == Stage::Promoting {
        if !patience.lasts(status.latest_ms).await {
            show(&status)?;
            bail!(UNFINISHED);
        }
        status = client.standby().await.context(UNFINISHED)?;
    }
    // This time it waits until the workers serve.
    Ok(client.promote().await.unwrap_or(status))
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
    show_lag(status.lag_ms)?;
    let verdict = status.has_every_commit.map(|has_all| match has_all {
        true => "the primary stopped first, so none was lost",
        false => {
            "the primary did not answer, so any later ones are lost; keep clients away from it"
        }
    });
    if let Some(news) = verdict.or(status.trouble.as_deref()) {
        writeln!(out, "{}", printable(news))?;
    }
    Ok(())
}
