//! Where a command's result goes, when that is not a plain file with a plain name.
//!
//! A command that exits with 0 has put its result where it was asked to.

use std::io::{self, ErrorKind};
use std::os::fd::BorrowedFd;
use std::path::{self, Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, process};

use anyhow::{Result, ensure};
use rustix::fs::{OFlags, fcntl_getfl};

/// As many as the kernel follows.
const LINKS_MAX: usize = 40;

static IS_STDOUT_WRITABLE: AtomicBool = AtomicBool::new(true);

/// It must run before `main`, for which Rust's runtime puts `/dev/null` in place of a closed one.
#[used]
#[unsafe(link_section = ".init_array")]
static LOOK_AT_STDOUT: extern "C" fn() = {
    extern "C" fn look() {
        // SAFETY: it is only asked for its flags, and no other thread can yet open a file there.
        let flags = fcntl_getfl(unsafe { BorrowedFd::borrow_raw(1) });
        let is_writable = flags.is_ok_and(|it| it.intersects(OFlags::WRONLY | OFlags::RDWR));
        IS_STDOUT_WRITABLE.store(is_writable, Ordering::Relaxed);
    }
    look
};

/// Standard output, unless writing to it would only seem to succeed.
pub(crate) fn stdout() -> Result<io::Stdout> {
    let is_writable = IS_STDOUT_WRITABLE.load(Ordering::Relaxed);
    ensure!(is_writable, "standard output is closed; send it to a file or a pipe");
    Ok(io::stdout())
}

/// What a name stands for, once its links are followed.
pub(crate) enum Destination {
    Stdout,
    /// A pipe, a device, or a file that somebody holds open. It can only be written to.
    Stream(PathBuf),
    /// A file, or the place for one. Another can be renamed over it.
    File(PathBuf),
}

impl Destination {
    pub(crate) fn of(name: &Path) -> io::Result<Self> {
        if name == "-" {
            return Ok(Self::Stdout);
        }
        // The kernel goes first, since it refuses links that others have planted in a shared folder.
        let is_file = match fs::metadata(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => true,
            found => found?.is_file(),
        };
        let mut path = path::absolute(name)?;
        for _ in 0..LINKS_MAX {
            let folder = fs::canonicalize(path.parent().ok_or(ErrorKind::IsADirectory)?)?;
            if folder.starts_with("/proc") {
                let is_own = folder.starts_with(format!("/proc/{}", process::id()));
                let is_stdout = is_own && path.ends_with("1");
                return Ok(if is_stdout { Self::Stdout } else { Self::Stream(path) });
            }
            if !path.is_symlink() {
                return Ok(if is_file { Self::File(path) } else { Self::Stream(path) });
            }
            path = folder.join(fs::read_link(&path)?);
        }
        Err(io::Error::other("it has too many links"))
    }
}
