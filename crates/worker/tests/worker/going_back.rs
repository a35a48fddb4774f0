//! A store that has gone back, in any of its shards, beneath workers that have not.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use leaseflow_protocol::store::{Incarnation, Layout, PendingReply, Request, Store, Unavailable};

use crate::fixture::{Node, TestStore, config, deploy_workflows, eventually};

const KEYS: &[&str] = &["a", "b", "c", "d", "e", "f", "g", "h"];

/// The incarnations of one store.
struct Lineage {
    store: Arc<TestStore>,
    latest: AtomicU64,
}

struct Connection {
    lineage: Arc<Lineage>,
    incarnation: u64,
    is_cut: AtomicBool,
}

impl Store for Connection {
    fn layout(&self) -> &Layout {
        self.lineage.store.layout()
    }

    fn incarnation(&self) -> Option<Incarnation> {
        Some(Incarnation(self.incarnation.into()))
    }

    fn call(&self, request: Request) -> PendingReply {
        if self.is_cut.load(SeqCst) || self.lineage.latest.load(SeqCst) != self.incarnation {
            return Box::pin(std::future::ready(Err(Unavailable("turned away".to_owned()))));
        }
        self.lineage.store.call(request)
    }
}

impl Lineage {
    fn new() -> Arc<Self> {
        Arc::new(Self { store: TestStore::new(), latest: 1.into() })
    }

    fn connect(self: &Arc<Self>) -> Arc<Connection> {
        let incarnation = self.latest.load(SeqCst);
        Arc::new(Connection { lineage: self.clone(), incarnation, is_cut: false.into() })
    }

    async fn join(self: &Arc<Self>, name: &str) -> Node {
        let node = Node::start(config(name), self.connect()).await;
        eventually(async || node.get("/readyz").await.status == 200).await;
        node
    }
}

/// Adds one to every key at each worker in turn, and gives the last counts.
async fn count_in_turns(workers: [&Node; 2]) -> Vec<u64> {
    let mut counts = workers[1].add(KEYS).await;
    for worker in workers.into_iter().cycle().take(4) {
        counts.iter_mut().for_each(|count| *count += 1);
        assert_eq!(worker.add(KEYS).await, counts);
    }
    counts
}

/// The bits of `lost` are the meta shard, the journals and the three record shards.
async fn go_back(lost: u8) {
    let lineage = Lineage::new();
    let store = &lineage.store;
    let (first, mut second) = (lineage.join("first").await, lineage.join("second").await);
    deploy_workflows(&first).await;
    count_in_turns([&second, &first]).await;
    let earlier = store.memory.lock().clone();

    // A tenure is retired, another begins, and a snapshot leaves before-images.
    first.worker.shutdown().await;
    let third = lineage.join("third").await;
    assert_eq!(third.get("/v1/export").await.status, 200);
    count_in_turns([&second, &third]).await;
    // Only journals have these, with tokens far above their records'.
    store.records_stuck.store(true, SeqCst);
    let counts = count_in_turns([&second, &third]).await;
    let (last_tenure, last_snapshot) = (third.tenure().await, store.memory.lock().meta().view());

    lineage.latest.fetch_add(1, SeqCst);
    let mut bits = (0..).map(|bit| lost >> bit & 1 == 1);
    store.memory.lock().go_back(earlier, || bits.next() == Some(true));
    store.records_stuck.store(false, SeqCst);

    second.worker.start_afresh(lineage.connect()).unwrap();
    let fourth = lineage.join("fourth").await;
    let later_counts = count_in_turns([&second, &fourth]).await;
    assert!(second.tenure().await.min(fourth.tenure().await) > last_tenure);
    assert!(store.memory.lock().meta().view().snapshot > last_snapshot.snapshot);
    if lost & 0b10 == 0 {
        let kept: Vec<_> = counts.iter().map(|count| count + 5).collect();
        assert_eq!(later_counts, kept, "the journals had every key's last write");
    }

    // The third worker still runs, and no late after-image comes out on top.
    tokio::join!(second.worker.shutdown(), fourth.worker.shutdown());
    let fifth = lineage.join("fifth").await;
    let expected: Vec<_> = later_counts.iter().map(|count| count + 1).collect();
    assert_eq!(fifth.add(KEYS).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_commits_are_kept_whichever_shards_go_back() {
    for records in [0b000, 0b010, 0b111] {
        futures::future::join_all((0..4).map(|others| go_back(records << 2 | others))).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_served_until_a_succession_is_complete_and_any_worker_completes_it() {
    let lineage = Lineage::new();
    let (store, old) = (&lineage.store, lineage.join("old").await);
    deploy_workflows(&old).await;
    store.records_stuck.store(true, SeqCst);
    let (counts, tenure) = (old.add(KEYS).await, old.tenure().await);

    lineage.latest.fetch_add(1, SeqCst);
    let interrupted = Node::start(config("interrupted"), lineage.connect()).await;
    eventually(async || store.has_ended(tenure)).await;
    let hasty = [("Leaseflow-Timeout-Ms", "100")];
    for path in ["/v1/keys/a", "/v1/keys", "/v1/export"] {
        assert_ne!(interrupted.call(reqwest::Method::GET, path, &hasty, "").await.status, 200);
    }
    assert!(!store.is_retired(tenure));
    drop(interrupted);

    store.records_stuck.store(false, SeqCst);
    let expected: Vec<_> = counts.iter().map(|count| count + 1).collect();
    assert_eq!(lineage.join("next").await.add(KEYS).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_in_progress_is_left_unknown_when_its_worker_starts_afresh() {
    let lineage = Lineage::new();
    let connection = lineage.connect();
    let mut node = Node::start(config("worker"), connection.clone()).await;
    node.worker.ready().await;
    deploy_workflows(&node).await;
    connection.is_cut.store(true, SeqCst);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.post(format!("{}/v1/workflows/add", node.worker.url())).body(r#"["a"]"#);
    let waiting = tokio::spawn(request.header("Leaseflow-Timeout-Ms", "60000").send());
    eventually(async || node.metric("leaseflow_jobs").await > 0.0).await;

    lineage.latest.fetch_add(1, SeqCst);
    node.worker.start_afresh(lineage.connect()).unwrap();
    let answer: serde_json::Value = waiting.await.unwrap().unwrap().json().await.unwrap();
    assert_eq!([&answer["status"], &answer["code"]], ["unknown", "unavailable"]);
    assert_eq!(node.add(&["a"]).await, [1]);
}
