//! `leaseflow bench` and the Kestrel example, at sizes that say nothing of speed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use leaseflow_cluster::Cluster;
use leaseflow_protocol::version::ClusterVersion;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{BINARY, Place, TestCluster, leaseflow};

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/kestrel");
const SMALL: &str = "--json --scale 0.0001 --rate 300 --hot-rate 100 --warm-up 1";

/// Succeeding means that every answer was right and the books balanced.
fn bench(place: &Place, flags: &str) -> Vec<Value> {
    bench_in(&place.path(""), flags)
}

fn bench_in(dir: &Path, flags: &str) -> Vec<Value> {
    let line = format!("bench {flags} {SMALL} --dir runs");
    let printed = leaseflow(dir, &line.split(' ').collect::<Vec<_>>()).succeeds();
    assert_eq!(fs::read_dir(dir.join("runs")).unwrap().count(), 0);
    printed.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn the_books_balance_run_after_run_on_one_cluster() {
    let test = TestCluster::start().await;
    let url = &test.worker(0).url;
    let mut reports = bench(&test.place, &format!("steady mixed --seconds 2 --seed 1 --url {url}"));
    reports.extend(bench(&test.place, &format!("steady --http --seconds 2 --seed 1 --url {url}")));
    assert_eq!(reports.len(), 3);
    assert!(reports.iter().all(|report| report["books"]["receipts"].as_u64() > Some(0)));
    assert_eq!(reports[0]["load"]["all"]["due"], reports[2]["load"]["all"]["due"]);
}

#[tokio::test]
async fn the_archives_worst_lag_is_reported_and_one_that_is_on_keeps_as_much_as_it_did() {
    let test = TestCluster::start().await;
    let (worker, archive) = (test.worker(0), format!("file://{}", test.place.path("a").display()));
    worker.command(&["archive", "start", &archive]).succeeds();
    let flags = format!("steady --archive {archive} --seconds 1 --url {}", worker.url);
    let report = bench(&test.place, &flags).remove(0);
    let findings = report["load"]["findings"].as_array().unwrap();
    let found = |name| findings.iter().find(|it| it["name"] == name).unwrap()["value"].as_f64();
    assert!(found("the archive's worst lag") > Some(0.0));
    assert_eq!(found("the archive's gaps"), Some(0.0));
    assert!(worker.command(&["archive", "status"]).succeeds().contains("keeps 30days"));
}

#[tokio::test]
async fn other_shapes_of_work_get_right_answers() {
    let test = TestCluster::start().await;
    let flags = format!("indirect wide-reads --seconds 1 --url {}", test.worker(0).url);
    let keys = bench(&test.place, &flags).into_iter().map(|report| {
        assert_eq!(report["books"]["were_read"], true);
        assert!(report["findings"][0]["value"].as_f64() > Some(0.0), "{report}");
        report["books"]["accounts"].as_u64()
    });
    assert!(keys.eq([102_100, 12_800].map(Some)));
}

#[tokio::test]
async fn old_rides_are_loaded_as_if_they_had_been_settled() {
    let test = TestCluster::start().await;
    let worker = test.worker(0);
    let flags = format!("steady --old-receipts 2500 --seconds 1 --url {}", worker.url);
    assert_eq!(bench(&test.place, &flags)[0]["books"]["old_receipts"], 2500);
    let export = worker.command(&["export"]).succeeds();
    // Most receipts are old ones, and each of these rides is answered from its id.
    for line in export.lines().filter(|line| line.contains(r#""receipt:"#)).take(20) {
        let Value::Object(mut pair) = serde_json::from_str(line).unwrap() else { panic!("{line}") };
        let id = pair["key"].as_str().unwrap().replace("receipt:", "");
        let ride = pair["value"].as_object_mut().unwrap();
        let [fee, ..] = ["fee", "discount", "shares"].map(|name| ride.remove(name).unwrap());
        ride.insert("id".into(), json!(id));
        let reply = worker.run_as(&id, "settle", &pair["value"].to_string()).await;
        assert!(reply.replayed && reply.result()["fee"] == fee, "{reply:?}");
    }
}

#[tokio::test]
async fn each_run_from_an_image_starts_with_the_opening_balances() {
    let place = Place::new().await;
    // A receipt that an earlier run had left would be a fault in these books.
    let reports = bench(&place, "steady hot-promo steady --images images --seconds 1 --workers 2");
    assert!(reports.iter().all(|report| report["books"]["receipts"].as_u64() > Some(0)));
    assert_eq!(fs::read_dir(place.path("images")).unwrap().count(), 1);
}

#[tokio::test]
async fn named_books_serve_later_runs_and_several_generators() {
    // Not a second `Place`: a small machine has only one turn to give.
    let (test, other) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let flags =
        format!("hot-promo --books kept --counters --seconds 2 --url {}", test.worker(0).url);
    let alone = bench(&test.place, &format!("{flags} --answers-only")).remove(0);
    assert_eq!(alone["books"]["were_read"], false);
    let parts = std::thread::scope(|scope| {
        let parts = [(test.place.path(""), 1), (other.path().into(), 2)].map(|(dir, part)| {
            let flags = format!("{flags} --seed 1 --part {part}/2");
            scope.spawn(move || bench_in(&dir, &flags).remove(0))
        });
        parts.map(|part| part.join().unwrap())
    });
    let due = |report: &Value| report["load"]["all"]["due"].as_u64().unwrap();
    assert!(parts.iter().all(|part| (1..due(&alone)).contains(&due(part))));
    assert_eq!(parts[0]["books"], parts[1]["books"]);
    assert_eq!(parts[0]["books"]["were_read"], true);
    assert!(parts[0]["books"]["receipts"].as_u64() > Some(due(&parts[0]) + due(&parts[1])));
    let export = test.worker(0).command(&["export"]).succeeds();
    assert_eq!(export.matches(r#""fees:"#).count(), 600);
}

#[tokio::test]
async fn nothing_is_stale_when_the_promos_holder_is_paused() {
    let place = Place::new().await;
    let report = &bench(&place, "paused-owner --seconds 6 --workers 2 --plots plots")[0];
    assert!(report["books"]["receipts"].as_u64() > Some(0));
    let last_second = report["load"]["course"][5].as_object().unwrap();
    for metric in
        ["lease_moves", "forwards", "claims", "store_calls", "store_cores", "worker_cores"]
    {
        assert!(last_second[metric].is_number(), "the nodes no longer export {metric}");
    }
    let threads = report["load"]["threads"].as_array().unwrap();
    for role in ["worker", "store", "bench"] {
        assert!(threads.iter().any(|it| it["role"] == role && it["cpu_us"].as_f64() > Some(0.0)));
    }
    assert!(place.path(&format!("plots/paused-owner-{}.svg", report["seed"])).exists());
}

#[tokio::test]
async fn the_books_balance_through_faults_of_the_store() {
    let place = Place::new().await;
    let scenarios = "killed-leader-and-worker restarted-store stalled-stores";
    let reports = bench(&place, &format!("{scenarios} --seconds 6 --workers 2 --books kept"));
    assert!(reports[0]["load"]["all"]["resent"].as_u64() > Some(0));
    assert!(reports[1]["load"]["findings"][3]["value"].as_f64() > Some(0.0));
    assert!(reports[2]["load"]["all"]["longest_ms"].as_f64().is_none_or(|ms| ms > 250.0));
}

#[tokio::test]
async fn the_books_balance_through_the_loss_of_a_zone() {
    let place = Place::new().await;
    let zones = "--zones 3 --zone-rtt-ms 10 --sync-ms 20-21";
    let reports =
        bench(&place, &format!("lost-zone {zones} --tls --seconds 9 --workers 3 --books kept"));
    assert_eq!(reports.len(), 2);
    for report in reports {
        let all = &report["load"]["all"];
        assert!(report["books"]["receipts"].as_u64() > Some(0));
        // No commit can beat a round trip and a sync, and the loss must have been felt.
        assert!(all["p50_ms"].as_f64().is_none_or(|ms| ms >= 30.0), "{all}");
        assert!(all["resent"].as_u64() > Some(0), "{all}");
        assert!(report["setting"]["zones"]["one_way"]["p50_ms"].as_f64() > Some(4.5));
    }
}

#[tokio::test]
async fn a_small_crowds_books_balance_through_a_frozen_zone_and_a_slow_store_node() {
    let place = Place::new().await;
    let crowd = "--crowd --workers 6 --stores 3 --seconds 9 --books kept";
    let reports = bench(&place, &format!("lost-zone-frozen slow-store {crowd}"));
    assert!(reports[0]["load"]["all"]["resent"].as_u64() > Some(0), "{}", reports[0]);
    assert!(reports[0]["load"]["findings"].to_string().contains("that were fenced"));
    assert!(reports[1]["load"]["all"]["longest_ms"].as_f64().is_none_or(|ms| ms > 25.0));
    assert!(reports.iter().all(|report| report["books"]["receipts"].as_u64() > Some(0)));
}

#[tokio::test]
async fn the_books_balance_through_a_rolling_upgrade() {
    let place = Place::new().await;
    let report = &bench(&place, "rolling-upgrade --tls --seconds 8 --workers 2")[0];
    let findings = report["load"]["findings"].to_string();
    let newest = ClusterVersion::NEWEST.0;
    let going = format!("version {} to {newest}", newest - 1);
    for stage in ["restarting store-2", "restarting worker-1", "finalizing", &going] {
        assert!(findings.contains(stage), "{findings}");
    }
    assert!(report["books"]["receipts"].as_u64() > Some(0));
    // The workers' counters started again from zero.
    let course = report["load"]["course"].as_array().unwrap();
    assert!(course.iter().all(|second| second["store_calls"].as_f64() >= Some(0.0)), "{course:?}");

    let unfit = ["bench", "rolling-upgrade", "--previous", "/bin/false"];
    leaseflow(&place.path(""), &unfit).fails_saying("has no `upgrade` command");
}

#[tokio::test]
async fn the_books_balance_with_a_large_hot_key_and_with_spikes() {
    let place = Place::new().await;
    let flags = "hot-key spikes --key-rate 20 --value-bytes 60000 --seconds 6 --workers 2";
    for (report, class) in bench(&place, flags).iter().zip(["transfers", "orders"]) {
        let hot = &report["load"]["classes"][1];
        assert!(hot["class"] == class && hot["committed"].as_u64() > Some(0), "{hot}");
    }
}

/// The global promo makes PostgreSQL's transactions conflict, and so be retried.
#[tokio::test]
async fn postgres_and_redis_do_the_same_job_and_are_compared() {
    let place = Place::new().await;
    let line = "bench steady --compare --global-promo 0.2 --scale 0.0001 --rate 300 \
                --warm-up 0 --seconds 2 --workers 2 --postgres-connections 8 --dir runs";
    let printed = leaseflow(&place.path(""), &line.split(' ').collect::<Vec<_>>()).succeeds();
    assert_eq!(fs::read_dir(place.path("runs")).unwrap().count(), 0);
    assert_eq!(printed.matches("balanced: ").count(), 5, "{printed}");
    assert!(!printed.contains(" 0 receipts"), "{printed}");
    let comparison = printed.split_once("settles/s").unwrap().1;
    for system in [
        "leaseflow",
        "postgres-serializable",
        "postgres-read-committed",
        "postgres-pipelined",
        "redis",
    ] {
        assert!(comparison.contains(&format!("\n  {system} ")), "{printed}");
    }
}

#[test]
fn a_missing_peer_is_named_before_anything_runs() {
    let mut command = Command::new(BINARY);
    let output = command.args(["bench", "steady", "--compare"]).env("PATH", "").output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success());
    assert!(complaint.contains("`redis-server` package") && !complaint.contains("starting"));
}

#[tokio::test]
async fn an_interrupted_run_leaves_no_node_and_no_folder() {
    let place = Place::new().await;
    let mut command = Command::new(BINARY);
    command.args(["bench", "steady", "--workers", "2", "--dir"]).arg(place.path("runs"));
    let mut bench = command.args(SMALL.split(' ')).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines();
    progress.find(|line| line.as_ref().unwrap().starts_with("opened")).unwrap().unwrap();
    let folder = fs::read_dir(place.path("runs")).unwrap().next().unwrap().unwrap().path();
    let cluster = Cluster::open(&folder).unwrap();

    kill_process(Pid::from_child(&bench), Signal::INT).unwrap();
    assert_eq!(bench.wait().unwrap().code(), Some(1));
    assert!(!folder.exists());
    for node in cluster.nodes() {
        assert!(std::net::TcpStream::connect(node.http_address).is_err(), "{}", node.name);
    }
}

#[tokio::test]
async fn the_example_does_what_its_readme_says() {
    let test = TestCluster::start().await;
    let worker = test.worker(0);
    worker.command(&["deploy", &format!("{EXAMPLE}/index.ts"), "--allow-removing"]).succeeds();
    worker.command(&["import", &format!("{EXAMPLE}/accounts.jsonl")]).succeeds();
    let readme = fs::read_to_string(format!("{EXAMPLE}/README.md")).unwrap();
    let ride = readme.split_once("ride-1 '").unwrap().1.split_once('\'').unwrap().0;

    let first = worker.run_as("ride-1", "settle", ride).await;
    assert_eq!(first.result()["discount"], 300);
    assert_eq!(worker.run_as("ride-1", "settle", ride).await.text, first.text);
    worker.run_as("ride-2", "settle", ride).await.message(409, "aborted", "insufficient_funds");

    assert_eq!(worker.get("wallet:ada").await, Some(json!({"cents": 4400})));
    assert_eq!(worker.get("promo:welcome").await.unwrap()["cents"], 99_700);
    assert_eq!(worker.get("receipt:ride-1").await.unwrap()["shares"], json!([600, 600]));
}
