//! What the membership service keeps for cuts that are yet to be written.

use std::collections::BTreeMap;

use leaseflow_machines::Meta;
use leaseflow_protocol::archive::{ArchiveRequest, Gap, Progress, Report, Setting, Uploaded};
use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::standby::StandbyRequest;
use leaseflow_protocol::store::{MetaRequest, Reply};
use leaseflow_protocol::time::{Archiving, Tick, Timeline};
use leaseflow_protocol::version::{ClusterVersion, Program};
use leaseflow_protocol::{Tenure, Value};

const PORTIONS_BYTES: usize = 4 << 10;

struct Cluster {
    meta: Meta,
    wall_ms: u64,
}

/// Half of the tenures have none.
fn portions_of(tenure: Tenure) -> Value {
    vec![tenure.0 as u8; PORTIONS_BYTES * (tenure.0 as usize % 2)].into()
}

impl Cluster {
    fn new(version: ClusterVersion) -> Self {
        let mut cluster = Self { meta: Meta::before_any_entry(), wall_ms: 0 };
        cluster.meta.enter(version);
        for number in 0..300 {
            let [name, url, peer_address] = [number; 3].map(|it| it.to_string());
            let (lease_timeout_ms, program) = (600_000, Program::default());
            let profile =
                Profile { name, url, peer_address, lease_timeout_ms, program, zone: None };
            cluster.meta.apply(MetaRequest::Begin { profile, nonce: 0 }, 0);
        }
        let setting = Some(Setting { url: "url".into(), keep_ms: u64::MAX });
        cluster.ask(ArchiveRequest::Set { setting, after: Timeline(0), seen: 0, by: None });
        cluster
    }

    fn ask(&mut self, request: ArchiveRequest) -> Progress {
        match self.meta.apply(MetaRequest::Archive(request), self.wall_ms) {
            Reply::Archive(progress) => *progress,
            _ => Progress::default(),
        }
    }

    /// Every tenure reports a segment for each tick, several times.
    fn run_for(&mut self, length_ms: u64) {
        for _ in 0..length_ms / 100 {
            self.wall_ms += 100;
            let Archiving { timeline, clock_ms, .. } =
                self.ask(ArchiveRequest::Status).archiving.unwrap();
            let tick = Tick::at(clock_ms).previous();
            for tenure in self.meta.view().live().map(|member| member.tenure) {
                let uploaded = Uploaded { closed: Some(tick), exposed: None };
                let report =
                    Report { timeline, tenure, tick, uploaded, segments: vec![(tick, false)] };
                self.ask(match self.meta.version() {
                    ClusterVersion::ARCHIVE => ArchiveRequest::Report(report),
                    _ => ArchiveRequest::ReportWithPortions(
                        report,
                        [(tick, portions_of(tenure))].into(),
                    ),
                });
            }
        }
    }
}

#[test]
fn cuts_that_wait_keep_only_so_many_portions_and_name_the_segments_that_have_the_rest() {
    let mut cluster = Cluster::new(ClusterVersion::REPORTED_PORTIONS);
    // The second backlog finds all the room that the first did.
    for _ in 0..2 {
        cluster.run_for(20_000);
        let (mut kept_bytes, mut dropped) = (0, 0);
        while let Progress { resolved, portions, archiving, .. } =
            cluster.ask(ArchiveRequest::Resolved)
            && let Some((tick, cut)) = resolved.first()
        {
            assert!(portions[tick].keys().eq(&cut.tenures));
            for (&tenure, kept) in &portions[tick] {
                let own = portions_of(tenure);
                assert!(kept.as_ref().map_or(!own.is_empty(), |kept| *kept == own));
                kept_bytes += kept.as_ref().map_or(0, |it| it.len());
                dropped += usize::from(kept.is_none());
            }
            cluster.ask(ArchiveRequest::Written(archiving.unwrap().timeline, *tick));
        }
        assert!(kept_bytes == 4 << 20 && dropped > 0, "{kept_bytes} bytes, and {dropped} dropped");
    }
}

#[test]
fn the_previous_release_is_given_cuts_to_write_only_while_their_portions_are_objects() {
    for version in [ClusterVersion::ARCHIVE, ClusterVersion::REPORTED_PORTIONS] {
        let mut cluster = Cluster::new(version);
        cluster.run_for(5000);
        let Progress { resolved, portions, .. } = cluster.ask(ArchiveRequest::Status);
        assert_eq!(resolved.is_empty(), version > ClusterVersion::ARCHIVE);
        assert!(portions.values().all(BTreeMap::is_empty));
    }
}

#[test]
fn a_dead_tenures_segment_that_is_ahead_of_the_clock_ends_the_timeline() {
    let mut cluster = Cluster::new(ClusterVersion::AUDITS);
    cluster.run_for(2000);
    let now = |cluster: &mut Cluster| cluster.ask(ArchiveRequest::Status).archiving.unwrap();
    let (Archiving { timeline, .. }, ahead) = (now(&mut cluster), Tick(100_000));
    let tenure = cluster.meta.view().live().next().unwrap().tenure;
    let uploaded = Uploaded { closed: Some(Tick(u64::MAX)), exposed: None };
    let segments = vec![(ahead, false)];
    cluster.ask(ArchiveRequest::Report(Report {
        timeline,
        tenure,
        tick: Tick(0),
        uploaded,
        segments,
    }));
    let next = now(&mut cluster);
    assert!(next.timeline > timeline && next.clock_ms >= ahead.end_ms());

    // A restored store learns from the archive how far its clock had got.
    cluster.ask(ArchiveRequest::Overtake(next.timeline, (timeline, 3 * next.clock_ms)));
    assert!(now(&mut cluster).clock_ms > 3 * next.clock_ms);
}

#[test]
fn the_loss_of_all_that_was_kept_is_still_shown_once_there_is_a_new_base() {
    let mut cluster = Cluster::new(ClusterVersion::AUDITS);
    let oldest = cluster.meta.view().live().next().unwrap().tenure;
    let base = |progress: Progress, from_ms| {
        let timeline = progress.archiving.unwrap().timeline;
        ArchiveRequest::Restorable { timeline, after: Tick(1), from_ms, earliest_ms: from_ms }
    };
    let kept = cluster.ask(ArchiveRequest::Keep(oldest, 1));
    let timeline = cluster.ask(base(kept, 1000)).archiving.unwrap().timeline;
    let gap = Gap { from_ms: 999, to_ms: None, reason: "it was emptied".into() };
    let lost = cluster.ask(ArchiveRequest::Lost(timeline, gap.clone()));
    assert_eq!(lost.status.earliest_ms, None);
    assert_eq!(cluster.ask(base(lost, 5000)).status.gaps, [Gap { to_ms: Some(5000), ..gap }]);
}

#[test]
fn a_clock_that_goes_back_dates_cuts_only_if_the_workers_agree_with_it() {
    const HOUR_MS: u64 = 3_600_000;
    for workers_ms in [HOUR_MS, 2 * HOUR_MS + 3000] {
        let mut cluster = Cluster::new(ClusterVersion::STEADY_DATES);
        let date_of_next_cut = |cluster: &mut Cluster| {
            cluster.run_for(3000);
            let Progress { archiving, resolved, .. } = cluster.ask(ArchiveRequest::Resolved);
            let (timeline, after) = (archiving.unwrap().timeline, resolved.last().unwrap().0);
            cluster.ask(ArchiveRequest::Restorable { timeline, after, from_ms: 0, earliest_ms: 0 });
            cluster.ask(ArchiveRequest::Written(timeline, after)).status.latest_ms.unwrap()
        };
        cluster.wall_ms = 2 * HOUR_MS;
        date_of_next_cut(&mut cluster);
        cluster.wall_ms = HOUR_MS;
        cluster.meta.apply(MetaRequest::Clocks(Some((Tenure(1), workers_ms, 0))), HOUR_MS);
        assert!(date_of_next_cut(&mut cluster).abs_diff(workers_ms) <= 3000);
    }
}

#[test]
fn a_cut_that_is_dated_ahead_hides_no_lag_of_a_standby() {
    let mut cluster = Cluster::new(ClusterVersion::NEWEST);
    // The second is dated ahead, and the last is a late copy.
    for (cut_ms, wall_ms, latest_ms) in
        [(900, 1000, 900), (9000, 2000, 2000), (2900, 3000, 2900), (900, 4000, 2900)]
    {
        cluster.wall_ms = wall_ms;
        let progress = cluster.ask(ArchiveRequest::Standby(StandbyRequest::Reached(cut_ms)));
        assert_eq!(progress.standby.latest_ms, Some(latest_ms));
    }
}

/// Nothing is uploaded for 20 s, then one more tick is, and the archive is stopped. Gives how long after
/// the start of that outage the gap begins.
fn start_of_gap_ms(is_late: bool) -> u64 {
    let mut cluster = Cluster::new(ClusterVersion::NEWEST);
    cluster.run_for(3000);
    let Progress { archiving, resolved, .. } = cluster.ask(ArchiveRequest::Resolved);
    let (timeline, after) = (archiving.unwrap().timeline, resolved.last().unwrap().0);
    cluster.ask(ArchiveRequest::Restorable { timeline, after, from_ms: 0, earliest_ms: 0 });
    let (outage_ms, tick) = (cluster.wall_ms, after.next());
    for _ in 0..200 {
        cluster.wall_ms += 100;
        cluster.ask(ArchiveRequest::Status);
    }
    for tenure in cluster.meta.view().live().map(|member| member.tenure) {
        let uploaded = Uploaded { closed: Some(tick), exposed: None };
        let report = Report { timeline, tenure, tick, uploaded, segments: vec![(tick, is_late)] };
        cluster.ask(ArchiveRequest::Report(report));
    }
    let seen = cluster.ask(ArchiveRequest::Written(timeline, tick)).settings;
    let stop = ArchiveRequest::Set { setting: None, after: Timeline(0), seen, by: None };
    cluster.ask(stop).status.gaps[0].from_ms - outage_ms
}

#[test]
fn a_gap_begins_where_the_uploads_stopped() {
    assert!(start_of_gap_ms(false) <= 1000);
}

#[test]
fn a_gap_begins_there_though_a_late_segment_put_its_last_cuts_date_off() {
    assert!(start_of_gap_ms(true) <= 1000);
}

#[test]
fn a_cut_in_which_the_store_stalled_is_whole_only_until_the_stall() {
    let mut cluster = Cluster::new(ClusterVersion::NEWEST);
    cluster.run_for(3000);
    let stall_ms = cluster.wall_ms;
    cluster.wall_ms += 20_000;
    cluster.run_for(2000);
    let Progress { resolved, whole_ms, .. } = cluster.ask(ArchiveRequest::Resolved);
    let times = Vec::from_iter(resolved.iter().map(|(tick, cut)| (whole_ms[tick], cut.unix_ms)));
    let stalled = Vec::from_iter(times.iter().filter(|(whole_ms, date_ms)| whole_ms != date_ms));
    let [&(whole_ms, date_ms)] = stalled[..] else { panic!("{times:?}") };
    assert!(whole_ms <= stall_ms + 500 && date_ms >= stall_ms + 20_000, "{times:?}");
}
