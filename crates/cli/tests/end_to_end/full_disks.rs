//! Writes are refused while a majority's disks are nearly full, and only then.

use reqwest::Method;
use serde_json::json;

use crate::harness::{Reply, TestCluster, eventually};

async fn restart(test: &TestCluster, name: &str, reserve_mib: u64) {
    let mut node = test.cluster.node(name).unwrap().clone();
    node.stop().unwrap();
    node.command.push(format!("--reserve-mib={reserve_mib}"));
    node.start().await.unwrap();
    test.cluster.wait_until_ready().await.unwrap();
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
