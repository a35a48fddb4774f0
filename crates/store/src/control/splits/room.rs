//! Waiting for room for a new group.
//!
//! A split cannot be called off, and its parent keeps every row until it has ended.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::client::Client;
use crate::control::moves::operator::Progress;
use crate::membership::Nodes;
use crate::net::Purpose;
use crate::shape::Group;
use crate::status::NodeStatus;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The groups that one command is filling: where, and about how many bytes each will take.
#[derive(Default)]
pub(super) struct Filling(Mutex<BTreeMap<Group, (Nodes, u64)>>);

impl Filling {
    /// Returns once `child` would fit outside the reserve of each of `nodes`.
    pub(super) async fn begin(
        &self,
        client: &Client,
        (child, nodes): (Group, &Nodes),
        report: &impl Fn(Progress),
    ) {
        let (Group::Records(_), Some(parent)) = (child, client.shape().parent_of(child)) else {
            return;
        };
        let (directory, mut awaited) = (&client.directory, None);
        loop {
            let asked = nodes | &directory.membership(parent).voters;
            let ask = |node| directory.ask::<NodeStatus>(node, Purpose::Status);
            let statuses =
                Vec::from_iter(join_all(asked.into_iter().map(ask)).await.into_iter().flatten());
            let tables = statuses.iter().flat_map(|it| &it.groups);
            let parents = tables.filter(|it| it.name == parent.to_string());
            let bytes = parents.map(|it| it.table_bytes / 2).max().unwrap_or(0);
            let mut receivers = statuses.iter().filter(|it| nodes.contains(&it.index));
            let Some(full) = receivers.find(|it| !self.has_room(it, bytes)) else {
                self.0.lock().insert(child, (nodes.clone(), bytes));
                return;
            };
            if awaited.replace(full.index) != Some(full.index) {
                let why = format!("{child}: {} has no room for it yet", full.name);
                report(Progress::Waiting(format!("{why}; grow its disk, or delete keys")));
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    pub(super) fn end(&self, child: Group) {
        self.0.lock().remove(&child);
    }

    fn has_room(&self, node: &NodeStatus, bytes: u64) -> bool {
        let others = self.0.lock();
        let there = others.values().filter(|(nodes, _)| nodes.contains(&node.index));
        let bytes = bytes + there.map(|(_, bytes)| bytes).sum::<u64>();
        node.room.is_none_or(|room| bytes < room.free_bytes.saturating_sub(room.reserve_bytes))
    }
}
