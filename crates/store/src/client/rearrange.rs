//! An operator's side of adding and removing store nodes.
//!
//! One replica moves at a time. Nothing is remembered here, and no step leaves a
//! group with fewer voters, so this can be stopped at any moment and run again.

use std::time::Duration;

use futures::future::select_ok;
use leaseflow_protocol::store::Unavailable;
use tokio::time::sleep;

use super::Client;
use super::plan::{self, Move, Placement, Zones};
use crate::command::Stepped;
use crate::membership::Nodes;
use crate::net::{Purpose, Service};
use crate::rebalance::placement::PlacementMap;
use crate::shape::{Group, NodeIndex};
use crate::status::Handover;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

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
}

impl Client {
    /// Spreads the replicas evenly, and across zones, over the nodes that have some now,
    /// with `added` and without `removed`. All but the removed must be running.
    ///
    /// It waits for as long as a move takes. Once it returns, the removed can be stopped.
    pub async fn rearrange(
        &self,
        added: &[NodeIndex],
        removed: &[NodeIndex],
        mut report: impl FnMut(Progress),
    ) -> Result<(), Unavailable> {
        self.directory.survey().await;
        let placement = self.placement();
        let nodes = placement.values().flatten().chain(added).copied();
        let zones = self.zones(&nodes.filter(|node| !removed.contains(node)).collect()).await?;
        self.directory.learn(PlacementMap {
            dismissed: removed.iter().copied().collect(),
            ..PlacementMap::default()
        });
        self.directory.survey().await;
        loop {
            let mut placement = self.placement();
            let moves = plan::moves(placement.clone(), &zones);
            for (number, next) in (1..).zip(&moves) {
                let (count, Move { group, from, to }) = (moves.len(), next);
                let news =
                    format!("[{number}/{count}] moving {group} from node {from} to node {to}");
                report(Progress::Moving(news));
                let target = next.applied_to(&placement[&next.group]);
                self.with_membership(next.group, &target, &mut report).await;
                placement.insert(next.group, target);
            }
            if moves.is_empty() {
                // The placement map may be behind, and an earlier run may have left a move half
                // done.
                for (group, voters) in &placement {
                    self.with_membership(*group, voters, &mut report).await;
                }
                return Ok(());
            }
        }
    }

    pub(super) fn placement(&self) -> Placement {
        let groups = self.directory.groups().into_iter();
        groups.map(|group| (group, self.directory.membership(group).voters)).collect()
    }

    pub(super) async fn zones(&self, nodes: &Nodes) -> Result<Zones, Unavailable> {
        let replicas = self.directory.shape.replicas;
        if nodes.len() < usize::from(replicas) {
            let advice = "add another node in its place";
            return Err(Unavailable(format!("{replicas} replicas need as many nodes; {advice}")));
        }
        let mut statuses = self.status().await;
        let zone = |node: &NodeIndex| match statuses.remove(node) {
            Some(Ok(status)) => Ok((*node, status.zone)),
            Some(Err(Unavailable(why))) => Err(format!("{why}; start that node, or remove it")),
            None => Err(format!("cannot reach store node {node}; start it first")),
        };
        nodes.iter().map(zone).collect::<Result<_, _>>().map_err(Unavailable)
    }

    /// Returns once the group's leader says that it has these voters, and no other replica.
    async fn with_membership(
        &self,
        group: Group,
        target: &Nodes,
        report: &mut impl FnMut(Progress),
    ) {
        let mut reported = String::new();
        loop {
            match self.step(group, target).await {
                Ok(membership) => {
                    let is_done = membership.voters == *target && membership.nodes() == *target;
                    self.directory.learn(PlacementMap::of_group(group, membership));
                    if is_done {
                        return;
                    }
                }
                Err(reason) => {
                    if reason != reported {
                        report(Progress::Waiting(format!("{group}: {reason}")));
                        reported = reason;
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn step(&self, group: Group, target: &Nodes) -> Stepped {
        let purpose = Purpose::Replica(group, Service::Move);
        let nodes = &self.directory.membership(group).nodes() | target;
        let asking =
            nodes.iter().map(|node| Box::pin(self.directory.converse(*node, purpose, target)));
        if let Ok((stepped, _)) = select_ok(asking).await {
            return stepped;
        }
        self.directory.survey().await;
        Err("it has no leader".into())
    }
}
