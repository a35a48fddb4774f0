//! What one replica tells people about itself.

use std::path::PathBuf;
use std::time::Duration;

use itertools::Itertools;
use openraft::async_runtime::WatchReceiver;

use crate::control::splits::key_range::KeyRange;
use crate::membership::Nodes;
use crate::raft::context::Context;
use crate::raft::{Raft, leader_in_touch};
use crate::rollback::startup::{Obstacle, Startup};
use crate::shape::{Group, NodeIndex, Shape};
use crate::status::{GroupStatus, Handover, Phase};

/// A leader that has been out of touch for this long is not reported as one.
const SILENCE_MAX: Duration = Duration::from_secs(1);

impl GroupStatus {
    pub(super) fn new(
        group: Group,
        context: &Context,
        startup: &Startup,
        overdue: Nodes,
        key_range: &KeyRange,
        raft: Option<&Raft>,
    ) -> Self {
        let directory = &context.directory;
        let metrics = raft.map(|raft| raft.metrics().borrow_watched().clone());
        let metrics = metrics.as_ref();
        let leader = raft.and_then(|raft| leader_in_touch(raft, SILENCE_MAX));
        let (phase, obstacle) = match startup {
            Startup::Waiting(obstacle) => (Phase::Waiting, Some(obstacle)),
            Startup::CatchingUp(_, obstacle) => (Phase::CatchingUp, obstacle.as_ref()),
            Startup::Voting => (Phase::Voting, None),
        };
        let overdue = (!overdue.is_empty()).then(|| Obstacle::Awaiting(Vec::from_iter(overdue)));
        let obstacle = obstacle.or(overdue.as_ref()).filter(|_| leader.is_none());
        let membership = directory.membership(group);
        let preferred = context.preferred_leader(group);
        let replicas =
            membership.voters.iter().copied().sorted_by_key(|node| Some(*node) != preferred);
        Self {
            name: group.to_string(),
            replicas: replicas.collect(),
            joining: membership.learners.iter().copied().collect(),
            leaving: membership.outgoing.difference(&membership.voters).copied().collect(),
            phase,
            leader,
            term: metrics.map_or(0, |metrics| metrics.current_term),
            last_index: metrics.and_then(|metrics| metrics.last_log_index),
            applied_index: metrics.and_then(|metrics| Some(metrics.last_applied?.index)),
            is_behind: false,
            table_bytes: 0,
            handover: Handover::of(directory.shape, group, key_range),
            awaiting: match obstacle {
                Some(
                    Obstacle::Awaiting(nodes)
                    | Obstacle::Unconsulted(nodes)
                    | Obstacle::Lost(nodes)
                    | Obstacle::Emptied(nodes),
                ) => nodes.clone(),
                Some(Obstacle::NeverCreated) | None => Vec::new(),
            },
            would_lose_one_key_in: None,
            advice: obstacle.and_then(|obstacle| advice(obstacle, context.disk.quarantine())),
        }
    }

    /// For a replica of `group` that lacks old keys. It says nothing while no obstacle is shown.
    pub(super) fn warn_of_lost_keys(&mut self, shape: Shape, group: Group) {
        let Some(advice) = &mut self.advice else { return };
        let share = shape.generation_end(group);
        self.would_lose_one_key_in = Some(share);
        *advice += &format!(
            ". The disks that have answered are from before a split filled {group}, so to go on from \
             them may also lose keys of any age: up to 1/{share} of all keys. If no newer disk is \
             left, restore a backup"
        );
    }
}

fn advice(obstacle: &Obstacle, quarantine: &[PathBuf]) -> Option<String> {
    let name = |nodes: &[NodeIndex]| nodes.iter().map(|node| format!("node {node}")).join(" and ");
    Some(match obstacle {
        Obstacle::Awaiting(nodes) if nodes.is_empty() => return None,
        Obstacle::Awaiting(nodes) => format!(
            "waiting for store {}, which may hold the only copy of an acknowledged write. Start \
             it, or check its address. If it is gone for good, tell the store to go on without it: \
             any such write is then lost, and if the node does return its data is set aside",
            name(nodes)
        ),
        Obstacle::Unconsulted(nodes) => format!(
            "waiting for store {}, which may alone know that a group has moved. Start it, or check \
             its address. If it is gone for good, remove it, or tell the store to go on without it",
            name(nodes)
        ),
        Obstacle::Lost(_) | Obstacle::NeverCreated | Obstacle::Emptied(_)
            if !quarantine.is_empty() =>
        {
            format!(
                "most replicas have no data, and this node set its own aside in {}, which may hold \
             acknowledged writes that no disk has otherwise. Keep that, and see the node's log for \
             why. If the cause has been mended, stop the node and put that folder in the place of \
             `data`. If not, restore a backup",
                quarantine.iter().map(|copy| copy.display()).join(" and ")
            )
        }
        Obstacle::Lost(nodes) => format!(
            "store {} may have acknowledged writes that no disk has now. Put the newest data folder back, \
             or tell the store to go on without that node's data, and lose those writes",
            name(nodes)
        ),
        Obstacle::Emptied(nodes) => format!(
            "no disk has a group that a split added to store {}. Put their newest data folders \
             back. If the whole store was put back to before that split, tell it to go on without \
             one of them, and lose what was written since. If neither helps, restore a backup",
            name(nodes)
        ),
        Obstacle::NeverCreated => "every replica's data folder is empty. Check the folders, and \
                                   look beside each for one named damaged-TIME. Or, \
                                   if this is meant to be a new cluster, create it first"
            .into(),
    })
}
