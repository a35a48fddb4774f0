//! Dealing a checkpoint's rows between young generations and the mutable part.
//!
//! Nobody declares which keys are written once. Every key is taken to be, until it is written again:
//! its first row goes to a generation if that is free, and any later one to the mutable part.

use std::sync::Arc;
use std::{io, iter};

use leaseflow_protocol::{Lines, Stamp, Tenure};

use super::generation::Generation;
use super::lane::{Free, Lane};
use super::manifest::Parts;
use super::view::View;
use super::writer::Writer;
use crate::storage::Sorted;
use crate::storage::table::changes::{Change, may_create, settle};
use crate::storage::table::rows::hash_of;

/// A few rows make a file after all if they are this large.
const YOUNG_BYTES_MIN: usize = 6 << 20;
/// What a row that is new adds to the credit for sweeps. Any other adds one.
pub(super) const NEW_ROW_CREDIT: u64 = 32;
/// About as many as the processor can wait for at once.
const PREFETCH_ROWS: usize = 16;

type Row<'a> = (&'a [u8], &'a [u8], Free);

/// Makes a young generation for each lane that gets enough rows.
pub(super) struct Young<'a> {
    parts: &'a Parts,
    lanes: [Filling<'a>; Lane::ALL.len()],
}

#[derive(Default)]
struct Filling<'a> {
    writer: Option<Writer>,
    /// Until there are enough.
    waiting: Vec<Row<'a>>,
    waiting_bytes: usize,
}

impl<'a> Young<'a> {
    pub(super) fn of(parts: &'a Parts) -> Self {
        Self { parts, lanes: Default::default() }
    }

    pub(super) fn push(&mut self, (key, row, free): Row<'a>) -> io::Result<()> {
        let Filling { writer, waiting, waiting_bytes } = &mut self.lanes[free.lane as usize];
        if let Some(writer) = writer {
            return writer.push(key, row, free);
        }
        waiting.push((key, row, free));
        *waiting_bytes += row.len();
        if waiting.len() >= self.parts.settings.young_rows_min || *waiting_bytes >= YOUNG_BYTES_MIN
        {
            let writer = writer.insert(Writer::new(self.parts.create_file()?, free.lane, false)?);
            waiting.drain(..).try_for_each(|(key, row, free)| writer.push(key, row, free))?;
        }
        Ok(())
    }

    /// Also returns the rows that were too few.
    pub(super) fn finish(self) -> io::Result<(Vec<Arc<Generation>>, Vec<Row<'a>>)> {
        let (mut generations, mut left) = (Vec::new(), Vec::new());
        for Filling { writer, waiting, .. } in self.lanes {
            generations.extend(writer.map(Writer::finish).transpose()?);
            left.extend(waiting);
        }
        Ok((generations, left))
    }
}

pub(super) fn write(parts: &Parts, changes: Sorted<'_, '_>) -> io::Result<()> {
    let mut writing = parts.begin_writing()?;
    let (view, mut young, mut rest) = (parts.current.get(), Young::of(parts), Vec::new());
    let mut new_rows = 0;
    for (key, change) in prefetched(changes, &view) {
        // A held one that may not create a row changes only what the mutable part has already (G1).
        let row = match &change {
            Change::Merge(operand) if is_unheld(operand) => operand,
            _ => change.made_to(&[]),
        };
        if let Ok((_, Stamp(token, _))) = postcard::from_bytes::<(bool, Stamp)>(row) {
            if let Change::Put(row) = change
                && !view.may_have_row(key)?
            {
                if let Some(free) = Free::of(key, row) {
                    young.push((key, row, free))?;
                    continue;
                }
                new_rows += 1;
            } else if let Some(stored) = view.row_since(key, token)? {
                if !std::ptr::eq(settle(&stored, row), row) {
                    // It has come late, or twice (G3).
                    continue;
                }
                // A load writes with no grant, and its last batch may come after the mark has passed.
                if !may_create(row) && parts.mutable.get(key)?.is_none() {
                    rest.push((key, Change::Merge([&[true.into()], &row[1..]].concat().into())));
                    continue;
                }
            }
        }
        rest.push((key, change));
    }
    let (added, left) = young.finish()?;
    new_rows += left.len() as u64;
    if !left.is_empty() {
        rest.extend(left.into_iter().map(|(key, row, _)| (key, Change::Put(row))));
        rest.sort_by_key(|(key, _)| *key);
    }
    let sweeps = &mut writing.sweeps;
    sweeps.credit = sweeps.credit.saturating_add(rest.len() as u64 + NEW_ROW_CREDIT * new_rows);
    for (key, change) in &rest {
        match change {
            Change::Put(row) => sweeps.note_deadline(key, row),
            Change::Merge(operand) => sweeps.note_deadline(key, operand),
        }
    }
    *parts.first_deadline_ms.lock() = sweeps.first_deadline_ms;
    parts.add(&mut writing, &added, rest)
}

fn is_unheld(row: &[u8]) -> bool {
    let start = postcard::from_bytes::<(bool, Stamp, Option<&[u8]>, Option<Tenure>)>(row);
    matches!(start, Ok((.., None)))
}

/// Waiting for the filters' memory would otherwise be most of the work.
fn prefetched<'a>(
    changes: Sorted<'_, 'a>,
    view: &View,
) -> impl Iterator<Item = (&'a [u8], Change<'a>)> {
    let mut lines = Lines::default();
    let batches = iter::repeat_with(move || {
        let batch = Vec::from_iter((&mut *changes).take(PREFETCH_ROWS));
        for change in &batch {
            if let (key @ [space, ..], Change::Put(_)) = change {
                view.locate(*space, hash_of(key), &mut lines);
            }
        }
        lines.prefetch();
        batch
    });
    batches.take_while(|batch| !batch.is_empty()).flatten()
}
