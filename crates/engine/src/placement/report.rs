//! What operators are told of placement: which keys are hot here, and why.
//!
//! Only users' keys are reported. A queue's index has a home too, but its name would be taken for
//! a user's, and may even be the same as one.

use leaseflow_protocol::{Key, Space};

use super::directory::Placement;
use super::usage::Reason;

/// A user's hot key that this worker holds, for operators.
#[derive(Clone, Debug)]
pub struct HotKey {
    /// Which key.
    pub key: Key,
    /// How many workflows use it each second.
    pub uses_per_second: f32,
    /// How many workers those enter at, weighted by their shares.
    pub workers: f32,
    /// How long it has been hot here.
    pub held_ms: u64,
    /// Why it is here.
    pub reason: &'static str,
}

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
    /// The *residents* are the hot keys whose home is here. An id or an escrow is never one.
    pub(crate) fn hot_keys(&self, now_ms: u64) -> impl Iterator<Item = HotKey> {
        let users_keys = self.residents.iter().filter(|(key, _)| key.space() == Space::User);
        users_keys.map(move |(key, resident)| HotKey {
            key: key.clone(),
            uses_per_second: resident.usage.uses_per_second(),
            workers: resident.usage.spread(),
            held_ms: now_ms - resident.since_ms,
            reason: resident.reason.explain(),
        })
    }
}
