//! How far a job has got, in a file that is named after its command.
//!
//! It is on disk before the job's first run is sent. Losing it then would have the same command
//! make up another id, and so do every key again.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use leaseflow_client::{new_id, unix_ms};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_128;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub id: String,
    /// Every run's id counts as first sent then.
    pub began_ms: u64,
    /// Every key before this has an outcome.
    pub next: String,
    pub keys: u64,
    pub aborted: u64,
    urls: Vec<String>,
    #[serde(skip)]
    path: PathBuf,
}

impl Checkpoint {
    /// The job that this command left unfinished, or else a new one.
    pub(super) fn open(
        dir: &Path,
        command: &impl Serialize,
        id: Option<&str>,
        urls: &[String],
    ) -> Result<Self> {
        let digest = xxh3_128(&serde_json::to_vec(&(command, id))?);
        let path = dir.join(format!("{digest:032x}.json"));
        let unreadable = || format!("cannot read {}", path.display());
        let mut job = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let id = id.map_or_else(|| new_id().name, str::to_owned);
                Self { id, began_ms: unix_ms(), ..Self::default() }
            }
            read => {
                serde_json::from_slice(&read.with_context(unreadable)?).with_context(unreadable)?
            }
        };
        // It may be another cluster. If it is not, what has been done is only replayed.
        if job.urls != urls {
            job.rewind();
        }
        (job.urls, job.path) = (urls.to_vec(), path);
        job.save().map(|()| job)
    }

    fn rewind(&mut self) {
        (self.next, self.keys, self.aborted) = (String::new(), 0, 0);
    }

    pub(super) fn save(&self) -> Result<()> {
        let dir = self.path.parent().expect("it was joined to a folder");
        let write = || {
            fs::create_dir_all(dir)?;
            let mut file = NamedTempFile::new_in(dir)?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.as_file().sync_all()?;
            file.persist(&self.path)?;
            File::open(dir)?.sync_all()
        };
        write()
            .with_context(|| format!("cannot write {}; choose another --dir", self.path.display()))
    }

    /// A job that may be repeated keeps its time, or an id window would take it for a new one.
    pub(super) fn finish(mut self, may_repeat: bool) -> Result<()> {
        self.rewind();
        if may_repeat { self.save() } else { Ok(fs::remove_file(&self.path)?) }
    }
}
