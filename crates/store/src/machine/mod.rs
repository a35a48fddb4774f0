//! One group's state machine, as openraft sees it.
//!
//! A group's table always holds its whole state as of one entry of the log, and
//! says which. A record group writes to it with every entry. The other groups
//! live in memory, and write to it at each checkpoint. So a checkpoint is a
//! flush, a snapshot is a cursor over the table, and the Raft log is the only
//! write-ahead log.

mod records;
mod saved;

use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use leaseflow_machines::{Journals, Meta, Records};
use leaseflow_protocol::Value;
use leaseflow_protocol::store::{Reply, Request};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias;
use openraft::{EntryPayload, RaftSnapshotBuilder};
use serde::{Deserialize, Serialize};

use self::records::Overlay;
pub(crate) use self::saved::{Applied, Saved};
use crate::consensus::{LogId, Types, blocking, decode, encode};
use crate::disk::{Cursor, Disk, Table};
use crate::net::MESSAGE_BYTES_MAX;
use crate::shape::{Group, Shape};

const BATCH_ENTRIES_MAX: usize = 64;

/// What a client is sent for each request: a reply, or why the request made no sense.
pub(crate) type Answer = Result<Reply, String>;

pub(crate) type Snapshot = alias::SnapshotOf<Types, Contents>;

/// What is in a snapshot.
pub(crate) enum Contents {
    /// One of ours, to be sent.
    Outgoing(Cursor),
    /// A staged table that was filled by a leader.
    Incoming(Arc<dyn Table>),
}

/// What a group keeps in memory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum State {
    Meta(Meta),
    Journals(Journals),
    Records(Records),
}

#[derive(Clone)]
pub(crate) struct Machine {
    group: Group,
    shape: Shape,
    table: Arc<dyn Table>,
    applied: Applied,
    state: State,
}

impl Machine {
    pub(crate) fn open(group: Group, shape: Shape, disk: &dyn Disk) -> io::Result<Self> {
        Self::load(group, shape, disk.open_table(group)?)
    }

    pub(crate) fn applied(&self) -> Option<LogId> {
        self.applied.last_log_id
    }

    fn load(group: Group, shape: Shape, table: Arc<dyn Table>) -> io::Result<Self> {
        let Saved { applied, state } = Saved::read(table.clone())?;
        let state = match group {
            _ if !state.is_empty() => decode(&state)?,
            Group::Meta => State::Meta(Meta::default()),
            Group::Journals(_) => State::Journals(Journals::default()),
            Group::Records(_) => State::Records(Records::default()),
        };
        Ok(Self { group, shape, table, applied, state })
    }

    /// Replies leave before the table is written: the log has made them durable already.
    fn apply_batch(&mut self, batch: Vec<EntryResponder<Types>>) -> io::Result<Overlay> {
        let mut overlay = Overlay::new(self.table.clone());
        for (entry, responder) in batch {
            self.applied.last_log_id = Some(entry.log_id);
            let mut answers = Vec::new();
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership =
                        alias::StoredMembershipOf::<Types>::new(Some(entry.log_id), membership);
                }
                EntryPayload::Normal(proposal) => {
                    let wanted = responder.is_some();
                    for request in &proposal.requests {
                        let answer =
                            self.answer(&mut overlay, request, proposal.wall_ms, wanted)?;
                        answers.extend(wanted.then(|| encode_answer(&answer)));
                    }
                }
            }
            if let Some(responder) = responder {
                responder.send(answers);
            }
        }
        Ok(overlay)
    }

    fn answer(
        &mut self,
        overlay: &mut Overlay,
        request: &[u8],
        wall_ms: u64,
        wanted: bool,
    ) -> io::Result<Answer> {
        let request = decode(request).ok().filter(|request| self.shape.owns(self.group, request));
        let reply = match (&mut self.state, request) {
            (State::Meta(meta), Some(Request::Meta(request))) => meta.apply(request, wall_ms),
            (State::Journals(journals), Some(Request::Journal(tenure, request))) => {
                journals.apply(tenure, request)
            }
            (State::Records(records), Some(Request::Records(_, request))) => {
                if wanted || !records::is_read(&request) {
                    records.apply(overlay, &request)?
                } else {
                    Reply::Done
                }
            }
            _ => return Ok(Err(format!("this is not a request for {}", self.group))),
        };
        Ok(Ok(reply))
    }

    fn apply_to_table(mut self, batch: Vec<EntryResponder<Types>>) -> io::Result<Self> {
        let before = self.state.clone();
        let mut changes = self.apply_batch(batch)?.into_changes();
        saved::put_applied(&mut changes, &self.applied);
        if self.state != before {
            saved::put_state(&mut changes, self.table.as_ref(), &encode(&self.state))?;
        }
        self.table.write(changes)?;
        Ok(self)
    }

    fn checkpoint(self) -> io::Result<Snapshot> {
        if !matches!(self.state, State::Records(_)) {
            let mut changes = Default::default();
            saved::put_applied(&mut changes, &self.applied);
            saved::put_state(&mut changes, self.table.as_ref(), &encode(&self.state))?;
            self.table.write(changes)?;
        }
        // Taken first, so that it claims no more than the flush makes durable.
        let snapshot = snapshot_of(self.table.clone())?;
        self.table.flush()?;
        Ok(snapshot)
    }
}

fn encode_answer(answer: &Answer) -> Value {
    let bytes = encode(answer);
    if bytes.len() > MESSAGE_BYTES_MAX {
        return encode_answer(&Err("the reply is too large; ask for fewer keys at once".into()));
    }
    bytes.into()
}

fn snapshot_of(table: Arc<dyn Table>) -> io::Result<Snapshot> {
    let (meta, cursor) = saved::export(table)?;
    Ok(Snapshot { meta, snapshot: Contents::Outgoing(cursor) })
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Contents;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let machine = self.clone();
        blocking(move || machine.checkpoint()).await
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Contents;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, alias::StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(BATCH_ENTRIES_MAX);
        while let Some(batch) = batches.next().await {
            let batch = batch.into_iter().collect::<io::Result<_>>()?;
            if matches!(self.state, State::Records(_)) {
                let machine = self.clone();
                *self = blocking(move || machine.apply_to_table(batch)).await?;
            } else {
                self.apply_batch(batch)?;
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &Applied, contents: Contents) -> io::Result<()> {
        let Contents::Incoming(table) = contents else {
            return Err(io::Error::other("a table is never behind its own snapshot"));
        };
        let (group, shape) = (self.group, self.shape);
        let installed = blocking(move || {
            let machine = Self::load(group, shape, table)?;
            machine.table.adopt().map(|()| machine)
        });
        let replaced = std::mem::replace(self, installed.await?);
        // Dropping the old table deletes its files.
        blocking(move || {
            drop(replaced);
            Ok(())
        })
        .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let table = self.table.clone();
        let snapshot = blocking(move || snapshot_of(table)).await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}
