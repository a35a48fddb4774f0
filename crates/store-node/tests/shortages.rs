//! Shortages and passing read errors, under every node at once.
//!
//! Each kind of file operation fails in turn while the nodes serve, and then while they start.
//! No data is quarantined, and service returns by itself.

#[allow(dead_code, reason = "shared with the other tests")]
#[path = "store/cluster.rs"]
mod cluster;
#[path = "../src/folder/inject.rs"]
mod inject;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use futures::future::join_all;
use leaseflow_contract::{insist, records};
use leaseflow_protocol::store::{JournalRequest, Request, Sequence};
use leaseflow_protocol::{Key, Tenure};
use tokio::time::{sleep, timeout};

use self::cluster::{Cluster, assert_holds, write};
use self::inject::{FAILURES, Injection, Operation};

/// Enough to rotate and recycle the logs, and to checkpoint the tables several times.
const ROUNDS: u64 = 20;
const ROUND_PAUSE: Duration = Duration::from_millis(70);
const LOG_RETAINED_BYTES: u64 = 2 << 10;
const WHILE_SERVING: Duration = Duration::from_millis(1500);
const WHILE_STARTING: Duration = Duration::from_millis(300);
const STARTING_SPELLS_MAX: usize = 20;

/// Whose files fail.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Owner {
    RaftEngine,
    RocksDb,
    Node,
}

impl Owner {
    /// `path` begins with the node's folder.
    fn of(path: &Path) -> Option<Self> {
        let parts: Vec<_> = path.iter().filter_map(|part| part.to_str()).collect();
        match parts[..] {
            [_, "data", "log", ..] => Some(Self::RaftEngine),
            [_, "data", "tables", _, _, file] if file != "adopted" => Some(Self::RocksDb),
            [_, "data", ..] => Some(Self::Node),
            _ => None,
        }
    }
}

/// Returns the kinds of operation that were made to fail on all three nodes.
async fn outlive(owner: Owner, failures: &[(Operation, &'static [i32])]) -> Vec<Operation> {
    let mut cluster = Cluster::up(3, |config| config.log_retained_bytes = LOG_RETAINED_BYTES).await;
    let (client, mut rounds, mut failed) = (cluster.client().await, ROUNDS, Vec::new());
    write(&client, 0..rounds).await;
    let each = |&(operation, errors): &(Operation, &'static [i32])| {
        errors.iter().map(move |error| (operation, *error))
    };
    for (operation, error) in failures.iter().flat_map(each) {
        let nodes = Arc::new(Mutex::new(BTreeSet::new()));
        let hit = nodes.clone();
        let injection = Injection::under(cluster.scratch.path(), move |tried, path| {
            (tried == operation && Owner::of(path) == Some(owner)).then(|| {
                hit.lock().unwrap().insert(path.iter().next().map(ToOwned::to_owned));
                error
            })
        });
        let faults = async {
            sleep(WHILE_SERVING).await;
            tokio::task::block_in_place(|| cluster.stop(0..3));
            cluster.start(0..3).await;
            // On a slow machine, a node may not have come to this operation yet.
            for _ in 0..STARTING_SPELLS_MAX {
                sleep(WHILE_STARTING).await;
                if nodes.lock().unwrap().len() == 3 {
                    break;
                }
            }
            drop(injection);
        };
        let load = timeout(Duration::from_secs(120), async {
            for round in rounds..rounds + ROUNDS {
                tokio::join!(write(&client, round..round + 1), sleep(ROUND_PAUSE));
            }
        });
        let (written, ()) = tokio::join!(load, faults);
        rounds += ROUNDS;
        for node in 0..3 {
            let names = std::fs::read_dir(cluster.directory(node)).unwrap().count();
            assert_eq!(names, 2, "{owner:?} {operation:?} {error} set data aside");
        }
        written.unwrap_or_else(|_| panic!("no service after {owner:?} {operation:?} {error}"));
        cluster.ready().await;
        assert_holds(&client, rounds).await;
        failed.extend((nodes.lock().unwrap().len() == 3).then_some(operation));
    }
    failed
}

/// `unused` are those that a running node does not do to this owner's files.
async fn outlive_all(owner: Owner, unused: &[Operation]) {
    let used = FAILURES.into_iter().filter(|(operation, _)| !unused.contains(operation));
    let used: Vec<_> = used.collect();
    let failed = join_all(used.chunks(5).map(|failures| outlive(owner, failures))).await.concat();
    let missed = Vec::from_iter(used.iter().filter(|(operation, _)| !failed.contains(operation)));
    assert!(missed.is_empty(), "these never failed: {missed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_outlives_every_shortage() {
    outlive_all(Owner::RaftEngine, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tables_outlive_every_shortage() {
    outlive_all(Owner::RocksDb, &[Operation::List, Operation::MakeFolder]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_nodes_own_files_outlive_every_shortage() {
    let unused = [Operation::Write, Operation::Resize, Operation::Rename, Operation::Remove];
    outlive_all(Owner::Node, &unused).await;
}

#[tokio::test(flavor = "multi_thread")]
#[allow(clippy::await_holding_lock, reason = "holding it is the fault")]
async fn appends_go_on_while_the_log_of_records_is_stuck() {
    let cluster = Cluster::up(3, |_| ()).await;
    let (client, disk) = (cluster.client().await, Arc::new(RwLock::new(())));
    let (stuck, waited_for) = (disk.write().unwrap(), disk.clone());
    let _injection = Injection::under(cluster.scratch.path(), move |tried, path| {
        if tried == Operation::Sync && path.parent()?.ends_with("log/records") {
            drop(waited_for.read());
        }
        None
    });
    let key = Key::user("key");
    let put = timeout(WHILE_SERVING, records::put(&client, &key, "value".into())).await;
    let append = JournalRequest::Append { sequence: Sequence(1), entry: "entry".into() };
    let append = insist(&client, Request::Journal(Tenure(1), append));
    let appended = timeout(Duration::from_secs(60), append).await;
    drop(stuck);
    assert!(put.is_err() && appended.is_ok());
}
