//! Choosing a controller's next action. It depends on nothing but the [`Survey`].
//!
//! Dead nodes come first. Balancing and splitting wait until every node with a replica is sound.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, iproduct};
use leaseflow_protocol::overview::{Healing, HealingActivity as Activity};
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::version::ClusterVersion;

use super::state::HealingConfig;
use super::survey::{Liveness, NodeView, Survey};
use crate::control::plan::{self, Move, Placement, Zones};
use crate::control::splits::lineage::SPREAD_GROUPS_MAX;
use crate::membership::Nodes;
use crate::shape::{Group, NodeIndex, Tier};

/// A split cannot be undone, and each group adds calls to every worker.
const RECORD_GROUPS_PER_NODE_MAX: usize = 8;
/// What a node keeps free for its logs, besides room to merge the table that it is given.
const RESERVE_BYTES: u64 = 256 << 20;
const YEAR_MS: u64 = 365 * 86_400_000;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Action {
    /// The group is to have these voters, and no other replica.
    Place(Group, Nodes),
    /// No start of the store is to wait for these dead nodes, once they have no replicas.
    Excuse(Nodes),
    /// This group is to be created on these nodes.
    Split(Group, Nodes),
}

#[derive(Debug)]
pub(crate) struct Decision {
    pub action: Option<Action>,
    pub report: Healing,
}

fn decision(action: Option<Action>, activity: Activity, note: impl Into<String>) -> Decision {
    Decision { action, report: Healing { activity, note: note.into() } }
}

pub(crate) fn decide(survey: &Survey) -> Decision {
    switched_off(survey.config, survey.version)
        .or_else(|| survey.hold_off())
        .or_else(|| survey.excuse())
        .or_else(|| survey.finish())
        .or_else(|| survey.heal())
        .or_else(|| survey.wait())
        .or_else(|| survey.balance())
        .or_else(|| survey.add_journal_group())
        .or_else(|| survey.split())
        .unwrap_or_else(|| decision(None, Activity::Idle, "every group has all its replicas"))
}

/// The one decision that needs no survey.
pub(super) fn switched_off(config: HealingConfig, version: ClusterVersion) -> Option<Decision> {
    let note = match config.replace_after {
        None => "off, by --replace-after never",
        Some(_) if version < ClusterVersion::HEALING => "off until `leaseflow upgrade finalize`",
        Some(_) => return None,
    };
    Some(decision(None, Activity::Off, note))
}

impl Survey {
    fn hold_off(&self) -> Option<Decision> {
        let (activity, note) = if self.paused_ms > 100 * YEAR_MS {
            (Activity::Paused, "paused until `leaseflow stores resume`".into())
        } else if self.paused_ms > 0 {
            (Activity::Paused, format!("paused for {} min more", self.paused_ms.div_ceil(60_000)))
        } else if self.is_commanded {
            (Activity::Waiting, "standing back for a `leaseflow stores` command".into())
        } else {
            return None;
        };
        Some(decision(None, activity, note))
    }

    /// Before its last replica goes, so that a restart at any moment after that waits for nobody.
    fn excuse(&self) -> Option<Decision> {
        let dead = self.nodes_where(|node| node.liveness == Liveness::Dead && !node.is_excused);
        let note = format!("{} has been silent or hung for too long", name(dead.first()?));
        Some(decision(Some(Action::Excuse(dead)), Activity::Healing, note))
    }

    /// Ends a move whose newcomer has its vote already, or is dead.
    fn finish(&self) -> Option<Decision> {
        let dead = self.dead();
        let (group, view) =
            self.groups.iter().filter(|(_, it)| it.has_leader).find(|(_, it)| {
                !it.membership.outgoing.is_empty() || !it.membership.learners.is_disjoint(&dead)
            })?;
        let is_healing = !view.membership.nodes().is_disjoint(&dead);
        Some(self.tidy(*group, if is_healing { Activity::Healing } else { Activity::Balancing }))
    }

    fn tidy(&self, group: Group, activity: Activity) -> Decision {
        let voters = self.groups[&group].membership.voters.clone();
        decision(Some(Action::Place(group, voters)), activity, format!("ending a move of {group}"))
    }

    /// The group with the most dead first, and then meta, journals and records.
    fn heal(&self) -> Option<Decision> {
        let (dead, placement, zones) = (self.dead(), self.placement(), self.zones(|_| true));
        let takers = self.nodes_where(|node| node.liveness == Liveness::Sound && !node.is_unwanted);
        let moves =
            self.groups.iter().filter(|(_, view)| view.has_leader).flat_map(|(&group, view)| {
                let voters = &view.membership.voters;
                let pairs = iproduct!(voters.intersection(&dead), takers.difference(voters));
                pairs.map(move |(&from, &to)| Move { group, from, to })
            });
        let best = moves.filter(|next| self.allows(*next)).min_by_key(
            |next @ &Move { group, to, .. }| {
                let membership = &self.groups[&group].membership;
                (
                    (self.stalled.contains(&(group, to)), self.has_stalled(to)),
                    (membership.voters.difference(&dead).count(), group),
                    !membership.learners.contains(&to),
                    plan::neighbours(&next.applied_to(&membership.voters), &zones),
                    plan::load(&placement, group, to),
                )
            },
        )?;
        Some(self.carry_out(best, Activity::Healing))
    }

    /// Says why, if some node with a replica is not sound and nothing can be done about that.
    fn wait(&self) -> Option<Decision> {
        let dead = self.dead();
        let short = self.groups.iter().filter_map(|(group, view)| {
            Some((group, view, name(view.membership.nodes().intersection(&dead).next()?)))
        });
        if let Some((group, view, node)) = short.min_by_key(|(_, view, _)| view.has_leader) {
            let note = match view.has_leader {
                true => format!(
                    "{node} is dead, and there is nowhere left to heal {group} to. Start it, or add a \
                     node in its zone, with disk to spare"
                ),
                false => {
                    format!("{node} is dead, and {group} cannot be healed while it has no leader")
                }
            };
            return Some(decision(None, Activity::Stuck, note));
        }
        let troubled = &self.nodes_where(|node| node.liveness != Liveness::Sound) & &self.in_use();
        let note = format!("waiting for {}, which is not ready", name(troubled.first()?));
        Some(decision(None, Activity::Waiting, note))
    }

    fn balance(&self) -> Option<Decision> {
        if let Some((group, _)) = self.groups.iter().find(|(_, view)| view.is_splitting) {
            return Some(decision(None, Activity::Splitting, format!("splitting {group}")));
        }
        // What an interrupted command left on a node is for that command to move.
        let mut frozen = self.nodes_where(|node| !takes_a_share(node));
        frozen.extend(self.stalled.iter().map(|(_, node)| node));
        let best = plan::best_move(&self.placement(), &self.zones(|_| true), &frozen, |it| {
            self.allows(it)
        });
        let abandoned = self.groups.iter().find(|(group, view)| {
            !view.membership.learners.is_empty() && best.is_none_or(|best| best.group != **group)
        });
        match abandoned {
            Some((group, _)) => Some(self.tidy(*group, Activity::Balancing)),
            None => Some(self.carry_out(best?, Activity::Balancing)),
        }
    }

    fn split(&self) -> Option<Decision> {
        let records = self.groups.iter().filter(|(group, _)| group.tier() == Tier::Records);
        let sizes: BTreeMap<_, _> = records.map(|(group, view)| (*group, view.bytes)).collect();
        // An interrupted spread may have left a gap.
        let child = (0..).map(Shard).map(Group::Records).find(|it| !sizes.contains_key(it))?;
        let parent = self.shape.parent_of(child)?;
        // A parent keeps its child's half for a while, so a new round of splits goes by the smallest.
        let is_new_round = parent == Group::Records(Shard(0));
        let bytes = if is_new_round { sizes.values().min()? } else { sizes.get(&parent)? };
        let count_max =
            (RECORD_GROUPS_PER_NODE_MAX * self.in_use().len()).min(SPREAD_GROUPS_MAX.into());
        if *bytes <= self.config.split_above_bytes || sizes.len() >= count_max {
            return None;
        }
        self.split_off(child, self.zones(|node| takes_a_share(node) && has_room(node, bytes / 2)))
    }

    /// It does not wait for nodes to settle, so that a new store has them before its first workers.
    fn add_journal_group(&self) -> Option<Decision> {
        let (in_use, mut zones) = (self.in_use(), self.zones(|node| !node.is_unwanted));
        zones.retain(|node, _| in_use.contains(node));
        let names: BTreeSet<_> = zones.values().map(Option::as_ref).collect::<Option<_>>()?;
        let count = self.groups.keys().filter(|group| matches!(group, Group::Journals(_))).count();
        if !self.config.adds_journal_groups || count >= names.len().min(SPREAD_GROUPS_MAX.into()) {
            return None;
        }
        self.split_off(Group::Journals(count as u16), zones)
    }

    fn split_off(&self, child: Group, mut zones: Zones) -> Option<Decision> {
        let parent = self.shape.parent_of(child)?;
        zones.retain(|node, _| !self.has_stalled(*node));
        let count = usize::from(self.shape.replicas);
        let nodes = plan::initial_nodes(&self.placement(), &zones, child, count);
        let crowd_max =
            self.largest_zone(&self.groups[&parent].membership.voters).max(self.minority());
        let is_placed = nodes.len() == count && self.largest_zone(&nodes) <= crowd_max;
        let note = format!("splitting {parent}");
        is_placed.then(|| decision(Some(Action::Split(child, nodes)), Activity::Splitting, note))
    }

    fn carry_out(&self, next @ Move { group, from, to }: Move, activity: Activity) -> Decision {
        let target = next.applied_to(&self.groups[&group].membership.voters);
        let note = format!("moving {group} from {} to node {to}", name(&from));
        decision(Some(Action::Place(group, target)), activity, note)
    }

    /// Whether its destination has room, and no zone gains a replica of which it then has a majority.
    fn allows(&self, Move { group, from, to }: Move) -> bool {
        let (view, zone) = (&self.groups[&group], self.zone_of(to));
        let neighbours = view.membership.voters.iter().filter(|node| self.zone_of(**node) == zone);
        (zone.is_none() || zone == self.zone_of(from) || neighbours.count() < self.minority())
            && (view.membership.learners.contains(&to) || has_room(&self.nodes[&to], view.bytes))
            && !self.uncompared.contains(&(group, to))
    }

    /// The most replicas of a group that one zone may be given.
    fn minority(&self) -> usize {
        usize::from(self.shape.replicas / 2).max(1)
    }

    fn largest_zone(&self, nodes: &Nodes) -> usize {
        nodes
            .iter()
            .filter_map(|node| self.zone_of(*node))
            .counts()
            .into_values()
            .max()
            .unwrap_or(0)
    }

    fn zone_of(&self, node: NodeIndex) -> Option<&String> {
        self.nodes.get(&node)?.zone.as_ref()
    }

    fn has_stalled(&self, node: NodeIndex) -> bool {
        self.stalled.iter().any(|(_, destination)| *destination == node)
    }

    fn placement(&self) -> Placement {
        self.groups.iter().map(|(group, view)| (*group, view.membership.voters.clone())).collect()
    }

    fn in_use(&self) -> Nodes {
        self.groups.values().flat_map(|view| view.membership.nodes()).collect()
    }

    fn dead(&self) -> Nodes {
        self.nodes_where(|node| node.liveness == Liveness::Dead)
    }

    fn nodes_where(&self, holds: impl Fn(&NodeView) -> bool) -> Nodes {
        self.zones(holds).into_keys().collect()
    }

    fn zones(&self, holds: impl Fn(&NodeView) -> bool) -> Zones {
        let nodes = self.nodes.iter().filter(|(_, view)| holds(view));
        nodes.map(|(node, view)| (*node, view.zone.clone())).collect()
    }
}

fn takes_a_share(node: &NodeView) -> bool {
    node.liveness == Liveness::Sound && node.is_settled && !node.is_unwanted
}

fn has_room(node: &NodeView, bytes: u64) -> bool {
    node.free_bytes.is_none_or(|free| free.saturating_sub(RESERVE_BYTES) / 2 > bytes)
}

fn name(node: &NodeIndex) -> String {
    format!("store node {node}")
}
