//! An archive that takes longer to put a cut than the primary takes to make one.

use leaseflow_promotion::{Sight, Signs, Step, Takeover};
use leaseflow_protocol::standby::{Followed, Following, LANES, Pulse};
use leaseflow_protocol::time::{Tick, Timeline};

#[test]
#[should_panic(expected = "known issue")]
fn a_primary_is_not_stopped_while_its_cuts_fall_ever_further_behind() {
    let (url, owner, after, pages, good_from, first_part) = Default::default();
    let timeline = Timeline(1);
    let followed =
        Followed { url, owner, timeline, after, pages, good_from, first_part, opening: None };
    let mut takeover = Takeover::default();
    for written in 20..200 {
        let now_ms = 1200 * written;
        let pulse = Some(Pulse { tick: Tick::at(now_ms), nonce: now_ms });
        let lanes = (0..LANES).map(|lane| (lane, written.saturating_sub(lane).div_ceil(LANES)));
        let sight = Sight {
            followed: Signs { timeline, cut: Some((Tick(written), 0)), pulse, answer: None },
            later: None,
            has_later_base: false,
            may_cross: true,
            is_claimed: false,
            following: Following {
                released: written,
                lanes: lanes.collect(),
                ..Following::default()
            },
            wall_ms: now_ms,
        };
        let step = takeover.poll(now_ms, &followed, &sight);
        assert_ne!(step, Step::Claim, "known issue: neither cluster serves for minutes");
    }
}
