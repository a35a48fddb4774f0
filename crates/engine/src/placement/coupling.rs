//! Which hot keys cannot be placed apart from the others.
//!
//! A workflow's hottest key *leads* it. A city's fees lead all the work on that city's promos, so if
//! the fees are shed, the promos follow, and nothing is left to fetch. But say that any market is traded
//! against any other. Then each that is shed must be borrowed back, and a busy worker only gets busier.
//!
//! Such a key is *coupled*: most of its workflows have a hot key that was last led by another, or wait for
//! another worker's key. It is not shed for load, and goes to where its work comes from, however busy that is.
//! But one that is *tied* to hotter keys stays with them, and moves only once they have.
//!
//! The same test says whether a value is *dense*: whether its followers would be coupled if it were split,
//! and so led them no more. A city of a few busy drivers and promos is. Whole, it keeps them all at one
//! worker. Split, each ride would have to fetch a driver that another worker is using. So it stays whole.

use leaseflow_protocol::Key;

use super::directory::{Placement, Resident};
use super::usage::Weight;

/// Each such run would wait a commit for its key, and hold up that key's other runs.
const DENSE_SHARE_MIN: f32 = 1.0 / 16.0;

impl Resident {
    pub(super) fn is_dense(&self) -> bool {
        self.dense_uses > DENSE_SHARE_MIN * self.uses_here
    }

    /// Whether hotter keys here lead a third of its work. Anywhere else it would be on loan all the
    /// time. Where that work enters is no guide, since clients may follow a route to its last home.
    pub(super) fn is_tied(&self) -> bool {
        3.0 * self.following_uses > self.uses_here
    }

    pub(super) fn is_coupled(&self) -> bool {
        2.0 * self.coupled_uses > self.uses_here
    }
}

impl Placement {
    /// Notes that one workflow used these hot keys, which are at home here.
    pub(crate) fn record_company(&mut self, keys: &[(&Key, Weight)], has_asked: bool) {
        let Some((leader, _)) = keys.iter().max_by_key(|(_, weight)| *weight) else { return };
        let (hash, mut has_any_changed) = (leader.stable_hash(), false);
        let followers = keys.iter().map(|(key, _)| key).filter(|key| *key != leader);
        let others = keys.iter().filter(|(key, _)| key != leader);
        let deputy = others.max_by_key(|(_, weight)| *weight).map(|(key, _)| key.stable_hash());
        let mut has_new_deputy = false;
        for key in followers.chain([leader]) {
            let Some(resident) = self.residents.get_mut(*key) else { continue };
            let has_changed = if key == leader { has_any_changed } else { resident.leader != hash };
            if key == leader {
                resident.dense_uses += f32::from(has_new_deputy);
            } else {
                resident.record_following(1.0, self.reviewed_ms);
                has_new_deputy |= resident.deputy.is_some() && resident.deputy != deputy;
                resident.deputy = deputy;
            }
            resident.coupled_uses += f32::from(has_changed || has_asked);
            (resident.leader, has_any_changed) = (hash, has_any_changed || has_changed);
        }
    }
}
