//! The answer to `GET /v1/upgrade`: whether the [cluster's version](crate::version) can be raised.

use serde::{Deserialize, Serialize};

use crate::membership::View;
use crate::overview::StoreHealth;
use crate::version::{ClusterVersion, Program};

/// How far an upgrade has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The cluster's.
    pub version: ClusterVersion,
    /// The newest that any node speaks, which is what finalizing raises it to.
    pub target: ClusterVersion,
    /// Whether the previous release can still be put back. It cannot once finalizing has begun.
    pub can_be_undone: bool,
    /// The store nodes, and then the workers.
    pub nodes: Vec<Node>,
    /// For people: what keeps the version from being raised.
    pub obstacles: Vec<String>,
}

/// A store node or a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// For people, such as `worker-0`.
    pub name: String,
    /// `None` if it did not answer.
    pub program: Option<Program>,
}

impl Upgrade {
    /// Tenures that have ended are left out, since they will soon be retired.
    pub fn of(view: &View, stores: &[StoreHealth]) -> Self {
        let stores = stores.iter().map(|it| (&it.name, it.program.as_ref()));
        let workers = view.live().map(|it| (&it.profile.name, Some(&it.profile.program)));
        let node = |(name, program): (&String, Option<&Program>)| Node {
            name: name.clone(),
            program: program.cloned(),
        };
        let nodes: Vec<_> = stores.chain(workers).map(node).collect();
        let (version, target) = (view.version, nodes.iter().filter_map(Node::newest).max());
        let target = target.map_or(version, |target| target.max(version));
        let can_be_undone = target > version && view.version_floor <= version;
        let upgrade = Self { version, target, can_be_undone, nodes, obstacles: Vec::new() };
        Self { obstacles: upgrade.obstacles_to(target), ..upgrade }
    }

    /// For people: what keeps the version from being raised to `target`.
    pub fn obstacles_to(&self, target: ClusterVersion) -> Vec<String> {
        let obstacle = |node @ Node { name, .. }: &Node| match node.newest() {
            _ if target == self.version => None,
            None => Some(format!("{name} does not answer; start it, or replace it")),
            Some(newest) if newest < target => {
                Some(format!("{name} speaks no cluster version after {newest}; upgrade it"))
            }
            Some(_) => None,
        };
        self.nodes.iter().filter_map(obstacle).collect()
    }
}

impl Node {
    fn newest(&self) -> Option<ClusterVersion> {
        Some(self.program.as_ref()?.versions.newest)
    }
}
