//! Choosing whom a fault strikes.
//!
//! Faults aim where they hurt: at the worker that holds a hot key, and at a
//! store node that leads.

use std::time::Duration;

use anyhow::{Result, bail};
use leaseflow_cluster::{Node, Role};
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::{Damage, Nemesis};
use crate::workload::HOT_KEYS;

/// A key or a group may be between holders, or between leaders, for a moment.
const AIM_ATTEMPTS_MAX: usize = 100;
const AIM_PAUSE: Duration = Duration::from_millis(100);

impl<'a> Nemesis<'a> {
    /// Says what it did.
    pub(super) async fn kill(&mut self, nodes: &[&Node]) -> Result<String> {
        self.testbed.kill(nodes).await?;
        let stores: Vec<_> =
            nodes.iter().filter(|node| node.role == Role::Store && !node.is_postgres()).collect();
        if stores.is_empty() || !self.should_reboot() {
            return Ok(format!("kill {}", names(nodes)));
        }
        stores.into_iter().try_for_each(|store| store.forget_marker())?;
        Ok(format!("reboot {}", names(nodes)))
    }

    /// A worker that holds a hot key, or a store node that leads.
    pub(super) async fn aim(&mut self, role: Role) -> Result<&'a Node> {
        for _ in 0..AIM_ATTEMPTS_MAX {
            let mut targets = Vec::new();
            if role == Role::Worker {
                for key in HOT_KEYS {
                    let holder = self.testbed.holder_of(&self.load.full_name(key)).await;
                    targets.extend(holder.ok().flatten());
                }
            } else {
                for store in self.testbed.nodes(Role::Store) {
                    let groups = self.testbed.groups_led_by(store).await.unwrap_or_default();
                    targets.extend(groups.iter().map(|_| store));
                }
            }
            if let Some(target) = targets.choose(&mut self.random) {
                return Ok(target);
            }
            sleep(AIM_PAUSE).await;
        }
        bail!("no {role} says that it holds a hot key, or leads a group")
    }

    pub(super) fn others(&self, role: Role, victims: &[&Node]) -> Vec<&'a Node> {
        let mut nodes = self.testbed.nodes(role);
        nodes.retain(|node| victims.iter().all(|victim| victim.name != node.name));
        nodes
    }
}

impl<'a> Damage<'a> {
    pub(super) fn to(victims: Vec<&'a Node>, description: String) -> Self {
        Self { description, victims, ..Self::default() }
    }
}

pub(super) fn names(nodes: &[&Node]) -> String {
    nodes.iter().map(|node| node.name.as_str()).collect::<Vec<_>>().join(" and ")
}
