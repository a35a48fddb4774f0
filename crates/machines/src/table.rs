//! Where a record shard keeps its records.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Bound;

use leaseflow_protocol::{AfterImage, Key, Record, Space};

/// The records of a group, as its applied entries have left them.
pub trait Table {
    /// Why a read failed.
    type Error;

    /// The record of `key`, if it has one.
    fn get(&self, key: &Key) -> Result<Option<Record>, Self::Error>;

    /// The records in `space` that come after `after`, in any fixed order.
    /// `after` is in `space`, but need not have a record.
    fn scan(
        &self,
        space: Space,
        after: Option<&Key>,
    ) -> impl Iterator<Item = Result<AfterImage, Self::Error>>;

    /// The records in the space of `first`, from `first` on, in the order of their keys.
    fn sorted_from(&self, first: &Key) -> impl Iterator<Item = Result<AfterImage, Self::Error>>;

    /// The same, from `last` down.
    fn reversed_from(&self, last: &Key) -> impl Iterator<Item = Result<AfterImage, Self::Error>>;
}

/// Where after-images go, to show in a [`Table`] from then on.
///
/// Writes cannot fail: a table on disk gathers them, and saves them atomically together with
/// the group's [`Records`](crate::Records).
pub trait Sink {
    /// Replaces the record of `key` if that has an older stamp, or if there is none and this
    /// `may_create` one. Nobody learns which, so a table on disk can put off finding out.
    fn merge_record(&mut self, key: &Key, record: &Record, may_create: bool);
}

/// A [`Table`] in memory.
pub type MemoryTable = BTreeMap<Key, Record>;

impl Table for MemoryTable {
    type Error = Infallible;

    fn get(&self, key: &Key) -> Result<Option<Record>, Infallible> {
        Ok(BTreeMap::get(self, key).cloned())
    }

    fn scan(
        &self,
        space: Space,
        after: Option<&Key>,
    ) -> impl Iterator<Item = Result<AfterImage, Infallible>> {
        let start = match after {
            Some(key) => Bound::Excluded(key.clone()),
            None => Bound::Included(Key::new(space, "")),
        };
        self.range((start, Bound::Unbounded))
            .take_while(move |(key, _)| key.space() == space)
            .map(|(key, record)| Ok(AfterImage { key: key.clone(), record: record.clone() }))
    }

    fn sorted_from(&self, first: &Key) -> impl Iterator<Item = Result<AfterImage, Infallible>> {
        let own = self.get_key_value(first);
        let own =
            own.map(|(key, record)| Ok(AfterImage { key: key.clone(), record: record.clone() }));
        own.into_iter().chain(self.scan(first.space(), Some(first)))
    }

    fn reversed_from(&self, last: &Key) -> impl Iterator<Item = Result<AfterImage, Infallible>> {
        let rows = self.range(..=last).rev().take_while(|(key, _)| key.space() == last.space());
        rows.map(|(key, record)| Ok(AfterImage { key: key.clone(), record: record.clone() }))
    }
}

impl Sink for MemoryTable {
    fn merge_record(&mut self, key: &Key, record: &Record, may_create: bool) {
        if BTreeMap::get(self, key).map_or(may_create, |stored| stored.stamp() < record.stamp()) {
            self.insert(key.clone(), record.clone());
        }
    }
}
