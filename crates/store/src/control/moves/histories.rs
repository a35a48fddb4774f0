//! What a command checks, so that it neither gives up nor waits for ever on a history that nobody has chosen.

use std::time::Duration;

use itertools::Itertools;
use leaseflow_protocol::store::Unavailable;
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::net::Purpose;
use crate::shape::{Group, NodeIndex};
use crate::status::{GroupStatus, NodeStatus, Phase};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A node that can reach its groups' members compares its replicas with theirs well within this.
const COMPARISON_WAIT: Duration = Duration::from_secs(10);

impl Client {
    /// What `node` says of itself, once that `is_final` or it has had time to compare its replicas.
    async fn status_once(
        &self,
        node: NodeIndex,
        is_final: impl Fn(&NodeStatus) -> bool,
    ) -> Option<NodeStatus> {
        let deadline = Instant::now() + COMPARISON_WAIT;
        loop {
            let status: NodeStatus = self.directory.ask(node, Purpose::Status).await.ok()?;
            let is_stuck = status.fault.is_some() || status.has_stopped_replicas();
            if is_stuck || is_final(&status) || Instant::now() >= deadline {
                return Some(status);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// What a node that has been removed says of itself, once it has had time to find that it
    /// [keeps nothing](NodeStatus::keeps_nothing). `None` if it is down.
    pub async fn status_after_removal(&self, node: NodeIndex) -> Option<NodeStatus> {
        self.status_once(node, NodeStatus::keeps_nothing).await
    }

    /// Fails if `node` keeps a replica that a new copy would replace, and that may be the only copy of a write.
    pub(super) async fn check_is_compared(
        &self,
        node: NodeIndex,
        is_due: impl Fn(&String) -> bool,
    ) -> Result<(), Unavailable> {
        // It may not have heard that a group has left it.
        let kept = |status: &NodeStatus| {
            let mut left = self.directory.groups();
            left.retain(|group| !self.directory.membership(*group).nodes().contains(&node));
            let has = |name: &String| {
                status.uncompared.contains(name) || status.groups.iter().any(|it| it.name == *name)
            };
            left.iter().map(Group::to_string).filter(|name| is_due(name) && has(name)).join(", ")
        };
        let Some(status) = self.status_once(node, |it| kept(it).is_empty()).await else {
            return Ok(());
        };
        // Another command may have moved the group there.
        if !kept(&status).is_empty() {
            self.directory.survey().await;
        }
        match kept(&status) {
            groups if groups.is_empty() => Ok(()),
            _ if status.has_stopped_replicas() => Err(has_stopped(node)),
            groups => Err(Unavailable(format!(
                "store node {node} keeps old replicas of {groups}, which have not been compared \
                 with the others, and may hold the only copy of some writes; mend its links and \
                 run this again, or move its folder aside and start it on an empty one"
            ))),
        }
    }

    /// Fails if so many of the group's replicas have stopped that it can have no leader.
    pub(super) async fn check_can_elect(&self, group: Group) -> Result<(), Unavailable> {
        let (name, mut stopped) = (group.to_string(), self.status().await);
        let is_stopped = |it: &GroupStatus| it.name == name && it.phase == Phase::Stopped;
        stopped.retain(|_, it| it.as_ref().is_ok_and(|it| it.groups.iter().any(is_stopped)));
        let (stopped, members) = (stopped.into_keys().collect(), self.directory.membership(group));
        match (&members.nodes() & &stopped).first() {
            Some(node) if !members.is_quorum(&(&members.nodes() - &stopped)) => {
                Err(Unavailable(format!("{group} has no majority: {}", has_stopped(*node).0)))
            }
            _ => Ok(()),
        }
    }
}

pub(super) fn has_stopped(node: NodeIndex) -> Unavailable {
    let advice = "choose a history first, as `leaseflow status` says";
    Unavailable(format!("store node {node} has a replica that has stopped; {advice}"))
}
