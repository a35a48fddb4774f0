//! Workers read an archive's parts for a restore, and may die, be late, or fail to reach it.

use std::fs;
use std::time::Duration;

use leaseflow_client::{Client, unix_ms};
use leaseflow_cluster::{Cluster, Guard, Spec};
use leaseflow_harness::Ports;
use leaseflow_protocol::load_parts::{Origin, PartName, PartOrder, PartTask};
use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;

use super::lab::Lab;
use super::{Replica, deploy_layers};
use crate::backup::beside;
use crate::harness::{Api, BINARY, Running, eventually};
use crate::proxy::{Proxy, Way};

const ANY_LOAD: &str = r#""task":{"load""#;
const LOAD_OF_A_CUT: &str = r#"]]},"weight":1,"task":{"load""#;
const FALLS_BACK: &str = "so this machine does";

/// It has an event and these keys in its base, and a payment in its log.
async fn stopped_archive(keys: usize) -> Lab {
    let lab = Lab::new().await;
    deploy_layers(&lab.api, &lab.place).await;
    let line =
        |key| format!("{}\n", json!({"key": format!("key:{key}"), "value": "x".repeat(200)}));
    let file = lab.place.write("keys.jsonl", &String::from_iter((0..keys).map(line)));
    beside(&lab.api, &["import", &file]).await.succeeds();
    lab.api.run("later", json!({"atMs": unix_ms() + 3_600_000})).await.result();
    lab.archive(&["start", &lab.url]).await.succeeds();
    lab.api.put("wallet", json!(100)).await;
    lab.pay().await;
    lab.archive(&["stop"]).await.succeeds();
    lab
}

async fn new_cluster(lab: &Lab, name: &str, workers: usize) -> (Vec<Api>, Guard, Ports) {
    let ports = Ports::reserve(Spec::port_count(workers, 1)).unwrap();
    let spec = Spec::new(BINARY, lab.place.path(name), workers, 1, ports.base());
    let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
    (cluster.worker_urls().into_iter().map(Api::new).collect(), cluster, ports)
}

async fn assert_has_all(new: &Api, lab: &Lab) {
    assert!(Replica::exported(new, &[]).await == Replica::exported(&lab.api, &[]).await);
    let receive = new.request(Method::POST, "/v1/topics/mail/receive").body(r#"{"waitMs":100}"#);
    let received = async || new.settle(receive.try_clone()?).await.body["events"].get(0).cloned();
    assert_eq!(eventually("the event", received).await["value"], 7);
}

/// A restore whose first order that has `trigger` is held up on its way to `worker`.
async fn held_restore(lab: &Lab, worker: &Api, trigger: &str) -> (Proxy, Running) {
    let proxy = Proxy::holding(worker, Way::Up, trigger).await;
    let arguments = ["restore", &lab.url, "--timeout-ms=300000"];
    let restore = proxy.api.spawn(&lab.place.path(""), &arguments);
    proxy.wait_until_holding().await;
    (proxy, restore)
}

#[tokio::test]
async fn a_restore_outlasts_a_worker_that_is_killed_amid_its_parts() {
    let lab = stopped_archive(40_000).await;
    let (workers, cluster, _ports) = new_cluster(&lab, "new", 2).await;
    let proxy = Proxy::holding(&workers[0], Way::Up, ANY_LOAD).await;
    let both = Api::new(format!("{},{}", proxy.api.url, workers[1].url));
    let restore = both.spawn(&lab.place.path(""), &["restore", &lab.url, "--timeout-ms=300000"]);
    proxy.wait_until_holding().await;
    proxy.let_go();
    // So that it dies at another step of a part in each run.
    tokio::time::sleep(Duration::from_millis(unix_ms() % 30)).await;
    cluster.node("worker-0").unwrap().kill().unwrap();
    restore.finished().await.succeeds();
    assert_has_all(&workers[1], &lab).await;
}

#[tokio::test]
async fn a_restore_goes_on_with_its_events_and_a_late_part_changes_nothing() {
    let lab = stopped_archive(100).await;
    let (workers, _cluster, _ports) = new_cluster(&lab, "new", 1).await;
    let (new, client) = (&workers[0], Client::connect([&workers[0].url]).await.unwrap());
    let (proxy, restore) = held_restore(&lab, new, LOAD_OF_A_CUT).await;
    let has_advanced = async || client.view().await.ok()?.load.filter(|load| load.parts > 0);
    eventually("some parts to be noted", has_advanced).await;
    restore.end_by(Signal::KILL).await;

    beside(new, &["restore", &lab.url]).await.succeeds();
    assert_has_all(new, &lab).await;
    new.run("remove", json!({"key": "wallet"})).await.result();
    proxy.release().await;
    assert_eq!(new.get("wallet").await, None);
}

#[tokio::test]
async fn no_part_is_loaded_once_the_restore_is_abandoned() {
    let lab = stopped_archive(100).await;
    let (workers, _cluster, _ports) = new_cluster(&lab, "new", 1).await;
    let (proxy, restore) = held_restore(&lab, &workers[0], ANY_LOAD).await;
    beside(&workers[0], &["restore", "--abandon"]).await.succeeds();
    proxy.let_go();
    restore.finished().await.fails_saying("abandoned");
    assert_eq!(Replica::exported(&workers[0], &[]).await, Replica::default());
}

#[tokio::test]
async fn the_command_reads_what_workers_cannot_and_a_worker_refuses_another_copy() {
    let lab = stopped_archive(100).await;
    let (workers, _cluster, _ports) = new_cluster(&lab, "new", 1).await;
    let archive = leaseflow_archive::Archive::open(&lab.url).await.unwrap();
    let moment = archive.moment(None).await.unwrap();
    let client = Client::connect([&workers[0].url]).await.unwrap();
    let check_as_of = async |unix_ms| {
        let (url, owner, end) = (lab.url.clone(), archive.owner().into(), (moment.tick, unix_ms));
        let origin =
            Origin { url, owner, timeline: moment.timeline, after: moment.base.after, end };
        let part = PartName::Page(moment.base.pages[0]);
        client.order_part(&PartOrder { origin, part, weight: 1, task: PartTask::Check }).await
    };
    assert!(check_as_of(moment.cut.cut.unix_ms).await.unwrap().stored_bytes > 0);
    let refusal = check_as_of(moment.cut.cut.unix_ms + 1).await.unwrap_err().to_string();
    assert!(refusal.contains("another copy"), "{refusal}");

    // Each process finds another folder there.
    let own = lab.place.path("own");
    fs::create_dir(&own).unwrap();
    fs::rename(lab.place.path("archive"), own.join("archive")).unwrap();
    let restore = workers[0].spawn(&own, &["restore", "file:///proc/self/cwd/archive"]);
    let restored = restore.finished().await;
    assert!(restored.stderr.contains(FALLS_BACK), "{restored:?}");
    restored.succeeds();
    assert_has_all(&workers[0], &lab).await;
}
