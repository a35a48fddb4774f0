//! One opening of a data folder: its logs and tables, until the first failure.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use futures::future::BoxFuture;
use itertools::Itertools;
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_store::NodeConfig;
use leaseflow_store::parts::{
    Disk, Entry, Fault, Group, Header, Identity, Index, LogWrite, PlacementMap, Stop, Suspects,
    Table, Tier, Volume,
};

use super::quarantine::{self, CONDEMNED};
use super::{identity, placement};
use crate::log::Logs;
use crate::table::tables::Tables;

pub(crate) struct OpenFolder {
    data: PathBuf,
    identity: Identity,
    /// As it was at the opening.
    placement: PlacementMap,
    /// The same.
    quarantine: Vec<PathBuf>,
    /// By tier.
    logs: [Logs; 2],
    tables: Tables,
    suspects: Suspects,
    condemned: OnceLock<String>,
}

impl OpenFolder {
    pub(super) fn open(data: &Path, config: &NodeConfig, suspects: &Suspects) -> io::Result<Self> {
        let open_logs = |tier| Logs::open(data, config, tier, suspects.clone());
        // First, so that an earlier program refuses the folder before it has anything new.
        let format = identity::write(data, config.identity(), ClusterVersion::BASE)?;
        let mut placement = placement::read(data)?;
        // A map that was lost, or not yet saved, would let the previous release in again.
        placement.raised_floor = placement.raised_floor.max(format);
        let logs = [open_logs(Tier::Journals)?, open_logs(Tier::Records)?];
        let tables = Tables::open(data, config, suspects.clone())?;
        let floor = identity::write(data, config.identity(), placement.version_floor())?;
        tables.generations.handle_version_floor(floor);
        Ok(Self {
            data: data.into(),
            identity: config.identity(),
            placement,
            quarantine: quarantine::unreplaced(&config.directory)?,
            logs,
            tables,
            suspects: suspects.clone(),
            condemned: OnceLock::new(),
        })
    }

    pub(super) fn logs_of(&self, group: Group) -> &Logs {
        &self.logs[group.tier() as usize]
    }

    pub(super) fn verify_log(&self, tier: Tier) -> io::Result<()> {
        self.logs[tier as usize].verify()
    }

    pub(super) fn verify_table(&self, group: Group, suspicion: &Fault) -> io::Result<()> {
        self.tables.verify(group, self.header(group)?, &suspicion.to_string())
    }

    pub(crate) fn volume(&self) -> Arc<Volume> {
        self.tables.generations.volume.clone()
    }

    /// Gives back the space of purged entries and deleted files. Call it now and then.
    pub(crate) fn reclaim(&self) -> io::Result<()> {
        self.logs.iter().try_for_each(Logs::reclaim)?;
        self.tables.reclaim();
        // Whoever found damage may have been serving a peer, which stops nothing.
        let suspicion = self.suspects.first().map(|(_, fault)| fault.to_string());
        let reason = self.condemned.get().cloned().or(suspicion);
        reason.map_or(Ok(()), |reason| Err(io::Error::other(reason)))
    }
}

impl Disk for OpenFolder {
    fn header(&self, group: Group) -> io::Result<Header> {
        self.logs_of(group).header(group)
    }

    fn log_index(&self, group: Group) -> io::Result<Index> {
        self.logs_of(group).index(group)
    }

    fn entries(&self, group: Group, indexes: Range<u64>, bytes: usize) -> io::Result<Vec<Entry>> {
        self.logs_of(group).entries(group, indexes, bytes)
    }

    fn commit<'a>(&'a self, writes: &'a [&LogWrite]) -> BoxFuture<'a, io::Result<()>> {
        assert!(writes.iter().map(|write| write.group.tier()).all_equal());
        Box::pin(async {
            writes.first().map_or(Ok(()), |it| self.logs_of(it.group).commit(writes))
        })
    }

    fn peek_row(&self, group: Group, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.tables.peek_row(group, key)
    }

    fn open_table(&self, group: Group) -> io::Result<Arc<dyn Table>> {
        Ok(self.tables.current(group, self.header(group)?)?)
    }

    fn delete_other_tables(&self, group: Group) -> io::Result<()> {
        self.tables.delete_others(group)
    }

    fn stage_table(&self, group: Group) -> io::Result<Arc<dyn Table>> {
        Ok(self.tables.stage(group)?)
    }

    fn erase(&self, group: Group) -> io::Result<()> {
        let header = Header { vote: None, ..self.header(group)? };
        self.logs_of(group).commit(&[&LogWrite {
            group,
            entries: Vec::new(),
            header,
            index: None,
        }])?;
        self.tables.erase(group)?;
        self.logs_of(group).erase(group)
    }

    fn stop(&self, group: Group) -> io::Result<Option<Stop>> {
        self.logs_of(group).stop(group)
    }

    fn save_stop(&self, group: Group, stop: Option<&Stop>) -> io::Result<()> {
        self.logs_of(group).save_stop(group, stop)
    }

    fn placement(&self) -> PlacementMap {
        self.placement.clone()
    }

    fn save_placement(&self, placement: &PlacementMap) -> io::Result<()> {
        identity::write(&self.data, self.identity, placement.version_floor())?;
        self.tables.generations.handle_version_floor(placement.version_floor());
        placement::write(&self.data, placement)
    }

    fn condemn(&self, reason: String) -> io::Error {
        // If the note cannot be written, the same will be found again.
        fs::write(self.data.join(CONDEMNED), self.condemned.get_or_init(|| reason.clone())).ok();
        io::Error::other(reason)
    }

    fn quarantine(&self) -> &[PathBuf] {
        &self.quarantine
    }
}
