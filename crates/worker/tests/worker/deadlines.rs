//! Keys with deadlines, as listings, exports and restores meet them.

use std::sync::Arc;

use leaseflow_net::unix_ms;
use leaseflow_protocol::Key;
use leaseflow_protocol::expiry::with_deadline;
use leaseflow_protocol::load::{LoadStep, LoadWrites};
use leaseflow_protocol::store::{Layout, MetaRequest, PendingReply, RecordRequest, Request, Store};
use reqwest::Method;
use serde_json::json;

use crate::fixture::{Node, TestStore, bundle, config, eventually};

const WORKFLOWS: &str = r#"
import { workflow } from "leaseflow";

export const lend = workflow({
  run(tx, [key, ttlMs]) {
    tx.put(key, 1, { ttlMs });
    return tx.now + ttlMs;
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

/// A store whose clock is right, unless it is given a lead.
struct Timely {
    store: Arc<TestStore>,
    lead_ms: u64,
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
        let reply = self.store.memory.lock().apply(request, unix_ms() + self.lead_ms);
        Box::pin(std::future::ready(reply))
    }
}

impl Timely {
    fn on(store: &Arc<TestStore>) -> Self {
        Self { store: store.clone(), lead_ms: 0, takes_write_backs: true }
    }

    async fn start(self, name: &str) -> Node {
        let node = Node::start(config(name), Arc::new(self)).await;
        node.worker.ready().await;
        node.client.deploy(bundle(WORKFLOWS), &Default::default()).await.unwrap();
        node
    }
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
