//! A node's tables, and which folder holds each.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::compaction::{Compactions, Turn};
use super::generation::{Generation, generations, has_rows, latest_adopted};
use super::paced_deletion::PacedDeletion;
use super::rocks::RocksTable;
use super::tuning::Tuning;
use crate::config::NodeConfig;
use crate::shape::Group;
use crate::storage::damage::{DiskPart, Fault, Suspects};
use crate::storage::durable::sync_directory;
use crate::storage::{Header, Table};

pub(crate) struct Tables {
    root: PathBuf,
    tuning: Tuning,
    paced_deletion: Mutex<PacedDeletion>,
    pub turn: Turn,
    suspects: Suspects,
}

impl Tables {
    pub(crate) fn open(data: &Path, node: &NodeConfig, suspects: Suspects) -> io::Result<Self> {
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

    pub(crate) fn peek_row(&self, group: Group, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let home = self.root.join(group.to_string());
        let current = if home.try_exists()? { latest_adopted(&home)? } else { None };
        let current = current.ok_or_else(|| self.report_lost(group, &home))?;
        let row = RocksTable::peek_row(&home.join(current.to_string()), key, &self.tuning);
        row.map_err(|fault| self.suspects.report(DiskPart::Table(group), fault))
    }

    /// `log` is the header of the group's log.
    pub(crate) fn current(&self, group: Group, log: Header) -> io::Result<Arc<RocksTable>> {
        let home = self.root.join(group.to_string());
        fs::create_dir_all(&home)?;
        sync_directory(&self.root)?;
        let table = match latest_adopted(&home)? {
            Some(current) => self.open_generation(group, current, false)?,
            // An empty table will do only if the log can fill it again.
            None if log.purged.is_some() || log.last.is_none() && has_rows(&home)? => {
                return Err(self.report_lost(group, &home));
            }
            None => self.stage(group)?,
        };
        table.adopt()?;
        Ok(table)
    }

    pub(crate) fn stage(&self, group: Group) -> io::Result<Arc<RocksTable>> {
        let home = self.root.join(group.to_string());
        let next = generations(&home)?.into_iter().max().map_or(0, |latest| latest + 1);
        self.open_generation(group, next, true)
    }

    pub(crate) fn delete_others(&self, group: Group) -> io::Result<()> {
        let home = self.root.join(group.to_string());
        let Some(current) = latest_adopted(&home)? else { return Ok(()) };
        let mut others = generations(&home)?.into_iter().filter(|found| *found != current);
        others.try_for_each(|other| fs::remove_dir_all(home.join(other.to_string())))
    }

    pub(crate) fn erase(&self, group: Group) -> io::Result<()> {
        let home = self.root.join(group.to_string());
        if home.try_exists()? {
            fs::remove_dir_all(home)?;
        }
        sync_directory(&self.root)
    }

    pub(crate) fn reclaim(&self) {
        self.paced_deletion.lock().work();
    }

    fn report_lost(&self, group: Group, home: &Path) -> io::Error {
        let reason = format!(
            "{} has lost its table, or the file named `adopted` in that table's folder, \
             which may be put back empty",
            home.display()
        );
        self.suspects.report(DiskPart::Table(group), Fault::Corrupt(reason))
    }

    fn open_generation(&self, group: Group, number: u64, new: bool) -> io::Result<Arc<RocksTable>> {
        let home = self.root.join(group.to_string());
        let generation = Generation { group, home, number, is_adopted: (!new).into() };
        let (compactions, suspects) =
            (Compactions::taking(self.turn.clone()), self.suspects.clone());
        Ok(Arc::new(RocksTable::open(generation, new, &self.tuning, compactions, suspects)?))
    }
}
