//! A workflow's traces, joined at the guards where they part.

use std::sync::Arc;

use leaseflow_protocol::workflow::Ending;

use super::additions::{KeyUse, key_uses};
use super::op::Op;
use super::replay::{Host, Replay, Turn};

#[derive(Clone, Default)]
pub(super) struct Tree {
    /// Each trace from where it parts from the others, end to end.
    nodes: Vec<Node>,
    /// For each trace, where it ends among the nodes, and what it does with its keys.
    ends: Vec<(usize, Arc<[KeyUse]>)>,
    pub paths: u32,
}

#[derive(Clone)]
struct Node {
    op: Op,
    /// Where to go if this guard fails, or 0.
    otherwise: u32,
}

impl Tree {
    /// Gives nothing if the run has left the tree.
    pub(super) fn run(&self, replay: &mut Replay, host: &mut Host<'_>) -> Option<Ending> {
        replay.begin(host.invocation.arguments)?;
        let mut place = 0;
        loop {
            let node = self.nodes.get(place)?;
            match replay.step(&node.op, host) {
                Ok(()) => place += 1,
                Err(Turn::GuardFailed) if node.otherwise > 0 => place = node.otherwise as usize,
                Err(Turn::End(ending)) => {
                    replay.last_node = place;
                    return Some(ending);
                }
                Err(Turn::GuardFailed | Turn::Leave) => return None,
            }
        }
    }

    /// Those of the trace that `replay` has just been run to the end of.
    pub(super) fn key_uses(&self, replay: &Replay) -> &[KeyUse] {
        let end = self.ends.binary_search_by_key(&replay.last_node, |(node, _)| *node);
        end.map_or(&[], |end| &self.ends[end].1)
    }

    pub(super) fn bytes(&self) -> usize {
        let parts_bytes = |node: &Node| match &node.op {
            Op::Match { parts, .. } | Op::Join { parts, .. } => size_of_val(&**parts),
            _ => 0,
        };
        self.nodes.iter().map(|node| size_of::<Node>() + parts_bytes(node)).sum()
    }

    /// This, with one more trace. A recording depends on values only through its guards, so it is
    /// the same as the others up to one. Gives nothing if it is not, since a guard is then missing.
    pub(super) fn with(&self, ops: Vec<Op>) -> Option<Self> {
        let (mut nodes, mut place, mut shared) = (self.nodes.clone(), 0, 0);
        while let Some(node) = nodes.get_mut(place) {
            let op = ops.get(shared)?;
            if node.op == *op {
                (place, shared) = (place + 1, shared + 1);
            } else if !node.op.is_guard() || !op.is_guard() {
                return None;
            } else if node.otherwise > 0 {
                place = node.otherwise as usize;
            } else {
                node.otherwise = self.nodes.len() as u32;
                break;
            }
        }
        let (mut ends, uses) = (self.ends.clone(), key_uses(&ops));
        let is_new = shared < ops.len();
        nodes.extend(ops.into_iter().skip(shared).map(|op| Node { op, otherwise: 0 }));
        ends.extend(is_new.then(|| (nodes.len() - 1, uses)));
        Some(Self { nodes, ends, paths: self.paths + 1 })
    }
}
