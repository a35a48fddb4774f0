//! A client cannot tell which of the worker's two HTTP servers has its connection.

use std::sync::atomic::Ordering::SeqCst;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Node, cluster};

const USUAL: &str = "Accept: */*";
const UNUSUAL: &str = "Unheard-Of: 1";
const LAST: &str = "Connection: close";

fn call(workflow: &str, id: &str, header: &str, body: &str) -> String {
    format!(
        "POST /v1/workflows/{workflow} HTTP/1.1\r\n{header}\r\nIdempotency-Key: {id}\r\n\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// Sends `requests` in pieces on one connection. Gives all that comes back, but for the dates.
async fn converse(node: &Node, requests: &[String], piece_bytes: usize) -> String {
    let mut stream = TcpStream::connect(&node.worker.url()["http://".len()..]).await.unwrap();
    stream.set_nodelay(true).unwrap();
    for piece in requests.concat().as_bytes().chunks(piece_bytes) {
        stream.write_all(piece).await.unwrap();
    }
    let mut responses = String::new();
    stream.read_to_string(&mut responses).await.unwrap();
    let lines = responses.split_inclusive('\n');
    lines.map(|line| if line.starts_with("Date: ") { "Date\n" } else { line }).collect()
}

fn statuses(responses: &str) -> Vec<&str> {
    responses.split("HTTP/1.1 ").skip(1).map(|response| &response[..3]).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_servers_give_the_same_bytes_and_a_handover_loses_none() {
    let (_store, [node]) = cluster().await;
    let mut all = Vec::new();
    for (name, header, piece_bytes) in [("a", UNUSUAL, 9999), ("b", USUAL, 9999), ("c", USUAL, 7)] {
        let (keys, id) = (format!("[{name:?}]"), |number| format!("{name}{number}"));
        let requests = [
            call("add", &id(1), header, &keys),
            call("add", &id(1), header, &keys),
            call("add", &id(1), header, "[]"),
            call("refuse", &id(2), header, &keys),
            call("add", &id(3), header, "["),
            call("absent", &id(4), header, "1"),
            call("add", &id(5), LAST, &keys),
        ];
        all.push(converse(&node, &requests, piece_bytes).await);
    }
    assert_eq!(statuses(&all[0]), ["200", "200", "422", "409", "400", "404", "200"]);
    assert_eq!([&all[1], &all[2]], [&all[0]; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_that_was_let_in_does_not_vouch_for_the_next() {
    let (_store, [node]) = cluster().await;
    for foreign in ["Host: rebound.example", "Origin: http://elsewhere.example"] {
        let requests = ["Host: localhost", foreign, LAST].map(|it| call("echo", "a", it, "1"));
        assert_eq!(statuses(&converse(&node, &requests, 9999).await), ["200", "403", "200"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_call_on_a_connection_may_wait_as_long_as_the_first() {
    let (store, [node]) = cluster().await;
    store.claims_stuck.store(true, SeqCst);
    let patient = "Leaseflow-Timeout-Ms: 900";
    let headers = ["Leaseflow-Timeout-Ms: 1", patient, &format!("{patient}\r\n{LAST}")];
    let responses =
        converse(&node, &headers.map(|it| call("add", "a", it, r#"["x"]"#)), 9999).await;
    assert_eq!(responses.matches(r#""code":"timeout""#).count(), 3, "{responses}");
    assert!(!responses.contains("closed its side"), "{responses}");
}
