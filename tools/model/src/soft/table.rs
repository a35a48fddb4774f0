//! How a replica stores the key.
//!
//! A write-back reads nothing. It leaves a merge operand, which says whether it may create a
//! record, and is merged with the row at any later time. The *saved* part stands for all the
//! files that a compaction of the whole table takes in, and the *unsaved* for all that is newer.

use super::Rule;
use super::state::{Group, Operand, Table, World};
use crate::record::{Record, Tenures, Value};
use crate::step::{require, spend, tell};

impl World {
    pub(super) fn merge(&self, mut table: Table, operand: Operand) -> Table {
        let earlier = table.unsaved.unwrap_or(operand);
        let mut newest =
            if operand.record.stamp > earlier.record.stamp { operand } else { earlier };
        if self.follows(Rule::EitherOperandMayCreate) {
            newest.may_create = earlier.may_create || operand.may_create;
        }
        table.unsaved = Some(newest);
        if self.left.lazy_merges { table } else { Table::of(table.row()) }
    }

    pub(super) fn checkpoint(&mut self) -> Option<()> {
        require(self.left.lazy_merges)?;
        let Group { table, low_water_mark: saved_floor, .. } = self.leader().group;
        let lingering = table.unsaved.filter(|_| self.lacks(Rule::SavedOperandIsForgotten));
        self.leader_mut().group.table =
            Table { saved: table.row(), saved_floor, lingering, unsaved: None };
        tell!(self, "The leader saves a checkpoint.");
        Some(())
    }

    /// Drops a tombstone.
    pub(super) fn compact(&mut self) -> Option<()> {
        let (mut table, low_water_mark) =
            (self.leader().group.table, self.leader().group.low_water_mark);
        let is_saved = self.left.lazy_merges && self.follows(Rule::CompactionUsesSavedFloor);
        let low_water_mark = if is_saved { table.saved_floor } else { low_water_mark };
        let is_droppable = |record: Record| {
            let is_passed =
                record.stamp.token < low_water_mark || self.lacks(Rule::TombstoneAwaitsFloor);
            is_passed && self.is_tombstone(record)
        };
        let dropped = if self.follows(Rule::OnlyFullCompactionDrops) {
            table.saved.take_if(|record| is_droppable(*record))?
        } else {
            table.unsaved.take_if(|operand| is_droppable(operand.record))?.record
        };
        let has_successor = self.left.elections > 0;
        let leader = self.leader_mut();
        leader.group.table = table;
        leader.dropped = has_successor.then_some(dropped);
        tell!(self, "A compaction drops the tombstone {dropped}.");
        Some(())
    }

    /// The table of a replica that has not compacted as lately as the leader.
    pub(super) fn uncompacted(&self) -> Option<Table> {
        let (table, tombstone) = (self.leader().group.table, self.leader().dropped?);
        table.saved.is_none().then_some(Table { saved: Some(tombstone), ..table })
    }

    fn is_tombstone(&self, record: Record) -> bool {
        let has_value = record.value != Value(None) && record.value > self.forgotten;
        !has_value && record.holder.is_none() && record.sharers == Tenures::NONE
    }

    pub(super) fn forget_ids(&mut self) -> Option<()> {
        require(self.truth > self.forgotten)?;
        spend(&mut self.left.expiries)?;
        self.forgotten = self.truth;
        tell!(self, "The horizon passes the last write.");
        Some(())
    }
}
