//! Making workers start afresh, when a group turns out to have had two histories.
//!
//! This replica may have led a second group, made of old copies of its former nodes. Or its log may be
//! contradicted. Copies that kept their markers drew no incarnation as they started. So workers would go
//! on with tenures and leases that the group never gave, or gave to others.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::Replica;
use crate::membership::Membership;
use crate::net::Connection;
use crate::raft::log::fingerprints::Fingerprint;
use crate::raft::{Raft, leader_in_touch};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Its followers may hear of the move a round of gossip sooner, and fall silent. A leader that was
/// merely deposed this short a time before a whole move costs the workers a needless start.
const SILENCE_MAX: Duration = Duration::from_secs(3);

impl Replica {
    pub(super) async fn expose_fork(&self, raft: &Raft) -> io::Result<Infallible> {
        while !self.leads_in_ignorance(raft) {
            sleep(CHECK_INTERVAL).await;
        }
        tracing::warn!(
            group = %self.group,
            "this replica led in ignorance of a move, so workers will start afresh"
        );
        self.context.begin_incarnation().await?;
        self.context.exchange_placements(&self.context.other_nodes()).await?;
        std::future::pending().await
    }

    /// Sets the node's data aside, once this replica's log is found not to be its group's.
    pub(super) async fn leave_fork(&self) -> io::Result<Infallible> {
        let (context, fork) = (&self.context, &self.peers.fork);
        if fork.is_news().await {
            tracing::error!(
                group = %self.group,
                "this group has had two histories, and acknowledged writes may be lost, so workers \
                 will start afresh"
            );
            context.begin_incarnation().await?;
            context.exchange_placements(&context.other_nodes()).await?;
        }
        fork.condemn();
        std::future::pending().await
    }

    pub(super) async fn serve_contradiction(&self, mut leader: Connection) -> io::Result<()> {
        let wrong: Fingerprint = leader.receive().await?;
        // The leader may have seen an earlier run of this node, with another disk.
        if self.log.last_fingerprints().contains(&wrong) {
            let (group, id) = (self.group, wrong.id);
            self.peers.fork.found(format!("{group} has other entries than this node at {id}"));
        }
        leader.send(&()).await
    }

    /// Whether it has just had a quorum, though its log has no trace of a move that was committed.
    fn leads_in_ignorance(&self, raft: &Raft) -> bool {
        let committed = self.context.directory.membership(self.group);
        let own = Membership::of(&raft.metrics().borrow_watched().membership_config);
        own.since < committed.since
            && own.nodes() == own.voters
            && !committed.voters.is_superset(&own.voters)
            && leader_in_touch(raft, SILENCE_MAX) == Some(self.context.identity.index)
    }
}
