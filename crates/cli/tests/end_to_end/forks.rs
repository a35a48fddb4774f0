//! An operator's commands leave a stopped replica's history as it is, until the operator has chosen one.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use leaseflow_cluster::{Cluster, Node, Role, Spec};
use leaseflow_store::{Client, NodeStatus};
use reqwest::Method;
use serde_json::json;

use crate::harness::{BINARY, Finished, Place, TestCluster, eventually};

/// Three founders, a spare node with no replicas, and one worker.
struct Lab {
    test: TestCluster,
    stores: Vec<Node>,
    addresses: Vec<String>,
}

impl Lab {
    async fn start() -> Self {
        let place = Place::new().await;
        let mut spec = Spec::new(BINARY, place.path("cluster"), 1, 4, place.base_port);
        (spec.spare_stores, spec.store_flags) = (1, vec!["--replace-after=never".to_owned()]);
        let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
        let stores = Vec::from_iter(test.cluster.with_role(Role::Store).cloned());
        let addresses = stores.iter().map(|store| store.peer_address.to_string()).collect();
        Self { test, stores, addresses }
    }

    fn command(&self, words: &str) -> Finished {
        let words = format!("{words} --stores {}", self.addresses.join(","));
        self.test.worker(0).command(&Vec::from_iter(words.split(' ')))
    }

    fn kill(&self, nodes: &[usize]) {
        nodes.iter().for_each(|node| self.stores[*node].kill().unwrap());
    }

    async fn restart(&self, nodes: &[usize]) {
        for node in nodes {
            self.stores[*node].start().await.unwrap();
        }
    }

    async fn until(
        &self,
        node: u16,
        what: &str,
        is_so: impl Fn(&NodeStatus) -> bool,
    ) -> NodeStatus {
        eventually(what, async || {
            let store = Client::connect_as_operator(&Default::default(), &self.addresses).await;
            store.ok()?.status().await.remove(&node)?.ok().filter(&is_so)
        })
        .await
    }

    /// Its data, and its marker.
    fn folders(&self, node: usize) -> [PathBuf; 2] {
        let mut words = self.stores[node].command.iter().skip_while(|word| *word != "--marker-dir");
        [self.stores[node].dir.join("data"), words.nth(1).unwrap().into()]
    }

    /// Gives the means to put them back. The node must be paused or down.
    fn save(&self, node: usize) -> impl FnOnce() {
        let copies = ["data", "marker"].map(|name| self.test.place.path(name));
        self.folders(node).iter().zip(&copies).for_each(|(folder, to)| copy(folder, to));
        move || copies.iter().zip(self.folders(node)).for_each(|(from, folder)| copy(from, &folder))
    }

    async fn assert_has(&self, numbers: Range<u32>) {
        for number in numbers {
            let value = self.test.worker(0).get(&format!("key-{number}")).await;
            assert_eq!(value, Some(json!(number)), "key-{number}");
        }
    }

    async fn write(&self, numbers: Range<u32>) {
        for number in numbers {
            self.test.worker(0).put(&format!("key-{number}"), json!(number)).await;
        }
    }

    /// Only node 0 has the first 30 keys, since node 1 is put back from a snapshot of its running machine.
    async fn fork(&self) {
        self.stores[1].pause().unwrap();
        let put_back = self.save(1);
        self.stores[1].resume().unwrap();
        self.kill(&[2, 3]);
        self.write(0..30).await;
        let worker = self.test.cluster.node("worker-0").unwrap();
        worker.stop().unwrap();
        self.kill(&[1]);
        let forgotten = self.until(0, "its terms", |_| true).await.groups;
        self.kill(&[0]);
        put_back();
        // Node 0 could win an election in any group where its term is the later, and stop the other two.
        loop {
            self.restart(&[1, 2, 3]).await;
            let groups = self.until(1, "elections", NodeStatus::is_ready).await.groups;
            if groups.iter().zip(&forgotten).all(|(group, own)| group.term > own.term) {
                break;
            }
            self.kill(&[1, 2]);
        }
        worker.start().await.unwrap();
        eventually("the worker to be ready", async || {
            let asked = self.test.worker(0).request(Method::GET, "/readyz").send().await;
            asked.ok()?.status().is_success().then_some(())
        })
        .await;
        self.write(30..60).await;
        assert_eq!(self.test.worker(0).get("key-0").await, None);
        self.restart(&[0]).await;
        self.until(0, "a replica to stop", NodeStatus::has_stopped_replicas).await;
    }
}

fn copy(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn no_group_is_split_beside_a_replica_that_has_stopped() {
    let lab = Lab::start().await;
    lab.command("stores spread --record-groups 9").succeeds();
    lab.fork().await;
    lab.command("stores spread --record-groups 12").fails_saying("choose a history first");
    assert!(lab.command("stores replace 0 3").stderr.contains("Keep its folder"));
    lab.command("stores spread --record-groups 12").succeeds();
}

#[tokio::test]
async fn the_history_of_a_stopped_node_can_be_kept_after_it_is_replaced_and_the_store_has_split() {
    let lab = Lab::start().await;
    lab.command("stores spread --record-groups 9").succeeds();
    lab.fork().await;
    assert!(lab.command("stores replace 0 3").stderr.contains("Keep its folder"));
    lab.command("stores spread --record-groups 12").succeeds();

    // As the runbook has it, and with a reboot of the emptied nodes.
    let worker = lab.test.cluster.node("worker-0").unwrap();
    worker.stop().unwrap();
    lab.kill(&[0, 1, 2, 3]);
    for node in 1..4 {
        fs::remove_dir_all(&lab.folders(node)[0]).unwrap();
        lab.stores[node].forget_marker().unwrap();
    }
    fs::remove_file(lab.folders(0)[0].join("chart")).unwrap();
    lab.restart(&[0, 1, 2, 3]).await;
    worker.start().await.unwrap();
    lab.until(1, "meta to wait", |status| {
        let advice = status.groups.first().and_then(|meta| meta.advice.as_ref());
        advice.is_some_and(|advice| advice.contains("no disk has"))
    })
    .await;
    // A node may not have opened every replica when it is first told, and any group may be the last.
    for key in (0..30).map(|number| format!("key-{number}")) {
        let status = eventually("the worker to answer", async || {
            let asked = lab.test.worker(0).request(Method::GET, &format!("/v1/keys/{key}"));
            let answer = asked.timeout(Duration::from_secs(2)).send().await.ok();
            let status = answer.map(|it| it.status().as_u16()).filter(|it| [200, 404].contains(it));
            if status.is_none() {
                lab.command("go-on-without 1 --accept-data-loss");
            }
            status
        });
        assert_eq!(status.await, 200, "{key} is lost");
    }
    lab.assert_has(0..30).await;
    lab.command("stores spread --record-groups 12").succeeds();
    lab.assert_has(0..30).await;
}
