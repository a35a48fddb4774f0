//! A group's state as of one entry of its log, and the step to the next.

use std::io;
use std::sync::Arc;

use leaseflow_machines::{Journals, Meta, Records};
use leaseflow_protocol::Key;
use leaseflow_protocol::store::{RecordRequest, Reply, Request};
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use super::buffer::Buffer;
use super::lookup::{Found, keys_read};
use super::records::{Bases, Rows};
use super::saved::{self, Applied, Saved};
use crate::changes::Changes;
use crate::consensus::{Proposal, decode, encode};
use crate::disk::Table;
use crate::shape::{Group, Shape};

/// What a client is sent for each request: a reply, or why the request made no sense.
pub(crate) type Answer = Result<Reply, String>;

/// What a group keeps in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum State {
    Meta(Meta),
    Journals(Journals),
    Records(Records),
}

pub(super) struct Applier {
    pub table: Arc<dyn Table>,
    pub buffer: Buffer,
    pub applied: Applied,
    group: Group,
    state: State,
    /// Whether it stopped in the middle of an entry, and so must never be saved.
    is_torn: bool,
    /// What [`Self::ids_forgotten_before_ms`] was at the last checkpoint.
    pub ids_dropped_before_ms: u64,
}

/// A proposal, as far as this replica has to carry it out.
pub(super) struct Work {
    wall_ms: u64,
    /// `None` where a request makes no sense.
    requests: Vec<Option<Request>>,
    found: Option<Found>,
    /// Whether anyone waits for the answers. If not, reads are skipped.
    is_awaited: bool,
}

impl Work {
    /// Whether it can be done without the table, and so without waiting for a disk.
    pub(super) fn is_in_memory(&self) -> bool {
        let requests = || self.requests.iter().flatten();
        let has_bases = self.found.is_some() || requests().flat_map(keys_read).next().is_none();
        has_bases && !(self.is_awaited && requests().any(is_read))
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
        table: Arc<dyn Table>,
        buffer_bytes_max: usize,
    ) -> io::Result<Self> {
        let Saved { applied, state } = Saved::read(table.clone())?;
        let state = match group {
            _ if !state.is_empty() => decode(&state)?,
            Group::Meta => State::Meta(Meta::default()),
            Group::Journals(_) => State::Journals(Journals::default()),
            Group::Records(_) => State::Records(Records::default()),
        };
        let half_bytes = if matches!(group, Group::Records(_)) { buffer_bytes_max } else { 0 };
        let buffer = Buffer::new(applied.last_log_id.next_index(), half_bytes);
        let mut applier =
            Self { table, buffer, applied, group, state, is_torn: false, ids_dropped_before_ms: 0 };
        applier.ids_dropped_before_ms = applier.ids_forgotten_before_ms();
        Ok(applier)
    }

    pub(super) fn ids_forgotten_before_ms(&self) -> u64 {
        match &self.state {
            State::Records(records) => records.ids_forgotten_before_ms(),
            State::Meta(_) | State::Journals(_) => 0,
        }
    }

    pub(super) fn prepare(&self, proposal: Proposal, is_awaited: bool) -> Work {
        let requests = proposal.requests.iter().map(|bytes| decode(bytes).ok()).collect();
        let found = proposal.found.filter(|found| self.buffer.covers(found.next_index));
        Work { wall_ms: proposal.wall_ms, requests, found, is_awaited }
    }

    /// Returns an answer for each request.
    pub(super) fn apply(&mut self, work: &Work, shape: Shape) -> io::Result<Vec<Answer>> {
        let (table, buffer) = (&self.table, &mut self.buffer);
        buffer.warm_fresh(work.requests.iter().flatten().flat_map(keys_named));
        let mut rows = Rows { table, buffer, bases: work.bases(), scratch: Vec::new() };
        let mut answers = Vec::with_capacity(work.requests.len());
        self.is_torn = true;
        for request in &work.requests {
            let request = request.as_ref().filter(|request| shape.owns(self.group, request));
            answers.push(match (&mut self.state, request) {
                (_, Some(request)) if is_read(request) && !work.is_awaited => Ok(Reply::Done),
                (State::Meta(meta), Some(Request::Meta(request))) => {
                    Ok(meta.apply(request.clone(), work.wall_ms))
                }
                (State::Journals(journals), Some(Request::Journal(tenure, request))) => {
                    Ok(journals.apply(*tenure, request.clone()))
                }
                (State::Records(records), Some(Request::Records(_, request))) => {
                    Ok(records.apply(&mut rows, request)?)
                }
                _ => Err(format!("this is not a request for {}", self.group)),
            });
        }
        self.is_torn = false;
        Ok(answers)
    }

    /// What it returns must be written before this is called again.
    pub(super) fn freeze(&mut self) -> io::Result<Frozen> {
        if self.is_torn {
            return Err(io::Error::other("an entry could not be applied"));
        }
        Ok(Frozen {
            table: self.table.clone(),
            applied: self.applied.clone(),
            state: self.state.clone(),
            changes: self.buffer.freeze(self.applied.last_log_id.next_index()),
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

fn keys_named(request: &Request) -> impl Iterator<Item = &Key> {
    let request = if let Request::Records(_, request) = request { Some(request) } else { None };
    request.into_iter().flat_map(RecordRequest::keys)
}

fn is_read(request: &Request) -> bool {
    let Request::Records(_, request) = request else { return false };
    matches!(request, RecordRequest::Read(_) | RecordRequest::Scan { .. } | RecordRequest::List(_))
}
