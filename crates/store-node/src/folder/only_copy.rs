//! What may be the only copy of something is never deleted, or quarantined, on a guess.

use leaseflow_store::parts::{Change, Disk, Group, Stop, Table};

use super::inject::{Injection, Operation};
use super::sabotage::{files, folder_in};
use super::shortages::append;
use super::*;

const GROUP: Group = Group::Meta;

pub(super) fn only_replica_in(directory: &Path) -> Folder {
    let mut folder = folder_in(directory);
    (folder.config.shape.nodes, folder.config.shape.replicas) = (1, 1);
    folder
}

fn fill(table: &dyn Table) -> io::Result<()> {
    table.write(&mut [(&b"key"[..], Change::Put(b"row"))].into_iter())?;
    table.flush()
}

#[test]
fn a_table_that_has_lost_its_mark_is_left_as_it_is() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let home = scratch.path().join("data/tables/meta");
    let mut folder = only_replica_in(scratch.path());
    let disk = folder.open()?;
    let table = disk.open_table(GROUP)?;
    fill(&*table)?;
    // The second makes the log drop entries.
    append(&disk, GROUP, 60).and(append(&disk, GROUP, 1))?;
    fs::remove_file(home.join("0/adopted"))?;
    drop((table, disk));
    assert!(home.join("0").exists(), "closing it deleted it");

    let before = files(&home);
    for _ in 0..2 {
        assert!(folder.open().and_then(|disk| disk.open_table(GROUP)).is_err());
        assert_eq!(files(&home), before);
    }
    File::create(home.join("0/adopted"))?;
    assert!(folder.open()?.open_table(GROUP)?.get(b"key")?.is_some());
    Ok(())
}

#[test]
fn a_stop_is_kept_until_it_is_lifted_or_its_replica_is_erased() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let mut folder = folder_in(scratch.path());
    let stop = Stop { reason: "a test".into(), is_told: true };
    let ends: [fn(&OpenFolder) -> io::Result<()>; 2] =
        [|disk| disk.save_stop(GROUP, None), |disk| disk.erase(GROUP)];
    for end in ends {
        folder.open()?.save_stop(GROUP, Some(&stop))?;
        assert_eq!(folder.open()?.stop(GROUP)?.map(|it| it.reason), Some(stop.reason.clone()));
        end(&*folder.open()?)?;
        assert!(folder.open()?.stop(GROUP)?.is_none());
    }
    Ok(())
}

#[test]
fn opening_a_table_deletes_no_other() -> io::Result<()> {
    let (scratch, image) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let disk = folder_in(scratch.path()).open()?;
    let (_current, staged) = (disk.open_table(GROUP)?, disk.stage_table(GROUP)?);
    fill(&*staged)?;
    sabotage::copy(scratch.path(), image.path())?;

    let (disk, other) = (folder_in(image.path()).open()?, image.path().join("data/tables/meta/1"));
    let _current = disk.open_table(GROUP)?;
    assert!(other.exists(), "the log may turn out to need it");
    disk.delete_other_tables(GROUP)?;
    assert!(!other.exists());
    Ok(())
}

#[test]
fn creating_a_node_deletes_nothing_of_the_users() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let notes = scratch.path().join("draft/notes.txt");
    fs::create_dir(scratch.path().join("draft")).and(fs::write(&notes, "mine"))?;
    folder_in(scratch.path()).create().map_err(io::Error::other)?;
    assert!(notes.exists());
    Ok(())
}

#[test]
fn data_that_cannot_be_read_is_kept_until_the_others_serve_without_it() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let config = folder_in(scratch.path()).config;
    let locked = Folder::lock(&config).map_err(io::Error::other)?;
    let mut folder = Folder { unreadable_patience: Duration::ZERO, ..locked };
    append(&*folder.open()?, GROUP, 1)?;
    let away = Injection::under(scratch.path(), |operation, _| {
        (operation == Operation::Read).then_some(libc::EIO)
    });
    for _ in 0..2 {
        assert!(folder.open_asking(|_| Ok(false)).is_err());
    }
    drop(away);
    assert!(folder.open()?.header(GROUP)?.last.is_some(), "it was set aside");
    Ok(())
}
