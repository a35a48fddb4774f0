//! `leaseflow backup`: one consistent snapshot, in one file.
//!
//! The file gets its name only once it is on disk and has been read back, so a
//! failed backup never takes the place of a good one. One that goes to a pipe or a device is
//! checked as it passes, and only the exit status says that it was whole.
//!
//! Nor does a backup take the place of one with far more data. Its cluster may be a new one, which
//! is waiting for that very file to be restored, and which a few clients have come to too soon.

use std::fs::File;
use std::io::{ErrorKind, IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_client::Download;
use tempfile::NamedTempFile;

use crate::data::backup_contents::{Contents, relay};
use crate::output::{self, Destination};
use crate::remote::Remote;

const UNFIT: &str = "the backup cannot be restored";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Where to save it. A file that is there, or behind a link, is replaced, but a backup never
    /// by one with under a tenth of its keys. `-` is standard output.
    file: PathBuf,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let unwritable = || format!("cannot write {}", args.file.display());
    let sink = match Destination::of(&args.file).with_context(unwritable)? {
        Destination::File(path) => return save(&path, args.remote).await,
        Destination::Stdout => output::stdout()?.as_fd().try_clone_to_owned().map(File::from),
        Destination::Stream(path) => File::options().append(true).open(path),
    };
    let sink = sink.with_context(unwritable)?;
    // The new backup would go behind the old one, and the file could not be restored.
    let has_data = sink.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    ensure!(!has_data, "{} is open on a file that has data; name that file", args.file.display());
    stream(sink, args.remote).await
}

async fn begin(remote: &Remote) -> Result<Download> {
    Ok(remote.connect().await?.backup().await?)
}

async fn save(path: &Path, remote: Remote) -> Result<()> {
    let unwritable = || format!("cannot write {}", path.display());
    let folder = path.parent().with_context(unwritable)?;
    let mut partial = NamedTempFile::with_suffix_in(".partial", folder).with_context(unwritable)?;
    let mut chunks = begin(&remote).await?;
    let style = ProgressStyle::with_template("{spinner} {bytes}, {bytes_per_sec}, {elapsed}")?;
    let progress = ProgressBar::no_length().with_style(style);
    while let Some(chunk) = chunks.try_next().await? {
        partial.write_all(&chunk).with_context(unwritable)?;
        progress.inc(chunk.len() as u64);
    }
    partial.as_file().sync_all().with_context(unwritable)?;
    let contents = Contents::check(partial.reopen()?).context(UNFIT)?;
    ensure!(
        !contents
            .would_wipe_out(path)
            .with_context(|| format!("cannot read {}", path.display()))?,
        "this cluster has no data, or far less than the backup {} may have; restore that, move it \
         away, or choose another name",
        path.display()
    );
    partial.persist(path).with_context(unwritable)?;
    File::open(folder).and_then(|folder| folder.sync_all()).with_context(unwritable)?;
    progress.finish_and_clear();
    eprintln!("saved {contents}, in {:.1?}", progress.elapsed());
    Ok(())
}

async fn stream(mut sink: File, remote: Remote) -> Result<()> {
    const UNWRITABLE: &str = "cannot write the backup";
    ensure!(!sink.is_terminal(), "a backup is not text; pipe it, or name a file");
    let chunks = begin(&remote).await?;
    let write = |chunk: &[u8]| sink.write_all(chunk).context(UNWRITABLE);
    let contents = relay(chunks, write, |copy| Contents::check(copy).context(UNFIT)).await?;
    match sink.sync_all() {
        // It is a pipe, or something else with no disk behind it.
        Err(error) if error.kind() == ErrorKind::InvalidInput => {}
        synced => synced.context(UNWRITABLE)?,
    }
    eprintln!("wrote {contents}");
    Ok(())
}
