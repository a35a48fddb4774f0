//! Which record groups a worker cannot reach.
//!
//! It is only a belief, and may be wrong either way. It decides where new keys of the queues go,
//! and which of their old ones are left for later, so a wrong one costs time and nothing else.

use std::sync::Arc;

use leaseflow_protocol::Key;
use leaseflow_protocol::store::{Groups, Layout, RecordGroup};

pub(crate) struct Outage {
    pub layout: Layout,
    pub groups: Groups,
    lost: Vec<RecordGroup>,
}

impl Outage {
    pub(crate) fn of(layout: &Layout, groups: &Groups, lost: Vec<RecordGroup>) -> Arc<Self> {
        assert!(
            groups.owners().iter().any(|it| !lost.contains(it)),
            "a new key can be put somewhere"
        );
        Arc::new(Self { layout: layout.clone(), groups: groups.clone(), lost })
    }

    pub(crate) fn lost(&self) -> &[RecordGroup] {
        &self.lost
    }

    /// Whether the key's record is in a lost group.
    pub(crate) fn covers(&self, key: &Key) -> bool {
        self.covers_slot(key.slot())
    }

    pub(crate) fn covers_slot(&self, slot: usize) -> bool {
        !self.lost.is_empty() && self.lost.contains(&self.groups.owners()[slot])
    }
}

impl std::fmt::Debug for Outage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.lost.fmt(formatter)
    }
}
