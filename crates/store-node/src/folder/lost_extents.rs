//! The only replica does not go on without extents that it can believe, and a crash always leaves those.

use itertools::Itertools;
use leaseflow_store::parts::{Disk, Group};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::inject::{Injection, Operation};
use super::only_copy::only_replica_in;
use super::sabotage::{batch_bounds, files, folder_in, image_of, scratch};
use super::shortages::append;
use super::*;

const GROUP: Group = Group::Meta;
const EXTENTS: &str = "data/log/journals/extents";
const LOG: &str = "data/log/journals/0000000000000001.raftlog";
const COMMITS: u64 = 4;
/// Odd, so that it falls on each of the steps of a commit in turn.
const SECOND_CUT_STRIDE: usize = 13;

/// What a kill leaves after some commits, and the extents as they were before each.
fn committed() -> io::Result<(TempDir, Vec<Vec<u8>>)> {
    let (first, mut earlier) = (scratch()?, Vec::new());
    let disk = only_replica_in(first.path()).open()?;
    for _ in 0..COMMITS {
        earlier.push(fs::read(first.path().join(EXTENTS))?);
        append(&disk, GROUP, 1)?;
    }
    Ok((image_of(first.path())?, earlier))
}

/// The log with its last batch flipped in each of its parts.
fn flipped(sound: &[u8]) -> Vec<Vec<u8>> {
    let (end, start) = batch_bounds(sound).into_iter().rev().next_tuple().unwrap();
    let flip = |place: usize| [&sound[..place], &[sound[place] ^ 1], &sound[place + 1..]].concat();
    [start + 6, start + 15, start + 20, end - 1].map(flip).into()
}

fn blanked(sound: &[u8]) -> Vec<u8> {
    let bounds = batch_bounds(sound);
    let start = bounds[bounds.len() - 2];
    [&sound[..start], &vec![0; sound.len() - start]].concat()
}

#[track_caller]
fn assert_refused(first: &Path, extents: Option<&[u8]>, log: &[u8]) -> io::Result<()> {
    let image = image_of(first)?;
    let path = image.path().join(EXTENTS);
    extents.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes))?;
    fs::write(image.path().join(LOG), log)?;
    for _ in 0..2 {
        let refusal = only_replica_in(image.path()).open().err().expect("it lost a commit");
        assert!(refusal.to_string().contains("accept-data-loss"), "{refusal}");
        assert!(fs::read(image.path().join(LOG))? == log, "the log was cut");
    }
    Ok(())
}

#[test]
fn a_damaged_last_batch_is_not_cut_when_the_extents_are_lost_or_damaged() -> io::Result<()> {
    let (first, _) = committed()?;
    let (log, mut wrong) =
        (fs::read(first.path().join(LOG))?, fs::read(first.path().join(EXTENTS))?);
    wrong[3] ^= 1;
    for damaged in flipped(&log).into_iter().chain([blanked(&log)]) {
        for extents in [None, Some(&[][..]), Some(&wrong)] {
            assert_refused(first.path(), extents, &damaged)?;
        }
    }
    Ok(())
}

/// Those from just before the last batch are what a power cut in the middle of it leaves.
#[test]
fn nor_when_they_are_from_before_an_earlier_batch() -> io::Result<()> {
    let (first, earlier) = committed()?;
    let log = fs::read(first.path().join(LOG))?;
    for damaged in flipped(&log) {
        for extents in earlier.iter().rev().skip(1) {
            assert_refused(first.path(), Some(extents), &damaged)?;
        }
    }
    assert_refused(first.path(), Some(&earlier[0]), &blanked(&log))
}

#[test]
fn nor_when_they_are_from_an_earlier_file() -> io::Result<()> {
    let first = scratch()?;
    let disk = only_replica_in(first.path()).open()?;
    append(&disk, GROUP, 100)?;
    let extents = fs::read(first.path().join(EXTENTS))?;
    append(&disk, GROUP, 1).and(append(&disk, GROUP, 1))?;
    assert_refused(first.path(), Some(&extents), &fs::read(first.path().join(LOG))?)
}

#[test]
fn an_operator_can_go_on_without_the_extents_and_so_can_a_node_with_peers() -> io::Result<()> {
    let first = scratch()?;
    let disk = only_replica_in(first.path()).open()?;
    append(&disk, Group::Journals(0), 1)?;
    (0..16).try_for_each(|_| append(&disk, GROUP, 20).and_then(|_| disk.reclaim()))?;
    let image = image_of(first.path())?;
    fs::write(image.path().join(EXTENTS), "accept-data-loss\n")?;
    for _ in 0..2 {
        assert_eq!(only_replica_in(image.path()).open()?.header(GROUP)?, disk.header(GROUP)?);
    }

    let one_of_three = scratch()?;
    append(&*folder_in(one_of_three.path()).open()?, GROUP, 1)?;
    fs::remove_file(one_of_three.path().join(EXTENTS))?;
    assert!(folder_in(one_of_three.path()).open()?.header(GROUP)?.last.is_some());
    Ok(())
}

/// A file's new bytes can outlast a power cut that its new length does not.
#[test]
fn the_extents_keep_their_length() -> io::Result<()> {
    let first = scratch()?;
    let disk = only_replica_in(first.path()).open()?;
    let length = fs::read(first.path().join(EXTENTS))?.len();
    append(&disk, GROUP, 1000)?;
    assert_eq!(fs::read(first.path().join(EXTENTS))?.len(), length);
    Ok(())
}

/// The folder before each change that `work` makes to its journals' log, with the extents as they
/// were last synced.
pub(super) fn crashes(
    root: &Path,
    work: impl FnOnce() -> io::Result<()>,
) -> io::Result<Vec<TempDir>> {
    let synced = Mutex::new(fs::read(root.join(EXTENTS)).unwrap_or_default());
    let (source, images) = (root.to_owned(), Arc::new(Mutex::new(Vec::new())));
    let taken = images.clone();
    let injection = Injection::under(root, move |operation, path| {
        use Operation::{Remove, Rename, Sync, Write};
        if matches!(operation, Write | Sync | Rename | Remove)
            && path.starts_with("data/log/journals")
        {
            let image = image_of(&source).unwrap();
            fs::write(image.path().join(EXTENTS), &*synced.lock()).unwrap();
            taken.lock().push(image);
            if (operation, path) == (Sync, Path::new(EXTENTS)) {
                *synced.lock() = fs::read(source.join(EXTENTS)).unwrap();
            }
        }
        None
    });
    work()?;
    drop(injection);
    Ok(std::mem::take(&mut images.lock()))
}

#[test]
fn no_power_cut_leaves_extents_that_are_not_believed_nor_does_a_second() -> io::Result<()> {
    let open = |directory: &Path| {
        let folder = only_replica_in(directory);
        Logs::open(&folder.data, &folder.config, Tier::Journals, Suspects::default())
    };
    let first = scratch()?;
    let images = crashes(first.path(), || {
        let disk = only_replica_in(first.path()).open()?;
        append(&disk, Group::Journals(0), 1)?;
        (0..16).try_for_each(|_| append(&disk, GROUP, 20).and_then(|_| disk.reclaim()))
    })?;
    assert!(!files(first.path()).contains(&LOG.into()), "no file was used again");
    let mut end = 0;
    for (place, image) in images.iter().enumerate() {
        let mut recover = || {
            let found = open(image.path())?.header(GROUP)?.last.next_index();
            assert!(found >= std::mem::replace(&mut end, found), "it lost a commit");
            Ok(())
        };
        if place % SECOND_CUT_STRIDE > 0 {
            recover()?;
            continue;
        }
        for again in crashes(image.path(), recover)? {
            open(again.path())?;
        }
    }
    Ok(())
}
