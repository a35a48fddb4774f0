//! A replica's part in adding groups: as a parent, and as a child that is being created.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::storage::RaftLogStorageExt;
use tokio::time::sleep;

use super::Replica;
use crate::client::Client;
use crate::rebalance::key_range::{Child, Stage};
use crate::storage::Header;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Replica {
    /// Gives an empty log its first entry, if the group is being created here. To do so
    /// after the loss of a disk only makes an old disk, which the startup check keeps harmless.
    pub(super) async fn found(&self) -> io::Result<()> {
        let founding = self.context.directory.placement().founding_of(self.group);
        let founding =
            founding.filter(|membership| membership.gives_a_vote(self.context.identity.index));
        let Some(membership) = founding.filter(|_| self.log.header() == Header::default()) else {
            return Ok(());
        };
        self.log.clone().blocking_append([membership.first_entry()]).await.map_err(io::Error::other)
    }

    /// Whenever it leads, takes up any handover that is unfinished.
    pub(super) async fn raise_children(&self) -> io::Result<Infallible> {
        let mut key_range = self.key_range.subscribe();
        loop {
            key_range.wait_for(|range| range.unsettled_child().is_some()).await.ok();
            sleep(CHECK_INTERVAL).await;
            let child = self.key_range.borrow().unsettled_child().cloned();
            if let Some(child) = child.filter(|_| self.leading().is_some()) {
                tokio::select! {
                    biased;
                    () = self.until_deposed() => {}
                    raised = self.raise(child) => raised?,
                }
            }
        }
    }

    async fn raise(&self, child: Child) -> io::Result<()> {
        if child.stage == Stage::Founding {
            // Gossip would tell them too, but later.
            self.context.exchange_placements(&child.initial_nodes).await?;
        }
        let client = Client::over(self.context.directory.copy());
        if let Err(error) = client.hand_down(self.group, child.group).await {
            tracing::debug!(group = %self.group, %error, "a handover will be taken up again");
        }
        Ok(())
    }

    async fn until_deposed(&self) {
        while self.leading().is_some() {
            sleep(CHECK_INTERVAL).await;
        }
    }
}
