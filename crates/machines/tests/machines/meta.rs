//! The membership service gives up on the right tenures, and deployments are kept.

use leaseflow_machines::Meta;
use leaseflow_protocol::membership::{DeploymentId, ExpiryReason, Profile, Renewal, Stall, View};
use leaseflow_protocol::store::{MetaRequest, Reply};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{IdWindow, SnapshotEpoch, Tenure};

/// Tenures are named by their numbers.
struct Cluster {
    meta: Meta,
    wall_ms: u64,
    stalled: Vec<u32>,
    stall: Stall,
    /// Workers are dealt among so many zones, by their numbers.
    zones: u32,
}

impl Cluster {
    fn of(workers: u32) -> Self {
        Self::in_zones(workers, 0, Meta::default())
    }

    fn in_zones(workers: u32, zones: u32, meta: Meta) -> Self {
        let mut cluster =
            Self { meta, zones, wall_ms: 1 << 40, stalled: Vec::new(), stall: Stall::Failing };
        for worker in 1..=workers {
            cluster.begin(worker, 0);
        }
        cluster
    }

    fn apply(&mut self, request: MetaRequest) -> Reply {
        self.meta.apply(request, self.wall_ms)
    }

    fn begin(&mut self, worker: u32, nonce: u64) -> u32 {
        let name = format!("worker-{worker}");
        let profile = Profile {
            url: name.clone(),
            peer_address: name.clone(),
            name,
            lease_timeout_ms: 2000,
            program: Default::default(),
            zone: worker.checked_rem(self.zones).map(|zone| zone.to_string()),
        };
        match self.apply(MetaRequest::Begin { profile, nonce }) {
            Reply::Begun(tenure, _) => tenure.0,
            other => panic!("begin was answered with {other:?}"),
        }
    }

    fn renewal(&self, tenure: u32) -> Renewal {
        Renewal {
            snapshot: SnapshotEpoch(0),
            tenure: Tenure(tenure),
            revision: self.meta.view().revision,
            serving: DeploymentId::default(),
            silent: Vec::new(),
            gone: Vec::new(),
            stall: self.stalled.contains(&tenure).then_some(self.stall),
        }
    }

    fn report(&mut self, tenure: u32, silent: &[u32], gone: &[u32]) -> Reply {
        let [silent, gone] = [silent, gone].map(|it| it.iter().copied().map(Tenure).collect());
        self.apply(MetaRequest::Renew(Renewal { silent, gone, ..self.renewal(tenure) }))
    }

    /// Lets time pass, while these tenures renew and each lists `silent`.
    fn pass(&mut self, duration_ms: u64, renewing: &[u32], silent: &[u32]) {
        for _ in 0..duration_ms / 100 {
            self.wall_ms += 100;
            for tenure in renewing {
                self.report(*tenure, silent, &[]);
            }
        }
    }

    /// A record group says that it has awaited this tenure for so long.
    fn await_resend(&mut self, tenure: u32, waited_ms: u64) -> Reply {
        self.apply(MetaRequest::Await { tenures: vec![Tenure(tenure)], waited_ms })
    }

    /// A record group says that it awaits these tenures, and hears no store node of zone 0.
    fn await_zone(&mut self, tenures: &[u32], waited_ms: u64) {
        let tenures = tenures.iter().copied().map(Tenure).collect();
        self.apply(MetaRequest::Await { tenures, waited_ms });
        self.apply(MetaRequest::ReportSilentZone("0".into()));
    }

    fn expired(&self) -> Vec<u32> {
        self.failure_detector().into_iter().map(|(tenure, _)| tenure).collect()
    }

    fn failure_detector(&self) -> Vec<(u32, ExpiryReason)> {
        let members = self.meta.view().members.into_iter();
        members.filter_map(|member| Some((member.tenure.0, member.expiry_reason?))).collect()
    }
}

#[test]
fn a_tenure_that_stops_renewing_expires_for_good() {
    let mut cluster = Cluster::of(2);
    cluster.pass(1900, &[1], &[]);
    assert_eq!(cluster.failure_detector(), []);
    cluster.pass(100, &[1], &[]);
    cluster.pass(100, &[1, 2], &[]);
    assert_eq!(cluster.failure_detector(), [(2, ExpiryReason::Expired)]);
}

#[test]
fn outages_and_clock_jumps_expire_nobody() {
    let mut cluster = Cluster::of(2);
    for wall_ms in [1 << 41, 0, u64::MAX, 5] {
        cluster.wall_ms = wall_ms;
        cluster.report(1, &[], &[]);
    }
    assert_eq!(cluster.failure_detector(), []);
    cluster.pass(2000, &[1], &[]);
    assert_eq!(cluster.failure_detector(), [(2, ExpiryReason::Expired)]);
}

#[test]
fn an_awaited_tenure_may_miss_two_renewals_and_no_more() {
    let mut cluster = Cluster::of(3);
    cluster.pass(400, &[1], &[]);
    cluster.await_resend(2, 0);
    assert_eq!(cluster.failure_detector(), []);
    cluster.pass(100, &[1], &[]);
    assert_eq!(cluster.await_resend(2, 0), Reply::Retired(vec![]));
    assert_eq!(cluster.failure_detector(), [(2, ExpiryReason::Awaited)]);
    cluster.apply(MetaRequest::Retire(Tenure(2)));
    assert_eq!(cluster.await_resend(2, 0), Reply::Retired(vec![Tenure(2)]));
}

#[test]
fn an_awaited_tenure_that_renews_has_one_lease_in_which_to_replay() {
    let mut cluster = Cluster::of(2);
    cluster.pass(2000, &[1, 2], &[]);
    cluster.await_resend(2, 1999);
    assert_eq!(cluster.failure_detector(), []);
    cluster.await_resend(2, 2000);
    assert_eq!(cluster.failure_detector(), [(2, ExpiryReason::Awaited)]);
}

#[test]
fn a_grace_period_that_no_worker_can_reach_expires_nobody() {
    let mut cluster = Cluster::of(2);
    for _ in 0..100 {
        cluster.wall_ms += 100;
        cluster.await_zone(&[2], 0);
    }
    assert_eq!(cluster.failure_detector(), []);
}

/// Sixty workers in three zones, and the tenures of each zone.
fn crowd() -> (Cluster, [Vec<u32>; 3]) {
    let zones = [0, 1, 2].map(|zone| (1..=60).filter(|it| it % 3 == zone).collect());
    (Cluster::in_zones(60, 3, Meta::default()), zones)
}

#[test]
fn a_silent_zone_expires_in_one_step_whatever_allowance_the_survivors_have_earned() {
    let (mut cluster, [lost, near, far]) = crowd();
    let survivors = [near.clone(), far.clone()].concat();
    cluster.pass(100, &lost[..2], &[]);
    cluster.pass(900, &near, &[]);
    cluster.pass(200, &survivors[2..], &[]);
    cluster.await_zone(&lost, 0);
    assert_eq!(cluster.expired(), [0; 0], "the far zone has only just found the leader");
    cluster.pass(100, &[&survivors[2..], &lost[..1]].concat(), &[]);
    cluster.await_zone(&lost, 0);
    assert_eq!(cluster.expired(), lost[1..]);
}

#[test]
fn a_zone_keeps_its_leases_unless_three_quarters_are_silent_and_each_other_zone_is_heard() {
    for (heard_of_each, duration_ms, expired) in [
        ([5, 11, 11], 500, 15),
        ([5, 11, 11], 400, 0),
        ([6, 20, 20], 1900, 0),
        ([0, 20, 10], 1900, 0),
        ([0, 0, 0], 1900, 0),
    ] {
        let (mut cluster, zones) = crowd();
        let heard = [0, 1, 2].map(|zone| &zones[zone][..heard_of_each[zone]]).concat();
        cluster.pass(duration_ms, &heard, &[]);
        cluster.await_zone(&zones[0], 1000);
        assert_eq!(cluster.expired().len(), expired, "{heard_of_each:?} for {duration_ms} ms");
    }
}

#[test]
fn a_zone_of_three_tenures_keeps_its_allowance() {
    let mut cluster = Cluster::in_zones(9, 3, Meta::default());
    cluster.pass(1000, &[1, 2, 4, 5, 7, 8], &[]);
    cluster.pass(100, &[3, 6, 9], &[]);
    cluster.pass(1000, &[1, 2, 4, 5, 7, 8], &[]);
    cluster.await_zone(&[3, 6, 9], 1000);
    assert_eq!(cluster.expired(), [0; 0]);
}

#[test]
fn in_a_crowd_only_the_last_few_awaited_have_a_short_lease_and_only_once_resends_have_paused() {
    let (mut cluster, _) = crowd();
    cluster.pass(500, &Vec::from_iter(5..=60), &[]);
    cluster.await_zone(&[1, 2, 3, 4], 1000);
    cluster.await_zone(&[1, 2, 3], 0);
    assert_eq!(cluster.expired(), [0; 0]);
    cluster.await_zone(&[1, 2, 3], 100);
    assert_eq!(cluster.expired(), [1, 2, 3]);
}

#[test]
fn version_25_keeps_its_rules_and_a_tenure_names_its_zone_after_the_upgrade() {
    let mut meta = Meta::before_any_entry();
    meta.enter(ClusterVersion(25));
    let mut cluster = Cluster::in_zones(60, 3, meta);
    cluster.pass(500, &Vec::from_iter(5..=60), &[]);
    cluster.apply(MetaRequest::Await { tenures: (1..=4).map(Tenure).collect(), waited_ms: 0 });
    assert_eq!(cluster.expired(), [1, 2, 3, 4]);

    cluster.meta.enter(ClusterVersion::SILENT_ZONES);
    let known = cluster.meta.view();
    assert!(known.members.iter().all(|member| member.profile.zone.is_none()));
    assert_eq!(cluster.begin(7, 0), 7);
    let renewal = Renewal { revision: known.revision, ..cluster.renewal(8) };
    let Reply::Changes(changes) = cluster.apply(MetaRequest::Renew(renewal)) else { panic!() };
    let view = changes.applied_to(&known).unwrap();
    assert_eq!(view.member(Tenure(7)).unwrap().profile.zone.as_deref(), Some("1"));
}

#[test]
fn a_tenure_is_gone_only_once_it_has_missed_a_renewal() {
    let mut cluster = Cluster::of(2);
    cluster.pass(200, &[1], &[]);
    cluster.report(1, &[], &[2]);
    assert_eq!(cluster.failure_detector(), []);
    cluster.pass(100, &[1], &[]);
    cluster.report(1, &[], &[2]);
    assert_eq!(cluster.failure_detector(), [(2, ExpiryReason::Gone)]);
}

#[test]
fn beginning_again_replaces_but_a_repeat_does_not() {
    let mut cluster = Cluster::of(1);
    assert_eq!([cluster.begin(1, 7), cluster.begin(1, 7), cluster.begin(1, 0)], [2, 2, 1]);
    assert_eq!(cluster.failure_detector(), [(1, ExpiryReason::Replaced)]);
}

#[test]
fn it_takes_most_of_the_others_to_call_a_tenure_unreachable() {
    let mut cluster = Cluster::of(3);
    cluster.report(2, &[1, 1, 2, 99], &[]);
    assert_eq!(
        (cluster.failure_detector(), cluster.meta.view().suspects),
        (vec![], vec![Tenure(1)])
    );
    cluster.report(3, &[1], &[]);
    assert_eq!(cluster.failure_detector(), [(1, ExpiryReason::Unreachable)]);
    assert_eq!(cluster.meta.view().suspects, []);
}

#[test]
fn a_paused_tenure_keeps_its_whole_lease_however_many_accuse_it() {
    let mut cluster = Cluster::of(3);
    cluster.pass(500, &[1, 2], &[]);
    cluster.pass(1400, &[1, 2], &[3]);
    assert_eq!(cluster.failure_detector(), []);
}

#[test]
fn a_total_snapshot_unseats_the_youngest_first_and_one_a_second() {
    let mut cluster = Cluster::of(3);
    cluster.report(1, &[2, 3], &[]);
    cluster.pass(1000, &[2, 3, 1], &[1, 2, 3]);
    assert_eq!(cluster.failure_detector(), [(3, ExpiryReason::Unreachable)]);
    cluster.pass(5000, &[2, 3, 1], &[1, 2, 3]);
    assert_eq!(
        cluster.failure_detector(),
        [(2, ExpiryReason::Unreachable), (3, ExpiryReason::Unreachable)]
    );
}

#[test]
fn a_tenure_with_an_expiry_accuses_nobody() {
    let mut cluster = Cluster::of(3);
    cluster.report(3, &[1], &[]);
    cluster.apply(MetaRequest::Resign(Tenure(3)));
    cluster.pass(500, &[2], &[]);
    cluster.report(3, &[1, 2], &[1]);
    assert_eq!(cluster.failure_detector(), [(3, ExpiryReason::Resigned)]);
    assert_eq!(cluster.meta.view().suspects, []);
}

#[test]
fn only_news_raises_the_revision() {
    let mut cluster = Cluster::of(4);
    assert!(matches!(cluster.report(1, &[2], &[]), Reply::Changes(_)));
    assert_eq!(cluster.report(1, &[2], &[]), Reply::Done);
    assert_eq!(cluster.report(2, &[], &[]), Reply::Done);
    assert!(matches!(cluster.report(1, &[], &[]), Reply::Changes(_)));
}

#[test]
fn a_tenure_retires_only_after_an_expiry_and_can_still_learn_of_it() {
    let (mut cluster, tenure) = (Cluster::of(1), Tenure(1));
    let known @ View { revision, .. } = cluster.meta.view();
    cluster.apply(MetaRequest::Retire(tenure));
    assert!(!cluster.meta.view().has_ended(tenure));
    cluster.apply(MetaRequest::Resign(tenure));
    cluster.apply(MetaRequest::Retire(tenure));
    let renewal = Renewal { revision, ..cluster.renewal(1) };
    let reply = cluster.apply(MetaRequest::Renew(renewal));
    let Reply::Changes(changes) = reply else { panic!("a renewal got {reply:?}") };
    assert!(changes.applied_to(&known).unwrap().is_retired(tenure));
}

#[test]
fn a_late_repeat_of_a_deploy_rolls_nothing_back() {
    let mut cluster = Cluster::of(0);
    let deploy = |nonce: u64| MetaRequest::Deploy {
        code: nonce.to_string().into(),
        nonce,
        note: Default::default(),
        replaces: None,
        by: None,
    };
    for nonce in (1..=20).chain([1]) {
        assert_eq!(cluster.apply(deploy(nonce)), Reply::Deployed(DeploymentId(nonce)));
    }
    assert_eq!(cluster.meta.view().deployment, DeploymentId(20));
    assert_eq!(cluster.apply(MetaRequest::Code(DeploymentId(19))), Reply::Code(Some("19".into())));
    assert_eq!(cluster.apply(MetaRequest::Code(DeploymentId(1))), Reply::Code(None));
}

#[test]
fn a_stalled_journal_ends_a_tenure_unless_most_are_stalled() {
    let mut cluster = Cluster::of(3);
    cluster.stalled = vec![1, 2, 3];
    cluster.pass(10_000, &[1, 2, 3], &[]);
    cluster.stalled = vec![2];
    cluster.pass(1000, &[1, 2, 3], &[]);
    assert_eq!(cluster.failure_detector(), []);
    cluster.pass(1000, &[1, 2, 3], &[]);
    assert_eq!(cluster.failure_detector(), [(2, ExpiryReason::Stalled)]);
}

#[test]
fn the_horizon_neither_leaps_nor_falls_with_the_wall_clock() {
    const DAY_MS: u64 = 86_400_000;
    let mut cluster = Cluster::of(1);
    let set_ms = cluster.wall_ms - 10_000;
    let window = IdWindow { length_ms: Some(10_000), horizon_ms: set_ms };
    cluster.apply(MetaRequest::SetIdWindow { window, revision: 0, by: None });
    let moved_ms = |cluster: &Cluster| cluster.meta.view().id_window.horizon_ms - set_ms;

    cluster.wall_ms += DAY_MS;
    cluster.pass(8000, &[1], &[]);
    let ahead_ms = moved_ms(&cluster);
    assert!((8000..10_000).contains(&ahead_ms), "{ahead_ms}");
    cluster.wall_ms -= 2 * DAY_MS;
    cluster.pass(8000, &[1], &[]);
    assert_eq!(moved_ms(&cluster), ahead_ms);
}

#[test]
fn the_expiry_horizon_trails_two_clocks_and_never_leaps_or_falls() {
    const DAY_MS: u64 = 86_400_000;
    let mut cluster = Cluster::of(1);
    let (now_ms, first_ms) = (cluster.wall_ms, cluster.wall_ms - 60_000);
    let moved_ms = |cluster: &mut Cluster, now_ms| {
        cluster.apply(MetaRequest::AdvanceExpiry { now_ms });
        cluster.meta.view().expired_before_ms - first_ms
    };
    assert_eq!(moved_ms(&mut cluster, now_ms + DAY_MS), 0, "a worker's clock is ahead");
    cluster.wall_ms += DAY_MS;
    cluster.pass(1000, &[1], &[]);
    assert_eq!(moved_ms(&mut cluster, now_ms + 1000), 1000, "the store's is");
    cluster.pass(1000, &[1], &[]);
    assert_eq!(moved_ms(&mut cluster, now_ms + DAY_MS), 3000, "both are");
    assert_eq!(moved_ms(&mut cluster, now_ms - DAY_MS), 3000);

    cluster.pass(1000, &[1], &[]);
    cluster.apply(MetaRequest::HoldSnapshot { nonce: 1, is_stalled: false });
    assert_eq!(moved_ms(&mut cluster, now_ms + DAY_MS), 3000, "a snapshot is open");
}

#[test]
fn a_late_setting_of_the_id_window_does_not_undo_a_newer_one() {
    let mut cluster = Cluster::of(1);
    let setting = |cluster: &Cluster, length_ms, horizon_ms| MetaRequest::SetIdWindow {
        window: IdWindow { length_ms, horizon_ms },
        revision: cluster.meta.view().revision,
        by: None,
    };
    let older = setting(&cluster, Some(1000), 7);
    cluster.apply(older.clone());
    cluster.apply(setting(&cluster, None, 0));
    cluster.apply(older);
    assert_eq!(cluster.meta.view().id_window, IdWindow { length_ms: None, horizon_ms: 7 });
}

#[test]
fn only_the_most_accused_few_are_named_as_suspects() {
    let mut cluster = Cluster::of(40);
    cluster.report(1, &Vec::from_iter(2..=40), &[]);
    cluster.report(2, &[40], &[]);
    let suspects = cluster.meta.view().suspects;
    assert_eq!((suspects.len(), suspects.first()), (8, Some(&Tenure(40))));
}

#[test]
fn a_renewal_brings_only_the_members_that_have_changed() {
    let mut cluster = Cluster::of(40);
    let known = cluster.meta.view();
    cluster.apply(MetaRequest::Resign(Tenure(7)));
    let between = cluster.meta.view();
    cluster.apply(MetaRequest::Retire(Tenure(7)));
    cluster.begin(9, 1);
    let renewal =
        Renewal { serving: DeploymentId(1), revision: known.revision, ..cluster.renewal(1) };
    let Reply::Changes(changes) = cluster.apply(MetaRequest::Renew(renewal)) else { panic!() };

    let changed: Vec<_> = changes.view.members.iter().map(|member| member.tenure.0).collect();
    assert_eq!(changed, [1, 9, 41]);
    assert_eq!(changes.clone().applied_to(&known), Some(cluster.meta.view()));
    assert_eq!(changes.clone().applied_to(&between), Some(cluster.meta.view()));
    assert_eq!(changes.applied_to(&View::default()), None);
}

#[test]
fn a_tenure_lasts_while_its_worker_is_still_asking_for_it() {
    let mut cluster = Cluster::of(2);
    for _ in 0..30 {
        cluster.pass(200, &[1], &[]);
        assert_eq!(cluster.begin(2, 0), 2);
    }
    assert_eq!(cluster.failure_detector(), []);
}

#[test]
fn a_late_renewal_earns_grace_for_that_tenure_alone_and_it_wears_off() {
    let mut cluster = Cluster::of(3);
    cluster.pass(1000, &[1, 2], &[]);
    cluster.report(3, &[], &[]);
    cluster.pass(3000, &[1], &[]);
    assert_eq!(cluster.failure_detector(), [(2, ExpiryReason::Expired)]);
    cluster.pass(20_000, &[1, 3], &[]);
    cluster.pass(2000, &[1], &[]);
    assert_eq!(
        cluster.failure_detector(),
        [(2, ExpiryReason::Expired), (3, ExpiryReason::Expired)]
    );
}

#[test]
fn while_several_renew_late_every_expiry_waits_but_not_for_ever() {
    let mut cluster = Cluster::of(5);
    cluster.pass(1400, &[1, 2, 3], &[]);
    cluster.pass(100, &[1, 2, 3, 4, 5], &[]);
    cluster.stalled = vec![3];
    cluster.pass(2000, &[2, 3, 4, 5], &[2]);
    assert_eq!(cluster.failure_detector(), []);
    cluster.pass(2000, &[2, 3, 4, 5], &[2]);
    let due =
        [(1, ExpiryReason::Expired), (2, ExpiryReason::Unreachable), (3, ExpiryReason::Stalled)];
    assert_eq!(cluster.failure_detector(), due);
}

#[test]
fn a_tenure_that_only_waits_for_a_busy_store_is_given_longer() {
    let mut cluster = Cluster::of(3);
    (cluster.stalled, cluster.stall) = (vec![2], Stall::Waiting);
    cluster.pass(5000, &[1, 2, 3], &[]);
    assert_eq!(cluster.failure_detector(), []);
    cluster.pass(100, &[1, 2, 3], &[]);
    assert_eq!(cluster.failure_detector(), [(2, ExpiryReason::Stalled)]);
}

#[test]
fn among_many_workers_a_few_jurors_decide() {
    let mut cluster = Cluster::of(300);
    let probers = cluster.meta.view().probers(Tenure(1));
    assert_eq!(probers.len(), 15);
    for prober in &probers[..8] {
        assert_eq!(cluster.failure_detector(), []);
        cluster.report(prober.0, &[1], &[]);
    }
    assert_eq!(cluster.failure_detector(), [(1, ExpiryReason::Unreachable)]);
}

#[test]
fn a_stall_that_ended_earns_grace_for_the_next() {
    let mut cluster = Cluster::of(3);
    for (stalled, duration_ms) in [(vec![2], 1000), (vec![], 100), (vec![2], 3000)] {
        cluster.stalled = stalled;
        cluster.pass(duration_ms, &[1, 2, 3], &[]);
    }
    assert_eq!(cluster.failure_detector(), []);
}

#[test]
fn one_flapping_link_does_not_save_a_tenure_that_most_cannot_reach() {
    let mut cluster = Cluster::of(6);
    for _ in 0..20 {
        cluster.report(6, &[1], &[]);
        cluster.report(6, &[], &[]);
        cluster.pass(200, &[1, 2, 3, 4, 5], &[1]);
    }
    assert_eq!(cluster.failure_detector(), [(1, ExpiryReason::Unreachable)]);
}

#[test]
fn an_accusation_that_was_withdrawn_earns_grace_for_the_next() {
    let mut cluster = Cluster::of(3);
    cluster.report(2, &[1], &[]);
    cluster.report(2, &[], &[]);
    cluster.pass(1000, &[1, 2, 3], &[1]);
    assert_eq!(cluster.failure_detector(), []);
    cluster.pass(1000, &[1, 2, 3], &[1]);
    assert_eq!(cluster.failure_detector(), [(1, ExpiryReason::Unreachable)]);
}

#[test]
fn a_revoked_token_changes_neither_code_nor_window_though_its_request_comes_late() {
    let (mut meta, by) = (Meta::default(), Some([7; 32]));
    let (code, note) = ("code".into(), Default::default());
    let window = IdWindow { length_ms: Some(60_000), horizon_ms: 5 };
    let before = meta.view();
    for late in [
        MetaRequest::Deploy { code, nonce: 1, note, replaces: None, by },
        MetaRequest::SetIdWindow { window, revision: before.revision, by },
    ] {
        assert_eq!(meta.apply(late, 0), Reply::Revoked);
    }
    assert_eq!(meta.view(), before);
}
