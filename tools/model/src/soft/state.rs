//! The variables of the model: all that one state of the world holds.

use std::fmt::{self, Display, Formatter};
use std::ops::{Index, IndexMut};

use super::{Rule, Scenario};
use crate::record::{PerTenure, Record, Tenure, Tenures, Value};
use crate::set::Set;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct World {
    /// All that there have been. The last has the committed state, and the others' stands still.
    pub leaders: Vec<Leader>,
    /// The low-water mark of a child group that has been born, and has yet to be given the key.
    pub child_floor: Option<u8>,
    pub clients: PerTenure<Client>,
    pub workers: PerTenure<Worker>,
    pub network: Set<Message>,
    /// What was last committed.
    pub truth: Value,
    pub values_written: u8,
    /// Values up to this one are ids behind the horizon, and mean the same as none.
    pub forgotten: Value,
    pub token_max: u8,
    /// What the scenario still allows.
    pub left: Scenario,
    pub without: Option<Rule>,
    pub story: Option<Vec<String>>,
}

/// One tenure's try at getting the key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Attempt {
    pub tenure: Tenure,
    pub number: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Message {
    /// A write-back, which anybody's claim may also carry.
    AfterImage(Record),
    /// A claim's reply, from a leader's memory.
    SoftGrant(Attempt, Grant),
    /// A handoff's grant, or a claim's reply from the log.
    DurableGrant(Attempt, Record),
    ReadLease(Attempt, Record),
    /// A soft grant, sent back by its taker.
    Resend(Record),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Worker {
    /// As the store sees it. The worker is never told.
    pub is_sealed: bool,
    pub is_holder: bool,
    pub is_sharer: bool,
    pub record: Record,
    /// The value that its next commit rests on.
    pub base: Value,
    /// Appended and not yet durable, each with the message that waits for it.
    pub pipeline: [Option<(Record, Option<Message>)>; 2],
    /// The newest durable after-image, until it is written back.
    pub unwritten: Option<Record>,
    /// An early release, until it is written back. It may be in no journal.
    pub releasing: Option<Record>,
    pub attempts: u8,
    pub is_attempting: bool,
}

impl Worker {
    pub(super) fn awaits(&self, attempt: Attempt) -> bool {
        self.is_attempting && attempt.number == self.attempts
    }

    pub(super) fn can_write(&self) -> bool {
        self.is_holder || self.pipeline[0].is_some()
    }

    /// As early as rules 8 and 9 allow, which only makes the worker easier to deceive.
    pub(super) fn forget_what_it_may(&mut self) {
        if !self.can_write() {
            self.base = Value(None);
            if !self.is_sharer && !self.is_attempting && self.unwritten.or(self.releasing).is_none()
            {
                self.record = Record::default();
            }
        }
    }

    pub(super) fn accept(&mut self, record: Record) {
        if self.pipeline[0].is_none() {
            self.base = record.value;
        }
        (self.record, self.is_attempting) = (record, false);
    }
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Client {
    pub kept: Set<Grant>,
    /// The latest epoch for which it has begun to resend.
    pub heard: u8,
    /// The latest for which it has finished. The conclusion may arrive at any later step.
    pub concluded: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LeaderId(pub u8);

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Leader {
    /// As far as it has applied the log.
    pub group: Group,
    /// The one that it opened.
    pub epoch: u8,
    /// Its soft table.
    pub grants: Set<Grant>,
    pub granted: u8,
    /// No grant has a lower token.
    pub mark: u8,
    /// Sent to the log, and not yet applied.
    pub proposal: Option<Proposal>,
    /// The row and the low-water mark, as they were read ahead for a claim.
    pub read: Option<(Table, u8)>,
    /// A tombstone that it has dropped, and that its successor may still have.
    pub dropped: Option<Record>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Grant {
    pub epoch: u8,
    /// Counts the grants of one epoch.
    pub number: u8,
    pub record: Record,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Proposal {
    Persist(Record),
    RaiseFloor(u8),
    Dismiss(Tenure),
}

impl Leader {
    pub(super) fn first() -> Self {
        Self::of(Group { epoch: 1, low_water_mark: 1, ..Group::default() })
    }

    pub(super) fn of(group: Group) -> Self {
        Self { group, epoch: group.epoch, mark: group.low_water_mark, ..Self::default() }
    }

    /// Every grant with a lower number has left the table. Each reply says so.
    pub(super) fn oldest_grant(&self) -> u8 {
        self.grants.iter().map(|grant| grant.number).min().unwrap_or(self.granted)
    }
}

impl Index<LeaderId> for Vec<Leader> {
    type Output = Leader;

    fn index(&self, id: LeaderId) -> &Leader {
        &self[usize::from(id.0)]
    }
}

impl IndexMut<LeaderId> for Vec<Leader> {
    fn index_mut(&mut self, id: LeaderId) -> &mut Leader {
        &mut self[usize::from(id.0)]
    }
}

impl Display for LeaderId {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "leader {}", self.0 + 1)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Group {
    pub table: Table,
    pub epoch: u8,
    /// No record is created under a lower token, so tombstones below it may be dropped.
    pub low_water_mark: u8,
    /// The registered clients, each with the epoch in which it registered or last concluded.
    pub clients: PerTenure<Option<u8>>,
    pub retired: Tenures,
}

impl Group {
    pub(super) fn is_in_grace(&self) -> bool {
        self.clients.iter().flatten().any(|&epoch| epoch < self.epoch)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Table {
    pub saved: Option<Record>,
    /// The group's low-water mark as of the last checkpoint. Kept only where checkpoints are steps.
    pub saved_floor: u8,
    /// What the last checkpoint saved, if that is still read from memory against the rule.
    pub lingering: Option<Operand>,
    pub unsaved: Option<Operand>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Operand {
    pub record: Record,
    pub may_create: bool,
}

impl Table {
    pub(super) fn of(row: Option<Record>) -> Self {
        Self { saved: row, ..Self::default() }
    }

    pub(super) fn row(&self) -> Option<Record> {
        let operands = [self.lingering, self.unsaved].into_iter().flatten();
        operands.fold(self.saved, |row, Operand { record, may_create }| {
            if row.map_or(may_create, |row| record.stamp > row.stamp) { Some(record) } else { row }
        })
    }
}
