//! Keys with deadlines, as listings, exports and restores meet them.

use std::sync::Arc;

use leaseflow_net::unix_ms;
use leaseflow_protocol::store::{Layout, PendingReply, RecordRequest, Request, Store};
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
"#;
const HOUR_MS: u64 = 3_600_000;

/// A store whose clock is right.
struct Timely {
    store: Arc<TestStore>,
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
        Box::pin(std::future::ready(self.store.memory.lock().apply(request, unix_ms())))
    }
}

async fn start(store: &Arc<TestStore>, name: &str, takes_write_backs: bool) -> Node {
    let store = Timely { store: store.clone(), takes_write_backs };
    let node = Node::start(config(name), Arc::new(store)).await;
    node.worker.ready().await;
    node.client.deploy(bundle(WORKFLOWS), &Default::default()).await.unwrap();
    node
}

/// Gives its deadline.
async fn lend(node: &Node, key: &str, ttl_ms: u64) -> u64 {
    let (id, arguments) = (format!("{key}-{ttl_ms}"), json!([key, ttl_ms]).to_string());
    node.run("lend", &id, &arguments).await.json()["result"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_page_has_a_key_whose_deadline_was_put_off_only_in_a_journal() {
    let store = TestStore::new();
    let (writer, lister) = (start(&store, "writer", false).await, start(&store, "b", true).await);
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
