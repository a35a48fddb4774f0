//! Deadlines, through every way in and out of a cluster.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use leaseflow_cluster::{Cluster, Spec};
use leaseflow_net::unix_ms;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Api, BINARY, Place, TestCluster, eventually};

const WORKFLOWS: &str = r#"
import { workflow } from "leaseflow";
export const calls = workflow({
  run: (tx, calls) => calls.map(([name, ...rest]) => {
    try { return tx[name](...rest) ?? null; } catch (error) { return error.name; }
  }),
});
export const lend = workflow({
  run(tx, key) { tx.put(key, 1, { ttlMs: 300 }); return tx.expiresAt(key) - tx.now; },
});"#;

async fn calls(api: &Api, calls: Value) -> Value {
    api.run("calls", calls).await.result().clone()
}

async fn start(postgres_shards: Option<u8>) -> (TestCluster, tempfile::TempDir) {
    // PostgreSQL may run as another user, who must be able to reach its folder.
    let (place, scratch) = (Place::new().await, tempfile::tempdir().unwrap());
    fs::set_permissions(&scratch, PermissionsExt::from_mode(0o755)).unwrap();
    let file = place.write("expiry.js", WORKFLOWS);
    let spec = Spec::new(BINARY, scratch.path().join("cluster"), 2, 1, place.base_port)
        .on_postgres(postgres_shards);
    let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
    test.worker(0).command(&["deploy", &file, "--allow-removing"]).succeeds();
    (test, scratch)
}

async fn keys_expire(postgres_shards: Option<u8>) {
    let started = start(postgres_shards).await;
    let (api, other, later) = (started.0.worker(0), started.0.worker(1), unix_ms() + 3_600_000);
    let steps = [
        (json!(["put", "n", 5, {"expiresAtMs": later}]), json!(null)),
        (json!(["add", "n", 4]), json!(null)),
        (json!(["take", "n", 2]), json!(2)),
        (json!(["expiresAt", "n"]), json!(later)),
        (json!(["put", "plain", 1, {"ttlMs": 1000}]), json!(null)),
        (json!(["put", "plain", 2]), json!(null)),
        (json!(["expiresAt", "plain"]), json!(null)),
        (json!(["expire", "plain", later]), json!(null)),
        (json!(["expiresAt", "plain"]), json!(later)),
        (json!(["expire", "plain", null]), json!(null)),
        (json!(["expire", "missing", later]), json!(null)),
        (json!(["put", "past", 1]), json!(null)),
        (json!(["expire", "past", 1e12]), json!(null)),
        (json!(["get", "past"]), json!(null)),
        (json!(["put", "n", 0, {"ttlMs": -1}]), json!("TypeError")),
        (json!(["put", "n", 0, {"ttlMs": "5"}]), json!("TypeError")),
        (json!(["put", "n", 0, {"ttl": 5}]), json!("TypeError")),
        (json!(["put", "n", 0, 5]), json!("TypeError")),
        (json!(["put", "n", 0, {"ttlMs": 5, "expiresAtMs": later}]), json!("TypeError")),
        (json!(["expire", "n", 9e15]), json!("TypeError")),
        (json!(["expire", "n"]), json!("TypeError")),
    ];
    let (asked, expected): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
    assert_eq!(calls(api, json!(asked)).await, json!(expected));
    let dry = api.command(&["run", "calls", r#"[["add","n",1]]"#, "--dry-run"]).succeeds();
    assert!(dry.contains("expiresAtMs") && dry.contains(&later.to_string()), "{dry}");

    for key in ["untouched", "watched"] {
        assert_eq!(api.run("lend", json!(key)).await.result(), 300);
    }
    eventually("expiry", async || other.get("watched").await.is_none().then_some(())).await;
    let page = other.call(Method::GET, "/v1/keys?values=true").await.body;
    assert_eq!((&page["keys"], &page["values"]), (&json!(["n", "plain"]), &json!([7, 2])));
    let exported = api.command(&["export"]).succeeds();
    let line = format!(r#"{{"key":"n","value":7,"expiresAtMs":{later}}}"#);
    assert!(exported.lines().count() == 2 && exported.contains(&line), "{exported}");

    let lines = line.replace(r#""n""#, r#""copy""#)
        + "\n"
        + r#"{"key":"plain","value":3,"expiresAtMs":1e12}"#;
    api.command_with_input(&["import", "-"], &lines.replace("1e12", "2e9")).fails_saying("line 2");
    let imported = api.command_with_input(&["import", "-"], &lines);
    assert!(imported.stderr.contains("1 more had deadlines that have passed"), "{imported:?}");
    imported.succeeds();
    let found = calls(other, json!([["get", "copy"], ["expiresAt", "copy"], ["get", "plain"]]));
    assert_eq!(found.await, json!([7, later, null]));

    let backup = started.1.path().join("backup").display().to_string();
    api.command(&["backup", &backup]).succeeds();
    let place = Place::new().await;
    let spec = Spec::new(BINARY, place.path("cluster"), 1, 1, place.base_port);
    let restored = Cluster::up(&spec).await.unwrap().down_on_drop();
    let api = Api::new(restored.worker_urls().remove(0));
    api.command(&["restore", &backup]).succeeds();
    let found = calls(&api, json!([["expiresAt", "n"], ["get", "untouched"]]));
    assert_eq!(found.await, json!([later, null]));
}

#[tokio::test]
async fn deadlines_are_kept_by_workflows_listings_exports_imports_and_backups() {
    keys_expire(None).await;
}

#[tokio::test]
async fn deadlines_are_kept_on_postgres_too() {
    keys_expire(Some(1)).await;
}
