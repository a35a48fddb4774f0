//! One group's table, as a RocksDB of its own with no write-ahead log.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, iter};

use leaseflow_machines::Records;
use leaseflow_store::parts::{
    Change, Cursor, DiskPart, Fault, SmallSteps, Sorted, Suspects, Table, Visit, Volume,
    names_a_shortage,
};
use rocksdb::properties::{ESTIMATE_NUM_KEYS, NUM_RUNNING_COMPACTIONS, num_files_at_level};
use rocksdb::{
    DB, DBRawIterator, DEFAULT_COLUMN_FAMILY_NAME, ErrorKind, IngestExternalFileOptions, Options,
    ReadOptions, WriteBatch, WriteOptions,
};

use super::compaction::Compactions;
use super::reclaim::Reclaimer;
use super::sst;
use super::table_folder::TableFolder;
use super::tuning::{COMPACTED_SORTED_RUNS_MIN, Tuning};

const NEXT_SST: &str = "next-run";
/// Fewer changes than this gather in a memtable, rather than make a file of their own.
const SST_ROWS_MIN: usize = 4 << 10;
/// Unless they are this large. On its way there, a backlog of journals would be copied several times.
const SST_BYTES_MIN: usize = 8 << 20;
/// With any limit, RocksDB opens only the files that it needs.
const PEEK_FILES_MAX: i32 = 20;

pub(crate) struct RocksTable {
    reclaimer: Reclaimer,
    /// Before `folder`, so that it is closed before its files are deleted.
    database: Arc<DB>,
    sst_options: Options,
    folder: TableFolder,
    suspects: Suspects,
    /// The last boot may have ended between dropping rows and freeing their space.
    may_owe_a_compaction: AtomicBool,
    volume: Arc<Volume>,
    /// A compaction cannot be called off, so RocksDB may begin one only while any would fit.
    compacts_by_itself: AtomicBool,
}

impl RocksTable {
    pub(super) fn open(
        folder: TableFolder,
        is_new: bool,
        tuning: &Tuning,
        compactions: Compactions,
        volume: Arc<Volume>,
        suspects: Suspects,
    ) -> io::Result<Self> {
        let mut options = tuning.table.clone();
        options.create_if_missing(is_new);
        let has_room = volume.fits(folder.sorted_runs_bytes());
        options.set_disable_auto_compactions(!has_room);
        options.set_compaction_filter_factory(compactions.clone());
        // Its one family is named only because reading many rows at once needs a handle.
        let family = [(DEFAULT_COLUMN_FAMILY_NAME, options.clone())];
        let opened = DB::open_cf_with_opts(&options, folder.path(), family);
        let place = DiskPart::Table(folder.group);
        let database = Arc::new(opened.map_err(|error| suspects.report(place, fault_of(&error)))?);
        Ok(Self {
            reclaimer: Reclaimer::start(database.clone(), compactions, volume.clone()),
            database,
            sst_options: tuning.sst.clone(),
            folder,
            suspects,
            may_owe_a_compaction: true.into(),
            volume,
            compacts_by_itself: has_room.into(),
        })
    }

    /// RocksDB takes a manifest that is cut short, or has a wrong length in it, for that of an
    /// older table. If it may write, it then deletes every later file.
    pub(super) fn peek_row(
        path: &Path,
        key: &[u8],
        tuning: &Tuning,
    ) -> Result<Option<Vec<u8>>, Fault> {
        let mut options = tuning.table.clone();
        options.set_max_open_files(PEEK_FILES_MAX);
        let row = DB::open_for_read_only(&options, path, false).and_then(|table| table.get(key));
        row.map_err(|error| fault_of(&error))
    }

    /// Reads the files that `complaint` names, and their rows. If it names none, reads all.
    pub(crate) fn verify(&self, complaint: &str) -> io::Result<()> {
        let mut files = self.check(self.database.live_files())?;
        if complaint.contains(".sst") {
            files.retain(|file| complaint.contains(&file.name));
        }
        for file in &files {
            let path = self.folder.path().join(file.name.trim_start_matches('/'));
            match File::open(&path).and_then(|mut file| io::copy(&mut file, &mut io::sink())) {
                // A compaction has read it since, and RocksDB's own reads find one that is lost.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                read => read.map(drop).map_err(|error| Fault::of_read(path.display(), &error))?,
            }
        }
        let first = files.iter().filter_map(|file| file.start_key.as_deref()).min();
        let last = files.iter().filter_map(|file| file.end_key.as_deref()).max();
        let mut rows = self.database.raw_iterator();
        rows.seek(first.unwrap_or_default());
        while rows.valid() && rows.key() <= last {
            rows.next();
        }
        self.check(rows.status())
    }

    #[cfg(test)]
    pub(super) fn memtable_rows(&self) -> u64 {
        use rocksdb::properties::{NUM_ENTRIES_ACTIVE_MEM_TABLE, NUM_ENTRIES_IMM_MEM_TABLES};
        let count = |name| self.database.property_int_value(name).unwrap().unwrap();
        count(NUM_ENTRIES_ACTIVE_MEM_TABLE) + count(NUM_ENTRIES_IMM_MEM_TABLES)
    }

    fn insert(&self, changes: Sorted<'_, '_>) -> Result<(), rocksdb::Error> {
        let mut batch = WriteBatch::default();
        for (key, change) in changes {
            match change {
                Change::Put([]) => batch.delete(key),
                Change::Put(row) => batch.put(key, row),
                Change::Merge(row) => batch.merge(key, row),
            }
        }
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        self.database.write_opt(batch, &options)
    }

    /// Makes the file that a flush would, without the two copies on the way to it.
    fn ingest(&self, changes: Sorted<'_, '_>) -> io::Result<()> {
        // Only an insert waits while compaction is too far behind.
        self.check(self.insert(&mut iter::empty()))?;
        let path = self.folder.path().join(NEXT_SST);
        sst::write(&path, changes, &self.sst_options)?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.check(self.database.ingest_external_file_opts(&options, vec![path]))
    }

    fn rows(
        self: Arc<Self>,
        mut options: ReadOptions,
        seek: impl FnOnce(&mut DBRawIterator<'_>),
        step: fn(&mut DBRawIterator<'_>),
    ) -> Cursor {
        options.fill_cache(false);
        let mut rows = Rows::new(self, |table| table.database.raw_iterator_opt(options));
        rows.with_dependent_mut(|_, rows| seek(rows));
        let rows = iter::from_fn(move || rows.read(step));
        Box::new(rows.filter(|row| !matches!(row, Ok((_, row)) if row.is_empty())))
    }

    fn check<T>(&self, result: Result<T, rocksdb::Error>) -> io::Result<T> {
        let place = DiskPart::Table(self.folder.group);
        result.map_err(|error| self.suspects.report(place, fault_of(&error)))
    }
}

impl Table for RocksTable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.check(self.database.get(key))?.filter(|row| !row.is_empty()))
    }

    fn get_many(&self, keys: &[&[u8]]) -> io::Result<Vec<Option<Vec<u8>>>> {
        let family = self.database.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).expect("it was opened");
        let rows = self.database.batched_multi_get_cf(family, keys, false).into_iter();
        rows.map(|row| Ok(self.check(row)?.map(|row| row.to_vec()).filter(|row| !row.is_empty())))
            .collect()
    }

    fn for_each(&self, keys: Range<Vec<u8>>, visit: Visit<'_>) -> io::Result<()> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        options.set_iterate_upper_bound(keys.end);
        let mut rows = self.database.raw_iterator_opt(options);
        rows.seek(keys.start);
        let mut steps = SmallSteps::default();
        while let Some((key, row)) = rows.item() {
            steps.give_way();
            if !row.is_empty() && !visit(key, row) {
                break;
            }
            rows.next();
        }
        self.check(rows.status())
    }

    fn cursor(self: Arc<Self>, from: &[u8]) -> Cursor {
        self.rows(ReadOptions::default(), |rows| rows.seek(from), |rows| rows.next())
    }

    fn cursor_back(self: Arc<Self>, end: &[u8]) -> Cursor {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(end);
        self.rows(options, |rows| rows.seek_to_last(), |rows| rows.prev())
    }

    fn write(&self, changes: Sorted<'_, '_>) -> io::Result<()> {
        let first: Vec<_> = (&mut *changes).take(SST_ROWS_MIN).collect();
        let bytes = first.iter().map(|(_, change)| match change {
            Change::Put(row) => row.len(),
            Change::Merge(row) => row.len(),
        });
        let is_sst = first.len() == SST_ROWS_MIN || bytes.sum::<usize>() >= SST_BYTES_MIN;
        let changes = &mut first.into_iter().chain(changes);
        if is_sst { self.ingest(changes) } else { self.check(self.insert(changes)) }
    }

    fn flush(&self) -> io::Result<()> {
        self.check(self.database.flush())
    }

    fn drop_obsolete(&self, records: Records, compactions: u64) {
        self.reclaimer.drop_obsolete(records, compactions);
    }

    fn reclaimed(&self) -> Option<Records> {
        self.reclaimer.reclaimed()
    }

    fn is_compaction_behind(&self) -> bool {
        let runs = self.database.property_int_value(num_files_at_level(0));
        let running = self.database.property_int_value(NUM_RUNNING_COMPACTIONS);
        runs.is_ok_and(|runs| runs > Some(COMPACTED_SORTED_RUNS_MIN as u64))
            && running.is_ok_and(|count| count > Some(0))
    }

    fn stop_compacting(&self) {
        self.reclaimer.stop_compacting();
    }

    fn row_count_estimate(&self) -> u64 {
        self.database.property_int_value(ESTIMATE_NUM_KEYS).ok().flatten().unwrap_or(0)
    }

    fn size_bytes(&self) -> u64 {
        let size = self.database.property_int_value(rocksdb::properties::LIVE_SST_FILES_SIZE);
        size.ok().flatten().unwrap_or(0)
    }

    fn keep_room(&self, buffered_bytes: u64) {
        let has_room = self.volume.fits(self.size_bytes() + buffered_bytes);
        let option = [("disable_auto_compactions", if has_room { "false" } else { "true" })];
        if has_room != self.compacts_by_itself.load(Ordering::Relaxed)
            && self.database.set_options(&option).is_ok()
        {
            self.compacts_by_itself.store(has_room, Ordering::Relaxed);
        }
    }

    fn rows_left_by_compaction(&self) -> Option<u64> {
        self.reclaimer.rows_left()
    }

    fn drop_ranges(&self, ranges: &[Range<Vec<u8>>]) -> io::Result<()> {
        let (mut rows, mut deletions) = (self.database.raw_iterator(), WriteBatch::default());
        for keys in ranges {
            rows.seek(&keys.start);
            self.check(rows.status())?;
            if rows.key().is_some_and(|key| key < keys.end.as_slice()) {
                deletions.delete_range(&keys.start, &keys.end);
            }
        }
        let ranges = ranges.iter().map(|keys| rocksdb::Range::new(&keys.start, &keys.end));
        let sizes = self.database.get_approximate_sizes(&ranges.collect::<Vec<_>>());
        let was_cut_short = self.may_owe_a_compaction.swap(false, Ordering::Relaxed)
            && sizes.iter().any(|bytes| *bytes > 0);
        if was_cut_short || !deletions.is_empty() {
            self.check(self.database.write_without_wal(deletions))?;
            self.reclaimer.request_compaction();
        }
        Ok(())
    }

    fn adopt(&self) -> io::Result<()> {
        self.flush()?;
        self.folder.adopt()
    }
}

/// RocksDB has only words for a file that is missing, or that is open and cannot be read.
fn fault_of(error: &rocksdb::Error) -> Fault {
    let says = |signs: &[&str]| signs.iter().any(|sign| error.as_ref().contains(sign));
    let is_corrupt = says(&["No such file", "does not exist"])
        || error.kind() == ErrorKind::Corruption && !says(&["IO error"]);
    let is_shortage = names_a_shortage(error.as_ref());
    if !is_shortage && says(&["While pread", "While reading"]) {
        Fault::Unreadable(format!("cannot read a table: {error}"))
    } else if !is_shortage && is_corrupt {
        Fault::Corrupt(format!("a table is corrupt: {error}"))
    } else {
        Fault::Passing(format!("cannot use a table: {error}"))
    }
}

self_cell::self_cell!(
    struct Rows {
        owner: Arc<RocksTable>,
        #[not_covariant]
        dependent: DBRawIterator,
    }
);

impl Rows {
    fn read(&mut self, step: fn(&mut DBRawIterator<'_>)) -> Option<io::Result<(Vec<u8>, Vec<u8>)>> {
        self.with_dependent_mut(|table, rows| {
            let Some((key, value)) = rows.item() else {
                return table.check(rows.status()).err().map(Err);
            };
            let row = (key.to_vec(), value.to_vec());
            step(rows);
            Some(Ok(row))
        })
    }
}
