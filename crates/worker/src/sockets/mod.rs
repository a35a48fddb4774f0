//! What the HTTP port and the peers' port have in common.

pub(crate) mod listener;
pub(crate) mod outbox;
