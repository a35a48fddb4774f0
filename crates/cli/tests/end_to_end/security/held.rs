//! A request that is kept waiting does nothing once its token has been revoked.

use std::io;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{FutureExt, stream};
use leaseflow_client::{Answer, Code, Operation, Problem};
use leaseflow_cluster::{Role, Spec};
use leaseflow_net::wire::{self, Reader};
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, Return, UPGRADE};
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use reqwest::{Body, Method};
use serde_json::json;
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::sync::oneshot;

use super::Secured;
use crate::harness::{Api, BINARY, Place, Reply, eventually};

/// A token that its worker already knows, so that a request is let in as soon as it arrives.
async fn steal(test: &Secured) -> (Api, String) {
    let token = test.token("stolen", "admin");
    let thief = test.api("worker-1", Some(&token));
    thief.call(Method::GET, "/v1/tokens").await;
    (thief, token)
}

async fn revoke(test: &Secured, thief: &Api) {
    // A round trip, in which the requests that were begun before it are let in.
    thief.call(Method::GET, "/v1/tokens").await;
    test.operate(&["tokens", "revoke", "stolen"]).succeeds();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_comes_after_the_revocation_is_refused() {
    let test = Secured::start().await;
    let (thief, _) = steal(&test).await;
    let (release, released) = oneshot::channel();
    let released = released.shared();
    let calls = [
        (Method::POST, "/v1/workflows/put", r#"{"key": "loot", "value": 1}"#),
        (Method::POST, "/v1/dry-runs/put", r#"{"key": "loot", "value": 1}"#),
        (Method::POST, "/v1/tokens", r#"{"name": "successor", "scopes": ["admin"]}"#),
        (Method::POST, "/v1/topics/news/ack", r#"{"ids": []}"#),
        (Method::POST, "/v1/topics/news/receive", "{}"),
        (Method::POST, "/v1/deployments", "code"),
        (Method::PUT, "/v1/id-window", "{}"),
    ];
    let held = calls.map(|(method, path, body)| {
        let late = stream::once(released.clone().map(move |_| io::Result::Ok(body)));
        tokio::spawn(Reply::to(thief.request(method, path).body(Body::wrap_stream(late))))
    });
    revoke(&test, &thief).await;
    release.send(()).unwrap();
    for reply in join_all(held).await {
        reply.unwrap().message(401, "refused", "unauthenticated");
    }
}

/// A worker whose clock has stood still is in the same state, however long ago that was.
#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_token_makes_no_other_at_a_worker_that_has_yet_to_hear() {
    let test = Secured::start().await;
    for _ in 0..5 {
        let (thief, _) = steal(&test).await;
        test.operate(&["tokens", "revoke", "stolen"]).succeeds();
        let successor = r#"{"name": "successor", "scopes": ["admin"]}"#;
        let reply = Reply::to(thief.request(Method::POST, "/v1/tokens").body(successor)).await;
        reply.message(401, "refused", "unauthenticated");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_read_or_run_anything_there() {
    let test = Secured::start().await;
    let operator = test.api("worker-0", Some(&test.token("operator", "admin")));
    for way in [0, 1, 2].repeat(3) {
        let (thief, token) = steal(&test).await;
        let client = test.client(&token).await.unwrap();
        assert_eq!(thief.call(Method::GET, "/v1/status").await.status, 200);
        assert_eq!(operator.call(Method::DELETE, "/v1/tokens/stolen").await.status, 200);
        let put =
            thief.request(Method::POST, "/v1/workflows/put").body(r#"{"key": "a", "value": 1}"#);
        let is_refused = match way {
            0 => thief.call(Method::GET, "/v1/keys/a").await.status == 401,
            1 => Reply::to(put).await.status == 401,
            _ => matches!(
                client.submit(Operation::Get { key: "a".into() }).await,
                Answer::Refused(problem) if problem.code == Code::Unauthenticated
            ),
        };
        assert!(is_refused, "it was let in, in way {way}");
    }
}

/// Nobody else writes the key, so a run shows however late it comes, and whatever its caller is told.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_a_run_begin_that_was_already_waiting_for_its_keys() {
    let test = Secured::start().await;
    let operator = test.api("worker-1", Some(&test.token("operator", "admin")));
    let holder = test.cluster.node("worker-0").unwrap();
    let mut untouched = Vec::new();
    for key in (0..9).map(|key| key.to_string()) {
        let (thief, token) = steal(&test).await;
        let put = |api: &Api, value| {
            let body = json!({ "key": key, "value": value }).to_string();
            let request = api.request(Method::POST, "/v1/workflows/put").body(body);
            // So that nothing but the revocation ends its wait.
            Reply::to(request.header("leaseflow-timeout-ms", 60_000))
        };
        let at_holder = test.api("worker-0", Some(&token));
        assert_eq!(put(&at_holder, 1).await.status, 200);
        assert_eq!(put(&at_holder, 1).await.status, 200);
        holder.pause().unwrap();
        let held = tokio::spawn(put(&thief, 2));
        thief.call(Method::GET, &format!("/v1/leases/{key}")).await;
        assert_eq!(operator.call(Method::DELETE, "/v1/tokens/stolen").await.status, 200);
        let was_answered = held.is_finished();
        holder.resume().unwrap();
        if held.await.unwrap().status == 200 {
            assert!(was_answered, "it ran");
        } else {
            untouched.push(key);
        }
        test.cluster.wait_until_ready().await.unwrap();
        for key in &untouched {
            assert_eq!(
                operator.get(key).await,
                Some(json!(1)),
                "it ran, and its caller was not told"
            );
        }
    }
    assert!(!untouched.is_empty(), "each had run before its token was revoked");
}

/// Its copy of the tokens is less than 5 s old when it wakes, as after any suspension, and the store
/// is slow to answer. Calls are waiting for it by then.
#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_was_stopped_through_a_revocation_gives_the_token_nothing() {
    let test = Secured::start().await;
    let (thief, _) = steal(&test).await;
    let operator = test.api("worker-0", Some(&test.token("operator", "admin")));
    let put = r#"{"key": "a", "value": 1}"#;
    assert_eq!(
        Reply::to(thief.request(Method::POST, "/v1/workflows/put").body(put)).await.status,
        200
    );
    let sleeper = test.cluster.node("worker-1").unwrap();
    let stores = || test.cluster.nodes().iter().filter(|node| node.role == Role::Store);
    sleeper.pause().unwrap();
    assert_eq!(operator.call(Method::DELETE, "/v1/tokens/stolen").await.status, 200);
    let calls = [
        (Method::POST, "/v1/workflows/put", r#"{"key": "loot", "value": 1}"#),
        (Method::POST, "/v1/tokens", r#"{"name": "successor", "scopes": ["admin"]}"#),
        (Method::GET, "/v1/keys/a", ""),
        (Method::GET, "/v1/keys", ""),
        (Method::GET, "/v1/leases/a", ""),
        (Method::GET, "/v1/export", ""),
        (Method::GET, "/v1/tokens", ""),
    ];
    let held = calls.map(|(method, path, body)| {
        tokio::spawn(Reply::to(thief.request(method, path).body(body)))
    });
    stores().for_each(|node| node.pause().unwrap());
    sleeper.resume().unwrap();
    tokio::time::sleep(Duration::from_millis(700)).await;
    stores().for_each(|node| node.resume().unwrap());
    for reply in join_all(held).await {
        let Reply { status, body, .. } = reply.unwrap();
        let is_unknown = status == 500 && body["status"] == "unknown";
        assert!(is_unknown || matches!(status, 401 | 503 | 504), "{status}: {body}");
    }
    test.cluster.wait_until_ready().await.unwrap();
    assert_eq!(operator.get("loot").await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_is_under_way_breaks_off() {
    let test = Secured::start().await;
    let (thief, token) = steal(&test).await;
    let (client, value) = (test.client(&token).await.unwrap(), json!("x".repeat(8000)).to_string());
    // More than the sockets between them hold.
    for batch in 0..40 {
        let pairs = (0..100).map(|key| (format!("{batch}/{key}"), value.as_str().into())).collect();
        let answer =
            client.submit(Operation::Import { id: format!("{batch}").into(), pairs }).await;
        assert!(matches!(answer, Answer::Decided { .. }), "{answer:?}");
    }
    let export = thief.request(Method::GET, "/v1/export").send().await.unwrap();
    assert_eq!(export.status(), 200);
    revoke(&test, &thief).await;
    assert!(export.bytes().await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_check_of_a_token_counts_against_the_calls_timeout() {
    /// Less than a silent store is waited for. A slow machine only needs more tries.
    const SLACK: Duration = Duration::from_millis(400);
    let test = Secured::start().await;
    let api = test.api("worker-0", Some(&test.token("app", "admin")));
    let stores = || test.cluster.nodes().iter().filter(|node| node.role == Role::Store);
    let calls = [(Method::GET, "/v1/keys/a"), (Method::POST, "/v1/workflows/put")];
    for (timeout_ms, (method, path)) in
        [20, 600].iter().flat_map(|ms| calls.iter().map(move |call| (*ms, call)))
    {
        eventually("an answer in time", async || {
            // The store has then answered the worker's last question about the tokens.
            (api.call(Method::GET, "/v1/tokens").await.status == 200).then_some(())?;
            stores().for_each(|node| node.pause().unwrap());
            let request =
                api.request(method.clone(), path).header("leaseflow-timeout-ms", timeout_ms);
            let began = Instant::now();
            let reply = Reply::to(request.body(r#"{"key": "a", "value": 1}"#)).await;
            let is_in_time = began.elapsed() < Duration::from_millis(timeout_ms) + SLACK;
            stores().for_each(|node| node.resume().unwrap());
            (is_in_time && reply.body["code"] == "timeout").then_some(())
        })
        .await;
    }
}

/// A client would give up by itself, so this one sends its own frames.
#[tokio::test(flavor = "multi_thread")]
async fn each_batched_call_keeps_its_own_timeout_while_a_secured_store_is_silent() {
    /// Less than a silent store is waited for. A slow machine only needs more tries.
    const SLACK: Duration = Duration::from_millis(300);
    /// The last comes while the others are waiting.
    const TIMEOUTS_MS: [u32; 3] = [20, 600, 20];
    let test = Secured::start().await;
    let api = test.api("worker-0", Some(&test.token("app", "admin")));
    let stores = || test.cluster.nodes().iter().filter(|node| node.role == Role::Store);
    // A worker that cannot check the token just now turns the connection away.
    let response = eventually("an upgrade", async || {
        let request = api.request(Method::GET, "/v1/batch").header("connection", "upgrade");
        let response = request.header("upgrade", UPGRADE).send().await.unwrap();
        (![503, 504].contains(&response.status().as_u16())).then_some(response)
    });
    let (source, mut sink) = tokio::io::split(response.await.upgrade().await.unwrap());
    let mut returns = Reader::new(source, FRAME_BYTES_MAX);
    eventually("answers in time", async || {
        // The store has then answered the worker's last question about the tokens.
        (api.call(Method::GET, "/v1/tokens").await.status == 200).then_some(())?;
        stores().for_each(|node| node.pause().unwrap());
        let (began, mut frames) = (Instant::now(), Vec::new());
        for (number, timeout_ms) in (0..).zip(TIMEOUTS_MS) {
            let operation = Operation::Get { key: "a".into() };
            wire::encode(&Call { number, timeout_ms, operation }, &mut frames);
            if number > 0 {
                sink.write_all(&std::mem::take(&mut frames)).await.unwrap();
                sink.flush().await.unwrap();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        let mut are_in_time = true;
        for _ in TIMEOUTS_MS {
            let Return { number, answer, .. } = returns.next().await.unwrap();
            let timeout = Duration::from_millis(TIMEOUTS_MS[number as usize].into());
            let is_right = |it: &Problem| it.code == Code::Timeout;
            are_in_time &= began.elapsed() < timeout + SLACK
                && matches!(answer, Answer::Refused(it) | Answer::Unknown(it) if is_right(&it));
        }
        stores().for_each(|node| node.resume().unwrap());
        are_in_time.then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_that_is_waiting_is_turned_away() {
    let test = Secured::start().await;
    let (thief, _) = steal(&test).await;
    let receive = || thief.request(Method::POST, "/v1/topics/news/receive");
    let held = [(); 2].map(|()| tokio::spawn(Reply::to(receive().body(r#"{"waitMs": 60000}"#))));
    revoke(&test, &thief).await;
    for reply in join_all(held).await {
        reply.unwrap().message(401, "refused", "unauthenticated");
    }
}

/// On PostgreSQL one shard can be stopped, while the other goes on keeping the tokens.
#[tokio::test(flavor = "multi_thread")]
async fn calls_that_wait_for_the_store_are_given_up() {
    // The servers may run as `nobody`, who cannot reach every clone.
    let (dir, place) = (TempDir::new().unwrap(), Place::with_ports(Spec::port_count(2, 6)).await);
    let spec = Spec::new(BINARY, dir.path(), 2, 0, place.base_port);
    let test = Secured::of(spec.on_postgres(Some(2)), place).await;
    let (thief, token) = steal(&test).await;
    let client = test.client(&token).await.unwrap();
    let servers = test.cluster.nodes().iter().filter(|node| node.role == Role::Store);
    servers.skip(3).for_each(|server| server.kill().unwrap());

    let keys: Vec<_> = (0..40).map(|number| number.to_string()).collect();
    let arguments = json!({ "keys": keys }).to_string();
    let requests = [
        thief.request(Method::POST, "/v1/workflows/increment").body(arguments.clone()),
        thief.request(Method::GET, "/v1/export"),
        thief.request(Method::GET, "/v1/keys"),
    ];
    let patient = |request: reqwest::RequestBuilder| request.header("leaseflow-timeout-ms", 60_000);
    let held = requests.map(|request| tokio::spawn(Reply::to(patient(request))));
    let (workflow, arguments) = ("increment".into(), arguments.as_str().into());
    let run = Operation::Run { workflow, arguments, id: None };
    let batched = tokio::spawn(async move { client.submit(run).await });
    let ids: Vec<_> = keys.iter().map(|chunk| format!("{chunk}-0")).collect();
    let ack = thief.request(Method::POST, "/v1/topics/news/ack");
    let (ack, began) = (ack.body(json!({ "ids": ids }).to_string()), Instant::now());
    let ack = tokio::spawn(Reply::to(ack));
    revoke(&test, &thief).await;
    // An acknowledgement's timeout is fixed, so on a slow machine that may come first.
    let was_prompt = began.elapsed() < Duration::from_millis(TIMEOUT_MS_DEFAULT.into()) / 2;
    for reply in join_all(held.into_iter().chain(was_prompt.then_some(ack))).await {
        assert_eq!(reply.unwrap().body["code"], "unauthenticated");
    }
    let (Answer::Refused(problem) | Answer::Unknown(problem)) = batched.await.unwrap() else {
        panic!("it ran");
    };
    assert_eq!(problem.code, Code::Unauthenticated);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frame_that_is_still_arriving_is_dropped() {
    let test = Secured::start().await;
    let (thief, _) = steal(&test).await;
    let monitor = test.api("worker-1", Some(&test.token("monitor", "monitor")));
    let is_held = async || {
        let metrics =
            monitor.request(Method::GET, "/metrics").send().await.ok()?.text().await.ok()?;
        let bytes = metrics.lines().find_map(|it| it.strip_prefix("leaseflow_admitted_bytes "))?;
        Some(bytes.parse::<f64>().unwrap() > 400_000.0)
    };
    let request = thief.request(Method::GET, "/v1/batch").header("connection", "upgrade");
    let response = request.header("upgrade", UPGRADE).send().await.unwrap();
    let (mut link, mut frame) = (response.upgrade().await.unwrap(), Vec::new());
    let operation = Operation::Get { key: "k".repeat(1 << 20) };
    wire::encode(&Call { number: 7, timeout_ms: 1000, operation }, &mut frame);
    let mut unsent = &frame[..];
    for (bytes, is_due) in [(500_000, true), (1, false)] {
        link.write_all(unsent.split_off(..bytes).unwrap()).await.unwrap();
        eventually("the frame to be counted, and then dropped", async || {
            link.write_all(unsent.split_off(..1).unwrap()).await.unwrap();
            link.flush().await.unwrap();
            (is_held().await? == is_due).then_some(())
        })
        .await;
        if is_due {
            revoke(&test, &thief).await;
        }
    }
    link.write_all(unsent).await.unwrap();
    link.flush().await.unwrap();
    let Return { number, answer, .. } = Reader::new(link, FRAME_BYTES_MAX).next().await.unwrap();
    assert!(
        number == 7 && matches!(answer, Answer::Refused(it) if it.code == Code::Unauthenticated)
    );
}
