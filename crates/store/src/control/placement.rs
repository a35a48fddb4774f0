//! Where each group's replicas are now, as far as one process has heard.
//!
//! The truth is in each group's own log. A [`PlacementMap`] copies only what has been
//! committed there, so two placement maps of one history merge by keeping the later of each entry.
//! Between two histories, a [ruling](crate::rollback::rulings) decides. The map finds peers and leaders,
//! and tells a node which replicas to run. It never counts a vote or an acknowledgement.
//!
//! It also carries the store's [incarnation](crate::rollback::incarnation), its
//! [creation](crate::rollback::creation) and its [version](crate::control::upgrade) to every node.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use itertools::Itertools;
use leaseflow_protocol::store::Incarnation;
use leaseflow_protocol::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use super::desired::{Admission, DesiredPlacement};
use super::healing::state::Pause;
use super::leaders::deal;
use crate::consensus::LogId;
use crate::control::splits::key_range::{Copies, KeyRange, Stage};
use crate::membership::{FIRST_LOG_ID, Membership, Nodes};
use crate::rollback::creation::Creation;
use crate::rollback::rulings::Ruling;
use crate::rollback::startup::has_skipped;
use crate::shape::{Group, NodeIndex, Shape, Tier};

/// Where a node says that it can be reached. It raises the revision when that changes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    pub revision: u64,
    pub text: String,
    /// For placing replicas while the node is down.
    pub zone: Option<String>,
}

/// Where a group that was added is created, as its parent's log has it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Founding {
    /// How often it has been founded again, since every disk had gone back to before that.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    pub attempt: u64,
    /// It is once a replica votes. An empty disk has then lost something, and must not create the group.
    pub is_over: bool,
    /// Once its parent may have dropped its copies, logs that end before this may lack keys of any age.
    pub filled_by: Option<LogId>,
    pub initial_nodes: Nodes,
}

/// One boot of a node, from a start until it stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Boot {
    /// Higher for each.
    pub number: u64,
    /// The latest that its node knew of as it started.
    pub follows: Option<u64>,
    /// Whether some boot is known to have come between the two, so that the node's disk was old.
    #[serde(rename = "is_belied")]
    pub is_found_stale: bool,
}

impl Boot {
    pub(crate) fn is_found_stale_by(&self, other: &Self) -> bool {
        if other.number == self.number {
            other.is_found_stale
        } else {
            Some(other.number) > self.follows
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct PlacementMap {
    #[serde(rename = "aim")]
    pub desired: DesiredPlacement,
    pub addresses: BTreeMap<NodeIndex, Address>,
    /// Each node's latest boot, which exposes a marker that is as old as its disk.
    #[serde(rename = "runs")]
    pub boots: BTreeMap<NodeIndex, Boot>,
    /// The groups that the store's shape does not have.
    pub added: BTreeMap<Group, Founding>,
    /// Any other group is where it was created.
    pub moved: BTreeMap<Group, Membership>,
    /// Nodes that an operator has ever asked to remove.
    pub dismissed: Nodes,
    /// What operators have last said of those.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    pub admissions: BTreeMap<NodeIndex, Admission>,
    /// Nodes that a controller has ever taken for dead.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    pub excused: Nodes,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    pub pause: Pause,
    /// Which history the groups, the moves and the operators' wishes are of.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    pub ruling: Ruling,
    /// The nodes that each group has gone on without, and the term that it then skipped to.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    pub given_up: BTreeMap<Group, BTreeMap<NodeIndex, u64>>,
    /// The latest that has been drawn. Zero where none is known.
    pub incarnation: Incarnation,
    /// Which store all of this is about.
    pub creation: Creation,
    /// Founders that have ever found it settled on another nonce than their own.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    pub created_again: Nodes,
    /// The newest version that all the founders in `creation` spoke as they were created.
    #[serde(default = "before_versions")]
    pub founded_at: Option<ClusterVersion>,
    /// What an upgrade has raised the [floor](Self::version_floor) to.
    #[serde(default)]
    pub raised_floor: ClusterVersion,
    /// What an upgrade has raised the [version](Self::version) to.
    #[serde(default)]
    pub raised_version: ClusterVersion,
}

leaseflow_protocol::self_describing!(PlacementMap);

fn before_versions() -> Option<ClusterVersion> {
    Some(ClusterVersion::UNVERSIONED)
}

impl PlacementMap {
    /// What the store's entries name.
    pub(crate) fn version(&self) -> ClusterVersion {
        let founded_at = self.creation.id().and(self.founded_at).unwrap_or_default();
        self.raised_version.max(founded_at).max(ClusterVersion::BASE)
    }

    /// A node that has saved this takes entries up to that version, and no peer that lacks it.
    pub fn version_floor(&self) -> ClusterVersion {
        self.raised_floor.max(self.version())
    }

    fn merge_versions(&mut self, other: &Self) -> bool {
        let before = (self.founded_at, self.version_floor(), self.version());
        self.founded_at = self.founded_at.into_iter().chain(other.founded_at).min();
        self.raised_floor = self.raised_floor.max(other.raised_floor);
        self.raised_version = self.raised_version.max(other.raised_version);
        before != (self.founded_at, self.version_floor(), self.version())
    }

    pub(crate) fn of_group(group: Group, membership: Membership) -> Self {
        Self { moved: [(group, membership)].into(), ..Self::default() }
    }

    pub(crate) fn of_key_range(key_range: &KeyRange) -> Self {
        let added = key_range.children.iter().map(|child| {
            let (is_over, initial_nodes) =
                (child.stage != Stage::Founding, child.initial_nodes.clone());
            let filled_by =
                if let Copies::Dropped { filled_by } = child.copies { filled_by } else { None };
            (child.group, Founding { attempt: 0, is_over, filled_by, initial_nodes })
        });
        Self { desired: key_range.desired.clone(), added: added.collect(), ..Self::default() }
    }

    /// Drops all that holds only in one history of the store.
    pub(crate) fn forget_history(&mut self) {
        (self.added, self.moved, self.given_up, self.ruling) = Default::default();
        (self.desired, self.dismissed, self.admissions, self.excused) = Default::default();
    }

    /// What a client may tell a node, though the store may have gone back since it heard it.
    pub(crate) fn hearsay(&self) -> Self {
        let mut hearsay = Self { incarnation: Incarnation::default(), ..self.clone() };
        hearsay.forget_history();
        hearsay
    }

    /// Whether it is one piece of a process's own news, and not the whole of some process's map.
    fn is_excerpt(&self) -> bool {
        self.addresses.is_empty() && self.incarnation == Incarnation::default()
    }

    /// Says whether there was any news in `other`.
    pub(crate) fn merge(&mut self, mut other: Self) -> bool {
        if self.creation.conflicts_with(&other.creation) {
            return false;
        }
        let mut is_news = self.ruling < other.ruling;
        if is_news {
            self.forget_history();
            self.ruling = other.ruling.clone();
        } else if other.ruling < self.ruling && !other.is_excerpt() {
            other.forget_history();
        }
        let incarnation = self.incarnation_with(&other);
        is_news |= std::mem::replace(&mut self.incarnation, incarnation) != incarnation;
        is_news |= self.merge_versions(&other);
        is_news |= self.creation.merge(other.creation);
        is_news |= !other.created_again.is_subset(&self.created_again);
        self.created_again.extend(other.created_again);
        is_news |= !other.dismissed.is_subset(&self.dismissed);
        self.dismissed.extend(other.dismissed);
        is_news |= keep_later(&mut self.admissions, other.admissions);
        is_news |= !other.excused.is_subset(&self.excused) || self.pause < other.pause;
        self.excused.extend(other.excused);
        self.pause = self.pause.max(other.pause);
        if self.desired < other.desired {
            (self.desired, is_news) = (other.desired, true);
        }
        is_news |= keep_later(&mut self.addresses, other.addresses);
        for (node, heard) in other.boots {
            let known = self.boots.get(&node).copied().unwrap_or(heard);
            let (earlier, mut later) = (known.min(heard), known.max(heard));
            later.is_found_stale |= later.is_found_stale_by(&earlier);
            is_news |= self.boots.insert(node, later) != Some(later);
        }
        // Each attempt has a log of its own, and so its own moves.
        for (group, heard) in &other.added {
            match self.added.get(group).map(|known| known.attempt.cmp(&heard.attempt)) {
                Some(Ordering::Less) => drop(self.moved.remove(group)),
                Some(Ordering::Greater) => drop(other.moved.remove(group)),
                Some(Ordering::Equal) | None => {}
            }
        }
        is_news |= keep_later(&mut self.added, other.added);
        for (group, nodes) in other.given_up {
            is_news |= keep_later(self.given_up.entry(group).or_default(), nodes);
        }
        let founded = Some(FIRST_LOG_ID);
        for (group, membership) in other.moved {
            if self.moved.get(&group).map_or(founded, |known| known.since) < membership.since {
                self.moved.insert(group, membership);
                is_news = true;
            }
        }
        is_news
    }

    /// The later of the two. But one that was drawn in ignorance of a move may be that of nodes which
    /// went on by themselves after they were removed. Then neither side's workers may stay.
    fn incarnation_with(&self, other: &Self) -> Incarnation {
        let (earlier, later) =
            if self.incarnation < other.incarnation { (self, other) } else { (other, self) };
        let is_unheard_of = |(group, membership): (&Group, &Membership)| {
            later.moved.get(group).map_or(Some(FIRST_LOG_ID), |known| known.since)
                < membership.since
        };
        let has_forked = ![Incarnation::default(), later.incarnation]
            .contains(&earlier.incarnation)
            && earlier.moved.iter().any(is_unheard_of);
        Incarnation(later.incarnation.0.saturating_add(has_forked.into()))
    }

    pub(crate) fn membership(&self, shape: Shape, group: Group) -> Membership {
        match (self.moved.get(&group), self.added.get(&group), shape.parent_of(group)) {
            (Some(membership), ..) => membership.clone(),
            (None, Some(founding), _) => Membership::founding(founding.initial_nodes.clone()),
            (None, None, None) => Membership::founding(shape.replicas_of(group)),
            (None, None, Some(_)) => Membership::default(),
        }
    }

    pub fn groups(&self, shape: Shape) -> impl Iterator<Item = Group> {
        shape.groups().chain(self.added.keys().copied())
    }

    /// The membership that `group` is to be created with, while that may not have been done.
    pub(crate) fn founding_of(&self, group: Group) -> Option<Membership> {
        let founding = self.added.get(&group).filter(|founding| !founding.is_over)?;
        (!self.moved.contains_key(&group))
            .then(|| Membership::founding(founding.initial_nodes.clone()))
    }

    /// Whether an operator has removed `node`, and has not asked for it since.
    pub(crate) fn is_unwanted(&self, node: NodeIndex) -> bool {
        let is_added_again = self.admissions.get(&node).is_some_and(|it| !it.is_removed);
        self.dismissed.contains(&node) && !self.desired.nodes.contains(&node) && !is_added_again
    }

    /// What a command that adds and removes these makes of [`Self::admissions`].
    pub(crate) fn admissions_after(
        &self,
        added: &[NodeIndex],
        removed: &[NodeIndex],
    ) -> BTreeMap<NodeIndex, Admission> {
        let next = |node: &NodeIndex| {
            let revision = self.admissions.get(node).map_or(0, |it| it.revision.saturating_add(1));
            (*node, Admission { revision, is_removed: removed.contains(node) })
        };
        let is_kept = self.version() >= ClusterVersion::READMISSIONS;
        added
            .iter()
            .chain(removed)
            .filter(|it| is_kept && self.dismissed.contains(it))
            .map(next)
            .collect()
    }

    /// Whether nobody is to wait for `node` while it has no replicas.
    pub(crate) fn is_excused(&self, node: NodeIndex) -> bool {
        self.dismissed.contains(&node) || self.excused.contains(&node)
    }

    /// Whether `node` was removed or replaced, and so may be stopped for good.
    pub(crate) fn has_left(&self, shape: Shape, node: NodeIndex) -> bool {
        let is_member = |group| self.membership(shape, group).nodes().contains(&node);
        self.is_excused(node) && !self.groups(shape).any(is_member)
    }

    /// Who should lead each group whenever it can, so that every node leads about as many.
    pub(crate) fn preferred_leaders(&self, shape: Shape) -> BTreeMap<Group, NodeIndex> {
        let mut leaders = self.leaders_in_turn(shape);
        if !self.has_moves(shape) && self.added.is_empty() {
            return leaders;
        }
        // An earlier release may choose others. But a replica of a record group is warm only if its own
        // node has chosen it, so none is handed back and forth.
        leaders.retain(|group, _| group.tier() != Tier::Records);
        let others_led = leaders.values().copied().counts();
        let groups = Vec::from_iter(self.groups(shape).filter(|it| it.tier() == Tier::Records));
        let voters = Vec::from_iter(groups.iter().map(|it| self.membership(shape, *it).voters));
        // So that a move changes few leaders.
        let is_founder =
            |group, node| !self.added.contains_key(&group) && shape.replicas_of(group)[0] == node;
        let dealt =
            deal(&voters, |at, node| (!is_founder(groups[at], node), others_led.get(&node)));
        leaders.extend(groups.iter().zip(dealt).filter_map(|(group, node)| Some((*group, node?))));
        leaders
    }

    /// The nodes that should lead a journal group, or the meta group.
    pub(crate) fn journal_leaders(&self, shape: Shape) -> Nodes {
        let leaders = self.leaders_in_turn(shape).into_iter();
        leaders.filter(|(group, _)| group.tier() == Tier::Journals).map(|(_, node)| node).collect()
    }

    /// A group that has skipped terms logs its membership again, and that is no move.
    fn has_moves(&self, shape: Shape) -> bool {
        // An earlier release takes it for one, and would keep handing the groups back.
        if self.version() < ClusterVersion::RULINGS {
            return !self.moved.is_empty();
        }
        self.moved.iter().any(|(group, membership)| {
            let founders = match self.added.get(group) {
                Some(founding) => founding.initial_nodes.clone(),
                None => Nodes::from_iter(shape.replicas_of(*group)),
            };
            let is_after_a_skip =
                membership.since.is_some_and(|id| has_skipped(0, id.leader_id.term));
            !(is_after_a_skip && membership.voters == founders && membership.nodes() == founders)
        })
    }

    /// Gives each group to the voter that leads the fewest so far.
    fn leaders_in_turn(&self, shape: Shape) -> BTreeMap<Group, NodeIndex> {
        let mut led = BTreeMap::<NodeIndex, usize>::new();
        let (by_zone, has_moves) = (self.journal_leaders_by_zone(shape), self.has_moves(shape));
        let choose = |group| {
            let leader = if let Some(leader) = by_zone.get(&group) {
                *leader
            } else if !has_moves && !self.added.contains_key(&group) {
                *shape.replicas_of(group).first()?
            } else {
                let voters = self.membership(shape, group).voters;
                voters.into_iter().min_by_key(|node| led.get(node).copied())?
            };
            *led.entry(leader).or_default() += 1;
            Some((group, leader))
        };
        self.groups(shape).map_while(choose).collect()
    }
}

/// Says whether `other` had any later entry.
fn keep_later<K: Ord, V: Ord>(known: &mut BTreeMap<K, V>, mut other: BTreeMap<K, V>) -> bool {
    other.retain(|key, value| known.get(key) < Some(value));
    let is_news = !other.is_empty();
    known.extend(other);
    is_news
}

#[test]
fn after_any_move_no_node_leads_two_record_groups_while_another_could_lead_one() {
    let shape = Shape { journal_groups: 12, record_groups: 30, ..Shape::for_nodes(30) };
    for (group, to) in itertools::iproduct!(shape.groups(), [5, 16]) {
        let voters = shape.replicas_of(group).into_iter().skip(1).chain([to]);
        let moved = PlacementMap::of_group(group, Membership::founding(Nodes::from_iter(voters)));
        let mut leaders = moved.preferred_leaders(shape);
        assert!(
            leaders.iter().all(|(it, node)| moved.membership(shape, *it).voters.contains(node))
        );
        leaders.retain(|it, _| it.tier() == Tier::Records);
        assert!(leaders.len() == 30 && leaders.values().all_unique(), "{group}: {leaders:?}");
        assert!(group.tier() == Tier::Records || leaders.values().is_sorted());
    }
}
