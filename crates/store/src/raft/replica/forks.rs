//! Noticing that this replica has led a second group, made of old copies of its former nodes.
//!
//! Copies that kept their markers drew no incarnation as they started. Their workers would go over to
//! the real store with tenures and leases that it never gave, or gave to others.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::Replica;
use crate::membership::Membership;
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
