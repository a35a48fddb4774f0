//! Bad input gets a clear error and loses nothing, and other workflows carry on.

use std::net::{SocketAddr, TcpListener};

use leaseflow_cluster::Node;
use leaseflow_protocol::batch;
use reqwest::Method;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Place, Reply, TestCluster, leaseflow};

/// Every node is alive, and every worker commits on top of what the others did.
async fn assert_all_is_well(test: &TestCluster) {
    test.cluster.wait_until_ready().await.unwrap();
    for (worker, count) in test.workers.iter().zip(1..) {
        let reply = worker.run("increment", json!({"keys": ["all-is-well"]})).await;
        assert_eq!(reply.result(), &json!([count]));
    }
}

#[tokio::test]
async fn malformed_and_oversized_requests_are_refused() {
    let test = TestCluster::start().await;
    let post = |body: Vec<u8>| test.worker(0).request(Method::POST, "/v1/workflows/put").body(body);
    let good = || post(br#"{"key": "key", "value": 1}"#.into());
    let get = |path: &str| test.worker(0).request(Method::GET, path);
    let requests = [
        post(br#"{"key": "key", "value": "#.into()),
        post(b"{\"key\": \"key\", \"value\": \"\xff\"}".into()),
        post(vec![b'['; 500_000]),
        post(json!({"key": "key", "value": 1, "pad": "x".repeat(1 << 20)}).to_string().into()),
        good().header("idempotency-key", "i".repeat(257)),
        good().header("idempotency-key", "has a space"),
        good().header("idempotency-key", ""),
        good().header("leaseflow-timeout-ms", "soon"),
        get(&format!("/v1/keys/{}", "k".repeat(513))),
        get("/v1/keys/%ff"),
        get("/v1/no-such-call"),
    ];
    for (index, request) in requests.into_iter().enumerate() {
        let reply = Reply::to(request).await;
        let is_refusal = (400..500).contains(&reply.status) && reply.body["status"] == "refused";
        assert!(is_refusal && reply.body["message"].is_string(), "request {index}: {reply:?}");
    }
    assert_eq!(test.worker(1).get("key").await, None);
    assert_all_is_well(&test).await;
}

/// Sends `bytes` after `greeting`, and waits for the node to hang up.
async fn send_junk(address: SocketAddr, greeting: &str, bytes: &[u8]) {
    let mut stream = TcpStream::connect(address).await.unwrap();
    if !greeting.is_empty() {
        stream.write_all(greeting.as_bytes()).await.unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 101");
    }
    // The node may hang up before it has read everything.
    let _ = stream.write_all(bytes).await;
    let _ = stream.shutdown().await;
    let _ = stream.read_to_end(&mut Vec::new()).await;
}

#[tokio::test]
async fn junk_on_any_port_harms_no_node() {
    let test = TestCluster::start().await;
    let framed = |body: &[u8]| [&(body.len() as u32).to_le_bytes(), body].concat();
    let junk = [
        vec![0xff; 100_000],
        vec![0; 100_000],
        framed(&[0xff; 1000]),
        framed(&[1; 1000]).repeat(10),
        framed(&[2; 1000])[..500].to_vec(),
        b"POST /v1/workflows/put HTTP/1.1\r\ncontent-length: 99999999999999\r\n\r\n{".to_vec(),
        [b"GET /healthz HTTP/1.1\r\nlong: ".as_slice(), &[b'x'; 1 << 20]].concat(),
    ];
    let upgrade = format!(
        "GET {} HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\nupgrade: {}\r\n\r\n",
        batch::PATH,
        batch::UPGRADE
    );
    for bytes in &junk {
        for node in test.cluster.nodes() {
            send_junk(node.http_address, "", bytes).await;
            send_junk(node.peer_address, "", bytes).await;
        }
        send_junk(test.cluster.node("worker-0").unwrap().http_address, &upgrade, bytes).await;
    }
    assert_all_is_well(&test).await;
}

#[tokio::test]
async fn a_module_that_does_not_compile_or_load_changes_nothing() {
    let test = TestCluster::start().await;
    let modules = [
        ("syntax.ts", "// one\nexport const = ;", "syntax.ts:2"),
        ("imports.ts", r#"export { pay } from "./missing";"#, "missing"),
        ("throws.ts", r#"throw new Error("not today");"#, "not today"),
        ("loops.ts", "for (;;);", "limit"),
    ];
    for (name, text, words) in modules {
        test.worker(0).command(&["deploy", &test.place.write(name, text)]).fails_saying(words);
    }
    test.worker(0).command(&["deploy", "absent.ts"]).fails_saying("absent.ts");
    let junk = test.worker(0).request(Method::POST, "/v1/deployments").body("junk");
    Reply::to(junk).await.message(400, "refused", "bad_request");
    assert_all_is_well(&test).await;
}

#[tokio::test]
async fn a_workflow_that_misbehaves_is_aborted_while_others_carry_on() {
    let test = TestCluster::start().await;
    test.worker(0).put("key", json!("untouched")).await;
    let misbehave = async {
        let run = |how| test.worker(0).run("misbehave", json!({"key": "key", "how": how}));
        for how in ["loop", "recurse", "allocate", "many_keys", "long_key", "big_value"] {
            run(how).await.message(409, "aborted", "limit_exceeded");
        }
        run("abort").await.message(409, "aborted", "no_thanks");
        let thrown = run("throw").await;
        let message = thrown.message(409, "aborted", "exception");
        assert!(message.contains("explode") && message.contains("main.ts:43"), "{message}");
    };
    let carry_on = async {
        for count in 1..=50 {
            let reply = test.worker(0).run("increment", json!({"keys": ["count"]})).await;
            assert_eq!(reply.result(), &json!([count]));
        }
    };
    tokio::join!(misbehave, carry_on);
    assert_eq!(test.worker(1).get("key").await, Some(json!("untouched")));
    assert_all_is_well(&test).await;
}

#[tokio::test]
async fn a_port_in_use_is_named() {
    let place = Place::new().await;
    let (base_port, taken) = (place.base_port.to_string(), place.base_port + 5);
    let _listener = TcpListener::bind(("127.0.0.1", taken)).unwrap();
    let address = format!("127.0.0.1:{taken}");
    let words = format!("port {taken} is in use");
    leaseflow(&place.path(""), &["cluster", "up", "--base-port", &base_port]).fails_saying(&words);
    leaseflow(&place.path(""), &["dev", "--listen", &address]).fails_saying(&words);
}

/// A node's flags, and then others that override them.
fn flags_of<'a>(node: &'a Node, overrides: &[&'a str]) -> Vec<&'a str> {
    node.command[1..].iter().map(String::as_str).chain(overrides.iter().copied()).collect()
}

#[tokio::test]
async fn a_data_folder_is_used_by_one_process_and_created_once() {
    let test = TestCluster::start().await;
    let (here, store) = (test.place.path(""), test.cluster.node("store-0").unwrap());
    leaseflow(&here, &flags_of(store, &[])).fails_saying("already running");
    let elsewhere = ["--lock-file=other", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0"];
    leaseflow(&here, &flags_of(store, &elsewhere)).fails_saying("locked");

    store.kill().unwrap();
    leaseflow(&here, &flags_of(store, &["--create"])).fails_saying("already");
    store.start().await.unwrap();
    assert_all_is_well(&test).await;
}

#[tokio::test]
async fn a_folder_or_a_store_of_another_cluster_is_refused() {
    let test = TestCluster::start().await;
    for name in ["worker-0", "store-0"] {
        let node = test.cluster.node(name).unwrap();
        node.kill().unwrap();
        let stranger = flags_of(node, &["--cluster-id=1"]);
        leaseflow(&test.place.path(""), &stranger).fails_saying("belongs to");
        node.start().await.unwrap();
    }
    assert_all_is_well(&test).await;
}

#[tokio::test]
async fn arguments_that_would_be_rounded_are_refused() {
    let test = TestCluster::start().await;
    let put = async |id: &str, value: &str| {
        test.worker(0).run_as(id, "put", &format!(r#"{{"key":"key","value":{value}}}"#)).await
    };
    put("used", "9007199254740992").await.result();
    for number in ["9007199254740993", "9007199254740993.0", "0.12345678901234567891", "1e-400"] {
        // Under the used id, it must not be taken for a retry of its rounded neighbour.
        for id in ["new", "used"] {
            assert!(put(id, number).await.message(400, "refused", "bad_request").contains(number));
        }
    }
    assert_eq!(test.worker(1).get("key").await, Some(json!(1_u64 << 53)));
}
