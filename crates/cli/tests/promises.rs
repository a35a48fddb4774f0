//! The five promises, on 3 store nodes and 4 workers, under load and across each fault.
//!
//! Every test runs the whole of `leaseflow verify`, and also demands proof that
//! the load ran into the fault and out of it. None limits how long that may take.
//! A test that fails keeps its history and its nodes' logs, and prints where.

use std::sync::LazyLock;
use std::thread::available_parallelism;

use clap::Parser;
use leaseflow_verify::{Args, Feature, Impact, Mirror, Promise, Report, examine};
use tempfile::TempDir;
use tokio::sync::Semaphore;

const CORES_PER_CLUSTER: usize = 3;

static CLUSTERS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new((available_parallelism().map_or(1, usize::from) / CORES_PER_CLUSTER).max(1))
});

/// A run's folder, which is kept if the test fails.
struct Evidence(TempDir);

impl Drop for Evidence {
    fn drop(&mut self) {
        self.0.disable_cleanup(std::thread::panicking());
    }
}

/// Injects each of `faults` once, for 3 s at least, under the default lease of 2 s.
async fn promises_hold_across(faults: &str, flags: &str) -> (Report, Evidence) {
    let _turn = CLUSTERS.acquire().await.unwrap();
    let flags = format!("verify --seconds 0 --rate 400 --faults {faults} {flags}");
    let evidence = Evidence(tempfile::tempdir().unwrap());
    let dir = evidence.0.path().to_str().unwrap();
    let paths = ["--binary", env!("CARGO_BIN_EXE_leaseflow"), "--dir", dir];
    let report =
        examine(&Args::try_parse_from(flags.split(' ').chain(paths)).unwrap()).await.unwrap();
    println!("{report}");

    for promise in Promise::ALL {
        assert!(report.kept(promise), "broken: {promise}");
    }
    assert!(report.passed(), "a node crashed, or the cluster hung");
    assert_eq!(report.impacts.len(), faults.split(',').count());
    for impact in &report.impacts {
        let Impact { commits_before, sent_meanwhile, commits_after, .. } = *impact;
        assert!(commits_before > 0 && sent_meanwhile > 0 && commits_after > 0, "{impact:?}");
        assert!(impact.episode.workers.is_empty() || impact.sent_to_victims > 0, "{impact:?}");
    }
    for kind in ["read", "replayed", "id reused", "aborted: on_purpose", "aborted: cancelled"] {
        assert!(report.answers.contains_key(kind), "no answer was `{kind}`");
    }
    (report, evidence)
}

/// The other nodes must also write the hot keys while the fault lasts.
async fn others_take_over_in(faults: &str, flags: &str) {
    let (report, _evidence) = promises_hold_across(faults, flags).await;
    for impact in report.impacts {
        assert_eq!(impact.episode.served_meanwhile, Some(true), "{impact:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_fault_happens_and_no_more_if_the_time_is_up_at_once() {
    let _turn = CLUSTERS.acquire().await.unwrap();
    let flags = ["verify", "--seconds=0", "--seed=1", "--binary", env!("CARGO_BIN_EXE_leaseflow")];
    let report = examine(&Args::try_parse_from(flags).unwrap()).await.unwrap();
    assert!(report.passed() && report.impacts.len() == 1, "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_is_kept_by_the_feed_stays_right_across_faults() {
    others_take_over_in("kill-leader-and-worker,pause-worker", "--archive").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_a_restore_and_the_feed_agree_with_the_history_across_a_reboot_of_everything() {
    let flags = "--archive --tls --reboots always";
    let (report, _evidence) = promises_hold_across("restart-all,isolate-worker", flags).await;
    for mirror in [Mirror::Feed, Mirror::Restore, Mirror::Standby] {
        assert!(report.agrees_with(mirror), "{mirror}");
    }
    for feature in [Feature::Watches, Feature::Archive, Feature::StandbyFaults, Feature::Standby] {
        assert!(report.usage.count(feature) > 0, "no {feature}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn histories_and_a_mirror_stay_right_across_faults() {
    let flags = "--archive --mirror";
    let (report, _evidence) = promises_hold_across("kill-worker", flags).await;
    for feature in [Feature::History, Feature::Mirror] {
        assert!(report.usage.count(feature) > 0, "no {feature}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_worker() {
    others_take_over_in("kill-worker", "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_stopped_for_longer_than_its_lease() {
    others_take_over_in("pause-worker", "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stale_holder_that_is_not_told() {
    others_take_over_in("stale-holder,stale-holder,stale-holder", "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_token_acts_once_its_revocation_has_returned() {
    let faults = "pause-worker,stale-holder,worker-from-store,kill-worker,kill-store-leader";
    promises_hold_across(faults, "--reboots never --tls").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_leader_killed_or_stopped() {
    others_take_over_in("kill-store-leader,pause-store-leader", "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_of_everything() {
    promises_hold_across("restart-all,crash-in-restart", "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reboot_of_everything() {
    promises_hold_across("restart-all", "--reboots always").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crash_or_a_deploy_during_a_recovery() {
    others_take_over_in("crash-in-recovery,deploy-in-fault", "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_cut_off() {
    let faults = "isolate-worker,deaf-worker,mute-worker,worker-from-store,worker-from-workers";
    others_take_over_in(faults, "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_link_between_workers_cut() {
    others_take_over_in("broken-link", "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_leader_cut_off() {
    let faults =
        "isolate-store-leader,deaf-store-leader,mute-store-leader,store-from-stores,split-cluster";
    others_take_over_in(faults, "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_leader_with_a_bad_network() {
    let faults = "store-from-workers,lossy-store-leader,slow-store-leader";
    others_take_over_in(faults, "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_of_records_lost_with_a_worker_or_twice_in_a_row() {
    let faults = "kill-leader-and-worker,pause-leader-and-worker,depose-leader-beside-worker,\
        fail-over-twice,stall-two-stores";
    others_take_over_in(faults, "--reboots never --bulk-rate 400").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_disk_empty_old_corrupt_or_full() {
    others_take_over_in("empty-disk,old-disk,corrupt-disk,full-disk", "--reboots sometimes").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn going_on_without_a_store_node_while_a_worker_is_frozen() {
    others_take_over_in("go-on-without", "--reboots always").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stale_replica_beside_an_empty_or_old_disk() {
    promises_hold_across("stale-beside-empty,stale-beside-old", "--reboots never").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stale_replica_beside_an_empty_or_old_disk_after_reboots() {
    promises_hold_across("stale-beside-empty,stale-beside-old", "--reboots always").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_postgresql_a_worker_killed_stopped_or_cut_off_or_a_standby_killed() {
    let faults = "kill-worker,pause-worker,worker-from-store,kill-standby";
    others_take_over_in(faults, "--postgres 1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_postgresql_a_primary_restarted_replaced_or_deposed() {
    others_take_over_in("restart-primary,promote-standby,depose-primary", "--postgres 2").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn growing_the_store_to_six_replacing_a_node_and_restarting_each_in_turn() {
    others_take_over_in("reshape-store,rolling-restart", "--spare-stores 4").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rebooting_a_store_node_cleanly_while_another_is_dead() {
    others_take_over_in("reboot-beside-dead", "--tls").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn losing_a_store_node_for_good_and_taking_a_frozen_one_for_dead() {
    others_take_over_in("lose-store-node,pause-store-leader", "--spare-stores 1 --hold-seconds 7")
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_amid_faults_is_undone_and_then_finalized_through_crashes() {
    let faults = "upgrade,kill-leader-and-worker,isolate-store-leader,pause-worker,old-disk";
    others_take_over_in(faults, "--reboots sometimes").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_postgresql_an_upgrade_amid_faults_is_undone_and_then_finalized_through_crashes() {
    let faults = "upgrade,kill-worker,pause-worker,restart-primary,promote-standby";
    others_take_over_in(faults, "--postgres 2").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crash_while_replicas_move() {
    others_take_over_in("crash-in-move", "--spare-stores 1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crash_while_slots_move() {
    others_take_over_in("crash-in-spread", "--reboots sometimes").await;
}
