//! A restore gives the time that was asked for, or fails. What that time does not need is no hindrance.

use std::fs;

use leaseflow_client::unix_ms;

use super::lab::{Lab, damage};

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
