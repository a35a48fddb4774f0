//! What operators are told of placement: which keys are hot here, and why.

use leaseflow_protocol::Key;

use super::directory::Placement;
use super::usage::Reason;

/// A hot key that this worker holds, for operators.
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
    pub(crate) fn hot_keys(&self, now_ms: u64) -> impl Iterator<Item = HotKey> {
        self.residents.iter().map(move |(key, resident)| HotKey {
            key: key.clone(),
            uses_per_second: resident.usage.uses_per_second(),
            workers: resident.usage.spread(),
            held_ms: now_ms - resident.since_ms,
            reason: resident.reason.explain(),
        })
    }
}
