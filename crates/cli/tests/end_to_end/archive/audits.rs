//! A running cluster's archive loses objects, or is swapped. Its status must stay true.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;
use std::time::Instant;

use reqwest::Method;
use serde_json::json;

use super::lab::{Lab, damage};
use super::status;
use crate::harness::{WORKFLOWS, eventually};

#[tokio::test]
async fn what_the_store_still_has_is_written_again_with_no_gap() {
    let lab = Lab::archived().await;
    for kind in ["code", "tokens", "start"] {
        let object = lab.objects(kind).remove(0);
        let whole = fs::read(&object).unwrap();
        for harm in [damage, |path: &_| fs::remove_file(path).unwrap()] {
            harm(&object);
            eventually(kind, async || (fs::read(&object).ok()? == whole).then_some(())).await;
        }
    }
    fs::remove_file(lab.place.path("archive/archive.json")).unwrap();
    lab.pay().await;
    lab.check(None).await.succeeds();
    assert_eq!(status(&lab.api).await["gaps"], json!([]));
}

#[tokio::test]
async fn no_object_is_left_that_is_much_older_than_what_is_kept() {
    let lab = Lab::archived().await;
    lab.archive(&["start", &lab.url, "--keep=1s"]).await.succeeds();
    let mark = lab.place.write("mark", "");
    let mut find = Command::new("find");
    find.arg(lab.place.path("archive")).args(["-type", "f", "!", "-newer", &mark]);
    let find = std::cell::RefCell::new(find);
    let is_renewed = async || find.borrow_mut().output().unwrap().stdout.is_empty().then_some(());
    eventually("every object to be renewed", is_renewed).await;
}

#[tokio::test]
async fn any_other_loss_is_a_gap_and_is_followed_by_a_new_base() {
    let lab = Lab::archived().await;
    let first_ms = lab.pay().await;
    let harms =
        [("log", true), ("log", false), ("pages", true), ("pages", false), ("bases", false)];
    for (kind, is_damage) in harms {
        let paid_ms = lab.pay().await;
        let object = lab.objects(kind).pop().unwrap();
        if is_damage {
            damage(&object)
        } else {
            fs::remove_file(&object).unwrap()
        }
        eventually("a gap", async || (!lab.offers(paid_ms).await).then_some(())).await;
        lab.await_base_after(paid_ms).await;
        lab.check(None).await.succeeds();
    }
    assert!(lab.offers(first_ms).await);
    lab.check(Some(first_ms)).await.succeeds();
    lab.assert_restores_all().await;
}

#[tokio::test]
async fn a_loss_in_an_earlier_timeline_is_a_gap_there_alone() {
    let lab = Lab::archived().await;
    let (kept_ms, lost_ms) = (lab.pay().await, lab.pay().await);
    let segment = lab.objects("log").pop().unwrap();
    lab.restart().await;
    fs::remove_file(segment).unwrap();
    eventually("a gap", async || (!lab.offers(lost_ms).await).then_some(())).await;
    assert!(lab.offers(kept_ms).await && lab.offers(lab.pay().await).await);
    assert_eq!(lab.objects("start").len(), 2);
}

#[tokio::test]
async fn a_later_loss_hides_no_earlier_damage() {
    for kind in ["log", "code"] {
        let lab = Lab::archived().await;
        let paid_ms = lab.pay().await;
        let earlier = lab.objects(kind).pop().unwrap();
        lab.pay().await;
        let later = lab.objects("log").pop().unwrap();
        lab.restart().await;
        fs::remove_file(later).unwrap();
        damage(&earlier);
        eventually(kind, async || (!lab.offers(paid_ms).await).then_some(())).await;
    }
}

#[tokio::test]
async fn a_link_that_is_pointed_at_an_earlier_copy_is_followed_and_that_copy_is_made_whole() {
    let lab = Lab::new().await;
    let [link, next_link, old, new] =
        ["archive", "next", "old", "new"].map(|it| lab.place.path(it));
    fs::create_dir(&old).unwrap();
    symlink(&old, &link).unwrap();
    lab.archive(&["start", &lab.url]).await.succeeds();
    Command::new("cp").arg("-a").args([&old, &new]).output().unwrap();
    let lost_ms = lab.pay().await;
    symlink(&new, &next_link).unwrap();
    fs::rename(next_link, link).unwrap();
    eventually("a gap", async || (!lab.offers(lost_ms).await).then_some(())).await;
    lab.await_base_after(lost_ms).await;
    lab.assert_restores_all().await;
}

#[tokio::test]
async fn an_archive_that_is_away_offers_no_time_and_is_not_made_again_by_starting_it() {
    let lab = Lab::archived().await;
    let (paid_ms, [here, away]) =
        (lab.pay().await, ["archive", "away"].map(|it| lab.place.path(it)));
    fs::rename(&here, &away).unwrap();
    eventually("trouble", async || status(&lab.api).await.get("trouble").cloned()).await;
    assert!(!lab.offers(paid_ms).await);
    let check = async || Some(lab.api.command(&["status", "--check"]));
    let answered = async || check().await.filter(|it| !it.stderr.contains("does not say"));
    eventually("the store to answer", answered).await.fails_saying("check that it is mounted");
    lab.archive(&["start", &lab.url]).await.fails_saying("check that it is mounted");
    lab.api.put("meanwhile", json!(1)).await;
    assert!(!here.join("archive.json").exists());
    fs::remove_dir_all(&here).ok();
    fs::rename(away, here).unwrap();
    lab.assert_restores_all().await;
    assert_eq!(status(&lab.api).await["gaps"], json!([]));
}

#[tokio::test]
async fn the_time_of_code_that_was_replaced_in_an_outage_is_a_gap() {
    let lab = Lab::archived().await;
    let [here, away] = ["archive", "away"].map(|it| lab.place.path(it));
    fs::rename(&here, &away).unwrap();
    let mut times_ms = Vec::new();
    for edition in 0..9 {
        let code = format!(
            "export * from {WORKFLOWS:?}; export {{ increment as v{edition} }} from {WORKFLOWS:?};"
        );
        lab.api
            .command(&["deploy", "--allow-removing", &lab.place.write("v.ts", &code)])
            .succeeds();
        if edition < 2 {
            lab.await_two_ticks().await;
            times_ms.push(leaseflow_client::unix_ms());
            lab.await_two_ticks().await;
        }
    }
    fs::remove_dir_all(&here).ok();
    fs::rename(away, here).unwrap();
    lab.pay().await;
    assert!(!lab.offers(times_ms[0]).await && lab.offers(times_ms[1]).await);
    lab.check(Some(times_ms[1])).await.succeeds();
}

#[tokio::test]
async fn an_archive_that_is_started_again_keeps_as_much_and_shows_when_it_was_away() {
    let lab = Lab::new().await;
    lab.archive(&["start", &lab.url, "--keep=365d"]).await.succeeds();
    lab.archive(&["start", &lab.url]).await.succeeds();
    let first_ms = lab.pay().await;
    lab.archive(&["stop"]).await.succeeds();
    assert!(lab.archive(&["start", &format!("{}-b", lab.url)]).await.succeeds().contains("30days"));
    let away_ms = lab.pay().await;
    lab.restart().await;
    assert_eq!(status(&lab.api).await["keepMs"], 365 * 86_400_000_u64);
    assert!(lab.offers(first_ms).await && !lab.offers(away_ms).await);
}

#[tokio::test]
async fn a_late_start_or_stop_undoes_no_later_one() {
    let lab = Lab::archived().await;
    let revision = status(&lab.api).await["revision"].clone();
    lab.archive(&["start", &lab.url, "--keep=1h"]).await.succeeds();
    let order = json!({"url": lab.url, "keepMs": 1000, "revision": revision});
    let start = lab.api.request(Method::PUT, "/v1/archive").body(order.to_string());
    let stop = lab.api.request(Method::DELETE, &format!("/v1/archive?revision={revision}"));
    for late in [start, stop] {
        assert!(late.send().await.unwrap().text().await.unwrap().contains("meanwhile"));
    }
    assert_eq!(status(&lab.api).await["keepMs"], 3_600_000);
}

#[tokio::test]
async fn other_users_cannot_read_an_archive_in_a_folder_that_they_can() {
    let lab = Lab::new().await;
    fs::create_dir_all(lab.place.path("archive/timelines")).unwrap();
    let data = lab.place.path("archive/timelines");
    fs::set_permissions(&data, fs::Permissions::from_mode(0o755)).unwrap();
    lab.archive(&["start", &lab.url]).await.succeeds();
    assert_eq!(fs::metadata(data).unwrap().permissions().mode() & 0o777, 0o750);
}

#[tokio::test]
async fn bases_are_still_made_while_nothing_can_be_dropped() {
    let lab = Lab::archived().await;
    // It is older than any, and cannot be listed to be deleted.
    let stuck = lab.objects("start").remove(0).with_file_name("pages/0");
    fs::create_dir_all(&stuck).and_then(|()| symlink(&stuck, stuck.join("1"))).unwrap();
    lab.archive(&["start", &lab.url, "--keep=1s"]).await.succeeds();
    let first_cut = lab.objects("cuts").remove(0);
    for _ in 0..4 {
        let last = lab.objects("bases").pop();
        eventually("a base", async || {
            lab.objects("bases").pop().filter(|it| Some(it) != last.as_ref())
        })
        .await;
    }
    assert!(first_cut.exists());
}

#[tokio::test]
async fn the_feed_has_all_that_commits_once_a_start_is_answered() {
    let lab = Lab::new().await;
    let start =
        lab.api.request(Method::PUT, "/v1/archive").body(json!({"url": lab.url}).to_string());
    let began = Instant::now();
    start.send().await.unwrap().error_for_status().unwrap();
    let has_given_up = began.elapsed().as_secs() >= 4;
    lab.api.put("first", json!(1)).await;
    assert!(has_given_up || lab.api.command(&["changes"]).succeeds().contains("first"));
}
