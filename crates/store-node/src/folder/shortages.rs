//! Every file operation of a short life, failed in its turn.
//!
//! Whichever fails, once or until the next start, nothing is quarantined and all that was
//! acknowledged is still there. `tests/shortages.rs` does the same to three running nodes.

use std::ops::Range;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use leaseflow_store::parts::{Change, Disk, Group, PlacementMap, Table};
use openraft::LogIdOptionExt;

use super::inject::{FAILURES, Injection, Operation};
use super::sabotage::{copy, entry, folder_in};
use super::*;

const GROUP: Group = Group::Meta;
/// Stops early, so that its entries are moved to the log's other queue of files.
const IDLE: Group = Group::Journals(0);
/// So many rows are written as a file of their own.
const SST_ROWS: u32 = 32 << 10;
/// Of each kind, the first so many are failed in turn, and then ever fewer.
const ALL_TRIED_BELOW: usize = 40;

#[derive(Clone, Copy, Default)]
struct Acknowledged {
    entries: u64,
    idle_entries: u64,
    rows: u32,
}

pub(super) fn append(disk: &OpenFolder, group: Group, count: u64) -> io::Result<u64> {
    let mut header = disk.header(group)?;
    let end = header.last.next_index();
    let entries: Vec<_> = (end..end + count).map(|index| entry(0, index)).collect();
    header.last = Some(entry(0, end + count - 1).log_id);
    header.purged = header.purged.max(end.checked_sub(50).map(|index| entry(0, index).log_id));
    let purge = LogWrite { group, entries: Vec::new(), header, index: None };
    disk.logs_of(group)
        .commit(&[&LogWrite { group, entries, header, index: None }, &purge])
        .map(|()| end + count)
}

fn put(table: &dyn Table, rows: Range<u32>) -> io::Result<()> {
    let keys: Vec<_> = rows.map(u32::to_be_bytes).collect();
    table.write(&mut keys.iter().map(|key| (&key[..], Change::Put(b"row"))))?;
    table.flush()
}

/// Opens the folder, checks it, and does one of everything that a node does to it.
fn live(folder: &mut Folder, known: &mut Acknowledged, rounds: u64) -> io::Result<()> {
    let disk = folder.open()?;
    for (group, end) in [(GROUP, known.entries), (IDLE, known.idle_entries)] {
        let header = disk.header(group)?;
        assert!(header.last.next_index() >= end, "{group} lost entries");
        let indexes = header.purged.next_index()..header.last.next_index();
        assert_eq!(disk.entries(group, indexes.clone(), usize::MAX)?.len(), indexes.count());
    }
    let table = disk.open_table(GROUP)?;
    disk.delete_other_tables(GROUP)?;
    let rows = table.clone().cursor(&[]).take(10).collect::<io::Result<Vec<_>>>()?;
    assert!(rows.len() >= known.rows as usize, "the table lost rows");
    known.idle_entries = append(&disk, IDLE, 1)?;
    for _ in 0..rounds {
        known.entries = append(&disk, GROUP, 20)?;
        disk.reclaim()?;
    }
    put(&*table, known.rows..known.rows + 1)?;
    known.rows += 1;
    let staged = disk.stage_table(GROUP)?;
    put(&*staged, 0..SST_ROWS)?;
    staged.adopt()?;
    disk.save_placement(&PlacementMap::default())?;
    disk.open_table(IDLE).map(drop)?;
    disk.erase(Group::Journals(1))
}

/// Says whether there was such an operation to fail.
fn survives(
    image: &Path,
    mut known: Acknowledged,
    failure: (Operation, i32, Range<usize>),
) -> bool {
    let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
    copy(image, scratch.path()).unwrap();
    let mut folder =
        Folder { unreadable_patience: UNREADABLE_PATIENCE, ..folder_in(scratch.path()) };
    let (count, (operation, error, failing)) = (Arc::new(AtomicUsize::new(0)), failure.clone());
    let counted = count.clone();
    let injection = Injection::under(scratch.path(), move |tried, _| {
        let is_due = || failing.contains(&counted.fetch_add(1, Ordering::Relaxed));
        (tried == operation && is_due()).then_some(error)
    });
    // A shortage that lasts is also met by the next start.
    live(&mut folder, &mut known, 6).or_else(|_| live(&mut folder, &mut known, 0)).ok();
    drop(injection);
    let recovered = live(&mut folder, &mut known, 0);
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 2, "{failure:?} set data aside");
    recovered.unwrap_or_else(|error| panic!("stuck after {failure:?}: {error}"));
    count.load(Ordering::Relaxed) > failure.2.start
}

#[test]
fn no_shortage_or_passing_read_error_costs_any_data() -> io::Result<()> {
    let (image, mut known) = (tempfile::tempdir()?, Acknowledged::default());
    live(&mut folder_in(image.path()), &mut known, 40)?;
    let sweep = |operation, errors: &[i32], lasts: usize| {
        let mut first = 0;
        let failure =
            |first: usize| (operation, errors[first % errors.len()], first..first + lasts);
        while survives(image.path(), known, failure(first)) {
            first += 1 + first / ALL_TRIED_BELOW;
        }
        assert!(first > 0, "no {operation:?} was made to fail");
    };
    thread::scope(|scope| {
        for (operation, errors) in FAILURES {
            for lasts in [1, 1 << 30] {
                scope.spawn(move || sweep(operation, errors, lasts));
            }
        }
    });
    Ok(())
}

#[test]
fn a_copy_that_was_set_aside_stays_until_its_replacement_has_caught_up() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let mut folder = folder_in(scratch.path());
    let condemn = |folder: &mut Folder| {
        folder.open()?.condemn("a test".into());
        folder.open()?;
        io::Result::Ok(fs::read_dir(scratch.path())?.count() - ["data", "lock"].len())
    };
    for copies in 1..=4 {
        assert_eq!(condemn(&mut folder)?, copies);
    }
    folder.mark_caught_up();
    assert_eq!(condemn(&mut folder)?, 2);
    Ok(())
}

#[test]
fn a_slow_read_that_overlaps_a_purge_is_made_again() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let disk = folder_in(scratch.path()).open()?;
    for _ in 0..2 {
        append(&disk, IDLE, 1)?;
    }
    let (has_begun, may_end) = (Arc::new(Barrier::new(2)), Arc::new(Barrier::new(2)));
    let (barriers, reads) = ([has_begun.clone(), may_end.clone()], AtomicUsize::new(0));
    let _slow = Injection::under(scratch.path(), move |operation, _| {
        if operation == Operation::Read && reads.fetch_add(1, Ordering::Relaxed) == 0 {
            barriers.iter().for_each(|barrier| _ = barrier.wait());
        }
        None
    });
    thread::scope(|scope| {
        let reading = scope.spawn(|| disk.entries(IDLE, 0..2, usize::MAX));
        has_begun.wait();
        let purged = (0..40).try_for_each(|_| append(&disk, GROUP, 20).and(disk.reclaim()));
        may_end.wait();
        assert_eq!(reading.join().unwrap()?.len(), 2);
        purged.and(disk.reclaim())
    })
}
