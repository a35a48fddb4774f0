//! A rolling upgrade from the previous release, which is this program with `--newest-version`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use leaseflow_cluster::{Cluster, Node, Spec};
use leaseflow_protocol::version::ClusterVersion;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Api, BINARY, Place, TestCluster, eventually, leaseflow};

const OLD: u32 = ClusterVersion::OLDEST_SERVED.0;
const NEW: u32 = ClusterVersion::NEWEST.0;

struct Upgrading {
    test: TestCluster,
    api: Api,
    count: u64,
}

fn run_by(node: &Node, newest: u32) -> Node {
    let mut node = node.clone();
    node.command.push(format!("--newest-version={newest}"));
    node
}

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| match path.is_dir() {
        true => files_in(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

impl Upgrading {
    async fn start(postgres_shards: Option<u8>, dir: &Path) -> Self {
        let place = Place::new().await;
        let mut spec = Spec::new(BINARY, dir.join("cluster"), 2, 3, place.base_port)
            .on_postgres(postgres_shards);
        spec.worker_flags = vec![format!("--newest-version={OLD}")];
        if postgres_shards.is_none() {
            spec.store_flags.clone_from(&spec.worker_flags);
        }
        let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
        Self { api: Api::new(test.worker(0).url.clone()), test, count: 0 }
    }

    /// The store nodes first.
    fn nodes(&self) -> Vec<Node> {
        self.test.cluster.nodes().iter().rev().filter(|node| !node.is_postgres()).cloned().collect()
    }

    /// Restarts one node, and then sees that both workers serve and that no write is lost.
    async fn swap(&mut self, node: &Node, newest: u32) {
        node.stop().unwrap();
        run_by(node, newest).start().await.unwrap();
        self.test.cluster.wait_until_ready().await.unwrap();
        for worker in &self.test.workers {
            self.count += 1;
            let reply = worker.run("increment", json!({"keys": ["count"]})).await;
            assert_eq!(reply.result(), &json!([self.count]));
        }
    }

    fn status(&self) -> Value {
        serde_json::from_str(&self.api.command(&["upgrade", "status", "--json"]).succeeds())
            .unwrap()
    }

    fn back_up(&self) {
        self.api.command(&["backup", &self.test.place.write("backup", "")]).succeeds();
    }

    async fn roll_undo_and_finalize(&mut self) {
        let finalize = ["upgrade", "finalize"];
        assert!(self.api.command(&finalize).succeeds().contains(&format!("version {OLD}")));
        let nodes = self.nodes();
        let (last, others) = nodes.split_last().unwrap();
        for node in others {
            self.swap(node, NEW).await;
        }
        let refusal = self.api.call(Method::POST, "/v1/upgrade/finalize").await;
        assert!(refusal.message(409, "refused", "upgrade_pending").contains(&last.name));
        self.api.command(&finalize).fails_saying("upgrade it");
        self.swap(last, NEW).await;
        assert!(self.api.command(&["upgrade", "status"]).succeeds().contains("It can be raised"));
        assert_eq!(self.status()["can_be_undone"], true);

        self.back_up();
        for newest in [OLD, NEW] {
            for node in &nodes {
                self.swap(node, newest).await;
            }
        }
        assert_eq!(self.status()["version"], OLD);
        for _ in 0..2 {
            assert!(self.api.command(&finalize).succeeds().contains(&format!("version {NEW}")));
        }
        for worker in &self.test.workers {
            assert_eq!(worker.call(Method::GET, "/v1/status").await.body["view"]["version"], NEW);
        }
        let shown = self.api.command(&["status"]).succeeds();
        assert!(shown.contains(&format!("Cluster version {NEW}")), "{shown}");
        assert_eq!(shown.matches(&format!("/{NEW} ")).count(), nodes.len(), "{shown}");
        for node in &nodes {
            self.swap(node, NEW).await;
        }
        self.back_up();
    }
}

#[tokio::test]
async fn an_upgrade_rolls_can_be_undone_and_once_finalized_shuts_the_previous_release_out() {
    let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut upgrading = Upgrading::start(None, scratch.path()).await;
    upgrading.roll_undo_and_finalize().await;

    let store = upgrading.test.cluster.node("store-0").unwrap().clone();
    store.kill().unwrap();
    // Even with no placement map, the folder says which version it has.
    fs::remove_file(store.dir.join("data/chart")).unwrap();
    let before = files_in(&store.dir.join("data"));
    leaseflow(scratch.path(), &run_by(&store, OLD).command[1..]).fails_saying("or a later one");
    assert!(files_in(&store.dir.join("data")) == before);
    upgrading.swap(&store, NEW).await;

    let worker = upgrading.test.cluster.node("worker-1").unwrap();
    worker.stop().unwrap();
    run_by(worker, OLD).start().await.unwrap();
    let is_told = || worker.log_tail().contains("run a later release as this process");
    eventually("a refusal", async || is_told().then_some(())).await;
}

#[tokio::test]
async fn a_modules_state_has_the_previous_releases_rules_until_the_upgrade_is_finalized() {
    let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let Upgrading { test, api, .. } = Upgrading::start(None, scratch.path()).await;
    let deploy = |allowed: &str| {
        let source = format!(
            "import {{ allowAtLoad, workflow }} from 'leaseflow';
             let line = 0, unseen; allowAtLoad({allowed});
             export const number = workflow({{ run: () => (eval('unseen = 1'), ++line) }});"
        );
        api.command(&["deploy", &test.place.write("lines.ts", &source), "--allow-removing"])
    };
    deploy("'lines.ts'").fails_saying(r#"allowAtLoad("lines.ts#line")"#);
    deploy("'lines.ts#line'").fails_saying("needs cluster version 27");
    deploy("'lines.ts#line', 'lines.ts'").succeeds();
    api.command(&["run", "number"]).succeeds();

    let nodes = Vec::from_iter(test.cluster.nodes().iter().rev().cloned());
    for node in nodes {
        node.stop().unwrap();
        run_by(&node, NEW).start().await.unwrap();
        test.cluster.wait_until_ready().await.unwrap();
    }
    api.command(&["upgrade", "finalize"]).succeeds();
    api.command(&["run", "number"]).succeeds();
    deploy("'lines.ts#line'").succeeds();
    let aborted = test.worker(0).run("number", json!(null)).await;
    assert!(
        aborted.body["message"].as_str().unwrap().contains("lines.ts#unseen"),
        "{}",
        aborted.body
    );
}

#[tokio::test]
async fn an_upgrade_rolls_on_postgres_too() {
    // PostgreSQL may run as another user, who must be able to reach its folder.
    let scratch = tempfile::tempdir().unwrap();
    fs::set_permissions(&scratch, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let mut upgrading = Upgrading::start(Some(1), scratch.path()).await;
    upgrading.roll_undo_and_finalize().await;

    let worker = upgrading.test.cluster.node("worker-1").unwrap();
    worker.stop().unwrap();
    leaseflow(scratch.path(), &run_by(worker, OLD).command[1..]).fails_saying("a later release");
}

#[tokio::test]
async fn a_new_cluster_has_the_newest_version_and_nothing_to_finalize() {
    let test = TestCluster::start().await;
    let shown = test.worker(0).command(&["upgrade", "status"]).succeeds();
    assert!(shown.contains(&format!("at version {NEW}")) && shown.contains("nothing to finalize"));
    let program = leaseflow(Path::new("."), &["--version"]).succeeds();
    assert!(program.contains(&format!("to {NEW})")), "{program}");
}
