//! Earlier copies of a store or of its archive.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use leaseflow_archive::{Archive, Moment, Name, StoredCut};
use leaseflow_protocol::archive::{ArchiveRequest, Setting};
use leaseflow_protocol::store::{MetaRequest, Request, Store};
use leaseflow_protocol::time::{Tick, Timeline};
use tempfile::TempDir;

use crate::fixture::{Node, TestStore, cluster, config, eventually, join};
use crate::promotion::progress;
use crate::queues::Failing;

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
        assert!(is_off().await, "the copy writes the live cluster's archive");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_has_lost_its_heads_is_mended_by_its_cluster_and_not_taken_by_a_copy() {
    let (store, [live]) = cluster().await;
    let (folder, copy) = (start_archive(&live).await, copy_of(&store));
    let archive = Archive::open(&url(&folder)).await.unwrap();
    let lose_heads = || {
        for name in ["head-0", "head-1"] {
            std::fs::remove_file(folder.path().join(name)).ok();
        }
    };
    for _ in 0..2 {
        lose_heads();
        archive_a_commit(&live, &store).await;
    }
    assert!(archive.head().await.unwrap().is_some());
    live.worker.shutdown().await;
    // A write may still be under way.
    eventually(async || {
        lose_heads();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        archive.head().await.unwrap().is_none()
    })
    .await;
    let node = start_on(&copy).await;
    let is_off = async || progress(&copy).await.archiving.is_none();
    eventually(async || is_off().await || archive.head().await.unwrap().is_some()).await;
    assert!(is_off().await, "the copy writes the live cluster's archive");
    node.client.start_archive(&Setting { url: url(&folder), keep_ms: u64::MAX }).await.unwrap();
    eventually(async || node.client.archive().await.unwrap().has_base()).await;
    eventually(async || archive.moment(None).await.is_ok()).await;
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

/// Starts a worker on `copy`, while the live cluster can write nothing. The copy must have all of the
/// archive, so that it takes that for its own.
async fn take_the_archive(copy: &Arc<TestStore>) -> (Node, Timeline) {
    let before = progress(copy).await.archiving.unwrap().timeline;
    let node = start_on(copy).await;
    // As the new incarnation of a copy's store does.
    let end = ArchiveRequest::Break(before, "a copy".into());
    copy.call(Request::Meta(MetaRequest::Archive(end))).await.unwrap();
    eventually(async || last_cut(copy).await.is_some_and(|it| it.0 > before)).await;
    (node, last_cut(copy).await.unwrap().0)
}

async fn start_on(copy: &Arc<TestStore>) -> Node {
    let view = copy.memory.lock().meta().view();
    for member in view.live() {
        copy.call(Request::Meta(MetaRequest::Resign(member.tenure))).await.unwrap();
    }
    join(copy, config("copy")).await
}

async fn timelines(folder: &TempDir) -> Vec<Timeline> {
    Archive::open(&url(folder)).await.unwrap().timelines().await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_starts_afresh_takes_the_archive_back_from_a_copy() {
    let (store, [mut live]) = cluster().await;
    let folder = start_archive(&live).await;
    archive_a_commit(&live, &store).await;
    store.down.store(true, SeqCst);
    let copy = copy_of(&store);
    let (_node, theirs) = take_the_archive(&copy).await;
    live.worker.start_afresh(store.clone()).unwrap();
    store.down.store(false, SeqCst);
    eventually(async || progress(&copy).await.archiving.is_none()).await;
    assert!(!timelines(&folder).await.contains(&theirs));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_keeper_takes_the_archive_back_from_a_copy_and_disowns_only_what_that_wrote() {
    let ((store, [keeper]), is_paused) = (cluster().await, Arc::new(AtomicBool::new(false)));
    let (folder, paused) = (start_archive(&keeper).await, is_paused.clone());
    let link = Failing(store.clone(), move |_: &Request| paused.load(SeqCst));
    let (other, tenure) =
        (Node::start(config("other"), Arc::new(link)).await, keeper.tenure().await);
    for _ in 0..4 {
        archive_a_commit(&other, &store).await;
    }
    // It misses one of its own cluster's timelines, which has a head but can have no cut without it.
    is_paused.store(true, SeqCst);
    let timeline = async || progress(&store).await.archiving.unwrap().timeline;
    let end = ArchiveRequest::Break(timeline().await, "a test".into());
    store.call(Request::Meta(MetaRequest::Archive(end))).await.unwrap();
    let (missed, archive) = (timeline().await, Archive::open(&url(&folder)).await.unwrap());
    eventually(async || archive.head().await.unwrap().unwrap().timeline == missed).await;
    drop(keeper);
    let copy = copy_of(&store);
    let (_node, theirs) = take_the_archive(&copy).await;
    store.call(Request::Meta(MetaRequest::Resign(tenure))).await.unwrap();
    is_paused.store(false, SeqCst);
    eventually(async || progress(&copy).await.archiving.is_none()).await;
    let kept = timelines(&folder).await;
    assert!(kept.contains(&missed) && !kept.contains(&theirs), "{kept:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_cluster_that_comes_back_does_not_disown_the_successor_that_an_operator_chose() {
    let (store, [old]) = cluster().await;
    let (folder, restored) = (start_archive(&old).await, copy_of(&store));
    for _ in 0..3 {
        archive_a_commit(&old, &store).await;
    }
    store.down.store(true, SeqCst);
    let new = start_on(&restored).await;
    eventually(async || progress(&restored).await.archiving.is_none()).await;
    new.client.start_archive(&Setting { url: url(&folder), keep_ms: u64::MAX }).await.unwrap();
    eventually(async || new.client.archive().await.unwrap().has_base()).await;
    store.down.store(false, SeqCst);
    eventually(async || progress(&store).await.archiving.is_none()).await;
    archive_a_commit(&new, &restored).await;
    let latest = Archive::open(&url(&folder)).await.unwrap().moment(None).await.unwrap();
    assert_eq!(latest.timeline, last_cut(&restored).await.unwrap().0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_timeline_that_was_written_with_no_heed_of_the_head_is_disowned() {
    let (_store, [live]) = cluster().await;
    let folder = start_archive(&live).await;
    let archive = Archive::open(&url(&folder)).await.unwrap();
    let Moment { timeline, base, tick, cut } = archive.moment(None).await.unwrap();
    let theirs = Timeline(timeline.0 + 1);
    archive.put(theirs, Name::Cut(tick), [cut]).await.unwrap();
    archive.put_base(theirs, base).await.unwrap();
    eventually(async || !timelines(&folder).await.contains(&theirs)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_timeline_with_no_base_does_not_stay_in_the_way_of_a_restore() {
    let (store, [live]) = cluster().await;
    let folder = start_archive(&live).await;
    let archive = Archive::open(&url(&folder)).await.unwrap();
    let theirs = Timeline(last_cut(&store).await.unwrap().0.0 + 1);
    archive.put(theirs, Name::Cut(Tick(1)), [StoredCut::default()]).await.unwrap();
    eventually(async || archive.moment(None).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_whose_store_goes_back_to_before_the_archive_says_so_until_it_is_stopped() {
    let (store, [mut node]) = cluster().await;
    let (restored, folder) = (copy_of(&store), start_archive(&node).await);
    node.worker.start_afresh(restored).unwrap();
    node.worker.ready().await;
    assert!(node.client.archive().await.unwrap().trouble.unwrap().contains(&url(&folder)));
    node.client.stop_archive().await.unwrap();
    assert_eq!(node.client.archive().await.unwrap().trouble, None);
}
