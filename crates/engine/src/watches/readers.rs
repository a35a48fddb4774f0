//! Which subscriptions have read each watched key.

use leaseflow_protocol::Key;

use crate::ids::{Map, Set, SubscriptionId};
use crate::leases::Leases;

/// A watched key's line in the cache, and its entry here.
const KEY_OVERHEAD_BYTES: usize = 320;

#[derive(Default)]
pub(super) struct Readers {
    /// With what each takes in the cache, which cannot evict it.
    by_key: Map<Key, (Set<SubscriptionId>, usize)>,
    bytes: usize,
}

impl Readers {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn add(&mut self, key: &Key, value_bytes: usize, reader: SubscriptionId) {
        let (readers, _) = self.by_key.entry(key.clone()).or_insert_with(|| {
            let bytes = KEY_OVERHEAD_BYTES + key.encoded().len() + value_bytes;
            self.bytes += bytes;
            (Set::default(), bytes)
        });
        readers.insert(reader);
    }

    pub(super) fn remove(&mut self, key: &Key, reader: SubscriptionId, leases: &mut Leases) {
        let Some((readers, _)) = self.by_key.get_mut(key) else { return };
        if readers.remove(&reader) && readers.is_empty() {
            self.take(key);
            leases.unwatch(key);
        }
    }

    pub(super) fn take(&mut self, key: &Key) -> Set<SubscriptionId> {
        let (readers, bytes) = self.by_key.remove(key).unwrap_or_default();
        self.bytes -= bytes;
        readers
    }
}
