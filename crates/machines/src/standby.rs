//! How far a [standby](leaseflow_protocol::standby) has got, and where it is to end (rule 22).

use leaseflow_protocol::FencingToken;
use leaseflow_protocol::load::Load;
use leaseflow_protocol::standby::{Followed, Following, LANES, Promotion, StandbyRequest};

pub(crate) fn apply(standby: &mut Following, request: StandbyRequest, wall_ms: u64) {
    match request {
        StandbyRequest::Release(parts) if standby.promotion <= Promotion::Asked => {
            standby.released = standby.released.max(parts);
        }
        StandbyRequest::Loaded(part) if part == standby.next_in(part % LANES) => {
            *standby.lanes.entry(part % LANES).or_default() += 1;
        }
        StandbyRequest::Reached(unix_ms) => {
            standby.latest_ms = standby.latest_ms.max(Some(unix_ms))
        }
        StandbyRequest::Trouble(message) => standby.trouble = Some((message, wall_ms)),
        StandbyRequest::WantGuard(is_wanted) => standby.wants_no_guard = !is_wanted,
        StandbyRequest::Guarded(is_guarded) => standby.is_guarded = is_guarded,
        StandbyRequest::Promote(_) => standby.promotion = standby.promotion.max(Promotion::Asked),
        StandbyRequest::Conclude { parts, is_whole }
            if standby.promotion == Promotion::Asked && !standby.is_past_base_of(parts) =>
        {
            standby.released = standby.released.max(parts);
            standby.promotion = Promotion::Concluded { is_whole };
        }
        _ => {}
    }
}

/// No cut is later than when it was loaded, whatever its date. So a fast clock hides no lag.
pub(crate) fn reach(standby: &mut Following, cut_ms: u64, wall_ms: u64) {
    standby.latest_ms = standby.latest_ms.max(Some(cut_ms)).min(Some(wall_ms));
}

/// Gives the load as it then is, unless the standby has moved on since it had so many `released`.
pub(crate) fn cross(
    standby: &mut Following,
    load: &Load,
    released: u64,
    (source, token): (String, FencingToken),
) -> Option<Load> {
    let (left, next) = (Followed::of(load)?, Followed::named(&source)?);
    if standby.released != released || standby.promotion > Promotion::Asked && !load.is_in_doubt() {
        return None;
    }
    *standby = Following {
        released: next.parts_through(next.good_from),
        lanes: (0..LANES).map(|lane| (lane, next.first_part / LANES)).collect(),
        promotion: standby.promotion.min(Promotion::Asked),
        trouble: None,
        ..*standby
    };
    let token = token.max(FencingToken(left.token_of(released, load.token).0 + 1));
    Some(Load { revision: load.revision + 1, source, token, parts: 0, ..load.clone() })
}

#[cfg(test)]
mod tests {
    use StandbyRequest::{Conclude, Loaded, Promote, Release};

    use super::*;

    fn after(requests: impl IntoIterator<Item = StandbyRequest>) -> Following {
        let mut standby = Following::default();
        requests.into_iter().for_each(|request| apply(&mut standby, request, 0));
        standby
    }

    #[test]
    fn rule_22_a_promotion_ends_at_the_last_part_that_was_ever_released() {
        let conclude = |parts| Conclude { parts, is_whole: false };
        let late = [Release(11), Promote(None), conclude(12)];
        let standby = after([Release(9), Promote(None), conclude(7)].into_iter().chain(late));
        assert_eq!(standby.released, 9);
    }

    #[test]
    fn a_part_that_is_missing_holds_the_count_back_however_often_others_are_loaded() {
        let parts = || (0..100).filter(|part| *part != 40).flat_map(|it| [Loaded(it), Loaded(it)]);
        assert_eq!(after(parts()).loaded(), 40);
        assert_eq!(after(parts().chain([Loaded(40), Loaded(40 + LANES)])).loaded(), 100);
    }
}
