//! A worker that finds a cluster of a version which it does not serve.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use leaseflow_machines::{MemoryStore, Meta};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::{Profile, View};
use leaseflow_protocol::overview::StoreHealth;
use leaseflow_protocol::store::{
    Incarnation, Layout, MetaRequest, PendingHealth, PendingRaise, PendingReply, Reply, Request,
    Store, Succession, Traces,
};
use leaseflow_protocol::version::{ClusterVersion, Program, Versions};
use parking_lot::Mutex;

use crate::fixture::{Node, TestStore, config, deploy_workflows, eventually};

const OLD: ClusterVersion = ClusterVersion(22);
const INCARNATION: Incarnation = Incarnation(1);

/// A store of one node, at the old version.
struct OldStore {
    store: Arc<TestStore>,
    node_program: Mutex<Program>,
    /// A worker asks for the store's health in each of its attempts.
    attempts: AtomicUsize,
}

fn old_program() -> Program {
    Program::speaking(Versions { newest: OLD, ..Versions::BUILT })
}

impl Store for OldStore {
    fn layout(&self) -> &Layout {
        self.store.layout()
    }

    fn incarnation(&self) -> Option<Incarnation> {
        Some(INCARNATION)
    }

    fn call(&self, request: Request) -> PendingReply {
        assert!(request.version() <= self.view().version, "{request:?}");
        self.store.call(request)
    }

    fn raise_version(&self, version: ClusterVersion) -> PendingRaise<'_> {
        assert!(version <= self.view().version_floor);
        self.store.memory.lock().enter(version);
        Box::pin(async { Ok(()) })
    }

    fn health(&self) -> PendingHealth<'_> {
        self.attempts.fetch_add(1, SeqCst);
        let node = StoreHealth {
            name: "store-0".to_owned(),
            address: String::new(),
            is_ready: true,
            state: Some("ready".to_owned()),
            is_awaited: false,
            advice: Vec::new(),
            program: Some(self.node_program.lock().clone()),
            is_sound: true,
            lacks_majority: false,
            is_filling: false,
            healing: None,
        };
        Box::pin(async { vec![node] })
    }
}

impl OldStore {
    async fn new(node_program: Program) -> Arc<Self> {
        let (store, mut meta) = (TestStore::new(), Meta::before_any_entry());
        meta.enter(OLD);
        *store.memory.lock() = MemoryStore::with_meta(store.layout().clone(), meta);
        let old = Self { store, node_program: node_program.into(), attempts: 0.into() };
        let incarnation = INCARNATION;
        old.tell(MetaRequest::BeginSuccession { incarnation, traces: Traces::default() }).await;
        let begun = Succession { incarnation, earlier: Tenure(0), is_complete: false };
        old.tell(MetaRequest::CompleteSuccession(begun)).await;
        Arc::new(old)
    }

    async fn tell(&self, request: MetaRequest) -> Reply {
        self.call(Request::Meta(request)).await.unwrap()
    }

    fn view(&self) -> View {
        self.store.memory.lock().meta().view()
    }

    async fn start_a_worker_that_waits(self: &Arc<Self>) -> Node {
        let before = self.view();
        let node = Node::start(config("new"), self.clone()).await;
        eventually(async || self.attempts.load(SeqCst) > 3 || self.view().version > OLD).await;
        let hasty = [("Leaseflow-Timeout-Ms", "100")];
        for path in ["/readyz", "/v1/keys/a", "/v1/keys", "/v1/export"] {
            assert_ne!(node.call(reqwest::Method::GET, path, &hasty, "").await.status, 200);
        }
        let View { version, version_floor, tenures_begun, .. } = self.view();
        assert_eq!((version, version_floor, tenures_begun), (OLD, OLD, before.tenures_begun));
        node
    }

    async fn assert_is_raised_by(&self, node: &Node) {
        node.worker.ready().await;
        deploy_workflows(node).await;
        assert_eq!(node.add(&["a"]).await, [1]);
        let View { version, version_floor, .. } = self.view();
        assert_eq!([version, version_floor], [ClusterVersion::OLDEST_SERVED; 2]);
        eventually(async || self.view().members.len() == 1).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_older_cluster_is_neither_served_nor_raised_until_its_store_nodes_are_upgraded() {
    let old = OldStore::new(old_program()).await;
    let node = old.start_a_worker_that_waits().await;
    *old.node_program.lock() = Program::default();
    old.assert_is_raised_by(&node).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_older_cluster_is_neither_served_nor_raised_until_its_older_workers_have_stopped() {
    let old = OldStore::new(Program::default()).await;
    let profile = Profile {
        name: "old".to_owned(),
        url: String::new(),
        peer_address: "old".to_owned(),
        lease_timeout_ms: 600_000,
        program: old_program(),
        zone: None,
    };
    let Reply::Begun(tenure, _) = old.tell(MetaRequest::Begin { profile, nonce: 1 }).await else {
        panic!("the old worker was refused")
    };
    let node = old.start_a_worker_that_waits().await;
    old.tell(MetaRequest::Resign(tenure)).await;
    old.assert_is_raised_by(&node).await;
}
