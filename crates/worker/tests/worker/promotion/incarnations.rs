//! Clusters that are copied, started again, or go back during a load.

use std::sync::atomic::AtomicBool;

use leaseflow_protocol::load::{Load, LoadWrites};
use leaseflow_protocol::{Key, Space};

use super::*;
use crate::queues::Failing;

/// One incarnation of a store. If it `forgets`, it has since lost every write-back that it took.
struct Incarnate {
    store: Arc<TestStore>,
    number: u128,
    forgets: bool,
}

impl Store for Incarnate {
    fn layout(&self) -> &Layout {
        self.store.layout()
    }

    fn incarnation(&self) -> Option<Incarnation> {
        Some(Incarnation(self.number))
    }

    fn call(&self, request: Request) -> PendingReply {
        if self.forgets && matches!(request, Request::Records(_, RecordRequest::WriteBack(_))) {
            return Box::pin(std::future::ready(Ok(Reply::Done)));
        }
        self.store.call(request)
    }
}

pub(super) fn incarnation_of(
    store: &Arc<TestStore>,
    number: u128,
    forgets: bool,
) -> Arc<dyn Store> {
    Arc::new(Incarnate { store: store.clone(), number, forgets })
}

pub(super) async fn incarnate(store: &Arc<TestStore>, number: u128, forgets: bool) -> Node {
    let node = Node::start(config("again"), incarnation_of(store, number, forgets)).await;
    node.worker.ready().await;
    node
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_whose_store_has_gone_back_loads_everything_again() {
    let mut pair = Pair::start().await;
    pair.new.node.worker.shutdown().await;
    pair.new.node = incarnate(&pair.new.store, 1, true).await;
    pair.old.node.add(&["a"]).await;
    pair.catch_up().await;
    pair.new.node.worker.shutdown().await;
    pair.new.node = incarnate(&pair.new.store, 2, false).await;
    pair.catch_up().await;
    assert!(promote(&pair.new.node).await);
    assert_eq!(pair.new.node.add(&["a"]).await, [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_whose_store_has_gone_back_does_not_end_until_it_has_begun_again() {
    let (store, source) = (TestStore::new(), || "backup".to_owned());
    let node = incarnate(&store, 1, false).await;
    node.client.take_load_step(&LoadStep::Begin(source())).await.unwrap();
    node.client.take_load_step(&LoadStep::Advance(source(), 5)).await.unwrap();
    node.worker.shutdown().await;
    let node = incarnate(&store, 2, false).await;
    let end = LoadStep::End { source: source(), tenures: 0, tokens: Vec::new() };
    for step in [&LoadStep::Advance(source(), 6), &end] {
        let refusal = node.client.take_load_step(step).await.unwrap_err();
        assert!(refusal.to_string().contains("run it again"), "{refusal}");
    }
    assert_eq!(node.client.take_load_step(&LoadStep::Begin(source())).await.unwrap().parts, 0);
    assert_eq!(node.client.take_load_step(&end).await.unwrap().stage, LoadStage::Ended);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_from_before_the_store_went_back_cannot_end_the_restore_that_began_again() {
    let (store, source) = (TestStore::new(), || "backup".to_owned());
    let begin = async |node: &Node| {
        let begun = node.client.take_load_step_in(None, &LoadStep::Begin(source())).await;
        begun.unwrap().store_incarnation
    };
    let node = incarnate(&store, 1, false).await;
    let first = begin(&node).await;
    node.worker.shutdown().await;
    let node = incarnate(&store, 2, false).await;
    let second = begin(&node).await;
    let end = LoadStep::End { source: source(), tenures: 0, tokens: Vec::new() };
    for step in [&LoadStep::Advance(source(), 6), &end] {
        let refusal = node.client.take_load_step_in(first.as_deref(), step).await.unwrap_err();
        assert!(refusal.to_string().contains("run it again"), "{refusal}");
    }
    let load = node.client.take_load_step_in(second.as_deref(), &end).await.unwrap().load;
    assert_eq!((load.stage, load.parts), (LoadStage::Ended, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_a_standby_is_not_promoted_marked_or_not_and_the_standby_still_is() {
    let pair = Pair::start().await;
    let (store, url) = (TestStore::new(), format!("file://{}", pair.folder.path().display()));
    let marked = leaseflow_worker::Config { is_drill: true, ..config("drill") };
    let copies = [incarnate(&store, 1, false).await, join(&TestStore::new(), marked).await];
    for copy in &copies {
        copy.client.follow(&url).await.unwrap();
        eventually(async || copy.client.standby().await.unwrap().stage == Stage::Following).await;
        let refusal = copy.client.promote().await.unwrap_err();
        assert!(refusal.to_string().contains("stop the live primary"), "{refusal}");
    }
    pair.old.node.add(&["a"]).await;
    assert!(promote(&pair.new.node).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_is_started_after_a_promotion_begins_no_tenure_that_serves() {
    let Pair { old, new, folder } = Pair::start().await;
    old.node.worker.shutdown().await;
    claim(folder.path(), &new.store).await;
    let before = old.store.memory.lock().meta().view().tenures_begun;
    let first_view = std::thread::spawn({
        let store = old.store.clone();
        let has_begun = move |view: &leaseflow_protocol::membership::View| {
            view.live().any(|it| it.tenure.0 > before)
        };
        move || std::iter::repeat_with(|| store.memory.lock().meta().view()).find(has_begun)
    });
    let _node = incarnate(&old.store, 1, false).await;
    assert!(first_view.join().unwrap().unwrap().is_replaced());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_goes_back_to_before_its_promotion_can_be_promoted_again() {
    let pair = Pair::start().await;
    let earlier = TestStore::new();
    *earlier.memory.lock() = pair.new.store.memory.lock().clone();
    pair.old.node.add(&["a"]).await;
    promote(&pair.new.node).await;
    pair.new.node.worker.shutdown().await;
    let node = incarnate(&earlier, 1, false).await;
    promote(&node).await;
    assert_eq!(node.add(&["a"]).await, [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_has_not_heard_that_a_restore_was_abandoned_loads_no_more_of_it() {
    let (store, is_deaf, key) =
        (TestStore::new(), Arc::new(AtomicBool::new(false)), Key::user("a"));
    let deaf = is_deaf.clone();
    let hears_no_view = move |request: &Request| {
        use MetaRequest::{Begin, BeginAmong, Heartbeat, Renew};
        deaf.load(SeqCst)
            && matches!(
                request,
                Request::Meta(Renew(_) | Heartbeat(_) | Begin { .. } | BeginAmong(..))
            )
    };
    let node = Node::start(config("late"), Arc::new(Failing(store.clone(), hears_no_view))).await;
    let load = node.client.take_load_step(&LoadStep::Begin("backup".into())).await.unwrap();
    let send = async |version: u32| {
        let mut writes = LoadWrites::default();
        writes.push(&key, &Some(version.to_string().as_bytes().into()));
        node.client.load_batch(writes.encode("backup", version).into()).await
    };
    send(1).await.unwrap();
    eventually(async || node.client.status().await.unwrap().view.load.as_deref() == Some(&load))
        .await;
    is_deaf.store(true, SeqCst);
    let load = Box::new(Load { revision: load.revision + 1, stage: LoadStage::Abandoning, ..load });
    store
        .call(Request::Meta(MetaRequest::ReplaceLoad { load, tenures: 0, by: None }))
        .await
        .unwrap();
    assert!(send(2).await.is_err());
    assert_eq!(store.memory.lock().record(&key).unwrap().value.as_deref(), Some(&b"1"[..]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_abandon_stops_no_restore_that_has_begun_or_gone_on_since() {
    let (node, mut seen) = (join(&TestStore::new(), config("new")).await, 0);
    for _ in 0..2 {
        node.client.take_load_step(&LoadStep::Begin("backup".into())).await.unwrap();
        let load = node.client.take_load_step(&LoadStep::AbandonAt(seen)).await.unwrap();
        assert_eq!(load.stage, LoadStage::Loading);
        seen = load.revision;
    }
    let load = node.client.take_load_step(&LoadStep::AbandonAt(seen)).await.unwrap();
    assert_eq!(load.stage, LoadStage::Abandoned);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_reaches_the_store_after_a_restore_is_abandoned_changes_nothing() {
    let (store, key) = (TestStore::new(), Key::user("a"));
    let (delay, mut delayed) = tokio::sync::mpsc::unbounded_channel();
    let is_delayed = move |request: &Request| {
        use RecordRequest::{Load, WriteBack};
        matches!(request, Request::Records(_, WriteBack(images) | Load(images))
            if images.iter().any(|image| image.record.value == Some("2".into())))
            && delay.send(request.clone()).is_ok()
    };
    let node = Node::start(config("new"), Arc::new(Failing(store.clone(), is_delayed))).await;
    node.client.take_load_step(&LoadStep::Begin("backup".into())).await.unwrap();
    let send = async |version: u32| {
        let mut writes = LoadWrites::default();
        writes.push(&key, &Some(version.to_string().as_bytes().into()));
        node.client.load_batch(writes.encode("backup", version).into()).await
    };
    send(1).await.unwrap();
    let abandon = async {
        let late = delayed.recv().await.unwrap();
        node.client.take_load_step(&LoadStep::Abandon).await.unwrap();
        late
    };
    let (sent, late) = tokio::join!(send(2), abandon);
    assert!(sent.is_err());
    drop(delayed);
    store.call(late).await.unwrap();
    assert_eq!(node.value("a").await, Some("1".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_worker_is_given_a_tenure_whose_outboxes_an_abandoned_restore_has_loaded() {
    let (node, mut writes) = (join(&TestStore::new(), config("new")).await, LoadWrites::default());
    node.client.take_load_step(&LoadStep::Begin("backup".into())).await.unwrap();
    // The registry, in its first format, with the two tenures 1 and 40.
    writes.push(&Key::new(Space::Queue, "r"), &Some([1_u8, 2, 1, 40][..].into()));
    node.client.load_batch(writes.encode("backup", 1).into()).await.unwrap();
    node.client.take_load_step(&LoadStep::Abandon).await.unwrap();
    let tenure = async || node.client.view().await.unwrap().live().next().map(|it| it.tenure.0);
    eventually(async || tenure().await.is_some()).await;
    assert!(tenure().await > Some(40));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_is_started_waits_for_a_slow_archive_but_not_for_ever() {
    let Pair { old, folder, .. } = Pair::start().await;
    old.node.worker.shutdown().await;
    // A pipe holds its readers up until it has a writer.
    let pipe = folder.path().join("promoted");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let began = std::time::Instant::now();
    let _node = incarnate(&old.store, 1, false).await;
    let waited = began.elapsed();
    std::mem::forget(fs::File::options().read(true).write(true).open(&pipe).unwrap());
    fs::remove_file(pipe).unwrap();
    assert!(waited.as_secs() >= 9, "it served after {waited:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_whose_store_is_out_stops_once_it_has_read_the_claim() {
    let Pair { old, new, folder } = Pair::start().await;
    // Only the two oldest drive the handshake.
    let others =
        [join(&old.store, config("second")).await, join(&old.store, config("third")).await];
    old.store.down.store(true, SeqCst);
    claim(folder.path(), &new.store).await;
    for node in others.iter().chain([&old.node]) {
        eventually(async || is_refused(node, "/readyz").await).await;
        assert!(is_refused(node, "/v1/keys/a").await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_is_durable_only_once_the_standby_may_have_opened_is_not_acknowledged() {
    let Pair { old, new, folder } = Pair::start().await;
    let has_begun = Arc::new(AtomicBool::new(false));
    let begun = has_begun.clone();
    let notes = move |request: &Request| {
        let is_late = matches!(request, Request::Records(_, it) if it.keys().any(|key| *key == Key::user("late")));
        begun.fetch_or(is_late, SeqCst);
        false
    };
    let node = Node::start(config("second"), Arc::new(Failing(old.store.clone(), notes))).await;
    node.worker.ready().await;
    old.store.journals_stuck.store(true, SeqCst);
    let headers = [("Idempotency-Key", "late"), ("Leaseflow-Timeout-Ms", "60000")];
    let run = node.call(reqwest::Method::POST, "/v1/workflows/add", &headers, r#"["late"]"#);
    let outage = async {
        eventually(async || has_begun.load(SeqCst)).await;
        claim(folder.path(), &new.store).await;
        eventually(async || is_refused(&node, "/readyz").await).await;
        let_pass(&new.store, 4000).await;
        old.store.journals_stuck.store(false, SeqCst);
    };
    let (response, ()) = tokio::join!(run, outage);
    assert_eq!(response.json()["status"], "unknown", "{}", response.text);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_whose_store_restarts_behind_a_gap_with_no_base_can_still_be_promoted() {
    let pair = Pair::start().await;
    pair.old.node.add(&["a"]).await;
    pair.catch_up().await;
    pair.begin_a_gap().await;
    eventually(async || progress(&pair.old.store).await.written.is_some()).await;
    drop(pair.old);
    pair.new.node.worker.shutdown().await;
    let node = incarnate(&pair.new.store, 1, false).await;
    assert!(!promote_alone(&node).await);
    assert_eq!(node.add(&["a"]).await, [2]);
}
