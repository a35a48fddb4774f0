//! The archive, the change feed, and going back in time.

mod audits;
mod buckets;
mod copies;
mod ends;
mod feed;
mod history;
mod lab;
mod long_scans;
mod mirror;
mod parts;
mod releases;
mod reloads;
mod restoring;
mod servers;
mod split_values;
mod standby;

use std::collections::BTreeMap;

use leaseflow_client::unix_ms;
use serde_json::{Value, json};

use crate::backup::beside;
use crate::harness::{Api, Place, WORKFLOWS, eventually};

const LAYERS: &str = r#"
    import { workflow } from "leaseflow";
    export const mix = workflow({
      run(tx, { n }) {
        tx.add("fees", 3);
        tx.take("fees", 1);
        tx.sorted("rides").put([n, "r"], { n, pad: "x".repeat(300) });
        if (n % 3 == 0) tx.sorted("rides").delete([n - 1, "r"]);
        tx.put(`hold:${n}`, n);
        tx.delete(`hold:${n - 2}`);
      },
    });
    export const later = workflow({
      run(tx, { atMs }) {
        tx.emit("mail", 7);
        tx.schedule("increment", { keys: ["fired"] }, { atMs, id: "timer" });
      },
    });"#;

async fn deploy_layers(api: &Api, place: &Place) {
    let module = place.write("layers.ts", &format!("export * from {WORKFLOWS:?};{LAYERS}"));
    beside(api, &["deploy", &module]).await.succeeds();
}

fn url_in(place: &Place) -> String {
    format!("file://{}", place.path("archive").display())
}

fn parsed(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

async fn lines_of(api: &Api, arguments: &[&str]) -> Vec<Value> {
    parsed(&beside(api, arguments).await.succeeds())
}

async fn status(api: &Api) -> Value {
    lines_of(api, &["archive", "status", "--json"]).await.remove(0)
}

async fn await_a_cut(api: &Api) {
    let now_ms = Some(unix_ms() + 100);
    eventually("a cut", async || (status(api).await["latestMs"].as_u64() > now_ms).then_some(()))
        .await;
}

/// What a warehouse would have: each value, by its key and its sort key.
#[derive(Clone, Debug, Default, PartialEq)]
struct Replica(BTreeMap<(String, String), Value>);

impl Replica {
    async fn exported(api: &Api, flags: &[&str]) -> Self {
        let mut replica = Self::default();
        replica.apply(&json!({ "changes": lines_of(api, &[&["export"], flags].concat()).await }));
        replica
    }

    fn apply(&mut self, line: &Value) {
        for change in line["changes"].as_array().into_iter().flatten() {
            let place = (change["key"].as_str().unwrap().to_owned(), change["sortKey"].to_string());
            let old = self.0.remove(&place).unwrap_or(json!(0));
            let sum = change["add"].as_i64().map(|more| json!(old.as_i64().unwrap() + more));
            self.0.extend(sum.or(change.get("value").cloned()).map(|value| (place, value)));
        }
    }

    fn as_export(&self) -> String {
        self.0
            .iter()
            .map(|((key, _), value)| format!("{}\n", json!({"key": key, "value": value})))
            .collect()
    }
}
