//! What the process of a PostgreSQL server needs, that a node's own program sees to by itself.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Result;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::geteuid;
use tokio::process::Command;

use crate::lock;

/// The user and the group `nobody`, which stand in for root.
pub(crate) const NOBODY: u32 = 65_534;

/// Makes `process` hold the node's lock, which a server knows nothing about, and heed
/// the signals that end it from then on.
pub(crate) fn prepare_server(lock: &Path, dir: &Path, process: &mut Command) -> Result<()> {
    let lock = lock::open_to_append(lock)?;
    // The lock says that the last server is gone. Its id may live on, in a zombie or a stranger.
    match fs::remove_file(dir.join("postmaster.pid")) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => leave_root(process),
    }
    let take_lock = move || {
        // A script's background job ignores these, and so would the server until it had handlers.
        for signal in [libc::SIGQUIT, libc::SIGINT] {
            // SAFETY: no handler is installed.
            unsafe { libc::signal(signal, libc::SIG_DFL) };
        }
        fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive)?;
        Ok(fcntl_setfd(&lock, FdFlags::empty())?)
    };
    // SAFETY: these are only system calls, which are safe between fork and exec.
    unsafe { process.pre_exec(take_lock) };
    Ok(())
}

pub(crate) fn leave_root(process: &mut Command) {
    if geteuid().is_root() {
        process.uid(NOBODY).gid(NOBODY).current_dir("/");
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[tokio::test]
    async fn a_server_that_has_no_handlers_yet_is_ended_by_signals_that_its_parent_ignores() {
        for signal in [libc::SIGQUIT, libc::SIGINT] {
            let scratch = tempfile::tempdir().unwrap();
            let mut server = Command::new("sh");
            server.args(["-c", &format!("ulimit -c 0; kill -{signal} $$")]);
            // SAFETY: this is one system call, which is safe between fork and exec.
            unsafe {
                server.pre_exec(move || {
                    libc::signal(signal, libc::SIG_IGN);
                    Ok(())
                })
            };
            prepare_server(&scratch.path().join("lock"), scratch.path(), &mut server).unwrap();
            assert_eq!(server.status().await.unwrap().signal(), Some(signal));
        }
    }
}
