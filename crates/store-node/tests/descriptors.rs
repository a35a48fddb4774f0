//! Callers who would take every descriptor, and a process that really runs out of them.
//!
//! The limit holds for a whole process, so this test has one to itself.

#[allow(dead_code, reason = "shared with the other tests")]
#[path = "store/cluster.rs"]
mod cluster;

use std::fs::{self, File};
use std::iter;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use self::cluster::{Cluster, assert_holds, write};

const DESCRIPTORS_MAX: u64 = 2048;
/// Less than a caller is given for its greeting.
const LOCKOUT_MAX: Duration = Duration::from_secs(10);

/// Another process, which holds more idle connections to `port` than this one could take.
async fn flood(port: SocketAddr) -> Child {
    let script = format!(
        "ulimit -n hard; for _ in $(seq {DESCRIPTORS_MAX}); do exec {{idle}}<>/dev/tcp/{}/{}; done; \
         echo; read",
        port.ip(),
        port.port()
    );
    let mut bash = Command::new("bash");
    bash.args(["-c", &script]).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut flood = bash.spawn().unwrap();
    flood.stdout.take().unwrap().read_u8().await.unwrap();
    flood
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_keeps_its_data_and_its_callers_when_descriptors_are_short() {
    let limit = Rlimit { current: Some(DESCRIPTORS_MAX), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let cluster = Cluster::up(3, |config| config.log_retained_bytes = 4 << 10).await;

    let floods =
        [flood(cluster.configs[0].peer_listen).await, flood(cluster.configs[0].http_listen).await];
    let serving = async {
        let client = cluster.client().await;
        assert_eq!(client.status().await.values().flatten().count(), 3);
        assert_eq!(cluster.get(0, "/healthz").await.0, 200);
        client
    };
    let client = timeout(LOCKOUT_MAX, serving).await.expect("real callers are locked out");
    write(&client, 0..50).await;
    for node in 0..3 {
        let metrics = cluster.get(node, "/metrics").await.1;
        assert!(metrics.contains("faults_total 0\n"), "storage was short of descriptors");
    }
    drop(floods);

    for (round, free) in [(50, 1), (100, 2), (150, 3)] {
        let mut taken: Vec<_> = iter::from_fn(|| File::open("/dev/null").ok()).collect();
        taken.truncate(taken.len() - free);
        let relief = async move {
            tokio::time::sleep(Duration::from_secs(2)).await;
            drop(taken);
        };
        tokio::join!(write(&client, round..round + 50), relief);
        cluster.ready().await;
    }
    assert_holds(&client, 200).await;
    for node in 0..3 {
        assert_eq!(fs::read_dir(cluster.directory(node)).unwrap().count(), 2, "data was set aside");
    }
}
