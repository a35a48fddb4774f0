//! A worker's client, which only one incarnation of the store serves.
//!
//! Safety is the nodes' job: they turn it away. This only finds out why, so that the worker can
//! start afresh, with a client that has no epochs, grants or key ranges of the old history.

use std::time::Duration;

use futures::future::ready;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use leaseflow_protocol::store::{Incarnation, Unavailable};
use tokio::time::sleep;

use super::{Client, introduce};
use crate::membership::Nodes;
use crate::net::Introduction;
use crate::net::directory::Directory;
use crate::shape::{Group, NodeIndex};

const INQUIRY_PAUSE: Duration = Duration::from_millis(100);

impl Client {
    /// A client that is served only as long as the store is the incarnation that it is now.
    pub fn bound_to_incarnation(self) -> Self {
        Self::over(self.directory.bound()).probing()
    }

    /// A client of the latest incarnation that any node knows of. It asks all that this one has
    /// heard of, since those that a worker was first given may have been removed.
    pub async fn successor(&self) -> Result<Self, Unavailable> {
        let mut met: Vec<_> = self.meet_all().map(|(_, met)| met).collect().await;
        met.sort_by_key(|met| met.placement.incarnation);
        let Introduction { identity, peers, placement } =
            met.pop().ok_or_else(|| Unavailable("no store node answered".to_owned()))?;
        met.retain(|other| {
            other.identity.shape == identity.shape
                && other.placement.incarnation != placement.incarnation
        });
        let Directory { network, given, cluster, .. } = self.directory.clone();
        let given = if given.len() >= identity.shape.nodes.into() { given } else { peers.into() };
        let directory = Directory::new(network, cluster, identity.shape, given);
        directory.learn(placement);
        // Nodes that differ may be cut off from each other, and the latest be only a few of them.
        if !met.is_empty() {
            met.into_iter().for_each(|other| directory.learn(other.placement));
            directory.swap_with_all().await;
        }
        Ok(Self::over(directory).bound_to_incarnation())
    }

    pub(super) async fn until_superseded(&self) {
        loop {
            self.directory.refusals.notified().await;
            if let Some(own) = self.directory.bound_to
                && self.is_superseded(own).await
            {
                return;
            }
            sleep(INQUIRY_PAUSE).await;
        }
    }

    /// A node with an earlier incarnation may only be late to hear. If most have one, the store was
    /// made again by a slower clock.
    async fn is_superseded(&self, own: Incarnation) -> bool {
        let (mut answers, mut strangers) = (self.meet_all(), Nodes::new());
        while let Some((node, met)) = answers.next().await {
            if met.placement.incarnation > own {
                return true;
            }
            strangers.extend((met.placement.incarnation < own).then_some(node));
        }
        self.directory.membership(Group::Meta).is_quorum(&strangers)
    }

    /// The nodes of this cluster, as they answer.
    fn meet_all(&self) -> impl Stream<Item = (NodeIndex, Introduction)> + Unpin {
        let directory = &self.directory;
        let meet = |node| async move {
            let met =
                introduce(directory.network.as_ref(), &directory.address(node)?).await.ok()?;
            (met.identity.cluster == directory.cluster).then_some((node, met))
        };
        directory.nodes().into_iter().map(meet).collect::<FuturesUnordered<_>>().filter_map(ready)
    }
}
