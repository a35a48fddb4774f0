//! A replica's part in adding groups: as a parent, and as a child that is being created.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use leaseflow_net::fan_out::all_or_first_error;
use openraft::async_runtime::{WatchReceiver, WatchSender};
use openraft::storage::RaftLogStorageExt;
use tokio::time::{sleep, timeout};

use crate::client::Client;
use crate::command::{Command, SplitStep};
use crate::consensus::LogId;
use crate::control::placement::{Founding, PlacementMap};
use crate::control::splits::key_range::{Child, Copies, KeyRange, Stage};
use crate::net::{Purpose, Service};
use crate::raft::Raft;
use crate::raft::replica::Replica;
use crate::rollback::startup::{self, Reports, Startup};
use crate::shape::Group;
use crate::storage::Header;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const FOUNDING_WAIT: Duration = Duration::from_secs(3);
/// The same, and the round of reports that ends it.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(5);
const COPIES_CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Replica {
    /// Gives an empty log its first entry, if the group is being created here. To do so
    /// after the loss of a disk only makes an old disk, which the startup check keeps harmless.
    pub(crate) async fn found(&self) -> io::Result<()> {
        let mut founding = self.context.directory.placement().founding_of(self.group);
        if founding.is_none() && self.context.unjoined(self.group).is_some() {
            // The others have begun without it, unless its notes turn out to be old.
            self.context.boot.is_marker_stale.wait().await;
            founding = self.context.unjoined(self.group);
        }
        let founding =
            founding.filter(|membership| membership.gives_a_vote(self.context.identity.index));
        let Some(membership) = founding.filter(|_| self.log.header() == Header::default()) else {
            return Ok(());
        };
        self.log.clone().blocking_append([membership.first_entry()]).await.map_err(io::Error::other)
    }

    /// Once that is over, an empty log counts as a lost one. So a quorum must have the first entry,
    /// and the rest are given time to.
    pub(crate) fn may_end_founding(&self, reports: &Reports) -> bool {
        self.context.directory.placement().founding_of(self.group).is_none_or(|membership| {
            let founded = reports.iter().filter(|(_, report)| report.hard_state.position.is_some());
            let founded = founded.map(|(node, _)| *node).collect();
            let waited = self.standing.waited();
            membership.voters.is_subset(&founded)
                || membership.is_quorum(&founded) && waited >= FOUNDING_WAIT
        })
    }

    /// For a node that is about to stop, since only a replica that votes leaves a deposit.
    pub(crate) async fn see_founding_out(&self) {
        let founding = self.context.directory.placement().founding_of(self.group);
        let is_founder = founding.is_some_and(|it| it.gives_a_vote(self.context.identity.index));
        // Another founder may have just ended it.
        let is_new = self.context.directory.placement().added.contains_key(&self.group)
            && self.log.header().last.is_some_and(|last| last.index == 0);
        let voting = async {
            while (is_founder || is_new) && self.startup() != Startup::Voting {
                sleep(CHECK_INTERVAL).await;
            }
        };
        timeout(FOUNDING_TIMEOUT, voting).await.ok();
    }

    /// Call it before the replica first votes. So a child that has taken anything is known of on its own
    /// nodes, and a succession finds it though its parent has forgotten it and told nobody.
    pub(crate) async fn end_founding(&self) -> io::Result<()> {
        self.save_founded(self.group, None).await
    }

    async fn save_founded(&self, child: Group, filled_by: Option<LogId>) -> io::Result<()> {
        let founding = self.context.directory.placement().added.get(&child).cloned();
        let Some(founding) = founding else { return Ok(()) };
        let added = [(child, Founding { is_over: true, filled_by, ..founding })].into();
        self.context.learn(PlacementMap { added, ..PlacementMap::default() }).await
    }

    /// Whenever it leads, takes up any handover that is unfinished.
    pub(crate) async fn raise_children(&self, raft: &Raft) -> io::Result<Infallible> {
        let mut key_range = self.key_range.subscribe();
        loop {
            key_range.wait_until(|range| range.receiver().is_some()).await.ok();
            sleep(CHECK_INTERVAL).await;
            let child = self.key_range.borrow_watched().receiver().cloned();
            if let Some(child) = child.filter(|_| self.leading().is_some()) {
                tokio::select! {
                    biased;
                    () = self.until_deposed() => {}
                    raised = self.raise(raft, child) => raised?,
                }
            }
        }
    }

    async fn raise(&self, raft: &Raft, child: Child) -> io::Result<()> {
        if child.stage == Stage::Founding {
            // Gossip would tell them too, but later.
            self.context.exchange_placements(&child.initial_nodes).await?;
        }
        let client = Client::over(self.context.directory.copy());
        if !child.is_settled() && matches!(child.group, Group::Records(_)) {
            let Ok(theirs) = client.show_after(child.group, SplitStep::Show).await else {
                return Ok(());
            };
            self.check_for_forgotten_pages(raft, child.group, &theirs).await?;
        }
        let clear = |page| self.clear_page(raft, child.group, page);
        if let Err(error) = client.hand_down(self.group, child.group, clear).await {
            tracing::debug!(group = %self.group, %error, "a handover will be taken up again");
        }
        Ok(())
    }

    /// Whenever it leads, gives up the rows that every replica of a child has. Nothing waits for this.
    pub(crate) async fn drop_copies(&self, raft: &Raft) -> io::Result<Infallible> {
        let mut key_range = self.key_range.subscribe();
        let next = |range: &KeyRange| {
            let kept = range.eldest_with_copies().filter(|child| child.copies == Copies::Kept);
            kept.map(|child| child.group)
        };
        loop {
            key_range.wait_until(|range| next(range).is_some()).await.ok();
            sleep(COPIES_CHECK_INTERVAL).await;
            let child = next(&self.key_range.borrow_watched());
            if let Some(child) = child.filter(|_| self.leading().is_some())
                && let Some(filled_by) = self.filled_everywhere(child).await
            {
                // First, so that no crash leaves the copies dropped and the child's start unguarded.
                self.save_founded(child, Some(filled_by)).await?;
                let step = SplitStep::DropCopies(child, filled_by);
                self.log_own(raft, None, Some(Command::Step(step))).await;
            }
        }
    }

    /// Learners count too. One that joins later gets no vote until it has all that its leader has.
    async fn filled_everywhere(&self, child: Group) -> Option<LogId> {
        let (directory, purpose) =
            (&self.context.directory, Purpose::Replica(child, Service::Report));
        let nodes = directory.membership(child).nodes();
        let asking = nodes.iter().map(|node| directory.ask(*node, purpose));
        let reports: Reports =
            nodes.iter().copied().zip(all_or_first_error(asking).await.ok()?).collect();
        let filled_by = || reports.values().map(|report| report.filled_by);
        let is_everywhere =
            startup::witnesses(&reports).is_subset(&nodes) && filled_by().all(|by| by.is_some());
        filled_by().flatten().max().filter(|_| is_everywhere)
    }

    async fn until_deposed(&self) {
        while self.leading().is_some() {
            sleep(CHECK_INTERVAL).await;
        }
    }
}
