//! Listings with values and in reverse, an export of one prefix, and `each`.

use std::collections::BTreeMap;
use std::process::{Command, Stdio};

use leaseflow_cluster::Cluster;
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::backup::small_cluster;
use crate::harness::{Api, BINARY, TestCluster, WORKFLOWS, eventually, leaseflow};
use crate::proxy::{Proxy, Way};

const VISIT: &str = r#"
    import { workflow, abort } from "leaseflow";
    export const visit = workflow({
      keys: (a) => [a.key],
      run(tx, { key, by = 1 }) {
        if (tx.get(key) < 0) abort("negative", key);
        tx.put(key, tx.get(key) + by);
        tx.add("visits", 1);
      },
    });"#;
const EACH: [&str; 4] = ["each", "k:", "--run", "visit"];

fn lines(pairs: impl IntoIterator<Item = (String, Value)>) -> Vec<String> {
    let line = |(key, value)| format!("{{\"key\":{},\"value\":{value}}}\n", json!(key));
    pairs.into_iter().map(line).collect()
}

fn import(worker: &Api, lines: &[String]) {
    worker.command_with_input(&["import", "-"], &lines.concat()).succeeds();
}

fn exported(worker: &Api, prefix: &str) -> BTreeMap<String, Value> {
    let pair = |line: &str| {
        let pair: Value = serde_json::from_str(line).unwrap();
        (pair["key"].as_str().unwrap().to_owned(), pair["value"].clone())
    };
    worker.command(&["export", "--prefix", prefix]).succeeds().lines().map(pair).collect()
}

#[tokio::test]
async fn listings_give_values_either_way_and_an_export_takes_a_prefix() {
    let cluster = TestCluster::start().await;
    let worker = cluster.worker(0);
    // The large ones cut pages short.
    let value = |n: usize| if n < 40 { json!("x".repeat(60_000)) } else { json!({"n": n}) };
    let wanted: Vec<_> = (0..2300).map(|n| (format!("é &{n:04}"), value(n))).collect();
    let mut expected = lines(wanted.clone());
    import(worker, &expected);
    import(worker, &lines(["", "a", "é ", "é '"].map(|key| (key.to_owned(), json!(0)))));

    let list = |flags: &[&str]| cluster.worker(1).command(&[&["keys"], flags].concat()).succeeds();
    assert!(list(&["é &", "--values"]) == expected.concat());
    expected.reverse();
    assert!(list(&["é &", "--values", "--reverse"]) == expected.concat());
    assert_eq!(list(&["é &", "--reverse", "--limit", "2"]), "é &2299\né &2298\n");
    assert_eq!(list(&["--reverse", "--start", "é "]), "é \na\n\n");
    assert!(exported(worker, "é &") == wanted.into_iter().collect());

    let page = async |query| worker.call(Method::GET, &format!("/v1/keys?{query}")).await;
    let before_last = page("reverse=true&start=b&limit=1&values=true").await;
    assert_eq!(before_last.body, json!({"keys": ["a"], "values": [0], "next": ""}));
    assert_eq!(page("reverse=true&start=").await.body, json!({"keys": [""], "next": null}));
    let large = page("prefix=%C3%A9+%26&values=true").await;
    assert!(large.text.len() < 1_200_000 && large.body["next"] == "é &0018");
    page("reverse=backwards").await.message(400, "refused", "bad_request");

    let odd = "{\"key\":\"z\",\"value\":{\"$serde_json::private::RawValue\":[1.50]}}\n";
    import(worker, &[odd.to_owned()]);
    assert_eq!(list(&["z", "--values"]), odd);
}

#[tokio::test]
async fn a_listing_goes_on_in_long_pages_which_end_at_a_mebibyte() {
    let cluster = TestCluster::start().await;
    let (worker, name) = (cluster.worker(0), |n| format!("{n:04}{}", "x".repeat(396)));
    let names = Vec::from_iter((0..5000).map(name));
    import(worker, &lines(names.iter().map(|name| (name.clone(), json!(0)))));
    let page = async |query: &str| worker.call(Method::GET, &format!("/v1/keys?{query}")).await;
    assert_eq!(page("limit=1000").await.body["nextLimit"], 20_000);
    let long = page("limit=20000&start=1").await.body;
    assert!(long["keys"] == json!(names[1000..3621]) && long["next"] == names[3621]);
    page("limit=20001&start=1").await.message(400, "refused", "bad_request");
    page("limit=1001&start=1&values=true").await.message(400, "refused", "bad_request");
    assert!(worker.command(&["keys"]).succeeds().lines().eq(&names));
    let reversed = worker.command(&["keys", "--reverse", "--limit=4500"]).succeeds();
    assert!(reversed.lines().eq(names[500..].iter().rev()));
}

#[tokio::test]
async fn a_split_counter_is_listed_as_one_number() {
    let (cluster, mut total) = (TestCluster::start().await, 0);
    eventually("the counter is split", async || {
        // Together, since only a key that is used often is split.
        let collect = async |worker: &Api| {
            worker.run("collect", json!({"key": "fees", "amount": 7})).await.result();
        };
        futures::future::join_all(cluster.workers.iter().cycle().take(32).map(collect)).await;
        total += 32 * 7;
        let mut is_split = false;
        for worker in &cluster.workers {
            let metrics = worker.request(Method::GET, "/metrics").send().await.unwrap();
            is_split |= metrics.text().await.unwrap().contains("splits_total 1");
        }
        is_split.then_some(())
    })
    .await;
    let page = cluster.worker(0).call(Method::GET, "/v1/keys?values=true").await;
    assert_eq!(page.body, json!({"keys": ["fees"], "values": [total], "next": null}));
}

#[tokio::test]
async fn each_does_every_key_once_though_it_is_killed() {
    const KEYS: usize = 12_000;
    let cluster = TestCluster::start().await;
    let (worker, place) = (cluster.worker(0), &cluster.place);
    let module = place.write("visit.ts", &format!("export * from {WORKFLOWS:?};{VISIT}"));
    worker.command(&["deploy", &module, "--allow-removing"]).succeeds();
    // Half of the names are not fit to be part of an id.
    let name = |n: usize| format!("k:{n:05}{}", if n.is_multiple_of(2) { "" } else { " é" });
    let pairs = (0..KEYS).map(|n| (name(n), json!(if n == KEYS - 2 { -1 } else { 0 })));
    import(worker, &lines(pairs.chain([("l".to_owned(), json!(0))])));
    let each = ["each", "k:", "--run", "visit", "--url", &worker.url];
    let run = |flags: &[&str]| leaseflow(&place.path(""), &[&each[..], flags].concat());
    let assert_all = |count: i64| {
        let mut values = exported(worker, "k:");
        assert_eq!(values.remove(&name(KEYS - 2)), Some(json!(-1)));
        assert!(values.len() == KEYS - 1 && values.values().all(|value| *value == count));
    };

    let mut slow = Command::new(BINARY);
    slow.args(each).args(["--parallel", "8"]).current_dir(place.path("")).stderr(Stdio::null());
    let mut slow = slow.spawn().unwrap();
    // Into the third page, however slowly it gets there.
    for visits in (100..=2100).step_by(100) {
        let is_past = async || worker.get("visits").await.filter(|it| it.as_u64() > Some(visits));
        eventually("more visits", is_past).await;
    }
    slow.kill().and_then(|()| slow.wait()).unwrap();
    let resumed = run(&[]);
    assert!(resumed.code == Some(3) && resumed.stderr.contains("resumes at \"k:0"), "{resumed:?}");
    assert!(resumed.stderr.contains("11999 committed, 1 aborted"), "{resumed:?}");
    let abort: Value = serde_json::from_str(&resumed.stdout).unwrap();
    assert_eq!((&abort["key"], &abort["code"]), (&json!(name(KEYS - 2)), &json!("negative")));
    assert_all(1);

    // That job is over. One with a name can be repeated, even with no checkpoint.
    for dir in ["one", "one", "another"] {
        assert_eq!(run(&["--id", "twice", "--args", r#"{"by": 2}"#, "--dir", dir]).code, Some(3));
    }
    assert_all(3);
    assert_eq!(worker.get("l").await, Some(json!(0)));
    run(&["--id", "twice"]).fails_saying("use a new id");
    run(&["--id", r#""twice""#]).fails_saying("leave its quotes out");
    run(&["--args", "[]"]).fails_saying("not an object");
    let absent = ["each", "k:", "--run", "absent", "--url", &worker.url];
    leaseflow(&place.path(""), &absent).fails_saying("no workflow named");
}

async fn interrupt_a_job(test: &TestCluster, worker: &Api) -> Proxy {
    interrupt(test, worker, &EACH).await
}

/// Gives a cluster 2,500 keys, backs them up, and kills a job at its last key.
async fn interrupt(test: &TestCluster, worker: &Api, each: &[&str]) -> Proxy {
    let place = &test.place;
    let module = place.write("visit.ts", &format!("export * from {WORKFLOWS:?};{VISIT}"));
    worker.command(&["deploy", &module]).succeeds();
    import(worker, &lines((0..2500).map(|n| (format!("k:{n:04}"), json!(0)))));
    worker.spawn(&place.path(""), &["backup", "monday"]).finished().await.succeeds();
    let proxy = Proxy::holding(worker, Way::Up, r#"{"key":"k:2499"}"#).await;
    let job = proxy.api.spawn(&place.path(""), each);
    proxy.wait_until_holding().await;
    job.end_by(Signal::KILL).await;
    proxy.release().await;
    proxy
}

#[tokio::test]
async fn each_skips_no_key_of_a_cluster_that_was_restored_at_the_same_address() {
    let test = TestCluster::start().await;
    let (worker, lost, _ports) = small_cluster(&test).await;
    let proxy = interrupt_a_job(&test, &worker).await;
    let spec = lost.spec.clone();
    drop(lost);
    std::fs::remove_dir_all(&spec.dir).unwrap();
    let _restored = Cluster::up(&spec).await.unwrap().down_on_drop();
    for command in [&["restore", "monday"][..], &EACH] {
        proxy.api.spawn(&test.place.path(""), command).finished().await.succeeds();
    }
    assert_eq!(exported(&worker, "k:").values().filter(|visits| **visits == 1).count(), 2500);
}

#[tokio::test]
async fn each_does_no_key_twice_after_it_has_run_on_another_cluster() {
    let test = TestCluster::start().await;
    let proxy = interrupt_a_job(&test, test.worker(0)).await;
    let (staging, _cluster, _ports) = small_cluster(&test).await;
    for cluster in [&staging, &proxy.api] {
        cluster.spawn(&test.place.path(""), &EACH).finished().await.succeeds();
    }
    assert_eq!(test.worker(0).get("visits").await, Some(json!(2500)));
}

#[tokio::test]
async fn each_does_no_key_twice_after_it_has_run_on_a_clone_of_the_disks() {
    let test = TestCluster::start().await;
    let (worker, cluster, _ports) = small_cluster(&test).await;
    let proxy = interrupt_a_job(&test, &worker).await;
    // One folder runs in turn as the clone, at the worker's own address, and as the original.
    let (spec, original) = (&cluster.spec, test.place.path("original"));
    cluster.down().unwrap();
    assert!(Command::new("cp").arg("-a").args([&spec.dir, &original]).status().unwrap().success());
    let clone = Cluster::up(spec).await.unwrap().down_on_drop();
    worker.spawn(&test.place.path(""), &EACH).finished().await.succeeds();
    drop(clone);
    std::fs::remove_dir_all(&spec.dir).unwrap();
    std::fs::rename(original, &spec.dir).unwrap();
    let _original = Cluster::up(spec).await.unwrap().down_on_drop();
    proxy.api.spawn(&test.place.path(""), &EACH).finished().await.succeeds();
    assert_eq!(worker.get("visits").await, Some(json!(2500)));
}

#[tokio::test]
async fn each_begins_a_new_job_wherever_the_data_says_that_the_last_has_ended() {
    let test = TestCluster::start().await;
    let (worker, folder) = (test.worker(0), test.place.path(""));
    let _lost = interrupt_a_job(&test, worker).await;
    // It is left open at the proxy's address, and ends on a restored cluster.
    let (restored, cluster, _ports) = small_cluster(&test).await;
    for command in [&["restore", "monday"][..], &EACH, &["backup", "tuesday"]] {
        restored.spawn(&folder, command).finished().await.succeeds();
    }
    let spec = cluster.spec.clone();
    drop(cluster);
    std::fs::remove_dir_all(&spec.dir).unwrap();
    let _upgraded = Cluster::up(&spec).await.unwrap().down_on_drop();
    for command in [&["restore", "tuesday"][..], &EACH] {
        restored.spawn(&folder, command).finished().await.succeeds();
    }
    assert_eq!(restored.get("visits").await, Some(json!(5000)));
}

#[tokio::test]
async fn each_does_the_new_keys_of_a_named_job_that_was_finished_from_another_folder() {
    let (test, each) = (TestCluster::start().await, [&EACH[..], &["--id", "bonus"]].concat());
    let (worker, folder) = (test.worker(0), test.place.path(""));
    interrupt(&test, worker, &each).await;
    worker.spawn(&folder, &[&each[..], &["--dir", "other"]].concat()).finished().await.succeeds();
    worker.put("k:0000-new", json!(0)).await;
    worker.spawn(&folder, &each).finished().await.succeeds();
    assert_eq!(worker.get("k:0000-new").await, Some(json!(1)));
    assert_eq!(worker.get("visits").await, Some(json!(2501)));
}

/// Or one that is stopped more often than a listing takes would never end.
#[tokio::test]
async fn each_does_not_go_back_over_a_named_job_that_nobody_has_finished() {
    let (test, each) = (TestCluster::start().await, [&EACH[..], &["--id", "bonus"]].concat());
    let (worker, folder) = (test.worker(0), test.place.path(""));
    let module = test.place.write("visit.ts", &format!("export * from {WORKFLOWS:?};{VISIT}"));
    worker.command(&["deploy", &module]).succeeds();
    import(worker, &lines((0..2500).map(|n| (format!("k:{n:04}"), json!(0)))));
    let proxy = Proxy::holding(worker, Way::Up, r#"{"key":"k:1700"}"#).await;
    let job = proxy.api.spawn(&folder, &each);
    proxy.wait_until_holding().await;
    job.end_by(Signal::KILL).await;
    // A bookmark holds only if its own key is done, which a busy worker may have turned away.
    worker.run_as("bonus:k:1000", "visit", r#"{"key":"k:1000"}"#).await.result();
    worker.run("remove", json!({"key": "k:0000"})).await.result();
    let resumed = worker.spawn(&folder, &each).finished().await;
    assert!(resumed.stderr.contains("is done: 2500 committed"), "{resumed:?}");
}

const BONUS: [&str; 6] = ["each", "k:", "--run", "visit", "--id", "bonus"];

async fn cluster_with_four_pages() -> TestCluster {
    let test = TestCluster::start().await;
    let module = test.place.write("visit.ts", &format!("export * from {WORKFLOWS:?};{VISIT}"));
    test.worker(0).command(&["deploy", &module]).succeeds();
    import(test.worker(0), &lines((0..3500).map(|n| (format!("k:{n:04}"), json!(0)))));
    test
}

/// `trigger` never arrives.
async fn kill_bonus_at(test: &TestCluster, trigger: &str) {
    let proxy = Proxy::holding(test.worker(0), Way::Up, trigger).await;
    let job = proxy.api.spawn(&test.place.path(""), &BONUS);
    proxy.wait_until_holding().await;
    job.end_by(Signal::KILL).await;
}

/// Whether it would be killed at the second page again, which it has long been past.
async fn does_bonus_go_back(test: &TestCluster) -> bool {
    let proxy = Proxy::holding(test.worker(0), Way::Up, "start=k%3A1000").await;
    tokio::select! {
        () = proxy.wait_until_holding() => true,
        ended = proxy.api.spawn(&test.place.path(""), &BONUS).finished() => {
            ended.succeeds();
            false
        }
    }
}

#[tokio::test]
async fn each_ends_a_named_job_without_going_back_though_it_was_killed_as_it_replayed() {
    let test = cluster_with_four_pages().await;
    kill_bonus_at(&test, r#"{"key":"k:3001"}"#).await;
    test.worker(0).run_as("bonus:k:3000", "visit", r#"{"key":"k:3000"}"#).await.result();
    // It starts from its first key, as it also does after a reboot of the store.
    std::fs::remove_dir_all(test.place.path(".leaseflow/each")).unwrap();
    kill_bonus_at(&test, r#"{"key":"k:2500"}"#).await;
    assert!(!does_bonus_go_back(&test).await);
    assert_eq!(test.worker(0).get("visits").await, Some(json!(3500)));
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn each_ends_a_repeated_job_though_no_run_lasts_as_long_as_a_listing() {
    let test = cluster_with_four_pages().await;
    test.worker(0).spawn(&test.place.path(""), &BONUS).finished().await.succeeds();
    kill_bonus_at(&test, r#"{"key":"k:3499"}"#).await;
    kill_bonus_at(&test, "start=k%3A2000").await;
    assert!(!does_bonus_go_back(&test).await, "known issue: the listing begins again");
}

#[tokio::test]
async fn each_may_end_a_job_through_another_worker() {
    let test = TestCluster::start().await;
    let proxy = interrupt_a_job(&test, test.worker(0)).await;
    for (worker, visits) in [(test.worker(1), 2500), (&proxy.api, 5000)] {
        worker.spawn(&test.place.path(""), &EACH).finished().await.succeeds();
        assert_eq!(test.worker(0).get("visits").await, Some(json!(visits)));
    }
    assert_eq!(std::fs::read_dir(test.place.path(".leaseflow/each")).unwrap().count(), 0);
}

#[tokio::test]
async fn keys_from_a_start_reflects_every_acknowledged_write() {
    let test = TestCluster::start().await;
    for round in 0..20 {
        test.worker(0).put("key", json!(round)).await;
        let listed = test.worker(1).command(&["keys", "--start=k", "--values"]).succeeds();
        assert_eq!([listed], lines([("key".to_owned(), json!(round))])[..]);
    }
}
