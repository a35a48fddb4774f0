//! The jobs that a command has left open, in a file that is named after it.
//!
//! A job is on disk before its first run is sent. Losing it then would have the same command make
//! up another id, and so do every key again.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use leaseflow_client::{Id, new_id, unix_ms};
use serde::Serialize;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_128;

use super::bookmark::{Bookmark, Bookmarks};
use super::jobs::{Cluster, Job, choose};

/// One job, as it is being run on one cluster.
pub(super) struct Checkpoint {
    pub job: Job,
    pub is_resumed: bool,
    pub path: PathBuf,
    cluster: Cluster,
    stamp: u64,
    /// Held if the id is made up. Of two runs at once, the first to end would drop the job, and
    /// taking the other up again would then do every key twice.
    running: Option<(PathBuf, File)>,
}

pub(super) fn path_of(dir: &Path, command: &impl Serialize, id: Option<&str>) -> Result<PathBuf> {
    let digest = xxh3_128(&serde_json::to_vec(&(command, id))?);
    Ok(dir.join(format!("{digest:032x}.json")))
}

impl Checkpoint {
    /// The job that this command left open, or else a new one.
    pub(super) fn open(path: PathBuf, id: Option<Id>, cluster: Cluster) -> Result<Self> {
        let (job, is_resumed, stamp, running) = change(&path, |jobs| {
            let found = choose(jobs, &cluster)?;
            if found.is_none() {
                jobs.push(Job::new(id.clone().unwrap_or_else(new_id).name, unix_ms()));
            }
            let index = found.unwrap_or(jobs.len() - 1);
            if let Some(Id { first_sent_ms: Some(first_sent_ms), .. }) = id {
                jobs[index].date(first_sent_ms)?;
            }
            let (stamp, job) = (jobs[index].begin_on(&cluster), &jobs[index]);
            let lock = path.with_extension(format!("{stamp}.lock"));
            let running = id.is_none().then(|| hold(lock, &job.id)).transpose()?;
            Ok((job.clone(), found.is_some(), stamp, running))
        })?;
        Ok(Self { job, is_resumed, path, cluster, stamp, running })
    }

    /// When every run's id counts as first sent. Only a job whose id was made up here is known to
    /// have begun here, so a job with a name has no time unless it was given one.
    pub(super) fn first_sent_ms(&self) -> Option<u64> {
        if self.running.is_some() { Some(self.job.began_ms) } else { self.job.first_sent_ms }
    }

    pub(super) fn needs_receipt(&self) -> bool {
        self.running.is_some() && self.job.is_open_beyond(&self.cluster)
    }

    pub(super) fn is_on(&self, cluster: &Cluster) -> bool {
        (self.stamp == 0 || cluster.has(self.stamp))
            && cluster.incarnation == self.cluster.incarnation
    }

    pub(super) fn bookmarks(&self) -> &[Bookmark] {
        self.job.bookmarks.of(self.cluster.incarnation.as_deref())
    }

    pub(super) fn save(&self, bookmark: Bookmark) -> Result<()> {
        let Some(incarnation) = &self.cluster.incarnation else { return Ok(()) };
        change(&self.path, |jobs| {
            if let Some(job) = jobs.iter_mut().find(|job| job.id == self.job.id) {
                job.bookmarks.push(incarnation, bookmark);
            }
            Ok(())
        })
    }

    /// A job with a name stays open. It keeps its `--first-sent`, and its next pass is from the
    /// first key, to find any new ones.
    pub(super) fn finish(self, receipt: Option<Id>) -> Result<()> {
        change(&self.path, |jobs| {
            let own = jobs.iter_mut().filter(|job| job.id == self.job.id);
            own.for_each(|job| job.bookmarks = Bookmarks::default());
            let Some((lock, _held)) = &self.running else { return Ok(()) };
            jobs.retain_mut(|job| {
                job.id != self.job.id || job.end_on(&self.cluster, receipt.clone())
            });
            Ok(fs::remove_file(lock)?)
        })
    }
}

fn hold(path: PathBuf, job: &str) -> Result<(PathBuf, File)> {
    let file = File::create(&path).with_context(|| unwritable(&path))?;
    match file.try_lock() {
        Ok(()) => Ok((path, file)),
        Err(TryLockError::WouldBlock) => {
            bail!("job {job} is running on this cluster already; wait for it, or stop it first")
        }
        Err(TryLockError::Error(error)) => Err(error).context(unwritable(&path)),
    }
}

pub(super) fn read(path: &Path) -> Result<Vec<Job>> {
    let unreadable = || format!("cannot read {}", path.display());
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.with_context(unreadable)?,
    };
    let jobs = serde_json::Deserializer::from_slice(&text).into_iter().collect::<Result<_, _>>();
    jobs.with_context(unreadable)
}

/// Changes the jobs in a file durably, and with no other command in between.
fn change<T>(path: &Path, edit: impl FnOnce(&mut Vec<Job>) -> Result<T>) -> Result<T> {
    let dir = path.parent().expect("it was joined to a folder");
    let folder = fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let folder = folder.and_then(|folder| folder.lock().map(|()| folder));
    let folder = folder.with_context(|| unwritable(path))?;
    let mut jobs = read(path)?;
    let edited = edit(&mut jobs)?;
    let write = || {
        if jobs.is_empty() {
            fs::remove_file(path)?;
        } else {
            let mut file = NamedTempFile::new_in(dir)?;
            jobs.iter().try_for_each(|job| writeln!(file, "{}", serde_json::to_string(job)?))?;
            file.as_file().sync_all()?;
            file.persist(path)?;
        }
        folder.sync_all()
    };
    write().with_context(|| unwritable(path)).map(|()| edited)
}

fn unwritable(path: &Path) -> String {
    format!("cannot write {}; choose another --dir", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(dir: &Path, deployments: &[u64]) -> Result<Checkpoint> {
        let path = path_of(dir, &"command", None)?;
        let cluster = Cluster::with_stamps(deployments).with_own_receipts(&read(&path)?);
        Checkpoint::open(path, None, cluster)
    }

    #[test]
    fn a_job_stays_until_it_has_ended_on_every_cluster_where_it_began() {
        let dir = tempfile::tempdir().unwrap();
        let begin = |deployments: &[u64]| open(dir.path(), deployments).unwrap().job.id;
        let complete = |deployments: &[u64]| {
            let checkpoint = open(dir.path(), deployments).unwrap();
            let id = checkpoint.job.id.clone();
            checkpoint.finish(Some(new_id())).map(|()| id).unwrap()
        };
        let (live, redeployed, staging, restored) = ([1], [4, 1], [2], [3]);
        let first = begin(&live);
        assert_eq!(complete(&staging), first);
        assert_ne!(complete(&staging), first);
        assert_eq!(complete(&restored), first);
        assert_ne!(begin(&staging), first);
        assert!(open(dir.path(), &[5]).is_err(), "it may have been restored from either");
        complete(&staging);
        assert_eq!(complete(&redeployed), first);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_job_is_not_run_twice_at_once_on_one_cluster() {
        let dir = tempfile::tempdir().unwrap();
        let _running = open(dir.path(), &[1]).unwrap();
        assert!(open(dir.path(), &[2, 1]).is_err() && open(dir.path(), &[3]).is_ok());
    }

    #[test]
    fn a_job_has_not_ended_on_a_store_that_went_back_while_it_ran() {
        let dir = tempfile::tempdir().unwrap();
        let (checkpoint, mut cluster) =
            (open(dir.path(), &[1]).unwrap(), Cluster::with_stamps(&[2, 1]));
        assert!(checkpoint.is_on(&cluster));
        cluster.incarnation = Some("another".to_owned());
        assert!(!checkpoint.is_on(&cluster));
    }

    #[test]
    fn a_job_from_an_earlier_version_is_taken_up() {
        let dir = tempfile::tempdir().unwrap();
        let path = open(dir.path(), &[1]).unwrap().path;
        fs::write(path, r#"{"id":"old","began_ms":7,"next":"k","keys":1,"aborted":0,"urls":[]}"#)
            .unwrap();
        let Job { id, began_ms, .. } = open(dir.path(), &[2]).unwrap().job;
        assert_eq!((id.as_str(), began_ms), ("old", 7));
    }
}
