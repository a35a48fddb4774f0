//! A group's state as of one entry of its log, and the steps to the next.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_machines::{Directive, Grants, LeaderEpoch, Records};
use leaseflow_protocol::FencingToken;
use leaseflow_protocol::store::Reply;
use leaseflow_protocol::version::ClusterVersion;

use super::attendance::Attendance;
use super::backlogs::Backlogs;
use super::cache::{Cache, CacheBudget};
use super::history::History;
use super::records::Rows;
use super::saved::{self, Applied, Saved};
use super::state::{Effect, Query, Setting, Shard, State};
use super::urging::{Standing, Urge, Urging};
use crate::command::{Command, Outcome};
use crate::consensus::LogId;
use crate::control::splits::key_range::KeyRange;
use crate::scheduling::giving_way;
use crate::shape::{Group, Shape};
use crate::status::Room;
use crate::storage::Table;
use crate::storage::table::changes::{Change, Changes};

/// Bounds how many keys a handover holds up at once, and how long entries wait behind its reads.
const PAGE_BYTES_MAX: usize = 512 << 10;
/// A table is compacted whole for the sake of its tombstones once one row in this many is one.
const ROWS_PER_TOMBSTONE_MIN: u64 = 16;

pub(super) struct Applier {
    /// And the buffer and the table behind it.
    pub cache: Cache,
    pub applied: Applied,
    pub history: History,
    pub attendance: Attendance,
    pub backlogs: Backlogs,
    pub state: State,
    /// Set while this replica leads a record group in the epoch of `state`. Never saved.
    pub leader: Option<Leader>,
    pub group: Group,
    pub shape: Shape,
    page_bytes: usize,
    /// About how many the table had at the last checkpoint, or after the compaction that followed.
    pub table_rows: u64,
    /// What it last had the table give back the room of.
    reclaimed: Obsolete,
    forgetting: Forgetting,
    urging: Urging,
}

/// A forgotten id can be dropped only once the low-water mark has passed it, so a compaction waits for that.
#[derive(Default)]
struct Forgetting {
    /// The ids before this date are below the low-water mark.
    passed_before_ms: u64,
    /// A later date, and the low-water mark that it needs. It stands still, so that a busy low-water mark gets there.
    next: Option<(u64, FencingToken)>,
}

impl Forgetting {
    fn follow(&mut self, records: &Records) {
        let (before_ms, low_water_mark) =
            (records.ids_forgotten_before_ms(), records.low_water_mark());
        if let Some((passed_before_ms, _)) =
            self.next.take_if(|(_, needed)| low_water_mark >= *needed)
        {
            self.passed_before_ms = passed_before_ms;
        }
        if low_water_mark >= records.low_water_wanted() {
            self.passed_before_ms = before_ms;
        } else if before_ms > self.passed_before_ms {
            self.next.get_or_insert((before_ms, records.low_water_wanted()));
        }
    }
}

pub(super) struct Leader {
    pub grants: Grants,
    /// As it will be once every release that was proposed is applied.
    pub granting: Option<KeyRange>,
}

/// A measure of the rows that no answer depends on any more.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Obsolete {
    ids_before_ms: u64,
    /// The last expiry horizon that had any of the table's deadlines before it.
    expired_before_ms: u64,
    tombstones: u64,
    pub slots_before: u16,
    /// Rises whenever enough ids or tombstones have gathered to be worth a compaction.
    pub compactions: u64,
}

/// All that a table lacks of one entry's state.
pub(super) struct Frozen {
    table: Arc<dyn Table>,
    applied: Applied,
    history: History,
    attendance: Attendance,
    backlogs: Backlogs,
    state: State,
    changes: Arc<Changes>,
}

impl Applier {
    pub(super) fn load(
        group: Group,
        shape: Shape,
        newest: ClusterVersion,
        table: Arc<dyn Table>,
        buffer_bytes_max: usize,
        budget: Arc<CacheBudget>,
    ) -> io::Result<Self> {
        let Saved { applied, history, attendance, backlogs, state } = Saved::read(table.clone())?;
        let state = if state.is_empty() {
            State::first(shape, group)
        } else {
            State::decode(&state, newest)
                .map_err(|why| io::Error::other(format!("the saved state of {group} {why}")))?
        };
        let root = shape.root_of(group);
        let slots = shape.slots_of(group).filter(|slot| shape.group_of_slot(*slot) == root);
        let reclaimed = table.reclaimed().unwrap_or_default();
        let reclaimed = Obsolete {
            ids_before_ms: reclaimed.ids_forgotten_before_ms(),
            tombstones: reclaimed.tombstones(),
            ..Obsolete::default()
        };
        Ok(Self {
            table_rows: table.row_count_estimate(),
            cache: Cache::new(table, slots.collect(), budget),
            applied,
            history,
            attendance,
            backlogs,
            state,
            leader: None,
            group,
            shape,
            page_bytes: PAGE_BYTES_MAX.min(buffer_bytes_max / 2),
            reclaimed,
            forgetting: Forgetting::default(),
            urging: Urging::default(),
        })
    }

    pub(super) fn records(&self) -> Option<&Records> {
        if let Shard::Records(records) = &self.state.shard { Some(records) } else { None }
    }

    /// `None` if the buffer has no rows.
    pub(super) fn buffered_bytes(&self) -> Option<u64> {
        let buffer = &self.cache.buffer;
        (buffer.fresh_rows() > 0).then(|| buffer.fresh_bytes() as u64)
    }

    pub(super) fn handle_time(&mut self, passed: Duration, room: Option<Room>) {
        let Some(tombstones) = self.records().map(Records::tombstones) else { return };
        let now = Standing { tombstones, buffered_bytes: self.buffered_bytes() };
        self.urging.handle_time(passed, now, room);
    }

    fn obsolete(&mut self) -> Obsolete {
        let Shard::Records(records) = &self.state.shard else { return Obsolete::default() };
        self.forgetting.follow(records);
        let slots_before = self.state.key_range.first_slot_kept(self.shape);
        let (ids_before_ms, tombstones) = (self.forgetting.passed_before_ms, records.tombstones());
        let rows = self.table_rows + self.cache.buffer.fresh_rows() as u64;
        let Obsolete { compactions, mut expired_before_ms, .. } = self.reclaimed;
        let horizon_ms = records.expired_before_ms();
        if horizon_ms > expired_before_ms && self.cache.table.has_deadlines_before(horizon_ms) {
            expired_before_ms = horizon_ms;
        }
        if ids_before_ms > self.reclaimed.ids_before_ms
            || self.urging.urge == Some(Urge::Compaction)
            || tombstones.saturating_sub(self.reclaimed.tombstones) > rows / ROWS_PER_TOMBSTONE_MIN
        {
            let compactions = compactions + 1;
            Obsolete { ids_before_ms, expired_before_ms, tombstones, slots_before, compactions }
        } else {
            Obsolete { expired_before_ms, slots_before, ..self.reclaimed }
        }
    }

    /// Whether a checkpoint would let enough rows be dropped to be worth making.
    pub(super) fn has_room_to_give_back(&mut self) -> bool {
        self.obsolete() != self.reclaimed || self.urging.urge.is_some()
    }

    /// What the table may drop, once it has been brought up to date and flushed.
    pub(super) fn take_obsolete(&mut self) -> (Obsolete, Option<Records>) {
        self.reclaimed = self.obsolete();
        self.urging.handle_checkpoint(self.records().map_or(0, Records::tombstones));
        (self.reclaimed, self.records().cloned())
    }

    /// Begins an entry that was logged in `epoch`. An earlier epoch's soft grants end here.
    pub(super) fn enter(&mut self, epoch: LeaderEpoch) {
        if let Shard::Records(records) = &mut self.state.shard {
            records.enter(epoch);
            self.leader.take_if(|leader| leader.grants.epoch() != epoch);
        }
    }

    /// Says whether it was of this epoch, and so whether this leader prepared the entry's commands.
    pub(super) fn apply_directive(&mut self, mut directive: Directive) -> bool {
        let State { key_range, shard: Shard::Records(records), .. } = &mut self.state else {
            return false;
        };
        if key_range.eldest_with_copies().is_some() {
            directive.low_water_mark = records.low_water_mark();
        }
        let grants = self.leader.as_mut().map(|leader| &mut leader.grants);
        records.apply_directive(&mut Grants::watch(grants, &mut self.cache), &directive)
    }

    pub(super) fn apply(
        &mut self,
        command: &Command,
        (id, wall_ms): (LogId, u64),
        is_prepared: bool,
    ) -> Effect {
        if let Command::Attendance(node, missed) = command {
            self.attendance.record(id, *node, missed.as_ref());
            return Effect::Answer(Ok(Outcome::Reply(Reply::Done)));
        }
        if let Command::Confirm(matched) = command {
            self.backlogs.confirm(matched);
            return Effect::Answer(Ok(Outcome::Reply(Reply::Done)));
        }
        let setting = Setting { shape: self.shape, group: self.group, wall_ms, is_prepared };
        let grants = self.leader.as_mut().map(|leader| &mut leader.grants);
        self.state.apply(&mut Grants::watch(grants, &mut self.cache), command, setting)
    }

    /// What it returns may wait for the disk, and needs no lock. No entry may be applied meanwhile.
    pub(super) fn reader(&self, query: Query) -> impl FnOnce() -> io::Result<Outcome> + use<> {
        let (table, buffer) = (self.cache.table.clone(), self.cache.buffer.clone());
        let (state, page_bytes) = (self.state.clone(), self.page_bytes);
        move || {
            let places = state.key_range.places.clone();
            state.read(Rows { table: &table, buffer: &buffer, places }, query, page_bytes)
        }
    }

    /// What it returns must be written before this is called again.
    pub(super) fn freeze(&mut self) -> io::Result<Frozen> {
        Ok(Frozen {
            table: self.cache.table.clone(),
            applied: self.applied.clone(),
            history: self.history.clone(),
            attendance: self.attendance.clone(),
            backlogs: self.backlogs.clone(),
            state: self.state.clone(),
            changes: self.cache.buffer.freeze()?,
        })
    }
}

impl Frozen {
    /// Returns the table.
    pub(super) fn write(self) -> io::Result<Arc<dyn Table>> {
        let saved = saved::rows(
            self.table.as_ref(),
            &self.applied,
            &self.history,
            &self.attendance,
            &self.backlogs,
            &self.state,
        )?;
        let saved = saved.iter().map(|(key, row)| (&**key, Change::Put(row)));
        self.table.write(&mut saved.chain(giving_way(self.changes.sorted_from(Vec::new()))))?;
        Ok(self.table)
    }
}
