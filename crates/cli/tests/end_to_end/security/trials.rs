//! Trial deploys, as a payments team uses them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use leaseflow_client::{Client, Outcome};
use leaseflow_protocol::trial::{TrialState, TrialStatus};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use super::Secured;
use crate::harness::{Finished, PATIENCE, Place, Reply, eventually};

const PAYERS: usize = 8;

/// `change` runs first in `pay` and `fire`. It may set `version`, `cents` and `ttlMs`.
fn module(change: &str) -> String {
    format!(
        r#"import {{ abort, query, workflow }} from "leaseflow";
        function pay(tx, {{ from, cents }}) {{
          let version = "old", ttlMs = 9e9;
          {change};
          if (cents === 0) abort("empty");
          tx.put(from, {{ cents: (tx.get(from)?.cents ?? 0) - cents }});
          tx.add("takings", cents);
          tx.put(`receipt:${{tx.id}}`, [tx.now, Math.random(), crypto.randomUUID()], {{ ttlMs }});
          tx.emit("paid", cents);
          return version;
        }}
        const keys = ({{ from }}) => [from];
        export const charge = workflow({{ keys, run: pay }});
        export const later = workflow({{ run: (tx, id) =>
          tx.schedule("charge", {{ from: "timed", cents: 1 }}, {{ afterMs: 1, id }}) }});
        export const look = query({{ run: () => {:?} }});"#,
        if change.is_empty() { "old" } else { "new" }
    )
}

/// Payments of one cent each, which go on until they are stopped. None may see an error.
struct Payments {
    is_over: Arc<AtomicBool>,
    payers: Vec<JoinHandle<Vec<(String, Outcome)>>>,
}

async fn charge(client: &Client, id: &str) -> Outcome {
    let arguments = json!({ "from": format!("wallet:{}", id.len()), "cents": 1 }).to_string();
    client.run_with_id("charge", arguments, id).await.unwrap()
}

impl Payments {
    fn start(client: &Client) -> Self {
        let is_over = Arc::new(AtomicBool::new(false));
        let payer = |payer| {
            let (client, is_over) = (client.shifted(payer), is_over.clone());
            tokio::spawn(async move {
                let mut paid = Vec::new();
                while !is_over.load(Ordering::Relaxed) {
                    let (id, other) = (format!("pay-{payer}-{}", paid.len()), client.shifted(1));
                    let (outcome, copy) = tokio::join!(charge(&client, &id), charge(&other, &id));
                    assert!(
                        outcome == copy && matches!(copy, Outcome::Committed { .. }),
                        "{copy:?}"
                    );
                    paid.push((id, outcome));
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
                paid
            })
        };
        Self { payers: (0..PAYERS).map(payer).collect(), is_over }
    }

    /// Checks that each took one cent, once.
    async fn audit(self, client: &Client) -> Vec<(String, Outcome)> {
        self.is_over.store(true, Ordering::Relaxed);
        let paid = Vec::from_iter(join_all(self.payers).await.into_iter().flat_map(Result::unwrap));
        let takings = client.get("takings").await.unwrap().unwrap();
        assert_eq!(takings[..], *paid.len().to_string().as_bytes());
        paid
    }
}

struct Team {
    test: Secured,
    client: Client,
}

impl Team {
    async fn new(test: Secured) -> Self {
        let file = test.place.write("old.ts", &module(""));
        test.operate(&["deploy", &file, "--allow-removing"]).succeeds();
        let (urls, credentials) = (test.cluster.worker_urls(), test.cluster.credentials());
        let client = Client::connect_with(urls, &credentials).await.unwrap().with_timeout(PATIENCE);
        Self { test, client }
    }

    fn operate(&self, words: &str) -> Finished {
        self.test.operate(&Vec::from_iter(words.split(' ')))
    }

    fn deploy(&self, source: &str, flags: &str) -> Finished {
        self.test.place.write("new.ts", source);
        self.operate(format!("deploy new.ts {flags}").trim_end())
    }

    async fn until(&self, condition: impl Fn(&TrialStatus) -> bool) -> Box<TrialStatus> {
        let status = async || self.client.trial().await.ok()?.trial.filter(|it| condition(it));
        eventually("the trial", status).await
    }

    async fn version_for(&self, id: &str) -> Value {
        let Outcome::Committed { result } = charge(&self.client, id).await else { panic!("{id}") };
        serde_json::from_slice(&result).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn code_that_always_throws_fails_no_payment_and_its_trial_stops_itself() {
    let team = Team::new(Secured::start().await).await;
    let payments = Payments::start(&team.client);
    let source = module(r#"tx.add("takings", 100); throw new Error("no fare")"#);
    assert_eq!(team.deploy(&source, "--trial 5").succeeds(), "trial 3 takes 5% of runs\n");
    let status = team.until(|status| status.state == TrialState::Failed).await;
    assert!(status.findings.failures() >= 10 && status.ended_by.unwrap().0 == 4);
    team.operate("trial promote").fails_saying("has stopped itself");
    team.operate("trial status --check").fails_saying("failures");
    team.operate("rollback 3").fails_saying("no code for deployment 3");
    payments.audit(&team.client).await;

    assert_eq!(team.operate("dead-letters").succeeds(), "");
    let shown = async || Some(team.operate("failures").succeeds()).filter(|it| !it.is_empty());
    let failures = eventually("the failures", shown).await;
    assert!(failures.contains("charge  trial 3  id pay-"), "{failures}");
    assert!(failures.contains("no fare") && failures.contains("new.ts:4"), "{failures}");
    let listed = team.client.deployments().await.unwrap().deployments;
    assert!(listed[0].digest == listed[2].digest && listed[0].note.message.contains("itself"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn code_that_charges_one_cent_more_is_named_by_a_comparison_and_changes_no_key() {
    let team = Team::new(Secured::start().await).await;
    let payments = Payments::start(&team.client);
    team.deploy(&module(r#"tx.get(`limit:${from}`)"#), "--trial 50 --compare").succeeds();
    team.until(|it| it.findings.workflows.get("charge").is_some_and(|it| it.new.committed > 20))
        .await;
    team.operate("trial status --check").succeeds();
    team.deploy(&module(""), "").fails_saying("trial 3 is open");
    team.deploy(&module(""), "--trial 1").fails_saying("trial 3 is open");
    team.operate("rollback 3").fails_saying("no code for deployment 3");
    team.operate("rollback 2").succeeds();

    let greedy = module(r#"cents += 1; ttlMs += 1; tx.put("tainted", 1)"#);
    team.deploy(&greedy, "--trial 50 --compare").succeeds();
    team.until(|status| status.findings.latest_differences.len() == 16).await;
    let paid = payments.audit(&team.client).await;
    assert!(paid.iter().all(|(_, outcome)| *outcome == paid[0].1));
    assert_eq!(team.client.get("tainted").await.unwrap(), None);

    // The findings outlast the workers that made them.
    for node in team.test.cluster.nodes().iter().filter(|node| node.name.starts_with("worker")) {
        node.kill().unwrap();
        node.start().await.unwrap();
    }
    team.test.cluster.wait_until_ready().await.unwrap();
    let checked = team.operate("trial status --check");
    let lines =
        ["counter takings\n    old +1\n    new +2", "key wallet:", "event 1", "deadline of"];
    assert!(lines.iter().all(|line| checked.stdout.contains(line)), "{checked:?}");
    assert_eq!(checked.code, Some(1));
    for (name, scopes) in [("ci", "deploy"), ("support", "monitor,read:wallet:")] {
        let token = team.test.token(name, scopes);
        let checked = team.test.command(&["--token", &token], &["trial", "status", "--check"]);
        assert!(checked.stdout.contains("differed") && !checked.stdout.contains("pay-"));
        assert_eq!(checked.code, Some(1));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retries_across_set_stop_and_promote_take_effect_once() {
    let team = Team::new(Secured::start().await).await;
    team.operate("audit start").succeeds();
    let token = team.test.token("ci", "deploy");
    let as_ci =
        |words: &str| team.test.command(&["--token", &token], &Vec::from_iter(words.split(' ')));
    team.test.place.write("new.ts", &module(r#"version = "new""#));
    let payments = Payments::start(&team.client);
    for end in ["trial stop", "trial promote"] {
        as_ci("deploy new.ts --trial 30").succeeds();
        team.until(|it| {
            let counts = it.findings.workflows.get("charge");
            counts.is_some_and(|it| it.old.committed > 10 && it.new.committed > 10)
        })
        .await;
        as_ci("trial set 70").succeeds();
        assert_eq!(as_ci(end).succeeds(), as_ci(end).succeeds());
    }
    as_ci("trial stop").fails_saying("has been promoted");
    as_ci("trial promote --number 3").fails_saying("not the latest");
    let paid = payments.audit(&team.client).await;
    for (id, outcome) in paid.iter().step_by(paid.len().div_ceil(100)) {
        assert_eq!(charge(&team.client, id).await, *outcome);
    }
    assert_eq!(team.version_for("last").await, "new");
    let events = ["trial-begin 30% live", "trial-set 3 70%", "trial-stop 3"];
    assert_eq!(team.test.audited("ci")[..3], events);
}

#[tokio::test]
async fn a_trial_takes_timers_and_queries_but_no_watch_dry_run_or_new_workflow() {
    let team = Team::new(Secured::small(Place::new().await, "only").await).await;
    let change =
        r#"version = "new"; if (tx.id === "lonely") tx.schedule("extra", 0, { afterMs: 1 })"#;
    let source = module(change) + "export const extra = workflow({ run: () => 1 });";
    team.deploy(&source, "--trial 100").succeeds();
    assert!(team.operate("status").succeeds().contains("trial 3 takes 100% of runs"));
    let api = team.test.admin();
    let post =
        async |path, body: Value| api.settle(api.request(Method::POST, path).json(&body)).await;
    api.run("later", json!("due")).await.result();
    let fired = eventually("the timer", async || team.client.outcome("due").await.ok()?).await;
    assert_eq!(fired, Outcome::Committed { result: r#""new""#.into() });
    assert_eq!(api.run("look", json!(0)).await.result(), "new");
    assert_eq!(post("/v1/watch/look", json!(0)).await.result(), "old");
    let dry = post("/v1/dry-runs/charge", json!({"from": "a", "cents": 1})).await;
    assert_eq!(dry.body["result"], "old");
    api.run("extra", json!(0)).await.message(404, "refused", "unknown_workflow");
    assert_eq!(team.version_for("lonely").await, "old");
    api.run("charge", json!({"from": "a", "cents": 0})).await.message(409, "aborted", "empty");
    let counts =
        |it: &TrialStatus| it.findings.workflows.get("charge").cloned().unwrap_or_default();
    team.until(|it| counts(it).skipped > 0 && counts(it).new.aborted.contains_key("empty")).await;
    let metrics = api.request(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("leaseflow_trial_percent 100\n"), "{metrics}");

    team.operate("trial set 0").succeeds();
    assert_eq!(team.version_for("paused").await, "old");
    let late = api.request(Method::PUT, "/v1/trials/3").header("leaseflow-seen-revision", 1);
    Reply::to(late.json(&json!({"percent": 100}))).await.message(400, "refused", "bad_request");
    team.operate("trial promote").succeeds();
    assert_eq!(api.run("extra", json!(0)).await.result(), 1);
}

#[tokio::test]
async fn code_that_loops_hoards_or_refuses_is_replaced_by_the_current_code() {
    let team = Team::new(Secured::small(Place::new().await, "only").await).await;
    let picky = r#"args: { "~standard": { version: 1, vendor: "v",
        validate: () => ({ issues: [{ message: "no" }] }) } }, keys, run"#;
    let sources = [
        module("for (;;);"),
        module("for (const all = []; ; ) all.push(new Uint8Array(1 << 20))"),
        module("").replacen("keys, run", picky, 1),
    ];
    for (number, source) in sources.iter().enumerate() {
        team.deploy(source, "--trial 100 --stop-after 1").succeeds();
        assert_eq!(team.version_for(&number.to_string()).await, "old");
        team.until(|status| status.state == TrialState::Failed).await;
    }
    assert_eq!(team.operate("dead-letters").succeeds(), "");
}

#[tokio::test]
async fn a_backup_has_the_current_code_and_a_restore_stops_a_trial() {
    let team = Team::new(Secured::small(Place::new().await, "old").await).await;
    let source = module(r#"version = "new""#);
    team.deploy(&source, "--trial 100").succeeds();
    assert_eq!(team.version_for("before").await, "new");
    team.operate("backup file").succeeds();
    let team = Team::new(team.test.replaced_by("new").await).await;
    team.deploy(&source, "--trial 100").succeeds();
    team.operate("restore file").succeeds();
    assert_eq!([team.version_for("before").await, team.version_for("after").await], ["new", "old"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_check_passes_only_a_trial_that_has_run_and_hears_of_the_very_last_run() {
    let team = Team::new(Secured::start().await).await;
    let source = module(r#"if (tx.id === "odd") cents += 1"#);
    team.deploy(&source, "--trial 100 --compare").succeeds();
    team.operate("trial status --check").fails_saying("no run yet");
    // Both versions throw, which is neither a failure of the trial nor a sign that it works.
    team.client.run_with_id("charge", "null", "thrown").await.ok();
    team.operate("trial status --check").fails_saying("no run yet");
    for (id, differences) in [("usual", 0), ("odd", 1)] {
        charge(&team.client, id).await;
        let findings = team.client.current_trial().await.unwrap().trial.unwrap().findings;
        assert_eq!(findings.differences(), differences);
        assert_eq!(team.operate("trial status --check").code, Some(differences as i32));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_starts_during_a_trial_loads_it_before_it_serves() {
    let team = Team::new(Secured::start().await).await;
    let slow = "let spun = 0; for (let turn = 0; turn < 1e6; turn++) spun += turn;\n";
    team.deploy(&(module("") + slow), "--trial 100 --compare").succeeds();
    let workers = || team.test.cluster.nodes().iter().filter(|it| it.name.starts_with("worker"));
    workers().for_each(|node| node.kill().unwrap());
    let restart = join_all(workers().map(async |node| node.start().await.unwrap()));
    tokio::join!(restart, charge(&team.client, "first"));
    let findings = team.client.current_trial().await.unwrap().trial.unwrap().findings;
    assert!(findings.has_commits(), "{findings:?}");
}
