//! `restore` of an archive, from a folder and from S3, and into both kinds of store.

use std::cell::{Cell, RefCell};
use std::fs;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use leaseflow_archive::{Archive, Moment};
use leaseflow_client::unix_ms;
use leaseflow_cluster::{Cluster, Guard, Spec};
use leaseflow_harness::Ports;
use leaseflow_protocol::time::calendar_time;
use reqwest::Method;
use serde_json::json;

use super::buckets::{Minio, run_with_s3};
use super::{Replica, await_a_cut, deploy_layers, url_in};
use crate::backup::{audit, beside, payment, small_cluster};
use crate::harness::{Api, BINARY, Place, TestCluster, eventually};

pub(super) fn rfc_3339(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(calendar_time(unix_ms)).to_string()
}

async fn on_postgres(place: &Place, name: &str) -> (Api, Guard, Ports) {
    let ports = Ports::reserve(Spec::port_count(1, 2)).unwrap();
    let spec = Spec::new(BINARY, place.path(name), 1, 2, ports.base()).on_postgres(Some(2));
    let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
    (Api::new(cluster.worker_urls().remove(0)), cluster, ports)
}

#[tokio::test]
async fn a_cluster_that_is_killed_whole_is_restored_to_a_chosen_second() {
    let test = TestCluster::start().await;
    let (api, url) = (test.worker(0), url_in(&test.place));
    deploy_layers(api, &test.place).await;
    let (sent, is_over, payments) = (Cell::new(0), Cell::new(false), RefCell::new(Vec::new()));
    let pay = async |client: usize| {
        while !is_over.get() {
            let (number, sent_ms) = (sent.replace(sent.get() + 1), unix_ms());
            test.worker(client)
                .run_as(&format!("pay-{number}"), "increment", &payment(number))
                .await
                .result();
            payments.borrow_mut().push((number, sent_ms, unix_ms()));
        }
    };
    let operate = async {
        eventually("some load", async || (sent.get() > 200).then_some(())).await;
        beside(api, &["archive", "start", &url]).await.succeeds();
        api.run("later", json!({"atMs": unix_ms() + 2500})).await.result();
        tokio::time::sleep(Duration::from_millis(1500)).await;
        let chosen_ms = unix_ms();
        tokio::time::sleep(Duration::from_millis(1500)).await;
        await_a_cut(api).await;
        is_over.set(true);
        chosen_ms
    };
    let (chosen_ms, _) = tokio::join!(operate, join_all((0..4).map(pay)));
    test.cluster.nodes().iter().for_each(|node| node.kill().unwrap());

    let (new, _cluster, _ports) = small_cluster(&test).await;
    new.command(&["restore", &url, "--to", "2001-01-01T00:00:00+02:00"])
        .fails_saying("nothing before");
    new.command(&["restore", &url, "--to", &rfc_3339(chosen_ms)]).succeeds();
    eventually("the timer", async || new.get("fired").await).await;
    let mut restored = Replica::exported(&new, &[]).await;
    assert_eq!(restored.0.remove(&("fired".into(), "null".into())), Some(json!(1)));
    let mut paid = audit(&restored.as_export());
    paid.sort_unstable();
    for &(number, sent_ms, answered_ms) in payments.borrow().iter() {
        let is_paid = paid.binary_search(&number).is_ok();
        assert!(
            if is_paid { sent_ms < chosen_ms + 500 } else { answered_ms > chosen_ms - 1000 },
            "{number}"
        );
    }
    for number in [0, *paid.last().unwrap()] {
        assert!(new.run_as(&format!("pay-{number}"), "increment", &payment(number)).await.replayed);
    }
    let receive = new.request(Method::POST, "/v1/topics/mail/receive").body(r#"{"waitMs":100}"#);
    let received = async || new.settle(receive.try_clone()?).await.body["events"].get(0).cloned();
    assert_eq!(eventually("the event", received).await["value"], 7);
}

/// One object of each kind that a restore needs, and then every cut from the last commit's on.
async fn needed_of(url: &str) -> [Vec<String>; 2] {
    let archive = Archive::open(url).await.unwrap();
    let Moment { timeline, base, tick: last, cut } = archive.moment(None).await.unwrap();
    let cuts: Vec<_> = archive.cuts(timeline, base.good_from, last).try_collect().await.unwrap();
    let mut segments = cuts.iter().filter_map(|(at, it)| Some((at.0, it.cut.tenures.first()?.0)));
    let (tick, tenure) = segments.next_back().unwrap();
    let cut_at = |tick| format!("cuts/{}/{tick}", tick / 1000);
    let each = vec![
        format!("log/{}/{tick}-{tenure}", tick / 1000),
        cut_at(base.after.0 + 1),
        format!("pages/{}/{}", base.after, base.pages[0]),
        format!("code/{}", cut.cut.deployment.0),
        format!("tokens/{}", cut.tokens_revision),
    ];
    let path = |name| format!("archive/timelines/{timeline}/{name}");
    [each, (tick..=last.0).map(cut_at).collect()].map(|it| it.into_iter().map(path).collect())
}

#[tokio::test]
async fn postgres_is_restored_with_every_layer_and_a_damaged_archive_changes_nothing() {
    let place = Place::new().await;
    let ((old, _old, _), (new, _new, _)) =
        &tokio::join!(on_postgres(&place, "old"), on_postgres(&place, "new"));
    let url = url_in(&place);
    deploy_layers(old, &place).await;
    for n in 0..120 {
        if n == 60 {
            beside(old, &["archive", "start", &url]).await.succeeds();
        }
        old.run("mix", json!({ "n": n })).await.result();
    }
    await_a_cut(old).await;
    beside(old, &["archive", "stop"]).await.succeeds();

    let [each, last_cuts] = needed_of(&url).await;
    for path in each.iter().map(|name| place.path(name)) {
        let whole = fs::read(&path).unwrap();
        fs::write(&path, [&whole[..9], &[!whole[9]], &whole[10..]].concat()).unwrap();
        new.command(&["restore", &url]).fails_saying(&format!("{} is damaged", path.display()));
        fs::remove_file(&path).unwrap();
        new.command(&["restore", "--check", &url])
            .fails_saying(&format!("{} is missing", path.display()));
        fs::write(&path, whole).unwrap();
    }
    let moves = Vec::from_iter(last_cuts[1..].iter().map(|it| place.path(it)));
    moves.iter().for_each(|path| fs::rename(path, path.with_extension("lost")).unwrap());
    new.command(&["restore", &url]).fails_saying("is missing");
    moves.iter().for_each(|path| fs::rename(path.with_extension("lost"), path).unwrap());
    assert_eq!(new.get("fees").await, None);
    old.command(&["restore", &url]).fails_saying("has data");
    new.command(&["restore", &url]).succeeds();
    for api in [old, new] {
        api.run("mix", json!({"n": 120})).await.result();
    }
    new.command(&["restore", &url]).succeeds();
    assert_eq!(Replica::exported(new, &[]).await, Replica::exported(old, &[]).await);
}

#[tokio::test]
async fn an_archive_in_s3_feeds_changes_and_is_restored() {
    let place = Place::new().await;
    let server = Minio::start(&place).await;
    let run = async |arguments: &[&str]| run_with_s3(&server.address, &place, arguments).await;
    run(&[
        "cluster",
        "up",
        "--dir=old",
        "--workers=2",
        "--stores=1",
        "--base-port",
        &place.base_port.to_string(),
    ])
    .await;
    let cluster = Cluster::open(&place.path("old")).unwrap().down_on_drop();
    let old = Api::new(cluster.worker_urls().remove(0));
    deploy_layers(&old, &place).await;
    old.put("before", json!(1)).await;
    old.command(&["archive", "start", "s3://bucket/of/ours"]).succeeds();
    old.put("after", json!(2)).await;
    assert!(old.command(&["changes"]).succeeds().contains(r#"[{"key":"after","value":2}]"#));

    let new_ports = Ports::reserve(Spec::port_count(1, 1)).unwrap();
    let new = Cluster::up(&Spec::new(BINARY, place.path("new"), 1, 1, new_ports.base()))
        .await
        .unwrap()
        .down_on_drop();
    let new = Api::new(new.worker_urls().remove(0));
    run(&["restore", "s3://bucket/of/ours", "--url", &new.url]).await;
    assert_eq!(Replica::exported(&new, &[]).await, Replica::exported(&old, &[]).await);
}
