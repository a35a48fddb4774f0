//! What operators do to the whole cluster, and see of it, through any one worker.

pub(crate) mod deployments;
pub(crate) mod id_window;
pub(crate) mod overview;
pub(crate) mod quoted_ids;
pub(crate) mod rollout;
pub(crate) mod upgrade;
