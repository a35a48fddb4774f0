//! Shards that lack the end of a promotion which the membership service knows of.

use std::collections::BTreeSet;

use leaseflow_machines::MemoryStore;
use leaseflow_protocol::standby::Followed;
use leaseflow_protocol::{Key, Space};
use parking_lot::Mutex;
use reqwest::Method;

use super::incarnations::incarnate;
use super::*;
use crate::fixture::{WORKFLOWS, bundle};
use crate::queues::Failing;

const PAYMENTS: usize = 12;
const PAY: &str = r#"
export const pay = workflow({
  run(tx, number) {
    while (number--) {
      tx.put(`paid:${number}`, 1);
      tx.emit(`topic-${number}`, number);
      tx.schedule("ring", number, { atMs: 1e12 });
    }
  },
});
export const ring = workflow({ run: (tx, number) => tx.add(`rung:${number}`, 1) });
"#;

/// A standby that was promoted while every event and timer was in one of its primary's outboxes.
struct Promoted {
    site: Site,
    /// Its store before the payments,
    following: MemoryStore,
    /// and before each shard was told of the end.
    ending: Vec<MemoryStore>,
    folder: TempDir,
}

async fn deploy(node: &Node, more: &str) {
    let code = bundle(&[WORKFLOWS, PAY, more].concat());
    node.client.deploy(code, &Default::default()).await.unwrap();
}

async fn promoted() -> Promoted {
    let Pair { old, new, folder } = Pair::start().await;
    let makes_a_chunk = |request: &Request| {
        let is_chunk = |key: &Key| key.space() == Space::Queue && key.name().starts_with("c/");
        matches!(request, Request::Records(_, RecordRequest::Claim { keys, .. }) if keys.iter().any(is_chunk))
    };
    let ending = Arc::new(Mutex::new(Vec::new()));
    let (store, copies) = (new.store.clone(), ending.clone());
    let copy = move |request: &Request| {
        if matches!(request, Request::Records(_, RecordRequest::EndLoad { .. })) {
            copies.lock().push(store.memory.lock().clone());
        }
        false
    };
    tokio::join!(old.node.worker.shutdown(), new.node.worker.shutdown());
    let following = new.store.memory.lock().clone();
    let primary = Node::start(config("old"), Arc::new(Failing(old.store, makes_a_chunk))).await;
    let node = Node::start(config("new"), Arc::new(Failing(new.store.clone(), copy))).await;
    primary.worker.ready().await;
    deploy(&primary, "").await;
    primary.client.run("pay", &*PAYMENTS.to_string()).await.unwrap();
    assert!(promote(&node).await);
    let ending = ending.lock().clone();
    Promoted { site: Site { store: new.store, node }, following, ending, folder }
}

async fn check_has_everything(node: &Node) {
    assert!(promote(node).await);
    check_has_every_message(node).await;
}

async fn check_has_every_message(node: &Node) {
    for number in 0..PAYMENTS {
        assert_eq!(node.value(&format!("paid:{number}")).await, Some("1".into()));
        let (path, events) = (format!("/v1/topics/topic-{number}/receive"), Mutex::new(Vec::new()));
        eventually(async || {
            let response = node.call(Method::POST, &path, &[], "{}").await.json();
            events.lock().extend(response["events"].as_array().cloned().unwrap_or_default());
            !events.lock().is_empty()
        })
        .await;
        assert_eq!(events.lock().len(), 1);
        let rung = format!("rung:{number}");
        eventually(async || node.value(&rung).await.is_some()).await;
        assert_eq!(node.value(&rung).await, Some("1".into()));
    }
}

fn store_of(memory: &MemoryStore) -> Arc<TestStore> {
    let store = TestStore::new();
    *store.memory.lock() = memory.clone();
    store
}

fn put_back(store: &TestStore, earlier: &MemoryStore, shard: usize) {
    let mut is_lost = [false, false].into_iter().chain((0..).map(|it| it == shard));
    store.memory.lock().go_back(earlier.clone(), || is_lost.next().unwrap());
}

fn paid_keys() -> Vec<String> {
    (0..PAYMENTS).map(|number| format!("paid:{number}")).collect()
}

async fn add_to_all(node: &Node) -> Vec<u64> {
    node.add(&Vec::from_iter(paid_keys().iter().map(String::as_str))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_event_or_timer_is_lost_if_the_store_restarts_or_goes_back_while_a_promotion_ends() {
    let Promoted { following, ending, folder: _folder, .. } = promoted().await;
    assert!(ending.len() >= 3);
    let cases =
        ending.iter().flat_map(|it| [None, Some(0), Some(1), Some(2)].map(|lost| (it, lost)));
    let check = async |(memory, lost): (_, Option<usize>)| {
        let store = store_of(memory);
        lost.into_iter().for_each(|shard| put_back(&store, &following, shard));
        check_has_everything(&incarnate(&store, 1, false).await).await;
    };
    futures::future::join_all(cases.map(check)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_shard_is_loaded_again_and_the_rest_keep_their_writes_and_their_code() {
    let Promoted { site: Site { store, node }, following, folder: _folder, .. } = promoted().await;
    deploy(&node, "export const later = workflow({ run: () => 1 });").await;
    add_to_all(&node).await;
    node.worker.shutdown().await;
    put_back(&store, &following, 1);
    let node = incarnate(&store, 1, false).await;
    assert!(!promote(&node).await, "that shard has lost what clients wrote there");
    let is_spared = |key: &String| store.layout().shard_of(&Key::user(key)).0 != 1;
    let expected = Vec::from_iter(paid_keys().iter().map(|key| 2 + u64::from(is_spared(key))));
    assert_eq!(BTreeSet::from_iter(&expected).len(), 2);
    assert_eq!(add_to_all(&node).await, expected);
    assert_eq!(node.run("later", "later", "null").await.status, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_an_earlier_release_promoted_notes_its_cut_before_it_serves() {
    let Promoted { site: Site { store, node }, following, folder: _folder, .. } = promoted().await;
    node.worker.shutdown().await;
    incarnate(&store, 1, false).await.worker.shutdown().await;
    // As a release before cluster version 25 left it.
    let mut load = store.memory.lock().meta().view().load.unwrap();
    let source = load.source.clone();
    load.source = Followed { opening: None, ..Followed::of(&load).unwrap() }.source();
    load.revision += 1;
    let forget = MetaRequest::ReplaceLoad { load, tenures: 0, by: None };
    store.call(Request::Meta(forget)).await.unwrap();

    incarnate(&store, 1, false).await.worker.shutdown().await;
    assert_eq!(store.memory.lock().meta().view().load.unwrap().source, source);
    put_back(&store, &following, 1);
    let node = incarnate(&store, 2, false).await;
    assert!(!promote(&node).await, "a shard that had served was loaded again");
    assert_eq!(add_to_all(&node).await, [2; PAYMENTS]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_queue_is_checked_while_a_shard_is_loaded_again_and_every_message_comes() {
    let Promoted { following, ending, folder, .. } = promoted().await;
    let (store, aside) = (store_of(ending.last().unwrap()), tempfile::tempdir().unwrap());
    put_back(&store, &following, 1);
    // Without the archive it stays closed, and the store restarts meanwhile.
    let away = aside.path().join("away");
    fs::rename(folder.path(), &away).unwrap();
    incarnate(&store, 1, false).await.worker.shutdown().await;
    let node = incarnate(&store, 2, false).await;
    let_pass(&store, 4000).await;
    let view = store.memory.lock().meta().view();
    assert!(view.is_closed() && view.has_unchecked_queues && view.has_quoted_ids);
    // A write that was under way may have made the folder again.
    eventually(async || {
        fs::remove_dir_all(folder.path()).ok();
        fs::rename(&away, folder.path()).is_ok()
    })
    .await;
    promote(&node).await;
    check_has_every_message(&node).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promoted_standby_makes_no_base_of_its_own_while_it_loads_a_shard_again() {
    let Promoted { site: Site { store, node }, following, folder, .. } = promoted().await;
    let own = tempfile::tempdir().unwrap();
    let (url, away) = (format!("file://{}/own", own.path().display()), own.path().join("away"));
    fs::create_dir(own.path().join("own")).unwrap();
    node.client.start_archive(&Setting { url: url.clone(), keep_ms: u64::MAX }).await.unwrap();
    node.worker.shutdown().await;
    put_back(&store, &following, 1);
    fs::rename(folder.path(), &away).unwrap();
    let node = incarnate(&store, 1, false).await;
    let_pass(&store, 4000).await;
    fs::rename(away, folder.path()).unwrap();
    promote(&node).await;
    let timeline = progress(&store).await.archiving.unwrap().timeline;
    let archive = leaseflow_archive::Archive::open(&url).await.unwrap();
    eventually(async || !archive.bases(timeline).await.unwrap().is_empty()).await;
    let third = join(&TestStore::new(), config("third")).await;
    third.client.follow(&url).await.unwrap();
    assert!(promote(&third).await);
    assert_eq!(add_to_all(&third).await, [2; PAYMENTS]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_the_old_archive_later_shards_are_served_only_once_their_load_is_abandoned() {
    let Promoted { site: Site { store, node }, following, folder, .. } = promoted().await;
    node.worker.shutdown().await;
    drop(folder);
    (0..3).for_each(|shard| put_back(&store, &following, shard));
    let node = incarnate(&store, 1, false).await;
    assert_eq!(node.client.standby().await.unwrap().has_every_commit, None);
    let advises = |trouble: String| trouble.contains("restore --abandon");
    eventually(async || node.client.standby().await.unwrap().trouble.is_some_and(advises)).await;
    node.client.take_load_step(&LoadStep::Abandon).await.unwrap();
    assert_eq!(add_to_all(&node).await, [1; PAYMENTS]);
}
