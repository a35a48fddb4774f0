//! All that a node keeps between one start and the next, as traits.
//!
//! `leaseflow-store-node` implements them for real, and the simulation does so in memory,
//! with faults. Any error from them stops the node, which then opens its disk afresh.

pub(crate) mod damage;
pub(crate) mod durable;
pub(crate) mod retention;
pub(crate) mod table;
pub(crate) mod volume;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use derive_more::{Add, Sub};
use futures::future::BoxFuture;
use leaseflow_machines::Records;
use leaseflow_protocol::{Lines, Space};
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::consensus::{Entry, HardState, LogId, Vote};
use crate::control::placement::PlacementMap;
use crate::membership::Membership;
use crate::raft::log::index::Index;
use crate::rollback::deposits::Deposit;
use crate::rollback::notes::Notes;
use crate::shape::{Group, Identity};
use crate::storage::table::changes::Change;

/// One node's disk: a log for each tier of groups, and a table for each group.
pub trait Disk: Send + Sync + 'static {
    fn header(&self, group: Group) -> io::Result<Header>;

    /// The last that was written.
    fn log_index(&self, group: Group) -> io::Result<Index>;

    /// The first entries of `indexes`: at least one, and about `bytes_max` at most.
    fn entries(
        &self,
        group: Group,
        indexes: Range<u64>,
        bytes_max: usize,
    ) -> io::Result<Vec<Entry>>;

    /// Makes all of `writes`, which are of one tier, durable, or none. May block its thread.
    fn commit<'a>(&'a self, writes: &'a [&LogWrite]) -> BoxFuture<'a, io::Result<()>>;

    /// Reads one row of the table that was last adopted for `group`, which is not open. Unlike
    /// opening it, this changes nothing, however damaged it is.
    fn peek_row(&self, group: Group, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    /// The table that was last adopted for `group`, or else an empty one, adopted.
    fn open_table(&self, group: Group) -> io::Result<Arc<dyn Table>>;

    /// Deletes what a crash left of the group's other tables. Call it only once the log is known
    /// to go on from the one that was opened, and before any is staged.
    fn delete_other_tables(&self, group: Group) -> io::Result<()>;

    /// An empty table, which is thrown away unless it is adopted.
    fn stage_table(&self, group: Group) -> io::Result<Arc<dyn Table>>;

    /// Deletes a group's vote, its table and then its log, none of which is open. So a log with no
    /// vote shows that this was cut short.
    fn erase(&self, group: Group) -> io::Result<()>;

    /// Why the group's replica has stopped, if it has. That is erased with its log.
    fn stop(&self, group: Group) -> io::Result<Option<Stop>>;

    /// May block its thread.
    fn save_stop(&self, group: Group, stop: Option<&Stop>) -> io::Result<()>;

    /// The placement map that was last saved, or an empty one.
    fn placement(&self) -> PlacementMap;

    fn save_placement(&self, placement: &PlacementMap) -> io::Result<()>;

    /// Has the whole disk quarantined at the next start, if the other nodes can spare it then.
    /// Returns the error to stop with.
    fn condemn(&self, reason: String) -> io::Error;

    /// Where it had quarantined data, and not yet made up for that, when it was opened.
    fn quarantine(&self) -> &[PathBuf];
}

/// The note of a replica that has stopped, since its log is not its group's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stop {
    pub reason: String,
    /// Whether workers have been made to start afresh.
    pub is_told: bool,
}

/// The last entry of each log that has any.
pub type LogEnds = BTreeMap<Group, LogId>;

/// Where one group's log begins and ends, and its vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub vote: Option<Vote>,
    /// The log's entries come after this one.
    pub purged: Option<LogId>,
    /// Equal to `purged` when there are none.
    pub last: Option<LogId>,
    /// See [`commit_index`](crate::raft::log::commit_index).
    pub committed: Option<LogId>,
    /// How many bytes have ever been appended.
    pub end_offset: u64,
}

impl Header {
    pub(crate) fn hard_state(&self) -> HardState {
        HardState { vote: self.vote, position: self.last, committed: self.committed }
    }

    /// Whether this log can go on from a table that has `applied` so much. A table may
    /// be ahead of its log, since a majority without this replica can commit an entry.
    pub(crate) fn continues(&self, applied: Option<LogId>) -> bool {
        let ahead = applied.next_index() > self.last.next_index();
        applied >= self.purged && ahead == (applied > self.last)
    }
}

/// A change to one group's log. Entries outside the new header's range are gone.
#[derive(Clone, Debug)]
pub struct LogWrite {
    pub group: Group,
    pub entries: Vec<Entry>,
    pub header: Header,
    /// If it has changed.
    pub index: Option<Index>,
}

impl LogWrite {
    /// What creating a node writes: each group's first entry, which names its replicas.
    pub fn founding(node: Identity) -> Vec<Self> {
        let found = |group| {
            let entry = Membership::founding(node.shape.replicas_of(group)).first_entry();
            let header = Header { last: Some(entry.log_id), ..Header::default() };
            Self { group, entries: vec![entry], header, index: None }
        };
        node.shape.groups_on(node.index).map(found).collect()
    }
}

/// Keys and their values in order, as they were when the cursor was made.
pub type Cursor = Box<dyn Iterator<Item = io::Result<(Vec<u8>, Vec<u8>)>> + Send>;

/// Is given a key and its row, and says whether to go on.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

/// The memory that it takes to find some keys.
#[derive(Clone, Copy, Default, Add, Sub)]
pub struct Census {
    pub keys: usize,
    pub filter_bytes: usize,
    pub index_bytes: usize,
}

/// Changes, in the order of their keys.
pub type Sorted<'a, 'rows> = &'a mut dyn Iterator<Item = (&'rows [u8], Change<'rows>)>;

/// An ordered map with no log of its own. A crash may undo the writes since the
/// last flush, but only whole ones, and only the latest.
///
/// It may keep some rows in [generations](table::generations). The rest are its *mutable part*.
pub trait Table: Send + Sync + 'static {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    /// What [`Self::get`] would give for each, at less cost.
    fn get_many(&self, keys: &[&[u8]]) -> io::Result<Vec<Option<Vec<u8>>>>;

    /// Visits the mutable part's rows of `keys`, at less cost than a cursor would.
    fn for_each(&self, keys: Range<Vec<u8>>, visit: Visit<'_>) -> io::Result<()>;

    /// Visits the others, in any order, and some that the mutable part hides. Call it second.
    fn for_each_in_generations(&self, _keys: Range<Vec<u8>>, _: Visit<'_>) -> io::Result<()> {
        Ok(())
    }

    /// It never waits for the disk.
    fn may_be_in_generations(&self, _: Space, _stable_hash: u64) -> bool {
        false
    }

    /// Notes the lines which that reads.
    fn locate_in_generations(&self, _: Space, _stable_hash: u64, _: &mut Lines) {}

    fn census_of_generations(&self) -> Census {
        Census::default()
    }

    fn cursor(self: Arc<Self>, from: &[u8]) -> Cursor;

    /// The rows before `end`, last first.
    fn cursor_back(self: Arc<Self>, end: &[u8]) -> Cursor;

    /// Rows that make a copy of this table, if they are written to a staged one.
    fn export(self: Arc<Self>) -> Cursor {
        self.cursor(&[])
    }

    /// Makes all of `changes` at once.
    fn write(&self, changes: Sorted<'_, '_>) -> io::Result<()>;

    fn flush(&self) -> io::Result<()>;

    /// Drops [obsolete rows](crate::storage::table::rows::is_obsolete_row), sooner or later, and without
    /// waiting for other writes if `compactions` has risen. `records` must have been flushed, or the
    /// entries before it could replay differently.
    fn drop_obsolete(&self, records: Records, compactions: u64);

    /// The `records` of the last such rise that it has finished with, in this boot or another.
    fn reclaimed(&self) -> Option<Records> {
        None
    }

    /// Whether it may have rows to drop, once it is told of this expiry horizon. It never waits.
    fn has_deadlines_before(&self, _horizon_ms: u64) -> bool {
        false
    }

    /// Whether writes that can wait had better.
    fn is_compaction_behind(&self) -> bool {
        false
    }

    /// For one that is about to be closed. A write that waits for compaction then fails.
    fn stop_compacting(&self) {}

    /// Of the mutable part.
    fn row_count_estimate(&self) -> u64;

    /// About what it takes on disk.
    fn size_bytes(&self) -> u64 {
        0
    }

    /// Has room kept for its next checkpoint and its merges, and holds back those that have none.
    /// Call it now and then.
    fn keep_room(&self, _buffered_bytes: u64) {}

    /// The estimate of rows as of the last compaction, if one has ended since the last checkpoint. It never waits.
    fn rows_left_by_compaction(&self) -> Option<u64> {
        None
    }

    /// Drops every row in `ranges`, and gives their space back sooner or later. It costs
    /// little if they are gone already.
    fn drop_ranges(&self, ranges: &[Range<Vec<u8>>]) -> io::Result<()>;

    /// Durably makes this staged table its group's own, in place of the one before.
    fn adopt(&self) -> io::Result<()>;
}

/// How far each group had got at its last acknowledgement.
pub type Marks = BTreeMap<Group, HardState>;

/// Each group's deposit, while its holders may still have it.
pub type Holders = BTreeMap<Group, Deposit>;

/// A note kept off the disk. It may vanish, but it is never out of date.
pub trait Marker: Send + Sync + 'static {
    /// Empty if the note has vanished.
    fn read(&self) -> Marks;

    fn write(&self, marks: &Marks) -> io::Result<()>;

    fn holders(&self) -> Holders;

    fn write_holders(&self, holders: &Holders) -> io::Result<()>;

    fn notes(&self) -> Notes;

    fn write_notes(&self, notes: &Notes) -> io::Result<()>;
}
