//! The numbered folders that a group's table has had.
//!
//! A snapshot is received into the next numbered folder, and counts from the
//! moment that a file named `adopted` is durable there. Every other folder of the
//! group is deleted, when its last reader lets go or at the next start. But that file
//! can be lost, so a start first makes sure that the log goes on from the table that it has.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use leaseflow_store::parts::{Group, sync_directory};

const ADOPTED: &str = "adopted";

pub(super) fn folder_numbers(home: &Path) -> io::Result<Vec<u64>> {
    let names = fs::read_dir(home)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
}

pub(super) fn latest_adopted(home: &Path) -> io::Result<Option<u64>> {
    let mut latest = None;
    for number in folder_numbers(home)? {
        if home.join(number.to_string()).join(ADOPTED).try_exists()? {
            latest = latest.max(Some(number));
        }
    }
    Ok(latest)
}

/// Whether any of the folders has ever been given rows.
pub(super) fn has_rows(home: &Path) -> io::Result<bool> {
    for number in folder_numbers(home)? {
        for entry in fs::read_dir(home.join(number.to_string()))? {
            if entry?.path().extension().is_some_and(|ending| ending == "sst") {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// A table's folder, which goes when it is dropped unless it is its group's own.
pub(super) struct TableFolder {
    pub group: Group,
    pub home: PathBuf,
    pub number: u64,
    /// Whether it has ever been its group's own.
    pub is_adopted: AtomicBool,
}

impl TableFolder {
    pub(super) fn path(&self) -> PathBuf {
        self.home.join(self.number.to_string())
    }

    /// About what the mutable part takes.
    pub(super) fn sorted_runs_bytes(&self) -> u64 {
        let files = fs::read_dir(self.path()).into_iter().flatten().flatten();
        let runs = files.filter(|it| it.path().extension().is_some_and(|ending| ending == "sst"));
        runs.flat_map(|it| it.metadata()).map(|it| it.len()).sum()
    }

    pub(super) fn adopt(&self) -> io::Result<()> {
        let mut mark = File::create(self.path().join(ADOPTED))?;
        self.is_adopted.store(true, Ordering::Relaxed);
        // Some ways of copying a folder skip empty files.
        mark.write_all(b"This table is in use.\n")?;
        mark.sync_all()?;
        sync_directory(&self.path())?;
        sync_directory(&self.home)
    }
}

impl Drop for TableFolder {
    fn drop(&mut self) {
        let is_replaced = || latest_adopted(&self.home).is_ok_and(|it| it > Some(self.number));
        if !self.is_adopted.load(Ordering::Relaxed) || is_replaced() {
            fs::remove_dir_all(self.path()).ok();
        }
    }
}
