//! Scripts of the lease, and of the guard that calls for it.

use leaseflow_promotion::{Guardian, Lookout, Service, Sight, Step, Takeover, Ward};
use leaseflow_protocol::archive::{ArchiveRequest, Setting};
use leaseflow_protocol::guard::{Guard, GuardRequest, Marks};
use leaseflow_protocol::standby::Consent;
use leaseflow_protocol::store::{MetaRequest, Reply};
use leaseflow_protocol::time::Timeline;

use crate::Site;
use crate::races::followed;

fn guard(number: u64) -> Guard {
    Guard { url: "here".to_owned(), owner: String::new(), number, is_abandoned: false }
}

fn awake_until(lookout: &mut Lookout, now_ms: u64) -> Service {
    (0..=now_ms).step_by(500).for_each(|ms| lookout.handle_tick(ms));
    lookout.poll(now_ms, Some(&guard(1)))
}

#[test]
fn a_lease_runs_from_the_start_of_a_look_and_a_later_look_renews_it() {
    let mut lookout = Lookout::default();
    assert_eq!(awake_until(&mut lookout, 29_000), Service::Lapsed);
    lookout.handle_look(1000, Some("here"), false);
    assert_eq!(awake_until(&mut lookout, 30_999), Service::Open);
    assert_eq!(awake_until(&mut lookout, 31_000), Service::Lapsed);
    assert_eq!(lookout.poll(31_000, None), Service::Open);
    lookout.handle_look(31_000, Some("here"), false);
    lookout.handle_look(500, Some("here"), false);
    assert_eq!(awake_until(&mut lookout, 60_000), Service::Open);
}

#[test]
fn a_worker_that_woke_with_an_old_view_has_no_lease_from_where_that_made_it_look() {
    for url in [None, Some("elsewhere")] {
        let mut lookout = Lookout::default();
        lookout.handle_look(1000, url, false);
        assert_eq!(awake_until(&mut lookout, 1000), Service::Lapsed);
    }
}

/// When it concludes, if each look takes `look_ms`, and some fail.
fn concluded_ms(look_ms: u64, claimed_ms: u64, is_guarded: impl Fn(u64) -> bool) -> Option<u64> {
    let (mut takeover, consent) = (Takeover::default(), Consent::DataLoss);
    (0..200_000).step_by(look_ms as usize).find(|&now_ms| {
        if now_ms == 20_000 {
            takeover.handle_failure();
        }
        let (is_guarded, ended_ms) = (is_guarded(now_ms), now_ms + look_ms);
        let is_claimed = now_ms >= claimed_ms;
        let sight = Sight { is_claimed, is_guarded, consent, ended_ms, ..Sight::default() };
        matches!(takeover.poll(now_ms, &followed(), &sight), Step::Conclude(_))
    })
}

#[test]
fn a_standby_waits_35_s_from_the_end_of_the_look_that_saw_both_its_claim_and_a_guard() {
    assert_eq!(concluded_ms(1000, 0, |_| true), Some(36_000));
    assert_eq!(concluded_ms(1000, 50_000, |_| true), Some(86_000));
    assert_eq!(concluded_ms(5000, 0, |_| true), Some(40_000));
    assert_eq!(concluded_ms(1000, 0, |now_ms| now_ms >= 60_000), Some(96_000));
    assert_eq!(concluded_ms(1000, 0, |now_ms| now_ms < 30_000), None);
}

#[test]
fn a_guard_is_lifted_minutes_after_its_standby_has_ended_and_an_outage_does_not_count() {
    let (mut guardian, marks) = (Guardian::default(), Marks { held: 1, lifted: 0 });
    let mut look =
        |second: u64, request| guardian.poll(1000 * second, Some(&guard(1)), (request, marks));
    assert_eq!(look(0, Some(b"7")), Ward::Rest);
    assert!((1000..1299).all(|second| look(second, Some(b"7")) == Ward::Rest));
    assert_eq!(look(1299, Some(b"7")), Ward::Withdraw);
    assert!((1300..1310).all(|second| look(second, None) == Ward::Rest));
    assert_eq!(look(1310, None), Ward::Lift(1));
}

#[test]
fn a_guard_that_the_store_has_forgotten_or_a_copy_has_lifted_is_raised_again() {
    let poll = |guard: Option<&Guard>, request: Option<&[u8]>, lifted| {
        Guardian::default().poll(0, guard, (request, Marks { held: 3, lifted }))
    };
    assert_eq!(poll(None, None, 2), Ward::Raise(3));
    assert_eq!(poll(Some(&guard(3)), Some(b"7"), 3), Ward::Raise(3));
    assert_eq!(poll(None, None, 3), Ward::Rest);
}

#[test]
fn a_guard_outlasts_an_archive_that_turns_itself_off_and_no_late_request_ends_the_next() {
    let mut site = Site::default();
    let start = |site: &mut Site, url: &str| {
        let (setting, seen) =
            (Some(Setting { url: url.to_owned(), keep_ms: 1 }), site.progress().settings);
        site.ask(MetaRequest::Archive(ArchiveRequest::Set {
            setting,
            after: Timeline(0),
            seen,
            by: None,
        }))
    };
    start(&mut site, "here");
    site.tell(ArchiveRequest::Guard(GuardRequest::Raise(0)));
    let timeline = site.progress().archiving.unwrap().timeline;
    site.tell(ArchiveRequest::Yield(timeline));
    assert_eq!(site.meta.view().guard_in_force(), Some(&guard(1)));
    assert!(matches!(start(&mut site, "elsewhere"), Reply::Refused(_)));
    site.tell(ArchiveRequest::Guard(GuardRequest::Abandon(1)));
    assert_eq!(site.meta.view().guard_in_force(), None);
    start(&mut site, "elsewhere");
    for request in [GuardRequest::Raise(0), GuardRequest::Abandon(1), GuardRequest::Lift(1)] {
        site.tell(ArchiveRequest::Guard(request));
    }
    assert_eq!(
        site.meta.view().guard_in_force(),
        Some(&Guard { url: "elsewhere".to_owned(), ..guard(2) })
    );
}
