//! One group's state machine, as openraft sees it.
//!
//! A group's table always holds its whole state as of one entry of the log, and
//! says which. Entries are applied in memory, and reach the table at each
//! checkpoint. So a snapshot is a cursor over the table, and the Raft log is the
//! only write-ahead log.

mod applier;
mod attendance;
mod backlogs;
mod buffer;
mod cache;
mod history;
mod leader;
pub(crate) mod listing;
mod lock;
mod prefetch;
mod raw_image;
mod records;
mod saved;
mod screening;
mod state;
#[cfg(feature = "testing")]
mod testing;
mod urging;
#[cfg(test)]
mod versions;
mod write_back;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::{Stream, TryStreamExt};
use leaseflow_protocol::Value;
use leaseflow_protocol::compat::Unreadable;
use leaseflow_protocol::store::RecordRequest;
use leaseflow_protocol::version::ClusterVersion;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias;
use openraft::{EntryPayload, RaftSnapshotBuilder};
use tokio::sync::Mutex;

use self::applier::Applier;
pub(crate) use self::attendance::Attendance;
#[cfg(test)]
pub(crate) use self::backlogs::BACKLOG_MAX;
pub(crate) use self::backlogs::{Backlogs, Holdings, Verdict};
pub use self::cache::CacheBudget;
pub(crate) use self::history::History;
use self::lock::Spinning;
pub(crate) use self::saved::{Applied, Saved};
#[cfg(test)]
pub(crate) use self::state::State;
use self::state::{Effect, Query};
use crate::codec::{MESSAGE_BYTES_MAX, encode};
use crate::command::{Answer, Command, listing_of};
use crate::consensus::{Entry, LogId, Proposal, Types, epoch_of, version_of};
use crate::control::splits::key_range::KeyRange;
use crate::fingerprint::Fingerprint;
use crate::shape::{Group, NodeIndex, Shape};
use crate::status::Room;
use crate::storage::{Cursor, Table};
use crate::threads::{background, blocking, until_unshared};

/// The rest of the buffer is for what is applied before a checkpoint gets under way.
const CHECKPOINT_FILL: f64 = 0.75;

pub(crate) type Snapshot = alias::SnapshotOf<Types, Contents>;

/// What is in a snapshot.
pub enum Contents {
    /// One of ours, to be sent, and about how many bytes its table takes.
    Outgoing(Cursor, u64),
    /// A staged table that was filled by a leader.
    Incoming(Arc<dyn Table>),
}

/// Clones are the same machine.
#[derive(Clone)]
pub struct StateMachine {
    group: Group,
    shape: Shape,
    /// The last cluster version that this node speaks.
    newest: ClusterVersion,
    write_back_prefixes: Option<write_back::Prefixes>,
    buffer_bytes_max: Arc<AtomicUsize>,
    budget: Arc<CacheBudget>,
    /// Claims take it on other threads. So it is held only briefly, and never for the disk.
    applier: Arc<Spinning<Applier>>,
    /// A moving average of how long a row takes to read from the table.
    read_ns: Arc<AtomicU64>,
    /// Held while an entry is applied, so that no checkpoint has part of one.
    entry_turn: Arc<Mutex<()>>,
    /// Held from a freeze until the table has that, and by a scan that needs it to stand still.
    table_turn: Arc<Mutex<()>>,
    /// So listings take one core for each group, at most.
    listing_turn: Arc<Mutex<()>>,
}

impl StateMachine {
    /// Also says how much of the log it has applied.
    pub fn over(
        table: Arc<dyn Table>,
        group: Group,
        shape: Shape,
        newest: ClusterVersion,
        buffer_bytes_max: usize,
        budget: Arc<CacheBudget>,
    ) -> io::Result<(Self, Option<LogId>)> {
        let applier = Applier::load(group, shape, newest, table, buffer_bytes_max, budget.clone())?;
        let applied = applier.applied.last_log_id;
        let machine = Self {
            group,
            shape,
            newest,
            write_back_prefixes: write_back::prefixes(shape, group),
            buffer_bytes_max: Arc::new(buffer_bytes_max.into()),
            budget,
            applier: Arc::new(Spinning(applier.into())),
            read_ns: Arc::default(),
            entry_turn: Arc::default(),
            table_turn: Arc::default(),
            listing_turn: Arc::default(),
        };
        Ok((machine, applied))
    }

    /// How full the buffer is, where at 1 a checkpoint should begin so that entries need not
    /// wait for one. And whether a checkpoint would let obsolete rows be dropped.
    pub fn reasons_to_checkpoint(&self) -> (f64, bool) {
        let mut applier = self.applier.lock();
        // The compaction that a checkpoint asks for ends after it, and may leave far fewer.
        if let Some(rows) = applier.cache.table.rows_left_by_compaction() {
            applier.table_rows = applier.table_rows.min(rows);
        }
        let fill = applier.cache.buffer.fresh_bytes() as f64 / self.buffer_bytes_max() as f64;
        (fill / CHECKPOINT_FILL, applier.has_room_to_give_back())
    }

    /// Returns once its memory is free and its table is closed. Every clone must be on its way out.
    pub(crate) async fn close(self) -> io::Result<()> {
        until_unshared(&self.applier).await?;
        let table = self.applier.lock().cache.table.clone();
        drop_aside(self).await?;
        until_unshared(&table).await?;
        drop_aside(table).await
    }

    fn buffer_bytes_max(&self) -> usize {
        self.buffer_bytes_max.load(Ordering::Relaxed)
    }

    pub(crate) fn limit_buffer(&self, bytes: usize) {
        self.buffer_bytes_max.store(bytes, Ordering::Relaxed);
    }

    /// Gives its size in bytes, and has room kept for it.
    pub(crate) async fn measure_table(&self) -> io::Result<u64> {
        let table = self.applier.lock().cache.table.clone();
        let buffered_bytes = self.applier.lock().buffered_bytes();
        blocking(move || {
            table.keep_room(buffered_bytes.unwrap_or(0));
            Ok(table.size_bytes())
        })
        .await
    }

    /// That may be a [reason to checkpoint](urging).
    pub(crate) fn handle_time(&self, passed: Duration, room: Option<Room>) {
        self.applier.lock().handle_time(passed, room);
    }

    /// The latest that any entry which it has applied names.
    pub(crate) fn version(&self) -> ClusterVersion {
        self.applier.lock().state.version
    }

    pub(crate) fn key_range(&self) -> KeyRange {
        self.applier.lock().state.key_range.clone()
    }

    /// With the last entry that it reflects.
    pub(crate) async fn attendance(&self) -> (Attendance, Option<LogId>) {
        self.between_entries(|it| (it.attendance.clone(), it.applied.last_log_id)).await
    }

    /// The entry that says that `node` has fallen silent, unless it has come back since.
    pub(crate) fn absent_since(&self, node: NodeIndex) -> Option<LogId> {
        self.applier.lock().attendance.absence_of(node).map(|(id, _)| id)
    }

    /// With the last entry that they reflect.
    pub(crate) async fn backlogs(&self) -> (Backlogs, Applied) {
        self.between_entries(|it| (it.backlogs.clone(), it.applied.clone())).await
    }

    pub(crate) fn with_backlogs<T>(&self, look: impl FnOnce(&Backlogs) -> T) -> T {
        look(&self.applier.lock().backlogs)
    }

    pub(crate) fn history(&self) -> History {
        self.applier.lock().history.clone()
    }

    /// The last entry that it has applied, once that has given it all of its share.
    pub(crate) fn filled_by(&self) -> Option<LogId> {
        let applier = self.applier.lock();
        let is_filled = applier.state.key_range.is_filled(self.shape, self.group);
        applier.applied.last_log_id.filter(|_| is_filled)
    }

    /// Gives an answer for each command, if anyone waits for them.
    pub async fn apply_entry(&self, entry: Entry, is_awaited: bool) -> io::Result<Vec<Answer>> {
        let (fingerprint, named) = (Fingerprint::of(&entry), version_of([&entry]));
        let turn = self.entry_turn.lock().await;
        self.applier.lock().enter(epoch_of(entry.log_id.leader_id));
        let mut answers = Vec::new();
        match entry.payload {
            EntryPayload::Normal(packed) => {
                let (version, Self { group, .. }, id) = (packed.version, self, entry.log_id);
                let stop = |why| io::Error::other(format!("entry {} of {group} {why}", id.index));
                if version > self.newest {
                    return Err(stop(Unreadable::Later(version)));
                }
                let malformed = || stop(Unreadable::Malformed(version));
                let proposal = packed.unpack().ok_or_else(malformed)?;
                self.applier.lock().state.enter(version);
                let Proposal { wall_ms, ref directive, ref commands } = *proposal;
                let is_prepared = directive
                    .clone()
                    .is_some_and(|directive| self.applier.lock().apply_directive(directive));
                for command in commands {
                    let effect =
                        self.apply_command(command, version, (entry.log_id, wall_ms), is_prepared);
                    let effect = effect.ok_or_else(malformed)?;
                    if is_awaited {
                        answers.push(self.answer(effect).await);
                    }
                }
            }
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => {
                let mut applier = self.applier.lock();
                applier.attendance.keep_digests_of(|node| membership.get_node(&node).is_some());
                applier.applied.last_membership =
                    alias::StoredMembershipOf::<Types>::new(Some(entry.log_id), membership);
            }
        }
        let is_full = {
            let mut applier = self.applier.lock();
            let before = applier.applied.last_log_id.replace(entry.log_id);
            assert!(before < Some(entry.log_id), "entries are applied once, and in order");
            applier.history.record(before, entry.log_id);
            let Applier { backlogs, applied, .. } = &mut *applier;
            backlogs.record(fingerprint, named, &applied.last_membership);
            applier.cache.buffer.fresh_bytes() >= self.buffer_bytes_max()
        };
        drop(turn);
        if is_full {
            self.write_buffer().await?;
        }
        answers.into_iter().collect()
    }

    /// `None` if this replica cannot decode it, though its leader [could](screening).
    fn apply_command(
        &self,
        command: &[u8],
        version: ClusterVersion,
        logged: (LogId, u64),
        is_prepared: bool,
    ) -> Option<Effect> {
        let effect = match self.images_in(command) {
            Some((write_back::Kind::Load, _)) if version < ClusterVersion::FENCED_LOADS => None,
            Some((kind, images)) => self.apply_write_back(kind, images).map(Effect::Answer),
            None => Command::decode(command, version)
                .map(|command| self.applier.lock().apply(&command, logged, is_prepared)),
        };
        // The leaders of unversioned entries logged whatever they were sent.
        let is_refused = command.is_empty() || version == ClusterVersion::UNVERSIONED;
        let refusal =
            || Effect::Answer(Err("this is not a request of the cluster's version".into()));
        effect.or_else(|| is_refused.then(refusal))
    }

    async fn answer(&self, effect: Effect) -> io::Result<Answer> {
        match effect {
            Effect::Answer(answer) => Ok(answer),
            Effect::Unread(Query::Serve(request)) if listing_of(&request).is_some() => {
                Ok(listing::UNREAD)
            }
            Effect::Unread(Query::Serve(claim @ RecordRequest::Claim { .. })) => {
                self.answer_logged_claim(&claim).await.map(Ok)
            }
            // It reads no row, and after a zone's loss a grace period waits for a hundred.
            Effect::Unread(query @ Query::Serve(RecordRequest::Retire(_))) => {
                self.applier.lock().reader(query)().map(Ok)
            }
            Effect::Unread(query) => {
                let reader = self.applier.lock().reader(query);
                blocking(reader).await.map(Ok)
            }
        }
    }

    /// Brings the table up to date, and returns it. Entries can be applied meanwhile.
    pub async fn write_buffer(&self) -> io::Result<Arc<dyn Table>> {
        let _turn = self.table_turn.lock().await;
        let frozen = self.between_entries(Applier::freeze).await?;
        let table = background(move || frozen.write()).await?;
        self.between_entries(|applier| applier.cache.buffer.take_frozen()).await;
        Ok(table)
    }

    async fn between_entries<T>(&self, work: impl FnOnce(&mut Applier) -> T) -> T {
        let _turn = self.entry_turn.lock().await;
        work(&mut self.applier.lock())
    }
}

async fn drop_aside(slow_to_drop: impl Send + 'static) -> io::Result<()> {
    blocking(move || {
        drop(slow_to_drop);
        Ok(())
    })
    .await
}

pub fn encode_answer(answer: &Answer) -> Value {
    let bytes = encode(answer);
    if bytes.len() > MESSAGE_BYTES_MAX {
        return encode_answer(&Err("the reply is too large; ask for fewer keys at once".into()));
    }
    bytes.into()
}

fn snapshot_of(table: Arc<dyn Table>) -> io::Result<Snapshot> {
    let bytes = table.size_bytes();
    let (meta, cursor) = saved::export(table)?;
    Ok(Snapshot { meta, snapshot: Contents::Outgoing(cursor, bytes) })
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Contents;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        // Taken first, so that the table is told to drop no more than it has saved the reason for.
        let (obsolete, records) = self.between_entries(Applier::take_obsolete).await;
        let (table, applier) = (self.write_buffer().await?, self.applier.clone());
        blocking(move || {
            // Taken first, so that it claims no more than the flush makes durable.
            let snapshot = snapshot_of(table.clone())?;
            table.flush()?;
            if let Some(records) = records {
                records::drop_slots(table.as_ref(), obsolete.slots_before)?;
                table.drop_obsolete(records, obsolete.compactions);
            }
            let rows = table.row_count_estimate();
            applier.lock().table_rows = rows;
            Ok(snapshot)
        })
        .await
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Contents;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, alias::StoredMembershipOf<Types>)> {
        let applied = self.applier.lock().applied.clone();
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
        let Self { group, shape, newest, .. } = *self;
        let buffer_bytes_max = self.buffer_bytes_max();
        let (_turn, applier) = (self.entry_turn.lock().await, self.applier.clone());
        let budget = self.budget.clone();
        // Dropping the old table deletes its files, so that too may block.
        blocking(move || {
            let installed = Applier::load(group, shape, newest, table, buffer_bytes_max, budget)?;
            installed.cache.table.adopt()?;
            let _old = std::mem::replace(&mut *applier.lock(), installed);
            Ok(())
        })
        .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let table = self.applier.lock().cache.table.clone();
        let snapshot = blocking(move || snapshot_of(table)).await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}
