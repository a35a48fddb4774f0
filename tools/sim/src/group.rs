//! A record group: the real [`Records`] and [`Grants`], with a queue in place of Raft.

use std::collections::VecDeque;

use leaseflow_machines::{
    Claim, Directive, GrantLimits, Grants, LeaderEpoch, MemoryTable, Records, SoftReply,
};
use leaseflow_protocol::{Extras, Key, Record, Tenure};

use crate::agenda::MS;
use crate::dice::Dice;
use crate::store_client::{Caller, Order};
use crate::violation::{Checked, require};

pub(crate) const UPKEEP_INTERVAL_US: u64 = 100 * MS;

pub(crate) struct Group {
    pub(crate) records: Records,
    /// The leader's, and then a follower's. They drop tombstones at different times.
    pub(crate) tables: [MemoryTable; 2],
    /// `None` during an election.
    pub(crate) leader: Option<Leader>,
    /// That of the leader, or of the one who will be elected.
    pub(crate) epoch: LeaderEpoch,
    pub(crate) deposed: Vec<Deposed>,
    /// Proposed and not yet applied, each with the time when it will be.
    pub(crate) log: VecDeque<(u64, Entry)>,
    pub(crate) limits: GrantLimits,
    pub(crate) commit_us: u64,
    pub(crate) compaction_chance: f64,
}

pub(crate) struct Leader {
    pub(crate) grants: Grants,
    pub(crate) is_keeping_up: bool,
    /// Since when fewer than half of its clients have been awaited, and none has concluded.
    pub(crate) stragglers_since_us: u64,
    pub(crate) awaited_count: usize,
    /// It hands over at this time, if it has not been drained before.
    pub(crate) transfer_by_us: Option<u64>,
}

/// A former leader, with the state that it last had.
pub(crate) struct Deposed {
    pub(crate) records: Records,
    pub(crate) table: MemoryTable,
    pub(crate) grants: Grants,
    pub(crate) loyal: Vec<usize>,
    pub(crate) until_us: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Entry {
    pub(crate) directive: Option<Directive>,
    pub(crate) order: Option<Order>,
    pub(crate) caller: Option<Caller>,
    pub(crate) ends_upkeep: bool,
}

impl Group {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let usual = GrantLimits::default();
        let limits = GrantLimits {
            persist_after_ms: dice.pick(&[usual.persist_after_ms, usual.persist_after_ms, 0, 3000]),
            idle_ms: dice.pick(&[usual.idle_ms, 0, 200]),
            low_water_interval_ms: dice.pick(&[usual.low_water_interval_ms, 0]),
            bytes_max: dice.pick(&[usual.bytes_max, usual.bytes_max, 8000, 1500]),
        };
        Self {
            records: Records::default(),
            tables: Default::default(),
            leader: None,
            epoch: LeaderEpoch(1),
            deposed: Vec::new(),
            log: VecDeque::new(),
            limits,
            commit_us: dice.magnitude(10..=4 * MS),
            compaction_chance: dice.pick(&[0.02, 0.3, 1.0]),
        }
    }

    /// Nobody is awaited or registered, and no row is left by a key that was only read, or was
    /// deleted, unless a worker still has the key, or it has sharers or a before-image.
    pub(crate) fn check_at_rest(&self, is_live: impl Fn(Tenure) -> bool) -> Checked {
        let (awaited, registered) = (self.records.awaited(), self.records.registered());
        require!(awaited.is_empty(), Progress, "the grace period for {awaited:?} never ended");
        require!(registered.is_empty(), Progress, "{registered:?} stay registered");
        let grants = self.leader.as_ref().map(|leader| leader.grants.iter().next());
        require!(grants == Some(None), Progress, "the leader still has {grants:?}");
        for (key, record) in self.tables.iter().flatten() {
            let is_wanted = record.value.is_some()
                || record.extras != Extras::default()
                || record.holder.is_some_and(&is_live);
            let may_go = self.records.is_obsolete(key, record);
            require!(is_wanted || may_go, Progress, "{key:?} leaves {record:?} behind");
        }
        Ok(())
    }

    /// The rows that no compaction would drop.
    pub(crate) fn rows(&self, replica: usize) -> impl Iterator<Item = (&Key, &Record)> {
        self.tables[replica].iter().filter(|(key, record)| !self.records.is_obsolete(key, record))
    }
}

/// What any leader does with a claim, whether or not it has been deposed.
pub(crate) fn answer(
    (records, table): (&Records, &MemoryTable),
    grants: &mut Grants,
    claim: &Claim,
    now_us: u64,
) -> SoftReply {
    let rows = claim.keys.iter().map(|key| table.get(key).cloned()).collect();
    grants.claim(records, claim, rows, now_us / MS)
}
