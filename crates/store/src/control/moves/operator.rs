//! An operator's side of adding and removing store nodes.
//!
//! One replica moves at a time. Nothing is remembered here, and no step leaves a
//! group with fewer voters, so this can be stopped at any moment and run again.
//!
//! Each command has a [`DesiredPlacement`], and leaders take no step for an earlier one. Before it succeeds, a
//! command has its desired placement in every group's log, so no new group can land on a node that it removed.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, select_ok};
use itertools::Itertools;
use leaseflow_protocol::store::Unavailable;
use tokio::time::sleep;

use super::histories::has_stopped;
use crate::client::Client;
use crate::command::{NoStep, SplitStep, Stepped};
use crate::control::desired::DesiredPlacement;
use crate::control::placement::PlacementMap;
use crate::control::plan::{self, Move, Placement, Zones};
use crate::membership::Nodes;
use crate::net::{Purpose, Service};
use crate::shape::{Group, NodeIndex};
use crate::status::Handover;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How often a node is told a desired placement before it counts as down.
const TELLINGS_MAX: usize = 3;

/// How far [`Client::rearrange`] or [`Client::spread`] has got.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Progress {
    /// A replica begins to move: which of how many, and between which nodes.
    Moving(String),
    /// A new group is being given its share.
    Spreading(Handover),
    /// Why a group is waiting. Given again only when that changes.
    #[display("    waiting for {_0}")]
    Waiting(String),
    /// A node is left as it is.
    #[display(
        "store node {_0} does not answer, and keeps its replicas; replace it, or start it and run \
         `stores balance`"
    )]
    Down(NodeIndex),
}

/// The nodes that are to have replicas, as they are now.
pub(crate) struct Roll {
    /// Of those that are down too, as they last gave them.
    pub zones: Zones,
    /// Those that do not answer, and what to say of each if it is needed.
    pub down: BTreeMap<NodeIndex, Unavailable>,
    /// Those that have a replica which has stopped.
    pub stopped: Nodes,
}

impl Client {
    /// Spreads the replicas evenly, and across zones, over the nodes that have some now,
    /// with `added` and without `removed`. The added must be running. Any other that is down
    /// keeps what it has, unless it is removed.
    ///
    /// It waits for as long as a move takes. Once it returns, the removed can be stopped.
    /// It fails if a command with another desired placement begins meanwhile.
    pub async fn rearrange(
        &self,
        added: &[NodeIndex],
        removed: &[NodeIndex],
        mut report: impl FnMut(Progress),
    ) -> Result<(), Unavailable> {
        let (desired, roll) = self.set_desired(added, removed, &mut report).await?;
        loop {
            let mut placement = self.placement();
            let moves = roll.moves(placement.clone())?;
            for (number, next) in (1..).zip(&moves) {
                let (count, Move { group, from, to }) = (moves.len(), next);
                let news =
                    format!("[{number}/{count}] moving {group} from node {from} to node {to}");
                report(Progress::Moving(news));
                let target = next.applied_to(&placement[&next.group]);
                self.check_is_compared(*to, |it| *it == group.to_string()).await?;
                self.with_membership(&desired, next.group, &target, &mut report).await?;
                placement.insert(next.group, target);
            }
            if moves.is_empty() {
                // The placement map may be behind, and an earlier run may have left a move half
                // done.
                for (group, voters) in &placement {
                    self.with_membership(&desired, *group, voters, &mut report).await?;
                    self.log_desired(&desired, *group).await?;
                }
                // Each group has now shown all the children that it made under earlier desired placements.
                if self.placement() == placement {
                    // No log tells these of their last moves, and gossip is slow while any node is down.
                    let news = self.directory.placement();
                    join_all(removed.iter().map(|it| self.directory.swap_placements(*it, &news)))
                        .await;
                    return Ok(());
                }
            }
        }
    }

    /// Fences off earlier commands, with a desired placement that allows for all that they have done.
    pub(crate) async fn set_desired(
        &self,
        added: &[NodeIndex],
        removed: &[NodeIndex],
        report: &mut impl FnMut(Progress),
    ) -> Result<(DesiredPlacement, Roll), Unavailable> {
        let wanted = || self.wanted(added, removed);
        // Such a node would copy a child of the other history, to which its own parent could cede keys.
        let stopped = |roll: &Roll, node| roll.stopped.get(node).copied().map(has_stopped);
        let refusal = |roll: &Roll, node| roll.down.get(node).cloned().or(stopped(roll, node));
        let check = |roll: &Roll| match added.iter().find_map(|node| refusal(roll, node)) {
            Some(refusal) => Err(refusal),
            None => roll.moves(self.placement()).map(drop),
        };
        self.directory.survey().await;
        for node in added.iter().filter(|node| !self.is_in_use(**node)) {
            self.check_is_compared(*node, |_| true).await?;
        }
        let admissions = self.directory.placement().admissions_after(added, removed);
        loop {
            let nodes = wanted();
            let desired = self.directory.placement().desired.followed_by(nodes);
            let ruling = self.directory.placement().ruling.clone();
            let mut roll = self.call_roll(&desired.nodes).await?;
            // A command that is refused must change nothing.
            check(&roll)?;
            roll.down.keys().for_each(|node| report(Progress::Down(*node)));
            self.directory.learn(PlacementMap {
                desired: desired.clone(),
                dismissed: removed.iter().copied().collect(),
                admissions: admissions.clone(),
                ..PlacementMap::default()
            });
            let untold = self.tell(&desired.nodes - &roll.down.keys().copied().collect()).await;
            // Nodes that had a later ruling have ignored this.
            if self.directory.placement().ruling != ruling {
                continue;
            }
            if self.directory.placement().desired > desired {
                return Err(taken_over());
            }
            // Until the nodes were told, another command could empty one and say that it may go.
            if wanted() == desired.nodes {
                roll.down.extend(untold.iter().map(|node| (*node, saves_nothing(*node))));
                check(&roll)?;
                untold.into_iter().for_each(|node| report(Progress::Down(node)));
                return Ok((desired, roll));
            }
        }
    }

    pub(super) fn wanted(&self, added: &[NodeIndex], removed: &[NodeIndex]) -> Nodes {
        let nodes = self.placement().into_values().flatten().chain(added.iter().copied());
        nodes.filter(|node| !removed.contains(node)).collect()
    }

    /// Makes the desired placement known, and gives those of `nodes` that did not save it. A node whose disk
    /// hangs still answers the roll.
    async fn tell(&self, mut nodes: Nodes) -> Nodes {
        for _ in 0..TELLINGS_MAX {
            nodes = &nodes - &self.directory.swap_with_all().await;
            if nodes.is_empty() {
                break;
            }
            sleep(RETRY_PAUSE).await;
        }
        nodes
    }

    pub(crate) fn placement(&self) -> Placement {
        let groups = self.directory.groups().into_iter();
        groups.map(|group| (group, self.directory.membership(group).voters)).collect()
    }

    pub(crate) async fn call_roll(&self, nodes: &Nodes) -> Result<Roll, Unavailable> {
        let replicas = self.directory.shape.replicas;
        if nodes.len() < usize::from(replicas) {
            let advice = "add another node in its place";
            return Err(Unavailable(format!("{replicas} replicas need as many nodes; {advice}")));
        }
        let mut statuses = self.status().await;
        let stopped = statuses.values().flatten().filter(|status| status.has_stopped_replicas());
        let stopped = &stopped.map(|status| status.index).collect() & nodes;
        let zone = |node: NodeIndex| match statuses.remove(&node) {
            Some(Ok(status)) => Ok((node, status.zone)),
            Some(Err(Unavailable(why))) => {
                Err((node, Unavailable(format!("{why}; start that node, or replace it"))))
            }
            None => {
                Err((node, Unavailable(format!("cannot reach store node {node}; start it first"))))
            }
        };
        let (mut zones, down): (Zones, BTreeMap<_, _>) =
            nodes.iter().copied().map(zone).partition_result();
        let known = self.directory.placement();
        let last_zone = |node| known.addresses.get(&node)?.zone.clone();
        zones.extend(down.keys().map(|node| (*node, last_zone(*node))));
        Ok(Roll { zones, down, stopped })
    }

    /// Returns once `group` can create no child on a node outside `desired`.
    async fn log_desired(
        &self,
        desired: &DesiredPlacement,
        group: Group,
    ) -> Result<(), Unavailable> {
        while self.show_after(group, SplitStep::DesiredPlacement(desired.clone())).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
        if self.directory.placement().desired > *desired { Err(taken_over()) } else { Ok(()) }
    }

    /// Returns once the group's leader says that it has these voters, and no other replica.
    pub(crate) async fn with_membership(
        &self,
        desired: &DesiredPlacement,
        group: Group,
        target: &Nodes,
        report: &mut impl FnMut(Progress),
    ) -> Result<(), Unavailable> {
        let mut reported = String::new();
        loop {
            match self.step(desired, group, target).await? {
                Ok(membership) => {
                    let is_done = membership.voters == *target && membership.nodes() == *target;
                    self.directory.learn(PlacementMap::of_group(group, membership));
                    if is_done {
                        return Ok(());
                    }
                }
                Err(NoStep::TakenOver) => return Err(taken_over()),
                Err(NoStep::NotYet(reason)) => {
                    if reason != reported {
                        report(Progress::Waiting(format!("{group}: {reason}")));
                        reported = reason;
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn step(
        &self,
        desired: &DesiredPlacement,
        group: Group,
        target: &Nodes,
    ) -> Result<Stepped, Unavailable> {
        let purpose = Purpose::Replica(group, Service::Move);
        let nodes = &self.directory.membership(group).nodes() | target;
        let request = (desired, target);
        let asking =
            nodes.iter().map(|node| Box::pin(self.directory.converse(*node, purpose, &request)));
        if let Ok((stepped, _)) = select_ok(asking).await {
            return Ok(stepped);
        }
        self.check_can_elect(group).await?;
        Ok(Err(NoStep::NotYet("it has no leader".into())))
    }
}

impl Roll {
    /// Fails if a group cannot do without the nodes that are down.
    pub(super) fn moves(&self, mut placement: Placement) -> Result<Vec<Move>, Unavailable> {
        let down: Nodes = self.down.keys().copied().collect();
        let has_majority = |voters: &Nodes| 2 * voters.difference(&down).count() > voters.len();
        let can_move = placement.values().all(has_majority);
        let moves = plan::moves(placement.clone(), &self.zones, &down);
        for next in &moves {
            placement.insert(next.group, next.applied_to(&placement[&next.group]));
        }
        let is_kept = |node| self.zones.contains_key(node);
        match self.down.values().next() {
            Some(refusal) if !can_move || !placement.values().flatten().all(is_kept) => {
                Err(refusal.clone())
            }
            _ => Ok(moves),
        }
    }
}

pub(crate) fn saves_nothing(node: NodeIndex) -> Unavailable {
    Unavailable(format!("store node {node} has stopped answering; check its disk, or replace it"))
}

fn taken_over() -> Unavailable {
    let advice = "once it has ended, run this one again if it is still wanted";
    Unavailable(format!("a later `stores` command has taken over; {advice}"))
}
