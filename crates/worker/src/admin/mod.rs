//! What operators do to the whole cluster, and see of it, through any one worker.

pub(crate) mod deployments;
pub(crate) mod expired_tokens;
pub(crate) mod id_window;
pub(crate) mod overview;
pub(crate) mod rollout;
pub(crate) mod trials;
pub(crate) mod upgrade;
