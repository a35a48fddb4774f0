//! `leaseflow standby`: a cluster that follows another's archive, until it takes its place.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use humantime::format_duration;
use leaseflow_net::access::tokens::STANDBY_SUFFIX;
use leaseflow_protocol::access::TokenSpec;
use leaseflow_protocol::standby::{
    AWAITED, Consent, Follow, LEASE_AWAITED, Promote, Stage, StandbyStatus,
};
use tokio::time::{Instant, sleep};

use crate::output;
use crate::remote::Remote;
use crate::terminal::{exact_time, printable};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A primary that lives raises its guard sooner than this.
const GUARD_WAIT_MAX: Duration = Duration::from_secs(4);
const UNFINISHED: &str =
    "the promotion has not ended, and goes on by itself; see `leaseflow standby status`";

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Make a new cluster keep following an archive. It serves nothing meanwhile.
    Follow {
        /// The primary's, as file:///a/folder or s3://bucket/prefix.
        archive: String,
        /// Let the primary serve through an outage of its archive. If it is then lost, a promotion
        /// needs --primary-is-stopped.
        #[arg(long)]
        unguarded: bool,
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
    Promote {
        /// If the primary is silent, go on without the commits that the archive lacks, once its
        /// lease has ended.
        #[arg(long)]
        accept_data_loss: bool,
        /// Do not wait for a lease: you have made sure that no worker of the primary runs, or will
        /// start again. If one does, both clusters may take payments.
        #[arg(long, requires = "accept_data_loss")]
        primary_is_stopped: bool,
        #[command(flatten)]
        remote: Remote,
    },
}

pub(crate) async fn run(command: Command) -> Result<()> {
    let status = match command {
        Command::Follow { archive, unguarded, remote } => {
            follow(&remote, &Follow { url: archive, unguarded }).await?
        }
        Command::Status { json: true, remote } => {
            let status = serde_json::to_string(&remote.connect().await?.standby().await?)?;
            return Ok(writeln!(output::stdout()?, "{status}")?);
        }
        Command::Status { remote, .. } => remote.connect().await?.standby().await?,
        Command::Promote { accept_data_loss, primary_is_stopped, remote } => {
            promote(&remote, Promote { accept_data_loss, primary_is_stopped }.consent()).await?
        }
    };
    show(&status)
}

async fn follow(remote: &Remote, order: &Follow) -> Result<StandbyStatus> {
    let client = remote.connect().await?;
    let (mut status, began) = (client.follow_with(order).await?, Instant::now());
    while !order.unguarded && !status.is_guarded && began.elapsed() < GUARD_WAIT_MAX {
        sleep(POLL_INTERVAL).await;
        status = client.standby().await.unwrap_or(status);
    }
    Ok(status)
}

async fn promote(remote: &Remote, consent: Consent) -> Result<StandbyStatus> {
    let client = remote.connect().await?;
    let (mut status, mut moved) = (client.promote_with(consent).await?, Instant::now());
    while status.stage == Stage::Promoting {
        if moved.elapsed() > remote.timeout() {
            show(&status)?;
            bail!(UNFINISHED);
        }
        sleep(POLL_INTERVAL).await;
        let before = std::mem::replace(&mut status, client.standby().await.context(UNFINISHED)?);
        let awaits_lease = |it: &StandbyStatus| it.trouble.as_deref() == Some(LEASE_AWAITED);
        if awaits_lease(&status) && !awaits_lease(&before) {
            eprintln!("{LEASE_AWAITED}");
        }
        // One that cannot take over may still load cuts.
        let is_stuck = status.trouble.as_ref().is_some_and(|trouble| trouble != AWAITED);
        let has_loaded =
            status.latest_ms > before.latest_ms || status.parts_left < before.parts_left;
        if awaits_lease(&status) || has_loaded && !is_stuck {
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
    if matches!(status.stage, Stage::Loading | Stage::Following) {
        let guard = match status.is_guarded {
            true => "the primary serves under a lease, which a promotion can wait out",
            false => {
                "the primary is not known to have a lease; if it is lost, a promotion needs --primary-is-stopped"
            }
        };
        writeln!(out, "{guard}")?;
    }
    let verdict = status.has_every_commit.map(|has_all| match has_all {
        true => "the primary stopped first, so none was lost",
        false => "the primary was silent, so any later ones are lost",
    });
    if let Some(news) = verdict.or(status.trouble.as_deref()) {
        writeln!(out, "{}", printable(news))?;
    }
    Ok(())
}
