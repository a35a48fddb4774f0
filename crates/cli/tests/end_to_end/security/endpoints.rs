//! Every HTTP call, against every kind of credential.
//!
//! The calls and their scopes come from `docs/openapi.yaml`, which another test holds
//! to the router. So a new route is tested here without anybody's remembering to.

use leaseflow_client::Operation;
use leaseflow_net::wire;
use leaseflow_protocol::batch;
use reqwest::Method;

use super::Secured;
use crate::harness::{Api, Reply, TestCluster, eventually};

const DESCRIPTION: &str = include_str!("../../../../../docs/openapi.yaml");
const WRONG: &str = "leaseflow_0123456789abcdef";
/// A token's scopes, and each `x-scope` that it meets.
const TOKENS: [(&str, &[&str]); 15] = [
    ("monitor", &["any", "monitor"]),
    ("read", &["any", "monitor", "read", "read:{key}", "read:{prefix}"]),
    // The key that is asked for is `example`, and so is the prefix.
    ("read:example", &["any", "read:{key}", "read:{prefix}"]),
    ("read:example0,read:exampld,read:xample", &["any"]),
    ("run,read:exam", &["any", "run:{name}", "read:{key}", "read:{prefix}"]),
    ("run:other", &["any"]),
    ("run:example", &["any", "run:{name}"]),
    ("run", &["any", "run:{name}"]),
    (
        "run,read",
        &["any", "monitor", "read", "read:{key}", "read:{prefix}", "run:{name}", "run,read"],
    ),
    ("consume:other", &["any"]),
    ("consume:example", &["any", "consume:{topic}"]),
    ("consume", &["any", "consume:{topic}"]),
    ("backup", &["any", "backup"]),
    ("deploy", &["any", "monitor", "deploy"]),
    (
        "admin",
        &[
            "any",
            "monitor",
            "read",
            "read:{key}",
            "read:{prefix}",
            "run:{name}",
            "run,read",
            "consume:{topic}",
            "deploy",
            "backup",
            "admin",
        ],
    ),
];

#[derive(Debug)]
struct Call {
    method: Method,
    path: String,
    /// `None` if it is public.
    scope: Option<&'static str>,
}

fn worker_calls() -> Vec<Call> {
    let paths = DESCRIPTION.split_once("\npaths:\n").unwrap().1;
    let (mut calls, mut path) = (Vec::<Call>::new(), String::new());
    for line in paths.lines().take_while(|line| *line != "components:") {
        if line.starts_with("  /") {
            let fill = |part| if str::starts_with(part, '{') { "example" } else { part };
            path = line.trim_matches([' ', ':']).split('/').map(fill).collect::<Vec<_>>().join("/");
            path += if path.starts_with("/v1/by-name/") { "?name=example" } else { "" };
        } else if let Some(scope) = line.strip_prefix("      x-scope: ") {
            let call = calls.last_mut().unwrap();
            call.scope = Some(scope);
            call.path += if scope == "read:{prefix}" { "?prefix=example" } else { "" };
        } else if line == "      security: []" {
            calls.last_mut().unwrap().scope = None;
        } else if let Some(method) = line.strip_prefix("    ").and_then(|it| it.strip_suffix(':'))
            && ["get", "put", "post", "delete", "patch"].contains(&method)
        {
            let method = method.to_uppercase().parse().unwrap();
            calls.push(Call { method, path: path.clone(), scope: Some("admin") });
        }
    }
    assert_eq!(calls.len(), paths.matches("operationId:").count());
    calls
}

fn store_calls() -> Vec<Call> {
    let monitor = Some("monitor");
    let calls =
        [("/healthz", None), ("/readyz", None), ("/metrics", monitor), ("/v1/status", monitor)];
    calls.map(|(path, scope)| Call { method: Method::GET, path: path.into(), scope }).into()
}

/// The HTTP status, unless the call was let through.
async fn refusal(api: &Api, call: &Call, headers: &[(&str, &str)]) -> Option<u16> {
    let add = |request: reqwest::RequestBuilder, (name, value): &(&str, &str)| {
        request.header(*name, *value)
    };
    let status = eventually("an answer", async || {
        let request = headers.iter().fold(api.request(call.method.clone(), &call.path), add);
        let status = request.send().await.unwrap().status().as_u16();
        (status != 503).then_some(status)
    });
    Some(status.await).filter(|status| [401, 403].contains(status))
}

#[tokio::test]
async fn each_call_turns_away_a_missing_wrong_revoked_or_under_scoped_token() {
    let test = Secured::start().await;
    let revoked = test.token("revoked", "admin");
    let make = |(number, (scopes, _))| test.token(&format!("token-{number}"), scopes);
    let tokens: Vec<_> = TOKENS.into_iter().enumerate().map(make).collect();
    let nodes = [("worker-1", worker_calls()), ("store-1", store_calls())];
    let metrics = Call { method: Method::GET, path: "/metrics".into(), scope: None };
    for (node, _) in &nodes {
        assert_eq!(refusal(&test.api(node, Some(&revoked)), &metrics, &[]).await, None);
    }
    test.operate(&["tokens", "revoke", "revoked"]).succeeds();

    for (node, calls) in &nodes {
        let api = test.api(node, Some(&revoked));
        eventually("the revocation", async || refusal(&api, &metrics, &[]).await).await;
        for call in calls {
            for token in [None, Some(WRONG), Some(&revoked)] {
                let found = refusal(&test.api(node, token), call, &[]).await;
                assert_eq!(found, call.scope.map(|_| 401), "{node}: {call:?} with {token:?}");
            }
            for (token, (scopes, meets)) in tokens.iter().zip(TOKENS) {
                let expected = call.scope.filter(|scope| !meets.contains(scope)).map(|_| 403);
                let found = refusal(&test.api(node, Some(token)), call, &[]).await;
                assert_eq!(found, expected, "{node}: {call:?} with {scopes}");
            }
        }
    }
    for secret in [WRONG, &revoked, &tokens[0]] {
        test.assert_kept_nowhere(secret);
    }
}

#[tokio::test]
async fn a_path_cannot_be_spelled_so_as_to_pass_for_another() {
    let test = Secured::start().await;
    let api = test.api("worker-0", Some(&test.token("app", "run:put")));
    for path in ["put%2F..%2Fremove", "put/remove", "put%00", "remove?/v1/workflows/put", "PUT"] {
        let reply = api.call(Method::POST, &format!("/v1/workflows/{path}")).await;
        reply.message(403, "refused", "forbidden");
    }
    let stranger = test.api("worker-0", None);
    for path in ["/healthz%2F..%2Fv1/export", "//v1/export", "/v1/keys/%2Fhealthz", "/v1/"] {
        stranger.call(Method::GET, path).await.message(401, "refused", "unauthenticated");
    }
}

#[tokio::test]
async fn an_operation_that_is_posted_needs_its_own_scope() {
    let test = Secured::start().await;
    let post_bytes = async |token: &str, body: Vec<u8>| {
        let request = test.api("worker-0", Some(token)).request(Method::POST, batch::PATH);
        let request = request.header("content-type", batch::MEDIA_TYPE);
        request.body(body).send().await.unwrap().status()
    };
    let post = async |token: &str, operation: Operation| {
        let mut frame = Vec::new();
        wire::encode(&operation, &mut frame);
        post_bytes(token, frame.split_off(size_of::<u32>())).await
    };
    let (app, admin) = (test.token("app", "run:put"), test.token("root", "admin"));
    let run =
        |name: &str| Operation::Run { workflow: name.into(), arguments: "1".into(), id: None };
    assert_eq!(post(&app, run("put")).await, 200);
    assert_eq!(post(&app, run("remove")).await, 403);
    assert_eq!(post(&app, Operation::Get { key: "a".into() }).await, 403);
    // Its mode is `Traced`, so the bytes before that are sound.
    assert_eq!(post_bytes(&admin, b"\x08\x03put\x011\x00\x00\x00".to_vec()).await, 200);
    // No scope makes an operation of a number that is unused, or of a mode that is.
    for body in [&b"\x07\x00"[..], b"\x08\x03put\x011\x00\x01", b"\x08\x03put\x011\x00\x02"] {
        assert_eq!(post_bytes(&admin, body.to_vec()).await, 400);
    }
}

#[tokio::test]
async fn a_page_from_another_origin_cannot_call_an_open_cluster() {
    let test = TestCluster::start().await;
    let store = Api::new(test.cluster.node("store-0").unwrap().url.clone());
    for (api, calls) in [(test.worker(0), worker_calls()), (&store, store_calls())] {
        let own = [("origin", api.url.as_str()), ("sec-fetch-site", "same-origin")];
        let rebound = [("host", "evil.example:7400"), ("origin", "http://evil.example:7400")];
        let foreign: [&[_]; 3] =
            [&[("origin", "https://evil.example")], &[("sec-fetch-site", "cross-site")], &rebound];
        for call in &calls {
            assert_eq!(refusal(api, call, &own).await, None, "{call:?}");
            for headers in foreign {
                assert_eq!(refusal(api, call, headers).await, Some(403), "{call:?} {headers:?}");
            }
        }
    }
    let form = test.worker(0).request(Method::POST, "/v1/workflows/put");
    let form = form.header("origin", "null").body(r#"{"key": "a", "value": 1}"#);
    Reply::to(form).await.message(403, "refused", "forbidden");
    assert_eq!(test.worker(0).get("a").await, None);
}
