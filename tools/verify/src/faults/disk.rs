//! What can happen to a store node's folder. The node must be dead, except to fill it.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use walkdir::WalkDir;

const CORRUPT_BYTES: usize = 16;

pub(super) fn wipe(dir: &Path) -> Result<()> {
    fs::remove_dir_all(dir).with_context(|| format!("cannot remove {}", dir.display()))
}

/// Keeps a copy of the folder as it is now, for [`roll_back`].
pub(super) fn keep_copy(dir: &Path) -> Result<()> {
    for entry in WalkDir::new(dir) {
        let entry = entry?;
        let copy = copy_of(dir).join(entry.path().strip_prefix(dir)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(copy)?;
        } else {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}

pub(super) fn roll_back(dir: &Path) -> Result<()> {
    wipe(dir)?;
    Ok(fs::rename(copy_of(dir), dir)?)
}

/// Of every name and byte in the folder.
pub(super) fn digest(dir: &Path) -> Result<u64> {
    let mut hasher = DefaultHasher::new();
    for entry in WalkDir::new(dir).sort_by_file_name() {
        let path = entry?.into_path();
        (&path, path.is_file().then(|| fs::read(&path)).transpose()?).hash(&mut hasher);
    }
    Ok(hasher.finish())
}

fn copy_of(dir: &Path) -> PathBuf {
    dir.with_extension("old")
}

/// Inverts a few bytes of one file, and says which. Every byte in use is as likely to be hit.
pub(super) fn corrupt(dir: &Path, random: &mut impl Rng) -> Result<String> {
    let mut files = Vec::new();
    for entry in WalkDir::new(dir).sort_by_file_name() {
        let path = entry?.into_path();
        if path.is_file() {
            // Logs are laid out ahead of time, as zeros.
            let used_bytes = fs::read(&path)?.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            files.push((path, used_bytes.saturating_sub(CORRUPT_BYTES)));
        }
    }
    let (path, span) = files.choose_weighted(random, |(_, span)| *span)?;
    let offset = random.random_range(0..*span) as u64;
    let file = File::options().read(true).write(true).open(path)?;
    let mut bytes = [0; CORRUPT_BYTES];
    file.read_exact_at(&mut bytes, offset)?;
    file.write_all_at(&bytes.map(|byte| !byte), offset)?;
    Ok(format!("{} at byte {offset}", path.strip_prefix(dir)?.display()))
}

/// Makes each write to a file fail, for the rest of the process's life.
///
/// Only root can make a small file system. A limit on file size needs no
/// privilege, and unless the process handles `SIGXFSZ` it dies in mid-write.
pub(super) fn fill(pid: u32) -> Result<()> {
    let pid = Pid::from_raw(pid.try_into()?).context("not a process")?;
    let nothing = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(pid), Resource::Core, nothing)?;
    prlimit(Some(pid), Resource::Fsize, nothing)?;
    Ok(())
}
