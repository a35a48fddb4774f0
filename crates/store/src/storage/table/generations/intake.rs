//! Dealing a checkpoint's rows between young generations and the mutable part.
//!
//! Nobody declares which keys are written once. Every key is taken to be, until it is written again:
//! its first row goes to a generation if that is free, and any later one to the mutable part.

use std::io;
use std::sync::Arc;

use leaseflow_protocol::{Space, Stamp};

use super::generation::Generation;
use super::lane::{Free, Lane};
use super::manifest::Parts;
use super::writer::Writer;
use crate::storage::Sorted;
use crate::storage::table::changes::{Change, settle};

/// A few rows make a file after all if they are this large.
const YOUNG_BYTES_MIN: usize = 8 << 20;
/// What a row that is probably new adds to the credit for sweeps. Any other adds one.
pub(super) const NEW_ROW_CREDIT: u64 = 16;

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
    for (key, change) in changes {
        let row = change.made_to(&[]);
        // One that may not create a row changes only what the mutable part has already (G1).
        if let Ok((_, Stamp(token, _))) = postcard::from_bytes::<(bool, Stamp)>(row) {
            let first = match change {
                Change::Put(row) => Free::of(key, row).map(|free| (key, row, free)),
                Change::Merge(_) => None,
            };
            let stored = if first.is_some() { view.row(key)? } else { view.row_since(key, token)? };
            match (stored, first) {
                // It has come late, or twice (G3).
                (Some(stored), _) if !std::ptr::eq(settle(&stored, row), row) => continue,
                (None, Some(first)) => {
                    young.push(first)?;
                    continue;
                }
                _ => {}
            }
        }
        rest.push((key, change));
    }
    let (added, left) = young.finish()?;
    if !left.is_empty() {
        rest.extend(left.into_iter().map(|(key, row, _)| (key, Change::Put(row))));
        rest.sort_by_key(|(key, _)| *key);
    }
    let sweeps = &mut writing.sweeps;
    for (key, change) in &rest {
        let (row, is_new) = match change {
            Change::Put(row) => (*row, true),
            Change::Merge(operand) => (&**operand, key.starts_with(&[Space::Id as u8])),
        };
        sweeps.credit = sweeps.credit.saturating_add(if is_new { NEW_ROW_CREDIT } else { 1 });
        sweeps.note_deadline(key, row);
    }
    *parts.first_deadline_ms.lock() = sweeps.first_deadline_ms;
    parts.add(&mut writing, &added, rest)
}
