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
use leaseflow_machines::Sink;
use leaseflow_protocol::{Key, Record};

use crate::storage::changes::{Changes, encode_operand, settle};
use crate::storage::rows::{RowKey, row_key};

type Row = io::Result<(Vec<u8>, Vec<u8>)>;

pub(super) struct Buffer {
    fresh: Changes,
    frozen: Arc<Changes>,
    /// How many frozen halves it has dropped.
    generation: u64,
    scratch: Vec<u8>,
}

impl Buffer {
    pub(super) fn new(half_bytes: usize) -> Self {
        let fresh = Changes::with_capacity(half_bytes);
        Self { fresh, frozen: Arc::default(), generation: 0, scratch: Vec::new() }
    }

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
    pub(super) fn row_over<'a>(&'a self, key: &[u8], stored: &'a [u8]) -> &'a [u8] {
        self.frozen.get(key).into_iter().chain(self.fresh.get(key)).fold(stored, settle)
    }

    /// Makes it quicker to change `keys`.
    pub(super) fn warm_fresh<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        self.fresh.warm(keys);
    }

    pub(super) fn add(&mut self, key: &[u8], operand: &[u8]) {
        self.fresh.add(key, operand);
    }

    /// Makes it quicker to read `keys`.
    pub(super) fn warm(&self, keys: &[RowKey]) {
        self.fresh.warm(keys.iter());
        if self.frozen.size_bytes() > 0 {
            self.frozen.warm(keys.iter());
        }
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
        let command = |one: &[u8], other: &[u8]| other.cmp(one);
        let older = changed(stored, self.frozen.reversed_before(end.clone()), command);
        changed(older, self.fresh.reversed_before(end), command)
    }

    /// Gives up the frozen half, which the table must have by now. It must go before the table is
    /// told of a later floor, or an old operand in it would show where a tombstone was dropped
    /// (S8).
    pub(super) fn take_frozen(&mut self) -> Changes {
        self.generation += 1;
        Arc::into_inner(std::mem::take(&mut self.frozen)).unwrap_or_default()
    }

    /// Returns the changes that the table lacks, and goes on in `spare`, which is empty.
    /// The last frozen half must have been [taken](Self::take_frozen).
    pub(super) fn freeze(&mut self, spare: Changes) -> Arc<Changes> {
        assert_eq!(self.frozen.size_bytes(), 0, "a frozen half would be lost");
        self.frozen = Arc::new(std::mem::replace(&mut self.fresh, spare));
        self.frozen.clone()
    }
}

impl Sink for Buffer {
    fn merge_record(&mut self, key: &Key, record: &Record, may_create: bool) {
        encode_operand(record, may_create, &mut self.scratch);
        self.fresh.add(&row_key(key), &self.scratch);
    }
}

fn changed<'a>(
    rows: impl Iterator<Item = Row>,
    operands: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    command: impl Fn(&[u8], &[u8]) -> Ordering,
) -> impl Iterator<Item = Row> {
    // An error comes first, or the rows behind it would silently be left out.
    let pairs = rows.merge_join_by(operands, move |row, (changed, _)| {
        row.as_ref().map_or(Ordering::Less, |(key, _)| command(key, changed))
    });
    let rows = pairs.map(|pair| match pair {
        EitherOrBoth::Left(row) => row,
        EitherOrBoth::Right((key, operand)) => Ok((key.to_vec(), settle(&[], operand).to_vec())),
        EitherOrBoth::Both(row, (_, operand)) => {
            row.map(|(key, stored)| (key, settle(&stored, operand).to_vec()))
        }
    });
    rows.filter_ok(|(_, row)| !row.is_empty())
}
