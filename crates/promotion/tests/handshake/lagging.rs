//! An archive that takes longer to put a cut than the primary takes to make one.

use leaseflow_promotion::{Prospect, Showing, Sight, Signs, Step, Takeover};
use leaseflow_protocol::standby::{Followed, Following, LANES, Pulse};
use leaseflow_protocol::time::{Tick, Timeline};

fn signs(now_ms: u64, written: u64) -> Signs {
    let pulse = Some(Pulse { tick: Tick::at(now_ms), nonce: now_ms });
    Signs { timeline: Timeline(1), cut: Some((Tick(written), 0)), pulse, answer: None }
}

#[test]
fn a_primary_is_not_stopped_while_its_cuts_fall_ever_further_behind() {
    let (url, owner, after, pages, good_from, first_part) = Default::default();
    let timeline = Timeline(1);
    let followed =
        Followed { url, owner, timeline, after, pages, good_from, first_part, opening: None };
    let mut takeover = Takeover::default();
    let mut look = |now_ms, written: u64| {
        let lanes = (0..LANES).map(|lane| (lane, written.saturating_sub(lane).div_ceil(LANES)));
        let following =
            Following { released: written, lanes: lanes.collect(), ..Following::default() };
        let sight = Sight { followed: signs(now_ms, written), following, ..Sight::default() };
        takeover.poll(now_ms, &followed, &sight)
    };
    for written in 20..200 {
        assert_eq!(look(1200 * written, written), Step::AwaitPrimary);
    }
    assert_eq!([look(240_000, 478), look(240_100, 478)], [Step::Check(Tick(478)), Step::Claim]);
}

#[test]
fn a_planned_promotion_is_refused_while_a_large_lag_grows_and_not_while_it_is_steady() {
    let watch = |ms_per_cut: u64| {
        let mut prospect = Prospect::default();
        (0..).find_map(|cuts| {
            let now_ms = 20_000 + ms_per_cut * cuts;
            prospect.observe(now_ms, signs(now_ms, 20 + cuts))
        })
    };
    assert_eq!(watch(1200), Some(Showing::FallsBehind(14_500)));
    assert_eq!([watch(500), watch(100)], [Some(Showing::Lives); 2]);
}
