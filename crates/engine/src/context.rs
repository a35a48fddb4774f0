//! What the lease table and the scheduler act on besides their own state, passed to them as `cx`.

use std::sync::Arc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::access::{GoodTokens, RevokedKeys};
use leaseflow_protocol::membership::{DeploymentId, View};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::store::{Groups, Layout};

use crate::barrier::Barrier;
use crate::calls::Pace;
use crate::commit::Commit;
use crate::config::Config;
use crate::leases::Seals;
use crate::message::Message;
use crate::outage::Outage;
use crate::peers::Peers;
use crate::placement::Placement;
use crate::snapshots::Snapshots;
use crate::stats::Stats;
use crate::submission::Submission;

/// One tenure's surroundings, and its lower parts, none of which knows of the others' users.
pub(crate) struct Context {
    pub tenure: Tenure,
    pub config: Config,
    pub layout: Layout,
    pub groups: Groups,
    pub outage: Arc<Outage>,
    pub view: Arc<View>,
    /// `None` while the shell's list of them is out of date.
    pub access_tokens: Option<Arc<GoodTokens>>,
    pub revoked_keys: Arc<RevokedKeys>,
    pub now_ms: u64,
    pub pace: Pace,
    pub stats: Stats,
    pub commit: Commit,
    pub snapshots: Snapshots,
    pub deployments: Barrier<DeploymentId>,
    pub peers: Peers,
    pub seals: Seals,
    pub placement: Placement,
}

impl Context {
    /// Fails if it was sent with a credential that has been revoked since, or may have been.
    pub(crate) fn check_access(&self, submission: &Submission) -> Result<(), Problem> {
        let Some(bearer) = &submission.bearer else { return Ok(()) };
        bearer.check(self.access_tokens.as_deref(), &self.revoked_keys)
    }

    pub(crate) fn send(&mut self, to: Tenure, message: Message) {
        self.peers.send(to, message, &self.view, self.now_ms);
    }
}
