//! A log that nobody reads stops no node.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use futures::{StreamExt, stream};
use leaseflow_cluster::Node;
use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::harness::{Api, PATIENCE, TestCluster, eventually};

/// Each abort is a line at the debug level.
const MODULE: &str = r#"
    import { abort, workflow } from "leaseflow";
    export const decline = workflow({ run: () => abort("declined") });
    export const pay = workflow({ run: (tx) => tx.put("paid", 1) });"#;
/// More than a node keeps.
const LINES: usize = 9000;

/// Runs it as under a journald that has hung. The socket is that reader's end.
fn run_unread(node: &Node) -> (Child, UnixStream) {
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b".").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let output = || Stdio::from(OwnedFd::from(writer.try_clone().unwrap()));
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).env("LEASEFLOW_LOG", "info,workflow=debug");
    (command.stdout(output()).stderr(output()).kill_on_drop(true).spawn().unwrap(), reader)
}

async fn ask(node: &Node, path: &str) -> Option<String> {
    let response = Api::new(node.url.clone()).request(Method::GET, path).send().await.ok()?;
    response.error_for_status().ok()?.text().await.ok()
}

#[tokio::test]
async fn nodes_whose_logs_nobody_reads_serve_count_what_they_drop_and_stop() {
    let test = TestCluster::start().await;
    let module = test.place.write("pay.js", MODULE);
    test.worker(0).command(&["deploy", &module, "--allow-removing"]).succeeds();
    let nodes = ["store-0", "worker-0"].map(|name| test.cluster.node(name).unwrap());
    let mut running = Vec::new();
    for node in nodes {
        node.stop().unwrap();
        running.push(run_unread(node));
        eventually("the node to be ready", async || ask(node, "/readyz").await).await;
    }
    let decline = async |_| {
        let request = test.worker(0).request(Method::POST, "/v1/workflows/decline").body("null");
        test.worker(0).settle(request).await.message(409, "aborted", "declined");
    };
    stream::iter(0..LINES).for_each_concurrent(32, decline).await;
    test.worker(0).run("pay", json!(null)).await.result();
    let metrics = ask(nodes[1], "/metrics").await.unwrap();
    let dropped =
        metrics.lines().find_map(|it| it.strip_prefix("leaseflow_log_lines_dropped_total "));
    assert_ne!(dropped.unwrap(), "0");

    // A node that cannot start, since its ports are taken, must not wait to say so.
    let (mut second, _reader) = run_unread(nodes[1]);
    assert_eq!(timeout(PATIENCE, second.wait()).await.unwrap().unwrap().code(), Some(1));
    for (mut child, _reader) in running.into_iter().rev() {
        let pid = Pid::from_raw(child.id().unwrap().cast_signed()).unwrap();
        kill_process(pid, Signal::TERM).unwrap();
        assert!(timeout(PATIENCE, child.wait()).await.unwrap().unwrap().success());
    }
}
