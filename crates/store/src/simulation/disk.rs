//! A disk in memory, whose syncs take time and whose unsynced writes a crash drops.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use itertools::Itertools;
use leaseflow_protocol::compat::split_stamp;
use leaseflow_protocol::version::ClusterVersion;
use openraft::LogIdOptionExt;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::consensus::{Entry, Leadership, version_of};
use crate::control::placement::PlacementMap;
use crate::raft::log::index::Index;
use crate::rollback::creation::Creation;
use crate::rollback::notes::Notes;
use crate::shape::{Group, Identity};
use crate::storage::table::generations::memory::{Contents, MemoryFiles, tiny_settings};
use crate::storage::table::generations::{Current, Layered, Settings};
use crate::storage::{
    Cursor, Disk, Header, Holders, LogWrite, Marker, Marks, Sorted, Stop, Table, Visit,
};

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// What survives a crash. A clone is a backup.
#[derive(Clone, Default)]
pub(super) struct Durable {
    logs: BTreeMap<Group, (Header, BTreeMap<u64, Entry>)>,
    indexes: BTreeMap<Group, Index>,
    tables: BTreeMap<Group, Rows>,
    pub generations: BTreeMap<Group, Contents>,
    stops: BTreeMap<Group, Option<Stop>>,
    pub placement: PlacementMap,
}

impl Durable {
    /// A founder's disk as it is created. Any other node's is empty.
    pub(super) fn created(node: Identity, nonce: u64) -> Self {
        let mut disk = Self::default();
        if node.index < node.shape.nodes {
            disk.placement.creation = Creation::of_founder(node, nonce);
            disk.placement.founded_at = Some(ClusterVersion::NEWEST);
        }
        disk.apply(&LogWrite::founding(node));
        disk
    }

    /// The latest that any of its entries or saved states names.
    pub(super) fn latest_version(&self) -> ClusterVersion {
        let logged = version_of(self.logs.values().flat_map(|(_, entries)| entries.values()));
        let rows = self.tables.values().flat_map(Rows::values);
        rows.filter_map(|row| Some(split_stamp(row)?.0)).fold(logged, Ord::max)
    }

    pub(super) fn entries_of(&self, group: Group) -> impl Iterator<Item = &Entry> {
        self.logs.get(&group).into_iter().flat_map(|(_, entries)| entries.values())
    }

    pub(super) fn has_a_log(&self) -> bool {
        !self.logs.is_empty()
    }

    pub(super) fn log(&self, group: Group) -> (Header, impl DoubleEndedIterator<Item = &Entry>) {
        let log = self.logs.get(&group);
        let entries = log.into_iter().flat_map(|(_, entries)| entries.values());
        (log.map(|(header, _)| *header).unwrap_or_default(), entries)
    }

    /// The leader that wrote the last entry of each group's log.
    pub(super) fn last_leaders(&self) -> impl Iterator<Item = (Group, Leadership)> {
        self.logs.iter().filter_map(|(group, (header, _))| Some((*group, header.last?.leader_id)))
    }

    pub(super) fn apply<'a>(&mut self, writes: impl IntoIterator<Item = &'a LogWrite>) {
        for write in writes {
            let (header, entries) = self.logs.entry(write.group).or_default();
            *header = write.header;
            self.indexes.extend(write.index.clone().map(|index| (write.group, index)));
            entries.extend(write.entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
            entries.split_off(&header.last.next_index());
            *entries = entries.split_off(&header.purged.next_index());
        }
    }
}

pub(super) struct State {
    pub durable: Durable,
    pub marks: Marks,
    holders: Holders,
    pub notes: Notes,
    pub sync_ms_max: u64,
    /// What each entry adds to a sync.
    pub entry_ms: u64,
    /// Makes every write fail.
    pub full: bool,
    /// Makes every snapshot that it is sent fail at the end.
    pub has_no_room_for_snapshots: bool,
    pub condemned: Option<String>,
    /// How many times entries have been read.
    pub log_reads: u64,
    /// The count that a table was last given, with leave to drop its obsolete rows.
    pub compactions_asked: u64,
    /// Which table is each group's own, by the order in which they were made.
    adopted: BTreeMap<Group, u64>,
    tables_made: u64,
    table_settings: Vec<Weak<Settings>>,
    random: SmallRng,
}

/// One machine's disk, and its marker.
#[derive(Clone)]
pub(crate) struct SimulatedDisk(Arc<Mutex<State>>);

impl SimulatedDisk {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            durable: Durable::default(),
            marks: Marks::new(),
            holders: Holders::new(),
            notes: Notes::default(),
            sync_ms_max: 4,
            entry_ms: 0,
            full: false,
            has_no_room_for_snapshots: false,
            condemned: None,
            log_reads: 0,
            compactions_asked: 0,
            adopted: BTreeMap::new(),
            tables_made: 0,
            table_settings: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
        })))
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    fn writable(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.state();
        if state.full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(state) }
    }

    async fn take_time(&self, entries: usize) {
        let ms = {
            let state = &mut *self.state();
            state.random.random_range(1..=state.sync_ms_max) + state.entry_ms * entries as u64
        };
        tokio::time::sleep(Duration::from_millis(ms)).await;
    }

    fn table(&self, group: Group, rows: Rows, files: Contents) -> io::Result<Arc<dyn Table>> {
        let (settings, files) = (Arc::new(tiny_settings()), MemoryFiles::holding(files));
        let mutable = {
            let mut state = self.state();
            settings.handle_version_floor(state.durable.placement.version_floor());
            state.table_settings.push(Arc::downgrade(&settings));
            state.tables_made += 1;
            let (disk, number, generations) = (self.clone(), state.tables_made, Current::default());
            SimulatedTable {
                disk,
                group,
                number,
                rows: rows.into(),
                generations,
                files: files.clone(),
            }
        };
        let current = mutable.generations.clone();
        Ok(Arc::new(Layered::open(Arc::new(mutable), current, Arc::new(files), settings)?))
    }
}

impl Disk for SimulatedDisk {
    fn header(&self, group: Group) -> io::Result<Header> {
        Ok(self.state().durable.logs.get(&group).map(|(header, _)| *header).unwrap_or_default())
    }

    /// Checks it against the entries, at every start of every seed.
    fn log_index(&self, group: Group) -> io::Result<Index> {
        let durable = &self.state().durable;
        let index = durable.indexes.get(&group).cloned().unwrap_or_default();
        let entries = durable.logs.get(&group).into_iter().flat_map(|(_, log)| log.values());
        let ids = entries.map(|entry| entry.log_id).rev();
        let mut ends: Vec<_> = ids.dedup_by(|one, next| one.leader_id == next.leader_id).collect();
        ends.reverse();
        assert_eq!(ends.last().map_or(Vec::new(), |last| index.leaders_ends(*last)), ends);
        Ok(index)
    }

    fn entries(&self, group: Group, indexes: Range<u64>, _: usize) -> io::Result<Vec<Entry>> {
        let mut state = self.state();
        state.log_reads += 1;
        Ok(indexes.take(7).map(|index| state.durable.logs[&group].1[&index].clone()).collect())
    }

    fn commit<'a>(&'a self, writes: &'a [&LogWrite]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move {
            // A crash may come before the writes are durable, or before anyone is told.
            self.take_time(writes.iter().map(|write| write.entries.len()).sum()).await;
            self.writable()?.durable.apply(writes.iter().copied());
            self.take_time(0).await;
            Ok(())
        })
    }

    fn peek_row(&self, group: Group, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.state().durable.tables.get(&group).and_then(|rows| rows.get(key).cloned()))
    }

    fn open_table(&self, group: Group) -> io::Result<Arc<dyn Table>> {
        let rows = self.state().durable.tables.get(&group).cloned().unwrap_or_default();
        let files = self.state().durable.generations.get(&group).cloned().unwrap_or_default();
        let table = self.table(group, rows, files)?;
        table.adopt()?;
        Ok(table)
    }

    fn delete_other_tables(&self, _: Group) -> io::Result<()> {
        Ok(())
    }

    fn stage_table(&self, group: Group) -> io::Result<Arc<dyn Table>> {
        self.table(group, Rows::new(), Contents::new())
    }

    fn erase(&self, group: Group) -> io::Result<()> {
        let mut state = self.writable()?;
        state.durable.tables.remove(&group);
        state.durable.generations.remove(&group);
        state.durable.logs.remove(&group);
        state.durable.indexes.remove(&group);
        state.durable.stops.remove(&group);
        Ok(())
    }

    fn stop(&self, group: Group) -> io::Result<Option<Stop>> {
        Ok(self.state().durable.stops.get(&group).cloned().flatten())
    }

    fn save_stop(&self, group: Group, stop: Option<&Stop>) -> io::Result<()> {
        self.writable()?.durable.stops.insert(group, stop.cloned());
        Ok(())
    }

    fn placement(&self) -> PlacementMap {
        self.state().durable.placement.clone()
    }

    fn save_placement(&self, placement: &PlacementMap) -> io::Result<()> {
        let mut state = self.writable()?;
        state.durable.placement = placement.clone();
        let open = state.table_settings.iter().filter_map(Weak::upgrade);
        open.for_each(|settings| settings.handle_version_floor(placement.version_floor()));
        Ok(())
    }

    fn condemn(&self, reason: String) -> io::Error {
        self.state().condemned = Some(reason.clone());
        io::Error::other(reason)
    }

    fn quarantine(&self) -> &[PathBuf] {
        &[]
    }
}

impl Marker for SimulatedDisk {
    fn holders(&self) -> Holders {
        self.state().holders.clone()
    }

    fn write_holders(&self, holders: &Holders) -> io::Result<()> {
        self.state().holders = holders.clone();
        Ok(())
    }

    fn notes(&self) -> Notes {
        self.state().notes.clone()
    }

    fn write_notes(&self, notes: &Notes) -> io::Result<()> {
        self.state().notes = notes.clone();
        Ok(())
    }

    fn read(&self) -> Marks {
        self.state().marks.clone()
    }

    fn write(&self, marks: &Marks) -> io::Result<()> {
        self.state().marks = marks.clone();
        Ok(())
    }
}

/// The mutable part of one. Its generations are the real ones, in memory.
struct SimulatedTable {
    disk: SimulatedDisk,
    group: Group,
    number: u64,
    rows: Mutex<Rows>,
    generations: Current,
    files: MemoryFiles,
}

impl Table for SimulatedTable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows.lock().unwrap().get(key).cloned())
    }

    fn get_many(&self, keys: &[&[u8]]) -> io::Result<Vec<Option<Vec<u8>>>> {
        keys.iter().map(|key| self.get(key)).collect()
    }

    fn for_each(&self, keys: Range<Vec<u8>>, visit: Visit<'_>) -> io::Result<()> {
        self.rows.lock().unwrap().range(keys).all(|(key, row)| visit(key, row));
        Ok(())
    }

    fn cursor(self: Arc<Self>, from: &[u8]) -> Cursor {
        Box::new(self.rows.lock().unwrap().clone().split_off(from).into_iter().map(Ok))
    }

    fn cursor_back(self: Arc<Self>, end: &[u8]) -> Cursor {
        let mut rows = self.rows.lock().unwrap().clone();
        rows.split_off(end);
        Box::new(rows.into_iter().rev().map(Ok))
    }

    fn write(&self, changes: Sorted<'_, '_>) -> io::Result<()> {
        for (key, change) in changes {
            let mut rows = self.rows.lock().unwrap();
            let stored = rows.remove(key).unwrap_or_default();
            let row = change.made_to(&stored);
            rows.extend((!row.is_empty()).then(|| (key.to_vec(), row.to_vec())));
        }
        // RocksDB also flushes when it sees fit, which can put a table ahead of its log.
        let flushes = self.disk.state().random.random_ratio(1, 16);
        if flushes { self.flush() } else { Ok(()) }
    }

    fn flush(&self) -> io::Result<()> {
        let mut state = self.disk.writable()?;
        if state.adopted.get(&self.group) == Some(&self.number) {
            state.durable.tables.insert(self.group, self.rows.lock().unwrap().clone());
            state.durable.generations.insert(self.group, self.files.contents());
        } else if state.has_no_room_for_snapshots {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn drop_obsolete(&self, records: leaseflow_machines::Records, compactions: u64) {
        self.disk.state().compactions_asked = compactions;
        self.rows.lock().unwrap().retain(|key, row| !self.generations.lets_go(key, row, &records));
    }

    fn row_count_estimate(&self) -> u64 {
        self.rows.lock().unwrap().len() as u64
    }

    fn size_bytes(&self) -> u64 {
        self.rows.lock().unwrap().iter().map(|(key, row)| (key.len() + row.len()) as u64).sum()
    }

    fn drop_ranges(&self, ranges: &[Range<Vec<u8>>]) -> io::Result<()> {
        self.rows.lock().unwrap().retain(|key, _| !ranges.iter().any(|keys| keys.contains(key)));
        self.flush()
    }

    fn adopt(&self) -> io::Result<()> {
        self.disk.writable()?.adopted.insert(self.group, self.number);
        self.flush()
    }
}
