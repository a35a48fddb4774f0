//! One group's state machine, as openraft sees it.
//!
//! A group's table always holds its whole state as of one entry of the log, and
//! says which. Entries are applied in memory, and reach the table at each
//! checkpoint. So a snapshot is a cursor over the table, and the Raft log is the
//! only write-ahead log.

mod applier;
mod buffer;
mod forecast;
mod lookup;
mod records;
mod saved;
mod state;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use leaseflow_protocol::Value;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias;
use openraft::{EntryPayload, RaftSnapshotBuilder};
use tokio::sync::Mutex;

use self::applier::Applier;
use self::forecast::Outstanding;
pub(crate) use self::lookup::{Found, Lookup, Reading};
pub(crate) use self::records::is_forgotten_row;
pub(crate) use self::saved::{Applied, Saved};
use crate::consensus::{Entry, LogId, Types, blocking, encode};
use crate::disk::{Cursor, Table};
use crate::net::MESSAGE_BYTES_MAX;
use crate::order::Answer;
use crate::shape::{Group, Shape};
use crate::territory::Territory;

/// The rest of the buffer is for what is applied before a checkpoint gets under way.
const CHECKPOINT_FILL: f64 = 0.75;

pub(crate) type Snapshot = alias::SnapshotOf<Types, Contents>;

/// What is in a snapshot.
pub(crate) enum Contents {
    /// One of ours, to be sent.
    Outgoing(Cursor),
    /// A staged table that was filled by a leader.
    Incoming(Arc<dyn Table>),
}

/// Clones are the same machine.
#[derive(Clone)]
pub(crate) struct Machine {
    group: Group,
    shape: Shape,
    buffer_bytes_max: usize,
    applier: Arc<Mutex<Applier>>,
    outstanding: Outstanding,
    /// Whether the table has all that was frozen. Held from a freeze until it has.
    is_written: Arc<Mutex<bool>>,
}

impl Machine {
    /// Also says how much of the log it has applied.
    pub(crate) fn over(
        table: Arc<dyn Table>,
        group: Group,
        shape: Shape,
        buffer_bytes_max: usize,
    ) -> io::Result<(Self, Option<LogId>)> {
        let applier = Applier::load(group, shape, table, buffer_bytes_max)?;
        let applied = applier.applied.last_log_id;
        let machine = Self {
            group,
            shape,
            buffer_bytes_max,
            applier: Arc::new(Mutex::new(applier)),
            outstanding: Outstanding::default(),
            is_written: Arc::new(Mutex::new(true)),
        };
        Ok((machine, applied))
    }

    /// How full the buffer is, where at 1 a checkpoint should begin so that entries need not
    /// wait for one. And whether a checkpoint would let obsolete rows be dropped.
    pub(crate) async fn reasons_to_checkpoint(&self) -> (f64, bool) {
        let applier = self.applier.lock().await;
        let fill = applier.buffer.fresh_bytes() as f64 / self.buffer_bytes_max as f64;
        (fill / CHECKPOINT_FILL, applier.obsolete() != applier.dropped)
    }

    pub(crate) async fn territory(&self) -> Territory {
        self.applier.lock().await.state.territory.clone()
    }

    async fn apply_entry(&self, entry: Entry, is_awaited: bool) -> io::Result<Vec<Answer>> {
        let mut applier = self.applier.clone().lock_owned().await;
        applier.applied.last_log_id = Some(entry.log_id);
        let work = match entry.payload {
            EntryPayload::Normal(packed) => applier.prepare(packed.unpack(), is_awaited),
            EntryPayload::Blank => return Ok(Vec::new()),
            EntryPayload::Membership(membership) => {
                applier.applied.last_membership =
                    alias::StoredMembershipOf::<Types>::new(Some(entry.log_id), membership);
                return Ok(Vec::new());
            }
        };
        let is_in_memory = work.is_in_memory();
        let apply = move || {
            let answers = applier.apply(&work)?;
            let fresh_bytes = applier.buffer.fresh_bytes();
            drop(applier);
            Ok((answers, fresh_bytes))
        };
        let (answers, fresh_bytes) = if is_in_memory { apply()? } else { blocking(apply).await? };
        if fresh_bytes >= self.buffer_bytes_max {
            self.write_buffer().await?;
        }
        Ok(answers)
    }

    /// Brings the table up to date, and returns it. Entries can be applied meanwhile.
    async fn write_buffer(&self) -> io::Result<Arc<dyn Table>> {
        let mut is_written = self.is_written.lock().await;
        if !std::mem::take(&mut *is_written) {
            return Err(io::Error::other("an earlier write to the table has failed"));
        }
        let mut spare = self.applier.lock().await.buffer.take_frozen();
        // Emptying a large half takes milliseconds, which entries should not wait for.
        let spare = blocking(move || {
            spare.clear();
            Ok(spare)
        })
        .await?;
        let frozen = self.applier.lock().await.freeze(spare)?;
        let table = blocking(move || frozen.write().map(|()| frozen.table)).await?;
        *is_written = true;
        Ok(table)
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
        let obsolete = {
            let mut applier = self.applier.lock().await;
            applier.dropped = applier.obsolete();
            applier.dropped
        };
        let table = self.write_buffer().await?;
        blocking(move || {
            // Taken first, so that it claims no more than the flush makes durable.
            let snapshot = snapshot_of(table.clone())?;
            table.flush()?;
            records::drop_slots(table.as_ref(), obsolete.slots_before)?;
            table.drop_ids(obsolete.ids_before_ms).map(|()| snapshot)
        })
        .await
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Contents;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, alias::StoredMembershipOf<Types>)> {
        let applied = self.applier.lock().await.applied.clone();
        Ok((applied.last_log_id, applied.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let answers = self.apply_entry(entry, responder.is_some()).await?;
            if let Some(responder) = responder {
                responder.send(answers.iter().map(encode_answer).collect());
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
        let Self { group, shape, buffer_bytes_max, .. } = *self;
        let mut applier = self.applier.clone().lock_owned().await;
        // Dropping the old table deletes its files, so that too may block.
        blocking(move || {
            let installed = Applier::load(group, shape, table, buffer_bytes_max)?;
            installed.table.adopt().map(|()| *applier = installed)
        })
        .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let table = self.applier.lock().await.table.clone();
        let snapshot = blocking(move || snapshot_of(table)).await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}
