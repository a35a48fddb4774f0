//! Scripts of a promotion and a crossing at once, which the simulation seldom comes across.

use leaseflow_promotion::{Lookout, Service, Sight, Signs, Step, Takeover};
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::standby::StandbyRequest::{Conclude, Cross, Promote, Release};
use leaseflow_protocol::standby::{Consent, Followed, Following, Promotion};
use leaseflow_protocol::store::MetaRequest;
use leaseflow_protocol::time::{Tick, Timeline};

use crate::Site;

pub(crate) fn followed() -> Followed {
    let ((url, owner), timeline) = (Default::default(), Timeline(1));
    Followed {
        url,
        owner,
        timeline,
        after: Tick(1),
        pages: 1,
        good_from: Tick(2),
        first_part: 0,
        opening: None,
    }
}

#[test]
fn what_is_said_of_a_base_changes_nothing_after_a_crossing() {
    let (mut site, source) = (Site::default(), followed().source());
    let load = Box::new(Load { revision: 1, stage: LoadStage::Loading, source, ..Load::default() });
    site.ask(MetaRequest::ReplaceLoad { load, tenures: 0, by: None });
    let next = followed().next(Timeline(2), Tick(50)..Tick(51), 1);
    let cross = Cross { released: 5, to: next.source(), token: Default::default() };
    let late = [Release(9), cross.clone(), Conclude { parts: 9, is_whole: true }];
    for request in [Release(5), Promote(None), cross].into_iter().chain(late) {
        site.tell(ArchiveRequest::Standby(request));
    }
    let Following { released, promotion, .. } = site.progress().standby;
    assert_eq!((released, promotion), (next.parts_through(Tick(51)), Promotion::Asked));
    assert_eq!(site.meta.view().load.unwrap().revision, 2);
}

#[test]
fn a_standby_does_not_open_short_of_a_base_that_its_dead_primary_has_left() {
    let sight = Sight {
        followed: Signs { timeline: Timeline(1), ..Signs::default() },
        later: Some(Signs { timeline: Timeline(2), ..Signs::default() }),
        has_later_base: true,
        is_claimed: true,
        consent: Consent::PrimaryIsStopped,
        ..Sight::default()
    };
    let mut takeover = Takeover::default();
    for second in 0..100 {
        assert_eq!(takeover.poll(1000 * second, &followed(), &sight), Step::AwaitLoading);
    }
}

#[test]
fn a_worker_that_wakes_waits_for_a_look_that_began_since_but_not_for_ever() {
    let mut lookout = Lookout::default();
    lookout.handle_tick(1000);
    assert_eq!(lookout.poll(9000, None), Service::Waiting);
    lookout.handle_tick(9000);
    lookout.handle_look(1000, None, false);
    for now_ms in (9000..60_000).step_by(500) {
        lookout.handle_tick(now_ms);
        assert_eq!(lookout.poll(now_ms, None) == Service::Open, now_ms >= 14_000);
    }
}
