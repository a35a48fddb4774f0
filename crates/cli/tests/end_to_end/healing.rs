//! A store that heals, as its operator sees it.

use leaseflow_cluster::{Cluster, Role, Spec};
use serde_json::json;

use crate::harness::{Place, TestCluster, eventually, leaseflow};

#[tokio::test]
async fn status_follows_a_store_that_is_paused_heals_gets_stuck_and_takes_a_node_back() {
    let place = Place::with_ports(Spec::port_count(1, 4)).await;
    let binary = env!("CARGO_BIN_EXE_leaseflow");
    let spec = Spec::new(binary, place.path("cluster"), 1, 4, place.base_port);
    let spec = Spec { spare_stores: 1, store_flags: vec!["--replace-after=2s".into()], ..spec };
    let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
    let (worker, stores) = (test.worker(0), Vec::from_iter(test.cluster.with_role(Role::Store)));
    let at = format!("--stores={}", stores[2].peer_address);
    let tell = |words: &[&str]| {
        leaseflow(&test.place.path(""), &[&["stores"], words, &[&at]].concat()).succeeds()
    };
    let check = || worker.command(&["status", "--check"]);
    let until_it_says = async |words: &str| {
        eventually(words, async || check().stdout.contains(words).then_some(())).await;
    };
    worker.put("key", json!("kept")).await;

    tell(&["pause", "--for", "1h"]);
    stores[0].kill().unwrap();
    until_it_says("Healing: paused for").await;
    check().fails_saying("store-0 has replicas, and does not answer");
    tell(&["resume"]);
    until_it_says("Healing: every group has all its replicas").await;
    eventually("a clean check", async || check().stderr.is_empty().then_some(())).await;

    stores[1].kill().unwrap();
    until_it_says("store node 1 is dead, and there is nowhere left").await;
    stores[0].start().await.unwrap();
    until_it_says("Healing: every group has all its replicas").await;

    tell(&["pause"]);
    stores[1].start().await.unwrap();
    let tables = || std::fs::read_dir(stores[1].dir.join("data/tables")).unwrap().count();
    eventually("its tables to go", async || (tables() == 0).then_some(())).await;
    tell(&["replace", "3", "1"]);
    [0, 3].into_iter().for_each(|node| stores[node].kill().unwrap());
    worker.put("later", json!(1)).await;
    assert_eq!(worker.get("key").await, Some(json!("kept")));
    assert!(!std::fs::read_to_string(&stores[1].log).unwrap().contains("will start again"));
}
