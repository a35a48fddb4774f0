//! `changes`, `export --cursor-file`, gaps, and what is no longer kept.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;

use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use super::{Replica, await_a_cut, deploy_layers, lines_of, parsed, status, url_in};
use crate::backup::{audit, beside, payment, small_cluster};
use crate::harness::{TestCluster, eventually};

fn transactions(lines: &[Value]) -> Vec<&Value> {
    lines.iter().filter(|line| line.get("changes").is_some()).collect()
}

#[tokio::test]
async fn the_feed_has_each_commit_once_and_balances_at_every_cut_though_workers_die() {
    let test = TestCluster::start().await;
    let (api, cursor_file) = (test.worker(0), test.place.path("cursor").display().to_string());
    beside(api, &["changes"]).await.fails_saying("the archive is off");
    beside(api, &["archive", "start", &url_in(&test.place)]).await.succeeds();
    // The oldest writes the cuts, and takes its share of the payments.
    let members = api.call(Method::GET, "/v1/status").await.body["view"]["members"].clone();
    let oldest = test.cluster.node(members[0]["profile"]["name"].as_str().unwrap()).unwrap();
    let api = test.workers.iter().find(|api| api.url != oldest.url).unwrap();
    let (sent, is_over) = (Cell::new(0), Cell::new(false));
    let pay = async |first: usize| {
        let client =
            leaseflow_client::Client::connect([&test.worker(first).url, &api.url]).await.unwrap();
        while !is_over.get() {
            let number = sent.replace(sent.get() + 1);
            let (id, arguments) = (format!("pay-{number}"), payment(number));
            eventually("a payment", async || {
                client.run_with_id("increment", &*arguments, &*id).await.ok()
            })
            .await;
        }
    };
    let more_load = async || {
        let enough = sent.get() + 1000;
        eventually("some load", async || (sent.get() > enough).then_some(())).await;
    };
    let operate = async {
        more_load().await;
        api.run("misbehave", json!({"key": "aborted", "how": "abort"})).await;
        let exported = Replica::exported(api, &["--cursor-file", &cursor_file]).await;
        oldest.kill().unwrap();
        more_load().await;
        is_over.set(true);
        exported
    };
    let (mut continued, _) = tokio::join!(operate, join_all((0..8).map(pay)));

    let (lines, mut replica) = (lines_of(api, &["changes"]).await, Replica::default());
    for line in &lines {
        replica.apply(line);
        line.get("resolved").inspect(|_| drop(audit(&replica.as_export())));
    }
    let all = transactions(&lines);
    let ids: BTreeSet<_> = all.iter().map(|line| line["id"].as_str().unwrap()).collect();
    assert_eq!((all.len(), ids.len()), (sent.get(), sent.get()));
    assert_eq!(replica, Replica::exported(api, &[]).await);

    let cursors =
        [all[700]["cursor"].as_str().unwrap().to_owned(), fs::read_to_string(cursor_file).unwrap()];
    let rests =
        join_all(cursors.iter().map(async |it| lines_of(api, &["changes", "--after", it]).await))
            .await;
    assert_eq!(transactions(&rests[0]), all[701..]);
    let lacked = sent.get() - audit(&continued.as_export()).len();
    rests[1].iter().for_each(|line| continued.apply(line));
    assert_eq!((transactions(&rests[1]).len(), continued), (lacked, replica));
}

#[tokio::test]
async fn the_feed_has_imports_counters_and_entries_and_can_be_narrowed_or_shared_out() {
    let test = TestCluster::start().await;
    let api = test.worker(0);
    deploy_layers(api, &test.place).await;
    beside(api, &["archive", "start", &url_in(&test.place)]).await.succeeds();
    api.command_with_input(&["import", "-"], r#"{"key":"fees","value":10}"#).succeeds();
    for n in 0..100 {
        test.worker(n)
            .run_as(&format!("r-{n}"), "mix", &json!({ "n": n }).to_string())
            .await
            .result();
    }
    let flags = ["--prefix=", "--prefix=fe", "--share=1/2", "--share=2/2"];
    let feeds = join_all(flags.map(async |flag| lines_of(api, &["changes", flag]).await)).await;
    for lines in [feeds[0].clone(), feeds[2..].concat()] {
        let mut replica = Replica::default();
        lines.iter().for_each(|line| replica.apply(line));
        assert_eq!(replica, Replica::exported(api, &[]).await);
    }
    let mut fees: Vec<Value> = transactions(&feeds[1]).into_iter().take(2).cloned().collect();
    for line in fees.iter_mut().map(|line| line.as_object_mut().unwrap()) {
        assert!(line.remove("cursor").is_some() && line.remove("at").is_some());
    }
    let ride = json!({"workflow": "mix", "id": "r-0", "deployment": 2, "changes": [{"key": "fees", "add": 2}]});
    assert_eq!(fees, [json!({"changes": [{"key": "fees", "value": 10}]}), ride]);

    let (other, _cluster, _ports) = small_cluster(&test).await;
    beside(&other, &["archive", "start", &url_in(&test.place)])
        .await
        .fails_saying("another cluster's");
    beside(&other, &["archive", "start", "backups/here"]).await.fails_saying("file:///");
    assert_eq!(status(&other).await["url"], Value::Null);
}

#[tokio::test]
async fn an_archive_that_is_out_of_reach_stops_no_commit_and_a_gap_is_never_hidden() {
    let test = TestCluster::start().await;
    let (api, url) = (test.worker(0), url_in(&test.place));
    beside(api, &["archive", "start", &url]).await.succeeds();
    fs::rename(test.place.path("archive"), test.place.path("unmounted")).unwrap();
    api.put("meanwhile", json!(1)).await;
    let lagging = async || Some(status(api).await).filter(|it| it["waitingFor"] != json!([]));
    assert!(eventually("a lag", lagging).await["lagMs"].as_u64().unwrap() > 2000);
    let metrics = api.request(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
    assert!(
        metrics.contains("archive_failures_total") && !metrics.contains("archive_failures_total 0")
    );
    fs::remove_dir_all(test.place.path("archive")).ok();
    fs::rename(test.place.path("unmounted"), test.place.path("archive")).unwrap();
    await_a_cut(api).await;

    beside(api, &["archive", "stop"]).await.succeeds();
    api.put("unseen", json!(2)).await;
    beside(api, &["archive", "start", &url]).await.succeeds();
    api.put("after", json!(3)).await;
    assert_eq!(status(api).await["gaps"][0]["reason"], "the archive was stopped");
    let keys = |lines: &[Value]| {
        json!(Vec::from_iter(transactions(lines).iter().map(|it| &it["changes"][0]["key"])))
    };
    let stopped = beside(api, &["changes"]).await;
    let before = parsed(&stopped.stdout);
    stopped.fails_saying("has a gap");
    let gap = before.last().unwrap();
    assert_eq!(
        (keys(&before), &gap["gap"]["reason"]),
        (json!(["meanwhile"]), &json!("the archive was stopped"))
    );
    let after = lines_of(api, &["changes", "--after", gap["cursor"].as_str().unwrap()]).await;
    assert_eq!(keys(&after), json!(["after"]));
}

#[tokio::test]
async fn what_is_older_than_is_kept_is_dropped_and_its_cursors_expire() {
    let test = TestCluster::start().await;
    let api = test.worker(0);
    beside(api, &["archive", "start", &url_in(&test.place)]).await.succeeds();
    api.put("old", json!(1)).await;
    let lines = lines_of(api, &["changes"]).await;
    beside(api, &["archive", "start", &url_in(&test.place), "--keep=1s"]).await.succeeds();
    let path = format!("/v1/changes?after={}", transactions(&lines)[0]["cursor"].as_str().unwrap());
    let is_gone =
        async || (api.request(Method::GET, &path).send().await.ok()?.status() == 410).then_some(());
    eventually("the cursor expires", is_gone).await;
    api.call(Method::GET, &path).await.message(410, "refused", "cursor_expired");
    let timeline =
        fs::read_dir(test.place.path("archive/timelines")).unwrap().next().unwrap().unwrap();
    eventually("the log is dropped", async || {
        (!timeline.path().join("log").exists()).then_some(())
    })
    .await;
    let status = status(api).await;
    assert!(status["latestMs"].as_u64().unwrap() >= status["earliestMs"].as_u64().unwrap() + 1000);
}
