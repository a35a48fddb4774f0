//! A batch's precedence graph.
//!
//! Workflows that may write the same key are joined, and must run in the order
//! in which they were added. Each connected group is therefore a chain that
//! runs back to back on one thread, and different groups run in parallel.

use std::cmp::Reverse;

use crate::ids::{LineId, Map};

#[derive(Default)]
pub(crate) struct Graph {
    /// For each workflow, an earlier one in its group, or itself if it is the first.
    parents: Vec<usize>,
    last_writer: Map<LineId, usize>,
}

impl Graph {
    pub(crate) fn len(&self) -> usize {
        self.parents.len()
    }

    /// Adds the next workflow, with the keys that it may write.
    pub(crate) fn add(&mut self, keys: impl Iterator<Item = LineId>) {
        let node = self.parents.len();
        self.parents.push(node);
        for key in keys {
            if let Some(earlier) = self.last_writer.insert(key, node) {
                let (one, other) = (self.root(earlier), self.root(node));
                self.parents[one.max(other)] = one.min(other);
            }
        }
    }

    fn root(&mut self, mut node: usize) -> usize {
        while self.parents[node] != node {
            self.parents[node] = self.parents[self.parents[node]];
            node = self.parents[node];
        }
        node
    }

    /// Deals the groups out to at most `parts_max` parts of about equal size,
    /// each listing its workflows in order. Leaves the graph empty.
    pub(crate) fn split(&mut self, parts_max: usize) -> Vec<Vec<usize>> {
        let roots: Vec<usize> = (0..self.len()).map(|node| self.root(node)).collect();
        let mut sizes = vec![0; roots.len()];
        roots.iter().for_each(|root| sizes[*root] += 1);
        let mut groups: Vec<usize> = (0..roots.len()).filter(|node| sizes[*node] > 0).collect();
        groups.sort_by_key(|root| Reverse(sizes[*root]));

        let part_count = parts_max.min(groups.len());
        let mut loads = vec![0; part_count];
        let mut part_of = vec![0; roots.len()];
        for root in groups {
            let lightest = (0..part_count).min_by_key(|part| loads[*part]);
            part_of[root] = lightest.expect("there is an executor");
            loads[part_of[root]] += sizes[root];
        }
        let mut parts: Vec<_> = loads.into_iter().map(Vec::with_capacity).collect();
        roots.iter().enumerate().for_each(|(node, root)| parts[part_of[*root]].push(node));
        self.parents.clear();
        self.last_writer.clear();
        parts
    }
}
