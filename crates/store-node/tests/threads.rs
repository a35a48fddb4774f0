//! A store whose process may start no more threads, as at the limit of a `pids` cgroup.
//!
//! That holds for a whole process, so this test has one to itself.

#[allow(dead_code, reason = "shared with the other tests")]
#[path = "store/cluster.rs"]
mod cluster;
#[path = "../src/folder/no_threads.rs"]
mod no_threads;

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{sleep, timeout};

use self::cluster::{Cluster, assert_holds, write};

/// Longer than tokio keeps a thread that has no work.
const IDLE: Duration = Duration::from_secs(12);
const PATIENCE: Duration = Duration::from_secs(120);

static IS_SHORT: AtomicBool = AtomicBool::new(false);

fn is_short() -> bool {
    IS_SHORT.load(Ordering::SeqCst)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_serves_on_with_the_threads_that_it_has() {
    let cluster = Cluster::up(3, |config| config.log_retained_bytes = 4 << 10).await;
    let client = cluster.client().await;
    write(&client, 0..50).await;
    IS_SHORT.store(true, Ordering::SeqCst);
    sleep(IDLE).await;
    let serving = async {
        write(&client, 50..400).await;
        assert_holds(&client, 400).await;
    };
    timeout(PATIENCE, serving).await.expect("the store has stopped");
    for node in 0..3 {
        let metrics = cluster.get(node, "/metrics").await.1;
        assert!(metrics.contains("faults_total 0\n"), "node {node} stopped");
        assert_eq!(fs::read_dir(cluster.directory(node)).unwrap().count(), 2, "data was set aside");
    }
}
