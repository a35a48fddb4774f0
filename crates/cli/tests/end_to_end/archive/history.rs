//! `history`, `get --at`, and the feed between two times.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use leaseflow_archive::feed::Cursor;
use leaseflow_client::unix_ms;
use reqwest::Method;
use serde_json::{Value, json};

use super::lab::{Lab, damage};
use super::{deploy_layers, lines_of, parsed};
use crate::backup::beside;
use crate::harness::{Api, SDK_WORKFLOWS, eventually};

async fn history(api: &Api, key: &str, flags: &[&str]) -> Vec<Value> {
    lines_of(api, &[&["history", key, "--json", "--timeout-ms=300000"], flags].concat()).await
}

/// Each change's value before and after, with `null` for none.
fn values(lines: &[Value]) -> Value {
    let changes = lines.iter().flat_map(|line| line["changes"].as_array().unwrap());
    let known = |held: &Value| held.as_object().expect("it is known").get("value").cloned();
    changes.map(|it| json!([known(&it["before"]), known(&it["after"])])).collect()
}

fn time(line: &Value) -> &str {
    line["at"].as_str().unwrap()
}

async fn await_a_span(lab: &Lab) {
    eventually("a span", async || lab.objects("index").pop()).await;
}

#[tokio::test]
async fn a_history_has_each_change_and_abort_with_its_values_whatever_becomes_of_the_index() {
    let lab = Lab::new().await;
    let api = &lab.api;
    beside(api, &["deploy", SDK_WORKFLOWS, "--allow-removing"]).await.succeeds();
    beside(api, &["history", "wallet"]).await.fails_saying("the archive is off");
    api.put("wallet", json!({"cents": 500, "name": "Ann"})).await;
    lab.archive(&["start", &lab.url]).await.succeeds();
    let put = async |id, value| {
        api.run_as(id, "put", &json!({"key": "wallet", "value": value}).to_string()).await.result();
        lab.pay().await;
    };
    put("order-17", json!({"cents": 380, "name": "Ann"})).await;
    for _ in 0..2 {
        api.run_as("order-18", "regret", r#"[["get", "wallet"]]"#).await;
    }
    put("order-19", json!(7)).await;
    await_a_span(&lab).await;

    let lines = history(api, "wallet", &[]).await;
    let ids = lines.iter().map(|it| json!([it["workflow"], it["id"], it["aborted"]]));
    let expected = [["put", "order-17"], ["regret", "order-18"], ["put", "order-19"]];
    let codes = [Value::Null, json!("regretted"), Value::Null];
    assert!(ids.eq(expected.iter().zip(codes).map(|([name, id], code)| json!([name, id, code]))));
    let [old, new] = [500, 380].map(|cents| json!({"cents": cents, "name": "Ann"}));
    assert_eq!(values(&lines), json!([[old, new], [new, 7]]));
    let table = beside(api, &["history", "wallet"]).await.succeeds();
    assert!(
        table.contains("cents: 500 -> 380\n") && table.contains("aborted: regretted"),
        "{table}"
    );

    let (first, last) = (time(&lines[0]), time(&lines[2]));
    assert_eq!(history(api, "wallet", &["--until", first]).await, lines[..1]);
    assert_eq!(history(api, "wallet", &["--since", last]).await.last(), lines.last());
    let then = lines_of(api, &["get", "wallet", "--at", first]).await;
    assert_eq!(then, [new]);
    let flags = ["changes", "--prefix=wallet", "--since", first, "--until", first];
    let mut fed = lines_of(api, &flags).await;
    fed.retain(|line| line["resolved"] != first);
    assert_eq!((fed.len(), &fed[0]["cursor"], time(&fed[0])), (1, &lines[0]["cursor"], first));

    lab.objects("index").iter().for_each(|span| damage(span));
    assert_eq!(history(api, "wallet", &[]).await, lines);
}

#[tokio::test]
async fn counters_and_entries_have_their_values_on_every_page() {
    let lab = Lab::new().await;
    let api = &lab.api;
    deploy_layers(api, &lab.place).await;
    api.put("fees", json!(10)).await;
    // They fill several leaves, which only the base has.
    for n in 0..60 {
        api.run("mix", json!({ "n": n })).await.result();
    }
    lab.archive(&["start", &lab.url]).await.succeeds();
    for n in [30, 61, 63, 61] {
        api.run("mix", json!({ "n": n })).await.result();
    }
    let fees = json!([[130, 132], [132, 134], [134, 136], [136, 138]]);
    assert_eq!(values(&history(api, "fees", &[]).await), fees);
    let ride = |n| json!({"n": n, "pad": "x".repeat(300)});
    let rides = json!([
        [null, null],
        [ride(30), ride(30)],
        [null, ride(61)],
        [null, null],
        [null, ride(63)],
        [ride(61), ride(61)]
    ]);
    let whole = history(api, "rides", &[]).await;
    assert_eq!(values(&whole), rides);

    let (mut paged, mut path) = (Vec::new(), "/v1/by-name/history?name=rides&limit=1".to_owned());
    loop {
        let read = async || Some(api.call(Method::GET, &path).await).filter(|it| it.status < 500);
        let page = eventually("a page", read).await.body;
        paged.extend(page["lines"].as_array().unwrap().clone());
        let Some(next) = page["next"].as_str() else { break };
        path = format!("/v1/history/rides?limit=1&after={next}");
        // No page goes past the end that the first one had.
        api.run("mix", json!({ "n": 100 })).await.result();
    }
    assert_eq!(paged[..whole.len()], whole);
    let at = format!("--at={}", time(&whole[0]));
    beside(api, &["get", "rides", &at]).await.fails_saying("was a collection");
}

#[tokio::test]
async fn a_page_that_begins_before_the_oldest_base_is_whole_has_values_from_then_on() {
    let lab = Lab::new().await;
    let api = &lab.api;
    deploy_layers(api, &lab.place).await;
    lab.archive(&["start", &lab.url, "--keep=6s"]).await.succeeds();
    let pruned = format!("/v1/history/fees?until_unix_ms={}", unix_ms() + 1000);
    let add = async || api.run("mix", json!({ "n": 1 })).await.result().clone();
    eventually("the first base to be dropped", async || {
        add().await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        (api.call(Method::GET, &pruned).await.status == 410).then_some(())
    })
    .await;
    let last = eventually("a history", async || {
        let began = Instant::now();
        add().await;
        let page = api.call(Method::GET, "/v1/history/fees?limit=1000").await.body;
        let last = page["lines"].as_array()?.last()?["changes"][0].clone();
        // Pruning goes on, and may overtake a read that is slow.
        (last["after"].is_object() || began.elapsed() < Duration::from_secs(3)).then_some(last)
    });
    assert_eq!(
        last.await["after"]["value"],
        api.call(Method::GET, "/v1/keys/fees").await.body["value"]
    );
}

#[tokio::test]
async fn a_gap_and_a_lost_segment_are_lines_and_a_time_that_is_not_kept_is_refused() {
    let lab = Lab::archived().await;
    let api = &lab.api;
    api.put("key", json!(1)).await;
    lab.pay().await;
    lab.archive(&["stop"]).await.succeeds();
    api.put("key", json!(2)).await;
    lab.archive(&["start", &lab.url]).await.succeeds();
    api.put("key", json!(3)).await;
    let read = async || {
        let finished = beside(api, &["history", "key", "--json", "--timeout-ms=300000"]).await;
        let lines = parsed(&finished.stdout);
        finished.fails_saying("has a gap");
        lines
    };
    let lines = read().await;
    assert_eq!(values(&lines), json!([[null, 1], [2, 3]]));
    assert_eq!(lines[1]["gap"]["reason"], "the archive was stopped");

    let tick = lines[0]["cursor"].as_str().unwrap().parse::<Cursor>().unwrap().tick();
    let is_of_cut = |path: &PathBuf| path.to_str().unwrap().contains(&format!("/{tick}-"));
    fs::remove_file(lab.objects("log").into_iter().find(is_of_cut).unwrap()).unwrap();
    let lost = read().await;
    assert!(lost[0]["gap"]["reason"].as_str().unwrap().contains("is missing"), "{lost:?}");
    assert_eq!(lost[1..], lines[1..]);

    for command in
        [&["history", "key", "--since"][..], &["get", "key", "--at"], &["changes", "--since"]]
    {
        let ask = async |time| beside(api, &[command, &[time]].concat()).await;
        ask("2001-01-01").await.fails_saying("its earliest time is");
        ask("noon").await.fails_saying("RFC 3339");
    }
    let later = unix_ms() + 3_600_000;
    for (query, status, code) in [
        ("history/key?since_unix_ms=1", 410, "cursor_expired"),
        ("history/key?until_unix_ms=1", 410, "cursor_expired"),
        ("changes?until_unix_ms=1", 410, "cursor_expired"),
        ("history/key?after=1-20000000000-0-0", 410, "cursor_expired"),
        ("history/key?since_unix_ms=2&until_unix_ms=1", 400, "bad_request"),
        ("history/key?after=x", 400, "bad_request"),
        ("history/key?limit=0", 400, "bad_request"),
        ("history/key?since=1", 400, "bad_request"),
        ("past/key", 400, "bad_request"),
        (&format!("past/key?at_unix_ms={later}"), 400, "bad_request"),
        ("changes?follow=true&until_unix_ms=1", 400, "bad_request"),
    ] {
        let path = format!("/v1/{query}");
        let ask = async || Some(api.call(Method::GET, &path).await).filter(|it| it.status < 500);
        eventually("an answer", ask).await.message(status, "refused", code);
    }
}
