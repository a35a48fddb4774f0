//! Which deployment a tenure serves.
//!
//! A deploy returns once every tenure says that it serves the new code, and a migration may start
//! at once. So a tenure says that only when all that it ran on older code is durable.
//!
//! A deploy does not wait for tenures that begin later. So one of those runs nothing, for clients
//! or for other workers, until it has the code that was current when it began.

use leaseflow_protocol::membership::DeploymentId;

use super::state::Coordinator;
use crate::commit::Waiter;

impl From<DeploymentId> for Waiter {
    fn from(deployment: DeploymentId) -> Self {
        Self::Deployment(deployment)
    }
}

impl Coordinator {
    /// Parts that are given out from now on run this code, or newer.
    pub(crate) fn handle_deployed(&mut self, deployment: DeploymentId) {
        let cx = &mut self.cx;
        if cx.deployments.entered() == DeploymentId::default() {
            // No older code has run. And until it has reported some, others take it to run none.
            cx.deployments.durable = deployment;
        }
        cx.deployments.enter(deployment, &mut cx.commit.journal);
        self.watches.handle_deployed();
    }

    pub(crate) fn has_code(&self) -> bool {
        self.cx.deployments.entered() >= self.required
    }
}
