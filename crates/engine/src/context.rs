//! What the lease table and the scheduler act on besides their own state, passed to them as `cx`.

use std::sync::Arc;

use leaseflow_protocol::membership::{DeploymentId, View};
use leaseflow_protocol::store::{Groups, Layout};
use leaseflow_protocol::{Space, Tenure};

use crate::calls::Pace;
use crate::commit::{Barrier, Commit, Cutoffs, Snapshots};
use crate::config::Config;
use crate::coordinator::TimeReadings;
use crate::health::{Health, Outage};
use crate::peers::{Message, Peers, Task};
use crate::placement::Placement;
use crate::stats::Stats;

/// One tenure's surroundings, and its lower parts, none of which knows of the others' users.
pub(crate) struct Context {
    pub tenure: Tenure,
    pub config: Config,
    pub layout: Layout,
    pub groups: Groups,
    pub view: Arc<View>,
    pub now_ms: u64,
    /// Only for [`stages`](crate::stages). It wraps.
    pub clock_us: u32,
    pub pace: Pace,
    pub stats: Stats,
    pub commit: Commit,
    pub snapshots: Snapshots,
    pub deployments: Barrier<DeploymentId>,
    pub cutoffs: Cutoffs,
    pub time_readings: TimeReadings,
    pub peers: Peers,
    pub health: Health,
    pub placement: Placement,
}

impl Context {
    /// Queues make no new keys in a group that they avoid. The few that they have there are
    /// written again and again, which adds nothing to what waits.
    pub(crate) fn needs_stuck_group(&self, task: &Task) -> bool {
        task.wants(&self.placement).any(|(key, _)| {
            self.commit.write_back.is_stuck(self.groups.group_of(key))
                && !(key.space() == Space::Queue && self.outage().covers(key))
        })
    }

    pub(crate) fn outage(&self) -> &Arc<Outage> {
        self.health.suspects.outage()
    }

    pub(crate) fn send(&mut self, to: Tenure, message: Message) {
        self.peers.send(to, message, &self.view, self.now_ms);
    }
}
