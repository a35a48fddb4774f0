//! The number of a deployment.

use serde::{Deserialize, Serialize};

/// Numbers deployments from 1. Zero means that nothing is deployed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct DeploymentId(pub u64);
