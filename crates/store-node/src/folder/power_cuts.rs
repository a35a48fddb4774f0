//! A write outlasts a power cut only once its file has been synced, and a name once its folder has.

use std::collections::BTreeMap;

use leaseflow_store::parts::Group;
use parking_lot::Mutex;

use super::inject::{Injection, Operation};
use super::only_copy::only_replica_in;
use super::sabotage::{batch_bounds, folder_in, image_of, scratch};
use super::shortages::append;
use super::*;
use crate::log::format::SECTOR_BYTES;

/// The file operations that `work` makes under `root`, in order.
fn trace(
    root: &Path,
    work: impl FnOnce() -> io::Result<()>,
) -> io::Result<Vec<(Operation, PathBuf)>> {
    let traced = Arc::new(Mutex::new(Vec::new()));
    let tracing = traced.clone();
    let _injection = Injection::under(root, move |operation, path| {
        tracing.lock().push((operation, path.to_owned()));
        None
    });
    work().map(|()| traced.lock().clone())
}

#[test]
fn a_log_file_is_written_over_only_once_its_new_name_is_durable() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let disk = folder_in(scratch.path()).open()?;
    let live = |_| append(&disk, Group::Meta, 20).and_then(|_| disk.reclaim());
    let operations = trace(scratch.path(), || (0..40).try_for_each(live))?;
    let (mut unsynced, mut renames) = (None, 0);
    for (operation, path) in &operations {
        match operation {
            Operation::Rename => (unsynced, renames) = (path.parent(), renames + 1),
            Operation::Sync if unsynced == Some(path) => unsynced = None,
            Operation::Write => assert_eq!(unsynced, None, "{path:?} may get its old name back"),
            _ => {}
        }
    }
    assert!(renames > 0, "no file was used again");
    Ok(())
}

#[test]
fn every_folder_that_leads_to_a_new_log_is_synced() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let open = || folder_in(&scratch.path().join("new/node")).open().map(drop);
    let operations = trace(scratch.path(), open)?;
    for log in ["new/node/data/log/journals", "new/node/data/log/records"] {
        for folder in Path::new(log).ancestors() {
            assert!(operations.contains(&(Operation::Sync, folder.into())), "{folder:?}");
        }
    }
    Ok(())
}

/// Or damage to its last commit before a power cut would be taken for a torn write.
#[test]
fn the_only_replica_acknowledges_nothing_until_its_extents_are_durable() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let disk = only_replica_in(scratch.path()).open()?;
    let operations = trace(scratch.path(), || append(&disk, Group::Meta, 1).map(drop))?;
    assert_eq!(operations.last(), Some(&(Operation::Sync, "data/log/journals/extents".into())));
    Ok(())
}

/// raft-engine checks the entries of a file's last batch alone. It would take an earlier one that
/// was torn for the latest copy of its entries.
#[test]
fn a_power_cut_while_rewritten_entries_are_compacted_is_not_damage() -> io::Result<()> {
    let open = |directory: &Path| {
        let mut folder = folder_in(directory);
        // So that a file holds several batches.
        folder.config.log_retained_bytes = 512 << 10;
        folder.open_and_verify()
    };
    let first = scratch()?;
    let disk = open(first.path())?;
    append(&disk, Group::Journals(0), 3000).and(append(&disk, Group::Journals(1), 3000))?;
    (0..8).try_for_each(|_| append(&disk, Group::Meta, 3000).map(drop))?;

    let (root, images) = (first.path().to_owned(), Arc::new(Mutex::new(Vec::new())));
    let taken = images.clone();
    let injection = Injection::under(first.path(), move |operation, file| {
        if operation == Operation::Sync && file.extension()? == "rewrite" {
            taken.lock().push((file.to_owned(), image_of(&root).unwrap()));
        }
        None
    });
    disk.reclaim()?;
    drop(injection);
    assert!(!first.path().join("data/log/journals/0000000000000001.rewrite").exists());

    let mut synced = BTreeMap::new();
    for (file, image) in images.lock().iter() {
        let mut bytes = fs::read(image.path().join(file))?;
        let end = batch_bounds(&bytes).pop().expect("it has a header");
        let lost = synced.insert(file, end).unwrap_or(0) + SECTOR_BYTES;
        if lost + SECTOR_BYTES < end {
            bytes[lost..lost + SECTOR_BYTES].fill(0);
            fs::write(image.path().join(file), bytes)?;
            open(image.path())?.logs_of(Group::Meta).verify()?;
        }
    }
    Ok(())
}
