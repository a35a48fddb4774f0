//! A journal leader in each zone, so that an append crosses between zones only to be replicated.
//!
//! This is only for speed. Record groups cannot be near, since keys are hashed.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::Numbers;
use leaseflow_protocol::version::ClusterVersion;

use super::placement::PlacementMap;
use crate::shape::{Group, NodeIndex, Shape};

impl PlacementMap {
    pub(crate) fn zone_of_node(&self, node: NodeIndex) -> Option<&str> {
        self.addresses.get(&node)?.zone.as_deref()
    }

    /// The zones that have store nodes, but none of these.
    pub(crate) fn zones_without(&self, nodes: impl Iterator<Item = NodeIndex>) -> BTreeSet<String> {
        let mut zones: BTreeSet<_> =
            self.addresses.values().filter_map(|it| it.zone.clone()).collect();
        nodes.filter_map(|node| self.zone_of_node(node)).for_each(|zone| _ = zones.remove(zone));
        zones
    }

    /// Each journal group goes to the zone that leads the fewest so far, and there to such a node.
    /// Empty unless all their replicas have zones.
    pub(crate) fn journal_leaders_by_zone(&self, shape: Shape) -> BTreeMap<Group, NodeIndex> {
        // An earlier release would keep handing the groups back.
        if self.version() < ClusterVersion::ZONES {
            return BTreeMap::new();
        }
        let (mut by_zone, mut by_node) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
        let deal = |group| {
            let rank = |node| {
                let zone = self.zone_of_node(node)?;
                Some((by_zone.get(zone).copied(), by_node.get(&node).copied(), node, zone))
            };
            let (.., node, zone) =
                self.membership(shape, group).voters.into_iter().map(rank).min()??;
            *by_zone.entry(zone).or_default() += 1;
            *by_node.entry(node).or_default() += 1;
            Some((group, node))
        };
        let journals = self.groups(shape).filter(|group| matches!(group, Group::Journals(_)));
        journals.map(deal).collect::<Option<_>>().unwrap_or_default()
    }

    /// The new tenures whose journals should be led in `zone`, if there are any.
    pub(crate) fn tenures_led_in(&self, shape: Shape, zone: &str) -> Option<Numbers> {
        let leaders = self.journal_leaders_by_zone(shape);
        let modulus = shape.generation_end(*leaders.last_key_value()?.0) as u32;
        let is_led_there = |number: &u32| {
            let mut group = Group::Journals((number % u32::from(shape.journal_groups)) as u16);
            let takes_it = |child: &Group| {
                leaders.contains_key(child) && shape.is_dealt_to(*child, Tenure(*number))
            };
            while let Some(child) = shape.children_of(group).find(takes_it) {
                group = child;
            }
            self.zone_of_node(leaders[&group]) == Some(zone)
        };
        let residues: Vec<_> = (0..modulus).filter(is_led_there).collect();
        (!residues.is_empty()).then_some(Numbers { modulus, residues })
    }
}
