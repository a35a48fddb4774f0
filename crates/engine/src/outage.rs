//! Which record shards a worker cannot reach.
//!
//! It is only a belief, and may be wrong either way. It decides where new keys of the queues go,
//! and which of their old ones are left for later, so a wrong one costs time and nothing else.

use std::sync::Arc;

use leaseflow_protocol::Key;
use leaseflow_protocol::store::{Layout, Shard};

pub(crate) struct Outage {
    pub layout: Layout,
    lost: Vec<Shard>,
}

impl Outage {
    pub(crate) fn of(layout: &Layout, lost: Vec<Shard>) -> Arc<Self> {
        assert!(lost.len() < layout.shards().len(), "a new key can be put somewhere");
        Arc::new(Self { layout: layout.clone(), lost })
    }

    pub(crate) fn lost(&self) -> &[Shard] {
        &self.lost
    }

    /// Whether the key's record is in a lost shard.
    pub(crate) fn covers(&self, key: &Key) -> bool {
        !self.lost.is_empty() && self.lost.contains(&self.layout.shard_of(key))
    }
}

impl std::fmt::Debug for Outage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.lost.fmt(formatter)
    }
}
