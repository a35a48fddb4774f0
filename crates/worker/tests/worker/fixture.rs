//! A cluster in this process, and the workflows that the tests run on it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use leaseflow_client::{Client, Credentials, Outcome};
use leaseflow_machines::MemoryStore;
use leaseflow_protocol::store::{
    JournalRequest, Layout, MetaRequest, PendingReply, RecordRequest, Request, Store, Unavailable,
};
use leaseflow_protocol::{AfterImage, Space, Tenure, Value};
use leaseflow_worker::{Config, Worker};
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::Value as Json;
use tokio::sync::watch;

/// Long enough that only a hang reaches it.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);
/// Where a store's clock begins: the earliest time that a workflow may name, so a timer for it is due.
const START_MS: u64 = 1_000_000_000_000;

pub(crate) const WORKFLOWS: &str = r#"
import { workflow, abort } from "leaseflow";

export const add = workflow({
  keys: (keys: string[]) => keys,
  run(tx, keys) {
    return keys.map((key) => (tx.put(key, (tx.get(key) ?? 0) + 1), tx.get(key)));
  },
});
export const echo = workflow({ run: (tx, value) => value });
export const refuse = workflow({ run: () => abort("no", "a \"quoted\" reason") });
export const spin = workflow({ keys() { for (;;); }, run: () => "ran" });
"#;

/// A store in memory with switches for the faults that the shell must handle.
pub(crate) struct TestStore {
    layout: Layout,
    origin: Instant,
    pub(crate) memory: Mutex<MemoryStore>,
    pub(crate) down: AtomicBool,
    /// Appends fail, so that requests stay in flight.
    pub(crate) journals_stuck: AtomicBool,
    /// Write-backs fail, so that records fall behind the journals.
    pub(crate) records_stuck: AtomicBool,
    /// Write-backs are answered only once this is false, as if they were crossing a slow link.
    pub(crate) records_slow: watch::Sender<bool>,
    /// Claims fail, so that requests wait for their keys.
    pub(crate) claims_stuck: AtomicBool,
    /// Whatever would free a user's key fails, be it a write-back or a claim.
    pub(crate) releases_stuck: AtomicBool,
    /// Scans fail, so that an export waits for its pages.
    pub(crate) scans_stuck: AtomicBool,
    /// Deployments cannot be fetched.
    pub(crate) code_stuck: AtomicBool,
    pub(crate) is_progress_watched: AtomicBool,
    /// Each unanswered call for a listing holds a clone.
    listing: Arc<()>,
    pub(crate) listing_calls_max: AtomicUsize,
    /// Calls to list the prefix `stuck`, which are never answered.
    pub(crate) stuck_listings: AtomicUsize,
}

impl TestStore {
    pub(crate) fn new() -> Arc<Self> {
        let layout = Layout::even(3);
        Arc::new(Self {
            memory: Mutex::new(MemoryStore::new(layout.clone())),
            layout,
            origin: Instant::now(),
            down: AtomicBool::new(false),
            journals_stuck: AtomicBool::new(false),
            records_stuck: AtomicBool::new(false),
            records_slow: watch::Sender::new(false),
            claims_stuck: AtomicBool::new(false),
            releases_stuck: AtomicBool::new(false),
            scans_stuck: AtomicBool::new(false),
            code_stuck: AtomicBool::new(false),
            is_progress_watched: AtomicBool::new(false),
            listing: Arc::default(),
            listing_calls_max: AtomicUsize::new(0),
            stuck_listings: AtomicUsize::new(0),
        })
    }

    pub(crate) fn is_retired(&self, tenure: Tenure) -> bool {
        self.memory.lock().meta().view().is_retired(tenure)
    }

    pub(crate) fn has_ended(&self, tenure: Tenure) -> bool {
        self.memory.lock().meta().view().has_ended(tenure)
    }
}

impl Store for TestStore {
    fn layout(&self) -> &Layout {
        &self.layout
    }

    fn journal_progress(&self) -> u64 {
        self.is_progress_watched.store(true, Ordering::SeqCst);
        0
    }

    fn call(&self, request: Request) -> PendingReply {
        let stuck = match request {
            _ if self.releases_stuck.load(Ordering::SeqCst) && frees_a_key(&request) => {
                &self.releases_stuck
            }
            Request::Journal(_, JournalRequest::Append { .. }) => &self.journals_stuck,
            Request::Records(_, RecordRequest::WriteBack(_)) => &self.records_stuck,
            Request::Records(_, RecordRequest::Claim { .. }) => &self.claims_stuck,
            Request::Records(_, RecordRequest::Scan { .. }) => &self.scans_stuck,
            Request::Meta(MetaRequest::Code(_)) => &self.code_stuck,
            _ => &self.down,
        };
        let is_write_back = matches!(request, Request::Records(_, RecordRequest::WriteBack(_)));
        let is_listing =
            matches!(request, Request::Records(_, RecordRequest::ListUnexpired { .. }));
        if matches!(&request, Request::Records(_, RecordRequest::ListUnexpired { listing: it, .. }) if it.prefix == "stuck")
        {
            self.stuck_listings.fetch_add(1, Ordering::SeqCst);
            return Box::pin(std::future::pending());
        }
        let listing = is_listing.then(|| self.listing.clone());
        self.listing_calls_max.fetch_max(Arc::strong_count(&self.listing) - 1, Ordering::SeqCst);
        let mut is_slow = self.records_slow.subscribe();
        let reply = if stuck.load(Ordering::SeqCst) || self.down.load(Ordering::SeqCst) {
            Err(Unavailable("the test has cut it off".to_owned()))
        } else {
            self.memory.lock().apply(request, START_MS + self.origin.elapsed().as_millis() as u64)
        };
        Box::pin(async move {
            is_slow.wait_for(|is_slow| !(*is_slow && is_write_back)).await.ok();
            if let Some(_listing) = listing {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            reply
        })
    }
}

fn frees_a_key(request: &Request) -> bool {
    let is_release = |it: &AfterImage| it.key.space() == Space::User && it.record.holder.is_none();
    match request {
        Request::Records(_, RecordRequest::WriteBack(all)) => all.iter().any(|it| is_release(&it)),
        Request::Records(_, RecordRequest::Claim { known, .. }) => known.iter().any(is_release),
        _ => false,
    }
}

/// Leases last so long that a busy machine ends no tenure, and no test passes by expiry.
pub(crate) fn config(name: &str) -> Config {
    let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
    Config { lease_timeout_ms: 600_000, ..Config::new(name, "test", any_port, any_port) }
}

pub(crate) fn bundle(source: &str) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("workflows.ts");
    std::fs::write(&path, source).unwrap();
    leaseflow_runtime::compile(&path).unwrap().encode().to_vec()
}

/// Begins a shutdown that waits for its clients however slow the machine is. Returns once a worker
/// that did not wait would have closed its connections.
pub(crate) async fn begin_to_stop(node: Node, store: &TestStore) {
    let tenure = node.tenure().await;
    let mut shutdown = tokio::spawn(node.worker.shutdown_within(Duration::from_secs(600)));
    eventually(async || store.is_retired(tenure) || shutdown.is_finished()).await;
    drop(tokio::time::timeout(Duration::from_millis(300), &mut shutdown).await);
}

/// A client gives a worker two seconds to answer. A test that starts several workers in one task
/// can stall for longer, since all tests' threads take turns at this process's address space.
pub(crate) async fn connect(urls: &[&str], credentials: &Credentials) -> Client {
    Client::connect_within(urls, credentials, PATIENCE).await.unwrap()
}

/// A worker, and the ways to talk to it.
pub(crate) struct Node {
    pub(crate) worker: Worker,
    pub(crate) client: Client,
    http: reqwest::Client,
}

pub(crate) struct Response {
    pub(crate) status: u16,
    pub(crate) replayed: bool,
    pub(crate) text: String,
}

impl Response {
    pub(crate) fn json(&self) -> Json {
        serde_json::from_str(&self.text).unwrap_or_else(|_| panic!("not JSON: {}", self.text))
    }

    /// Such as `400 refused bad_request`.
    pub(crate) fn summary(&self) -> String {
        let json = self.json();
        let words = ["status", "code"].into_iter().filter_map(|name| json[name].as_str());
        words.fold(self.status.to_string(), |summary, word| format!("{summary} {word}"))
    }
}

impl Node {
    pub(crate) async fn start(config: Config, store: Arc<dyn Store>) -> Self {
        let worker = Worker::start(config, store).await.unwrap();
        let client = connect(&[worker.url()], &Credentials::default()).await;
        Self { worker, client, http: reqwest::Client::builder().no_proxy().build().unwrap() }
    }

    pub(crate) async fn call(
        &self,
        method: Method,
        path: &str,
        headers: &[(&str, &str)],
        body: impl Into<Vec<u8>>,
    ) -> Response {
        let mut request = self.http.request(method, format!("{}{path}", self.worker.url()));
        for (name, value) in headers {
            request = request.header(*name, value.as_bytes());
        }
        let response = request.body(body.into()).send().await.unwrap();
        let replayed = response.headers().get("Idempotent-Replayed").is_some_and(|is| is == "true");
        Response {
            status: response.status().as_u16(),
            replayed,
            text: response.text().await.unwrap(),
        }
    }

    pub(crate) async fn get(&self, path: &str) -> Response {
        self.call(Method::GET, path, &[], "").await
    }

    pub(crate) async fn run(&self, workflow: &str, id: &str, arguments: &str) -> Response {
        let path = format!("/v1/workflows/{workflow}");
        self.call(Method::POST, &path, &[("Idempotency-Key", id)], arguments).await
    }

    /// Adds one to each key, and gives their new values.
    pub(crate) async fn add(&self, keys: &[&str]) -> Vec<u64> {
        match self.client.run("add", serde_json::to_string(keys).unwrap()).await.unwrap() {
            Outcome::Committed { result } => serde_json::from_slice(&result).unwrap(),
            aborted => panic!("{aborted:?}"),
        }
    }

    /// Creates `keys` with the value 1, and leaves this worker holding them.
    pub(crate) async fn hold(&self, keys: &[&str]) {
        self.add(keys).await;
        let name = self.client.status().await.unwrap().name;
        for key in keys {
            // A new key is let go at once, and stays only when it is used again.
            self.value(key).await;
            assert_eq!(self.client.lease(key).await.unwrap().holder.as_ref(), Some(&name));
        }
    }

    pub(crate) async fn value(&self, key: &str) -> Option<Value> {
        self.client.get(key).await.unwrap()
    }

    pub(crate) async fn tenure(&self) -> Tenure {
        self.client.status().await.unwrap().tenure.unwrap()
    }

    pub(crate) async fn metric(&self, name: &str) -> f64 {
        let text = self.get("/metrics").await.text;
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no {name} in {text}")).parse().unwrap()
    }
}

/// Workers that are ready, and serve [`WORKFLOWS`].
pub(crate) async fn cluster<const COUNT: usize>() -> (Arc<TestStore>, [Node; COUNT]) {
    let store = TestStore::new();
    let mut nodes = Vec::new();
    for index in 0..COUNT {
        nodes.push(join(&store, config(&format!("worker-{index}"))).await);
    }
    deploy_workflows(&nodes[0]).await;
    (store, nodes.try_into().ok().unwrap())
}

pub(crate) async fn join(store: &Arc<TestStore>, config: Config) -> Node {
    let node = Node::start(config, store.clone()).await;
    node.worker.ready().await;
    node
}

pub(crate) async fn deploy_workflows(node: &Node) {
    node.client.deploy(bundle(WORKFLOWS), &Default::default()).await.unwrap();
}

pub(crate) async fn eventually(condition: impl AsyncFn() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
