//! A node's tables, and which folder holds each.
//!
//! A snapshot is received into the next numbered folder, and counts from the
//! moment that a file named `adopted` is durable there. Every other folder of the
//! group is deleted, when its last reader lets go or at the next start.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use super::damage::Suspects;
use super::merge::{Merges, Turn};
use super::shredder::Shredder;
use super::sync_directory;
use super::table::RocksTable;
use super::tuning::Tuning;
use crate::config::NodeConfig;
use crate::disk::Table;
use crate::shape::Group;

const ADOPTED: &str = "adopted";

pub(super) struct Tables {
    root: PathBuf,
    tuning: Tuning,
    shredder: Mutex<Shredder>,
    pub turn: Turn,
    suspects: Suspects,
}

impl Tables {
    pub(super) fn open(data: &Path, node: &NodeConfig, suspects: Suspects) -> io::Result<Self> {
        let root = data.join("tables");
        fs::create_dir_all(&root)?;
        Ok(Self {
            shredder: Shredder::of(root.clone()).into(),
            root,
            turn: Turn::default(),
            tuning: Tuning::new(node).map_err(io::Error::other)?,
            suspects,
        })
    }

    pub(super) fn current(&self, group: Group) -> io::Result<Arc<RocksTable>> {
        let home = self.root.join(group.to_string());
        fs::create_dir_all(&home)?;
        sync_directory(&self.root)?;
        let current = latest_adopted(&home)?;
        for stale in generations(&home)?.into_iter().filter(|found| Some(*found) != current) {
            fs::remove_dir_all(home.join(stale.to_string()))?;
        }
        let table = self.open_generation(group, current.unwrap_or(0), current.is_none())?;
        table.adopt()?;
        Ok(table)
    }

    pub(super) fn stage(&self, group: Group) -> io::Result<Arc<dyn Table>> {
        let home = self.root.join(group.to_string());
        let next = generations(&home)?.into_iter().max().map_or(0, |latest| latest + 1);
        Ok(self.open_generation(group, next, true)?)
    }

    pub(super) fn erase(&self, group: Group) -> io::Result<()> {
        let home = self.root.join(group.to_string());
        if home.try_exists()? {
            fs::remove_dir_all(home)?;
        }
        sync_directory(&self.root)
    }

    pub(super) fn reclaim(&self) {
        self.shredder.lock().expect("no holder panics").work();
    }

    fn open_generation(&self, group: Group, number: u64, new: bool) -> io::Result<Arc<RocksTable>> {
        let generation = Generation { group, home: self.root.join(group.to_string()), number };
        let (merges, suspects) = (Merges::taking(self.turn.clone()), self.suspects.clone());
        Ok(Arc::new(RocksTable::open(generation, new, &self.tuning, merges, suspects)?))
    }
}

fn generations(home: &Path) -> io::Result<Vec<u64>> {
    let names = fs::read_dir(home)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
}

fn latest_adopted(home: &Path) -> io::Result<Option<u64>> {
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
    home: PathBuf,
    number: u64,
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
