//! The HTTP contract, status by status and byte by byte.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use leaseflow_client::{Download, Value};
use leaseflow_protocol::IdWindow;
use leaseflow_protocol::backup::{Reader, Section};
use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::store::{MetaRequest, Request};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::fixture::{
    Node, TestStore, WORKFLOWS, begin_to_stop, bundle, cluster, config, eventually,
};

const ECHO: &str = "/v1/workflows/echo";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outcomes_replay_unchanged_on_any_worker() {
    let (_store, [first, second]) = cluster().await;
    let aborted = r#"{"status":"aborted","code":"no","message":"a \"quoted\" reason"}"#;
    for (workflow, status, body) in
        [("add", 200, r#"{"status":"committed","result":[1]}"#), ("refuse", 409, aborted)]
    {
        let original = first.run(workflow, workflow, r#"["a"]"#).await;
        assert_eq!((original.status, original.replayed, &*original.text), (status, false, body));
        let cancel = format!("/v1/outcomes/{workflow}/cancel");
        for replay in [
            second.run(workflow, workflow, r#" [ "\u0061" ] "#).await,
            second.get(&format!("/v1/outcomes/{workflow}")).await,
            first.call(Method::POST, &cancel, &[], "").await,
        ] {
            assert_eq!((replay.status, replay.replayed, &*replay.text), (status, true, body));
        }
        let reused = second.run(workflow, workflow, r#"["b"]"#).await;
        assert_eq!(reused.summary(), "422 refused id_reused");
        assert_eq!(reused.json()["original"], original.json());
    }
    assert_eq!(second.get("/v1/keys/a").await.text, r#"{"key":"a","value":1}"#);
    assert_eq!(second.get("/v1/keys/b").await.summary(), "404 not_found");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cancelled_id_never_runs() {
    let (_store, [node]) = cluster().await;
    assert_eq!(node.get("/v1/outcomes/a%2Fcancel").await.summary(), "404 not_found");
    let cancelled = node.call(Method::POST, "/v1/outcomes/a/cancel/cancel", &[], "").await;
    assert_eq!(cancelled.summary(), "409 aborted cancelled");
    assert_eq!(node.run("add", "a/cancel", r#"["a"]"#).await.text, cancelled.text);
    assert_eq!(node.value("a").await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_may_be_any_text() {
    let (_store, [node]) = cluster().await;
    for key in
        ["", "a/b//c/", "100%25 + \"x\"?#", "na\u{ef}ve \u{1f695}\n\0", &"\u{e9}".repeat(256)]
    {
        node.add(&[key]).await;
        let path = format!("/v1/keys/{}", utf8_percent_encode(key, NON_ALPHANUMERIC));
        assert_eq!(node.get(&path).await.json(), json!({ "key": key, "value": 1 }));
        assert_eq!(node.client.lease(key).await.unwrap().holder.unwrap(), "worker-0");
    }
    assert_eq!(node.get("/v1/keys/a/b//c/").await.json()["value"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whatever_is_wrong_with_a_request_is_refused_in_json() {
    let (_store, [node]) = cluster().await;
    let post = async |path, headers: &[_], body: &[u8]| {
        node.call(Method::POST, path, headers, body).await.summary()
    };
    for body in [&b""[..], b"{", b"1 2", b"\"\xff\"", &[b'['; 100_000]] {
        assert_eq!(post(ECHO, &[], body).await, "400 refused bad_request");
    }
    let long_id = "x".repeat(257);
    for headers in [
        &[("Idempotency-Key", "")][..],
        &[("Idempotency-Key", "a b")],
        &[("Idempotency-Key", "\u{e9}")],
        &[("Idempotency-Key", &long_id)],
        &[("Idempotency-Key", "a"), ("Idempotency-Key", "b")],
        &[("Leaseflow-Timeout-Ms", "-1")],
    ] {
        assert_eq!(post(ECHO, headers, b"1").await, "400 refused bad_request");
    }
    let padded = |bytes: usize| format!("1{}", " ".repeat(bytes - 1)).into_bytes();
    assert_eq!(post(ECHO, &[], &padded(1 << 20)).await, "200 committed");
    assert_eq!(post(ECHO, &[], &padded((1 << 20) + 1)).await, "413 refused too_large");
    assert_eq!(post(ECHO, &[], &padded(32 << 20)).await, "413 refused too_large");
    assert_eq!(post("/v1/workflows/nope", &[], b"1").await, "404 refused unknown_workflow");
    assert_eq!(post("/v1/outcomes/a", &[], b"").await, "400 refused bad_request");
    assert_eq!(post("/v1/deployments", &[], b"source").await, "400 refused bad_request");
    for (path, expected) in [
        ("/v1/keys/%ff", "400 refused bad_request"),
        (&format!("/v1/keys/{}", "k".repeat(513)), "413 refused too_large"),
        (&format!("/v1/leases/{}", "k".repeat(513)), "413 refused too_large"),
        ("/v2", "404 refused not_found"),
        (ECHO, "405 refused method_not_allowed"),
        ("/v1/batch", "426 refused upgrade_required"),
    ] {
        assert_eq!(node.get(path).await.summary(), expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_the_store_only_a_request_with_no_id_is_refused() {
    let store = TestStore::new();
    store.down.store(true, SeqCst);
    let node = Node::start(config("early"), store.clone()).await;
    assert_eq!(node.get("/healthz").await.status, 200);
    assert_eq!(node.get("/readyz").await.status, 503);
    assert!(!node.client.status().await.unwrap().ready);
    assert_eq!(node.run("echo", "a", "1").await.summary(), "503 unknown unavailable");
    assert_eq!(node.call(Method::POST, ECHO, &[], "1").await.summary(), "503 refused unavailable");
    store.down.store(false, SeqCst);
    node.worker.ready().await;
    assert_eq!(node.get("/readyz").await.status, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unknown_outcome_invites_a_retry_only_if_that_is_safe() {
    let (store, [node]) = cluster().await;
    store.journals_stuck.store(true, SeqCst);
    let hurried = ("Leaseflow-Timeout-Ms", "50");
    // One that was still waiting to run is refused.
    let unknown = async |path: &str, headers: &[(&str, &str)], body: &[u8]| loop {
        let summary = node.call(Method::POST, path, headers, body).await.summary();
        if !summary.starts_with("503 refused") {
            return summary;
        }
    };
    // The first is served by the fast path, and the others by the general server.
    for path in ["/v1/workflows/add", "/v1/by-name/workflows?name=add", "/v1/workflows/%61dd"] {
        let (id, keys) = (("Idempotency-Key", path), br#"["a"]"#);
        assert_eq!(unknown(path, &[hurried], keys).await, "500 unknown timeout");
        assert_eq!(unknown(path, &[hurried, id], keys).await, "504 unknown timeout");
    }
    assert_eq!(unknown("/v1/outcomes/b/cancel", &[hurried], b"").await, "504 unknown timeout");
    store.code_stuck.store(true, SeqCst);
    let (timeout, code) = (("Leaseflow-Timeout-Ms", "2000"), bundle(WORKFLOWS));
    assert_eq!(unknown("/v1/deployments", &[timeout], &code).await, "500 unknown timeout");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_a_timeout_nor_hanging_up_loses_a_workflow() {
    let (store, [node]) = cluster().await;
    store.journals_stuck.store(true, SeqCst);
    let mut stream = TcpStream::connect(&node.worker.url()["http://".len()..]).await.unwrap();
    let request =
        "POST /v1/workflows/add HTTP/1.1\r\nIdempotency-Key: a\r\nContent-Length: 5\r\n\r\n[\"a\"]";
    stream.write_all(request.as_bytes()).await.unwrap();
    eventually(async || node.metric("leaseflow_requests_total").await == 1.0).await;
    drop(stream);
    let headers = [("Idempotency-Key", "b"), ("Leaseflow-Timeout-Ms", "50")];
    let late = node.call(Method::POST, "/v1/workflows/add", &headers, r#"["b"]"#).await;
    assert_eq!(late.summary(), "504 unknown timeout");

    store.journals_stuck.store(false, SeqCst);
    eventually(async || node.get("/v1/outcomes/a").await.status == 200).await;
    assert_eq!(node.run("add", "b", r#"["b"]"#).await.json()["result"], json!([1]));
    assert_eq!(node.metric("leaseflow_admitted_bytes").await, 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_scan_that_waits_for_the_store_is_not_taken_for_a_frozen_worker() {
    let (store, [node]) = cluster().await;
    node.add(&["key"]).await;
    let client = node.client.with_timeout(Duration::from_secs(4));
    // The first chunk can only be a heartbeat.
    let read = async |mut download: Download| {
        let first = download.try_next().await.unwrap().unwrap();
        store.scans_stuck.store(false, SeqCst);
        [first.to_vec(), download.map_ok(Vec::from).try_concat().await.unwrap()].concat()
    };
    store.scans_stuck.store(true, SeqCst);
    assert_eq!(read(client.export("").await.unwrap()).await, b"{\"key\":\"key\",\"value\":1}\n");
    store.scans_stuck.store(true, SeqCst);
    let backup = read(client.backup().await.unwrap()).await;
    let mut reader = Reader::new(&backup[..]).unwrap();
    assert_eq!(reader.section().unwrap(), Section::Keys(Vec::new()));
    while !matches!(reader.section().unwrap(), Section::End(_)) {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_waits_beyond_its_timeout_for_a_slow_store_but_not_for_one_that_fails() {
    let (store, [node]) = cluster().await;
    store.records_slow.send_replace(true);
    node.add(&["key"]).await;
    let client = node.client.with_timeout(Duration::from_secs(4));
    let export = client.export("").await.unwrap();
    store.records_slow.send_replace(false);
    let lines = export.map_ok(Vec::from).try_concat().await.unwrap();
    assert_eq!(lines, b"{\"key\":\"key\",\"value\":1}\n");

    store.records_stuck.store(true, SeqCst);
    node.add(&["key"]).await;
    assert!(client.backup().await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_breaks_off_if_a_restore_begins_while_it_is_read() {
    let (store, [node]) = cluster().await;
    store.records_slow.send_replace(true);
    // Its write-back is what holds the backup up.
    node.add(&["key"]).await;
    let backup = node.client.with_timeout(Duration::from_secs(4)).backup().await.unwrap();
    let load = Box::new(Load { revision: 1, stage: LoadStage::Loading, ..Load::default() });
    store
        .memory
        .lock()
        .apply(Request::Meta(MetaRequest::ReplaceLoad { load, tenures: 0, by: None }), 0)
        .unwrap();
    store.records_slow.send_replace(false);
    assert!(backup.map_ok(Vec::from).try_concat().await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_finds_the_store_again_does_not_give_the_id_window_from_before() {
    let (store, [node]) = cluster().await;
    store.down.store(true, SeqCst);
    let window = IdWindow { length_ms: Some(3_600_000), horizon_ms: 1 };
    let set = MetaRequest::SetIdWindow { window, revision: u64::MAX, by: None };
    store.memory.lock().apply(Request::Meta(set), 0).unwrap();
    let mending = async {
        // Time enough to be asked while it is cut off, on most machines.
        tokio::time::sleep(Duration::from_millis(300)).await;
        store.down.store(false, SeqCst);
    };
    let (view, ()) = tokio::join!(node.client.view(), mending);
    assert_eq!(view.unwrap().id_window.length_ms, window.length_ms);
}

/// A page of values is far more than the sockets' buffers hold, if segments are small.
async fn begin_long_answer(node: &Node) -> TcpStream {
    let value = Value::from(format!("\"{}\"", "v".repeat(60_000)));
    node.client.import((0..16).map(|key| (key.to_string(), value.clone()))).await.unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    // Linux gives larger buffers for an address at which it has seen packets out of order.
    socket.bind(([127, 2, rand::random(), 1], 0).into()).unwrap();
    socket2::SockRef::from(&socket).set_tcp_mss(1400).unwrap();
    let address = node.worker.url()["http://".len()..].parse().unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    stream.write_all(b"GET /v1/keys?values=true HTTP/1.1\r\n\r\n").await.unwrap();
    stream.peek(&mut [0]).await.unwrap();
    stream
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_stops_waits_three_seconds_for_a_client_that_does_not_read() {
    let (_store, [node]) = cluster().await;
    let (_unread, began) = (begin_long_answer(&node).await, Instant::now());
    node.worker.shutdown().await;
    assert!(began.elapsed() >= Duration::from_secs(3), "it waited {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_stops_delivers_an_answer_that_it_has_begun() {
    let (store, [node]) = cluster().await;
    let mut stream = begin_long_answer(&node).await;
    begin_to_stop(node, &store).await;
    let mut answer = String::new();
    drop(stream.read_to_string(&mut answer).await);
    assert!(answer.ends_with("]}"), "it has {} bytes", answer.len());
}
