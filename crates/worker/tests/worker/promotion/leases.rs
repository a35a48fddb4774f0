//! The lease under which a primary serves, and what a promotion may do without that primary.

use leaseflow_protocol::standby::Follow;

use super::incarnations::incarnate;
use super::*;

async fn has_lapsed(node: &Node, path: &str) -> bool {
    let response = node.get(path).await;
    response.status == 503 && response.text.contains("--abandon-standby")
}

async fn pays(node: &Node) -> bool {
    node.run("add", &leaseflow_client::new_id().name, r#"["a"]"#).await.status == 200
}

async fn refusal(node: &Node, consent: Consent) -> String {
    node.client.promote_with(consent).await.unwrap_err().to_string()
}

/// Moves the archive out of the reach of those that know its URL.
fn move_away(folder: &TempDir) -> TempDir {
    let beyond = tempfile::tempdir().unwrap();
    fs::rename(folder.path(), beyond.path()).unwrap();
    beyond
}

/// A write that was under way may have made the folder again.
async fn move_back(beyond: &TempDir, folder: &TempDir) {
    eventually(async || {
        fs::remove_dir_all(folder.path()).ok();
        fs::rename(beyond.path(), folder.path()).is_ok()
    })
    .await;
}

/// To it, this looks just like an outage of the archive. This is the one test that waits a lease out.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_is_cut_off_from_its_archive_stops_once_its_standby_is_promoted() {
    let (Pair { old, folder, .. }, (_, [new])) = tokio::join!(Pair::start(), cluster());
    let beyond = move_away(&folder);
    new.client.follow(&format!("file://{}", beyond.path().display())).await.unwrap();
    eventually(async || new.client.standby().await.unwrap().stage == Stage::Following).await;
    assert!(!promote_with(&new, Consent::DataLoss).await);
    assert!(!pays(&old.node).await, "both serve");
    for path in
        ["/readyz", "/v1/keys/a", "/v1/keys?prefix=", "/v1/export", "/v1/leases/a", "/v1/changes"]
    {
        assert!(has_lapsed(&old.node, path).await, "{path}");
    }
    for (method, path) in
        [("POST", "/v1/deployments"), ("PUT", "/v1/id-window"), ("POST", "/v1/topics/t/peek")]
    {
        let response = old.node.call(method.parse().unwrap(), path, &[], "{}").await;
        assert!(response.status == 503 && response.text.contains("--abandon-standby"), "{path}");
    }
    assert!(old.node.metric("leaseflow_archive_lease_age_seconds").await >= 30.0);
    assert_eq!(new.add(&["a"]).await, [1]);
    new.worker.shutdown().await;
    move_back(&beyond, &folder).await;
    eventually(async || is_refused(&old.node, "/readyz").await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_starts_during_an_outage_serves_only_once_the_archive_is_back() {
    let Pair { old, folder, .. } = Pair::start().await;
    old.node.worker.shutdown().await;
    let beyond = move_away(&folder);
    let node = incarnate(&old.store, 1, false).await;
    assert!(has_lapsed(&node, "/v1/keys/a").await && !pays(&node).await);
    move_back(&beyond, &folder).await;
    eventually(async || pays(&node).await).await;
    assert_eq!(node.value("a").await, Some("1".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_abandons_its_standby_serves_again_and_tells_it_as_soon_as_it_can() {
    let Pair { old, new, folder } = Pair::start().await;
    let beyond = move_away(&folder);
    let node = join(&old.store, config("second")).await;
    let refused = node.client.stop_archive().await.unwrap_err();
    assert!(refused.to_string().contains("--abandon-standby"), "{refused}");
    assert!(node.client.archive().await.unwrap().url.is_some() && !pays(&node).await);
    assert!(!node.client.stop_archive_with(true).await.unwrap().is_guarded);
    eventually(async || pays(&node).await).await;
    move_back(&beyond, &folder).await;
    eventually(async || old.store.memory.lock().meta().view().guard.is_none()).await;
    assert!(refusal(&new.node, Consent::DataLoss).await.contains("--primary-is-stopped"));
    assert!(pays(&node).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_guard_ends_with_an_archive_that_is_stopped_and_begins_again_with_the_next() {
    let Pair { old, new, folder } = Pair::start().await;
    assert!(!old.node.client.stop_archive().await.unwrap().is_guarded);
    assert!(refusal(&new.node, Consent::DataLoss).await.contains("--primary-is-stopped"));
    let url = format!("file://{}", folder.path().display());
    old.node.client.start_archive(&Setting { url, keep_ms: u64::MAX }).await.unwrap();
    eventually(async || folder.path().join("guard/held/2").exists()).await;
    eventually(async || new.node.client.standby().await.unwrap().is_guarded).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_whose_archive_has_turned_itself_off_is_stopped_only_by_a_promotion_that_may_lose()
 {
    let Pair { old, new, folder: _folder } = Pair::start().await;
    let timeline = progress(&old.store).await.archiving.unwrap().timeline;
    tell(&old.store, ArchiveRequest::Yield(timeline)).await;
    // Its last pulse may be on its way.
    let_pass(&old.store, 2000).await;
    assert!(refusal(&new.node, Consent::None).await.contains("the primary is silent"));
    assert!(pays(&old.node).await);
    new.node.client.promote_with(Consent::DataLoss).await.unwrap();
    eventually(async || is_refused(&old.node, "/v1/keys/a").await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promotion_that_may_lose_nothing_waits_for_a_primary_that_falls_silent() {
    let pair = Pair::start().await;
    let blocked = Blocked::new(pair.timeline().await.join("log"));
    let Pair { old, new, folder } = &pair;
    old.node.add(&["a"]).await;
    // With no store it has no pulse, and cannot answer.
    old.store.down.store(true, SeqCst);
    claim(folder.path(), &new.store).await;
    new.node.client.promote().await.unwrap();
    let trouble = async || new.node.client.standby().await.unwrap().trouble.unwrap_or_default();
    eventually(async || trouble().await.contains("the primary is silent")).await;
    assert_eq!(new.node.client.standby().await.unwrap().stage, Stage::Promoting);
    drop(blocked);
    old.store.down.store(false, SeqCst);
    assert!(promote(&new.node).await);
    assert_eq!(new.node.add(&["a"]).await, [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_wants_no_guard_lets_its_primary_outlive_the_archive() {
    let Pair { old, new, folder } = Pair::start().await;
    let url = format!("file://{}", folder.path().display());
    let order = Follow { url, unguarded: true };
    assert!(!new.node.client.follow_with(&order).await.unwrap().is_guarded);
    eventually(async || !old.node.client.archive().await.unwrap().is_guarded).await;
    let beyond = move_away(&folder);
    let node = join(&old.store, config("second")).await;
    eventually(async || pays(&node).await).await;
    drop((old, node));
    move_back(&beyond, &folder).await;
    assert!(refusal(&new.node, Consent::DataLoss).await.contains("--primary-is-stopped"));
    assert!(!promote_alone(&new.node).await);
}
