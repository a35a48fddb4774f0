//! What the client commands print, and how they exit.

use std::fs::File;
use std::process::Command;

use leaseflow_cluster::{Cluster, Role, Spec};
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Api, BINARY, Finished, Place, TestCluster, WORKFLOWS, eventually, leaseflow};
use crate::proxy::{Proxy, Way};

fn parse(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[tokio::test]
async fn run_and_get_print_json_and_exit_by_the_outcome() {
    let test = TestCluster::start().await;
    let command = |arguments: &[&str]| test.worker(0).command(arguments);
    for _ in 0..2 {
        let printed = command(&["run", "increment", r#"{"keys": ["a/é"]}"#, "--id", "once"]);
        assert_eq!(parse(&printed.succeeds()), json!({"status": "committed", "result": [1]}));
    }
    assert_eq!(command(&["get", "a/é"]).succeeds(), "1\n");

    let aborted = command(&["run", "misbehave", r#"{"key": "key", "how": "abort"}"#]);
    assert_eq!((aborted.code, &parse(&aborted.stdout)["code"]), (Some(3), &json!("no_thanks")));
    command(&["get", "key"]).fails_saying("has no value");
    command(&["run", "increment", "{}", "--id", "once"]).fails_saying("id_reused");
    let malformed = command(&["run", "increment", "{"]);
    assert_eq!(malformed.code, Some(2));
    malformed.fails_saying("not JSON");
    command(&["run", "absent", "{}"]).fails_saying("absent");
}

#[tokio::test]
async fn an_unknown_outcome_says_how_to_ask_again() {
    let test = TestCluster::start().await;
    let majority = ["store-0", "store-1"].map(|name| test.cluster.node(name).unwrap());
    majority.iter().for_each(|node| node.pause().unwrap());
    let run = ["run", "increment", r#"{"keys": ["count"]}"#];
    let unknown = test.worker(0).command(&[&run[..], &["--timeout-ms", "500"]].concat());
    assert_eq!((unknown.code, unknown.stdout.as_str()), (Some(4), ""), "{unknown:?}");

    majority.iter().for_each(|node| node.resume().unwrap());
    let flags = unknown.stderr.trim_end().rsplit_once("repeat with ").unwrap().1.split(' ');
    let printed = test.worker(1).command(&Vec::from_iter(run.into_iter().chain(flags))).succeeds();
    assert_eq!(parse(&printed)["result"], json!([1]));
}

#[tokio::test]
async fn every_client_command_names_an_address_with_no_worker() {
    let place = Place::new().await;
    let nobody = Api::new(format!("http://127.0.0.1:{}", place.base_port));
    let commands: [&[&str]; 6] = [
        &["deploy", WORKFLOWS],
        &["run", "a"],
        &["get", "a"],
        &["status"],
        &["import", "-"],
        &["export"],
    ];
    for arguments in commands {
        nobody.command(arguments).fails_saying(&nobody.url);
    }
}

#[tokio::test]
async fn status_shows_every_node_and_the_deployment() {
    let test = TestCluster::start().await;
    test.cluster.node("store-2").unwrap().kill().unwrap();
    let text = eventually("a view with every worker", async || {
        let text = test.worker(0).command(&["status"]).succeeds();
        test.cluster.nodes().iter().all(|node| text.contains(&node.name)).then_some(text)
    })
    .await;
    let silent: Vec<_> = text.lines().filter(|line| line.contains("does not answer")).collect();
    assert!(matches!(silent[..], [line] if line.contains("store-2")), "{text}");
    assert!(text.contains("increment"), "{text}");

    let report = parse(&test.worker(1).command(&["status", "--json"]).succeeds());
    assert_eq!((&report["worker"]["name"], &report["awaiting"]), (&json!("worker-1"), &json!([])));
    let silent = &report["stores"][2];
    assert_eq!((&silent["name"], silent.get("state")), (&json!("store-2"), Some(&Value::Null)));
}

#[tokio::test]
async fn status_names_a_killed_worker_until_it_is_back() {
    let test = TestCluster::start().await;
    let worker = test.cluster.node("worker-2").unwrap();
    let shows = async |state: &str| {
        let text = test.worker(0).command(&["status"]).succeeds();
        let lines: Vec<_> = text.lines().filter(|line| line.starts_with("  worker-2")).collect();
        matches!(lines[..], [line] if line.ends_with(state)).then_some(())
    };
    eventually("the worker", async || shows("live").await).await;
    worker.kill().unwrap();
    eventually("its departure", async || shows("gone within the last hour").await).await;
    worker.start().await.unwrap();
    eventually("its return", async || shows("live").await).await;
}

#[tokio::test]
async fn status_names_an_awaited_store_node_and_an_operator_can_go_on_without_it() {
    let test = TestCluster::start().await;
    test.worker(0).put("key", json!("kept")).await;
    let node = |name| test.cluster.node(name).unwrap();
    let stores = node("store-0").peer_address.to_string();
    let go_on = ["go-on-without", "2", "--stores", &stores, "--accept-data-loss"];
    test.worker(0).command(&go_on).fails_saying("nothing was changed");

    // After a power cut, no node can prove that its disk is current.
    for node in test.cluster.nodes() {
        node.kill().unwrap();
        node.forget_marker().unwrap();
    }
    node("worker-0").start().await.unwrap();
    let worker = Api::new(test.worker(0).url.clone());
    eventually("a worker with no store to say so", async || {
        worker.command(&["status"]).stderr.contains("waiting for a store node").then_some(())
    })
    .await;

    node("store-0").start().await.unwrap();
    node("store-1").start().await.unwrap();
    eventually("store-2 alone to be named", async || {
        worker.command(&["status"]).stdout.contains("is waiting for store-2.").then_some(())
    })
    .await;
    let report = parse(&worker.command(&["status", "--json"]).succeeds());
    assert_eq!(report["awaiting"], json!(["store-2"]));
    let gone_on = worker.command(&go_on);
    assert!(gone_on.stderr.contains("leaseflow tokens list"), "{}", gone_on.stderr);
    gone_on.succeeds();
    assert_eq!(worker.get("key").await, Some(json!("kept")));
}

#[tokio::test]
async fn a_rollback_serves_old_code_under_a_new_number() {
    let test = TestCluster::start().await;
    let command = |arguments: &[&str]| test.worker(0).command(arguments);
    let other = "import { workflow } from 'leaseflow'; export const a = workflow({ run() {} });";
    command(&["deploy", &test.place.write("other.ts", other), "--allow-removing"]).succeeds();
    let rolled_back = command(&["rollback", "1", "--allow-removing"]).succeeds();
    assert!(rolled_back.starts_with("deployment 3 serves"));
    assert_eq!(test.worker(1).run("increment", json!({"keys": ["a"]})).await.result(), &json!([1]));
    command(&["rollback", "4"]).fails_saying("no code for deployment 4");

    let listed = command(&["deployments"]).succeeds();
    let rows: Vec<Vec<_>> = listed.lines().map(|line| line.split_whitespace().collect()).collect();
    let states: Vec<_> = rows[1..].iter().map(|row| (row[0], row[3])).collect();
    assert_eq!(states, [("3", "current"), ("2", "kept"), ("1", "kept")]);
    assert!(rows[1][2] == rows[3][2] && rows[1][2] != rows[2][2], "{listed}");
}

#[tokio::test]
async fn keys_are_listed_by_prefix_without_those_just_deleted() {
    let test = TestCluster::start().await;
    let command = |arguments: &[&str]| test.worker(0).command(arguments).succeeds();
    test.worker(1)
        .run("increment", json!({"keys": ["b:2", "a", "b:\n", "b:1", "c"]}))
        .await
        .result();
    test.worker(2).run("remove", json!({"key": "b:1"})).await.result();
    assert_eq!(command(&["keys", "b:", "--json"]), "\"b:\\n\"\n\"b:2\"\n");
    assert_eq!(command(&["keys", "--limit", "1"]), "a\n");
}

#[tokio::test]
async fn init_overwrites_nothing() {
    let place = Place::new().await;
    let mine = place.write("workflows.ts", "mine");
    leaseflow(&place.path(""), &["init"]).fails_saying("workflows.ts exists");
    assert_eq!(std::fs::read_to_string(mine).unwrap(), "mine");
    assert!(!place.path("package.json").exists());
}

#[tokio::test]
async fn a_run_that_cannot_tell_its_outcome_names_an_id_that_replays() {
    let test = TestCluster::start().await;
    let (api, run) = (test.worker(0), ["run", "increment", r#"{"keys": ["paid"]}"#]);
    let repeat = |ended: Finished| {
        let named = ended.stderr.lines().next_back().and_then(|it| it.split_once("with "));
        let arguments = Vec::from_iter(run.into_iter().chain(named.unwrap().1.split(' ')));
        (ended.code, parse(&api.command(&arguments).succeeds())["result"][0].as_u64().unwrap())
    };
    api.put("paid", json!(7000)).await;
    for (signal, code, count) in [(Signal::TERM, Some(4), 7001), (Signal::KILL, None, 7002)] {
        let proxy = Proxy::holding(api, Way::Down, &format!("[{count}]")).await;
        let running = proxy.api.spawn(&test.place.path(""), &run);
        proxy.wait_until_holding().await;
        assert_eq!(repeat(running.end_by(signal).await), (code, count));
    }
    let mut command = Command::new(BINARY);
    command.args(run).args(["--url", &api.url]).stdout(File::create("/dev/full").unwrap());
    assert_eq!(repeat(command.output().unwrap().into()), (Some(4), 7003));
}

#[tokio::test]
async fn a_call_with_a_parameter_or_a_body_that_it_would_ignore_has_no_effects() {
    let test = TestCluster::start().await;
    let (api, arguments) = (test.worker(0), r#"{"keys": ["paid"]}"#);
    for path in [
        "/v1/workflows/increment?dry_run=true",
        "/v1/deployments/1/rollback",
        "/v1/upgrade/finalize",
    ] {
        let request = api.request(Method::POST, path).body(arguments);
        api.settle(request).await.message(400, "refused", "bad_request");
    }
    let window =
        api.request(Method::PUT, "/v1/id-window").body(r#"{"lengthMs":86400000,"horizon_ms":0}"#);
    api.settle(window).await.message(400, "refused", "bad_request");
    assert_eq!(api.run_as("once", "increment", arguments).await.result(), &json!([1]));
}

#[tokio::test]
async fn a_dry_run_leaves_a_worker_that_does_not_answer() {
    let test = TestCluster::start().await;
    let proxy = Proxy::holding(test.worker(0), Way::Up, "dry-runs").await;
    let client = leaseflow_client::Client::connect([&proxy.api.url, &test.worker(1).url]);
    let client = client.await.unwrap();
    for first in 0..2 {
        let effects = client.shifted(first).dry_run("increment", r#"{"keys":[]}"#.into()).await;
        assert_eq!(parse(&effects.unwrap())["would"], "commit");
    }
}

#[tokio::test]
async fn cluster_up_gives_replicas_to_a_new_store_node_and_not_to_a_removed_one() {
    let place = Place::with_ports(Spec::port_count(1, 2)).await;
    let spec = Spec::new(BINARY, place.path("cluster"), 1, 1, place.base_port);
    let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
    let store = cluster.with_role(Role::Store).next().unwrap().peer_address.to_string();
    let moves_replicas = || {
        let up = leaseflow(&place.path(""), &["cluster", "up", "--dir=cluster", "--stores=2"]);
        assert_eq!(up.code, Some(0), "{up:?}");
        up.stderr.contains("to node 1")
    };
    assert!(moves_replicas());
    leaseflow(&place.path(""), &["stores", "remove", "1", "--stores", &store]).succeeds();
    assert!(!moves_replicas());
    leaseflow(&place.path(""), &["cluster", "down", "--dir=cluster"]).succeeds();
}

#[test]
fn a_command_that_cannot_say_why_it_failed_still_exits_with_its_code() {
    let mut command = Command::new(BINARY);
    command.args(["deploy", "no-such-file.ts", "--url", "not a URL"]);
    assert_eq!(command.output().unwrap().status.code(), Some(1));
    assert_eq!(
        command.stderr(File::create("/dev/full").unwrap()).status().unwrap().code(),
        Some(1)
    );
}
