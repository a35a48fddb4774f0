//! Writes are refused while a majority's disks are nearly full, and only then.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use leaseflow_protocol::Key;
use leaseflow_protocol::load::{LoadStep, LoadWrites};
use leaseflow_protocol::store::{self, MetaRequest, Request, Store};
use leaseflow_store::Client;
use reqwest::Method;
use serde_json::json;

use crate::harness::{Reply, TestCluster, eventually};
use crate::shortages::small_cluster;

const CLEANUP: &str = r#"import { workflow } from "leaseflow";
export const put = workflow({ run: (tx) => void tx.put("probe", 1) });
export const purge = workflow({
  run(tx, a: { key: string }) {
    if (typeof tx.get(a.key) === "string") tx.delete(a.key);
  },
});"#;

async fn restart(test: &TestCluster, name: &str, reserve_mib: u64) {
    set_reserve(test, name, reserve_mib).await;
    test.cluster.wait_until_ready().await.unwrap();
}

async fn set_reserve(test: &TestCluster, name: &str, reserve_mib: u64) {
    let mut node = test.cluster.node(name).unwrap().clone();
    node.stop().unwrap();
    node.command.push(format!("--reserve-mib={reserve_mib}"));
    node.start().await.unwrap();
}

#[tokio::test]
async fn nearly_full_disks_refuse_writes_and_serve_reads_and_deletes() {
    let test = TestCluster::start().await;
    let api = test.worker(0);
    let increment = async |key: &str| api.run("increment", json!({"keys": [key]})).await;
    restart(&test, "store-0", u64::MAX).await;
    let status = api.command(&["status"]).succeeds();
    assert!(status.contains("GiB free") && status.contains("store-0 is nearly full"), "{status}");
    for key in ["kept", "spare"] {
        assert_eq!(increment(key).await.result(), &json!([1]));
    }

    restart(&test, "store-1", u64::MAX).await;
    let try_once = async |key: &str| {
        Reply::to(
            api.request(Method::POST, "/v1/workflows/increment").json(&json!({"keys": [key]})),
        )
        .await
    };
    eventually("a refusal", async || {
        try_once("probe").await.body["message"].as_str()?.contains("full").then_some(())
    })
    .await;
    assert!(try_once("kept").await.message(503, "refused", "unavailable").contains("nearly full"));
    assert_eq!(api.get("kept").await, Some(json!(1)));
    api.run("remove", json!({"key": "spare"})).await.result();
    assert_eq!(api.get("spare").await, None);

    restart(&test, "store-1", 0).await;
    assert_eq!(increment("kept").await.result(), &json!([2]));
}

/// Restarts the only store node, and waits until the membership service knows how it stands.
async fn set_full(test: &TestCluster, is_full: bool) -> Client {
    set_reserve(test, "store-0", if is_full { u64::MAX } else { 0 }).await;
    let addresses = [test.cluster.node("store-0").unwrap().peer_address.to_string()];
    let store = eventually("the node", async || Client::connect(&addresses).await.ok()).await;
    eventually("its report", async || match store.call(Request::Meta(MetaRequest::View)).await {
        Ok(store::Reply::View(view)) => (view.full_node.is_some() == is_full).then_some(()),
        _ => None,
    })
    .await;
    store
}

fn table_bytes(path: &Path) -> u64 {
    let is_table = path.extension().is_some_and(|ending| ending == "sst");
    let within = fs::read_dir(path).into_iter().flatten().flatten();
    let own = path.metadata().ok().filter(|_| is_table).map(|it| it.len());
    within.map(|entry| table_bytes(&entry.path())).chain(own).sum()
}

#[tokio::test]
async fn a_job_that_deletes_a_few_large_keys_from_a_full_disk_ends_and_frees_their_room() {
    let test = small_cluster(1).await;
    let api = test.worker(0);
    api.command(&["deploy", &test.place.write("cleanup.ts", CLEANUP), "--allow-removing"])
        .succeeds();
    let line = |number| {
        let word = |_| format!("{:016x}", RandomState::new().hash_one(0));
        let noise = || json!(String::from_iter((0..3000).map(word)));
        let value = if number < 80 && number % 2 == 0 { noise() } else { json!(1) };
        let kind = if number < 80 { "ride" } else { "account" };
        format!("{}\n", json!({"key": format!("{kind}:{number}"), "value": value}))
    };
    api.command_with_input(&["import", "-"], &String::from_iter((0..10_000).map(line))).succeeds();
    let folder = test.place.path("cluster");
    let bytes = || {
        let tables = fs::read_dir(folder.join("store-0/data/tables")).unwrap().flatten();
        let records = tables.filter(|it| it.file_name().to_string_lossy().starts_with("records"));
        records.map(|it| table_bytes(&it.path())).sum::<u64>()
    };
    set_full(&test, true).await;
    eventually("the rides to be saved", async || (bytes() > 1_500_000).then_some(())).await;
    eventually("a refusal", async || {
        let reply = Reply::to(api.request(Method::POST, "/v1/workflows/put").json(&1)).await;
        reply.body["message"].as_str()?.contains("full").then_some(())
    })
    .await;

    api.spawn(&folder, &["each", "ride:", "--run", "purge", "--id", "purge"])
        .finished()
        .await
        .succeeds();
    eventually("their room", async || (bytes() < 750_000).then_some(())).await;
    assert_eq!(
        api.command(&["export"]).succeeds().lines().count(),
        10_000 - 40 + usize::from(api.get("probe").await.is_some())
    );
}

#[tokio::test]
async fn a_restore_and_a_split_wait_for_room() {
    let (test, mut writes) = (small_cluster(1).await, LoadWrites::default());
    let client = leaseflow_client::Client::connect([&test.worker(0).url]).await.unwrap();
    client.take_load_step(&LoadStep::Begin("backup".into())).await.unwrap();
    writes.push(&Key::user("a"), &Some("1".into()));
    let batch = writes.encode("backup", 1);
    let load = async || client.load_batch(batch.clone().into()).await;
    let store = set_full(&test, true).await;
    eventually("the reason", async || {
        load().await.unwrap_err().to_string().contains("store-0 is nearly full").then_some(())
    })
    .await;

    let (mut wanted, waits) = (store.group_counts(), tokio::sync::Notify::new());
    wanted.records += 1;
    let report = |progress| {
        if format!("{progress:?}").contains("no room") {
            waits.notify_one();
        }
    };
    tokio::select! {
        spread = store.spread(wanted, report) => panic!("it did not wait: {spread:?}"),
        () = waits.notified() => {}
    }

    set_full(&test, false).await;
    eventually("the batch", async || load().await.ok()).await;
    store.spread(wanted, drop).await.unwrap();
}
