//! Scopes and revocation in the batched protocol, and ids that are not the caller's.

use futures::future::join_all;
use leaseflow_client::{Answer, Client, Code, Error, Operation};
use reqwest::Method;
use serde_json::json;

use super::Secured;
use crate::harness::{Reply, eventually};

fn run(workflow: &str, arguments: &str, id: &str) -> Operation {
    Operation::Run { workflow: workflow.into(), arguments: arguments.into(), id: Some(id.into()) }
}

/// A client whose first try was slow cannot say that a request had no effect, even if its
/// second is refused. So that is asked again, until the refusal is plain.
async fn refusal(client: &Client, operation: &Operation) -> Option<Code> {
    let ask = async || match client.submit(operation.clone()).await {
        Answer::Refused(problem) => Some(Some(problem.code)),
        Answer::Unknown(why) if matches!(why.code, Code::Unauthenticated | Code::Forbidden) => None,
        Answer::Unknown(problem) => panic!("{problem:?}"),
        _ => Some(None),
    };
    eventually("a plain answer", ask).await
}

#[tokio::test]
async fn each_batched_operation_is_checked_and_revocation_reaches_an_open_connection() {
    let test = Secured::start().await;
    let operations = [
        run("put", r#"{"key": "a", "value": 1}"#, "put"),
        run("remove", r#"{"key": "b"}"#, "remove"),
        Operation::Get { key: "a".into() },
        Operation::Outcome { id: "put".into() },
        Operation::Cancel { id: "cancel".into() },
        Operation::Import { id: "import".into(), pairs: vec![("c".into(), "1".into())] },
        Operation::Restore { id: "restore".into(), pairs: Vec::new() },
    ];
    let table = [
        ("deploy,monitor", "-------"),
        ("run:put", "+------"),
        ("run", "++-----"),
        ("read", "--++---"),
        ("run,read", "+++++--"),
        ("admin", "+++++++"),
    ];
    for (scopes, allowed) in table {
        let token = test.token("app", scopes);
        let client = test.client(&token).await.unwrap();
        for (operation, mark) in operations.iter().zip(allowed.chars()) {
            let found = refusal(&client, operation).await;
            assert_eq!(found, (mark == '-').then_some(Code::Forbidden), "{scopes}: {operation:?}");
        }
        assert!(test.operate(&["tokens", "list"]).succeeds().contains(&format!(" {scopes}\n")));
        test.operate(&["tokens", "revoke", "app"]).succeeds();
        let is_ended = async |operation: &Operation| {
            refusal(&client, operation).await == Some(Code::Unauthenticated)
        };
        eventually("the revocation", async || is_ended(&operations[0]).await.then_some(())).await;
        for operation in &operations {
            assert!(is_ended(operation).await, "{operation:?}");
        }
        let again = test.client(&token).await.err();
        assert!(matches!(again, Some(Error::Refused(it)) if it.code == Code::Unauthenticated));
    }
}

#[tokio::test]
async fn a_token_for_one_workflow_learns_nothing_of_anothers_outcome() {
    let test = Secured::start().await;
    let owner = test.api("worker-0", Some(&test.token("owner", "run:increment,read")));
    owner.run_as("theirs", "increment", r#"{"keys": ["a"]}"#).await.result();
    let token = test.token("nosy", "run:put");
    let (nosy, arguments) = (test.api("worker-1", Some(&token)), r#"{"key": "b", "value": 1}"#);

    let reused = nosy.run_as("theirs", "put", arguments).await;
    reused.message(422, "refused", "id_reused");
    assert_eq!(reused.body.get("original"), None);
    let client = test.client(&token).await.unwrap();
    assert_eq!(refusal(&client, &run("put", arguments, "theirs")).await, Some(Code::IdReused));
    nosy.call(Method::GET, "/v1/outcomes/theirs").await.message(403, "refused", "forbidden");
    nosy.call(Method::POST, "/v1/outcomes/theirs/cancel").await.message(
        403,
        "refused",
        "forbidden",
    );

    nosy.run_as("its-own", "put", arguments).await.result();
    assert!(nosy.run_as("its-own", "put", arguments).await.replayed);
    let shown = owner.run_as("theirs", "increment", r#"{"keys": []}"#).await;
    assert_eq!(shown.body["original"]["result"], json!([1]));
}

#[tokio::test]
async fn each_call_on_a_connection_that_is_kept_is_checked() {
    let test = Secured::start().await;
    let (token, arguments) = (test.token("app", "run:put"), r#"{"key": "a", "value": 1}"#);
    let [one, other] = [(); 2].map(|()| test.api("worker-0", Some(&token)));
    for api in [&one, &other] {
        api.run_as("first", "put", arguments).await.result();
    }
    one.run_as("second", "remove", arguments).await.message(403, "refused", "forbidden");
    test.operate(&["tokens", "revoke", "app"]).succeeds();
    other.run_as("third", "put", arguments).await.message(401, "refused", "unauthenticated");
}

#[tokio::test]
async fn tokens_outlast_a_restart_of_every_node() {
    let test = Secured::start().await;
    let [kept, revoked] = ["kept", "revoked"].map(|name| test.token(name, "read"));
    test.operate(&["tokens", "create", "kept", "--scopes", "admin"]).fails_saying("already named");
    test.operate(&["tokens", "revoke", "revoked"]).succeeds();
    test.cluster.nodes().iter().for_each(|node| node.kill().unwrap());
    for node in test.cluster.nodes() {
        node.start().await.unwrap();
    }
    test.cluster.wait_until_ready().await.unwrap();
    assert_eq!(test.api("worker-1", Some(&kept)).get("a").await, None);
    let reply = test.api("worker-1", Some(&revoked)).call(Method::GET, "/v1/keys/a").await;
    reply.message(401, "refused", "unauthenticated");
}

#[tokio::test]
async fn a_token_that_only_monitors_is_shown_no_keys_name() {
    let test = Secured::start().await;
    let [admin, monitor] = ["admin", "monitor"].map(|scope| test.token(scope, scope));
    let workers = ["worker-0", "worker-1"];
    let apis = workers.map(|worker| test.api(worker, Some(&admin)));
    let shows_it = async |worker, token, path| {
        let response = test.api(worker, Some(token)).request(Method::GET, path).send().await;
        response.unwrap().text().await.unwrap().contains("private-name")
    };
    eventually("the key to become hot", async || {
        let uses = apis.iter().cycle().take(64);
        join_all(uses.map(|api| api.run("increment", json!({"keys": ["private-name"]})))).await;
        let mut is_hot = false;
        for worker in workers {
            is_hot |= shows_it(worker, &admin, "/v1/status").await;
            assert!(!shows_it(worker, &monitor, "/v1/status").await);
            assert!(!shows_it(worker, &monitor, "/metrics").await);
        }
        is_hot.then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_scope_is_no_pattern() {
    let test = Secured::start().await;
    for scopes in ["run:*", "read,run:pay*", "run:*.refund", "consume:*", "*", "run: pay"] {
        test.operate(&["tokens", "create", "app", "--scopes", scopes]).fails_saying("exact name");
    }
    let api = test.api("worker-0", test.cluster.credentials().token.as_deref());
    for scope in ["run:pay*", "run:pay,refund"] {
        let spec = json!({ "name": "app", "scopes": [scope] }).to_string();
        let reply = Reply::to(api.request(Method::POST, "/v1/tokens").body(spec)).await;
        assert!(reply.message(400, "refused", "bad_request").contains("exact name"));
    }
    assert!(!test.operate(&["tokens", "list"]).succeeds().contains("app"));
}
