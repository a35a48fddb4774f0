//! A node's tables, and which folder holds each.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::damage::Suspects;
use super::generation::{Generation, generations, latest_adopted};
use super::merge::{Merges, Turn};
use super::paced_deletion::PacedDeletion;
use super::sync_directory;
use super::table::RocksTable;
use super::tuning::Tuning;
use crate::config::NodeConfig;
use crate::shape::Group;
use crate::storage::Table;

pub(super) struct Tables {
    root: PathBuf,
    tuning: Tuning,
    paced_deletion: Mutex<PacedDeletion>,
    pub turn: Turn,
    suspects: Suspects,
}

impl Tables {
    pub(super) fn open(data: &Path, node: &NodeConfig, suspects: Suspects) -> io::Result<Self> {
        let root = data.join("tables");
        fs::create_dir_all(&root)?;
        Ok(Self {
            paced_deletion: PacedDeletion::of(root.clone()).into(),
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
        self.paced_deletion.lock().work();
    }

    fn open_generation(&self, group: Group, number: u64, new: bool) -> io::Result<Arc<RocksTable>> {
        let generation = Generation { group, home: self.root.join(group.to_string()), number };
        let (merges, suspects) = (Merges::taking(self.turn.clone()), self.suspects.clone());
        Ok(Arc::new(RocksTable::open(generation, new, &self.tuning, merges, suspects)?))
    }
}
