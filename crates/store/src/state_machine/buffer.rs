//! A table's latest changes, held in memory in front of it.
//!
//! Changes are made to the *fresh* half. A checkpoint *freezes* that, and writes it
//! to the table as one sorted run, so a row that changed many times is written once.
//! The frozen half is dropped once the table has it.
//!
//! Every change is an operand, which may be merged twice. So the halves bring up to date any row
//! that was read from the table since a frozen half was last dropped.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use leaseflow_protocol::{Key, Lines};

use crate::storage::table::changes::{Change, Changes};
use crate::storage::table::rows::Stem;

type Row = io::Result<(Vec<u8>, Vec<u8>)>;

/// A clone is cheap if it is dropped before the next change.
#[derive(Clone, Default)]
pub(super) struct Buffer {
    fresh: Arc<Changes>,
    frozen: Arc<Changes>,
    /// How many frozen halves it has dropped.
    generation: u64,
}

impl Buffer {
    pub(super) fn fresh_bytes(&self) -> usize {
        self.fresh.size_bytes()
    }

    pub(super) fn fresh_rows(&self) -> usize {
        self.fresh.len()
    }

    /// While this stays the same, a row that was read from the table can be brought up to date.
    pub(super) fn generation(&self) -> u64 {
        self.generation
    }

    /// The row of `key` as it is now, given what the table had. Empty if there is none.
    pub(super) fn row_over<'a>(&'a self, key: &Key, stored: &'a [u8]) -> &'a [u8] {
        self.fresh.row_over(key, self.frozen.row_over(key, stored))
    }

    #[inline]
    pub(super) fn locate_bucket(&self, key: &Key, lines: &mut Lines) {
        self.fresh.locate_bucket(key, lines);
    }

    #[inline]
    pub(super) fn locate_end(&self, key: &Key, lines: &mut Lines) {
        self.fresh.locate_end(key, lines);
    }

    pub(super) fn fresh(&mut self) -> &mut Changes {
        Arc::make_mut(&mut self.fresh)
    }

    /// The operands to keys with `stem`, in the order that they were made.
    pub(super) fn of_stem(&self, stem: Stem) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.frozen.of_stem(stem).chain(self.fresh.of_stem(stem))
    }

    /// Brings up to date a table's rows from `first` on, whether or not it has the frozen half.
    pub(super) fn over(
        &self,
        stored: impl Iterator<Item = Row>,
        first: Vec<u8>,
    ) -> impl Iterator<Item = Row> {
        let older = changed(stored, self.frozen.sorted_from(first.clone()), Ord::cmp);
        changed(older, self.fresh.sorted_from(first), Ord::cmp)
    }

    /// The same for the rows before `end`, last first.
    pub(super) fn over_reversed(
        &self,
        stored: impl Iterator<Item = Row>,
        end: Vec<u8>,
    ) -> impl Iterator<Item = Row> {
        let order = |one: &[u8], other: &[u8]| other.cmp(one);
        let older = changed(stored, self.frozen.reversed_before(end.clone()), order);
        changed(older, self.fresh.reversed_before(end), order)
    }

    /// Gives up the frozen half, which the table must have by now. It must go before the table is
    /// told of a later low-water mark, or an old operand in it would show where a tombstone was dropped
    /// (S8).
    pub(super) fn take_frozen(&mut self) -> Arc<Changes> {
        self.generation += 1;
        std::mem::take(&mut self.frozen)
    }

    /// Returns the changes that the table lacks, unless the last were never
    /// [taken](Self::take_frozen).
    pub(super) fn freeze(&mut self) -> io::Result<Arc<Changes>> {
        if self.frozen.len() > 0 {
            return Err(io::Error::other("an earlier write to the table has failed"));
        }
        self.frozen = std::mem::take(&mut self.fresh);
        Ok(self.frozen.clone())
    }
}

fn changed<'a>(
    rows: impl Iterator<Item = Row>,
    changes: impl Iterator<Item = (&'a [u8], Change<'a>)>,
    order: impl Fn(&[u8], &[u8]) -> Ordering,
) -> impl Iterator<Item = Row> {
    // An error comes first, or the rows behind it would silently be left out.
    let pairs = rows.merge_join_by(changes, move |row, (changed, _)| {
        row.as_ref().map_or(Ordering::Less, |(key, _)| order(key, changed))
    });
    let rows = pairs.map(|pair| match pair {
        EitherOrBoth::Left(row) => row,
        EitherOrBoth::Right((key, change)) => Ok((key.to_vec(), change.made_to(&[]).to_vec())),
        EitherOrBoth::Both(row, (_, change)) => {
            row.map(|(key, stored)| (key, change.read_over(&stored).to_vec()))
        }
    });
    rows.filter_ok(|(_, row)| !row.is_empty())
}
