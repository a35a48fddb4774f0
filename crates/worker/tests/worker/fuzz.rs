//! No bytes on either port can stop a worker, which here would stop the tests.

use std::net::SocketAddr;

use leaseflow_client::{Answer, Connection, Operation};
use leaseflow_protocol::Id;
use leaseflow_protocol::batch::Call;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{Config, TestRunner};
use reqwest::Method;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;

use crate::batch::upgraded;
use crate::fixture::{Node, PATIENCE, cluster};

/// Tries `case` on many inputs, and then checks that the worker is none the worse.
fn fuzz<T: std::fmt::Debug>(inputs: impl Strategy<Value = T>, case: impl AsyncFn(&Node, T)) {
    let runtime = Runtime::new().unwrap();
    let (_store, [node, _peer]) = runtime.block_on(cluster());
    let mut runner = TestRunner::new(Config { failure_persistence: None, ..Config::default() });
    let each = |input| {
        runtime.block_on(case(&node, input));
        Ok(())
    };
    runner.run(&inputs, each).unwrap();
    assert_eq!(runtime.block_on(node.add(&["a key that no input names"])), [1]);
}

/// Sends `bytes`, and waits for the worker to hang up.
async fn say(mut stream: TcpStream, bytes: &[u8]) {
    drop(stream.write_all(bytes).await);
    drop(stream.shutdown().await);
    drop(tokio::time::timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.unwrap());
}

fn frame(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    leaseflow_net::wire::encode(message, &mut bytes);
    bytes
}

/// Well-formed bytes with a few of them changed, which get further than noise does.
fn damaged(whole: impl Strategy<Value = Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    (whole, vec(any::<(Index, u8)>(), 0..4)).prop_map(|(mut bytes, changes)| {
        for (index, byte) in changes {
            *index.get_mut(&mut bytes) = byte;
        }
        bytes
    })
}

fn operation() -> impl Strategy<Value = Operation> {
    let name = || prop_oneof!["[a-c]{0,2}", ".{0,8}", "x{250,520}"];
    let json = || prop_oneof![r#"\[("[a-c]",){0,3}"[a-c]"\]"#, r#"[\[\]{}":,0-9e.-]{0,8}"#];
    let id = || {
        (name(), any::<Option<u64>>()).prop_map(|(name, first_sent_ms)| Id { name, first_sent_ms })
    };
    prop_oneof![
        (select(&["add", "echo", "nope", ""][..]), json(), proptest::option::of(id())).prop_map(
            |(name, json, id)| Operation::Run { workflow: name.into(), arguments: json.into(), id }
        ),
        name().prop_map(|key| Operation::Get { key }),
        id().prop_map(|id| Operation::Outcome { id }),
        id().prop_map(|id| Operation::Cancel { id }),
        (id(), vec((name(), json().prop_map_into()), 0..4))
            .prop_map(|(id, pairs)| Operation::Import { id, pairs }),
        (id(), vec((name(), json().prop_map_into()), 0..4))
            .prop_map(|(id, pairs)| Operation::Restore { id, pairs }),
    ]
}

#[test]
fn any_operation_gets_a_final_answer() {
    fuzz(vec(operation(), 1..16), async |node, operations| {
        let connection = Connection::open(node.worker.url()).await.unwrap();
        let calls = operations.into_iter().map(async |operation| {
            let mut answer = connection.call(operation, PATIENCE).await;
            while let Answer::Held(nonce) = answer {
                answer = connection.call(Operation::Confirm(nonce), PATIENCE).await;
            }
            answer
        });
        for answer in futures::future::join_all(calls).await {
            assert!(!matches!(answer, Answer::Unknown(_)), "{answer:?}");
        }
    });
}

#[test]
fn damaged_calls() {
    let call = (any::<(u64, u32)>(), operation()).prop_map(|((number, timeout_ms), operation)| {
        frame(&Call { number, timeout_ms, operation })
    });
    fuzz(vec(damaged(call), 1..4), async |node, calls| {
        say(upgraded(node).await, &calls.concat()).await;
    });
}

#[test]
fn damaged_http() {
    let request = "POST /v1/workflows/echo HTTP/1.1\r\nIdempotency-Key: a\r\n\
        Leaseflow-Timeout-Ms: 500\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n[1]\r\n0\r\n\r\n";
    fuzz(damaged(Just(request.into())), async |node, bytes| {
        say(TcpStream::connect(&node.worker.url()["http://".len()..]).await.unwrap(), &bytes).await;
    });
}

#[test]
fn any_path_gets_json() {
    let calls = select(&["workflows", "outcomes", "keys", "leases", "deployments"][..]);
    let tail = "(/|%[0-9a-fA-Fz]{0,2}|cancel|echo|[!-~]){0,6}";
    let inputs =
        (select(vec![Method::GET, Method::POST, Method::PUT]), calls, tail, vec(any::<u8>(), 0..8));
    fuzz(inputs, async |node, (method, call, tail, body)| {
        let response = node.call(method, &format!("/v1/{call}/{tail}"), &[], body).await;
        assert!(response.status < 500 && response.json().is_object(), "{}", response.text);
    });
}

#[test]
fn damaged_peer_frames() {
    let hello = damaged(Just(frame(&(1_u32, "test", "impostor"))));
    // An envelope in the name of the other worker. Small bytes are valid tags and lengths.
    let message = vec(prop_oneof![4 => 0..10_u8, 1 => Just(b'u'), 1 => any::<u8>()], 0..48);
    let envelope = message.prop_map(|message| {
        let body = [&[0, 2, 1][..], &message].concat();
        [&(body.len() as u32).to_le_bytes()[..], &body].concat()
    });
    fuzz((hello, vec(envelope, 0..4)), async |node, (hello, envelopes)| {
        let view = node.client.status().await.unwrap().view;
        let address: SocketAddr = view.members[0].profile.peer_address.parse().unwrap();
        say(TcpStream::connect(address).await.unwrap(), &[hello, envelopes.concat()].concat())
            .await;
    });
}
