//! Tokens that end, and a token file that is replaced before they do.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_client::{Answer, Code, Operation, unix_ms};
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use super::Secured;
use crate::harness::{PATIENCE, Place, WORKFLOWS, eventually};

/// Raises `count` from several tasks until `meanwhile` ends. No call may fail, or count twice.
pub(super) async fn under_load(
    test: &Secured,
    file: &str,
    meanwhile: impl AsyncFnOnce(&dyn Fn() -> u64),
) {
    let (client, done, is_over) =
        (test.client_by_file(file).await, AtomicU64::new(0), AtomicU64::new(0));
    let keep_paying = async |_| {
        while is_over.load(SeqCst) == 0 {
            client.run("increment", r#"{"keys": ["count"]}"#).await.unwrap();
            done.fetch_add(1, SeqCst);
        }
    };
    tokio::join!(join_all((0..8).map(keep_paying)), async {
        meanwhile(&|| done.load(SeqCst)).await;
        is_over.store(1, SeqCst);
    });
    assert_eq!(test.admin().get("count").await, Some(json!(done.load(SeqCst))));
}

pub(super) async fn some_more(done: &dyn Fn() -> u64) {
    let goal = done() + 50;
    eventually("more payments", async || (done() >= goal).then_some(())).await;
}

#[tokio::test]
async fn a_token_ends_on_open_connections_and_streams_and_says_when() {
    let test = Secured::start().await;
    test.operate(&[
        "archive",
        "start",
        &format!("file://{}", test.place.path("archive").display()),
    ])
    .succeeds();
    // Each try is longer, so that a slow machine gets its connections open in time.
    let mut life_ms = 2000;
    let (token, end_ms, client, feed) = eventually("a token in use", async || {
        life_ms *= 2;
        let end_ms = unix_ms() + life_ms;
        let spec = json!({"name": format!("brief-{life_ms}"), "scopes": ["read"], "expires_unix_ms": end_ms});
        let admin = test.admin();
        let made = admin.settle(admin.request(Method::POST, "/v1/tokens").json(&spec)).await;
        let token = made.body["token"].as_str()?.to_owned();
        let client = test.client(&token).await.ok()?;
        client.get("a").await.ok()?;
        let feed = test.api("worker-1", Some(&token)).request(Method::GET, "/v1/changes?follow");
        let feed = feed.timeout(2 * PATIENCE).send().await.unwrap().error_for_status().ok()?;
        Some((token, end_ms, client, feed))
    })
    .await;
    sleep(Duration::from_millis(end_ms.saturating_sub(unix_ms()))).await;
    let check = async || {
        let (Answer::Refused(problem) | Answer::Unknown(problem)) =
            client.submit(Operation::Get { key: "a".into() }).await
        else {
            panic!("it was served after its end");
        };
        assert!(
            problem.code == Code::Unauthenticated && problem.message.contains("it expired at 2")
        );
        for node in ["worker-0", "store-0"] {
            let reply = test.api(node, Some(&token)).call(Method::GET, "/v1/status").await;
            assert!(reply.message(401, "refused", "unauthenticated").contains("it expired at 2"));
        }
    };
    check().await;
    test.admin().put("late", json!(1)).await;
    assert!(feed.text().await.is_err_and(|error| !error.is_timeout()));
    let is_dropped =
        async || (!test.operate(&["tokens", "list"]).succeeds().contains("brief")).then_some(());
    eventually("the token to leave the list", is_dropped).await;
    check().await;
}

#[tokio::test]
async fn a_change_whose_token_is_replaced_while_it_waits_is_seen_through() {
    let test = Secured::start().await;
    let (admin, behind) = (test.admin(), test.cluster.node("worker-1").unwrap());
    let view =
        async || admin.call(Method::GET, "/v1/status?current=true").await.body["view"].take();
    let ca = test.credentials(None).ca.unwrap();
    let ca = ca.to_str().unwrap();
    let changes: [&[&str]; 3] =
        [&["deploy", WORKFLOWS], &["rollback", "1"], &["id-window", "24h", "--yes"]];
    for (turn, change) in changes.into_iter().enumerate() {
        let [old, new] = ["old", "new"].map(|it| test.token(&format!("{it}-{turn}"), "admin"));
        test.replace("token", &old);
        let before = view().await;
        // The change waits for this worker.
        behind.pause().unwrap();
        let arguments = [change, &["--token-file=token", "--ca", ca]].concat();
        let running = test.api("worker-0", None).spawn(&test.place.path(""), &arguments);
        let is_stored = async || {
            let now = view().await;
            ["deployment", "id_window"].iter().any(|it| now[it] != before[it]).then_some(())
        };
        eventually("the change to be stored", is_stored).await;
        test.replace("token", &new);
        admin.call(Method::DELETE, &format!("/v1/tokens/old-{turn}")).await;
        behind.resume().unwrap();
        running.finished().await.succeeds();
    }
    assert_eq!(view().await["deployment"], 3);
}

#[tokio::test]
async fn a_token_keeps_its_end_its_maker_and_its_prefix_through_a_backup() {
    let old = Secured::small(Place::new().await, "old").await;
    let ann = old.token("ann", "admin");
    let create = ["tokens", "create", "oncall", "--scopes=read:wallet:", "--expires=8h"];
    let oncall = old.command_at("worker-0", &["--token", &ann], &create).succeeds();
    old.operate(&["tokens", "create", "past", "--scopes=read", "--expires=0s"])
        .fails_saying("clocks");
    let lines = |test: &Secured| {
        let listed = test.operate(&["tokens", "list"]).succeeds();
        ["ann ", "oncall "]
            .map(|name| listed.lines().find(|it| it.starts_with(name)).unwrap().to_owned())
    };
    let before = lines(&old);
    assert!(
        before[0].contains("ends never") && before[0].contains("by (certificate)"),
        "{before:?}"
    );
    assert!(before[1].contains("ends 2") && before[1].contains("by ann "), "{before:?}");
    old.operate(&["backup", "file"]).succeeds();
    let new = old.replaced_by("new").await;
    new.operate(&["restore", "file", "--with-tokens"]).succeeds();
    assert_eq!(lines(&new), before);
    assert_eq!(new.api("worker-0", Some(oncall.trim())).get("wallet:1").await, None);
}

#[tokio::test]
async fn a_client_whose_token_file_is_replaced_under_load_sees_no_error() {
    let test = Secured::start().await;
    test.replace("token", &test.token("app-0", "run"));
    under_load(&test, "token", async |done| {
        for turn in 1..4 {
            some_more(done).await;
            test.replace("token", &test.token(&format!("app-{turn}"), "run"));
            let admin = test.admin();
            assert_eq!(
                admin.call(Method::DELETE, &format!("/v1/tokens/app-{}", turn - 1)).await.status,
                200
            );
        }
        some_more(done).await;
    })
    .await;

    // The earlier token is still good, so only the change itself can tell the client.
    let client = test.client_by_file("token").await;
    test.replace("token", &test.token("reader", "read"));
    eventually("the new token", async || client.get("count").await.ok()).await;
    test.command(&["--token-file=token"], &["status"]).succeeds();
    test.command(&["--token-file=absent"], &["get", "count"]).fails_saying("token file absent");
    test.command(&["--token-file=token", "--token=x"], &["get", "count"]).fails_saying("not both");
}
