//! The numbered folders that a group's table has had.
//!
//! A snapshot is received into the next numbered folder, and counts from the
//! moment that a file named `adopted` is durable there. Every other folder of the
//! group is deleted, when its last reader lets go or at the next start.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use super::sync_directory;
use crate::shape::Group;

const ADOPTED: &str = "adopted";

pub(super) fn generations(home: &Path) -> io::Result<Vec<u64>> {
    let names = fs::read_dir(home)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
}

pub(super) fn latest_adopted(home: &Path) -> io::Result<Option<u64>> {
    let mut latest = None;
    for number in generations(home)? {
        if home.join(number.to_string()).join(ADOPTED).try_exists()? {
            latest = latest.max(Some(number));
        }
    }
    Ok(latest)
}

/// A table's folder, which goes when it is dropped unless it is its group's own.
pub(super) struct Generation {
    pub group: Group,
    pub home: PathBuf,
    pub number: u64,
}

impl Generation {
    pub(super) fn path(&self) -> PathBuf {
        self.home.join(self.number.to_string())
    }

    pub(super) fn adopt(&self) -> io::Result<()> {
        File::create(self.path().join(ADOPTED))?.sync_all()?;
        sync_directory(&self.path())?;
        sync_directory(&self.home)
    }
}

impl Drop for Generation {
    fn drop(&mut self) {
        if latest_adopted(&self.home).is_ok_and(|latest| latest != Some(self.number)) {
            fs::remove_dir_all(self.path()).ok();
        }
    }
}
