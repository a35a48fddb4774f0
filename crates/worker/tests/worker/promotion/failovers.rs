//! A primary's worker that starts afresh while its archive is out of reach.

use std::time::{Duration, Instant};

use super::incarnations::incarnation_of;
use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_has_read_the_claim_remembers_it_after_a_failover() {
    let Pair { mut old, new, folder } = Pair::start().await;
    old.store.down.store(true, SeqCst);
    claim(folder.path(), &new.store).await;
    eventually(async || is_refused(&old.node, "/readyz").await).await;
    fs::remove_file(folder.path().join("promoted")).unwrap();
    let successor = TestStore::new();
    *successor.memory.lock() = old.store.memory.lock().clone();
    old.node.worker.start_afresh(incarnation_of(&successor, 1, false)).unwrap();
    eventually(async || successor.memory.lock().meta().view().is_replaced()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failover_does_not_wait_for_an_archive_that_is_out_of_reach() {
    let Pair { mut old, folder, .. } = Pair::start().await;
    // A link to itself fails every read.
    std::os::unix::fs::symlink("promoted", folder.path().join("promoted")).unwrap();
    // A wait for the archive would hold up every one, and a busy machine does not.
    for number in 1..=3 {
        let began = Instant::now();
        old.node.worker.start_afresh(incarnation_of(&old.store, number, false)).unwrap();
        old.node.worker.ready().await;
        if began.elapsed() < Duration::from_secs(9) {
            return;
        }
    }
    panic!("each failover waited");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_is_created_again_is_not_marked_as_replaced() {
    let Pair { mut old, new, folder } = Pair::start().await;
    claim(folder.path(), &new.store).await;
    eventually(async || is_refused(&old.node, "/readyz").await).await;
    let empty = TestStore::new();
    old.node.worker.start_afresh(incarnation_of(&empty, 1, false)).unwrap();
    old.node.worker.ready().await;
    assert!(!is_refused(&old.node, "/readyz").await);
    crate::fixture::deploy_workflows(&old.node).await;
    assert_eq!(old.node.add(&["a"]).await, [1]);
    assert!(!empty.memory.lock().meta().view().is_replaced());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_one_that_has_an_archive_of_its_own_by_the_time_that_the_old_worker_wakes() {
    let (Pair { mut old, new, folder }, again) = tokio::join!(Pair::start(), Pair::start());
    claim(folder.path(), &new.store).await;
    eventually(async || is_refused(&old.node, "/readyz").await).await;
    again.old.node.worker.shutdown().await;
    old.node.worker.start_afresh(incarnation_of(&again.old.store, 1, false)).unwrap();
    old.node.worker.ready().await;
    assert!(!again.old.store.memory.lock().meta().view().is_replaced());
    assert_eq!(old.node.add(&["a"]).await, [1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_one_that_has_no_archive_and_is_in_a_later_incarnation_by_then() {
    let (Pair { mut old, new, folder }, (again, [node])) = tokio::join!(Pair::start(), cluster());
    claim(folder.path(), &new.store).await;
    eventually(async || is_refused(&old.node, "/readyz").await).await;
    node.worker.shutdown().await;
    old.node.worker.start_afresh(incarnation_of(&again, 1, false)).unwrap();
    old.node.worker.ready().await;
    assert!(!is_refused(&old.node, "/readyz").await, "it has kept the claim");
}
