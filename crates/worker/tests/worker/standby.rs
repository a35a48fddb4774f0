//! A standby whose write-backs are slow, or are delivered again long after.

use std::os::unix::fs::symlink;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use leaseflow_protocol::archive::{ArchiveRequest, Setting};
use leaseflow_protocol::standby::{Consent, Following, Promotion, Stage};
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request, Store};
use leaseflow_protocol::{AfterImage, Key};

use crate::fixture::{Node, TestStore, config, deploy_workflows, eventually};
use crate::queues::Failing;

async fn following(store: &TestStore) -> Following {
    match store.call(Request::Meta(MetaRequest::Archive(ArchiveRequest::Status))).await {
        Ok(Reply::Archive(progress)) => progress.standby,
        other => panic!("{other:?}"),
    }
}

/// Whether an after-image like this one would still make a record.
async fn makes_a_record(store: &TestStore, image: &AfterImage) -> bool {
    let key = Key::user(&leaseflow_client::new_id().name);
    let images = vec![AfterImage { key: key.clone(), record: image.record.clone() }];
    let shard = store.layout().shard_of(&key);
    store.call(Request::Records(shard, RecordRequest::WriteBack(images.into()))).await.unwrap();
    store.memory.lock().record(&key).is_some_and(|record| record.value.is_some())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rule_22_a_standby_opens_only_with_every_part_and_then_takes_none() {
    let (store, is_held) = (TestStore::new(), Arc::new(AtomicBool::new(true)));
    let old = Node::start(config("old"), TestStore::new()).await;
    old.worker.ready().await;
    deploy_workflows(&old).await;
    let tries = Arc::new(AtomicUsize::new(0));
    let (held, tried, last) = (is_held.clone(), tries.clone(), Key::user("last"));
    let holds = move |request: &Request| {
        let Request::Records(_, write @ RecordRequest::WriteBack(_)) = request else {
            return false;
        };
        let is_last = write.keys().any(|key| *key == last);
        tried.fetch_add(is_last.into(), SeqCst);
        is_last && held.load(SeqCst)
    };
    let new = Node::start(config("new"), Arc::new(Failing(store.clone(), holds))).await;
    let folder = tempfile::tempdir().unwrap();
    let url = format!("file://{}", folder.path().display());
    old.add(&["first"]).await;
    old.client.start_archive(&Setting { url: url.clone(), keep_ms: u64::MAX }).await.unwrap();
    eventually(async || old.client.archive().await.unwrap().has_base()).await;
    // The primary sees the claim only once the test passes it on.
    let mirror = tempfile::tempdir().unwrap();
    for name in ["archive.json", "head-0", "head-1", "timelines"] {
        symlink(folder.path().join(name), mirror.path().join(name)).unwrap();
    }
    new.client.follow(&format!("file://{}", mirror.path().display())).await.unwrap();
    eventually(async || new.client.standby().await.unwrap().stage == Stage::Following).await;
    let image_of = |name| {
        let key = Key::user(name);
        AfterImage { record: store.memory.lock().record(&key).unwrap().clone(), key }
    };
    // So what the primary deletes or forgets does not fill the standby's disks.
    eventually(async || !makes_a_record(&store, &image_of("first")).await).await;

    new.client.promote().await.unwrap();
    eventually(async || mirror.path().join("promoted").exists()).await;
    old.add(&["last"]).await;
    old.client.set_id_window(Some(3_600_000), 0).await.unwrap();
    symlink(mirror.path().join("promoted"), folder.path().join("promoted")).unwrap();
    eventually(async || following(&store).await.promotion > Promotion::Asked).await;
    // Long enough, by the worker's own retries, for one that did not wait to have opened.
    let enough = tries.load(SeqCst) + 10;
    let is_open = async || new.client.standby().await.unwrap().stage == Stage::Promoted;
    eventually(async || tries.load(SeqCst) > enough || is_open().await).await;
    assert!(!is_open().await);
    is_held.store(false, SeqCst);
    eventually(is_open).await;
    assert_eq!(new.client.promote().await.unwrap().has_every_commit, Some(true));
    assert!(!makes_a_record(&store, &image_of("last")).await);
    assert_eq!(new.client.view().await.unwrap().id_window.length_ms, Some(3_600_000));
    assert_eq!(new.add(&["first", "last"]).await, [2, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn behind_a_gap_with_no_base_yet_a_standby_replaces_only_a_primary_that_is_dead() {
    let is_slow = Arc::new(AtomicBool::new(false));
    let slow = is_slow.clone();
    let cannot_scan = move |request: &Request| {
        slow.load(SeqCst) && matches!(request, Request::Records(_, RecordRequest::Scan { .. }))
    };
    let old = Node::start(config("old"), Arc::new(Failing(TestStore::new(), cannot_scan))).await;
    let new = Node::start(config("new"), TestStore::new()).await;
    old.worker.ready().await;
    deploy_workflows(&old).await;
    old.add(&["first"]).await;
    let folder = tempfile::tempdir().unwrap();
    let setting = Setting { url: format!("file://{}", folder.path().display()), keep_ms: u64::MAX };
    old.client.start_archive(&setting).await.unwrap();
    eventually(async || old.client.archive().await.unwrap().has_base()).await;
    new.client.follow(&setting.url).await.unwrap();
    eventually(async || new.client.standby().await.unwrap().stage == Stage::Following).await;

    old.client.stop_archive().await.unwrap();
    is_slow.store(true, SeqCst);
    old.client.start_archive(&setting).await.unwrap();
    eventually(async || new.client.standby().await.unwrap().trouble.is_some()).await;
    let refusal = new.client.promote().await.unwrap_err().to_string();
    assert!(refusal.contains("has a gap"), "{refusal}");
    assert!(!old.client.archive().await.unwrap().has_base());
    assert!(!folder.path().join("promoted").exists());
    assert_eq!(old.add(&["later"]).await, [1]);

    drop(old);
    // A cut may still be on its way.
    eventually(async || new.client.promote_with(Consent::PrimaryIsStopped).await.is_ok()).await;
    eventually(async || new.client.standby().await.unwrap().stage == Stage::Promoted).await;
    assert_eq!(new.client.promote().await.unwrap().has_every_commit, Some(false));
    assert_eq!(new.add(&["first"]).await, [2]);
}
