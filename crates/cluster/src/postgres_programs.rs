//! Finding and running PostgreSQL's programs, which refuse to run as root.

use std::env;
use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::geteuid;
use tokio::process::Command;

/// Debian and Ubuntu keep each version in a folder of its own here, off the path.
const VERSIONS_DIR: &str = "/usr/lib/postgresql";
/// The user and the group `nobody`, which stand in for root.
const NOBODY: u32 = 65_534;

/// Finds the program beside the first server on the path, or else the newest one.
pub fn find_program(name: &str) -> Result<PathBuf> {
    let mut versions: Vec<_> = fs::read_dir(VERSIONS_DIR).into_iter().flatten().flatten().collect();
    versions
        .sort_by_key(|entry| entry.file_name().to_str().and_then(|name| name.parse::<u32>().ok()));
    let path = env::var_os("PATH").unwrap_or_default();
    let newest_first = versions.iter().rev().map(|version| version.path().join("bin"));
    let mut folders = env::split_paths(&path).chain(newest_first);
    // What is on the path may be a link to the folder that has the rest.
    let server = folders.find_map(|folder| folder.join("postgres").canonicalize().ok());
    let server = server.context("PostgreSQL is not installed; install the `postgresql` package")?;
    Ok(server.with_file_name(name))
}

/// Makes an empty folder that only the programs' user can enter, as a server demands.
pub(crate) fn make_folder(dir: &Path) -> Result<()> {
    let owner = geteuid().is_root().then_some(NOBODY);
    let made = fs::create_dir_all(dir).and_then(|()| chown(dir, owner, owner));
    let made = made.and_then(|()| fs::set_permissions(dir, Permissions::from_mode(0o700)));
    made.with_context(|| format!("cannot create {}", dir.display()))
}

/// Runs `program` to its end, with `path` as its last argument.
pub(crate) async fn run(program: PathBuf, flags: &[&str], path: &Path) -> Result<()> {
    let mut process = Command::new(&program);
    leave_root(process.args(flags).arg(path).kill_on_drop(true));
    let output = process.output().await;
    let output = output.with_context(|| format!("cannot run {}", program.display()))?;
    ensure!(
        output.status.success(),
        "{} failed: {}\nUnder root it runs as `nobody`, so pass a --dir that anyone can reach.",
        program.display(),
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

/// Makes `process` hold the node's lock, which a server knows nothing about.
pub(crate) fn prepare_server(lock: &Path, dir: &Path, process: &mut Command) -> Result<()> {
    let context = || format!("cannot lock {}", lock.display());
    fs::create_dir_all(lock.parent().with_context(context)?).with_context(context)?;
    let lock = File::options().create(true).append(true).open(lock).with_context(context)?;
    // The lock says that the last server is gone. Its id may live on, in a zombie or a stranger.
    match fs::remove_file(dir.join("postmaster.pid")) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => leave_root(process),
    }
    let take_lock = move || {
        fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive)?;
        Ok(fcntl_setfd(&lock, FdFlags::empty())?)
    };
    // SAFETY: these are two system calls, which are safe between fork and exec.
    unsafe { process.pre_exec(take_lock) };
    Ok(())
}

fn leave_root(process: &mut Command) {
    if geteuid().is_root() {
        process.uid(NOBODY).gid(NOBODY).current_dir("/");
    }
}
