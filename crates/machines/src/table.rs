//! Where a record shard keeps its records.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Bound;

use leaseflow_protocol::{AfterImage, Key, Record};

/// A page of a journal or of a scan ends once it has this many bytes.
pub const PAGE_BYTES: usize = 1 << 20;

/// The records of a group, as its applied entries have left them.
pub trait Table {
    /// Why a read failed.
    type Error;

    /// The record of `key`, if it has one.
    fn get(&self, key: &Key) -> Result<Option<Record>, Self::Error>;

    /// The records whose keys begin with `prefix`, and come after `after`, in any fixed order.
    /// `after` begins so too, but need not have a record.
    fn scan(
        &self,
        prefix: &Key,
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
        prefix: &Key,
        after: Option<&Key>,
    ) -> impl Iterator<Item = Result<AfterImage, Infallible>> {
        self.range((after.map_or(Bound::Included(prefix), Bound::Excluded), Bound::Unbounded))
            .take_while(|(key, _)| key.encoded().starts_with(prefix.encoded()))
            .map(|(key, record)| Ok(AfterImage { key: key.clone(), record: record.clone() }))
    }

    fn sorted_from(&self, first: &Key) -> impl Iterator<Item = Result<AfterImage, Infallible>> {
        let rows = self.range(first..).take_while(|(key, _)| key.space() == first.space());
        rows.map(|(key, record)| Ok(AfterImage { key: key.clone(), record: record.clone() }))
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
