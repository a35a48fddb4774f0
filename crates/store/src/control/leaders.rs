//! Dealing the record groups' leaders evenly among the nodes, once replicas have moved.
//!
//! A leader answers all of its group's claims, so the node that leads most limits the whole store. To
//! give each group in turn to its idlest voter leaves some nodes with two and others with none. So
//! leaders are then passed along chains of nodes, which makes this an optimal semi-matching.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use crate::membership::Nodes;
use crate::shape::NodeIndex;

/// A leader for each of the groups that have these `voters`. Of nodes that would lead equally many,
/// a group gets the one of lowest `rank`.
pub(super) fn deal<R: Ord>(
    voters: &[Nodes],
    rank: impl Fn(usize, NodeIndex) -> R,
) -> Vec<Option<NodeIndex>> {
    let mut leaders = vec![None; voters.len()];
    let mut led = BTreeMap::<NodeIndex, Vec<usize>>::new();
    for newcomer in 0..voters.len() {
        // Every node that could end a chain, nearest first, and the group that each would take.
        let (mut reached, mut takes) = (Vec::new(), BTreeMap::new());
        let mut offered = VecDeque::from([(newcomer, 0)]);
        while let Some((group, distance)) = offered.pop_front() {
            for &node in &voters[group] {
                if let Entry::Vacant(place) = takes.entry(node) {
                    place.insert(group);
                    let own = led.get(&node).map_or(&[][..], Vec::as_slice);
                    reached.push((own.len(), distance, rank(group, node), node));
                    offered.extend(own.iter().map(|group| (*group, distance + 1)));
                }
            }
        }
        let mut next = reached.into_iter().min().map(|(.., node)| node);
        while let Some(node) = next {
            let group = takes[&node];
            led.entry(node).or_default().push(group);
            next = leaders[group].replace(node);
            if let Some(former) = next {
                led.entry(former).or_default().retain(|it| *it != group);
            }
        }
    }
    leaders
}
