//! A restore gives the time that was asked for, or fails. What that time does not need is no hindrance.

use std::fs;

use leaseflow_client::unix_ms;
use serde_json::Value;

use super::lab::{Lab, damage};
use crate::backup::beside;

#[tokio::test]
async fn an_archive_that_was_never_stopped_does_not_pass_for_whole_without_its_end() {
    let lab = Lab::archived().await;
    lab.restart().await;
    let (first_ms, kept) = (lab.pay().await, lab.objects("cuts").len());
    lab.pay().await;
    lab.pay().await;
    lab.cluster.nodes().iter().for_each(|node| node.kill().unwrap());
    lab.check(None).await.succeeds();
    lab.objects("cuts")[kept..].iter().for_each(|cut| fs::remove_file(cut).unwrap());
    lab.check(None).await.fails_saying("is missing");
    lab.check(Some(first_ms)).await.succeeds();

    fs::remove_dir_all(lab.objects("start").pop().unwrap().parent().unwrap()).unwrap();
    lab.check(None).await.fails_saying("has a gap");
    for head in ["archive/head-0", "archive/head-1"] {
        fs::remove_file(lab.place.path(head)).unwrap();
    }
    lab.check(None).await.fails_saying("later cuts may be too");
}

#[tokio::test]
async fn a_time_after_the_last_cut_is_refused() {
    let lab = Lab::archived().await;
    lab.check(Some(unix_ms() + 3_600_000)).await.fails_saying("has nothing after");
    lab.archive(&["stop"]).await.succeeds();
    let last_ms = super::status(&lab.api).await["latestMs"].as_u64().unwrap();
    lab.check(Some(unix_ms() + 1000)).await.fails_saying("has nothing after");
    lab.check(Some(last_ms)).await.succeeds();
}

#[tokio::test]
async fn no_later_damage_is_in_the_way_of_an_earlier_time() {
    let lab = Lab::archived().await;
    let paid_ms = lab.pay().await;
    let needed = lab.objects("cuts").len();
    lab.pay().await;
    lab.pay().await;
    lab.restart().await;
    lab.archive(&["stop"]).await.succeeds();
    let [cuts, bases, ends] = ["cuts", "bases", "end"].map(|kind| lab.objects(kind));
    cuts[needed..].iter().chain(&bases[1..]).chain(&ends).for_each(|object| damage(object));
    lab.check(Some(paid_ms)).await.succeeds();
    lab.check(None).await.fails_saying("is damaged");
}

#[tokio::test]
async fn a_cursor_of_the_feed_names_the_last_cut_before_it() {
    let lab = Lab::archived().await;
    lab.pay().await;
    lab.pay().await;
    let feed = beside(&lab.api, &["changes"]).await.succeeds();
    let lines = Vec::from_iter(feed.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    let payment = lines.iter().rposition(|line| line["changes"].is_array()).unwrap();
    let cut = lines[payment..].iter().find(|line| line["resolved"].is_string()).unwrap();
    let until = async |line: &Value| {
        let to = format!("--to={}", line["cursor"].as_str().unwrap());
        let said = beside(&lab.api, &["restore", "--check", &lab.url, &to]).await.stderr;
        said.trim_end().rsplit_once("until ").unwrap_or_else(|| panic!("{said}")).1.to_owned()
    };
    assert_eq!(until(cut).await, *cut.get("wholeUntil").unwrap_or(&cut["resolved"]));
    assert!(until(&lines[payment]).await < until(cut).await);
}
