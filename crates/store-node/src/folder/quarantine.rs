//! Copies of `data/` that were quarantined.
//!
//! A copy may hold the last of some acknowledged write, so it is kept at least until the
//! node has caught up without it. Of those that have been replaced, only the first is kept
//! when another is made. Otherwise a disk that keeps failing would fill with them.
//!
//! A copy can be put back in the place of `data/` just as it is.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use leaseflow_store::parts::sync_directory;

pub(super) const CONDEMNED: &str = "condemned";
const PREFIX: &str = "damaged-";
const REPLACED: &str = "replaced";
const REASON: &str = "reason";

/// Moves `data` out of the way, and says where to.
pub(super) fn add(directory: &Path, data: &Path) -> io::Result<PathBuf> {
    for copy in copies(directory)?.iter().skip(1) {
        if copy.join(REPLACED).try_exists()? {
            fs::remove_dir_all(copy)?;
        }
    }
    let copy = directory.join(format!("{PREFIX}{}", leaseflow_net::unix_ms()));
    // It has this note if it was once put back.
    fs::remove_file(data.join(REPLACED)).ok();
    fs::rename(data, &copy)?;
    fs::rename(copy.join(CONDEMNED), copy.join(REASON)).ok();
    sync_directory(directory).map(|()| copy)
}

/// Call it once every replica of the node has caught up.
pub(super) fn mark_replaced(directory: &Path) -> io::Result<()> {
    copies(directory)?.iter().try_for_each(|copy| File::create(copy.join(REPLACED)).map(drop))
}

/// The copies that the node has not caught up without.
pub(super) fn unreplaced(directory: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(copies(directory)?.into_iter().filter(|copy| !copy.join(REPLACED).exists()).collect())
}

/// Oldest first.
fn copies(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut copies = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let time_ms = |name: &str| name.strip_prefix(PREFIX)?.parse::<u128>().ok();
        copies.extend(entry.file_name().to_str().and_then(time_ms).map(|ms| (ms, entry.path())));
    }
    copies.sort();
    Ok(copies.into_iter().map(|(_, path)| path).collect())
}
