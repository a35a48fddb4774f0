//! All that a controller's choice rests on, drawn from the placement map and the nodes' statuses.

use std::collections::{BTreeMap, BTreeSet};

use itertools::iproduct;
use leaseflow_protocol::version::ClusterVersion;

use super::state::HealingConfig;
use crate::control::placement::PlacementMap;
use crate::membership::{Membership, Nodes};
use crate::shape::{Group, NodeIndex, Shape};
use crate::status::NodeStatus;

#[derive(Clone, Debug)]
pub(crate) struct Survey {
    pub shape: Shape,
    pub config: HealingConfig,
    pub version: ClusterVersion,
    /// How much is left of an operator's pause.
    pub paused_ms: u64,
    pub is_commanded: bool,
    pub nodes: BTreeMap<NodeIndex, NodeView>,
    pub groups: BTreeMap<Group, GroupView>,
    /// Copies that have lately taken far too long, by group and destination.
    pub stalled: BTreeSet<(Group, NodeIndex)>,
    /// Replicas that have moved away, and may have writes that their groups lack.
    pub uncompared: BTreeSet<(Group, NodeIndex)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Liveness {
    /// It answers, and has nothing in its way.
    Sound,
    /// It is silent, but not for long enough, or it answers and is not ready.
    Troubled,
    /// Most others have not heard from it for the whole delay, or its log has hung for as long.
    Dead,
}

#[derive(Clone, Debug)]
pub(crate) struct NodeView {
    pub zone: Option<String>,
    pub liveness: Liveness,
    /// Whether it has replicas, or has been sound for a while.
    pub is_settled: bool,
    /// Whether an operator has asked for it to have no replicas.
    pub is_unwanted: bool,
    /// Whether a start of the whole store goes on without it, once it has no replicas.
    pub is_excused: bool,
    /// Above its reserve.
    pub free_bytes: Option<u64>,
}

#[derive(Clone, Debug)]
pub(crate) struct GroupView {
    pub membership: Membership,
    pub has_leader: bool,
    pub bytes: u64,
    pub is_splitting: bool,
}

impl Survey {
    /// `statuses` are of the nodes that run and answer, and the `settled` have long been sound.
    pub(super) fn of(
        (shape, config, now_ms): (Shape, HealingConfig, u64),
        map: &PlacementMap,
        statuses: &BTreeMap<NodeIndex, Option<NodeStatus>>,
        settled: &Nodes,
    ) -> Self {
        let answers = || statuses.values().flatten();
        let view_group = |group: Group| {
            let name = group.to_string();
            let replicas = answers().flat_map(|node| node.groups.iter().map(|it| (node.index, it)));
            let mut replicas = replicas.filter(|(_, replica)| replica.name == name);
            let leader = replicas.find(|(node, it)| it.leader == Some(*node)).map(|(_, it)| it);
            let view = GroupView {
                membership: map.membership(shape, group),
                has_leader: leader.is_some(),
                bytes: leader.map_or(0, |leader| leader.table_bytes),
                is_splitting: leader.is_some_and(|leader| leader.handover.is_some()),
            };
            (group, view)
        };
        let groups: BTreeMap<_, _> = map.groups(shape).map(view_group).collect();
        let in_use: Nodes = groups.values().flat_map(|group| group.membership.nodes()).collect();
        let is_dead = |node: NodeIndex| {
            let others = || answers().filter(|other| other.index != node);
            let is_long =
                |ms: u64| config.replace_after.is_some_and(|it| u128::from(ms) >= it.as_millis());
            let agrees = |other: &&NodeStatus| {
                other.silences.iter().any(|it| it.node == node && is_long(it.ms))
            };
            let is_hung = answers().any(|it| it.index == node && it.hung_ms.is_some_and(is_long));
            is_hung || 2 * others().filter(agrees).count() > others().count()
        };
        // A group that the dead have left with no leader says nothing against its other nodes.
        let is_lost =
            |view: &GroupView| !view.has_leader && view.membership.nodes().into_iter().any(is_dead);
        let lost = groups.iter().filter(|(_, view)| is_lost(view));
        let lost: Vec<_> = lost.map(|(group, _)| group.to_string()).collect();
        let view_node = |(&node, status): (&NodeIndex, &Option<NodeStatus>)| {
            // A comparison may never end, and all balancing waits for a node in use.
            let is_sound = status.as_ref().is_some_and(|it| {
                it.is_sound_but_for(&lost) && (it.uncompared.is_empty() || in_use.contains(&node))
            });
            let last_zone = || map.addresses.get(&node)?.zone.clone();
            let view = NodeView {
                zone: status.as_ref().map_or_else(last_zone, |status| status.zone.clone()),
                liveness: match (is_dead(node), is_sound) {
                    (true, _) => Liveness::Dead,
                    (false, true) => Liveness::Sound,
                    (false, false) => Liveness::Troubled,
                },
                is_settled: in_use.contains(&node) || settled.contains(&node),
                is_unwanted: map.is_unwanted(node),
                is_excused: map.is_excused(node),
                free_bytes: status
                    .as_ref()
                    .and_then(|it| it.room)
                    .map(|it| it.free_bytes.saturating_sub(it.reserve_bytes)),
            };
            (node, view)
        };
        let uncompared = iproduct!(answers(), groups.keys())
            .filter(|(node, group)| node.uncompared.contains(&group.to_string()))
            .map(|(node, group)| (*group, node.index))
            .collect();
        Self {
            shape,
            config,
            version: map.version(),
            paused_ms: map.pause.until_ms.saturating_sub(now_ms),
            is_commanded: answers().any(|status| status.is_commanded),
            nodes: statuses.iter().map(view_node).collect(),
            groups,
            stalled: BTreeSet::new(),
            uncompared,
        }
    }
}
