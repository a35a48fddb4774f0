//! What operators are told of placement: which keys are hot here, and why.
//!
//! Only users' keys are reported. A queue's index has a home too, but its name would be taken for
//! a user's, and may even be the same as one.

use leaseflow_protocol::Space;
use leaseflow_protocol::admin::HotKey;

use super::directory::Placement;
use super::usage::Reason;

impl Reason {
    fn explain(self) -> &'static str {
        match self {
            Self::BecameHot => "it became hot here",
            Self::Affinity => "most of its workflows enter here",
            Self::Shed => "its last holder was overloaded",
            Self::Inherited => "its last holder failed",
            Self::Demand => "it is used with a hotter key here",
        }
    }
}

impl Placement {
    /// The *residents* are the hot keys whose home is here. An id or an escrow is never one,
    /// but a busy escrow is reported under its counter's name.
    pub(crate) fn hot_keys(&self, now_ms: u64) -> impl Iterator<Item = HotKey> {
        let users_keys = self.residents.iter().filter(|(key, _)| key.space() == Space::User);
        let escrows = self.escrows.iter().filter(move |(_, escrow)| escrow.heat.is_hot(now_ms));
        let escrows = escrows.map(move |(counter, escrow)| HotKey {
            key: counter.name().to_owned(),
            uses_per_second: escrow.heat.uses_per_second(now_ms),
            workers: 1.0,
            held_ms: now_ms - escrow.since_ms,
            reason: HotKey::ESCROW_REASON.to_owned(),
        });
        let residents = users_keys.map(move |(key, resident)| HotKey {
            key: key.name().to_owned(),
            uses_per_second: resident.usage.uses_per_second(),
            workers: resident.usage.spread(),
            held_ms: now_ms - resident.since_ms,
            reason: resident.reason.explain().to_owned(),
        });
        residents.chain(escrows)
    }
}
