//! A node's tables, and which folder holds each.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use leaseflow_store::NodeConfig;
use leaseflow_store::parts::{
    Current, DiskPart, Fault, GenerationFolder, Group, Header, Layered, Settings, Suspects, Table,
    Volume, sync_directory,
};
use parking_lot::Mutex;

use super::compaction::{Compactions, Turn};
use super::paced_deletion::PacedDeletion;
use super::rocks::RocksTable;
use super::table_folder::{TableFolder, folder_numbers, has_rows, latest_adopted};
use super::tuning::Tuning;

type Opened = (Arc<Layered>, Arc<RocksTable>);

pub(crate) struct Tables {
    root: PathBuf,
    tuning: Tuning,
    paced_deletion: Mutex<PacedDeletion>,
    pub turn: Turn,
    pub generations: Arc<Settings>,
    block_cache_bytes: usize,
    suspects: Suspects,
}

impl Tables {
    pub(crate) fn open(data: &Path, node: &NodeConfig, suspects: Suspects) -> io::Result<Self> {
        Self::on(Volume::of(data.into(), node.reserve_mib).into(), data, node, suspects)
    }

    pub(super) fn on(
        volume: Arc<Volume>,
        data: &Path,
        node: &NodeConfig,
        suspects: Suspects,
    ) -> io::Result<Self> {
        let mut generations = Settings::new(node.buffer_bytes_max(), node.generations_bytes_max());
        generations.volume = volume;
        let root = data.join("tables");
        fs::create_dir_all(&root)?;
        Ok(Self {
            paced_deletion: PacedDeletion::of(root.clone()).into(),
            root,
            turn: Turn::default(),
            generations: generations.into(),
            block_cache_bytes: node.block_cache_bytes(),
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
    pub(crate) fn current(&self, group: Group, log: Header) -> io::Result<Arc<Layered>> {
        Ok(self.current_with_mutable_part(group, log)?.0)
    }

    /// Reads what `complaint` names.
    pub(crate) fn verify(&self, group: Group, log: Header, complaint: &str) -> io::Result<()> {
        let (table, mutable) = self.current_with_mutable_part(group, log)?;
        GenerationFolder::named_in(complaint)
            .map_or_else(|| mutable.verify(complaint), |it| table.verify(it))
    }

    pub(super) fn current_with_mutable_part(
        &self,
        group: Group,
        log: Header,
    ) -> io::Result<Opened> {
        let home = self.root.join(group.to_string());
        fs::create_dir_all(&home)?;
        sync_directory(&self.root)?;
        let table = match latest_adopted(&home)? {
            Some(current) => self.open_folder(group, current, false)?,
            // An empty table will do only if the log can fill it again.
            None if log.purged.is_some() || log.last.is_none() && has_rows(&home)? => {
                return Err(self.report_lost(group, &home));
            }
            None => self.open_next(group)?,
        };
        table.0.adopt()?;
        Ok(table)
    }

    pub(crate) fn stage(&self, group: Group) -> io::Result<Arc<Layered>> {
        let is_large = matches!(group, Group::Records(_));
        let room = self.generations.volume.admit_snapshot(is_large, Instant::now())?;
        let (table, _) = self.open_next(group)?;
        table.arrive_within(room);
        Ok(table)
    }

    fn open_next(&self, group: Group) -> io::Result<Opened> {
        let home = self.root.join(group.to_string());
        let next = folder_numbers(&home)?.into_iter().max().map_or(0, |latest| latest + 1);
        self.open_folder(group, next, true)
    }

    pub(crate) fn delete_others(&self, group: Group) -> io::Result<()> {
        let home = self.root.join(group.to_string());
        let Some(current) = latest_adopted(&home)? else { return Ok(()) };
        let mut others = folder_numbers(&home)?.into_iter().filter(|found| *found != current);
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
        // The row cache pays for the rest of the generations' filters and indexes.
        let paid_bytes = (self.generations.memory_bytes() / 3).min(self.block_cache_bytes / 8 * 7);
        self.tuning.cache.clone().set_capacity(self.block_cache_bytes - paid_bytes);
        let mut paced_deletion = self.paced_deletion.lock();
        paced_deletion.work();
        self.generations.volume.files_bytes.store(paced_deletion.held_bytes(), Ordering::Relaxed);
    }

    fn report_lost(&self, group: Group, home: &Path) -> io::Error {
        let reason = format!(
            "{} has lost its table, or the file named `adopted` in that table's folder, \
             which may be put back empty",
            home.display()
        );
        self.suspects.report(DiskPart::Table(group), Fault::Corrupt(reason))
    }

    fn open_folder(&self, group: Group, number: u64, new: bool) -> io::Result<Opened> {
        let home = self.root.join(group.to_string());
        let folder = TableFolder { group, home, number, is_adopted: (!new).into() };
        let files =
            Arc::new(GenerationFolder::within(&folder.path(), group, self.suspects.clone()));
        let (current, suspects) = (Current::default(), self.suspects.clone());
        let compactions = Compactions::taking(self.turn.clone(), current.clone());
        let volume = self.generations.volume.clone();
        let mutable =
            Arc::new(RocksTable::open(folder, new, &self.tuning, compactions, volume, suspects)?);
        let table = Layered::open(mutable.clone(), current, files, self.generations.clone())?;
        Ok((table.into(), mutable))
    }
}
