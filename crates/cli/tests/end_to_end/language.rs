//! What the runtime leaves to a cluster: refusing code that older workers would run wrongly, and
//! making a run again once its ids are found to come from a counter.

use leaseflow_cluster::{Cluster, Spec};
use serde_json::json;

use crate::harness::{BINARY, Place, TestCluster};

fn module(body: &str) -> String {
    format!(
        "import {{ workflow }} from 'leaseflow'; let last = 0;
        export const main = workflow({{ run(tx, cents) {{ {body} }} }});"
    )
}

#[tokio::test]
async fn code_that_an_older_worker_would_run_wrongly_waits_for_its_cluster_version() {
    let place = Place::new().await;
    let looping = "for (let n = 0; n < 2; n++) { tx.step('pay', () => n); continue }";
    let plain = place.write("plain.js", &module(""));
    let mended = place.write("mended.js", &module(looping));
    let spec = Spec::new(BINARY, place.path("cluster"), 1, 1, place.base_port);
    let spec = Spec { store_flags: vec!["--newest-version=22".to_owned()], ..spec };
    let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
    test.worker(0).command(&["deploy", &plain, "--allow-removing"]).succeeds();
    test.worker(0).command(&["deploy", &mended]).fails_saying("continue needs cluster version 23");
}

#[tokio::test]
async fn an_id_from_a_counter_in_a_variable_replaces_nothing() {
    let place = Place::new().await;
    let file = place.write(
        "receipts.js",
        &module("tx.put(`receipt:${++last}`, cents); tx.sorted('all').put([last], cents)"),
    );
    let spec = Spec::new(BINARY, place.path("cluster"), 2, 1, place.base_port);
    let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
    test.worker(0).command(&["deploy", &file, "--allow-removing"]).succeeds();
    test.worker(0).run("main", json!(100)).await.result();
    for worker in [0, 1] {
        let reply = test.worker(worker).run("main", json!(250)).await;
        assert!(reply.message(409, "aborted", "exception").contains("comes from a counter"));
    }
    assert_eq!(test.worker(1).get("receipt:1").await, Some(json!(100)));
}
