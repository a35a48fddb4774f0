//! What a primary still tells, once its standby has been promoted.

use futures::TryStreamExt;
use leaseflow_protocol::feed::FeedQuery;
use reqwest::Method;
use serde_json::Value;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_primary_gives_its_past_to_its_last_commit_and_nothing_later() {
    let pair = Pair::start().await;
    let Pair { old, new, .. } = &pair;
    let mut follower =
        reqwest::get(format!("{}/v1/changes?follow=true", old.node.worker.url())).await.unwrap();
    old.node.add(&["a"]).await;
    pair.catch_up().await;
    let paid_ms = progress(&old.store).await.status.latest_ms.unwrap();
    old.node.add(&["last"]).await;
    assert!(promote(&new.node).await);
    assert_eq!(new.node.add(&["a"]).await, [2]);
    let moved_ms = progress(&old.store).await.wall_ms;
    eventually(async || progress(&old.store).await.status.latest_ms > Some(moved_ms)).await;

    let mut followed = Vec::new();
    let is_broken_off = async {
        while let Ok(chunk) = follower.chunk().await {
            followed.extend(chunk.expect("a feed that is followed never ends well"));
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), is_broken_off).await.unwrap();

    let feed: Vec<_> = old.node.client.changes(FeedQuery::default()).try_collect().await.unwrap();
    let feed = String::from_utf8(feed.concat()).unwrap();
    assert!(feed.contains(r#""key":"last""#), "{feed}");
    assert!(feed.trim().starts_with(String::from_utf8(followed).unwrap().trim()));
    let last: Value = serde_json::from_str(feed.trim().lines().next_back().unwrap()).unwrap();
    let rest = format!("/v1/changes?after={}", last["cursor"].as_str().unwrap());
    let later = format!("/v1/past/a?at_unix_ms={}", moved_ms + 1);
    for path in [&rest, &format!("{rest}&follow=true"), &later, "/v1/leases/a"] {
        assert!(is_refused(&old.node, path).await, "{path}");
    }
    let earlier = old.node.get(&format!("/v1/past/a?at_unix_ms={paid_ms}")).await;
    assert!(earlier.status == 200 && earlier.text.contains(r#""value":1"#), "{}", earlier.text);

    let history: Value = serde_json::from_str(&old.node.get("/v1/history/a").await.text).unwrap();
    let [paid, gap] = &history["lines"].as_array().unwrap()[..] else { panic!("{history}") };
    assert_eq!(paid["workflow"], "add");
    assert!(gap["gap"]["reason"].as_str().unwrap().contains("standby was promoted"));
    assert_eq!(old.node.call(Method::POST, "/v1/topics/t/peek", &[], "{}").await.status, 503);
    assert_eq!(old.node.get("/v1/status").await.status, 200);
}
