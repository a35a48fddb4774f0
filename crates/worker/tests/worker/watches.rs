//! Watches, in HTTP and in the Rust client.

use std::pin::pin;

use futures::StreamExt;
use leaseflow_client::Outcome;
use reqwest::Method;

use crate::fixture::{Node, bundle, cluster, connect, eventually};

const SOURCE: &str = r#"
import { workflow, query, abort } from "leaseflow";
export const add = workflow({ run: (tx) => (tx.put("a", (tx.get("a") ?? 0) + 1), []) });
export const few = query({ run: (tx) => (tx.get("a") > 2 ? abort("many") : (tx.get("a") ?? 0)) });
export const echo = add, refuse = add, spin = add;
"#;

async fn until_watched(node: &Node) {
    eventually(async || node.metric("leaseflow_watches").await == 1.0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_digest_is_good_at_any_worker_and_comes_back_when_the_time_is_over() {
    let (_store, [first, second]) = cluster().await;
    first.client.deploy(bundle(SOURCE), &Default::default()).await.unwrap();
    let told = first.call(Method::POST, "/v1/watch/few", &[], "null").await.json();
    let seen = ("leaseflow-seen", told["digest"].as_str().unwrap());
    let watch = async |timeout_ms| {
        let headers = [seen, ("leaseflow-timeout-ms", timeout_ms)];
        second.call(Method::POST, "/v1/watch/few", &headers, "null").await.json()
    };
    // On a slow machine, so short a wait may end before the query has run.
    eventually(async || watch("1").await == told).await;
    let change = async {
        until_watched(&second).await;
        first.add(&[]).await
    };
    let (changed, _) = tokio::join!(watch("60000"), change);
    assert_eq!((&told["result"], &changed["result"]), (&0.into(), &1.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clients_watch_outlasts_its_worker_and_ends_with_an_abort() {
    let (_store, [mut one, mut other]) = cluster().await;
    one.client.deploy(bundle(SOURCE), &Default::default()).await.unwrap();
    let client = connect(&[one.worker.url(), other.worker.url()], &Default::default()).await;
    let mut results = pin!(client.watch("few", "null"));
    let committed = |result: &str| Some(Ok(Outcome::Committed { result: result.into() }));
    assert_eq!(results.next().await, committed("0"));
    let stop_and_add = async {
        let count = async |node: &Node| node.metric("leaseflow_watches").await;
        eventually(async || count(&one).await + count(&other).await > 0.0).await;
        if count(&other).await > 0.0 {
            std::mem::swap(&mut one, &mut other);
        }
        one.worker.shutdown().await;
        other.add(&[]).await;
        other
    };
    let (told, other) = tokio::join!(results.next(), stop_and_add);
    assert_eq!(told, committed("1"));
    tokio::join!(other.add(&[]), other.add(&[]));
    assert!(matches!(results.next().await, Some(Ok(Outcome::Aborted { .. }))));
    assert_eq!(results.next().await, None);
}
