//! `leaseflow restore`: a backup or an archive, into a cluster that has never been used.
//!
//! All of the source is checked first. The cluster is then [closed](leaseflow_protocol::load) and
//! loaded, and knows how far that has got, so running it again goes on where it stopped. Code and an
//! id window that somebody has set meanwhile are left alone.

mod archive;
mod file;
mod loading;
mod readers;
mod settings;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use humantime::format_duration;
use leaseflow_archive::feed::Cursor;
use leaseflow_archive::is_archive_url;
use leaseflow_client::unix_ms;
use leaseflow_protocol::load::{LoadStage, LoadStep};

use crate::remote::Remote;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// An archive, as file:///folder or s3://bucket/prefix. Or what `leaseflow backup` saved, where
    /// `-` is standard input, and a pipe is first copied to $TMPDIR.
    #[arg(required_unless_present = "abandon", value_name = "FILE_OR_ARCHIVE")]
    file: Option<PathBuf>,
    /// Go back to an archive's last cut at or before this time, such as 2027-01-08T10:29:53Z, or
    /// before this cursor of its feed.
    #[arg(long, value_name = "TIME_OR_CURSOR", value_parser = parse_to)]
    to: Option<To>,
    /// Only check that it is whole and can be restored, and say what is in it.
    #[arg(long)]
    check: bool,
    /// Give up for good on a restore that has not ended, and keep just what it has loaded.
    #[arg(long, conflicts_with_all = ["file", "check", "to"])]
    abandon: bool,
    /// Stop short of opening the cluster, so that no timer runs, and an export shows just what was
    /// restored. Run it again without this to open it.
    #[arg(long, conflicts_with_all = ["check", "abandon"])]
    keep_closed: bool,
    /// Make the source's tokens good here too, even any that were revoked since it was written.
    #[arg(long, conflicts_with_all = ["check", "abandon"])]
    with_tokens: bool,
    /// How many batches to have in flight at most [default: 8 for each URL, from 32 up to what the store can take]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=4096))]
    parallel: Option<u16>,
    #[command(flatten)]
    remote: Remote,
}

/// Where in an archive a restore ends.
#[derive(Clone, Copy, Debug)]
enum To {
    /// In Unix milliseconds.
    Time(u64),
    Cursor(Cursor),
}

fn parse_to(text: &str) -> Result<To, &'static str> {
    let unix_ms = chrono::DateTime::parse_from_rfc3339(text).ok().map(|it| it.timestamp_millis());
    let time = unix_ms.and_then(|it| it.try_into().ok()).map(To::Time);
    time.or(text.parse().ok().map(To::Cursor)).ok_or(
        "a time is in RFC 3339, with its zone, such as 2027-01-08T10:29:53Z, and a cursor is as the \
         feed or an earlier restore printed it",
    )
}

/// Nothing else shows that a source is an old copy of the one that was meant.
fn tell_age(source_ms: u64) {
    let age = Duration::from_secs(unix_ms().saturating_sub(source_ms) / 1000);
    eprintln!("this is the state of {} ago, and has no later commit", format_duration(age));
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let Args { file, to, check, keep_closed, with_tokens, parallel, remote, .. } = args;
    let Some(path) = file else { return abandon(&remote).await };
    let patience = remote.timeout();
    let target = (!check).then_some(loading::Target { remote, parallel, keep_closed, with_tokens });
    match path.to_str().filter(|name| is_archive_url(name)) {
        Some(url) => archive::restore(url, to, patience, target).await,
        None => {
            ensure!(!path.is_dir(), "that is a folder; name an archive as file:///its/whole/path");
            ensure!(to.is_none(), "a backup is of one moment; --to is for an archive");
            file::restore(&path, target).await
        }
    }
}

async fn abandon(remote: &Remote) -> Result<()> {
    let (client, began) = (remote.connect().await?, Instant::now());
    let mut load = *client.view().await?.load.unwrap_or_default();
    loop {
        load = client.take_load_step(&LoadStep::AbandonAt(load.revision)).await?;
        if !load.stage.is_closed() {
            break;
        }
        ensure!(began.elapsed() < remote.timeout(), "the restore is still running; stop it first");
    }
    match load.stage {
        LoadStage::Abandoned => eprintln!(
            "the restore is abandoned; what it had loaded stays. If it had yet to load the ids or \
             the id window, a retry of an old request may take effect again"
        ),
        _ => eprintln!("no restore is unfinished here; nothing was changed"),
    }
    Ok(())
}
