//! Real processes that are short of descriptors, or whose disk never answers.

use std::fs;
use std::iter;
use std::net::TcpStream;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_cluster::{Cluster, Node, Spec};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, MetaRequest, Request, Sequence, Store};
use leaseflow_store::Client;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::json;
use tokio::time::timeout;

use crate::harness::{Api, BINARY, PATIENCE, Place, TestCluster, eventually};

fn pid(node: &Node) -> Pid {
    Pid::from_raw(node.pid().unwrap() as i32).unwrap()
}

fn descriptors(node: &Node) -> u64 {
    fs::read_dir(format!("/proc/{}/fd", node.pid().unwrap())).unwrap().count() as u64
}

fn limit_descriptors(node: &Node, limit: u64) {
    let limit = Rlimit { current: Some(limit), maximum: Some(limit) };
    prlimit(Some(pid(node)), Resource::Nofile, limit).unwrap();
}

pub(crate) async fn small_cluster(stores: usize) -> TestCluster {
    let place = Place::new().await;
    let spec = Spec::new(BINARY, place.path("cluster"), 1, stores, place.base_port);
    TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place)
}

#[tokio::test]
async fn a_store_nodes_clients_leave_room_for_its_peers() {
    const DESCRIPTORS_MAX: u64 = 512;
    let test = small_cluster(3).await;
    let nodes = [0, 1, 2].map(|index| test.cluster.node(&format!("store-{index}")).unwrap());
    let addresses = nodes.map(|node| node.peer_address.to_string());
    let connect =
        async |_| eventually("a node", async || Client::connect(&addresses).await.ok()).await;
    let clients = join_all((0..DESCRIPTORS_MAX / 4).map(connect)).await;
    for node in &nodes[1..] {
        node.kill().unwrap();
        node.forget_marker().unwrap();
    }
    limit_descriptors(nodes[0], DESCRIPTORS_MAX);
    let read = JournalRequest::Read { after: Sequence(0) };
    let requests = [Request::Meta(MetaRequest::View), Request::Journal(Tenure(1), read)];
    let call = async |(client, request): (&Client, &Request)| loop {
        client.call(request.clone()).await.ok();
    };
    let calls = clients.iter().flat_map(|client| iter::repeat(client).zip(&requests));
    let checking = async {
        let is_crowded = || descriptors(nodes[0]) >= DESCRIPTORS_MAX * 5 / 8;
        eventually("a crowd", async || is_crowded().then_some(())).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        for node in &nodes[1..] {
            node.start().await.unwrap();
        }
        for node in &nodes[1..] {
            let api = Api::new(node.url.clone());
            let asking = || api.request(reqwest::Method::GET, "/readyz").send();
            eventually("readiness", async || asking().await.ok()?.error_for_status().ok()).await;
        }
    };
    tokio::select! {
        _ = join_all(calls.map(call)) => {}
        () = checking => {}
    }
}

#[tokio::test]
async fn a_workers_clients_leave_it_room_to_dial_the_store() {
    const DESCRIPTORS_MAX: u64 = 256;
    let test = small_cluster(1).await;
    let [worker, store] = ["worker-0", "store-0"].map(|name| test.cluster.node(name).unwrap());
    // This connection is kept.
    test.worker(0).put("key", json!(1)).await;
    store.kill().unwrap();
    limit_descriptors(worker, DESCRIPTORS_MAX);
    let _idle = Vec::from_iter(
        (0..DESCRIPTORS_MAX).map(|_| TcpStream::connect(worker.http_address).unwrap()),
    );
    eventually("a crowd", async || (descriptors(worker) > DESCRIPTORS_MAX / 2).then_some(())).await;
    store.start().await.unwrap();
    test.worker(0).put("key", json!(2)).await;
}

#[tokio::test]
async fn a_store_node_whose_disk_hangs_still_stops_when_it_is_told_to() {
    let test = small_cluster(1).await;
    let node = test.cluster.node("store-0").unwrap();
    node.kill().unwrap();
    // To read a pipe that nobody writes to takes for ever.
    let placement = node.dir.join("data/chart");
    fs::remove_file(&placement).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&placement).status().unwrap().success());
    let mut command = tokio::process::Command::new(&node.command[0]);
    command.args(&node.command[1..]).stderr(Stdio::null()).kill_on_drop(true);
    let mut process = command.spawn().unwrap();
    // This succeeds only once the node has the pipe open. Before that, it could stop cleanly.
    let mut writing = fs::OpenOptions::new();
    writing.write(true).custom_flags(libc::O_NONBLOCK);
    let _writer = eventually("its read", async || writing.open(&placement).ok()).await;
    kill_process(pid(node), Signal::TERM).unwrap();
    let status = timeout(PATIENCE, process.wait()).await.expect("it ignores SIGTERM").unwrap();
    assert_eq!(status.code(), Some(1));
}
