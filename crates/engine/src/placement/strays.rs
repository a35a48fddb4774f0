//! Which hot keys clients should not be sent after.
//!
//! A key that is used with a hotter one comes to that one's home, wherever the rest of its work enters.
//! If clients followed it, all that work would seem to enter there, and it would never go back. So one
//! global key would collect the work of every key that it meets.
//!
//! Such a key may be *astray*. It gives no advice until it has moved, or its work is seen to be scattered.
//!
//! Nor does a key that has only just become hot. One stray request may have brought it here, a moment
//! before the rest of its work queued for it.

use leaseflow_protocol::membership::View;
use leaseflow_protocol::{Key, Tenure};

use super::directory::{Notice, Placement, Resident};
use super::usage::{Reason, Weight};
use crate::config::Config;

/// For this long after a key has come, advice that got out before it was known to be astray is retracted.
const RETRACTING_MS: u64 = 5000;
/// A key is new until the first review after it has been hot for this long.
const NEW_MS: u64 = 500;
/// Or until this many of its uses have entered at its home, which is more than stray there.
const OWN_USES: f32 = 48.0;

impl Resident {
    /// A new key is not at `home` by chance, once much of its work has entered there.
    pub(super) fn settle_if_used_at(&mut self, home: Tenure) {
        self.usage.is_new = self.usage.is_new && self.usage.uses_at(home) < OWN_USES;
    }

    /// Notes uses that a hotter key led. A new key cannot wait for its first review, since one
    /// forward teaches a client.
    pub(super) fn record_following(&mut self, uses: f32, reviewed_ms: u64) {
        self.following_uses += uses;
        self.usage.may_be_astray |= self.since_ms >= reviewed_ms && !self.was_shed();
    }

    /// Then it is away from its work on purpose.
    fn was_shed(&self) -> bool {
        matches!(self.reason, Reason::Shed)
    }
}

impl Placement {
    pub(super) fn review_strays(&mut self, config: &Config, view: &View) {
        let worker_count = view.live().count();
        for resident in self.residents.values_mut() {
            let may_be_astray = match resident.invited {
                Some(_) => !resident.is_shed,
                None => {
                    !resident.was_shed()
                        && resident.usage.may_be_drawn_by(resident.following_uses)
                        && !resident.usage.is_scattered(self.tenure, worker_count)
                }
            };
            resident.usage.may_be_astray = config.rebalances && may_be_astray;
            resident.usage.is_new &= self.reviewed_ms < resident.since_ms + NEW_MS;
        }
    }

    /// What to tell a worker that has sent work here for `keys`, if some have proved to be read-mostly.
    /// Until the next review it would send all that reads them, and every other key would follow.
    pub(crate) fn correction(&self, keys: &[Key]) -> Option<Notice> {
        let is_shared =
            |key: &&Key| self.residents.get(*key).is_some_and(|it| it.usage.is_read_mostly());
        let routes: Vec<_> =
            keys.iter().filter(is_shared).map(|key| (key.clone(), Weight::COLD)).collect();
        (!routes.is_empty()).then_some(Notice::Routes(routes))
    }

    /// The hottest of `keys` that has lately come here and may be astray.
    pub(crate) fn new_stray<'a>(&self, keys: &'a [Key], now_ms: u64) -> Option<&'a Key> {
        let residents = keys.iter().filter_map(|key| Some((key, self.residents.get(key)?)));
        let strays = residents
            .filter(|(_, it)| it.usage.may_be_astray && now_ms < it.since_ms + RETRACTING_MS);
        strays.max_by_key(|(_, it)| it.usage.weight()).map(|(key, _)| key)
    }
}
