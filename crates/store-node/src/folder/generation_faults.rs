//! Real generations over a real RocksDB, through crashes, power cuts, shortages and damage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use itertools::Itertools;
use leaseflow_store::parts::{Group, Table, is_obsolete_row, rows_of_slots};
use leaseflow_store::testing::{Traffic, tiny_settings};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::inject::{Injection, Operation};
use super::sabotage::{Harm, files, folder_in, image_of, scratch};
use super::*;
use crate::table::tables::Tables;

const GROUP: Group = Group::Meta;

fn tables_in(directory: &Path, version: ClusterVersion) -> io::Result<Tables> {
    let unused = ([0; 4], 0).into();
    let node = NodeConfig::new(ClusterId(1), 0, directory.into(), vec!["".into()], unused, unused);
    let mut tables = Tables::open(directory, &node, Suspects::default())?;
    tables.generations = tiny_settings().into();
    tables.generations.handle_version_floor(version);
    Ok(tables)
}

fn table_in(directory: &Path) -> io::Result<Arc<dyn Table>> {
    Ok(tables_in(directory, ClusterVersion::GENERATIONS)?.current(GROUP, Default::default())?)
}

/// As the previous release left it. No compaction is asked for, so files change only when told to.
fn old_table_in(directory: &Path) -> io::Result<Traffic> {
    let mut traffic = Traffic::new(0, 6);
    traffic.asks_for_compactions = false;
    let table =
        tables_in(directory, ClusterVersion::HEARTBEATS)?.current(GROUP, Default::default())?;
    (0..3).try_for_each(|_| traffic.checkpoint(&*table)).map(|()| traffic)
}

fn is_generation(file: &Path) -> bool {
    file.parent().is_some_and(|folder| folder.ends_with("generations"))
}

type Image = BTreeMap<PathBuf, Vec<u8>>;

/// RocksDB may be at work, so this reads until it finds the same twice.
fn steady_image(root: &Path) -> Image {
    let read = || -> Image {
        let all = walkdir::WalkDir::new(root).into_iter().flatten().map(|entry| entry.into_path());
        all.filter_map(|it| Some((it.strip_prefix(root).ok()?.into(), fs::read(&it).ok()?)))
            .collect()
    };
    std::iter::repeat_with(read).find(|image| *image == read()).unwrap()
}

/// Gives `check` each folder that a cut during `work` could leave. A cut takes from generations
/// every byte and every name that has not been synced.
fn after_each_cut(
    folder: &Path,
    work: impl FnOnce() -> io::Result<Traffic>,
    check: impl Fn(&Traffic, Arc<dyn Table>) -> io::Result<()>,
) -> io::Result<()> {
    let (root, images) = (folder.to_owned(), Arc::new(Mutex::new(BTreeSet::new())));
    let (taken, synced) =
        (images.clone(), Mutex::new((steady_image(folder), steady_image(folder))));
    let injection = Injection::under(folder, move |operation, path| {
        if matches!(operation, Operation::Sync | Operation::Remove) {
            // The lock comes first, or an old image could replace the names that a later sync has noted.
            let ((names, contents), mut image) = (&mut *synced.lock(), steady_image(&root));
            let now = image.clone();
            image.retain(|file, bytes| {
                if is_generation(file) {
                    *bytes = contents.get(file).cloned().unwrap_or_default();
                }
                !is_generation(file) || names.contains_key(file)
            });
            taken.lock().insert(image);
            if operation == Operation::Sync && path.ends_with("generations") {
                *names = now;
            } else if operation == Operation::Sync {
                contents.extend(now.get(path).map(|bytes| (path.to_owned(), bytes.clone())));
            }
        }
        None
    });
    let traffic = work()?;
    drop(injection);
    for image in images.lock().iter() {
        let copy = scratch()?;
        for (file, bytes) in image {
            fs::create_dir_all(copy.path().join(file).parent().unwrap())?;
            fs::write(copy.path().join(file), bytes)?;
        }
        check(&traffic, table_in(copy.path())?)?;
    }
    Ok(())
}

#[test]
fn a_power_cut_at_any_point_of_a_migration_a_sealing_or_an_expiry_loses_no_row() -> io::Result<()> {
    let first = scratch()?;
    let (mut traffic, table) = (old_table_in(first.path())?, table_in(first.path())?);
    let work = || {
        (0..4).try_for_each(|_| traffic.checkpoint(&*table))?;
        let keys = table.census_of_generations().keys;
        traffic.forget(&*table, u64::MAX)?;
        assert!(table.census_of_generations().keys < keys, "no generation expired");
        Ok(traffic)
    };
    after_each_cut(first.path(), work, |traffic, table| {
        traffic.check_rows(table).map(|checkpoints| assert!(checkpoints >= 3))
    })
}

/// The rows of the slots that a split leaves it.
fn kept_by(table: &Arc<dyn Table>) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let kept = rows_of_slots(512..1024);
    let rows = table.clone().cursor(&[]);
    rows.filter_ok(|(key, _)| kept.iter().any(|keys| keys.contains(key))).collect()
}

/// Has it give up half of its slots, and clean its generations of them.
fn split(table: &dyn Table, traffic: &Traffic) -> io::Result<()> {
    table.drop_ranges(&rows_of_slots(0..512))?;
    (0..4).for_each(|_| table.drop_obsolete(traffic.records(), 0));
    Ok(())
}

#[test]
fn a_power_cut_at_any_point_of_a_split_loses_no_row_that_is_kept() -> io::Result<()> {
    let (first, mut traffic) = (scratch()?, Traffic::new(0, 0));
    traffic.asks_for_compactions = false;
    let table = table_in(first.path())?;
    (0..4).try_for_each(|_| traffic.create(&*table, 6, None).map(drop))?;
    let kept = kept_by(&table)?;
    let work = || split(&*table, &traffic).map(|()| traffic.clone());
    after_each_cut(first.path(), work, |_, table| kept_by(&table).map(|it| assert_eq!(it, kept)))?;
    assert_eq!(table.census_of_generations().keys, kept.len());
    Ok(())
}

/// Or a chore would give wrong bytes a checksum of their own, or drop the rows that it could not read.
#[test]
fn no_migration_expiry_or_split_hides_the_damage_of_a_generation() -> io::Result<()> {
    let first = scratch()?;
    let mut before = old_table_in(first.path())?;
    (0..2).try_for_each(|_| before.checkpoint(&*table_in(first.path())?))?;
    let go_on = |harm: Option<(&Path, Harm)>| {
        let (copy, mut traffic) = (image_of(first.path())?, before.clone());
        let table = table_in(copy.path())?;
        harm.into_iter().try_for_each(|(file, harm)| harm.inflict(&copy.path().join(file)))?;
        (0..3).try_for_each(|_| traffic.create(&*table, 4, None).map(drop))?;
        traffic.forget(&*table, 4).and_then(|()| split(&*table, &traffic))?;
        let mut rows = kept_by(&table)?;
        rows.retain(|(key, row)| !is_obsolete_row(key, row, &traffic.records()));
        io::Result::Ok(rows)
    };
    let (sound, mut noticed) = (go_on(None)?, 0);
    for file in files(first.path()).into_iter().filter(|it| is_generation(it)) {
        for harm in [Harm::FlipAt(24), Harm::CutAt(24)] {
            match go_on(Some((&file, harm))) {
                Ok(rows) => assert_eq!(rows, sound, "{harm:?} of {file:?}"),
                Err(error) => {
                    assert!(matches!(Fault::within(&error), Some(Fault::Corrupt(_))), "{error}");
                    noticed += 1;
                }
            }
        }
    }
    assert!(noticed >= 4);
    Ok(())
}

#[test]
fn a_shortage_at_any_use_of_a_generations_file_is_not_damage_and_loses_no_row() -> io::Result<()> {
    let first = scratch()?;
    let before = old_table_in(first.path())?;
    for failing in (0..).step_by(5) {
        let (copy, mut traffic) = (image_of(first.path())?, before.clone());
        let uses = Arc::new(AtomicUsize::new(0));
        let counted = uses.clone();
        let injection = Injection::under(copy.path(), move |_, path| {
            let is_own = is_generation(path) || path.ends_with("generations");
            (is_own && counted.fetch_add(1, Ordering::Relaxed) == failing).then_some(libc::ENOMEM)
        });
        let mut saved = 3;
        let outcome = table_in(copy.path()).and_then(|table| {
            (0..3).try_for_each(|_| traffic.checkpoint(&*table).map(|()| saved += 1))
        });
        drop(injection);
        let fault = outcome.as_ref().err().and_then(Fault::within);
        assert!(matches!(fault, None | Some(Fault::Passing(_))), "{fault:?}");
        assert!(traffic.check_rows(table_in(copy.path())?)? >= saved);
        if uses.load(Ordering::Relaxed) <= failing {
            assert!(failing > 50);
            break;
        }
    }
    Ok(())
}

#[test]
fn a_damaged_generation_gives_no_wrong_answer_and_is_quarantined() -> io::Result<()> {
    let (first, mut traffic) = (scratch()?, Traffic::new(0, 3000));
    {
        let disk = folder_in(first.path()).open()?;
        let raised_floor = ClusterVersion::GENERATIONS;
        disk.save_placement(&PlacementMap { raised_floor, ..PlacementMap::default() })?;
        let table = disk.open_table(GROUP)?;
        traffic.write(&*table).and_then(|()| table.flush())?;
    }
    let generations =
        Vec::from_iter(files(first.path()).into_iter().filter(|it| is_generation(it)));
    assert_eq!(generations.len(), 1);
    let random = &mut StdRng::seed_from_u64(0);
    for file in generations {
        for harm in Harm::all_for(&fs::read(first.path().join(&file))?, 8, random) {
            let copy = image_of(first.path())?;
            harm.inflict(&copy.path().join(&file))?;
            let mut folder = folder_in(copy.path());
            if folder.open()?.open_table(GROUP).and_then(|table| traffic.check(table)).is_ok() {
                assert!(matches!(harm, Harm::AddJunk), "{harm:?} was not noticed");
                continue;
            }
            assert!(!folder.open()?.quarantine().is_empty(), "{harm:?} was not found again");
        }
    }
    Ok(())
}
