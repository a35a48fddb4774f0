//! Incarnations: telling a store that may have gone back from the one that a worker knew.
//!
//! Every other rule assumes that the store keeps what it has acknowledged. One that goes on without
//! a node, is created again or is restored does not: it would give out tenures, leases and fencing
//! tokens a second time. So whenever it cannot show that it has kept everything, it is a new
//! *incarnation*, as an etcd cluster gets a new id when it is restored.
//!
//! - A worker belongs to one incarnation. No other serves it, and nor do their workers (rule 15).
//! - No tenure begins in an incarnation until all earlier ones are recovered and retired, those
//!   that the membership service has forgotten included (rule 16).

use std::collections::BTreeSet;

use derive_more::Display;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Tenure;

/// Names one unbroken history of a store.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display,
)]
#[display("incarnation {_0:x}")]
pub struct Incarnation(pub u128);

impl Incarnation {
    /// See [`View::salt`](crate::membership::View::salt). Zero is for those from before salts.
    pub fn salt(self) -> u32 {
        (xxh3_64(&self.0.to_le_bytes()) as u32).max(1)
    }
}

/// How far the membership service has got with the last incarnation that it was told of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// Which.
    pub incarnation: Incarnation,
    /// No tenure of an earlier incarnation has a higher number, and none of this one has this.
    pub earlier: Tenure,
    /// Whether all of those are retired, so that others may begin.
    pub is_complete: bool,
}

/// What earlier incarnations have left in some shards, which the membership service may not know.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traces {
    /// The highest that they have heard of.
    pub last_tenure: Option<Tenure>,
    /// Those of the tenures named whose journals have entries that are not trimmed.
    pub untrimmed: BTreeSet<Tenure>,
    /// Ids that are dated before this may have lost their outcomes.
    pub ids_forgotten_before_ms: u64,
}

impl Traces {
    /// Those of both.
    pub fn merge(mut self, other: Self) -> Self {
        self.last_tenure = self.last_tenure.max(other.last_tenure);
        self.untrimmed.extend(other.untrimmed);
        self.ids_forgotten_before_ms =
            self.ids_forgotten_before_ms.max(other.ids_forgotten_before_ms);
        self
    }
}
