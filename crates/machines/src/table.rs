//! Where a record shard keeps its records.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Bound;

use leaseflow_protocol::{Fact, Key, Record, Space};

/// A map from keys to records. A read sees every earlier write.
///
/// Writes cannot fail: a table on disk gathers them, and saves them atomically
/// together with the shard's [`Records`](crate::Records).
pub trait Table {
    /// Why a read failed.
    type Error;

    /// The record of `key`, if it has one.
    fn get(&self, key: &Key) -> Result<Option<Record>, Self::Error>;

    /// Replaces the record of `key`.
    fn put(&mut self, key: &Key, record: &Record);

    /// Replaces the record of `key` if it has one, with an older stamp. Nobody learns
    /// which, so a table on disk can put off finding out.
    fn offer(&mut self, key: &Key, record: &Record);

    /// Removes the record of `key`.
    fn delete(&mut self, key: &Key);

    /// The records in `space` that come after `after`, in any fixed order.
    /// `after` is in `space`, but need not have a record.
    fn scan(
        &self,
        space: Space,
        after: Option<&Key>,
    ) -> impl Iterator<Item = Result<Fact, Self::Error>>;

    /// The records in the space of `first`, from `first` on, in the order of their keys.
    fn sorted_from(&self, first: &Key) -> impl Iterator<Item = Result<Fact, Self::Error>>;
}

/// A [`Table`] in memory.
pub type MemoryTable = BTreeMap<Key, Record>;

impl Table for MemoryTable {
    type Error = Infallible;

    fn get(&self, key: &Key) -> Result<Option<Record>, Infallible> {
        Ok(BTreeMap::get(self, key).cloned())
    }

    fn put(&mut self, key: &Key, record: &Record) {
        self.insert(key.clone(), record.clone());
    }

    fn offer(&mut self, key: &Key, record: &Record) {
        if let Some(stored) = self.get_mut(key).filter(|stored| stored.stamp() < record.stamp()) {
            stored.clone_from(record);
        }
    }

    fn delete(&mut self, key: &Key) {
        self.remove(key);
    }

    fn scan(
        &self,
        space: Space,
        after: Option<&Key>,
    ) -> impl Iterator<Item = Result<Fact, Infallible>> {
        let start = match after {
            Some(key) => Bound::Excluded(key.clone()),
            None => Bound::Included(Key::new(space, "")),
        };
        self.range((start, Bound::Unbounded))
            .take_while(move |(key, _)| key.space() == space)
            .map(|(key, record)| Ok(Fact { key: key.clone(), record: record.clone() }))
    }

    fn sorted_from(&self, first: &Key) -> impl Iterator<Item = Result<Fact, Infallible>> {
        let own = self.get_key_value(first);
        let own = own.map(|(key, record)| Ok(Fact { key: key.clone(), record: record.clone() }));
        own.into_iter().chain(self.scan(first.space(), Some(first)))
    }
}
