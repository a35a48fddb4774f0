//! Telling apart two stores that were created under one cluster id.
//!
//! Their logs have nothing in common, so one's moves mean nothing in the other. Yet a node that was
//! added to the earlier store may outlive it. So each founder draws a nonce as it is created, and the
//! nonces spread with the placement map. A creation is *settled* once it has them all, which is before
//! any group first serves. From then on it never changes, and its nodes turn away those of any other.

use serde::{Deserialize, Serialize};

use crate::shape::Identity;

pub(crate) const REFUSAL: &str = "it is of another store with the same cluster id; stop the nodes \
    that are left from the earlier store, and add them again only on empty folders";

/// The founders' nonces, by index. Empty where none is known.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Creation(Vec<Option<u64>>);

impl Creation {
    /// What a founder knows when it has just been created.
    pub(crate) fn of_founder(founder: Identity, nonce: u64) -> Self {
        Self(
            (0..founder.shape.nodes).map(|node| (node == founder.index).then_some(nonce)).collect(),
        )
    }

    /// Once it is settled.
    pub(crate) fn id(&self) -> Option<u64> {
        self.0.iter().copied().reduce(|one, other| Some(one? ^ other?))?
    }

    /// Until either is settled, a founder may be created again.
    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        let mut nonces = self.0.iter().zip(&other.0).filter_map(|(own, other)| own.zip(*other));
        self.id().or(other.id()).is_some() && nonces.any(|(own, other)| own != other)
    }

    /// Says whether there was any news in `other`, which must not conflict.
    pub(crate) fn merge(&mut self, other: Self) -> bool {
        let before = self.clone();
        if self.0.is_empty() {
            *self = other;
        } else {
            self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own = other.max(*own));
        }
        *self != before
    }
}
