//! Changing a cluster's nodes while it runs, and running two versions by mistake.

use std::io::{Read, Write};
use std::net::TcpStream;

use leaseflow_cluster::{Cluster, Role, Spec};
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use crate::harness::{Api, Finished, Place, TestCluster, eventually, leaseflow};

fn run(place: &Place, command: &str) -> Finished {
    leaseflow(&place.path(""), &command.split(' ').collect::<Vec<_>>())
}

#[tokio::test]
async fn a_cluster_grows_and_outlives_the_nodes_that_founded_it() {
    let place = Place::with_ports(Spec::port_count(2, 6)).await;
    let port = place.base_port;
    run(&place, &format!("cluster up --dir=here --workers=1 --base-port={port}")).succeeds();
    let test = TestCluster::adopt(Cluster::open(&place.path("here")).unwrap(), place);
    let (place, first) = (&test.place, test.worker(0));
    first.put("key", json!("kept")).await;
    let pid = test.cluster.node("worker-0").unwrap().pid();

    let growing = run(place, "cluster up --dir=here --workers=2 --stores=6");
    let grown = Cluster::open(&place.path("here")).unwrap().down_on_drop();
    assert!(growing.stderr.contains("[12/12] moving"), "{growing:?}");
    growing.succeeds();
    let stores: Vec<_> = grown.with_role(Role::Store).collect();
    let change = |what| run(place, &format!("stores {what} --stores={}", stores[3].peer_address));
    change("remove 0 1 2 3").fails_saying("3 replicas need as many nodes");
    change("add 6").fails_saying("start it first");
    change("remove 0 1 2").succeeds();
    assert!(!change("remove 0 1 2").stderr.contains("moving"));
    assert!(first.command(&["status"]).succeeds().contains("store-5"));
    stores[..3].iter().for_each(|founder| founder.kill().unwrap());

    // The first worker was told only of the founders, and has not restarted since.
    assert_eq!(first.get("key").await, Some(json!("kept")));
    first.put("later", json!(1)).await;
    assert_eq!(grown.node("worker-0").unwrap().pid(), pid);

    for store in &stores[3..] {
        store.kill().and_then(|()| store.forget_marker()).unwrap();
    }
    for store in &stores[3..] {
        store.start().await.unwrap();
    }
    let second = Api::new(grown.node("worker-1").unwrap().url.clone());
    assert_eq!(second.get("later").await, Some(json!(1)));
}

#[tokio::test]
async fn every_node_tells_a_peer_of_another_version_what_to_do() {
    let test = TestCluster::start().await;
    // Each is a frame's length, and then a greeting in format 99.
    let greetings: [(_, &[u8]); 2] =
        [("store-0", b"\x09\0\0\0lf-store\x63"), ("worker-0", b"\x03\0\0\0\x63\0\0")];
    for (name, greeting) in greetings {
        let mut peer = TcpStream::connect(test.cluster.node(name).unwrap().peer_address).unwrap();
        peer.write_all(greeting).unwrap();
        let mut reply = Vec::new();
        peer.read_to_end(&mut reply).unwrap();
        let reply = String::from_utf8_lossy(&reply);
        assert!(reply.contains("99; run") && reply.contains("version"), "{name}: {reply}");
    }
}

#[tokio::test]
async fn a_store_node_says_why_a_peer_of_another_version_turns_it_away() {
    let test = TestCluster::start().await;
    let [node, peer] = ["store-0", "store-2"].map(|name| test.cluster.node(name).unwrap());
    peer.kill().unwrap();
    let bind = async || TcpListener::bind(peer.peer_address).await.ok();
    let (listener, mut callers) = (eventually("its port", bind).await, Vec::new());
    let refusing = async {
        loop {
            let (mut caller, _) = listener.accept().await.unwrap();
            // A frame's length, and then a refusal.
            caller.write_all(b"\x15\0\0\0\x01\x13it speaks format 99").await.ok();
            callers.push(caller);
        }
    };
    let log = || std::fs::read_to_string(&node.log).unwrap();
    tokio::select! {
        () = eventually("the reason", async || log().contains("format 99").then_some(())) => {}
        () = refusing => {}
    }
}

#[tokio::test]
async fn a_cluster_with_one_replica_does_not_grow_to_look_like_one_with_three() {
    let place = Place::new().await;
    let port = place.base_port;
    run(&place, &format!("cluster up --dir=here --workers=1 --stores=1 --base-port={port}"))
        .succeeds();
    let growing = run(&place, "cluster up --dir=here --workers=2 --stores=3");
    let cluster = Cluster::open(&place.path("here")).unwrap().down_on_drop();
    growing.fails_saying("one replica");
    assert_eq!(cluster.nodes().len(), 2);
}
