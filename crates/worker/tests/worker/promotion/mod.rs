//! A primary and its standby, and the ways to harm them.

mod failovers;
mod incarnations;
mod lagging;
mod later_shards;
mod leases;
mod leftovers;
mod old_primary;
mod reopening;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use leaseflow_protocol::archive::{ArchiveRequest, Progress, Report, Setting};
use leaseflow_protocol::load::{LoadStage, LoadStep};
use leaseflow_protocol::standby::{Consent, Stage};
use leaseflow_protocol::store::{
    Incarnation, Layout, MetaRequest, PendingReply, RecordRequest, Reply, Request, Store,
};
use leaseflow_worker::Config;
use tempfile::TempDir;

use crate::fixture::{Node, TestStore, cluster, config, eventually, join};

struct Site {
    store: Arc<TestStore>,
    node: Node,
}

struct Pair {
    old: Site,
    new: Site,
    folder: TempDir,
}

async fn tell(store: &TestStore, request: ArchiveRequest) -> Reply {
    store.call(Request::Meta(MetaRequest::Archive(request))).await.unwrap()
}

pub(crate) async fn progress(store: &TestStore) -> Progress {
    let Reply::Archive(progress) = tell(store, ArchiveRequest::Status).await else { panic!() };
    *progress
}

/// By the store's own clock, which stands still while the machine does.
async fn let_pass(store: &TestStore, ms: u64) {
    let clock_ms = async || match store.call(Request::Meta(MetaRequest::Clock)).await {
        Ok(Reply::Clock { uptime_ms, .. }) => uptime_ms,
        other => panic!("{other:?}"),
    };
    let due_ms = clock_ms().await + ms;
    eventually(async || clock_ms().await > due_ms).await;
}

/// Nothing can be written below a folder until this is dropped.
struct Blocked(PathBuf);

impl Blocked {
    fn new(folder: PathBuf) -> Self {
        fs::write(&folder, "").unwrap();
        Self(folder)
    }
}

impl Drop for Blocked {
    fn drop(&mut self) {
        fs::remove_file(&self.0).unwrap();
    }
}

impl Pair {
    async fn start() -> Self {
        let (store, [node]) = cluster().await;
        Self::of(store, node).await
    }

    /// Its primary keeps only 5 MiB in its journal for the archive.
    async fn bounded() -> Self {
        let store = TestStore::new();
        let config = Config { archive_bytes_max: Some(10 << 20), ..config("worker-0") };
        let node = join(&store, config).await;
        crate::fixture::deploy_workflows(&node).await;
        Self::of(store, node).await
    }

    async fn of(store: Arc<TestStore>, node: Node) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (old, store) = (Site { store, node }, TestStore::new());
        let new = Site { node: join(&store, config("new")).await, store };
        let url = format!("file://{}", folder.path().display());
        old.node
            .client
            .start_archive(&Setting { url: url.clone(), keep_ms: u64::MAX })
            .await
            .unwrap();
        eventually(async || old.node.client.archive().await.unwrap().has_base()).await;
        new.node.client.follow(&url).await.unwrap();
        let pair = Self { old, new, folder };
        pair.catch_up().await;
        eventually(async || pair.new.node.client.standby().await.unwrap().is_guarded).await;
        pair
    }

    async fn timeline(&self) -> PathBuf {
        let timeline = progress(&self.old.store).await.archiving.unwrap().timeline;
        self.folder.path().join(format!("timelines/{timeline}"))
    }

    async fn catch_up(&self) {
        let due = Some(progress(&self.old.store).await.archiving.unwrap().tick_max());
        let is_archived = |it: Progress| it.written > due && it.status.has_base();
        eventually(async || is_archived(progress(&self.old.store).await)).await;
        let due_ms = progress(&self.old.store).await.status.latest_ms;
        eventually(async || progress(&self.new.store).await.standby.latest_ms >= due_ms).await;
    }

    /// The next base waits until scans are let go.
    async fn begin_a_gap(&self) {
        self.old.store.scans_stuck.store(true, SeqCst);
        let timeline = progress(&self.old.store).await.archiving.unwrap().timeline;
        tell(&self.old.store, ArchiveRequest::Break(timeline, "a test".into())).await;
    }

    /// Commits what cannot be uploaded, until it is only in the worker's memory.
    async fn build_a_backlog(&self) -> Blocked {
        let blocked = Blocked::new(self.timeline().await.join("log"));
        let padding = format!("{:?}", "x".repeat(50_000));
        for _ in 0..120 {
            self.old.node.client.run("echo", &*padding).await.unwrap();
        }
        self.old.node.add(&["last"]).await;
        let_pass(&self.old.store, 13_000).await;
        let timeline = progress(&self.old.store).await.archiving.unwrap().timeline;
        let (tenure, (tick, uploaded, segments)) =
            (self.old.node.tenure().await, Default::default());
        let ask = ArchiveRequest::Report(Report { timeline, tenure, tick, uploaded, segments });
        let reply = tell(&self.old.store, ask).await;
        assert!(matches!(reply, Reply::Archived { uploaded: it, .. } if it.exposed > it.closed));
        blocked
    }
}

/// Says whether it has every commit.
async fn promote(node: &Node) -> bool {
    promote_with(node, Consent::None).await
}

/// The same once the primary's workers have been stopped.
async fn promote_alone(node: &Node) -> bool {
    promote_with(node, Consent::PrimaryIsStopped).await
}

async fn promote_with(node: &Node, consent: Consent) -> bool {
    eventually(async || node.client.promote_with(consent).await.is_ok()).await;
    eventually(async || node.client.standby().await.unwrap().stage == Stage::Promoted).await;
    node.client.promote().await.unwrap().has_every_commit.unwrap()
}

async fn claim(folder: &Path, standby: &TestStore) {
    let draft = folder.join("draft");
    fs::write(&draft, progress(standby).await.owner).unwrap();
    fs::rename(draft, folder.join("promoted")).unwrap();
}

async fn is_refused(node: &Node, path: &str) -> bool {
    let response = node.get(path).await;
    response.status == 503 && response.text.contains("standby was promoted")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_closed_cluster_is_read_only_once_all_is_loaded_or_if_the_caller_takes_it_as_loaded() {
    let statuses = async |node: &Node, paths: &[&str]| {
        let get = async |path: &&str| node.call(reqwest::Method::GET, path, &[], "").await.status;
        futures::future::join_all(paths.iter().map(get)).await
    };
    let reads = ["/v1/keys", "/v1/keys?start=a&values=true", "/v1/leases/a"];
    let exports = ["/v1/export", "/v1/export?share=1/1", "/v1/dead-letters"];
    let (pair, restored) = (Pair::start().await, join(&TestStore::new(), config("restored")).await);
    restored.client.take_load_step(&LoadStep::Begin("backup".into())).await.unwrap();
    for node in [&pair.new.node, &restored] {
        assert_eq!(statuses(node, &[reads, exports].concat()).await, [503; 6]);
        for path in ["/v1/keys?as_loaded=true", "/v1/export?as_loaded=true"] {
            eventually(async || statuses(node, &[path]).await == [200]).await;
        }
    }
    let all = LoadStep::Advance("backup".into(), leaseflow_protocol::load::Load::PARTS_ALL);
    restored.client.take_load_step(&all).await.unwrap();
    for path in [reads, exports].concat() {
        eventually(async || statuses(&restored, &[path]).await == [200]).await;
    }
}
