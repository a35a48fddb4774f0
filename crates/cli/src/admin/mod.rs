//! The commands that look at a running cluster, and change its code, settings and nodes.

pub(crate) mod archive;
pub(crate) mod audit;
pub(crate) mod deploy;
pub(crate) mod failures;
pub(crate) mod id_window;
pub(crate) mod issuers;
pub(crate) mod login;
pub(crate) mod standby;
pub(crate) mod status;
pub(crate) mod stores;
pub(crate) mod tokens;
pub(crate) mod topics;
pub(crate) mod trial;
pub(crate) mod upgrade;
