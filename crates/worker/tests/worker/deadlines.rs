//! Keys with deadlines, as listings, exports and restores meet them.

use std::sync::Arc;

use futures::future::join_all;
use leaseflow_net::unix_ms;
use leaseflow_protocol::Key;
use leaseflow_protocol::expiry::with_deadline;
use leaseflow_protocol::load::{LoadStep, LoadWrites};
use leaseflow_protocol::store::{
    JournalRequest, Layout, MetaRequest, PendingReply, RecordRequest, Request, Store,
};
use leaseflow_worker::Config;
use reqwest::Method;
use serde_json::json;
use tokio::sync::watch;

use crate::fixture::{Node, TestStore, bundle, config, eventually};

const WORKFLOWS: &str = r#"
import { workflow } from "leaseflow";

export const lend = workflow({
  run(tx, [key, ttlMs]) {
    tx.put(key, 1, { ttlMs });
    return tx.now + ttlMs;
  },
});
export const lendUntil = workflow({
  run(tx, [key, expiresAtMs]) {
    tx.put(key, 1, { expiresAtMs });
  },
});
export const renew = workflow({
  keys: ([key]) => [key, "gate"],
  run(tx, [key]) {
    tx.get("gate");
    tx.get(`named-after-${tx.now}`);
    tx.expire(key, tx.now + 3600000);
    return tx.get(key) !== undefined;
  },
});
export const plan = workflow({
  run(tx, afterMs) {
    tx.schedule("lend", ["later", 1], { afterMs });
    return tx.now;
  },
});
"#;
const HOUR_MS: u64 = 3_600_000;

/// A store whose clock is right, unless it is given a lead or a lag.
struct Timely {
    store: Arc<TestStore>,
    lead_ms: u64,
    lag_ms: u64,
    /// Otherwise this worker's writes stay in its journal.
    takes_write_backs: bool,
}

impl Store for Timely {
    fn layout(&self) -> &Layout {
        self.store.layout()
    }

    fn call(&self, request: Request) -> PendingReply {
        let is_write_back = matches!(request, Request::Records(_, RecordRequest::WriteBack(_)));
        if is_write_back && !self.takes_write_backs {
            return Box::pin(std::future::pending());
        }
        let reply = self.store.memory.lock().apply(request, unix_ms() + self.lead_ms - self.lag_ms);
        Box::pin(std::future::ready(reply))
    }
}

impl Timely {
    fn on(store: &Arc<TestStore>) -> Self {
        Self { store: store.clone(), lead_ms: 0, lag_ms: 0, takes_write_backs: true }
    }

    async fn start(self, name: &str) -> Node {
        let node = Node::start(config(name), Arc::new(self)).await;
        node.worker.ready().await;
        node.client.deploy(bundle(WORKFLOWS), &Default::default()).await.unwrap();
        node
    }
}

/// Holds back the calls that it `picks`, until it is opened.
struct Gated {
    store: Arc<Timely>,
    picks: fn(&Request) -> bool,
    gate: watch::Sender<Gate>,
}

#[derive(PartialEq)]
enum Gate {
    Shut,
    Reached,
    Open,
}

impl Store for Gated {
    fn layout(&self) -> &Layout {
        self.store.layout()
    }

    fn call(&self, request: Request) -> PendingReply {
        if !(self.picks)(&request) {
            return self.store.call(request);
        }
        self.gate.send_modify(|gate| {
            if *gate == Gate::Shut {
                *gate = Gate::Reached;
            }
        });
        let (store, mut gate) = (self.store.clone(), self.gate.subscribe());
        Box::pin(async move {
            drop(gate.wait_for(|it| *it == Gate::Open).await);
            store.call(request).await
        })
    }
}

async fn start_gated(picks: fn(&Request) -> bool) -> (Node, watch::Sender<Gate>) {
    let (store, gate) = (Arc::new(Timely::on(&TestStore::new())), watch::Sender::new(Gate::Open));
    let gated = Gated { store, picks, gate: gate.clone() };
    let node = Node::start(config("gated"), Arc::new(gated)).await;
    node.worker.ready().await;
    node.client.deploy(bundle(WORKFLOWS), &Default::default()).await.unwrap();
    gate.send_replace(Gate::Shut);
    (node, gate)
}

async fn shows_hold(node: &Node, path: &str) -> bool {
    let reply = node.get(path).await;
    assert_eq!(reply.status, 200, "{path}: {}", reply.text);
    reply.text.contains("hold")
}

/// Gives its deadline.
async fn lend(node: &Node, key: &str, ttl_ms: u64) -> u64 {
    let (id, arguments) = (format!("{key}-{ttl_ms}"), json!([key, ttl_ms]).to_string());
    node.run("lend", &id, &arguments).await.json()["result"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_page_has_a_key_whose_deadline_was_put_off_only_in_a_journal() {
    let store = TestStore::new();
    let writer = Timely { takes_write_backs: false, ..Timely::on(&store) }.start("writer").await;
    let lister = Timely::on(&store).start("lister").await;
    lend(&writer, "a", HOUR_MS).await;
    lend(&writer, "renewed", 1000).await;
    lend(&writer, "spent", 1000).await;
    assert_eq!(lister.get("/v1/keys?limit=1").await.json()["keys"], json!(["a"]));
    lend(&writer, "renewed", HOUR_MS).await;
    let rest = async || lister.client.keys("", "b").await.unwrap().keys;
    // On a machine so slow that both had gone by the first page, neither lasted throughout.
    let has_lasted = rest().await.len() == 2;
    eventually(async || !rest().await.contains(&"spent".to_owned())).await;
    assert!(rest().await == ["renewed"] || !has_lasted);
}

/// Either may come first, but a key that was left out must stay gone. Says whether the renewal waited.
async fn assert_agrees_with_a_renewal(path: &str) -> bool {
    let names_gate = |it: &Request| {
        matches!(it, Request::Records(..))
            && format!("{it:?}").contains(&format!("{:?}", Key::user("gate")))
    };
    let (node, gate) = start_gated(names_gate).await;
    let deadline_ms = lend(&node, "hold", 1000).await;
    let reading = async {
        eventually(async || unix_ms() > deadline_ms + 300).await;
        shows_hold(&node, path).await
    };
    // A reader that waits for the renewal is right too.
    let opening = async {
        eventually(async || unix_ms() > deadline_ms + 1500).await;
        gate.send_replace(Gate::Open);
    };
    let renewing = async {
        let is_in_time = unix_ms() < deadline_ms;
        let renewal = node.run("renew", "r", r#"["hold"]"#).await;
        (renewal, is_in_time && unix_ms() > deadline_ms + 1500)
    };
    let ((renewal, has_waited), is_shown, ()) = tokio::join!(renewing, reading, opening);
    assert!(renewal.json()["result"] == is_shown, "{path} left it out");
    has_waited
}

/// On a slow machine a renewal may be too late to wait, so only the rounds in which it did count.
/// Few run at once, since each starts a worker with all its threads.
async fn assert_agrees(paths: [&str; 2]) {
    let mut waits = 0;
    for _ in 0..50 {
        let rounds = join_all(paths.repeat(2).into_iter().map(assert_agrees_with_a_renewal)).await;
        waits += rounds.into_iter().filter(|has_waited| *has_waited).count();
        if waits >= 20 {
            return;
        }
    }
    panic!("only {waits} renewals waited");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_leaves_out_no_key_that_a_waiting_run_then_renews() {
    assert_agrees(["/v1/keys", "/v1/keys?start=z&reverse=true&values=true"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_leaves_out_no_key_that_a_waiting_run_then_renews() {
    assert_agrees(["/v1/export", "/v1/export?share=1/1"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_leaves_out_no_key_whose_renewal_is_on_its_way_to_another_workers_journal() {
    let is_append = |it: &Request| matches!(it, Request::Journal(_, JournalRequest::Append { .. }));
    let (store, gate) = (TestStore::new(), watch::Sender::new(Gate::Open));
    let gated = Gated { store: Arc::new(Timely::on(&store)), picks: is_append, gate: gate.clone() };
    let writer = Node::start(config("writer"), Arc::new(gated)).await;
    writer.worker.ready().await;
    let lister = Timely::on(&store).start("lister").await;
    let renew = |id| writer.run("renew", id, r#"["hold"]"#);
    renew("early").await;
    let deadline_ms = lend(&writer, "hold", 500).await;
    gate.send_replace(Gate::Shut);
    let reading = async {
        eventually(async || unix_ms() > deadline_ms + 150).await;
        shows_hold(&lister, "/v1/keys").await
    };
    let opening = async {
        eventually(async || unix_ms() > deadline_ms + 800).await;
        gate.send_replace(Gate::Open);
    };
    let (_, is_shown, ()) = tokio::join!(renew("r"), reading, opening);
    assert_eq!(renew("r").await.json()["result"], is_shown);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_leaves_out_an_expired_key_that_is_made_anew_while_it_is_read() {
    let is_scan = |it: &Request| matches!(it, Request::Records(_, RecordRequest::Scan { prefix, .. }) if prefix == "ho");
    let (node, gate) = start_gated(is_scan).await;
    let deadline_ms = lend(&node, "hold", 1000).await;
    eventually(async || unix_ms() > deadline_ms + 300).await;
    let writing = async {
        drop(gate.subscribe().wait_for(|it| *it == Gate::Reached).await);
        lend(&node, "hold", HOUR_MS).await;
        gate.send_replace(Gate::Open);
    };
    let (is_shown, ()) = tokio::join!(shows_hold(&node, "/v1/export?prefix=ho"), writing);
    assert!(!is_shown);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_timers_delay_allows_for_a_worker_whose_clock_is_behind() {
    let node = Timely { lead_ms: 1000, ..Timely::on(&TestStore::new()) }.start("slow").await;
    eventually(async || {
        let planned = node.call(Method::POST, "/v1/dry-runs/plan", &[], "40000").await.json();
        // A slow reading of the time may leave too much in doubt.
        let Some(at_ms) = planned["timers"][0]["atMs"].as_u64() else { return false };
        assert!(at_ms >= planned["result"].as_u64().unwrap() + 40_900, "{planned}");
        true
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_timer_is_set_while_the_stores_only_clock_is_far_ahead_of_the_workers() {
    let node = Timely { lead_ms: HOUR_MS, ..Timely::on(&TestStore::new()) }.start("right").await;
    let planned = node.call(Method::POST, "/v1/dry-runs/plan", &[], "40000").await.json();
    assert!(planned.to_string().contains("clocks disagree"), "{planned}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_listing_or_export_shows_a_key_whose_deadline_is_between_the_bounds() {
    let node = Timely { lead_ms: HOUR_MS, ..Timely::on(&TestStore::new()) }.start("right").await;
    for (key, left_ms) in [("hold-doubtful", HOUR_MS / 2), ("hold-lasting", 2 * HOUR_MS)] {
        let arguments = json!([key, unix_ms() + left_ms]).to_string();
        assert_eq!(node.run("lendUntil", key, &arguments).await.status, 200);
    }
    let assert_is_refused = async |path: &str| {
        // An export has begun its answer by then, and is cut off.
        let answer = async {
            reqwest::get(format!("{}{path}", node.worker.url()))
                .await?
                .error_for_status()?
                .text()
                .await
        };
        assert!(answer.await.is_err(), "{path}");
    };
    // In turn, since a snapshot that may be shared stays open for a while, and holds up any other.
    for path in ["/v1/keys?", "/v1/export?", "/v1/export?share=1/1&"] {
        assert_is_refused(&format!("{path}prefix=hold")).await;
        assert!(shows_hold(&node, &format!("{path}prefix=hold-lasting")).await);
    }
}

/// The caller's clock is this worker's, and the store's is a week behind both.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_machines_clock_does_not_put_the_id_horizon_ahead() {
    let lag_ms = 7 * 24 * HOUR_MS;
    let node = Timely { lag_ms, ..Timely::on(&TestStore::new()) }.start("fast").await;
    let before_ms = unix_ms() - lag_ms - HOUR_MS;
    let set = node.client.set_id_window(Some(HOUR_MS), 0).await.unwrap();
    assert!((before_ms..=unix_ms() - lag_ms - HOUR_MS + 100).contains(&set.horizon_ms), "{set:?}");
    let body = json!({"length_ms": HOUR_MS, "horizon_ms": unix_ms() - HOUR_MS}).to_string();
    assert_eq!(
        node.call(Method::PUT, "/v1/id-window", &[], body).await.json()["code"],
        "unavailable"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_keeps_a_key_whose_deadline_is_behind_the_horizon() {
    let (store, ahead_ms) = (TestStore::new(), unix_ms() + 9 * HOUR_MS);
    let apply = |request| store.memory.lock().apply(request, ahead_ms).unwrap();
    apply(Request::Meta(MetaRequest::AdvanceExpiry { now_ms: ahead_ms }));
    let before_ms = store.memory.lock().meta().view().expired_before_ms;
    for shard in store.layout().shards() {
        apply(Request::Records(shard, RecordRequest::ForgetExpired { before_ms, cursor: None }));
    }
    let (node, mut writes) = (Timely::on(&store).start("worker").await, LoadWrites::default());
    writes.push(&Key::user("hold"), &Some(with_deadline("1".into(), Some(unix_ms() + HOUR_MS))));
    node.client.take_load_step(&LoadStep::Begin("backup".into())).await.unwrap();
    node.client.load_batch(writes.encode("backup", 1).into()).await.unwrap();
    let end = LoadStep::End { source: "backup".into(), tenures: 0, tokens: Vec::new() };
    node.client.take_load_step(&end).await.unwrap();
    assert_eq!(node.client.keys("", "").await.unwrap().keys, ["hold"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_restarts_alone_waits_for_another_host_or_an_operator() {
    let store = TestStore::new();
    let first = Timely::on(&store).start("first").await;
    let elsewhere = Config { peer_listen: "127.0.0.2:0".parse().unwrap(), ..config("second") };
    let second = Node::start(elsewhere, Arc::new(Timely::on(&store))).await;
    second.worker.ready().await;
    // Each of these has its worker give its time.
    for node in [&first, &second, &first] {
        lend(node, "hold", HOUR_MS).await;
        assert!(shows_hold(node, "/v1/keys").await);
    }
    second.worker.shutdown().await;
    first.worker.shutdown().await;

    let alone = Timely::on(&store).start("first").await;
    for path in ["/v1/keys/hold", "/v1/keys"] {
        assert_eq!(alone.get(path).await.json()["code"], "unavailable", "{path}");
    }
    let awaited = async || alone.get("/v1/status").await.json()["view"]["awaited_clocks"].clone();
    eventually(async || awaited().await == json!(["127.0.0.2"])).await;
    alone.worker.shutdown().await;

    let trusting = Config { trust_clock: true, ..config("first") };
    let trusted = Node::start(trusting, Arc::new(Timely::on(&store))).await;
    trusted.worker.ready().await;
    assert!(shows_hold(&trusted, "/v1/keys").await);
}
