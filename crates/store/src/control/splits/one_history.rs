//! A parent releases a page only when no replica of it may have another history.
//!
//! A voter that is away may have the only copy of some writes, and an operator may later choose to
//! [keep its history](crate::rollback::forks). It would then find a child that it never filled, take
//! itself for a parent that has [gone back](super::repair), and cede its keys. Nothing tells those two
//! apart afterwards, so the split waits for that voter, and the parent serves the keys meanwhile.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::{WatchReceiver, WatchSender};
use tokio::time::{sleep, timeout};

use crate::consensus::LogId;
use crate::control::splits::key_range::KeyPlace;
use crate::net::Purpose;
use crate::raft::Raft;
use crate::raft::replica::Replica;
use crate::shape::{Group, NodeIndex};
use crate::status::NodeStatus;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A node that holds a page up for longer is named in the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

impl Replica {
    /// For a leader. Returns as much of `page` as `child` may be sent, once there is any.
    pub(super) async fn clear_page(
        &self,
        raft: &Raft,
        child: Group,
        page: Range<KeyPlace>,
    ) -> Range<KeyPlace> {
        let released = self.key_range.borrow_watched().places.start.clone();
        if page.start < released {
            // These were cleared before, and no group serves them until they arrive.
            return page.start..page.end.min(released);
        }
        let committed = raft.metrics().borrow_watched().local_committed;
        let membership = |group| self.context.directory.membership(group);
        let mut nodes = &membership(self.group).nodes() | &membership(child).nodes();
        nodes.remove(&self.context.identity.index);
        join_all(nodes.into_iter().map(async |node| {
            let clearing = || self.await_clearance(raft, child, node, committed);
            while timeout(WARNING_INTERVAL, clearing()).await.is_err() {
                tracing::warn!(
                    group = %self.group,
                    node,
                    "a split waits for a store node that may have writes which the others lack; \
                     start that node, or replace it"
                );
            }
        }))
        .await;
        page
    }

    async fn await_clearance(
        &self,
        raft: &Raft,
        child: Group,
        node: NodeIndex,
        committed: Option<LogId>,
    ) {
        let (directory, mut metrics) = (&self.context.directory, raft.metrics());
        loop {
            let is_clear = if directory.membership(self.group).gives_a_vote(node) {
                let catching_up = metrics.wait_until(|it| {
                    let matched = it.replication.as_ref().and_then(|all| *all.get(&node)?);
                    matched >= committed
                });
                // One that is slow, or whose log hangs, can still show what it has.
                timeout(CHECK_INTERVAL, catching_up).await.is_ok_and(|it| it.is_ok())
                    || self.peers.has_all_of(node).await.unwrap_or(false)
            } else {
                // A node that was moved out while it was away must not come to hold the child's keys.
                !directory.placement().is_excused(node)
                    || !directory.membership(child).nodes().contains(&node)
                    || self.keeps_no_history(node).await
            };
            if is_clear {
                return;
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Whether `node` says that it keeps no replica of this group which may have forked.
    async fn keeps_no_history(&self, node: NodeIndex) -> bool {
        let asking = self.context.directory.ask::<NodeStatus>(node, Purpose::Status);
        asking.await.is_ok_and(|status| {
            status.knows_its_groups
                && !status.has_stopped_replicas()
                && !status.uncompared.contains(&self.group.to_string())
        })
    }
}
