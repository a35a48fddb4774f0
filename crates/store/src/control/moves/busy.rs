//! Moving a group while the load keeps its logs busy.
//!
//! A newcomer with as slow a disk then writes no faster than the group does. It could never make
//! up a long log, nor come within half a second of its leader, nor report within one. So it is given
//! a fresh snapshot, and its lag is counted in entries.

use std::io;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::version::ClusterVersion;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::time::timeout;

use super::leader::matched;
use crate::membership::{Membership, Nodes};
use crate::net::Purpose;
use crate::raft::Raft;
use crate::raft::replica::Replica;
use crate::status::{NodeStatus, Phase};

/// A group is busy if an entry takes longer to commit.
const BUSY_AFTER: Duration = Duration::from_millis(100);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);
/// More than a busy group logs while a learner starts.
const LAG_ENTRIES_MAX: u64 = 64;

impl Replica {
    async fn is_slow(&self, commit: impl Future) -> bool {
        timeout(BUSY_AFTER * self.stretch.get(), commit).await.is_err()
    }

    /// Drops the entries that the voters who stay have, before a newcomer can be sent them.
    pub(super) async fn shorten_busy_log(
        &self,
        voters: &Nodes,
        target: &Nodes,
        raft: &Raft,
    ) -> io::Result<()> {
        // Before that version, only the log could show that the node which leaves has forked.
        if self.context.version() < ClusterVersion::BACKLOGS
            || !self.is_slow(self.log_own(raft, None, None)).await
        {
            return Ok(());
        }
        let mut metrics = raft.metrics();
        let applied = metrics.borrow_watched().last_applied;
        raft.trigger().snapshot().await.map_err(io::Error::other)?;
        timeout(CHECKPOINT_TIMEOUT, metrics.wait_until(|it| it.snapshot >= applied)).await.ok();
        let saved = metrics.borrow_watched().snapshot;
        // Raft drops nothing for a request that reaches what it is still sending to a hung node.
        for nodes in [voters, &(voters & target)] {
            if let Some(last) = nodes.iter().map(|node| matched(raft, *node)).fold(saved, Ord::min)
            {
                raft.trigger().purge_log(last.index).await.map_err(io::Error::other)?;
            }
        }
        Ok(())
    }

    /// Whether the group is busy, and yet every learner keeps pace, and a quorum of `target`.
    pub(super) async fn keep_pace(&self, now: &Membership, target: &Nodes, raft: &Raft) -> bool {
        let (mut metrics, last) = (raft.metrics(), self.log.header().last);
        if !self.is_slow(metrics.wait_until(|it| it.local_committed >= last)).await {
            return false;
        }
        let (name, end) = (self.group.to_string(), last.next_index());
        let asking = target.iter().map(async |&node| {
            let status: NodeStatus =
                self.context.directory.ask(node, Purpose::Status).await.ok()?;
            let phase = status.groups.iter().find(|group| group.name == name)?.phase;
            let has = matched(raft, node);
            let is_close = has >= now.since && has.next_index() + LAG_ENTRIES_MAX >= end;
            (is_close && phase == Phase::Voting && status.hung_ms.is_none()).then_some(node)
        });
        let fit: Nodes = join_all(asking).await.into_iter().flatten().collect();
        now.learners.is_subset(&fit) && Membership::founding(target.clone()).is_quorum(&fit)
    }
}
