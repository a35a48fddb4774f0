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

/// Marks this process as the one that runs a node, or names the process that does.
///
/// Only its exit frees the lock. Whoever then finds the node gone can read in its log why it ended.
pub fn lock_until_exit(path: &Path) -> Result<()> {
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
    std::mem::forget(file);
    Ok(())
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
