//! Finding a node's process by the lock that it holds.
//!
//! The kernel names the holder of a POSIX record lock, and frees the lock when
//! that process ends. So the answer is never stale, as a recorded pid may be,
//! and needs no help from the process, which may be stopped.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

/// Marks this process as the one that runs a node, until it is dropped.
#[derive(Debug)]
pub struct ProcessLock {
    _file: File,
}

impl ProcessLock {
    /// Takes the lock at `path`, or names the process that has it.
    pub fn acquire(path: &Path) -> Result<Self> {
        let file = open_to_append(path)?;
        if let Err(error) = fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            match holder(path)? {
                Some(pid) => bail!(
                    "{} is locked: this node is already running as process {pid}; stop that first",
                    path.display()
                ),
                None => return Err(error).context(format!("cannot lock {}", path.display())),
            }
        }
        Ok(Self { _file: file })
    }
}

/// Makes the file and its folder if need be.
pub(crate) fn open_to_append(path: &Path) -> Result<File> {
    let folder = path.parent().map_or(Ok(()), fs::create_dir_all);
    let file = folder.and_then(|()| File::options().create(true).append(true).open(path));
    file.with_context(|| format!("cannot write {}", path.display()))
}

/// The other process that holds the lock at `path`, if any does.
pub(crate) fn holder(path: &Path) -> io::Result<Option<Pid>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    let conflict = fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))?;
    Ok(conflict.and_then(|lock| lock.pid))
}
