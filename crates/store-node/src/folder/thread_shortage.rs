//! A node's disk goes on while its process may start no more threads.

#[path = "no_threads.rs"]
mod no_threads;

use std::cell::Cell;
use std::time::Duration;
use std::{io, thread};

use leaseflow_store::parts::{Disk, Group, blocking, runtime_of_one_thread};

use super::sabotage::{folder_in, scratch};
use super::shortages::append;

thread_local! {
    static IS_SHORT: Cell<bool> = const { Cell::new(false) };
}

fn is_short() -> bool {
    IS_SHORT.get()
}

fn without_threads<T>(work: impl FnOnce() -> T) -> T {
    IS_SHORT.set(true);
    let _relief = scopeguard::guard((), |()| IS_SHORT.set(false));
    assert!(thread::Builder::new().spawn(|| ()).is_err(), "there is no shortage");
    work()
}

/// Or a long shortage would fill the disk.
#[test]
fn old_log_files_are_reclaimed_with_no_new_thread() -> io::Result<()> {
    let first = scratch()?;
    let disk = folder_in(first.path()).open()?;
    let oldest = first.path().join("data/log/journals/0000000000000001.raftlog");
    assert!(oldest.exists());
    without_threads(|| {
        (0..16).try_for_each(|_| append(&disk, Group::Meta, 20).and(disk.reclaim()))
    })?;
    assert!(!oldest.exists());
    Ok(())
}

#[test]
fn a_table_for_a_snapshot_is_made_with_no_new_thread() -> io::Result<()> {
    let first = scratch()?;
    let disk = folder_in(first.path()).open()?;
    // RocksDB starts one thread with a process's first table.
    let _own = disk.open_table(Group::Meta)?;
    without_threads(|| disk.stage_table(Group::Meta)?.flush())
}

#[test]
fn a_runtime_that_was_frozen_still_has_a_helper() -> io::Result<()> {
    let runtime = runtime_of_one_thread("frozen", 1)?;
    let thawed = runtime.spawn(async {
        blocking(|| Ok(())).await?;
        // Longer than tokio usually keeps a thread that has no work.
        thread::sleep(Duration::from_secs(12));
        IS_SHORT.set(true);
        blocking(|| Ok(())).await
    });
    runtime.block_on(thawed)?
}

/// An election needs new connections.
#[tokio::test]
async fn a_name_that_was_found_before_is_dialled_with_no_new_thread() -> io::Result<()> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let address = format!("localhost:{}", listener.local_addr()?.port());
    leaseflow_net::names::dial(&address).await?;
    // Longer than an answer is fresh.
    tokio::time::sleep(Duration::from_secs(2)).await;
    IS_SHORT.set(true);
    let dialled = leaseflow_net::names::dial(&address).await;
    IS_SHORT.set(false);
    dialled.map(drop)
}
