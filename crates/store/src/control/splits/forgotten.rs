//! Noticing that a split is in the placement map, and no longer in the logs.
//!
//! - A parent that has gone back would take writes for keys that its child has, and lose them when it
//!   is next [repaired](super::repair). If its markers went back too, nothing else begins the
//!   succession that repairs it. So its leader does.
//! - If the child's disks have gone back too, no replica of it can start. On an operator's word it is
//!   founded again, and its parent fills it as it did the first time.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use leaseflow_protocol::version::ClusterVersion;
use openraft::async_runtime::WatchSender;
use tokio::time::sleep;

use crate::client::Client;
use crate::command::SplitStep;
use crate::control::placement::{Founding, PlacementMap};
use crate::control::splits::key_range::{KeyRange, Stage};
use crate::membership::Nodes;
use crate::raft::Raft;
use crate::raft::replica::Replica;
use crate::shape::Group;
use crate::storage::Header;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Replica {
    /// Those of its children that `placement` shows to have started.
    pub(crate) fn started_children(&self, placement: &PlacementMap) -> Vec<(Group, Founding)> {
        let children = self.context.identity.shape.children_of(self.group);
        let known = children.filter_map(|child| Some((child, placement.added.get(&child)?)));
        known.filter(|(_, it)| it.is_over).map(|(child, it)| (child, it.clone())).collect()
    }

    /// Whenever it leads, compares its children with the placement map's.
    pub(crate) async fn watch_for_forgotten_children(&self, raft: &Raft) -> io::Result<Infallible> {
        let directory = &self.context.directory;
        directory.await_placement(|it| !self.started_children(it).is_empty()).await;
        loop {
            for (child, founding) in self.started_children(&directory.placement()) {
                let is_forgotten = |own: &KeyRange| {
                    own.child(child)
                        .is_none_or(|it| founding.filled_by.is_some() && !it.is_settled())
                };
                if self.leading().is_some() && is_forgotten(&self.key_range.borrow_watched()) {
                    self.expose_if(raft, child, is_forgotten).await?;
                }
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// For a leader that takes up a handover. The map does not say how far that had got.
    pub(super) async fn check_for_forgotten_pages(
        &self,
        raft: &Raft,
        child: Group,
        theirs: &KeyRange,
    ) -> io::Result<()> {
        let is_forgotten = |own: &KeyRange| own.places.start < theirs.places.end;
        if is_forgotten(&self.machine.key_range()) {
            self.expose_if(raft, child, is_forgotten).await?;
        }
        Ok(())
    }

    async fn expose_if(
        &self,
        raft: &Raft,
        child: Group,
        is_forgotten: impl Fn(&KeyRange) -> bool,
    ) -> io::Result<()> {
        let is_due = !self.standing.children_to_repair.lock().contains(&child);
        // The entry shows that it is neither behind nor deposed.
        if is_due && self.log_own(raft, None, None).await && is_forgotten(&self.machine.key_range())
        {
            tracing::error!(
                group = %self.group,
                "this group has gone back to before it filled {child}, so workers will start afresh"
            );
            self.context.begin_incarnation().await?;
            self.standing.children_to_repair.lock().insert(child);
            self.context.exchange_placements(&self.context.other_nodes()).await?;
        }
        Ok(())
    }

    /// For a child whose every disk is empty, and was so at this `attempt`. It does nothing unless
    /// the parent has all the keys, as it does if it has gone back to before the split.
    pub(crate) async fn found_again(&self, attempt: u64, abandoned: &Nodes) -> io::Result<()> {
        let (context, group) = (&self.context, self.group);
        let parent = context.identity.shape.parent_of(group);
        let Some(parent) = parent.filter(|_| context.version() >= ClusterVersion::RULINGS) else {
            return Ok(());
        };
        let client = Client::over(context.directory.copy());
        let shown = client.show_after(parent, SplitStep::Show).await;
        if !shown.is_ok_and(|it| it.child(group).is_none_or(|it| it.stage == Stage::Founding)) {
            sleep(CHECK_INTERVAL).await;
            return Ok(());
        }
        tracing::warn!(%group, "{parent} has given this group nothing, so it is founded again");
        let silent = context.ask_everyone().await?;
        context.rule_out(&(&silent & &(abandoned | &context.departed()))).await?;
        context.begin_incarnation().await?;
        let (attempt, initial_nodes) = (attempt + 1, context.directory.membership(group).voters);
        let founding = Founding { attempt, is_over: false, filled_by: None, initial_nodes };
        context.learn(PlacementMap { added: [(group, founding)].into(), ..<_>::default() }).await
    }

    /// Whether it must be opened again in order to get its first entry.
    pub(crate) fn has_missed_its_founding(&self) -> bool {
        let founding = self.context.directory.placement().founding_of(self.group);
        founding.is_some_and(|it| it.gives_a_vote(self.context.identity.index))
            && self.first_membership.initialized()
            && self.log.header() == Header::default()
    }
}
