//! A store that is made again or restored, while a worker that knew the old one is frozen.

use std::fs;
use std::process::Command;

use leaseflow_cluster::postgres::find_program;
use leaseflow_cluster::{Cluster, Node, Role, Spec};
use leaseflow_harness::Ports;
use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::{NamedTempFile, TempDir};
use tokio::process::Child;

use crate::harness::{
    Api, BINARY, Place, Reply, TestCluster, WORKERS, WORKFLOWS, eventually, leaseflow,
};

async fn increment(worker: &Api) -> u64 {
    worker.run("increment", json!({"keys": ["count"]})).await.result()[0].as_u64().unwrap()
}

/// Leaves the first worker frozen, with the key.
async fn freeze_a_holder(test: &TestCluster) -> &Node {
    test.worker(0).put_and_hold("count", json!(100)).await;
    let holder = test.cluster.node("worker-0").unwrap();
    holder.pause().unwrap();
    holder
}

/// No worker has been restarted, and all must count on from `start`.
async fn assert_one_count(test: &TestCluster, frozen: &Node, start: u64) {
    assert_eq!(increment(test.worker(1)).await, start + 1);
    frozen.resume().unwrap();
    for turn in 0..2 * WORKERS {
        assert_eq!(increment(test.worker(turn)).await, start + 2 + turn as u64);
    }
}

fn create_again(store: &Node) {
    fs::remove_dir_all(store.dir.join("data")).unwrap();
    store.forget_marker().unwrap();
    leaseflow(&store.dir, &[&store.command[1..], &["--create".to_owned()]].concat()).succeeds();
}

fn log_of(node: &Node) -> String {
    fs::read_to_string(&node.log).unwrap()
}

#[tokio::test]
async fn workers_start_afresh_on_a_store_that_is_created_again_under_the_same_id() {
    let test = TestCluster::start().await;
    let frozen = freeze_a_holder(&test).await;
    let stores: Vec<_> = test.cluster.with_role(Role::Store).collect();
    stores.iter().for_each(|store| store.kill().unwrap());
    for store in stores {
        create_again(store);
        store.start().await.unwrap();
    }
    let worker = test.worker(1);
    eventually("the new store to be served", async || {
        let reply = Reply::to(worker.request(Method::GET, "/v1/deployments")).await;
        (reply.body["deployments"] == json!([])).then_some(())
    })
    .await;
    worker.command(&["deploy", WORKFLOWS]).succeeds();
    assert_one_count(&test, frozen, 0).await;
    assert!(log_of(frozen).contains("may have gone back"));
}

/// Each founder draws an incarnation, and the latest wins.
#[tokio::test]
async fn a_worker_that_met_the_first_founder_does_not_warn_that_a_new_store_went_back() {
    let test = TestCluster::start().await;
    test.cluster.nodes().iter().for_each(|node| node.kill().unwrap());
    let stores: Vec<_> = test.cluster.with_role(Role::Store).collect();
    stores.iter().copied().for_each(create_again);
    let worker = test.cluster.node("worker-0").unwrap();
    let until = async |words| eventually(words, async || log_of(worker).find(words)).await;
    fs::write(&worker.log, "").unwrap();
    stores[0].start().await.unwrap();
    worker.start().await.unwrap();
    until("is listening").await;
    stores[0].kill().unwrap();
    for store in &stores[1..] {
        store.start().await.unwrap();
    }
    until("starting afresh").await;
    assert!(!log_of(worker).contains("may have gone back"), "{}", log_of(worker));
}

/// PostgreSQL does not run as root, so its folder must be where anyone can reach it.
pub(crate) async fn on_postgres() -> (TempDir, TestCluster, String) {
    let place = Place::new().await;
    let dir = TempDir::new().unwrap();
    let spec = Spec::new(BINARY, dir.path(), WORKERS, 0, place.base_port).on_postgres(Some(1));
    let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
    let url = test.cluster.with_role(Role::Store).next().unwrap().url.clone();
    (dir, test, url)
}

pub(crate) fn run(program: &str, arguments: &[&str]) {
    let output = Command::new(find_program(program).unwrap()).args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn workers_start_afresh_on_a_database_that_is_restored_in_place() {
    let (_dir, test, url) = on_postgres().await;
    let dump = test.place.write("dump.sql", "");
    test.worker(1).put("count", json!(10)).await;
    run("pg_dump", &["--schema=leaseflow", "--file", &dump, &url]);
    // So that its tenure is one that the dump has never heard of.
    let holder = test.cluster.node("worker-0").unwrap();
    holder.kill().unwrap();
    holder.start().await.unwrap();
    test.cluster.wait_until_ready().await.unwrap();
    let frozen = freeze_a_holder(&test).await;
    // Every connection is left open.
    let drop = "drop schema leaseflow cascade";
    eventually("a turn between the workers' locks", async || {
        test.cluster.with_role(Role::Store).next()?.sql(drop).await.ok()
    })
    .await;
    run("psql", &["-Xq", "--set=ON_ERROR_STOP=1", "--file", &dump, &url]);
    assert_one_count(&test, frozen, 10).await;
}

#[tokio::test]
async fn a_worker_refuses_an_emptied_database_until_an_operator_creates_a_new_cluster() {
    let (_dir, test, url) = on_postgres().await;
    test.worker(0).put("count", json!(10)).await;
    let workers = Vec::from_iter(test.cluster.with_role(Role::Worker));
    workers.iter().for_each(|worker| worker.kill().unwrap());
    let here = &workers[0].dir;
    let command = |more: &[&str]| {
        let words = workers[0].command[1..].iter().map(String::as_str);
        leaseflow(here, &Vec::from_iter(words.chain(more.iter().copied())))
    };
    command(&["--create"]).fails_saying("already has cluster");
    run("psql", &["-Xq", "--command=drop schema leaseflow cascade", &url]);
    command(&[]).fails_saying("no Leaseflow tables");
    let error = Cluster::up(&test.cluster.spec).await.err().expect("it made a new cluster");
    assert!(error.to_string().contains("no Leaseflow tables"), "{error}");

    command(&["--create"]).succeeds();
    Cluster::up(&test.cluster.spec).await.unwrap();
    assert_eq!(test.worker(0).get("count").await, None);
}

#[tokio::test]
async fn a_worker_on_a_copy_of_the_database_leaves_the_live_cluster_alone() {
    let (_dir, test, url) = on_postgres().await;
    let (dump, copy) =
        (test.place.write("dump.sql", ""), format!("{}/drill", url.rsplit_once('/').unwrap().0));
    test.worker(0).put_and_hold("count", json!(10)).await;
    run("pg_dump", &["--schema=leaseflow", "--file", &dump, &url]);
    run("psql", &["-Xq", "--command=create database drill", &url]);
    run("psql", &["-Xq", "--set=ON_ERROR_STOP=1", "--file", &dump, &copy]);

    let drill = ExtraWorker::start(&[&copy]).await;
    assert_eq!(increment(&drill.api).await, 11);
    assert_eq!(increment(test.worker(1)).await, 11);
}

/// The old shard never says that it was restored, so only the other can tell the old worker.
#[tokio::test]
async fn nobody_is_told_what_a_shard_has_lost_once_anybody_is_told_what_it_has_left() {
    let (_dir, test, url) = on_postgres().await;
    let [kept, old, copy] = ["kept", "old", "restored"].map(|name| {
        run("psql", &["-Xq", &format!("--command=create database {name}"), &url]);
        format!("{}/{name}", url.rsplit_once('/').unwrap().0)
    });
    ExtraWorker::create(&[&kept, &old]).await;
    let before = ExtraWorker::start(&[&kept, &old]).await;
    assert_eq!(before.api.get("count").await, None);
    before.api.command(&["deploy", WORKFLOWS]).succeeds();
    let dump = test.place.write("dump.sql", "");
    run("pg_dump", &["--schema=leaseflow", "--file", &dump, &old]);
    run("psql", &["-Xq", "--set=ON_ERROR_STOP=1", "--file", &dump, &copy]);
    before.api.put_and_hold("count", json!(10)).await;

    before.signal(Signal::STOP);
    let refusal = ExtraWorker::refusal(&[&kept, &copy]).await;
    let code = refusal.split_once("--confirm-shards ").unwrap().1.trim();
    let after = ExtraWorker::start_with(&[&kept, &copy], &["--confirm-shards", code]).await;
    after.api.put("count", json!(20)).await;
    before.signal(Signal::CONT);
    eventually("the old worker to say why it waits", async || {
        for path in ["keys/count", "keys?values=true", "leases/count", "deployments", "export"] {
            let request = before.api.request(Method::GET, &format!("/v1/{path}"));
            let response = request.header("leaseflow-timeout-ms", 200).send().await.unwrap();
            assert!(response.status().is_server_error(), "{path}: {:?}", response.text().await);
        }
        fs::read_to_string(&before.log).unwrap().contains("a copy of it").then_some(())
    })
    .await;
    assert_eq!(increment(&after.api).await, 21);
}

/// One that is given its own URLs.
pub(crate) struct ExtraWorker {
    pub(crate) api: Api,
    process: Child,
    log: NamedTempFile,
    _ports: Ports,
}

impl ExtraWorker {
    fn spawn(shards: &[&str], flags: &[&str]) -> Self {
        let (ports, log) = (Ports::reserve(2).unwrap(), NamedTempFile::new().unwrap());
        let [listen, peers] = [0, 1].map(|step| format!("127.0.0.1:{}", ports.base() + step));
        let mut command = tokio::process::Command::new(BINARY);
        command.args(["worker", "--name", &listen, "--listen", &listen, "--peer-listen", &peers]);
        command.args(shards.iter().flat_map(|url| ["--store", url])).args(flags);
        // Those name only the primary.
        command.arg("--trust-standby-names");
        let process = command.stderr(log.reopen().unwrap()).kill_on_drop(true).spawn().unwrap();
        Self { api: Api::new(format!("http://{listen}")), process, log, _ports: ports }
    }

    pub(crate) async fn start(shards: &[&str]) -> Self {
        Self::start_with(shards, &[]).await
    }

    pub(crate) async fn start_with(shards: &[&str], flags: &[&str]) -> Self {
        let worker = Self::spawn(shards, flags);
        eventually("the worker to be ready", async || {
            worker.api.request(Method::GET, "/readyz").send().await.ok()?.error_for_status().ok()
        })
        .await;
        worker
    }

    pub(crate) async fn create(shards: &[&str]) {
        let mut creator = Self::spawn(shards, &["--create"]);
        let exit = eventually("the tables", async || creator.process.try_wait().unwrap());
        assert!(exit.await.success(), "{}", fs::read_to_string(&creator.log).unwrap());
    }

    /// What it says as it exits.
    async fn refusal(shards: &[&str]) -> String {
        let mut worker = Self::spawn(shards, &[]);
        let exit = eventually("the worker to exit", async || worker.process.try_wait().unwrap());
        assert!(!exit.await.success());
        fs::read_to_string(&worker.log).unwrap()
    }

    fn signal(&self, signal: Signal) {
        let pid = Pid::from_raw(self.process.id().unwrap().cast_signed()).unwrap();
        kill_process(pid, signal).unwrap();
    }
}
