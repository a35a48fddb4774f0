//! Telling apart two stores that were created under one cluster id.
//!
//! Their logs have nothing in common, so one's moves mean nothing in the other. Yet a node that was
//! added to the earlier store may outlive it. So each founder draws a nonce as it is created, and the
//! nonces spread with the placement map. A creation is *settled* once it has them all, which is before
//! any group first serves. Its nodes then turn away those of any other.
//!
//! A founder that is created again adopts the settled creation of the rest, and says so in the placement
//! map. Its first disk may have had writes, so the [startup](super::startup) rule takes its logs for empty.
//!
//! A founder that is created twice can also leave the rest settled on rivals, which share their nonces.
//! Neither can serve without the other's founders, so one that has never voted gives way to the greater.

use std::io;

use serde::{Deserialize, Serialize};

use crate::client::introduction::introduce;
use crate::control::placement::PlacementMap;
use crate::membership::FIRST_LOG_ID;
use crate::raft::context::Context;
use crate::shape::{Identity, NodeIndex};
use crate::threads::blocking;

pub(crate) const REFUSAL: &str = "it is of another store with the same cluster id; stop the nodes \
    that are left from the earlier store, and add them again only on empty folders";

/// The founders' nonces, by index. Empty where none is known.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Creation(Vec<Option<u64>>);

impl Creation {
    /// What a founder knows when it has just been created.
    pub fn of_founder(founder: Identity, nonce: u64) -> Self {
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

    /// Whether the two have different nonces for `founder`.
    pub(crate) fn disputes(&self, other: &Self, founder: NodeIndex) -> bool {
        let nonce = |creation: &Self| *creation.0.get(usize::from(founder))?;
        nonce(self).zip(nonce(other)).is_some_and(|(own, other)| own != other)
    }

    /// Whether both are settled, some founder drew for both, and this is the one to keep.
    fn supersedes(&self, other: &Self) -> bool {
        let is_rival = self.0.iter().zip(&other.0).any(|(own, other)| own == other);
        self.id().and(other.id()).is_some() && is_rival && self.0 > other.0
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

impl Context {
    /// For a founder that `node` has turned away.
    pub(crate) async fn give_way_to_rival(&self, node: NodeIndex) -> io::Result<()> {
        let address = self.directory.address(node).filter(|_| node < self.identity.shape.nodes);
        let (Some(address), true) = (address, self.is_as_created()?) else { return Ok(()) };
        let Ok(theirs) = introduce(&*self.directory.network, &address).await else { return Ok(()) };
        let saving = self.saving_placement.clone().lock_owned().await;
        let ours = self.directory.placement();
        if theirs.identity != (Identity { index: node, ..self.identity })
            || !theirs.placement.creation.supersedes(&ours.creation)
            || !self.is_as_created()?
        {
            return Ok(());
        }
        let creation = theirs.placement.creation;
        let placement = PlacementMap { creation, ..PlacementMap::clone(&ours) };
        let (disk, directory) = (self.disk.clone(), self.directory.clone());
        blocking(move || {
            let _saving = saving;
            disk.save_placement(&placement).map(|()| directory.set_creation(placement.creation))
        })
        .await
    }

    /// Whether it is a founder that has taken no part yet. An empty disk is not one.
    fn is_as_created(&self) -> io::Result<bool> {
        let Identity { shape, index, .. } = self.identity;
        let placement = self.directory.placement();
        if index >= shape.nodes || !placement.moved.is_empty() || !placement.added.is_empty() {
            return Ok(false);
        }
        shape.groups_on(index).try_fold(true, |is_so, group| {
            let header = self.disk.header(group)?;
            Ok(is_so && header.vote.is_none() && header.last == Some(FIRST_LOG_ID))
        })
    }
}
