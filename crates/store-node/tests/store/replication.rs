//! Nodes that stop and come back with their disks intact.

use leaseflow_store::Client;
use leaseflow_store_node::Embedded;

use crate::cluster::{Cluster, assert_holds, once_answered, write};

#[tokio::test(flavor = "multi_thread")]
async fn writes_survive_the_loss_of_each_node_in_turn() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    let client = cluster.client().await;
    for (node, round) in [(0, 0), (1, 20), (2, 40)] {
        write(&client, round..round + 10).await;
        cluster.stop([node]);
        write(&client, round + 10..round + 20).await;
        cluster.start([node]).await;
        cluster.ready().await;
    }
    assert_holds(&client, 60).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn five_replicas_survive_the_loss_of_two() {
    let mut cluster = Cluster::up(5, |config| config.shape.replicas = 5).await;
    let client = cluster.client().await;
    write(&client, 0..10).await;
    cluster.stop([0, 1]);
    write(&client, 10..20).await;
    assert_holds(&client, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_with_its_markers_restarts_without_the_rest() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    let client = cluster.client().await;
    write(&client, 0..10).await;
    cluster.stop(0..3);
    cluster.start([1, 2]).await;
    assert_holds(&client, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_missed_the_log_is_sent_a_snapshot() {
    let mut cluster = Cluster::up(3, |config| config.log_retained_bytes = 32 << 10).await;
    let client = cluster.client().await;
    cluster.stop([2]);
    write(&client, 0..600).await;
    cluster.start([2]).await;
    let applied = |node| cluster.status(node).groups.into_iter().map(|group| group.applied_index);
    cluster.until(|| applied(2).eq(applied(0))).await;
    let (_, metrics) = cluster.get(2, "/metrics").await;
    assert!(!metrics.contains("snapshots_installed_total 0"), "{metrics}");

    cluster.go_on_from_the_disk_of(2).await;
    assert_holds(&client, 600).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_spread_over_more_nodes_and_leaders_return_home() {
    let mut cluster = Cluster::up(4, |config| config.shape.record_groups = 4).await;
    let client = once_answered(|| Client::connect(&cluster.configs[0].peers[3..])).await.unwrap();
    cluster.stop([0]);
    write(&client, 0..10).await;
    cluster.start([0]).await;
    let is_home = |node| {
        let status = cluster.status(node);
        status.is_ready()
            && status.groups.iter().all(|group| group.leader == Some(group.replicas[0]))
    };
    cluster.until(|| (0..4).all(is_home)).await;
    assert_holds(&client, 10).await;
}

/// Only then do a node's two logs begin with different entries. The simulation's disk has no such logs.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_each_have_only_some_groups_start_with_no_fault() {
    let mut cluster = Cluster::up(6, |_| ()).await;
    let client = cluster.client().await;
    write(&client, 0..10).await;
    for _ in 0..2 {
        assert_holds(&client, 10).await;
        for node in 0..6 {
            let (_, metrics) = cluster.get(node, "/metrics").await;
            assert!(metrics.contains("faults_total 0"), "{metrics}");
        }
        cluster.stop(0..6);
        cluster.start(0..6).await;
        cluster.ready().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_embedded_store_is_durable() {
    let directory = tempfile::tempdir().unwrap();
    let store = Embedded::open(directory.path()).await.unwrap();
    write(store.client(), 0..10).await;
    drop(store);
    assert_holds(Embedded::open(directory.path()).await.unwrap().client(), 10).await;
}
