//! Several workers together: peers, deployments, exports, and coming and going.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use leaseflow_client::{
    Answer, Code, Connection, DeployOptions, Error, Operation, Outcome, Pool, Problem, Value,
};
use leaseflow_net::wire;
use leaseflow_protocol::limits::SMALL_ARGUMENTS_BYTES_MAX;
use leaseflow_protocol::store::{Layout, MetaRequest, PendingReply, RecordRequest, Request, Store};
use leaseflow_worker::{Config, Worker};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value as Json, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Barrier;
use tokio::time::{sleep, timeout};

use crate::fixture::{
    Node, PATIENCE, TestStore, bundle, cluster, config, deploy_workflows, eventually, join,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_share_keys_and_lose_no_update() {
    let (_store, nodes) = cluster::<3>().await;
    let keys: Vec<String> = (0..30).map(|index| format!("key-{index}")).collect();
    let add = async |turn: usize| {
        nodes[turn % 3].add(&[&keys[turn % 30], &keys[(turn * 7 + 1) % 30]]).await;
    };
    join_all((0..1500).map(add)).await;
    for key in &keys {
        assert_eq!(nodes[0].value(key).await, Some("100".into()));
    }
    assert!(nodes[1].metric("leaseflow_peer_bytes_total").await > 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_learns_to_skip_the_hop_to_a_hot_key() {
    let (_store, [holder, entry]) = cluster().await;
    join_all((0..500).map(|_| holder.add(&["hot"]))).await;
    let connect = |node: &Node| Connection::new(node.worker.url()).unwrap();
    let pool = Pool::new(vec![connect(&entry), connect(&holder)]);
    for _ in 0..20 {
        let add =
            Operation::Run { workflow: "add".into(), arguments: r#"["hot"]"#.into(), id: None };
        assert!(matches!(pool.call(0, add, PATIENCE).await, Answer::Decided { .. }));
    }
    assert_eq!(entry.metric("leaseflow_requests_total").await, 1.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_worker_is_recovered_without_waiting_for_its_lease() {
    let (_store, [victim, survivor]) = cluster().await;
    victim.hold(&["a"]).await;
    drop(victim);
    assert_eq!(survivor.add(&["a"]).await, [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_is_answered_on_the_connection_that_it_opened() {
    let (store, [holder]) = cluster().await;
    holder.hold(&["a"]).await;
    let mute = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer_advertise = Some(mute.local_addr().unwrap().to_string());
    let caller = join(&store, Config { peer_advertise, ..config("caller") }).await;
    // No dial of the holder's is ever welcomed, so only the caller's can carry its answer.
    // Nor can the store tell the caller that the key is free.
    store.records_stuck.store(true, SeqCst);
    let tenure = holder.tenure().await;
    assert_eq!(caller.add(&["a"]).await, [2]);
    assert!(!store.has_ended(tenure));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_of_another_cluster_is_not_listened_to() {
    let (store, [native]) = cluster().await;
    let stranger = join(&store, Config { cluster_id: "other".into(), ..config("stranger") }).await;
    let tenures = [native.tenure().await, stranger.tenure().await];
    native.hold(&["a"]).await;
    let connection = Connection::open(stranger.worker.url()).await.unwrap();
    let get = || connection.call(Operation::Get { key: "a".into() }, PATIENCE / 200);
    let answer = get().await;
    // The membership service may settle it by giving up on one of the two, but no lease passes
    // directly.
    let is_settled = tenures.iter().any(|tenure| store.has_ended(*tenure));
    assert!(is_settled || !matches!(answer, Answer::Found(_)));
    assert_eq!(native.metric("leaseflow_peer_bytes_total").await, 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shutting_down_finishes_what_was_admitted_and_resigns() {
    let (store, [leaving, staying]) = cluster().await;
    let tenure = leaving.tenure().await;
    let connection = Connection::open(leaving.worker.url()).await.unwrap();
    let add = Operation::Run { workflow: "add".into(), arguments: r#"["a"]"#.into(), id: None };
    store.journals_stuck.store(true, SeqCst);
    let admitted = connection.call(add.clone(), PATIENCE);
    eventually(async || leaving.metric("leaseflow_requests_total").await == 1.0).await;
    let shutdown = tokio::spawn(leaving.worker.shutdown());
    eventually(async || !leaving.client.status().await.unwrap().ready).await;
    assert!(matches!(connection.call(add, PATIENCE).await, Answer::Refused(_)));

    store.journals_stuck.store(false, SeqCst);
    assert!(matches!(admitted.await, Answer::Decided { .. }));
    shutdown.await.unwrap();
    assert!(store.is_retired(tenure));
    assert_eq!(staying.add(&["a"]).await, [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deploy_returns_once_every_worker_serves_it() {
    let (store, [first, second]) = cluster().await;
    let module = |body: &str| {
        let header = r#"import { workflow } from "leaseflow";"#;
        bundle(&format!("{header} export const version = workflow({{ run: () => {body} }});"))
    };
    let version =
        async |node: &Node| node.run("version", &leaseflow_client::new_id().name, "0").await;
    let original = first.run("echo", "kept", "1").await;
    let options = DeployOptions { allow_removing: true, ..DeployOptions::default() };
    for number in 1..=3 {
        let deployed = first.client.deploy(module(&number.to_string()), &options).await.unwrap();
        assert_eq!(deployed.workflows, ["version"]);
        assert_eq!(version(&second).await.json()["result"], number);
    }
    assert_eq!(second.run("echo", "kept", "1").await.text, original.text);

    let broken =
        first.client.deploy(bundle("throw new Error('broken');"), &Default::default()).await;
    assert!(matches!(broken, Err(Error::Refused(Problem { code: Code::BadRequest, .. }))));
    let late = join(&store, config("late")).await;
    for node in [&first, &second, &late] {
        assert_eq!(version(node).await.json()["result"], 3);
    }
}

/// Holds each deploy up until there is another.
struct PairedDeploys(Arc<TestStore>, Arc<Barrier>);

impl Store for PairedDeploys {
    fn layout(&self) -> &Layout {
        self.0.layout()
    }

    fn call(&self, request: Request) -> PendingReply {
        let (store, pair) = (self.0.clone(), self.1.clone());
        Box::pin(async move {
            if matches!(request, Request::Meta(MetaRequest::Deploy { .. })) {
                pair.wait().await;
            }
            store.call(request).await
        })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_deploys_at_once_neither_removes_what_the_other_added() {
    let store = Arc::new(PairedDeploys(TestStore::new(), Arc::new(Barrier::new(2))));
    let deploy = async |name: &str| {
        let node = Node::start(config(name), store.clone()).await;
        let header = r#"import { workflow } from "leaseflow";"#;
        let module = format!("{header} export const {name} = workflow({{ run() {{}} }});");
        (node.client.deploy(bundle(&module), &Default::default()).await, node)
    };
    let deploys = join_all(["ann", "bob"].map(deploy)).await;
    let refusals: Vec<_> = deploys.iter().filter_map(|(it, _)| it.as_ref().err()).collect();
    assert!(
        matches!(&refusals[..], [it] if it.to_string().contains("would remove")),
        "{refusals:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_worker_serves_nothing_until_it_has_the_code() {
    let (store, [_first]) = cluster().await;
    store.code_stuck.store(true, SeqCst);
    let late = Node::start(config("late"), store.clone()).await;
    eventually(async || late.client.status().await.unwrap().tenure.is_some()).await;
    assert_eq!(late.get("/readyz").await.text, "loading the current deployment\n");
    assert_eq!(late.run("echo", "a", "1").await.summary(), "503 unknown unavailable");
    store.code_stuck.store(false, SeqCst);
    late.worker.ready().await;
    assert_eq!(late.run("echo", "a", "1").await.summary(), "200 committed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deploy_at_a_worker_with_no_code_does_not_blame_the_store() {
    let (store, [_first]) = cluster().await;
    store.code_stuck.store(true, SeqCst);
    let late = Node::start(config("late"), store.clone()).await;
    eventually(async || late.client.status().await.unwrap().tenure.is_some()).await;
    let code =
        bundle("import { workflow } from 'leaseflow'; export const a = workflow({ run() {} })");
    let headers = [("Leaseflow-Timeout-Ms", "1")];
    let refusal = late.call(reqwest::Method::POST, "/v1/deployments", &headers, code).await;
    assert_eq!(refusal.json()["status"], "refused");
    assert!(refusal.text.contains("has not loaded the current deployment"), "{}", refusal.text);
}

/// A worker's way to the store, on which its own write-backs are lost.
struct Forgetful(Arc<TestStore>);

impl Store for Forgetful {
    fn layout(&self) -> &Layout {
        self.0.layout()
    }

    fn call(&self, request: Request) -> PendingReply {
        match request {
            Request::Records(_, RecordRequest::WriteBack(_)) => Box::pin(std::future::pending()),
            request => self.0.call(request),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_has_writes_that_are_only_in_a_journal() {
    let store = TestStore::new();
    let writer = Node::start(config("writer"), Arc::new(Forgetful(store.clone()))).await;
    let exporter = join(&store, config("exporter")).await;
    writer.worker.ready().await;
    deploy_workflows(&writer).await;
    let mut expected: BTreeMap<String, Json> =
        (0..2500).map(|index| (format!("key\n{index}"), json!({ "index": [index] }))).collect();
    let pretty = |(key, value): (&String, &Json)| (key.clone(), Value::from(format!("{value:#}")));
    writer.client.import(expected.iter().map(pretty)).await.unwrap();
    assert!(matches!(writer.client.run("add", r#"["a"]"#).await, Ok(Outcome::Committed { .. })));
    expected.insert("a".into(), json!(1));

    let chunks: Vec<_> = exporter.client.export("").await.unwrap().try_collect().await.unwrap();
    let mut exported = BTreeMap::new();
    for line in String::from_utf8(chunks.concat()).unwrap().lines() {
        let pair: Json = serde_json::from_str(line).unwrap();
        let key = pair["key"].as_str().unwrap().to_owned();
        assert_eq!(exported.insert(key, pair["value"].clone()), None);
    }
    assert_eq!(exported, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_has_writes_that_are_only_in_a_journal() {
    let store = TestStore::new();
    let writer = Node::start(config("writer"), Arc::new(Forgetful(store.clone()))).await;
    let lister = join(&store, config("lister")).await;
    writer.worker.ready().await;
    let expected: Vec<_> = (0..2500).map(|index| format!("a+b &{index:04}")).collect();
    let keys = expected.iter().cloned().chain(["a+b".into(), "b".into()]);
    writer.client.import(keys.map(|key| (key, "1".into()))).await.unwrap();

    let (mut pages, mut next) = (Vec::new(), Some(String::new()));
    while let Some(start) = next {
        let page = lister.client.keys("a+b &", &start).await.unwrap();
        pages.push(page.keys);
        next = page.next;
    }
    assert_eq!(pages, expected.chunks(1000).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lease_shows_a_handoff_before_it_is_written_back() {
    let (store, [first, second]) = cluster().await;
    assert_eq!(first.get("/v1/leases/a").await.json(), json!({ "holder": null, "token": 0 }));
    store.records_stuck.store(true, SeqCst);
    first.hold(&["a"]).await;
    second.hold(&["b", "c", "d"]).await;
    let before = second.client.lease("a").await.unwrap();
    assert_eq!(before.holder.as_deref(), Some("worker-0"));
    second.add(&["a", "b", "c", "d"]).await;
    let after = first.client.lease("a").await.unwrap();
    assert_eq!(after.holder.as_deref(), Some("worker-1"));
    assert!(after.token > before.token);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lease_shows_an_early_release_before_it_is_written_back() {
    let (store, [first, second]) = cluster().await;
    first.hold(&["a"]).await;
    first.add(&["a"]).await;
    // Any longer only leaves the key more idle.
    sleep(Duration::from_millis(200)).await;
    store.releases_stuck.store(true, SeqCst);
    let look = async {
        eventually(async || first.client.lease("a").await.unwrap().holder.is_none()).await;
        store.releases_stuck.store(false, SeqCst);
    };
    assert_eq!(tokio::join!(second.add(&["a"]), look).0, [3]);
    eventually(async || first.metric("leaseflow_early_releases_total").await >= 1.0).await;
}

#[tokio::test]
async fn a_port_in_use_is_named_and_is_free_after_a_shutdown() {
    let store = TestStore::new();
    // An ephemeral port could go to anything else, once it is free.
    let ports = leaseflow_harness::Ports::reserve(1).unwrap();
    let listen = std::net::SocketAddr::from(([127, 0, 0, 1], ports.base()));
    let first = Worker::start(Config { listen, ..config("first") }, store.clone()).await.unwrap();
    let start = || Worker::start(Config { listen, ..config("second") }, store.clone());
    let error = start().await.err().unwrap().to_string();
    assert!(error.starts_with(&format!("port {} is in use", listen.port())), "{error}");
    first.shutdown().await;
    start().await.unwrap().ready().await;
}

/// This test's thread is the worker's network thread, on which it renews.
#[tokio::test]
async fn a_run_with_large_arguments_does_not_hold_the_networks_thread() {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let node = join(&TestStore::new(), config("worker")).await;
    let module = r#"import { workflow } from "leaseflow";
        export const spin = workflow({ limits: { cpuMs: 500 }, run() { for (;;); } });"#;
    node.client.deploy(bundle(module), &Default::default()).await.unwrap();
    let (arguments, began) = (format!("{:?}", "a".repeat(SMALL_ARGUMENTS_BYTES_MAX)), cpu_time());
    let ran = node.client.run("spin", arguments).await.unwrap();
    assert!(matches!(ran, Outcome::Aborted { .. }));
    assert!(cpu_time() - began < Duration::from_millis(500), "the run took all of that");
}

#[tokio::test]
async fn listings_put_one_page_at_a_time_before_the_stores_writes() {
    let (store, [node]) = cluster().await;
    let pages = join_all((0..16).map(|_| node.get("/v1/keys"))).await;
    assert!(pages.iter().all(|page| page.status == 200));
    assert_eq!(store.listing_calls_max.load(SeqCst), store.layout().shards().len());
}

#[tokio::test]
async fn a_listing_that_is_stuck_holds_up_no_other() {
    let (store, [node]) = cluster().await;
    let other = async {
        eventually(async || store.stuck_listings.load(SeqCst) > 0).await;
        node.get("/v1/keys").await
    };
    tokio::select! {
        _ = list_for_ever(&node) => panic!("it was not stuck"),
        page = other => assert_eq!(page.status, 200, "{}", page.text),
    }
}

#[tokio::test]
async fn listings_that_wait_for_the_records_hold_up_no_call_that_needs_none() {
    let (store, [node]) = cluster().await;
    let others = async {
        eventually(async || store.stuck_listings.load(SeqCst) > 0).await;
        for path in ["/v1/deployments", "/v1/upgrade"] {
            assert_eq!(node.get(path).await.status, 200, "{path}");
        }
    };
    tokio::select! {
        _ = join_all((0..16).map(|_| list_for_ever(&node))) => panic!("they were not stuck"),
        () = others => {}
    }
}

async fn list_for_ever(node: &Node) {
    let patience = [("leaseflow-timeout-ms", "3600000")];
    node.call(reqwest::Method::GET, "/v1/keys?prefix=stuck", &patience, "").await;
}

#[tokio::test]
async fn a_cancel_that_comes_as_a_get_says_nothing_of_another_id() {
    let (_store, [node]) = cluster().await;
    node.run("add", "a/cancel", r#"["x"]"#).await;
    let answer = node.get("/v1/by-name/outcomes/cancel?name=a").await;
    assert_eq!(answer.summary(), "400 refused bad_request");
}

/// A store that wraps another gets a default, which would hide all progress.
#[tokio::test]
async fn the_engine_watches_the_progress_of_the_store_itself() {
    let (store, [_node]) = cluster().await;
    assert!(store.is_progress_watched.load(SeqCst));
}

#[tokio::test]
async fn a_peer_is_told_that_its_long_message_is_arriving() {
    let (_store, [node]) = cluster().await;
    let view = node.client.status().await.unwrap().view;
    let peer = TcpStream::connect(&view.members[0].profile.peer_address).await.unwrap();
    let (source, mut sink) = peer.into_split();
    let (mut reader, mut hello) = (wire::Reader::new(source, 1 << 10), Vec::new());
    wire::encode(&(view.version, "test", "slow"), &mut hello);
    wire::encode(&view.version, &mut hello);
    sink.write_all(&hello).await.unwrap();
    reader.next::<Result<(), String>>().await.unwrap().unwrap();

    sink.write_all(&(1_u32 << 20).to_le_bytes()).await.unwrap();
    let trickling = async {
        while sink.write_u8(0).await.is_ok() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        echo = timeout(PATIENCE, reader.next::<()>()) => echo.expect("it said nothing").unwrap(),
        () = trickling => panic!("it hung up"),
    }
}

#[tokio::test]
async fn a_long_greeting_is_not_read() {
    const BYTES: u32 = 128 << 20;
    let (_store, [node]) = cluster().await;
    let view = node.client.status().await.unwrap().view;
    let mut peer = TcpStream::connect(&view.members[0].profile.peer_address).await.unwrap();
    peer.write_u32_le(BYTES).await.unwrap();
    let sent = peer.write_all(&vec![0; BYTES as usize - 1]).await;
    assert!(sent.is_err(), "a stranger may fill its memory");
}
