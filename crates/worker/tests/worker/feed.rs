//! No reader of the change feed is left waiting for good.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::TryStreamExt;
use leaseflow_protocol::archive::Setting;
use leaseflow_protocol::feed::FeedQuery;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::fixture::{Node, PATIENCE, TestStore, cluster, eventually};

const READERS_MAX: usize = 16;

async fn archiving() -> (Arc<TestStore>, Node, TempDir) {
    let ((store, [node]), folder) = (cluster().await, tempfile::tempdir().unwrap());
    start_archive(&node, &folder).await;
    (store, node, folder)
}

async fn start_archive(node: &Node, folder: &TempDir) {
    let url = format!("file://{}", folder.path().display());
    node.client.start_archive(&Setting { url, keep_ms: u64::MAX }).await.unwrap();
    eventually(async || node.client.archive().await.is_ok_and(|it| it.has_base())).await;
}

async fn whole_feed(node: &Node) -> Option<String> {
    let chunks = node.client.changes(FeedQuery { prefix: "none".into(), ..Default::default() });
    String::from_utf8(chunks.map_ok(Vec::from).try_concat().await.ok()?).ok()
}

async fn follow(node: &Node) -> reqwest::Response {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.get(format!("{}/v1/changes?follow=true", node.worker.url()));
    let request = request.header("leaseflow-timeout-ms", PATIENCE.as_millis().to_string());
    request.send().await.unwrap().error_for_status().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_feed_breaks_off_when_its_worker_cannot_reach_the_store() {
    let (store, node, _folder) = archiving().await;
    let following = follow(&node).await;
    store.down.store(true, SeqCst);
    assert!(!timeout(PATIENCE, following.bytes()).await.unwrap().unwrap_err().is_timeout());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_that_do_not_read_give_way_to_another() {
    let (_store, node, _folder) = archiving().await;
    // More than a connection's buffers hold.
    let value = format!("{:?}", "v".repeat(60_000));
    let pairs = (0..200).map(|key| (key.to_string(), value.clone().into()));
    node.client.import(pairs).await.unwrap();
    let mut stalled = Vec::new();
    for _ in 0..READERS_MAX {
        stalled.push(follow(&node).await);
    }
    eventually(async || whole_feed(&node).await.is_some()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hole_in_a_timeline_that_has_ended_is_a_gap() {
    let (_store, node, folder) = archiving().await;
    let sorted = |folder| {
        let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
        // Their names are numbers.
        paths.sort_by_key(|path| (path.as_os_str().len(), path.clone()));
        paths
    };
    let periods = || sorted(sorted(folder.path().join("timelines"))[0].join("cuts"));
    let cuts = || Vec::from_iter(periods().into_iter().flat_map(sorted));
    eventually(async || cuts().len() > 4).await;
    node.client.stop_archive().await.unwrap();
    start_archive(&node, &folder).await;
    let cuts = cuts();
    for hole in [cuts.len() - 1, 2, 0] {
        fs::write(&cuts[hole], "damaged").unwrap();
        eventually(async || whole_feed(&node).await.is_some_and(|it| it.contains(r#""gap":"#)))
            .await;
    }
}
