//! Each group's table, as a RocksDB of its own with no write-ahead log.
//!
//! A snapshot is received into the next numbered folder, and counts from the
//! moment that a file named `adopted` is durable there. Every other folder of the
//! group is deleted, when its last reader lets go or at the next start.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::{io, iter};

use rocksdb::{
    DB, DBRawIterator, ErrorKind, IngestExternalFileOptions, Options, ReadOptions, ReadTier,
    WriteBatch, WriteOptions,
};

use super::reclaim::{Horizon, Reclaimer};
use super::shredder::Shredder;
use super::tuning::Tuning;
use super::{Damage, run, sync_directory};
use crate::changes::Change;
use crate::config::NodeConfig;
use crate::disk::{Cursor, Sorted, Table};
use crate::shape::Group;

const ADOPTED: &str = "adopted";
const NEXT_RUN: &str = "next-run";
/// Fewer changes than this gather in a memtable, rather than make a file of their own.
const RUN_ROWS_MIN: usize = 32 << 10;

pub(super) struct Tables {
    root: PathBuf,
    tuning: Tuning,
    shredder: Mutex<Shredder>,
    damage: Damage,
}

impl Tables {
    pub(super) fn open(data: &Path, node: &NodeConfig) -> io::Result<Self> {
        let root = data.join("tables");
        fs::create_dir_all(&root)?;
        Ok(Self {
            shredder: Shredder::of(root.clone()).into(),
            root,
            tuning: Tuning::new(node).map_err(io::Error::other)?,
            damage: Damage::in_folder(data),
        })
    }

    pub(super) fn current(&self, group: Group) -> io::Result<Arc<dyn Table>> {
        let home = self.root.join(group.to_string());
        fs::create_dir_all(&home)?;
        sync_directory(&self.root)?;
        let current = latest_adopted(&home)?;
        for stale in generations(&home)?.into_iter().filter(|found| Some(*found) != current) {
            fs::remove_dir_all(home.join(stale.to_string()))?;
        }
        let table = self.open_generation(home, current.unwrap_or(0), current.is_none())?;
        table.adopt()?;
        Ok(table)
    }

    pub(super) fn stage(&self, group: Group) -> io::Result<Arc<dyn Table>> {
        let home = self.root.join(group.to_string());
        let next = generations(&home)?.into_iter().max().map_or(0, |latest| latest + 1);
        self.open_generation(home, next, true)
    }

    pub(super) fn erase(&self, group: Group) -> io::Result<()> {
        let home = self.root.join(group.to_string());
        if home.exists() {
            fs::remove_dir_all(home)?;
        }
        sync_directory(&self.root)
    }

    pub(super) fn reclaim(&self) {
        self.shredder.lock().expect("no holder panics").work();
    }

    fn open_generation(&self, home: PathBuf, number: u64, new: bool) -> io::Result<Arc<dyn Table>> {
        let generation = Generation { home, number };
        let mut options = self.tuning.table.clone();
        options.create_if_missing(new);
        let horizon = Horizon::default();
        options.set_compaction_filter_factory(horizon.clone());
        let opened = DB::open(&options, generation.path());
        let database = Arc::new(opened.map_err(|error| explain(&self.damage, &error))?);
        let (reclaimer, damage) =
            (Reclaimer::start(database.clone(), horizon)?, self.damage.clone());
        let mut cache_only = ReadOptions::default();
        cache_only.set_read_tier(ReadTier::BlockCache);
        let run_options = self.tuning.run.clone();
        Ok(Arc::new(RocksTable {
            reclaimer,
            database,
            run_options,
            cache_only,
            generation,
            damage,
            may_owe_a_merge: true.into(),
        }))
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

/// Tells damage from trouble that passes, such as a full disk.
fn explain(damage: &Damage, error: &rocksdb::Error) -> io::Error {
    let missing =
        ["No such file", "does not exist"].iter().any(|sign| error.as_ref().contains(sign));
    if missing || error.kind() == ErrorKind::Corruption {
        damage.report(format!("a table is corrupt: {error}"))
    } else {
        io::Error::other(format!("cannot use a table: {error}"))
    }
}

/// A table's folder, which goes when it is dropped unless it is its group's own.
struct Generation {
    home: PathBuf,
    number: u64,
}

impl Generation {
    fn path(&self) -> PathBuf {
        self.home.join(self.number.to_string())
    }
}

impl Drop for Generation {
    fn drop(&mut self) {
        if latest_adopted(&self.home).is_ok_and(|latest| latest != Some(self.number)) {
            fs::remove_dir_all(self.path()).ok();
        }
    }
}

struct RocksTable {
    reclaimer: Reclaimer,
    /// Before `generation`, so that it is closed before its files are deleted.
    database: Arc<DB>,
    run_options: Options,
    cache_only: ReadOptions,
    generation: Generation,
    damage: Damage,
    /// The last run may have ended between dropping rows and freeing their space.
    may_owe_a_merge: AtomicBool,
}

impl RocksTable {
    fn insert(&self, changes: Sorted<'_, '_>) -> Result<(), rocksdb::Error> {
        let mut batch = WriteBatch::default();
        for (key, change) in changes {
            match change {
                Change::Put([]) => batch.delete(key),
                Change::Put(row) => batch.put(key, row),
                Change::Offer(row) => batch.merge(key, row),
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
        let path = self.generation.path().join(NEXT_RUN);
        run::write(&path, changes, &self.run_options)?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.check(self.database.ingest_external_file_opts(&options, vec![path]))
    }

    fn check<T>(&self, result: Result<T, rocksdb::Error>) -> io::Result<T> {
        result.map_err(|error| explain(&self.damage, &error))
    }
}

impl Table for RocksTable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.check(self.database.get(key))?.filter(|row| !row.is_empty()))
    }

    fn get_cached(&self, key: &[u8]) -> io::Result<Option<Option<Vec<u8>>>> {
        match self.database.get_opt(key, &self.cache_only) {
            Err(error) if error.kind() == ErrorKind::Incomplete => Ok(None),
            read => Ok(Some(self.check(read)?.filter(|row| !row.is_empty()))),
        }
    }

    fn cursor(self: Arc<Self>, from: &[u8]) -> Cursor {
        let rows = Rows::new(self, |table| {
            let mut options = ReadOptions::default();
            options.fill_cache(false);
            let mut rows = table.database.raw_iterator_opt(options);
            rows.seek(from);
            rows
        });
        Box::new(rows.filter(|row| !matches!(row, Ok((_, row)) if row.is_empty())))
    }

    fn write(&self, changes: Sorted<'_, '_>) -> io::Result<()> {
        let first: Vec<_> = (&mut *changes).take(RUN_ROWS_MIN).collect();
        let is_run = first.len() == RUN_ROWS_MIN;
        let changes = &mut first.into_iter().chain(changes);
        if is_run { self.ingest(changes) } else { self.check(self.insert(changes)) }
    }

    fn flush(&self) -> io::Result<()> {
        self.check(self.database.flush())
    }

    fn drop_ids(&self, before_ms: u64) -> io::Result<()> {
        self.reclaimer.drop_ids(before_ms);
        Ok(())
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
        let was_cut_short = self.may_owe_a_merge.swap(false, Ordering::Relaxed)
            && sizes.iter().any(|bytes| *bytes > 0);
        if was_cut_short || !deletions.is_empty() {
            self.check(self.database.write_without_wal(deletions))?;
            self.reclaimer.request_merge();
        }
        Ok(())
    }

    fn adopt(&self) -> io::Result<()> {
        self.flush()?;
        File::create(self.generation.path().join(ADOPTED))?.sync_all()?;
        sync_directory(&self.generation.path())?;
        sync_directory(&self.generation.home)
    }
}

self_cell::self_cell!(
    struct Rows {
        owner: Arc<RocksTable>,
        #[not_covariant]
        dependent: DBRawIterator,
    }
);

impl Iterator for Rows {
    type Item = io::Result<(Vec<u8>, Vec<u8>)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.with_dependent_mut(|table, rows| {
            let Some((key, value)) = rows.item() else {
                return table.check(rows.status()).err().map(Err);
            };
            let row = (key.to_vec(), value.to_vec());
            rows.next();
            Some(Ok(row))
        })
    }
}
