//! A token with `read:PREFIX` is shown what is within that, and nothing else.

use leaseflow_client::{Answer, Code, Operation};
use reqwest::Method;
use serde_json::json;

use super::Secured;
use crate::harness::{Api, SDK_WORKFLOWS};

/// Each is next to the prefix, in order or in spelling.
const OUTSIDE: [&str; 7] =
    ["wallet", "wallet9", "wallet;", "wallet;1", "Wallet:1", "promo:1", "xwallet:1"];
/// Each takes a key or a prefix at its end.
const READS: [&str; 10] = [
    "keys/",
    "leases/",
    "by-name/keys?name=",
    "keys?prefix=",
    "export?prefix=",
    "changes?prefix=",
    "history/",
    "by-name/history?name=",
    "past/",
    "by-name/past?at_unix_ms=1&name=",
];
const SECRET: &str = "hush-4711";

async fn text_of(api: &Api, method: Method, path: &str) -> (u16, String) {
    let ask = async || {
        let response = api.request(method.clone(), path).send().await.unwrap();
        let status = response.status().as_u16();
        Some((status, response.text().await.ok()?)).filter(|_| status < 500)
    };
    crate::harness::eventually("an answer", ask).await
}

fn is_within(text: &str) -> bool {
    !["wallet\"", "wallet!", "wallet9", "wallet;", "Wallet", "promo", "xwallet", SECRET]
        .iter()
        .any(|it| text.contains(it))
}

/// With an archive, and with values, counters and collections on both sides of `wallet:`.
async fn filled() -> Secured {
    let test = Secured::start().await;
    test.operate(&[
        "archive",
        "start",
        &format!("file://{}", test.place.path("archive").display()),
    ])
    .succeeds();
    let admin = test.admin();
    for key in OUTSIDE.into_iter().chain([""]) {
        admin.put(key, json!(SECRET)).await;
    }
    admin.put("wallet:1", json!(5)).await;
    admin.run("increment", json!({"keys": ["wallet:2", "wallet!"]})).await.result();
    admin.run("collect", json!({"key": "wallet:3", "amount": 7})).await.result();
    let entry = |key| json!({"key": key, "sortKey": [1], "value": key}).to_string();
    let lines =
        test.place.write("entries", &[entry("wallet:lines"), entry("wallet;lines")].join("\n"));
    test.operate(&["import", &lines]).succeeds();
    test
}

#[tokio::test]
async fn a_prefix_shows_its_own_keys_by_every_way_and_no_other_key_by_any() {
    let test = filled().await;
    let token = test.token("support", "read:wallet:");
    let support = test.api("worker-1", Some(&token));

    for (path, shown) in [
        ("/v1/keys/wallet:1", "5"),
        ("/v1/by-name/keys?name=wallet:3", "7"),
        ("/v1/leases/wallet:1", "holder"),
        ("/v1/keys?prefix=wallet:&values=true", "wallet:lines"),
        ("/v1/keys?prefix=wallet:&values=true&start=a", "wallet:1"),
        ("/v1/keys?prefix=wallet:&values=true&start=wallet;", "[]"),
        ("/v1/keys?prefix=wallet:&values=true&reverse=true&start=z", "wallet:1"),
        ("/v1/keys?prefix=wallet:&values=true&reverse=true&start=wallet9", "[]"),
        ("/v1/keys?prefix=wallet:&limit=1&start=wallet:lines", "wallet:lines"),
        ("/v1/keys?prefix=wallet:&limit=1&reverse=true&start=wallet:1", "keys"),
        ("/v1/export?prefix=wallet:", "sortKey"),
        ("/v1/export?prefix=wallet:&cursor=true", "wallet:3"),
        ("/v1/export?prefix=wallet:&share=1/1", "wallet:2"),
        ("/v1/changes?prefix=wallet:", "wallet:2"),
        ("/v1/history/wallet:2", "increment"),
        ("/v1/by-name/history?name=wallet:lines", "sortKey"),
        ("/v1/changes?prefix=wallet:&share=1/1", "wallet:lines"),
    ] {
        let (status, text) = text_of(&support, Method::GET, path).await;
        assert!(
            status == 200 && text.contains(shown) && is_within(&text),
            "{path}: {status} {text}"
        );
    }
    assert_eq!(text_of(&support, Method::POST, "/v1/ranges/wallet:lines").await.0, 200);

    for (command, flag) in [("keys", ""), ("export", "--prefix="), ("changes", "--prefix=")] {
        let text =
            test.command(&["--token", &token], &[command, &format!("{flag}wallet:")]).succeeds();
        assert!(text.contains("wallet:1") && is_within(&text), "{command}: {text}");
        test.command(&["--token", &token], &[command]).fails_saying("its own prefix");
    }

    let client = test.client(&token).await.unwrap();
    assert_eq!(client.get("wallet:1").await.unwrap(), Some("5".into()));
    for key in OUTSIDE.into_iter().chain([""]) {
        let calls =
            READS.map(|it| (Method::GET, it)).into_iter().chain([(Method::POST, "ranges/")]);
        for (method, call) in calls {
            let reply = support.call(method, &format!("/v1/{call}{key}")).await;
            assert!(reply.message(403, "refused", "forbidden").contains("the scope read"));
        }
        let answer = client.submit(Operation::Get { key: key.into() }).await;
        assert!(
            matches!(answer, Answer::Refused(it) | Answer::Unknown(it) if it.code == Code::Forbidden)
        );
    }
    for path in [
        "/v1/keys",
        "/v1/export",
        "/v1/changes",
        "/v1/export?share=1/1",
        "/v1/export?prefix=wallet:&prefix=",
    ] {
        assert!([400, 403].contains(&text_of(&support, Method::GET, path).await.0), "{path}");
    }
    for scopes in ["read:", "read:wallet:*"] {
        test.operate(&["tokens", "create", "bad", "--scopes", scopes]).fails_saying("scope");
    }
}

#[tokio::test]
async fn a_prefix_shows_no_outcome_or_failure_even_beside_other_scopes() {
    let test = Secured::start().await;
    let admin = test.admin();
    admin.run_as("theirs", "increment", r#"{"keys": ["wallet:1"]}"#).await.result();
    assert_eq!(admin.run_as(SECRET, "increment", "null").await.status, 409);
    let support = test.api("worker-0", Some(&test.token("support", "monitor,run,read:wallet:")));
    let reused = support.run_as("theirs", "increment", r#"{"keys": []}"#).await;
    assert_eq!((reused.status, reused.body.get("original")), (422, None));
    let is_shown =
        async |api: &Api| text_of(api, Method::GET, "/v1/overview").await.1.contains(SECRET);
    crate::harness::eventually("the failure", async || is_shown(&admin).await.then_some(())).await;
    assert!(!is_shown(&support).await);
}

#[tokio::test]
async fn the_feed_and_a_history_name_a_caller_whose_token_is_gone_and_reading_them_is_audited() {
    let test = filled().await;
    test.operate(&["deploy", SDK_WORKFLOWS, "--allow-removing"]).succeeds();
    test.operate(&["audit", "start"]).succeeds();
    let checkout = test.api("worker-0", Some(&test.token("checkout", "run")));
    checkout.run_as("paid", "increment", r#"{"keys": ["wallet:9", "promo:9"]}"#).await.result();
    checkout.run_as("short", "regret", r#"[["get", "wallet:9"], ["get", "promo:9"]]"#).await;
    let token = test.token("support", "read:wallet:");
    // A token that comes and goes between two cuts has no name in the archive.
    test.operate(&["changes", "--prefix=none"]).succeeds();
    test.operate(&["tokens", "revoke", "checkout"]).succeeds();
    let support = test.api("worker-1", Some(&token));
    let (_, history) = text_of(&support, Method::GET, "/v1/history/wallet:9").await;
    assert!(is_within(&history), "{history}");
    assert_eq!(history.matches(r#""caller":"checkout""#).count(), 2, "{history}");
    let (_, feed) = text_of(&support, Method::GET, "/v1/changes?prefix=wallet:9").await;
    assert_eq!(feed.matches(r#""caller":"checkout""#).count(), 1, "{feed}");
    test.command(&["--token", &token], &["get", "wallet:9", "--at=0s"]).succeeds();
    let log = test.operate(&["audit", "--caller=support"]).succeeds();
    assert!(log.contains("history") && log.contains("get-at") && log.contains("wallet:9"), "{log}");
}
