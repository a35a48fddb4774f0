//! Keeping a history that an operator has given up from having any say.
//!
//! Suppose that groups move to nodes 3 and 4, all disks are put back to before that, and the operator
//! tells the store to go on without the two. Their maps and logs still have the moves, which look later
//! than all that the store knows. So the store makes a [`Ruling`] before it goes on, and that spreads
//! with the placement map.
//!
//! - A map with an earlier ruling teaches nothing [of its history](PlacementMap::forget_history).
//! - A map that meets a later ruling forgets its own history, unless its node was heard for that ruling.
//! - From then on, a log adds to its node's map only once it is seen to be [the group's](Replica::has_a_say).
//! - The group's next leader [logs its membership again](Replica::restate_membership). That outranks
//!   any move which the maps have and the logs have lost.
//!
//! Only an operator's word leads to a ruling. Old disks that go on by accident yield to the news of a move.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use leaseflow_protocol::version::ClusterVersion;
use openraft::async_runtime::WatchReceiver;
use openraft::{EntryPayload, Precondition};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::control::placement::PlacementMap;
use crate::membership::{Membership, Nodes};
use crate::raft::context::Context;
use crate::raft::replica::Replica;
use crate::raft::{Raft, leader_in_touch};
use crate::rollback::forks::Stake;
use crate::rollback::startup::has_skipped;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// One choice of the history that the store goes on from.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ruling {
    /// The time, so that it is most likely above those of the history that it gives up. Zero for none.
    pub number: u64,
    /// The nodes whose maps are of that history.
    pub heard: Nodes,
}

impl Ruling {
    pub(crate) fn is_made(&self) -> bool {
        self.number > 0
    }
}

impl Context {
    /// For a group that is about to go on without acknowledged writes, by an operator's word.
    /// Gives up all that is known only to the `unheard` nodes, or to nodes that this one does not know.
    pub(crate) async fn rule_out(&self, unheard: &Nodes) -> io::Result<()> {
        if self.version() < ClusterVersion::RULINGS {
            return Ok(());
        }
        let heard = &self.directory.nodes() - unheard;
        let known = PlacementMap::clone(&self.directory.placement());
        let number = (self.wall_ms)().max(known.ruling.number.saturating_add(1));
        self.learn(PlacementMap { ruling: Ruling { number, heard }, ..known }).await
    }

    /// The nodes that have been removed or replaced.
    pub(crate) fn departed(&self) -> Nodes {
        let (placement, nodes) = (self.directory.placement(), self.other_nodes().into_iter());
        nodes.filter(|node| placement.has_left(self.identity.shape, *node)).collect()
    }
}

impl Replica {
    /// Whether its node's map is to believe what this replica has applied.
    pub(crate) fn has_a_say(&self) -> bool {
        let follows_the_leader = |raft: &Raft| {
            let is_led = leader_in_touch(raft, SILENCE_MAX).is_some();
            let metrics = raft.metrics().borrow_watched().clone();
            is_led && metrics.last_applied.is_some_and(|id| id.leader_id == metrics.vote.leader_id)
        };
        !self.context.directory.placement().ruling.is_made()
            || self.is_member(self.context.identity.index)
                && self.raft.get().is_some_and(follows_the_leader)
    }

    /// Notes that an operator has given up on what `nodes` committed in this group before `term`.
    pub(crate) async fn record_given_up(&self, nodes: &Nodes, term: u64) -> io::Result<()> {
        let given_up = [(self.group, nodes.iter().map(|node| (*node, term)).collect())].into();
        self.context.learn(PlacementMap { given_up, ..PlacementMap::default() }).await
    }

    /// Whether an operator has given up on this very replica, since it committed an entry of `term`.
    pub(crate) async fn was_given_up_after(&self, term: u64) -> io::Result<bool> {
        let (context, me) = (&self.context, self.context.identity.index);
        let is_recorded = || {
            let placement = context.directory.placement();
            placement.given_up.get(&self.group).and_then(|nodes| nodes.get(&me)) > Some(&term)
        };
        if !is_recorded() {
            context.exchange_placements(&context.other_nodes()).await?;
        }
        Ok(is_recorded())
    }

    /// Whenever it leads a group that has skipped terms since its last membership, logs that again.
    pub(crate) async fn restate_membership(&self, raft: &Raft) -> io::Result<Infallible> {
        let mut server = raft.server_metrics();
        loop {
            let due = server.wait_until(|it| {
                let since = it.membership_config.log_id().map_or(0, |id| id.leader_id.term);
                it.state.is_leader() && has_skipped(since, it.vote.leader_id.term)
            });
            let own = Membership::of(&due.await.map_err(io::Error::other)?.membership_config);
            let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: own.since };
            raft.append_membership(own.to_raft(), EntryPayload::Blank, [unchanged]).await.ok();
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Stops a replica whose whole group was of a history that has been given up.
    pub(crate) async fn stop_if_disowned(&self) -> Infallible {
        let group = self.group;
        if self.context.identity.shape.parent_of(group).is_some() {
            self.context.directory.await_placement(|it| !it.added.contains_key(&group)).await;
            if self.log.header().vote.is_some() {
                let reason = format!("the store went on from before it had {group}");
                self.fork().found(reason, Stake::Writes);
            }
        }
        std::future::pending().await
    }
}
