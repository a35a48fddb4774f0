//! A disk that fills under every node at once, and is then cleared.
//!
//! A limit on the size of files stands in for it. That limit holds for a whole
//! process, so this test has one to itself.

#[allow(dead_code, reason = "shared with the other tests")]
#[path = "store/cluster.rs"]
mod cluster;

use std::fs;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Request, Sequence, Store};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use self::cluster::{Cluster, assert_holds, write};

/// No file can grow past a size until this is dropped.
struct FullDisk(Rlimit);

impl FullDisk {
    fn at(file_bytes: u64) -> Self {
        let before = getrlimit(Resource::Fsize);
        setrlimit(Resource::Fsize, Rlimit { current: Some(file_bytes), ..before }).unwrap();
        Self(before)
    }
}

impl Drop for FullDisk {
    fn drop(&mut self) {
        setrlimit(Resource::Fsize, self.0).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_stops_acknowledgements_and_loses_nothing() {
    let _not_fatal = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    let cluster = Cluster::up(3, |_| ()).await;
    let client = cluster.client().await;
    // With the second limit, markers and notes can still be written.
    for (round, file_bytes) in [(0, 0), (20, 1000)] {
        write(&client, round..round + 20).await;
        let full = FullDisk::at(file_bytes);
        let append = JournalRequest::Append { sequence: Sequence(1), entry: "lost".into() };
        assert!(client.call(Request::Journal(Tenure(99), append)).await.is_err());
        cluster
            .until(|| (0..3).filter(|node| cluster.status(*node).fault.is_some()).count() >= 2)
            .await;
        let mut looks = 0;
        // A look can fall in the moment when a node is trying its disk again.
        while !client.status().await.values().flatten().any(|status| status.fault.is_some()) {
            looks += 1;
            assert!(looks < 20, "no node says why it has stopped");
        }
        drop(full);
        cluster.ready().await;
        assert_holds(&client, round + 20).await;
    }
    for node in 0..3 {
        let names =
            fs::read_dir(cluster.directory(node)).unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(names.filter(|name| name != "data" && name != "lock").count(), 0);
    }
}
