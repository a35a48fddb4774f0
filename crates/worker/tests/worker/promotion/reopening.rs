//! Stores, or shards of them, from during a load that has since ended.

use leaseflow_machines::MemoryStore;
use leaseflow_protocol::Key;
use leaseflow_protocol::load::LoadWrites;
use leaseflow_protocol::standby::StandbyRequest;

use super::incarnations::incarnate;
use super::*;
use crate::fixture::deploy_workflows;

/// The shard that has `lost` goes back with it.
fn put_back(store: &TestStore, earlier: MemoryStore, lost: &str) {
    let lost = store.layout().shard_of(&Key::user(lost));
    let mut is_lost = [true, false].into_iter().chain(store.layout().shards().map(|it| it == lost));
    store.memory.lock().go_back(earlier, || is_lost.next().unwrap());
}

fn in_another_shard_than(key: &str, store: &TestStore) -> String {
    let shard_of = |name: &str| store.layout().shard_of(&Key::user(name));
    (0..100).map(|it| it.to_string()).find(|it| shard_of(it) != shard_of(key)).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promoted_standby_opens_again_where_it_did_though_its_primary_has_made_a_base_since() {
    let pair = Pair::start().await;
    let (earlier, lost) =
        (pair.new.store.memory.lock().clone(), in_another_shard_than("a", &pair.new.store));
    pair.old.node.add(&["a", &lost]).await;
    promote(&pair.new.node).await;
    assert_eq!(pair.new.node.add(&["a"]).await, [2]);
    pair.begin_a_gap().await;
    pair.old.store.scans_stuck.store(false, SeqCst);
    eventually(async || pair.old.node.client.archive().await.unwrap().has_base()).await;
    pair.new.node.worker.shutdown().await;
    put_back(&pair.new.store, earlier, &lost);
    // As if it had gone back to during the promotion.
    tell(&pair.new.store, ArchiveRequest::Standby(StandbyRequest::Promote(None))).await;
    let node = incarnate(&pair.new.store, 1, false).await;
    promote(&node).await;
    assert_eq!(node.add(&["a", &lost]).await, [3, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_is_run_again_overwrites_nothing_that_a_client_wrote_after_its_end() {
    let (store, source) = (TestStore::new(), || "backup".to_owned());
    let (node, lost) = (incarnate(&store, 1, false).await, in_another_shard_than("a", &store));
    let restore = async |node: &Node| {
        node.client.take_load_step(&LoadStep::Begin(source())).await.unwrap();
        let (earlier, mut writes) = (store.memory.lock().clone(), LoadWrites::default());
        for key in ["a", &lost] {
            writes.push(&Key::user(key), &Some("1".into()));
        }
        node.client.load_batch(writes.encode("backup", 1000).into()).await.unwrap();
        let end = LoadStep::End { source: source(), tenures: 0, tokens: Vec::new() };
        node.client.take_load_step(&end).await.unwrap();
        deploy_workflows(node).await;
        earlier
    };
    let earlier = restore(&node).await;
    assert_eq!(node.add(&["a"]).await, [2]);
    // Their ids raise the token that each shard would give a load.
    for _ in 0..20 {
        node.add(&["other"]).await;
    }
    node.worker.shutdown().await;
    put_back(&store, earlier, &lost);
    let node = incarnate(&store, 2, false).await;
    restore(&node).await;
    assert_eq!(node.add(&["a", &lost]).await, [3, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_from_before_the_promotion_is_not_promoted_while_that_standby_serves() {
    let (pair, copy) = (Pair::start().await, TestStore::new());
    *copy.memory.lock() = pair.new.store.memory.lock().clone();
    promote(&pair.new.node).await;
    let node = incarnate(&copy, 1, false).await;
    eventually(async || node.client.standby().await.unwrap().stage == Stage::Following).await;
    let refusal = node.client.promote().await.unwrap_err();
    assert!(refusal.to_string().contains("a standby that still runs"), "{refusal}");
}

/// It crosses a gap and is promoted. Then the shard of the key that is given goes back to before both.
async fn gone_back_across_a_gap() -> (Arc<TestStore>, String, PathBuf, TempDir) {
    let pair = Pair::start().await;
    let (earlier, lost) =
        (pair.new.store.memory.lock().clone(), in_another_shard_than("a", &pair.new.store));
    let left = pair.timeline().await;
    pair.begin_a_gap().await;
    pair.old.node.add(&["a", &lost]).await;
    pair.old.store.scans_stuck.store(false, SeqCst);
    pair.catch_up().await;
    promote(&pair.new.node).await;
    assert_eq!(pair.new.node.add(&["a"]).await, [2]);
    pair.old.node.worker.shutdown().await;
    pair.new.node.worker.shutdown().await;
    put_back(&pair.new.store, earlier, &lost);
    (pair.new.store, lost, left, pair.folder)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promoted_standby_opens_again_though_the_cut_that_it_went_back_to_was_dropped() {
    let (store, lost, left, _folder) = gone_back_across_a_gap().await;
    fs::remove_dir_all(left).unwrap();
    let node = incarnate(&store, 1, false).await;
    assert!(!promote(&node).await, "it had served, so the shards that went back may lack commits");
    assert_eq!(node.add(&["a", &lost]).await, [3, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promoted_standby_that_goes_back_in_part_can_be_opened_without_the_archive() {
    let (store, _, _, folder) = gone_back_across_a_gap().await;
    drop(folder);
    let node = incarnate(&store, 1, false).await;
    let advises = |trouble: String| trouble.contains("restore --abandon");
    eventually(async || node.client.standby().await.unwrap().trouble.is_some_and(advises)).await;
    node.client.take_load_step(&LoadStep::Abandon).await.unwrap();
    deploy_workflows(&node).await;
    assert_eq!(node.add(&["a"]).await, [3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_opens_again_leaves_an_intact_shard_alone_whatever_its_token() {
    let (pair, earlier) = (Pair::start().await, TestStore::new());
    *earlier.memory.lock() = pair.new.store.memory.lock().clone();
    // As if it had since skipped many cuts, each of which raises the token.
    let mut load = earlier.memory.lock().meta().view().load.unwrap();
    (load.revision, load.token.0) = (load.revision + 1, load.token.0 + 1000);
    let raise = MetaRequest::ReplaceLoad { load: load.clone(), tenures: 0, by: None };
    earlier.call(Request::Meta(raise)).await.unwrap();
    assert_eq!(earlier.memory.lock().meta().view().load, Some(load));
    let lost = in_another_shard_than("a", &earlier);
    pair.old.node.add(&["a", &lost]).await;
    promote(&pair.new.node).await;
    assert_eq!(pair.new.node.add(&["a"]).await, [2]);
    pair.new.node.worker.shutdown().await;
    put_back(&pair.new.store, earlier.memory.lock().clone(), &lost);
    let node = incarnate(&pair.new.store, 1, false).await;
    promote(&node).await;
    assert_eq!(node.add(&["a", &lost]).await, [3, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_was_ending_loads_a_shard_again_that_has_gone_back() {
    let pair = Pair::start().await;
    let store = &pair.new.store;
    let (earlier, lost) = (store.memory.lock().clone(), in_another_shard_than("a", store));
    pair.old.node.add(&["a", &lost]).await;
    promote(&pair.new.node).await;
    pair.new.node.worker.shutdown().await;
    put_back_while_ending(store, earlier, &lost).await;
    let node = incarnate(store, 1, false).await;
    promote(&node).await;
    assert_eq!(node.add(&["a", &lost]).await, [2, 2]);
}

async fn put_back_while_ending(store: &TestStore, earlier: MemoryStore, lost: &str) {
    let mut load = store.memory.lock().meta().view().load.unwrap();
    (load.revision, load.stage) = (load.revision + 1, LoadStage::Ending);
    let ending = MetaRequest::ReplaceLoad { load, tenures: 0, by: None };
    store.call(Request::Meta(ending)).await.unwrap();
    let shard = store.layout().shard_of(&Key::user(lost));
    let mut is_lost =
        [false, false].into_iter().chain(store.layout().shards().map(|it| it == shard));
    store.memory.lock().go_back(earlier, || is_lost.next().unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_was_ending_begins_again_if_a_shard_has_gone_back() {
    let (store, begin) = (TestStore::new(), LoadStep::Begin("backup".to_owned()));
    let node = incarnate(&store, 1, false).await;
    let earlier = store.memory.lock().clone();
    node.client.take_load_step(&begin).await.unwrap();
    node.worker.shutdown().await;
    put_back_while_ending(&store, earlier, "a").await;
    let node = incarnate(&store, 2, false).await;
    let load = node.client.take_load_step(&begin).await.unwrap();
    assert_eq!((load.stage, load.parts), (LoadStage::Loading, 0));
}
