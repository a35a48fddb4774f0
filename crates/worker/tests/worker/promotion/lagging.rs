//! Promotions and clean stops, with an archive that lags, has gaps or cannot be written.

use leaseflow_archive::{Archive, Identity};
use leaseflow_protocol::standby::{Followed, StandbyRequest};
use leaseflow_protocol::version::ClusterVersion;

use super::*;
use crate::queues::Failing;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_with_a_backlog_stops_at_once_and_is_waited_for_until_it_has_uploaded_all() {
    let pair = Pair::bounded().await;
    let (blocked, Pair { old, new, folder }) = (pair.build_a_backlog().await, &pair);
    let refusal = new.node.client.promote().await.unwrap_err();
    assert!(refusal.to_string().contains("falling further"), "{refusal}");
    // As if the uploads had stalled just after the command.
    tell(&new.store, ArchiveRequest::Standby(StandbyRequest::Promote(None))).await;
    let_pass(&new.store, 6000).await;
    assert!(!folder.path().join("promoted").exists(), "the standby could not have taken over");
    claim(folder.path(), &new.store).await;
    eventually(async || is_refused(&old.node, "/v1/keys/last").await).await;
    let_pass(&old.store, 1000).await;
    drop(blocked);
    assert!(promote(&new.node).await);
    assert_eq!(new.node.add(&["last"]).await, [2]);
    assert_eq!(old.node.client.archive().await.unwrap().gaps, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_archive_of_a_primary_that_is_yielding_cannot_be_stopped() {
    let pair = Pair::bounded().await;
    let (blocked, Pair { old, new, folder }) = (pair.build_a_backlog().await, &pair);
    claim(folder.path(), &new.store).await;
    eventually(async || is_refused(&old.node, "/readyz").await).await;
    let refusal = old.node.client.stop_archive().await.unwrap_err();
    assert!(refusal.to_string().contains("standby was promoted"), "{refusal}");
    assert!(!pair.timeline().await.join("end").exists());
    eventually(async || old.store.memory.lock().meta().view().is_replaced()).await;
    // As from a command that began before the claim.
    let seen = progress(&old.store).await.settings;
    let late = ArchiveRequest::Set { setting: None, after: Default::default(), seen, by: None };
    assert!(matches!(tell(&old.store, late).await, Reply::Refused(_)));
    drop(blocked);
    assert!(promote(&new.node).await);
    assert_eq!(new.node.add(&["last"]).await, [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_is_stopped_with_a_backlog_leaves_nothing_out_of_the_archive() {
    let pair = Pair::bounded().await;
    let blocked = pair.build_a_backlog().await;
    let Pair { old, new, folder: _folder } = pair;
    let stopping = tokio::spawn(old.node.worker.shutdown());
    let_pass(&old.store, 4000).await;
    drop(blocked);
    stopping.await.unwrap();
    assert_eq!(progress(&old.store).await.status.gaps, []);
    promote_alone(&new.node).await;
    assert_eq!(new.node.add(&["last"]).await, [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_cannot_answer_a_promotion_stops_and_passes_nothing_off_as_current() {
    let pair = Pair::start().await;
    fs::create_dir_all(pair.timeline().await.join("replaced/in-the-way")).unwrap();
    claim(pair.folder.path(), &pair.new.store).await;
    eventually(async || is_refused(&pair.old.node, "/readyz").await).await;
    for path in ["/v1/keys/a", "/v1/keys?prefix=", "/v1/export", "/v1/backup"] {
        assert!(is_refused(&pair.old.node, path).await, "{path}");
    }
    let url = format!("file://{}", pair.folder.path().display());
    let started = pair.old.node.client.start_archive(&Setting { url, keep_ms: 1000 }).await;
    assert!(started.unwrap_err().to_string().contains("standby was promoted"));
    let refusal = pair.old.node.client.roll_back(1, &Default::default()).await.unwrap_err();
    assert!(refusal.to_string().contains("standby was promoted"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_is_not_moved_off_its_cut_by_a_base_that_is_damaged() {
    let pair = Pair::start().await;
    pair.old.node.add(&["a"]).await;
    pair.catch_up().await;
    pair.begin_a_gap().await;
    pair.old.node.add(&["a"]).await;
    let (timeline, Pair { old, new, folder: _folder }) = (pair.timeline().await, pair);
    new.store.down.store(true, SeqCst);
    old.store.scans_stuck.store(false, SeqCst);
    eventually(async || old.node.client.archive().await.unwrap().has_base()).await;
    old.node.worker.shutdown().await;
    fs::remove_dir_all(timeline.join("pages")).unwrap();
    new.store.down.store(false, SeqCst);
    let trouble = async || new.node.client.standby().await.unwrap().trouble.unwrap_or_default();
    eventually(async || trouble().await.contains("/pages/")).await;
    fs::remove_dir_all(timeline.join("bases")).unwrap();
    assert!(!promote_alone(&new.node).await);
    assert_eq!(new.node.add(&["a"]).await, [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_is_stuck_at_a_damaged_cut_leaves_the_primary_serving_until_it_is_mended() {
    let pair = Pair::start().await;
    let (timeline, Pair { old, new, folder }) = (pair.timeline().await, pair);
    new.node.worker.shutdown().await;
    let load = new.store.memory.lock().meta().view().load.unwrap();
    let followed = Followed::of(&load).unwrap();
    let next = followed.cut_of(progress(&new.store).await.standby.released).next();
    eventually(async || progress(&old.store).await.written > Some(next)).await;
    // Otherwise the primary might mend the archive with a new base.
    old.store.scans_stuck.store(true, SeqCst);
    let cut = timeline.join(format!("cuts/{}/{next}", next.0 / 1000));
    let whole = fs::read(&cut).unwrap();
    fs::write(&cut, vec![0; whole.len()]).unwrap();
    let node = join(&new.store, config("new")).await;
    tell(&new.store, ArchiveRequest::Standby(StandbyRequest::Promote(None))).await;
    let_pass(&new.store, 3000).await;
    assert!(!folder.path().join("promoted").exists());
    old.node.add(&["a"]).await;
    fs::write(&cut, whole).unwrap();
    old.store.scans_stuck.store(false, SeqCst);
    assert!(promote(&node).await);
    assert_eq!(node.add(&["a"]).await, [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standbys_id_window_is_its_primarys_whatever_its_own_clock_and_operator_say() {
    let pair = Pair::start().await;
    let refusal = pair.new.node.client.set_id_window(Some(3_600_000), 1).await.unwrap_err();
    assert!(refusal.to_string().contains("primary's id window"), "{refusal}");
    pair.old.node.client.set_id_window(Some(1000), 1).await.unwrap();
    pair.catch_up().await;
    let Pair { old, new, folder: _folder } = pair;
    let window = |store: &TestStore| store.memory.lock().meta().view().id_window;
    eventually(async || new.store.memory.lock().meta().view().forget_ids_before_ms > 1).await;
    old.node.worker.shutdown().await;
    let_pass(&new.store, 4000).await;
    assert_eq!(window(&new.store).length_ms, Some(1000));
    assert!(window(&new.store).horizon_ms <= window(&old.store).horizon_ms);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_loses_the_race_is_no_longer_being_promoted() {
    let pair = Pair::start().await;
    fs::write(pair.folder.path().join("promoted"), "another").unwrap();
    tell(&pair.new.store, ArchiveRequest::Standby(StandbyRequest::Promote(None))).await;
    let client = &pair.new.node.client;
    eventually(async || client.standby().await.unwrap().stage == Stage::Following).await;
    let refusal = client.promote().await.unwrap_err();
    assert!(refusal.to_string().contains("another standby"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_is_not_promoted_once_its_primary_has_a_version_that_it_does_not_speak() {
    let Pair { old, new, folder } = Pair::start().await;
    old.node.worker.shutdown().await;
    let archive = Archive::open(&format!("file://{}", folder.path().display())).await.unwrap();
    let version = Some(ClusterVersion(ClusterVersion::NEWEST.0 + 1));
    archive.put_identity(Identity { version, ..Identity::default() }).await.unwrap();
    let refusal = new.node.client.promote().await.unwrap_err();
    assert!(refusal.to_string().contains("upgrade this one"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_cannot_write_a_new_timeline_still_stops() {
    let mut pair = Pair::start().await;
    pair.old.node.worker.shutdown().await;
    // No object can be put below a file. A write that is under way may make the folder again.
    let timelines = pair.folder.path().join("timelines");
    let block = || fs::remove_dir_all(&timelines).and_then(|()| fs::write(&timelines, ""));
    eventually(async || block().is_ok()).await;
    let timeline = progress(&pair.old.store).await.archiving.unwrap().timeline;
    tell(&pair.old.store, ArchiveRequest::Break(timeline, "a test".into())).await;
    pair.old.node = join(&pair.old.store, config("again")).await;
    claim(pair.folder.path(), &pair.new.store).await;
    eventually(async || is_refused(&pair.old.node, "/readyz").await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promotion_waits_a_while_for_every_worker_to_load_the_code() {
    let pair = Pair::start().await;
    let is_for_code = |request: &Request| matches!(request, Request::Meta(MetaRequest::Code(_)));
    let _slow =
        Node::start(config("slow"), Arc::new(Failing(pair.new.store.clone(), is_for_code))).await;
    promote(&pair.new.node).await;
    let members = || pair.new.store.memory.lock().meta().view().members;
    eventually(async || members().iter().map(|it| it.expiry_reason).eq([None, None])).await;
    let began = std::time::Instant::now();
    pair.new.node.client.promote().await.unwrap();
    assert!(began.elapsed().as_secs() >= 2);
}
