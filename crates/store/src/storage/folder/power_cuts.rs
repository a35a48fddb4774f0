//! A name in a folder outlasts a power cut only once that folder has been synced.

use parking_lot::Mutex;

use super::inject::{Injection, Operation};
use super::only_copy::only_replica_in;
use super::sabotage::folder_in;
use super::shortages::append;
use super::*;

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
