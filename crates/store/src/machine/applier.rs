//! A group's state as of one entry of its log, and the step to the next.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use leaseflow_protocol::Key;
use leaseflow_protocol::store::RecordRequest;
use openraft::LogIdOptionExt;

use super::buffer::Buffer;
use super::lookup::{Found, keys_read};
use super::records::{Bases, Rows};
use super::saved::{self, Applied, Saved};
use super::state::{Setting, Shard, State, reads_to_answer};
use crate::changes::Changes;
use crate::consensus::{Proposal, decode, encode};
use crate::disk::Table;
use crate::order::{Answer, Order};
use crate::shape::{Group, Shape};

/// Bounds how many keys a handover holds up at once, and how long claims wait behind its reads.
const PAGE_BYTES_MAX: usize = 512 << 10;

pub(super) struct Applier {
    pub table: Arc<dyn Table>,
    pub buffer: Buffer,
    pub applied: Applied,
    group: Group,
    shape: Shape,
    page_bytes: usize,
    pub state: State,
    /// Whether it stopped in the middle of an entry, and so must never be saved.
    is_torn: bool,
    /// What was [obsolete](Self::obsolete) at the last checkpoint.
    pub dropped: Obsolete,
}

/// The rows that no answer depends on any more.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Obsolete {
    pub ids_before_ms: u64,
    pub slots_before: u16,
}

/// A proposal, as far as this replica has to carry it out.
pub(super) struct Work {
    wall_ms: u64,
    /// `None` where a request makes no sense.
    requests: Vec<Option<Order>>,
    found: Option<Found>,
    /// Whether anyone waits for the answers. If not, reads are skipped.
    is_awaited: bool,
}

impl Work {
    /// Whether it can be done without the table, and so without waiting for a disk.
    pub(super) fn is_in_memory(&self) -> bool {
        let requests = || self.requests.iter().flatten();
        let has_bases = self.found.is_some() || requests().flat_map(keys_read).next().is_none();
        has_bases && !(self.is_awaited && requests().any(reads_to_answer))
    }

    fn bases(&self) -> Bases<'_> {
        let Some(Found { next_index, rows }) = &self.found else { return Bases::default() };
        let rows: Vec<&[u8]> = postcard::from_bytes(rows).unwrap_or_default();
        let mut bases = Bases { next_index: *next_index, ..Bases::default() };
        bases.rows.reserve(rows.len());
        bases.rows.extend(self.requests.iter().flatten().flat_map(keys_read).zip(rows));
        bases
    }
}

/// All that a table lacks of one entry's state.
pub(super) struct Frozen {
    pub table: Arc<dyn Table>,
    applied: Applied,
    state: State,
    changes: Arc<Changes>,
}

impl Applier {
    pub(super) fn load(
        group: Group,
        shape: Shape,
        table: Arc<dyn Table>,
        buffer_bytes_max: usize,
    ) -> io::Result<Self> {
        let Saved { applied, state } = Saved::read(table.clone())?;
        let state = if state.is_empty() { State::first(shape, group) } else { decode(&state)? };
        let half_bytes = if matches!(group, Group::Records(_)) { buffer_bytes_max } else { 0 };
        let buffer = Buffer::new(applied.last_log_id.next_index(), half_bytes);
        let (page_bytes, dropped) = (PAGE_BYTES_MAX.min(buffer_bytes_max / 2), Obsolete::default());
        let mut applier = Self {
            table,
            buffer,
            applied,
            group,
            shape,
            page_bytes,
            state,
            is_torn: false,
            dropped,
        };
        applier.dropped = applier.obsolete();
        Ok(applier)
    }

    pub(super) fn obsolete(&self) -> Obsolete {
        let Shard::Records(records) = &self.state.shard else { return Obsolete::default() };
        let slots_before = self.state.territory.first_slot_kept(self.shape);
        Obsolete { ids_before_ms: records.ids_forgotten_before_ms(), slots_before }
    }

    pub(super) fn prepare(&self, proposal: Proposal, is_awaited: bool) -> Work {
        let requests = proposal.requests.iter().map(|bytes| decode(bytes).ok()).collect();
        let found = proposal.found.filter(|found| self.buffer.covers(found.next_index));
        Work { wall_ms: proposal.wall_ms, requests, found, is_awaited }
    }

    /// Returns an answer for each request.
    pub(super) fn apply(&mut self, work: &Work) -> io::Result<Vec<Answer>> {
        let Self { shape, group, page_bytes, .. } = *self;
        let Work { wall_ms, is_awaited, .. } = *work;
        let setting = Setting { shape, group, wall_ms, page_bytes, is_awaited };
        let (table, buffer, places) = (&self.table, &mut self.buffer, Range::default());
        buffer.warm_fresh(work.requests.iter().flatten().flat_map(keys_named));
        let mut rows = Rows { table, buffer, bases: work.bases(), places, scratch: Vec::new() };
        self.is_torn = true;
        let apply = |order: &Option<Order>| self.state.apply(&mut rows, order.as_ref(), setting);
        let answers = work.requests.iter().map(apply).collect::<io::Result<_>>()?;
        self.is_torn = false;
        Ok(answers)
    }

    /// What it returns must be written before this is called again.
    pub(super) fn freeze(&mut self, spare: Changes) -> io::Result<Frozen> {
        if self.is_torn {
            return Err(io::Error::other("an entry could not be applied"));
        }
        Ok(Frozen {
            table: self.table.clone(),
            applied: self.applied.clone(),
            state: self.state.clone(),
            changes: self.buffer.freeze(self.applied.last_log_id.next_index(), spare),
        })
    }
}

impl Frozen {
    pub(super) fn write(&self) -> io::Result<()> {
        let saved = saved::changes(self.table.as_ref(), &self.applied, &encode(&self.state))?;
        let (saved, records) =
            (saved.sorted_from(Vec::new()), self.changes.sorted_from(Vec::new()));
        self.table.write(&mut saved.chain(records))
    }
}

fn keys_named(order: &Order) -> impl Iterator<Item = &Key> {
    order.about_records().into_iter().flat_map(RecordRequest::keys)
}
