//! Earlier copies of a store or of its archive, which nothing tells from the real ones.

use std::process::Command;
use std::sync::Arc;

use leaseflow_archive::Archive;
use leaseflow_protocol::archive::Setting;
use leaseflow_protocol::store::{MetaRequest, Request, Store};
use leaseflow_protocol::time::{Tick, Timeline};
use tempfile::TempDir;

use crate::fixture::{Node, TestStore, cluster, config, eventually, join};
use crate::promotion::progress;

fn url(folder: &TempDir) -> String {
    format!("file://{}", folder.path().display())
}

async fn start_archive(node: &Node) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    node.client.start_archive(&Setting { url: url(&folder), keep_ms: u64::MAX }).await.unwrap();
    eventually(async || node.client.archive().await.unwrap().has_base()).await;
    folder
}

fn copy_of(store: &TestStore) -> Arc<TestStore> {
    let copy = TestStore::new();
    *copy.memory.lock() = store.memory.lock().clone();
    copy
}

async fn last_cut(store: &TestStore) -> Option<(Timeline, Tick)> {
    let progress = progress(store).await;
    Some((progress.archiving?.timeline, progress.written?))
}

async fn archive_a_commit(node: &Node, store: &TestStore) {
    node.add(&["a"]).await;
    let now = progress(store).await.archiving.unwrap();
    eventually(async || last_cut(store).await > Some((now.timeline, now.tick_max()))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue")]
async fn a_copy_that_starts_while_the_live_workers_are_stopped_leaves_the_archive_alone() {
    let (store, [live]) = cluster().await;
    let (_folder, tenure) = (start_archive(&live).await, live.tenure().await);
    // The first may yet see the live worker's last write arrive.
    let copies = [copy_of(&store), copy_of(&store)];
    archive_a_commit(&live, &store).await;
    live.worker.shutdown().await;
    for copy in copies {
        copy.call(Request::Meta(MetaRequest::Resign(tenure))).await.unwrap();
        let (last, _node) = (last_cut(&store).await, join(&copy, config("copy")).await);
        let is_off = async || progress(&copy).await.archiving.is_none();
        eventually(async || is_off().await || last_cut(&copy).await > last).await;
        assert!(is_off().await, "known issue: the copy writes the live cluster's archive");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue")]
async fn an_ended_clusters_archive_that_is_put_back_whole_does_not_pass_for_the_latest() {
    let (store, [node]) = cluster().await;
    let (folder, aside) = (start_archive(&node).await, tempfile::tempdir().unwrap());
    let earlier = aside.path().join("earlier");
    node.worker.shutdown().await;
    // A write may still be under way.
    let succeeds = |program: &str, flag: &str| {
        let output = Command::new(program).arg(flag).args([folder.path(), &earlier]).output();
        output.unwrap().status.success()
    };
    eventually(async || {
        std::fs::remove_dir_all(&earlier).ok();
        succeeds("cp", "-a") && succeeds("diff", "-r")
    })
    .await;
    let node = join(&store, config("again")).await;
    archive_a_commit(&node, &store).await;
    node.worker.shutdown().await;
    let latest = Archive::open(&(url(&aside) + "/earlier")).await.unwrap().moment(None).await;
    assert!(latest.is_err(), "known issue: a restore lacks an archived commit, with no error");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue")]
async fn a_store_that_is_restored_from_before_its_archive_was_started_says_that_it_had_one() {
    let (store, [node]) = cluster().await;
    let (restored, _folder) = (copy_of(&store), start_archive(&node).await);
    node.worker.shutdown().await;
    let status = join(&restored, config("restored")).await.client.archive().await.unwrap();
    let is_known = status.url.is_some() || status.trouble.is_some();
    assert!(is_known, "known issue: the archive is off, and nothing says that it was on");
}
