//! `standby`, in a planned switch and an unplanned one, while its own nodes fail.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use leaseflow_client::{Client, unix_ms};
use leaseflow_cluster::{Cluster, Guard, Spec};
use leaseflow_harness::Ports;
use leaseflow_protocol::standby::{Consent, Stage, StandbyStatus};
use reqwest::Method;
use serde_json::json;

use super::{Replica, await_a_cut, deploy_layers, lines_of, url_in};
use crate::backup::{audit, beside, payment};
use crate::harness::{Api, BINARY, PATIENCE, Place, Reply, eventually};

pub(super) struct Site {
    /// That of the last worker, which no test harms.
    pub(super) api: Api,
    client: Client,
    cluster: Guard,
    _ports: Ports,
}

impl Site {
    pub(super) async fn up(place: &Place, name: &str, workers: usize, stores: usize) -> Self {
        let ports = Ports::reserve(Spec::port_count(workers, stores)).unwrap();
        let spec = Spec::new(BINARY, place.path(name), workers, stores, ports.base());
        let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
        let api = Api::new(cluster.worker_urls().pop().unwrap());
        let client = Client::connect([&api.url]).await.unwrap().with_timeout(PATIENCE);
        Self { api, client, cluster, _ports: ports }
    }

    async fn until(&self, condition: impl Fn(&StandbyStatus) -> bool) -> StandbyStatus {
        eventually("the standby", async || self.client.standby().await.ok().filter(&condition))
            .await
    }

    pub(super) async fn catch_up(&self) {
        let now_ms = Some(unix_ms());
        self.until(|status| status.latest_ms > now_ms).await;
    }

    async fn refusal(&self) -> String {
        let reply = Reply::to(self.api.request(Method::GET, "/v1/keys/debit/1")).await;
        reply.message(503, "refused", "unavailable").to_owned()
    }

    /// Pays while `operate` runs, and gives the payments that were acknowledged, and when.
    async fn pay_during(&self, operate: impl Future<Output = ()>) -> Vec<(usize, u64)> {
        let client = Client::connect(self.cluster.worker_urls()).await.unwrap();
        let (sent, paid) = (Cell::new(0), RefCell::new(Vec::new()));
        let pay = async |client: Client| loop {
            let number = sent.replace(sent.get() + 1);
            let (id, arguments) = (format!("pay-{number}"), payment(number));
            if client.run_with_id("increment", &*arguments, &*id).await.is_ok() {
                paid.borrow_mut().push((number, unix_ms()));
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        };
        tokio::select! {
            () = operate => {}
            _ = join_all((0..4).map(|turn| pay(client.shifted(turn)))) => {}
        }
        paid.into_inner()
    }
}

#[tokio::test]
async fn a_planned_switch_loses_nothing_though_the_standbys_nodes_die_and_wake_late() {
    let place = Place::new().await;
    let (old, new) = tokio::join!(Site::up(&place, "old", 2, 1), Site::up(&place, "new", 3, 3));
    let (url, node) = (url_in(&place), |name| new.cluster.node(name).unwrap());
    deploy_layers(&old.api, &place).await;
    let switch = async {
        beside(&old.api, &["archive", "start", &url]).await.succeeds();
        beside(&old.api, &["standby", "follow", &url]).await.fails_saying("has data");
        beside(&old.api, &["standby", "promote"]).await.fails_saying("is no standby");
        beside(&new.api, &["standby", "follow", &url]).await.succeeds();
        for n in 0..30 {
            old.api.run("mix", json!({ "n": n })).await.result();
        }
        new.catch_up().await;
        assert!(new.refusal().await.contains("is a standby"));
        beside(&new.api, &["restore", "--abandon"]).await.fails_saying("is a standby");
        node("store-0").kill().unwrap();
        node("worker-0").kill().unwrap();
        new.client.promote().await.unwrap();
        node("worker-1").pause().unwrap();
        new.until(|status| status.stage == Stage::Promoted).await;
    };
    let acknowledged = old.pay_during(switch).await;
    assert!(beside(&new.api, &["standby", "promote"]).await.succeeds().contains("none was lost"));
    assert!(old.refusal().await.contains("standby was promoted"));

    let mut expected = Replica::default();
    let last = acknowledged.last().unwrap().0;
    assert!(new.api.run_as(&format!("pay-{last}"), "increment", &payment(last)).await.replayed);
    lines_of(&old.api, &["changes"]).await.iter().for_each(|line| expected.apply(line));
    node("worker-1").resume().unwrap();
    let mut books = Replica::exported(&new.api, &[]).await;
    assert!(expected.0.iter().all(|(place, value)| books.0.get(place) == Some(value)));
    books.0.retain(|place, _| place.0.contains('/') || !expected.0.contains_key(place));
    let paid = audit(&books.as_export());
    assert!(acknowledged.iter().all(|(number, _)| paid.contains(number)));
}

#[tokio::test]
async fn a_standby_takes_a_trials_commits_and_not_its_code() {
    let place = Place::new().await;
    let (old, new) = tokio::join!(Site::up(&place, "old", 1, 1), Site::up(&place, "new", 1, 1));
    for (version, flags) in [(1, &[][..]), (2, &["--trial=100"])] {
        let source = format!(
            "import {{ workflow }} from 'leaseflow';
             export const mark = workflow({{ run: (tx, key) => tx.put(key, {version}) }});"
        );
        let file = place.write("marks.ts", &source);
        beside(&old.api, &[&["deploy", &file], flags].concat()).await.succeeds();
    }
    let url = url_in(&place);
    beside(&old.api, &["archive", "start", &url]).await.succeeds();
    beside(&new.api, &["standby", "follow", &url]).await.succeeds();
    new.catch_up().await;
    old.api.run("mark", json!("before")).await.result();
    beside(&new.api, &["standby", "promote"]).await.succeeds();
    new.api.run("mark", json!("after")).await.result();
    assert_eq!(
        [new.api.get("before").await, new.api.get("after").await],
        [2, 1].map(|it| Some(json!(it)))
    );
    let lines = lines_of(&old.api, &["changes"]).await;
    assert!(lines.iter().any(|line| line["workflow"] == "mark" && line["deployment"] == 2));
}

#[tokio::test]
async fn one_standby_takes_the_place_of_a_primary_that_is_killed_whole_with_all_that_was_archived()
{
    let place = Place::new().await;
    let sites = join_all(["old", "new", "rival"].map(|name| Site::up(&place, name, 1, 1))).await;
    let ([old, new, rival], url) = (sites.first_chunk().unwrap(), url_in(&place));
    deploy_layers(&old.api, &place).await;
    let archived_ms = Cell::new(0);
    let disaster = async {
        beside(&old.api, &["archive", "start", &url]).await.succeeds();
        join_all([new, rival].map(async |it| it.client.follow(&url).await.unwrap())).await;
        old.api.run("later", json!({"atMs": unix_ms() + 4000})).await.result();
        archived_ms.set(unix_ms() - 500);
        await_a_cut(&old.api).await;
        old.cluster.nodes().iter().for_each(|node| node.kill().unwrap());
    };
    let acknowledged = old.pay_during(disaster).await;
    join_all([new, rival].map(|it| it.until(|status| status.stage == Stage::Following))).await;
    beside(&new.api, &["standby", "promote"]).await.fails_saying("--accept-data-loss");
    let promote = ["standby", "promote", "--accept-data-loss", "--primary-is-stopped"];
    assert!(beside(&new.api, &promote).await.succeeds().contains("are lost"));
    beside(&rival.api, &["standby", "promote"]).await.fails_saying("another standby");

    eventually("the timer", async || new.api.get("fired").await).await;
    let mut books = Replica::exported(&new.api, &[]).await;
    assert_eq!(books.0.remove(&("fired".into(), "null".into())), Some(json!(1)));
    let paid = audit(&books.as_export());
    assert!(acknowledged.iter().all(|(it, at_ms)| *at_ms > archived_ms.get() || paid.contains(it)));
    let receive =
        new.api.request(Method::POST, "/v1/topics/mail/receive").body(r#"{"waitMs":100}"#);
    let received =
        async || new.api.settle(receive.try_clone()?).await.body["events"].get(0).cloned();
    assert_eq!(eventually("the event", received).await["value"], 7);
}

#[tokio::test]
async fn a_primary_that_is_paused_until_its_lease_is_waited_out_wakes_to_take_no_payment() {
    let place = Place::new().await;
    let (old, new) = tokio::join!(Site::up(&place, "old", 1, 1), Site::up(&place, "new", 1, 1));
    deploy_layers(&old.api, &place).await;
    beside(&old.api, &["archive", "start", &url_in(&place)]).await.succeeds();
    beside(&new.api, &["standby", "follow", &url_in(&place)]).await.succeeds();
    new.until(|status| status.is_guarded && status.stage == Stage::Following).await;
    let (archive, beyond) = (place.path("archive"), place.path("beyond"));
    std::fs::rename(&archive, &beyond).unwrap();
    eventually("the check to fail", async || {
        let report = beside(&old.api, &["status", "--json"]).await.succeeds();
        report.find("has not read the archive for")
    })
    .await;
    let worker = old.cluster.node("worker-0").unwrap();
    worker.pause().unwrap();
    // A write that was under way may have made the folder again.
    std::fs::remove_dir_all(&archive).ok();
    std::fs::rename(&beyond, &archive).unwrap();
    let promote = beside(&new.api, &["standby", "promote", "--accept-data-loss"]).await;
    assert!(promote.succeeds().contains("are lost"));
    std::fs::rename(&archive, &beyond).unwrap();
    worker.resume().unwrap();
    assert!(old.refusal().await.contains("--abandon-standby"));
}

#[tokio::test]
async fn a_standby_crosses_gaps_and_drops_what_was_deleted_within_them() {
    let place = Place::new().await;
    let (old, new) = tokio::join!(Site::up(&place, "old", 1, 1), Site::up(&place, "new", 2, 1));
    let url = url_in(&place);
    deploy_layers(&old.api, &place).await;
    beside(&old.api, &["archive", "start", &url]).await.succeeds();
    new.client.follow(&url).await.unwrap();
    let mix = async |numbers: std::ops::Range<u32>| {
        for n in numbers {
            old.api
                .run_as(&format!("mix-{n}"), "mix", &json!({ "n": n }).to_string())
                .await
                .result();
        }
    };
    old.api.run("later", json!({"atMs": unix_ms() + 3000})).await.result();
    for first in [0, 30] {
        mix(first..first + 15).await;
        new.catch_up().await;
        old.client.stop_archive().await.unwrap();
        mix(first + 15..first + 30).await;
        eventually("the timer", async || old.api.get("fired").await).await;
        beside(&old.api, &["archive", "start", &url]).await.succeeds();
    }
    let expected = Replica::exported(&old.api, &[]).await;
    assert!(beside(&new.api, &["standby", "promote"]).await.succeeds().contains("none was lost"));
    assert!(new.api.run_as("mix-50", "mix", r#"{"n":50}"#).await.replayed);
    assert_eq!(Replica::exported(&new.api, &[]).await, expected);
    eventually("the old primary to say so", async || {
        let response = old.api.request(Method::GET, "/readyz").send().await.ok()?;
        response.text().await.ok()?.find("standby was promoted")
    })
    .await;
    let report = beside(&old.api, &["status", "--json"]).await.succeeds();
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert!(report["problems"].to_string().contains("standby was promoted"), "{report}");
}

#[tokio::test]
async fn the_command_ends_at_a_standby_that_has_lost_to_another() {
    let place = Place::new().await;
    let (old, new) = tokio::join!(Site::up(&place, "old", 1, 1), Site::up(&place, "new", 1, 1));
    beside(&old.api, &["archive", "start", &url_in(&place)]).await.succeeds();
    new.client.follow(&url_in(&place)).await.unwrap();
    new.catch_up().await;
    // So that its own claim waits, until the rival's is there.
    let worker = old.cluster.node("worker-0").unwrap();
    worker.pause().unwrap();
    new.client.promote_with(Consent::PrimaryIsStopped).await.unwrap();
    place.write("archive/promoted", "a rival");
    worker.resume().unwrap();
    let promote = beside(&new.api, &["standby", "promote", "--timeout-ms=10000"]);
    tokio::time::timeout(PATIENCE, promote).await.unwrap().fails_saying("another standby");
}

#[tokio::test]
async fn a_clean_down_and_up_makes_no_gap() {
    let place = Place::new().await;
    let site = Site::up(&place, "old", 2, 1).await;
    beside(&site.api, &["archive", "start", &url_in(&place)]).await.succeeds();
    site.cluster.down().unwrap();
    Cluster::up(&site.cluster.spec).await.unwrap();
    await_a_cut(&site.api).await;
    assert_eq!(super::status(&site.api).await["gaps"], json!([]));
}
