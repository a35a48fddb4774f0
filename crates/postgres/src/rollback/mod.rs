//! Guards against shards that have been restored, replaced or copied.
//!
//! They find the incarnation and watch for its end. Each call checks its `binding` to it.

pub(crate) mod incarnation;
pub(crate) mod location;
pub(crate) mod restore_check;
pub(crate) mod topology;
