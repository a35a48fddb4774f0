//! A table with generations answers as a map does, through any chore, crash or transfer.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use leaseflow_machines::Records;
use leaseflow_protocol::expiry::with_deadline;
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{FencingToken, Key, Record, Version};
use parking_lot::Mutex;
use rand::Rng;

use super::files::Files;
use super::memory::{Contents, MemoryFiles, tiny_settings};
use super::traffic::{Rows, Traffic};
use super::{Current, Layered, Settings};
use crate::storage::table::changes::{Change, encode_operand};
use crate::storage::table::rows::{record_of, row_key, row_key_in, rows_of_slots};
use crate::storage::{Cursor, Sorted, Table, Visit};

type Hook = Mutex<Option<Box<dyn FnOnce() + Send>>>;

#[derive(Default)]
pub(super) struct Mutable {
    pub rows: Mutex<Rows>,
    /// As of the last flush, and of each write since.
    unflushed: Mutex<Vec<Rows>>,
    current: Current,
    pub files: MemoryFiles,
    /// All that a crash might have left so far.
    images: Mutex<Vec<(Rows, Contents)>>,
    compactions: Mutex<u64>,
    before_read: Hook,
    after_read: Hook,
    after_write: Hook,
}

fn run(hook: &Hook) {
    let work = hook.lock().take();
    work.into_iter().for_each(|work| work());
}

impl Mutable {
    fn read(&self) -> Rows {
        run(&self.before_read);
        let rows = self.rows.lock().clone();
        run(&self.after_read);
        rows
    }

    fn take_images(&self) {
        let images =
            self.unflushed.lock().clone().into_iter().map(|it| (it, self.files.contents()));
        self.images.lock().extend(images);
    }
}

impl Table for Mutable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows.lock().get(key).cloned())
    }

    fn get_many(&self, keys: &[&[u8]]) -> io::Result<Vec<Option<Vec<u8>>>> {
        let rows = self.read();
        Ok(keys.iter().map(|key| rows.get(*key).cloned()).collect())
    }

    fn for_each(&self, keys: Range<Vec<u8>>, visit: Visit<'_>) -> io::Result<()> {
        self.rows.lock().range(keys).all(|(key, row)| visit(key, row));
        Ok(())
    }

    fn cursor(self: Arc<Self>, from: &[u8]) -> Cursor {
        Box::new(self.read().split_off(from).into_iter().map(Ok))
    }

    fn cursor_back(self: Arc<Self>, end: &[u8]) -> Cursor {
        let mut rows = self.read();
        rows.split_off(end);
        Box::new(rows.into_iter().rev().map(Ok))
    }

    fn write(&self, changes: Sorted<'_, '_>) -> io::Result<()> {
        let (changes, mut rows) = (Vec::from_iter(changes), self.rows.lock());
        assert!(changes.is_sorted_by(|one, next| one.0 < next.0));
        for (key, change) in changes {
            let row = change.made_to(&rows.remove(key).unwrap_or_default()).to_vec();
            rows.extend((!row.is_empty()).then(|| (key.to_vec(), row)));
        }
        self.unflushed.lock().push(rows.clone());
        drop(rows);
        self.take_images();
        run(&self.after_write);
        Ok(())
    }

    fn flush(&self) -> io::Result<()> {
        self.take_images();
        *self.unflushed.lock() = vec![self.rows.lock().clone()];
        Ok(())
    }

    /// As a compaction does, it changes what has been flushed, and flushes nothing more.
    fn drop_obsolete(&self, records: Records, compactions: u64) {
        if std::mem::replace(&mut *self.compactions.lock(), compactions) == compactions {
            return;
        }
        let (mut rows, mut unflushed) = (self.rows.lock(), self.unflushed.lock());
        let mut gone = unflushed[0].clone();
        gone.retain(|key, row| self.current.lets_go(key, row, &records));
        for rows in unflushed.iter_mut().chain([&mut *rows]) {
            rows.retain(|key, row| gone.get(key) != Some(row));
        }
    }

    fn row_count_estimate(&self) -> u64 {
        self.rows.lock().len() as u64
    }

    fn drop_ranges(&self, ranges: &[Range<Vec<u8>>]) -> io::Result<()> {
        self.rows.lock().retain(|key, _| !ranges.iter().any(|keys| keys.contains(key)));
        Ok(())
    }

    fn adopt(&self) -> io::Result<()> {
        self.flush()
    }
}

fn settings_at(version: ClusterVersion) -> Arc<Settings> {
    let settings = Settings { young_rows_min: 2, ..tiny_settings() };
    settings.handle_version_floor(version);
    settings.into()
}

pub(super) fn stage(
    (rows, files): (Rows, Contents),
    settings: &Arc<Settings>,
) -> (Arc<Layered>, Arc<Mutable>) {
    let files = MemoryFiles::holding(files);
    let mutable =
        Arc::new(Mutable { rows: rows.into(), files: files.clone(), ..Mutable::default() });
    let current = mutable.current.clone();
    let table = Layered::open(mutable.clone(), current, Arc::new(files), settings.clone());
    (table.unwrap().into(), mutable)
}

fn open(image: (Rows, Contents)) -> (Arc<Layered>, Arc<Mutable>) {
    let opened = stage(image, &settings_at(ClusterVersion::GENERATIONS));
    opened.0.adopt().unwrap();
    opened
}

pub(super) fn settle(table: &Layered) {
    assert!((0..1000).any(|_| !table.tend().unwrap()), "its chores never end");
}

/// A table that has had so many checkpoints.
fn used(seed: u64, checkpoints: usize) -> (Arc<Layered>, Arc<Mutable>, Traffic) {
    let ((table, mutable), mut traffic) = (open(Default::default()), Traffic::new(seed, 6));
    (0..checkpoints).for_each(|_| traffic.checkpoint(&*table).unwrap());
    (table, mutable, traffic)
}

fn receive(rows: Cursor, settings: &Arc<Settings>) -> io::Result<(Arc<Layered>, Arc<Mutable>)> {
    let (table, mutable) = stage(Default::default(), settings);
    for chunk in &rows.chunks(5) {
        let chunk = chunk.collect::<io::Result<Vec<_>>>()?;
        table.write(&mut chunk.iter().map(|(key, row)| (&**key, Change::Put(row))))?;
    }
    table.flush().and_then(|()| table.adopt())?;
    mutable.images.lock().clear();
    Ok((table, mutable))
}

fn whole_filter_bytes(mutable: &Mutable) -> usize {
    mutable.current.get().generations.iter().map(|it| 2 * it.geometry.cells()).sum()
}

#[test]
fn the_filters_of_all_tables_shrink_bit_by_bit_to_fit_and_grow_again_and_miss_no_key() {
    let settings = Arc::new(Settings { memory_bytes_max: 6000, ..tiny_settings() });
    settings.handle_version_floor(ClusterVersion::GENERATIONS);
    let [(quiet, mutable), (busy, _)] = [(); 2].map(|()| stage(Default::default(), &settings));
    quiet.adopt().and(busy.adopt()).unwrap();
    let [mut quiet_traffic, mut busy_traffic] = [0, 1].map(|seed| Traffic::new(seed, 6));
    let keys = quiet_traffic.create(&*quiet, 8, None).unwrap();
    settle(&quiet);
    let bits = || {
        quiet.tend().unwrap();
        let is_found = |key: &Key| quiet.may_be_in_generations(key.space(), key.stable_hash());
        assert!(keys.iter().all(is_found));
        quiet_traffic.clone().check(quiet.clone()).unwrap();
        16 * quiet.census_of_generations().filter_bytes / whole_filter_bytes(&mutable)
    };
    let mut widths = vec![bits()];
    while widths.last() != Some(&0) {
        busy_traffic.create(&*busy, 8, None).unwrap();
        settle(&busy);
        widths.push(bits());
        let both = quiet.census_of_generations() + busy.census_of_generations();
        assert!(both.filter_bytes + both.index_bytes <= settings.memory_bytes_max);
    }
    widths.dedup();
    assert_eq!(widths, Vec::from_iter((0..=16).rev()));
    busy_traffic.check(busy).unwrap();
    assert_eq!(bits(), 16, "the busy table has been dropped");
}

#[test]
fn no_key_is_lost_or_comes_back_through_a_migration_expiries_crashes_and_transfers() {
    let (mut most_sealed, mut has_shrunk) = (0, false);
    for seed in 0..24 {
        let (settings, mut traffic) =
            (settings_at(ClusterVersion::HEARTBEATS), Traffic::new(seed, 6));
        let (mut table, mut mutable) = stage(Default::default(), &settings);
        table.adopt().unwrap();
        for round in 0..40 {
            if round == seed % 12 {
                assert!(mutable.files.contents().is_empty(), "the previous release reads no file");
                assert!(mutable.read().keys().all(|key| key[0] <= b'u'), "nor a manifest");
                settings.handle_version_floor(ClusterVersion::GENERATIONS);
            }
            traffic.checkpoint(&*table).unwrap();
            // A compaction comes between a chore's write and its flush.
            let (compacted, records) = (mutable.clone(), traffic.records());
            *mutable.after_write.lock() =
                Some(Box::new(move || compacted.drop_obsolete(records, u64::MAX)));
            if settings.is_allowed() {
                table.tend().unwrap();
            }
            mutable.after_write.lock().take();
            traffic.check(table.clone()).unwrap();
            mutable.take_images();
            let images = std::mem::take(&mut *mutable.images.lock());
            for image in images.iter().dedup() {
                traffic.check_rows(open(image.clone()).0).unwrap();
            }
            let view = mutable.current.get();
            most_sealed =
                most_sealed.max(view.generations.iter().filter(|it| it.summary.is_sealed).count());
            has_shrunk |= view.census().filter_bytes < whole_filter_bytes(&mutable);
            match traffic.random.random_range(0..12) {
                0 if settings.is_allowed() => {
                    (table, mutable) =
                        open(images[traffic.random.random_range(..images.len())].clone());
                    traffic.go_back_to(&*table).unwrap();
                }
                1 => (table, mutable) = receive(table.export(), &settings).unwrap(),
                _ => {}
            }
        }
    }
    assert!(most_sealed > 8 && has_shrunk);
}

#[test]
fn a_read_or_an_export_is_right_whatever_chores_come_in_its_middle() {
    for seed in 0..150 {
        let (table, mutable, mut traffic) = used(seed, 8);
        traffic.write(&*table).unwrap();
        let tended = table.clone();
        let hook = if seed % 2 == 0 { &mutable.before_read } else { &mutable.after_read };
        *hook.lock() = Some(Box::new(move || settle(&tended)));
        let (exported, mut checker) = (table.clone(), traffic.clone());
        *mutable.after_write.lock() = Some(Box::new(move || {
            let copy = receive(exported.clone().export(), &exported.shared.parts.settings);
            checker.check(copy.unwrap().0).and_then(|()| checker.check(exported)).unwrap();
        }));
        traffic.check(table).unwrap();
        mutable.after_write.lock().take();
    }
}

#[test]
fn a_row_is_found_though_it_is_written_again_and_cleaned_away_during_the_read() {
    let (table, mutable, mut traffic) = used(0, 0);
    let keys = traffic.create(&*table, 8, None).unwrap();
    let (written, again) = (table.clone(), keys.clone());
    *mutable.after_read.lock() = Some(Box::new(move || {
        let _no_sweep = written.shared.parts.settings.sweep_turn.try_acquire().unwrap();
        traffic.overwrite(&*written, &again, Some("2".into())).unwrap();
        assert_eq!(written.census_of_generations().keys, 0);
    }));
    assert!(table.get_many(&[&row_key(&keys[0])]).unwrap()[0].is_some());
}

#[test]
fn rows_that_are_written_once_are_merged_once_and_expire_unread() {
    let (table, mutable, mut traffic) = used(0, 0);
    for date_ms in 0..40 {
        traffic.create(&*table, 4, Some(date_ms)).unwrap();
        settle(&table);
    }
    // Each is the third file of its turn, after two young ones.
    let sealed = Vec::from_iter((2..60).step_by(3));
    assert_eq!(mutable.files.numbers().unwrap(), sealed);
    assert_eq!(mutable.read().len(), 2, "only a count and the manifest");
    traffic.forget(&*table, 31).unwrap();
    settle(&table);
    assert_eq!(mutable.files.numbers().unwrap(), [&sealed[16..], &[60]].concat());
    assert_eq!(table.census_of_generations().keys, 9 * 4);
    traffic.check(table).unwrap();
}

#[test]
fn expired_keys_leave_both_parts_though_nothing_is_written_and_no_room_is_asked_for() {
    let (table, mutable, mut traffic) = used(0, 0);
    traffic.asks_for_compactions = false;
    let keys = Vec::from_iter((0..9).map(|name| Key::user(&name.to_string())));
    let expiring = |deadline_ms| Some(with_deadline("1".into(), Some(deadline_ms)));
    traffic.overwrite(&*table, &keys[1..], expiring(1000)).unwrap();
    traffic.overwrite(&*table, &keys[..1], expiring(2000)).unwrap();
    assert!(!table.has_deadlines_before(1000) && table.has_deadlines_before(1001));
    traffic.forget(&*table, 1001).unwrap();
    assert!(mutable.files.contents().is_empty() && !table.has_deadlines_before(2000));

    let (table, _) = open((mutable.read(), Contents::new()));
    assert!(table.has_deadlines_before(2001));
    traffic.forget(&*table, 2001).unwrap();
    assert_eq!(table.get(&row_key(&keys[0])).unwrap(), None);
    assert!(!table.has_deadlines_before(u64::MAX));
}

#[test]
fn deleted_keys_and_the_slots_of_a_child_give_back_their_files_and_their_memory() {
    let (table, mutable, mut traffic) = used(0, 0);
    let keys = Vec::from_iter((0..10).flat_map(|_| traffic.create(&*table, 5, None).unwrap()));
    traffic.overwrite(&*table, &keys, None).unwrap();
    settle(&table);
    assert_eq!((mutable.files.contents().len(), mutable.read().len()), (0, 2));
    assert_eq!(table.shared.parts.settings.memory_bytes(), 0);

    let keys = Vec::from_iter((0..10).flat_map(|_| traffic.create(&*table, 5, None).unwrap()));
    table.drop_ranges(&rows_of_slots(0..512)).unwrap();
    settle(&table);
    let kept = Vec::from_iter(keys.iter().filter(|key| key.slot() >= 512).map(row_key));
    assert_eq!(table.census_of_generations().keys, kept.len());
    let has_all = |table: &Layered| kept.iter().all(|key| table.get(key).unwrap().is_some());
    let images = std::mem::take(&mut *mutable.images.lock());
    let since = images.into_iter().map(|image| has_all(&open(image).0)).skip_while(|has| !has);
    assert!(has_all(&table) && since.skip(2).all(|has| has));
}

#[test]
fn a_snapshot_is_refused_if_a_file_is_damaged_or_missing_or_the_node_is_too_old() {
    let (table, mutable, _) = used(0, 5);
    let rows = table.clone().export().collect::<io::Result<Vec<_>>>().unwrap();
    let refusal = |rows: &[_], version| {
        let rows = Box::new(Vec::from(rows).into_iter().map(Ok));
        receive(rows, &settings_at(version)).err().map(|error| error.to_string())
    };
    let (new, mut flipped) = (ClusterVersion::GENERATIONS, rows.clone());
    flipped.last_mut().unwrap().1[0] ^= 1;
    assert_eq!(refusal(&rows, new), None);
    assert!(refusal(&flipped, new).unwrap().contains("damaged on its way"));
    assert!(refusal(&rows[..rows.len() - 1], new).unwrap().contains("lacks a file"));
    assert!(refusal(&rows, ClusterVersion::HEARTBEATS).unwrap().contains("cannot take"));

    let mut files = mutable.files.contents();
    Arc::make_mut(files.values_mut().next().unwrap())[0] ^= 1;
    assert!(open((mutable.read(), files)).0.export().any(|row| row.is_err()), "its sender sees it");
}

/// As a restore's last batch is, if it comes after the restore was abandoned.
#[test]
fn replicas_agree_on_a_newer_image_below_the_low_water_mark_whichever_part_has_the_row() {
    let keys =
        Vec::from_iter(["a", "b"].map(|name| row_key(&Key::user(name))).into_iter().sorted());
    let record = |version, value: Option<&'static str>| Record {
        value: value.map(Into::into),
        token: FencingToken(1),
        version: Version(version),
        ..Record::default()
    };
    for (version, value) in itertools::iproduct!(
        [ClusterVersion::HEARTBEATS, ClusterVersion::GENERATIONS],
        [Some("2"), None]
    ) {
        let ((table, _), mut row) = (stage(Default::default(), &settings_at(version)), Vec::new());
        table.adopt().unwrap();
        encode_operand(&record(1, Some("1")), true, &mut row);
        table.write(&mut keys.iter().map(|key| (&**key, Change::Put(&row)))).unwrap();
        for late in [record(3, value), record(2, Some("stale"))] {
            encode_operand(&late, false, &mut row);
            table
                .write(&mut keys.iter().map(|key| (&**key, Change::Merge((&row).into()))))
                .unwrap();
            let stored = record_of(&table.get(&keys[0]).unwrap().unwrap()).unwrap();
            assert_eq!(stored, record(3, value), "at {version:?}");
        }
    }
}

#[test]
fn a_cache_is_offered_short_rows_first_wherever_their_names_sort() {
    let settings = Settings::new(64 << 20, 1 << 20);
    settings.handle_version_floor(ClusterVersion::GENERATIONS);
    let table = stage(Default::default(), &settings.into()).0;
    table.adopt().unwrap();
    let mut rows = Rows::new();
    for (kind, words, count) in [("receipt", 16, 1000), ("wallet", 1, 500)] {
        for (number, slot) in itertools::iproduct!(0..count, 0..3) {
            let word =
                |seed| xxhash_rust::xxh3::xxh3_64_with_seed(format!("{number}").as_bytes(), seed);
            let value = Some((0..words).map(word).join("").into());
            let row =
                rows.entry(row_key_in(slot, &Key::user(&format!("{kind}:{number}"))).to_vec());
            encode_operand(&Record { value, ..Record::default() }, true, row.or_default());
        }
    }
    table.write(&mut rows.iter().map(|(key, row)| (&**key, Change::Put(row)))).unwrap();
    let [start, end] = [1, 2].map(|slot| row_key_in(slot, &Key::user("")).to_vec());
    let mut are_short = Vec::new();
    let visit = &mut |_: &[u8], row: &[u8]| {
        are_short.push(row.len() < 100);
        true
    };
    table.for_each_in_generations(start..end, visit).unwrap();
    assert_eq!(are_short.len(), 1500);
    assert!(are_short[..300].iter().all(|is_short| *is_short));
}
