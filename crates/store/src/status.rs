//! What a node tells people about itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use itertools::Itertools;
use leaseflow_protocol::overview::{Healing, StoreHealth};
use leaseflow_protocol::store::Unavailable;
use leaseflow_protocol::version::Program;
use serde::{Deserialize, Serialize};

use crate::config::FILTER_BITS_MIN;
use crate::control::healing::state::Silence;
use crate::control::splits::key_range::{KeyRange, Stage};
use crate::health::detector::Suspicion;
use crate::shape::{ClusterId, Group, Identity, NodeIndex, Shape};

/// One store node, as it sees itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct NodeStatus {
    /// For people, such as `store-0`.
    pub name: String,
    /// What it may fail together with.
    pub zone: Option<String>,
    /// Its place among the store's nodes.
    pub index: NodeIndex,
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// How the store was first divided.
    pub shape: Shape,
    /// What it runs.
    #[serde(default = "Program::unversioned")]
    pub program: Program,
    /// Why it is not running, such as a full disk. It keeps trying.
    pub fault: Option<String>,
    /// Whether it has heard from another node which replicas it has, and opened them.
    pub knows_its_groups: bool,
    /// Its replicas. Empty while it is not running.
    pub groups: Vec<GroupStatus>,
    /// The groups that have moved away, whose data it keeps until that has been compared with theirs.
    #[serde(default)]
    pub uncompared: Vec<String>,
    /// The other nodes that are slow or out of reach, for it or for any of its clients.
    pub suspicions: Vec<Suspicion>,
    /// Unless it is not running.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub room: Option<Room>,
    /// The `cache-mib` that its keys need, if it has too little memory for their filters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cache_mib_needed: Option<usize>,
    /// How long a write to its log has been under way, if that is far too long.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hung_ms: Option<u64>,
    /// The other nodes that do not answer it at all.
    #[serde(default)]
    pub silences: Vec<Silence>,
    /// Whether an operator's command has just asked it to move a replica.
    #[serde(default)]
    pub is_commanded: bool,
    /// What the store is doing by itself, if this node decides that.
    #[serde(default)]
    pub healing: Option<Healing>,
}

leaseflow_protocol::self_describing!(NodeStatus);

/// What is left of the volume that a node's folder is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// All of it.
    pub size_bytes: u64,
    /// What the node may yet write.
    pub free_bytes: u64,
    /// At the last hour's rate, if it is filling.
    pub full_in_s: Option<u64>,
    /// Whether the node is into its [reserve](crate::NodeConfig::reserve_mib).
    pub is_short: bool,
    /// The size of that reserve.
    #[serde(default)]
    pub reserve_bytes: u64,
}

impl Room {
    /// By the same bounds as the alerts.
    fn is_filling(self) -> bool {
        self.is_short
            || self.free_bytes < self.size_bytes / 4
            || self.full_in_s.is_some_and(|seconds| seconds < 4 * 3600)
    }

    /// For people, such as `12.5 GiB free for 3 h`.
    fn describe(self) -> String {
        let free = format!("{:.1} GiB free", self.free_bytes as f64 / f64::from(1 << 30));
        match self.full_in_s.map(|seconds| seconds / 60) {
            Some(minutes @ ..120) => format!("{free} for {minutes} min"),
            Some(minutes @ ..2880) => format!("{free} for {} h", minutes / 60),
            Some(minutes @ ..525_600) => format!("{free} for {} days", minutes / 1440),
            _ => free,
        }
    }
}

/// One replica of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// Such as `meta`, `journals-0` or `records-3`.
    pub name: String,
    /// The nodes that have this group, the preferred leader first.
    pub replicas: Vec<NodeIndex>,
    /// Nodes that are copying the group, and have no vote yet.
    pub joining: Vec<NodeIndex>,
    /// Nodes that it is moving away from, which still have a vote.
    pub leaving: Vec<NodeIndex>,
    /// How far this replica is through starting.
    pub phase: Phase,
    /// The leader, if this replica is in touch with one.
    pub leader: Option<NodeIndex>,
    /// Rises with each election.
    pub term: u64,
    /// The last entry in its log.
    pub last_index: Option<u64>,
    /// The last entry that it has applied.
    pub applied_index: Option<u64>,
    /// Whether it has yet to apply what was committed while its node was down.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    pub is_behind: bool,
    /// What its table takes on disk.
    #[serde(default)]
    pub table_bytes: u64,
    /// The new group that it is giving a share to, if any.
    pub handover: Option<Handover>,
    /// The nodes that it cannot go on without.
    pub awaiting: Vec<NodeIndex>,
    /// Set if the disks that have reported are from before a split filled it. To go on from them
    /// would lose keys of any age: up to one in this many of all the store's keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub would_lose_one_key_in: Option<usize>,
    /// Why it is waiting, what an operator can do, and what that risks.
    pub advice: Option<String>,
}

impl GroupStatus {
    fn is_ready(&self) -> bool {
        self.phase == Phase::Voting
            && self.leader.is_some()
            && self.advice.is_none()
            && !self.is_behind
    }
}

/// How far a group has got with giving a new one its share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// Such as `records-3`.
    pub from: String,
    /// Such as `records-9`.
    pub to: String,
    /// `None` until the new group has started.
    pub percent: Option<u16>,
}

impl Handover {
    pub(crate) fn of(shape: Shape, group: Group, key_range: &KeyRange) -> Option<Self> {
        let child = key_range.unsettled_child()?;
        let slots = shape.slots_of(child.group);
        let handed = key_range.places.start.slot.saturating_sub(slots.start);
        let percent = (100 * usize::from(handed) / slots.len().max(1)) as u16;
        let percent = (child.stage == Stage::Filling).then_some(percent);
        Some(Self { from: group.to_string(), to: child.group.to_string(), percent })
    }
}

impl fmt::Display for Handover {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { from, to, percent } = self;
        match percent {
            None => write!(formatter, "{to} is starting, to take half of {from}"),
            Some(percent) => write!(formatter, "{to} has {percent}% of its half of {from}"),
        }
    }
}

/// How far a replica is through starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It cannot yet tell whether its disk is current, and takes no part.
    Waiting,
    /// It is fetching what it may have lost.
    CatchingUp,
    /// It takes a full part.
    Voting,
    /// Its log is not its group's. It takes no part, and keeps its data.
    Stopped,
}

impl NodeStatus {
    pub fn new(name: &str, zone: Option<String>, identity: Identity) -> Self {
        let Identity { cluster, shape, index } = identity;
        let (name, (fault, knows_its_groups, groups, suspicions)) = (name.into(), <_>::default());
        Self {
            name,
            zone,
            index,
            cluster,
            shape,
            program: Program::default(),
            fault,
            knows_its_groups,
            groups,
            uncompared: Vec::new(),
            hung_ms: None,
            silences: Vec::new(),
            is_commanded: false,
            healing: None,
            suspicions,
            room: None,
            cache_mib_needed: None,
        }
    }

    /// Whether its disk is nearly full.
    pub fn is_short_of_room(&self) -> bool {
        self.room.is_some_and(|room| room.is_short)
    }

    /// Whether each of its replicas votes, is in touch with a leader, and has nothing in its way.
    pub fn is_ready(&self) -> bool {
        self.knows_its_groups
            && self.hung_ms.is_none()
            && self.groups.iter().all(GroupStatus::is_ready)
    }

    /// The same, but for the groups that it is only copying.
    pub(crate) fn is_sound(&self) -> bool {
        self.is_sound_but_for(&[])
    }

    /// The same, and but for the groups with these names.
    pub(crate) fn is_sound_but_for(&self, lost: &[String]) -> bool {
        let is_sound = |group: &GroupStatus| {
            let is_excused = group.joining.contains(&self.index) || lost.contains(&group.name);
            group.is_ready() || is_excused && group.phase != Phase::Stopped
        };
        self.knows_its_groups && self.hung_ms.is_none() && self.groups.iter().all(is_sound)
    }

    /// For people, such as `ready, leads 3 of 9 groups, in zone west`.
    fn describe(&self) -> String {
        let zone = self.zone.iter().map(|zone| format!("in zone {zone}"));
        let changes = self.groups.iter().flat_map(|group| {
            let is_joining = group.joining.contains(&self.index);
            let is_leaving = group.leaving.contains(&self.index);
            let handover = group.handover.as_ref().filter(|_| group.leader == Some(self.index));
            (is_joining.then(|| format!("copying {}", group.name)).into_iter())
                .chain(is_leaving.then(|| format!("leaving {}", group.name)))
                .chain(handover.map(Handover::to_string))
        });
        let kept = Some(self.uncompared.len()).filter(|count| *count > 0);
        let kept = kept.map(|count| format!("keeps its data of {count} groups that have moved"));
        [self.state()]
            .into_iter()
            .chain(zone)
            .chain(changes)
            .chain(kept)
            .chain(self.room.map(Room::describe))
            .join(", ")
    }

    fn state(&self) -> String {
        if let Some(ms) = self.hung_ms {
            return format!("its log has hung for {} s; check its disk", ms / 1000);
        }
        let groups = self.groups.iter();
        let in_phase = |phase| groups.clone().filter(|group| group.phase == phase).count();
        let led_by = |leader| groups.clone().filter(|group| group.leader == leader).count();
        let (state, count) = match &self.fault {
            Some(fault) => return format!("stopped: {fault}"),
            None if !self.knows_its_groups && led_by(None) == 0 => return "starting".to_owned(),
            None if self.groups.is_empty() => return "ready, has no replicas".to_owned(),
            None if self.is_ready() => ("ready, leads", led_by(Some(self.index))),
            None if self.has_stopped_replicas() => ("has stopped in", in_phase(Phase::Stopped)),
            None if in_phase(Phase::Waiting) > 0 => ("waiting in", in_phase(Phase::Waiting)),
            None if in_phase(Phase::CatchingUp) > 0 => {
                ("catching up in", in_phase(Phase::CatchingUp))
            }
            None if led_by(None) > 0 => ("has no leader in", led_by(None)),
            None => ("catching up in", groups.filter(|group| group.is_behind).count()),
        };
        format!("{state} {count} of {} groups", self.groups.len())
    }

    /// Whether any of its replicas has [stopped](Phase::Stopped).
    pub fn has_stopped_replicas(&self) -> bool {
        self.groups.iter().any(|group| group.phase == Phase::Stopped)
    }

    /// Whether it has no replica, and the groups that have left it are known to have all that it had.
    pub fn keeps_nothing(&self) -> bool {
        self.fault.is_none() && self.groups.is_empty() && self.uncompared.is_empty()
    }

    /// The nodes that any of its replicas cannot go on without.
    pub fn awaiting(&self) -> BTreeSet<NodeIndex> {
        self.groups.iter().flat_map(|group| group.awaiting.iter().copied()).collect()
    }
}

/// What the nodes say of themselves and of each other, for people.
pub fn health(
    statuses: &BTreeMap<NodeIndex, Result<NodeStatus, Unavailable>>,
    address_of: impl Fn(NodeIndex) -> Option<String>,
) -> Vec<StoreHealth> {
    let awaited: BTreeSet<_> = statuses.values().flatten().flat_map(NodeStatus::awaiting).collect();
    let links = link_advice(statuses.values().flatten());
    let is_running = |node: &&NodeIndex| {
        statuses.get(node).is_some_and(|it| it.as_ref().is_ok_and(|it| it.fault.is_none()))
    };
    let lacks_majority = |GroupStatus { replicas, leader, .. }: &GroupStatus| {
        leader.is_none()
            && !replicas.is_empty()
            && 2 * replicas.iter().filter(is_running).count() <= replicas.len()
    };
    let describe = |(&index, status): (&NodeIndex, &Result<NodeStatus, Unavailable>)| {
        let status = status.as_ref().ok();
        let groups = status.iter().flat_map(|status| &status.groups);
        let advice = groups.clone().filter_map(|group| group.advice.clone()).unique();
        let advice = advice.chain(status.filter(|it| it.is_short_of_room()).map(|it| {
            format!("the disk of {} is nearly full; grow it, or add store nodes", it.name)
        }));
        let advice = advice
            .chain(status.and_then(|NodeStatus { name, cache_mib_needed, .. }| {
            Some(format!(
                "{name} has under {FILTER_BITS_MIN} bits of filter for each key, so new keys cost \
                 reads of its disk; restart it with a cache-mib of {} or more, or add store nodes",
                (*cache_mib_needed)?
            ))
        }));
        StoreHealth {
            name: status.map_or_else(|| format!("store-{index}"), |status| status.name.clone()),
            address: address_of(index).unwrap_or_default(),
            is_ready: status.is_some_and(NodeStatus::is_ready),
            state: status.map(NodeStatus::describe),
            program: status.map(|status| status.program.clone()),
            is_sound: status.is_some_and(NodeStatus::is_sound),
            lacks_majority: groups.clone().any(lacks_majority),
            is_filling: status.and_then(|status| status.room).is_some_and(Room::is_filling),
            healing: status.and_then(|status| status.healing.clone()),
            is_awaited: awaited.contains(&index),
            advice: advice.chain(links.get(&index).cloned()).collect(),
        }
    };
    statuses.iter().map(describe).collect()
}

/// For people: each node that is slow or out of reach, and for whom.
pub(crate) fn link_advice<'a>(
    statuses: impl Iterator<Item = &'a NodeStatus>,
) -> BTreeMap<NodeIndex, String> {
    let evidence =
        statuses.flat_map(|by| by.suspicions.iter().map(|it| (it.node, (by.index, *it))));
    let evidence = evidence.into_group_map();
    let is_at_fault = |node: &NodeIndex| {
        let against = || evidence.get(node).into_iter().flatten().map(|(_, suspicion)| suspicion);
        against().any(Suspicion::affects_most_clients)
            || against().filter(|suspicion| suspicion.is_first_hand).count() > 1
    };
    let describe = |(node, evidence): (&NodeIndex, &Vec<(NodeIndex, Suspicion)>)| {
        // A node with a bad network suspects others at random.
        let evidence = || evidence.iter().filter(|(by, _)| is_at_fault(node) || !is_at_fault(by));
        let worst = evidence().map(|(_, it)| (it.clients_affected, it.clients)).max()?;
        let workers = (worst.0 > 0).then(|| format!("{} of {} workers", worst.0, worst.1));
        let peers = evidence().filter(|(_, it)| it.is_first_hand);
        let peers = peers.map(|(by, _)| format!("store node {by}"));
        let whom = workers.into_iter().chain(peers).join(" and ");
        let remedy = match is_at_fault(node) {
            true => "Others lead its groups if they can. Check its network and its load",
            false => "Check the network between them",
        };
        Some((*node, format!("store node {node} is slow or out of reach for {whom}. {remedy}")))
    };
    evidence.iter().filter_map(describe).collect()
}

#[cfg(test)]
mod tests {
    use super::Room;

    #[test]
    fn a_disk_is_filling_before_it_is_short() {
        let is_filling = |free_bytes, full_in_s| {
            Room { size_bytes: 100, free_bytes, full_in_s, is_short: false, reserve_bytes: 1 }
                .is_filling()
        };
        assert!(is_filling(24, None) && is_filling(90, Some(3600)));
        assert!(!is_filling(25, None) && !is_filling(90, Some(4 * 3600)));
    }
}
