//! A table's latest changes, held in memory in front of it.
//!
//! Changes are made to the *fresh* half. A checkpoint *freezes* that, and writes it
//! to the table as one sorted run, so a row that changed many times is written once.
//! The frozen half stays until the next checkpoint, whether or not it is written.
//!
//! Together the halves have every change since some entry of the log. So a row as
//! it was at that entry, or at any later one, is as good a base as the table's.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use leaseflow_protocol::Key;

use super::records::{RowKey, row_key};
use crate::changes::{Change, Changes, settle};

type Row = io::Result<(Vec<u8>, Vec<u8>)>;

pub(super) struct Buffer {
    fresh: Changes,
    frozen: Arc<Changes>,
    /// The index of the first entry whose changes are in each half.
    fresh_since: u64,
    frozen_since: u64,
}

/// What a buffer knows of one row.
pub(super) enum Buffered<'a> {
    Whole(&'a [u8]),
    /// It has not been put. These offers, the older first, are empty if they were not made.
    Offers([&'a [u8]; 2]),
}

impl Buffer {
    /// For a table that has applied the entries before `next_index`.
    pub(super) fn new(next_index: u64, half_bytes: usize) -> Self {
        let half = || Changes::with_capacity(half_bytes);
        let (fresh, frozen) = (half(), Arc::new(half()));
        Self { fresh, frozen, fresh_since: next_index, frozen_since: next_index }
    }

    pub(super) fn fresh_bytes(&self) -> usize {
        self.fresh.size_bytes()
    }

    /// Whether it has the changes of every entry from `index` on.
    pub(super) fn covers(&self, index: u64) -> bool {
        self.frozen_since <= index
    }

    /// Enough to bring up to date a base that shows the entries before `next_index`.
    pub(super) fn get(&self, key: &[u8], next_index: u64) -> Buffered<'_> {
        let newer = match self.fresh.get(key) {
            Some(Change::Put(row)) => return Buffered::Whole(row),
            Some(Change::Offer(offer)) => offer,
            None => &[],
        };
        match (next_index < self.fresh_since).then(|| self.frozen.get(key)).flatten() {
            Some(Change::Put(row)) => Buffered::Whole(settle(row, newer)),
            Some(Change::Offer(older)) => Buffered::Offers([older, newer]),
            None => Buffered::Offers([&[], newer]),
        }
    }

    /// Makes it quicker to change `keys`, or to read them over a recent base.
    pub(super) fn warm_fresh<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        self.fresh.warm(keys.map(row_key));
    }

    /// Makes it quicker to read `keys`.
    pub(super) fn warm(&self, keys: &[RowKey]) {
        self.fresh.warm(keys.iter());
        self.frozen.warm(keys.iter());
    }

    /// Brings up to date a table's rows from `first` on, whether or not it has the frozen half.
    pub(super) fn over(
        &self,
        stored: impl Iterator<Item = Row>,
        first: Vec<u8>,
    ) -> impl Iterator<Item = Row> {
        let older = changed(stored, self.frozen.sorted_from(first.clone()));
        changed(older, self.fresh.sorted_from(first))
    }

    pub(super) fn add(&mut self, key: &[u8], change: Change<'_>) {
        self.fresh.add(key, change);
    }

    /// Gives up the frozen half, which the table must have by now.
    pub(super) fn take_frozen(&mut self) -> Changes {
        self.frozen_since = self.fresh_since;
        Arc::into_inner(std::mem::take(&mut self.frozen)).unwrap_or_default()
    }

    /// Returns the changes of the entries before `next_index` that the table lacks, and goes
    /// on in `spare`, which is empty. They must be written before this is called again.
    pub(super) fn freeze(&mut self, next_index: u64, spare: Changes) -> Arc<Changes> {
        self.frozen = Arc::new(std::mem::replace(&mut self.fresh, spare));
        self.frozen_since = std::mem::replace(&mut self.fresh_since, next_index);
        self.frozen.clone()
    }
}

fn changed<'a>(
    rows: impl Iterator<Item = Row>,
    changes: impl Iterator<Item = (&'a [u8], Change<'a>)>,
) -> impl Iterator<Item = Row> {
    // An error comes first, or the rows behind it would silently be left out.
    let pairs = rows.merge_join_by(changes, |row, (changed, _)| {
        row.as_ref().map_or(Ordering::Less, |(key, _)| key.as_slice().cmp(changed))
    });
    let rows = pairs.map(|pair| match pair {
        EitherOrBoth::Left(row) => row,
        EitherOrBoth::Right((key, change)) => Ok((key.to_vec(), change.made_to(&[]).to_vec())),
        EitherOrBoth::Both(row, (_, change)) => {
            row.map(|(key, stored)| (key, change.made_to(&stored).to_vec()))
        }
    });
    rows.filter_ok(|(_, row)| !row.is_empty())
}
