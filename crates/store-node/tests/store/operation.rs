//! What an operator sees, and the mistakes that one can make.

use std::io::ErrorKind::AddrInUse;
use std::net::SocketAddr;
use std::time::Duration;

use leaseflow_protocol::Key;
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Request, Shard, Store};
use leaseflow_store::{Client, ClusterId, Error, NodeConfig, NodeStatus, Shape};
use leaseflow_store_node::Node;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{Cluster, once_answered};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_what_is_not_its_own() {
    let mut cluster = Cluster::up(1, |_| ()).await;
    let config = cluster.configs[0].clone();
    let start = async |config| Node::start(config).await.err().expect("it must not start");
    assert!(matches!(start(config.clone()).await, Error::Locked(_)));
    let directory = cluster.scratch.path().join("other");
    let duplicate = NodeConfig { directory, ..config.clone() };
    assert!(matches!(start(duplicate.clone()).await, Error::Locked(_)));
    let neighbour = NodeConfig { cluster: ClusterId(1), ..duplicate };
    assert!(matches!(start(neighbour).await, Error::Listen(it) if it.kind() == AddrInUse));

    cluster.stop([0]);
    assert!(matches!(Node::create(&config), Err(Error::AlreadyCreated(_))));
    let stranger = NodeConfig { cluster: ClusterId(1), ..config };
    assert!(matches!(start(stranger).await, Error::Foreign { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_folders_are_not_a_new_cluster() {
    let mut cluster = Cluster::plan(3, |_| ());
    cluster.start(0..3).await;
    let advice = || cluster.status(0).groups.first()?.advice.clone();
    cluster.until(|| advice().is_some_and(|advice| advice.contains("create it first"))).await;
    assert!(cluster.client().await.call(Request::Meta(MetaRequest::View)).await.is_err());
    assert_eq!(cluster.get(0, "/healthz").await.0, 200);
    assert_eq!(cluster.get(0, "/readyz").await.0, 503);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_is_served_over_http_and_to_clients() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    let status: NodeStatus = serde_json::from_str(&cluster.get(1, "/v1/status").await.1).unwrap();
    assert_eq!((status.name.as_str(), status.groups.len()), ("store-1", 5));
    cluster.stop([1]);
    let client = cluster.client().await;
    assert_eq!(client.cluster(), status.cluster);
    let answered: Vec<_> = client.status().await.values().map(Result::is_ok).collect();
    assert_eq!(answered, [true, false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_never_takes_one_node_for_another() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    let mut rotated = cluster.configs[0].peers.clone();
    rotated.rotate_left(1);
    assert!(once_answered(|| Client::connect(&rotated)).await.err().unwrap().0.contains("order"));

    let client = cluster.client().await;
    cluster.stop([0]);
    cluster.wipe(0);
    cluster.configs[0].cluster = ClusterId(1);
    cluster.start([0]).await;
    cluster.until(|| !cluster.status(0).groups.is_empty()).await;
    assert!(client.status().await[&0].as_ref().unwrap_err().0.contains("check the addresses"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_is_refused_by_every_shard_but_its_own() {
    let cluster = Cluster::up(1, |_| ()).await;
    let (client, key) = (cluster.client().await, Key::user("somewhere"));
    for shard in (0..3).map(Shard) {
        let reply = client.call(Request::Records(shard, RecordRequest::Read(vec![key.clone()])));
        assert_eq!(reply.await.is_ok(), shard == client.layout().shard_of(&key));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_with_a_gap_is_not_taken_for_the_order_of_indexes() {
    let mut cluster = Cluster::plan(5, |config| config.shape = Shape::for_nodes(3));
    cluster.start([0]).await;
    let mut peers = cluster.configs[0].peers.clone();
    peers.remove(2);
    let client = once_answered(|| Client::connect(&peers)).await.unwrap();
    assert_eq!(client.address(3).as_ref(), Some(&cluster.configs[0].peers[3]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_may_list_any_nodes_in_any_order_and_by_any_name() {
    let mut cluster = Cluster::plan(5, |config| config.shape = Shape::for_nodes(3));
    cluster.start([0, 3]).await;
    let peers = &cluster.configs[0].peers;
    // The same address, but not the same text.
    let renamed = |node: usize| peers[node].replace(':', ":0");
    for listed in [vec![0, 1, 3, 4], vec![4, 3, 2, 1, 0]] {
        let listed: Vec<_> = listed.into_iter().map(renamed).collect();
        let transport = Default::default();
        let client =
            once_answered(|| Client::connect_as_operator(&transport, &listed)).await.unwrap();
        for (node, peer) in (0..).zip(peers) {
            assert_eq!(&client.address(node).unwrap().replace(":0", ":"), peer);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_node_with_a_live_ones_index_stops_and_says_why() {
    let mut cluster = Cluster::plan(5, |config| config.shape = Shape::for_nodes(3));
    let spare = cluster.configs.pop().unwrap();
    // So the initial nodes know node 3 only by what it announces.
    for founder in &mut cluster.configs[..3] {
        founder.peers.truncate(3);
        Node::create(founder).unwrap();
    }
    cluster.configs[3].peers.truncate(4);
    cluster.start(0..4).await;
    cluster.ready().await;
    let original = cluster.configs[3].peers[3].clone();
    while cluster.client().await.address(3).is_none() {}

    for address in [spare.peer_listen.to_string(), original.clone()] {
        let peers = [&spare.peers[..3], &[address]].concat();
        let config = NodeConfig { index: 3, peers, marker_directory: None, ..spare.clone() };
        let duplicate = Node::start(config).await.unwrap();
        cluster
            .until(|| duplicate.status().fault.is_some_and(|it| it.contains("already running")))
            .await;
        assert_eq!(cluster.client().await.address(3).as_ref(), Some(&original));
        assert_eq!(cluster.status(3).fault, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_node_with_a_live_ones_index_casts_no_doubt_on_its_marker() {
    let mut cluster = Cluster::plan(4, |config| config.shape = Shape::for_nodes(3));
    let spare = cluster.configs.pop().unwrap();
    for founder in &mut cluster.configs {
        founder.peers.truncate(3);
        Node::create(founder).unwrap();
    }
    start_and_restart_node_2(&mut cluster).await;

    let peers = [&spare.peers[..2], &[spare.peer_listen.to_string()]].concat();
    assert_duplicate_of_node_2_is_harmless(&cluster, NodeConfig { peers, ..spare }).await;
}

/// Its disk knows of the live node's run, as that of a clone does. It reaches its peers sooner than that node.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_with_a_copy_of_its_folder() {
    let mut cluster = Cluster::plan(4, |config| config.shape = Shape::for_nodes(3));
    let spare = cluster.configs.pop().unwrap();
    let distant = behind_slow_dials(cluster.configs[2].peer_listen).await;
    for founder in &mut cluster.configs {
        founder.peers.splice(2.., [distant.to_string()]);
        Node::create(founder).unwrap();
    }
    start_and_restart_node_2(&mut cluster).await;

    let (data, copy) = (cluster.directory(2).join("data"), spare.directory.join("data"));
    std::fs::create_dir_all(&copy).unwrap();
    for name in ["identity.json", "chart"] {
        std::fs::copy(data.join(name), copy.join(name)).unwrap();
    }
    let peers = cluster.configs[2].peers.clone();
    assert_duplicate_of_node_2_is_harmless(&cluster, NodeConfig { peers, ..spare }).await;
}

async fn start_and_restart_node_2(cluster: &mut Cluster) {
    cluster.start(0..3).await;
    cluster.ready().await;
    cluster.stop([2]);
    cluster.start([2]).await;
    cluster.ready().await;
}

async fn assert_duplicate_of_node_2_is_harmless(cluster: &Cluster, spare: NodeConfig) {
    let before = faults(cluster, 2).await;
    let duplicate =
        Node::start(NodeConfig { index: 2, marker_directory: None, ..spare }).await.unwrap();
    cluster
        .until(|| duplicate.status().fault.is_some_and(|it| it.contains("already running")))
        .await;
    // Two rounds of gossip.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(faults(cluster, 2).await, before);
}

async fn faults(cluster: &Cluster, node: usize) -> String {
    let metrics = cluster.get(node, "/metrics").await.1;
    metrics.lines().find(|line| line.contains("faults_total")).unwrap().to_owned()
}

/// Another address for `target`, at which each connection takes a while to get through.
async fn behind_slow_dials(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind((target.ip(), 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(100)).await;
                copy_bidirectional(&mut caller, &mut TcpStream::connect(target).await?).await
            });
        }
    });
    address
}
