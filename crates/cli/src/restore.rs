//! `leaseflow restore`: a backup into an empty cluster.
//!
//! Each section is one transaction, under an id that is made from the backup and
//! its place there. So running it again goes on where it stopped. Two more ids
//! mark the start and the end, which tells a restore's own keys from other data.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_client::{Client, Id, Operation, unix_ms};
use leaseflow_protocol::backup::{Ending, Section};
use tempfile::NamedTempFile;

use crate::backup::{self, Contents};
use crate::deploy::Note;
use crate::remote::Remote;
use crate::terminal::time;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// What `leaseflow backup` saved. `-` is standard input, which is first copied to $TMPDIR.
    file: PathBuf,
    /// Only check that the file is whole, and say what is in it.
    #[arg(long)]
    check: bool,
    /// How many batches to have in flight.
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(mut args: Args) -> Result<()> {
    let name = args.file.display().to_string();
    // It is read more than once, and no write may come before it is known to be whole.
    let mut copy = (name == "-").then(NamedTempFile::new).transpose()?;
    if let Some(copy) = &mut copy {
        io::copy(&mut io::stdin(), copy).context("cannot copy the backup to a temporary file")?;
        args.file = copy.path().to_owned();
    }
    let contents = Contents::check(&args.file)?;
    if args.check {
        eprintln!("{name} is whole, with {contents}");
        return Ok(());
    }
    let client = args.remote.connect().await?;
    let has_reached = async |step| {
        let name = id_of(&contents.ending, step).name;
        client.outcome(name).await.map(|mark| mark.is_some())
    };
    if has_reached("end").await? {
        eprintln!("this backup has been restored here already; nothing was changed");
        return Ok(());
    }
    if !has_reached("start").await? {
        ensure!(is_empty(&client).await?, "this cluster has data; restore into a new one");
        client.cancel(id_of(&contents.ending, "start")).await?;
    }
    let style = ProgressStyle::with_template("{bar} {human_pos} of {human_len}, {eta} left")?;
    let progress = ProgressBar::new((contents.keys + contents.ids) as u64).with_style(style);
    let restored = restore(&args, &client, &contents.ending, &progress).await;
    progress.finish_and_clear();
    restored.context("the restore is incomplete; run it again to go on")?;
    eprintln!("restored {contents}, in {:.1?}", progress.elapsed());
    Ok(())
}

async fn restore(
    args: &Args,
    client: &Client,
    ending: &Ending,
    progress: &ProgressBar,
) -> Result<()> {
    let is_queues = |batch: &Operation| matches!(batch, Operation::RestoreQueues { .. });
    load(args, client, ending, progress, |batch| !is_queues(batch)).await?;

    // The code comes after those, so that a new cluster runs nothing until they are there.
    if ending.id_window.is_in_force() {
        client.set_id_window(ending.id_window.length_ms, ending.id_window.horizon_ms).await?;
    }
    if let Some(code) = &ending.code {
        let message = Some(format!("restored from a backup of {}", time(ending.taken_unix_ms)));
        client.deploy(code.to_vec(), &Note { message, author: None }.options(true)).await?;
    }
    // And a timer that is due runs at once.
    load(args, client, ending, &ProgressBar::hidden(), is_queues).await?;
    client.cancel(id_of(ending, "end")).await?;
    Ok(())
}

/// Commits each of the file's batches that `is_wanted`.
async fn load(
    args: &Args,
    client: &Client,
    ending: &Ending,
    progress: &ProgressBar,
    is_wanted: impl Fn(&Operation) -> bool,
) -> Result<()> {
    let mut reader = backup::open(&args.file)?;
    let batches = (0_u64..).map_while(|place| {
        let id = id_of(ending, &place.to_string());
        Some(match reader.section() {
            Ok(Section::Keys(pairs)) => Ok((pairs.len(), Operation::Import { id, pairs })),
            Ok(Section::Ids(pairs)) => Ok((pairs.len(), Operation::Restore { id, pairs })),
            Ok(Section::Queues(pairs)) => Ok((pairs.len(), Operation::RestoreQueues { id, pairs })),
            Ok(Section::End(_)) => return None,
            Err(error) => Err(error),
        })
    });
    let load = |(count, batch)| async move {
        client.load(batch).await?;
        progress.inc(count as u64);
        anyhow::Ok(())
    };
    let wanted = batches.filter(|batch| batch.as_ref().map_or(true, |(_, batch)| is_wanted(batch)));
    let batches = stream::iter(wanted).map(|batch| Ok(batch?));
    batches.try_for_each_concurrent(usize::from(args.parallel), load).await
}

fn id_of(backup: &Ending, step: &str) -> Id {
    Id { name: format!("restore-{:016x}-{step}", backup.nonce), first_sent_ms: Some(unix_ms()) }
}

async fn is_empty(client: &Client) -> Result<bool> {
    let mut start = Some(String::new());
    while let Some(from) = start {
        let page = client.keys("", &from).await?;
        if !page.keys.is_empty() {
            return Ok(false);
        }
        start = page.next;
    }
    Ok(true)
}
