//! `leaseflow backup`: one consistent snapshot, in one file.
//!
//! The file gets its name only once it is on disk and has been read back, so a
//! failed backup never takes the place of a good one. One that goes to standard output is
//! checked as it passes, and only the exit status says that it was whole.

use std::fs::File;
use std::io::{self, BufReader, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_protocol::backup::{self, Ending, Reader, Section};
use tempfile::NamedTempFile;

use crate::remote::Remote;
use crate::terminal::time;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Where to save it. A file that is there is replaced. `-` is standard output.
    file: PathBuf,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    if args.file == Path::new("-") {
        return stream(args.remote).await;
    }
    let unwritable = || format!("cannot write {}", args.file.display());
    let path = std::path::absolute(&args.file).with_context(unwritable)?;
    let folder = path.parent().with_context(unwritable)?;
    let mut partial = NamedTempFile::with_suffix_in(".partial", folder).with_context(unwritable)?;
    let mut chunks = args.remote.connect().await?.backup().await?;
    let style = ProgressStyle::with_template("{spinner} {bytes}, {bytes_per_sec}, {elapsed}")?;
    let progress = ProgressBar::no_length().with_style(style);
    while let Some(chunk) = chunks.try_next().await? {
        partial.write_all(&chunk).with_context(unwritable)?;
        progress.inc(chunk.len() as u64);
    }
    partial.as_file().sync_all().with_context(unwritable)?;
    let contents = Contents::check(partial.path())?;
    partial.persist(&path).with_context(unwritable)?;
    File::open(folder).and_then(|folder| folder.sync_all()).with_context(unwritable)?;
    progress.finish_and_clear();
    eprintln!("saved {contents}, in {:.1?}", progress.elapsed());
    Ok(())
}

async fn stream(remote: Remote) -> Result<()> {
    ensure!(!io::stdout().is_terminal(), "a backup is not text; pipe it, or name a file");
    let mut chunks = remote.connect().await?.backup().await?;
    let (copy, mut copier) = io::pipe()?;
    let checking = thread::spawn(|| Contents::of(Reader::new(BufReader::new(copy))?));
    while let Some(chunk) = chunks.try_next().await? {
        io::stdout().write_all(&chunk).context("cannot write the backup")?;
        if copier.write_all(&chunk).is_err() {
            break;
        }
    }
    drop(copier);
    io::stdout().flush().context("cannot write the backup")?;
    let contents = checking.join().expect("a panic stops the process");
    eprintln!("wrote {}", contents.context("the backup cannot be restored")?);
    Ok(())
}

/// What is in a backup that is whole.
pub(crate) struct Contents {
    pub(crate) keys: usize,
    pub(crate) ids: usize,
    pub(crate) ending: Ending,
}

impl Contents {
    /// Reads the file from end to end.
    pub(crate) fn check(path: &Path) -> Result<Self> {
        Self::of(open(path)?).with_context(|| unusable(path))
    }

    fn of(mut reader: Reader<impl Read>) -> Result<Self, backup::Error> {
        let (mut keys, mut ids) = (0, 0);
        loop {
            match reader.section()? {
                Section::Keys(pairs) => keys += pairs.len(),
                Section::Ids(pairs) => ids += pairs.len(),
                Section::Queues(_) => {}
                Section::End(ending) => return Ok(Self { keys, ids, ending }),
            }
        }
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { keys, ids, ending } = self;
        write!(formatter, "{keys} keys and {ids} ids as of {}", time(ending.taken_unix_ms))
    }
}

pub(crate) fn open(path: &Path) -> Result<Reader<BufReader<File>>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Reader::new(BufReader::new(file)).with_context(|| unusable(path))
}

fn unusable(path: &Path) -> String {
    format!("{} cannot be restored", path.display())
}
