//! Choosing which replica to move next, and where a new group goes.
//!
//! Every move makes the placement strictly better, so moves come to an end. Each
//! is chosen from the placement alone, so a run that was cut short can be taken up.

use std::collections::BTreeMap;
use std::mem::discriminant;

use itertools::{Itertools, iproduct};

use crate::membership::Nodes;
use crate::shape::{Group, NodeIndex};

pub(super) type Placement = BTreeMap<Group, Nodes>;
/// The nodes that are to have replicas, and the zone of each.
pub(super) type Zones = BTreeMap<NodeIndex, Option<String>>;

#[derive(Clone, Copy, Debug)]
pub(super) struct Move {
    pub group: Group,
    pub from: NodeIndex,
    pub to: NodeIndex,
}

impl Move {
    pub(super) fn applied_to(self, voters: &Nodes) -> Nodes {
        voters.iter().map(|node| if *node == self.from { self.to } else { *node }).collect()
    }
}

/// What a move is good for, the most important first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Gain {
    empties_a_node: bool,
    parts_neighbours: isize,
    evens_replicas: isize,
    /// Journals and records load a node in different ways.
    evens_its_kind: isize,
}

/// All the moves from `placement` to the best that single moves reach. Nodes that are `down` keep
/// what they have, and get no more.
pub(super) fn moves(mut placement: Placement, zones: &Zones, down: &Nodes) -> Vec<Move> {
    let mut moves = Vec::new();
    while let Some(next) = best_move(&placement, zones, down, |_| true) {
        placement.insert(next.group, next.applied_to(&placement[&next.group]));
        moves.push(next);
    }
    moves
}

pub(super) fn best_move(
    placement: &Placement,
    zones: &Zones,
    down: &Nodes,
    is_allowed: impl Fn(Move) -> bool,
) -> Option<Move> {
    let replicas = placement.values().flatten().copied().counts();
    let of_kind = placement
        .iter()
        .flat_map(|(group, voters)| voters.iter().map(move |node| (discriminant(group), *node)));
    let of_kind = of_kind.counts();
    let evening = |from: Option<&usize>, to: Option<&usize>| {
        from.map_or(0, |count| *count as isize) - to.map_or(0, |count| *count as isize) - 1
    };
    let candidates = placement.iter().flat_map(|(&group, voters)| {
        let has_room = |to: &&NodeIndex| !voters.contains(to) && !down.contains(to);
        let pairs = iproduct!(voters.difference(down), zones.keys().filter(has_room));
        pairs.map(move |(&from, &to)| Move { group, from, to })
    });
    let gain = |candidate @ Move { group, from, to }: Move| {
        let (voters, kind) = (&placement[&group], discriminant(&group));
        Gain {
            empties_a_node: !zones.contains_key(&from),
            parts_neighbours: neighbours(voters, zones)
                - neighbours(&candidate.applied_to(voters), zones),
            evens_replicas: evening(replicas.get(&from), replicas.get(&to)),
            evens_its_kind: evening(of_kind.get(&(kind, from)), of_kind.get(&(kind, to))),
        }
    };
    let candidates = candidates.filter(|candidate| is_allowed(*candidate));
    candidates.max_by_key(|candidate| gain(*candidate)).filter(|best| gain(*best) > Gain::default())
}

/// Where to create `group`: across zones, on the nodes with the fewest replicas.
pub(super) fn initial_nodes(
    placement: &Placement,
    zones: &Zones,
    group: Group,
    count: usize,
) -> Nodes {
    let mut chosen = Nodes::new();
    for _ in 0..count {
        let next = zones.keys().filter(|node| !chosen.contains(node)).min_by_key(|node| {
            (neighbours(&(&chosen | &[**node].into()), zones), load(placement, group, **node))
        });
        chosen.extend(next.copied());
    }
    chosen
}

/// How many replicas `node` has: in all, and of the same kind as `group`.
pub(super) fn load(placement: &Placement, group: Group, node: NodeIndex) -> (usize, usize) {
    let had = || placement.iter().filter(|(_, voters)| voters.contains(&node));
    let of_kind = had().filter(|(other, _)| discriminant(*other) == discriminant(&group));
    (had().count(), of_kind.count())
}

/// How many pairs of `voters` share a zone.
pub(super) fn neighbours(voters: &Nodes, zones: &Zones) -> isize {
    let named = voters.iter().filter_map(|node| zones.get(node)?.as_ref());
    named.counts().values().map(|count| (count * (count - 1) / 2) as isize).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shape::Shape;

    /// How many moves it takes from three initial nodes, and where they end.
    fn plan(zones: &Zones) -> (usize, Placement) {
        let shape = Shape { journal_groups: 3, ..Shape::for_nodes(3) };
        let founding = |group| (group, shape.replicas_of(group).into_iter().collect());
        let mut placement: Placement = shape.groups().map(founding).collect();
        let moves = moves(placement.clone(), zones, &Nodes::new());
        for next in &moves {
            placement.insert(next.group, next.applied_to(&placement[&next.group]));
        }
        (moves.len(), placement)
    }

    #[test]
    fn doubling_the_nodes_moves_half_of_the_replicas() {
        let (moves, placement) = plan(&(0..6).map(|node| (node, None)).collect());
        assert_eq!(moves, 15);
        assert!(placement.values().flatten().counts().values().all(|count| *count == 5));
    }

    #[test]
    fn no_zone_keeps_two_replicas_of_a_group() {
        let zones: Zones = (0..6).map(|node| (node, Some((node / 2).to_string()))).collect();
        let (_, placement) = plan(&zones);
        assert!(placement.values().all(|voters| neighbours(voters, &zones) == 0));
        assert!(placement.values().flatten().counts().values().all(|count| *count == 5));
    }

    #[test]
    fn a_replacement_takes_over_from_one_node_only() {
        let (moves, placement) = plan(&[0, 2, 3].map(|node| (node, None)).into());
        assert_eq!(moves, placement.len());
        assert!(placement.values().all(|voters| *voters == [0, 2, 3].into()));
    }
}
