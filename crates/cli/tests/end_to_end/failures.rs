//! Finding a failure, redoing what a bad deploy aborted, and deploying with care.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Api, BINARY, TestCluster, eventually};

const TRACEPARENT: &str = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
const BUG: &str = "a.typo.cents";
/// With the amount to pay in place of AMOUNT.
const MODULE: &str = r#"import { workflow, abort } from "leaseflow";
const amount = (a) => AMOUNT;
function deep(a, depth) { return depth ? deep(a, depth - 1) + 0 : amount(a); }
export const pay = workflow({
  run(tx, a) {
    if (a.cents < 0) abort("bad_amount");
    tx.add("paid", deep(a, 20));
    tx.delete("due");
    tx.emit("receipts", a.cents);
    tx.schedule("pay", { cents: 0 }, { atMs: a.atMs ?? tx.now + 1e9 });
    return "paid";
  },
});"#;

fn deploy(test: &TestCluster, amount: &str) {
    let file = test.place.write("pay.js", &MODULE.replace("AMOUNT", amount));
    test.worker(0).command(&["deploy", &file, "--allow-removing"]).succeeds();
}

fn logs(test: &TestCluster) -> String {
    test.cluster.nodes().iter().map(|node| fs::read_to_string(&node.log).unwrap()).collect()
}

fn listed(worker: &Api, command: &[&str]) -> Vec<Value> {
    let lines = worker.command(command).succeeds();
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn a_failure_is_logged_once_and_any_worker_shows_its_id_stack_and_trace() {
    let test = TestCluster::start().await;
    deploy(&test, BUG);
    let mut following = Command::new(BINARY);
    following.args(["failures", "--follow", "--json", "--url", &test.worker(3).url]);
    let mut following = following.stdout(Stdio::piped()).spawn().unwrap();
    let request = test.worker(1).request(Method::POST, "/v1/workflows/pay").body("{}");
    let request = request.header("idempotency-key", "ride-7").header("traceparent", TRACEPARENT);
    test.worker(1).settle(request).await.message(409, "aborted", "exception");
    assert!(test.worker(2).run_as("ride-7", "pay", "{}").await.replayed);
    test.worker(2).run("pay", json!({"cents": -1})).await.message(409, "aborted", "bad_amount");

    let line = BufReader::new(following.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    following.kill().and_then(|()| following.wait()).unwrap();
    let failure: Value = serde_json::from_str(&line).unwrap();
    let named = ["id", "workflow", "deployment", "traceparent"].map(|name| &failure[name]);
    assert_eq!(json!(named), json!(["ride-7", "pay", 2, TRACEPARENT]));
    let stack = failure["stack"].as_array().unwrap();
    assert_eq!(
        json!([stack.len(), stack[0], stack[22]]),
        json!([23, "amount (pay.js:2)", "run (pay.js:7)"])
    );
    let shown = test.worker(0).command(&["failures", "--id", "ride-7"]).succeeds();
    assert!(shown.contains("id ride-7\n  exception: TypeError"), "{shown}");
    assert!(
        test.worker(0)
            .command(&["dead-letters", "--id", r#""ride-7""#])
            .succeeds()
            .contains("ride-7")
    );
    assert_eq!(test.worker(0).command(&["failures", "--deployment", "1"]).succeeds(), "");

    let logs = logs(&test);
    let lines: Vec<_> = logs.lines().filter(|line| line.contains("a workflow failed")).collect();
    let parts = ["ride-7", "deployment=2", "run (pay.js:7)", TRACEPARENT];
    assert!(lines.len() == 1 && parts.iter().all(|part| lines[0].contains(part)), "{lines:?}");
}

#[tokio::test]
async fn every_id_that_a_bad_deploy_aborted_is_listed_and_redone_once() {
    const RIDES: usize = 300;
    let test = TestCluster::start().await;
    deploy(&test, BUG);
    let ids: BTreeSet<_> = (0..RIDES).map(|ride| format!("ride-{ride}")).collect();
    let pay = async |(turn, id): (usize, &String)| {
        test.worker(turn).run_as(id, "pay", r#"{"cents": 1}"#).await.message(
            409,
            "aborted",
            "exception",
        );
    };
    join_all(ids.iter().chain(&ids).enumerate().map(pay)).await;
    eventually("a count of the failures that are left out", async || {
        let listed = test.worker(0).command(&["failures", "--json"]);
        let left_out = RIDES - listed.stdout.lines().count();
        listed.stderr.contains(&format!("{left_out} more are left out")).then_some(())
    })
    .await;
    test.cluster.node("worker-3").unwrap().kill().unwrap();
    let (worker, redo) = (test.worker(0), ["dead-letters", "--redo", "--yes"]);
    let letters = listed(worker, &["dead-letters", "--deployment", "2"]);
    let found = letters.iter().map(|letter| letter["id"].as_str().unwrap().to_owned());
    assert_eq!((letters.len(), &found.collect()), (RIDES, &ids));
    worker.command(&["dead-letters", "--redo"]).fails_saying("--yes");

    // Too soon: each redo fails too, and takes the place of its first.
    worker.command(&redo).succeeds();
    deploy(&test, "a.cents");
    let redoing = [0, 1].map(|number| {
        let mut command = Command::new(BINARY);
        command.args(redo).args(["--url", &test.worker(number).url]);
        command.stdout(Stdio::null()).spawn().unwrap()
    });
    assert!(redoing.map(|mut child| child.wait().unwrap()).iter().all(|it| it.success()));
    assert_eq!(listed(worker, &["dead-letters"]), [] as [Value; 0]);
    assert_eq!(worker.get("paid").await, Some(json!(RIDES)));
    worker.run_as("ride-0", "pay", r#"{"cents": 1}"#).await.message(409, "aborted", "exception");
    worker.call(Method::GET, "/v1/outcomes/redo:redo:ride-0").await.result();
}

#[tokio::test]
async fn a_limit_leaves_a_dead_letter_too_and_long_arguments_are_not_redone() {
    let test = TestCluster::start().await;
    let arguments = json!({"key": "k", "how": "loop", "padding": "-".repeat(70_000)});
    let worker = test.worker(0);
    worker.run("misbehave", arguments).await.message(409, "aborted", "limit_exceeded");
    worker.command(&["dead-letters", "--redo", "--yes"]).fails_saying("1 could not be run");
    assert_eq!(listed(worker, &["dead-letters"])[0]["code"], "limit_exceeded");
    worker.command(&["dead-letters", "--discard", "--yes"]).succeeds();
    assert_eq!(worker.command(&["dead-letters"]).succeeds(), "");
}

#[tokio::test]
async fn a_long_backlog_of_dead_letters_is_counted_until_it_is_discarded() {
    // Each fills a chunk, so there are more than the index holds without spilling.
    const LETTERS: usize = 300;
    let test = TestCluster::start().await;
    let (worker, arguments) = (test.worker(0), json!({"padding": "-".repeat(33_000)}));
    join_all((0..LETTERS).map(|_| worker.run("increment", arguments.clone()))).await;
    let backlog_is = async |count: usize| {
        let overview = worker.call(Method::GET, "/v1/overview").await.body;
        (overview["backlog"]["topics"]["leaseflow.dead-letters"] == count).then_some(())
    };
    eventually("the backlog", async || backlog_is(LETTERS).await).await;
    worker.command(&["dead-letters", "--discard", "--yes"]).succeeds();
    eventually("no backlog", async || backlog_is(0).await).await;
}

#[tokio::test]
async fn a_timer_whose_workflow_is_removed_is_logged_and_runs_when_that_returns() {
    let test = TestCluster::start().await;
    let module = |exports: &str| format!(r#"import {{ workflow }} from "leaseflow"; {exports}"#);
    let set = r#"export const set = workflow({ run: (tx) => tx.schedule("ring", 0, { afterMs: 500 }) });"#;
    let ring = r#"export const ring = workflow({ run(tx) { tx.add("rung", 1); tx.schedule("ring", 0, { afterMs: 500 }); } });"#;
    let worker = test.worker(0);
    for (name, exports) in [("both.js", format!("{set} {ring}")), ("one.js", set.to_owned())] {
        worker
            .command(&["deploy", &test.place.write(name, &module(&exports)), "--allow-removing"])
            .succeeds();
        worker.run_as("set", "set", "0").await.result();
    }
    eventually("a warning", async || logs(&test).contains(r#"workflow="ring""#).then_some(()))
        .await;
    let rung = worker.get("rung").await;
    worker.command(&["rollback", "2"]).succeeds();
    eventually("the timer", async || (worker.get("rung").await != rung).then_some(())).await;
}

#[tokio::test]
async fn scheduling_a_made_up_id_again_changes_nothing() {
    let test = TestCluster::start().await;
    let module = r#"import { workflow } from "leaseflow";
        export const ring = workflow({ run: (tx, a) => tx.put("rung", a) });
        export const set = workflow({ run(tx) {
          const id = tx.schedule("ring", "first", { afterMs: 1000 });
          tx.schedule("ring", "first", { afterMs: 0, id });
          try {
            tx.schedule("ring", "second", { afterMs: 0, id });
          } catch {}
        } });"#;
    let worker = test.worker(0);
    worker.command(&["deploy", &test.place.write("m.js", module), "--allow-removing"]).succeeds();
    worker.run("set", json!(0)).await.result();
    assert_eq!(eventually("the timer", async || worker.get("rung").await).await, json!("first"));
}

#[tokio::test]
async fn a_timer_with_a_used_id_throws_unless_it_is_a_repeat_which_no_dry_run_lists() {
    let test = TestCluster::start().await;
    let module = r#"import { workflow } from "leaseflow";
        export const release = workflow({ run() {} });
        export const hold = workflow({ run(tx, all) {
          for (const hold of all) tx.schedule("release", hold, { afterMs: 1e9, id: "ann" });
        } });"#;
    let worker = test.worker(0);
    worker.command(&["deploy", &test.place.write("m.js", module), "--allow-removing"]).succeeds();
    let listed = |holds| {
        let effects = worker.command(&["run", "hold", holds, "--dry-run"]).succeeds();
        serde_json::from_str::<Value>(&effects).unwrap()["timers"].as_array().unwrap().len()
    };
    let throws = |holds| {
        for flags in [&[][..], &["--dry-run"]] {
            let run = worker.command(&[&["run", "hold", holds], flags].concat());
            let said = format!("{}{}", run.stdout, run.stderr);
            assert!(run.code == Some(3) && said.contains("id_reused"), "{run:?}");
        }
    };
    assert_eq!(listed("[1, 1]"), 1);
    throws("[1, 2]");
    test.worker(1).run("hold", json!([{"a": 1, "b": 2}])).await.result();
    assert_eq!(listed(r#"[{"b": 2, "a": 1}]"#), 0);
    test.worker(2).run("hold", json!([{"b": 2, "a": 1}])).await.result();
    throws(r#"[{"a": 2, "b": 2}]"#);
}

#[tokio::test]
async fn a_timer_runs_though_its_own_id_looks_made_up() {
    let test = TestCluster::start().await;
    let module = r#"import { workflow } from "leaseflow";
        export const ring = workflow({ run: (tx) => tx.add("rung", 1) });
        export const set = workflow({ run(tx) {
          const madeUp = tx.schedule("ring", null, { afterMs: 0 });
          for (const id of ["timer-1-0123456789abcdef-1", madeUp.replace("timer-", "timer-1")]) {
            tx.schedule("ring", null, { afterMs: 0, id });
          }
        } });"#;
    let worker = test.worker(0);
    worker.command(&["deploy", &test.place.write("m.js", module), "--allow-removing"]).succeeds();
    worker.run("set", json!(0)).await.result();
    eventually("three timers", async || worker.get("rung").await.filter(|count| count == 3)).await;
}

#[tokio::test]
async fn a_dry_run_says_what_it_would_do_and_does_none_of_it() {
    let test = TestCluster::start().await;
    let odd = r#"{"key": "odd", "value": {"$serde_json::private::RawValue": "1"}}"#;
    assert!(
        test.worker(0).command(&["run", "put", odd, "--dry-run"]).succeeds().contains("RawValue")
    );
    test.worker(1).put_and_hold("paid", json!(40)).await;
    deploy(&test, "a.cents");
    let dry_run = |arguments| test.worker(0).command(&["run", "pay", arguments, "--dry-run"]);
    let effects: Value =
        serde_json::from_str(&dry_run(r#"{"cents": 2, "atMs": 1000000000005}"#).succeeds())
            .unwrap();
    let expected = json!({
        "status": "dry_run", "would": "commit", "result": "paid",
        "writes": [{"key": "due", "deleted": true}, {"key": "paid", "value": 42}],
        "events": [{"topic": "receipts", "value": 2}],
        "timers": [{"workflow": "pay", "arguments": {"cents": 0}, "atMs": 1_000_000_000_005_u64, "id": null}],
    });
    assert_eq!(effects, expected);
    let failed = dry_run("null");
    assert!(failed.code == Some(3) && failed.stdout.contains("TypeError"), "{failed:?}");
    assert_eq!(test.worker(0).command(&["dead-letters"]).succeeds(), "");

    test.worker(0).run("pay", json!({"cents": 1})).await.result();
    assert_eq!(test.worker(2).get("paid").await, Some(json!(41)));
    let events = eventually("an event", async || {
        let reply = test.worker(0).call(Method::POST, "/v1/topics/receipts/receive").await;
        reply.body["events"].as_array().filter(|events| !events.is_empty()).cloned()
    });
    assert!(events.await.iter().map(|event| &event["value"]).eq([&json!(1)]));
}

#[tokio::test]
async fn a_deploy_removes_no_workflow_unasked_and_says_who_made_it_and_why() {
    let test = TestCluster::start().await;
    let (worker, file) = (test.worker(1), test.place.write("pay.js", MODULE));
    worker.command(&["deploy", &file]).fails_saying("would remove collect, follow");
    worker.put("still", json!("served")).await;
    let flags = ["--allow-removing", "--author", "ann & bob", "-m", "only pay"];
    worker.command(&[&["deploy", &file][..], &flags].concat()).succeeds();
    let more = format!("{MODULE}\nexport const more = workflow({{ run() {{}} }});");
    worker.command(&["deploy", &test.place.write("more.js", &more)]).succeeds();
    worker
        .command(&["rollback", "2", "--allow-removing", "--author", "cy", "-m", "sorry"])
        .succeeds();
    let listed = worker.command(&["deployments"]).succeeds();
    let notes = ["ann & bob: only pay", "cy: rollback to 2: sorry"];
    assert!(notes.iter().all(|note| listed.contains(note)), "{listed}");
}

#[tokio::test]
async fn a_chosen_abort_leaves_no_dead_letter_and_a_timer_waits_while_its_workflow_is_a_query() {
    let test = TestCluster::start().await;
    let worker = test.worker(0);
    let deploy = |release: &str, flags: &[&str]| {
        let source = format!(
            r#"import {{ workflow, query, abort }} from "leaseflow";
            export const decline = workflow({{ run: (tx, code) => abort(code) }});
            export const hold = workflow({{ run(tx) {{ tx.schedule("release", null, {{ afterMs: 0 }}); }} }});
            export const release = {release};"#
        );
        worker.command(&[&["deploy", &test.place.write("hold.js", &source)], flags].concat())
    };
    let releasing = r#"workflow({ run(tx) { tx.add("released", 1); tx.schedule("release", null, { afterMs: 500 }); } })"#;
    deploy(releasing, &["--allow-removing"]).succeeds();
    for code in ["exception", "limit_exceeded"] {
        worker.run_as(code, "decline", &format!("{code:?}")).await.message(409, "aborted", code);
    }
    assert_eq!(worker.command(&["dead-letters"]).succeeds(), "");

    worker.run("hold", json!(null)).await.result();
    let asking = "query({ run: () => 1 })";
    deploy(asking, &[]).fails_saying("release (which becomes a query)");
    deploy(asking, &["--allow-removing"]).succeeds();
    eventually("a warning", async || logs(&test).contains(r#"workflow="release""#).then_some(()))
        .await;
    let released = worker.get("released").await;
    deploy(releasing, &[]).succeeds();
    eventually("the timer", async || (worker.get("released").await != released).then_some(()))
        .await;
}
