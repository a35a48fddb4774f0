//! What the runtime leaves to a cluster: refusing code that older workers would run wrongly.

use leaseflow_cluster::{Cluster, Spec};

use crate::harness::{BINARY, Place, TestCluster};

fn module(body: &str) -> String {
    format!(
        "import {{ workflow }} from 'leaseflow';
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
