//! The variables, and what it means to be right.

use super::scenario::{Rule, Scenario};

/// A tick, and a count within it. Before the archive is on, a version is in tick 0.
pub(super) type Time = (u8, u8);
/// What a tenure reports when it will never commit again.
pub(super) const FOR_EVER: u8 = u8::MAX;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Stage {
    /// Its journal was sealed first.
    Lost,
    Running,
    Journaled,
    Durable,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Transaction {
    pub tenure: usize,
    pub time: Time,
    pub key: usize,
    pub deletes: bool,
    /// The last writers of the key that it wrote, and of the other if it read that.
    pub saw: [Option<usize>; 2],
    pub stage: Stage,
    pub is_uploaded: bool,
    pub is_trimmed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Tenure {
    /// Whether it has heard that the archive is on.
    pub is_timing: bool,
    pub clock: Time,
    pub is_retired: bool,
    /// The last tick that the store knows it to have uploaded.
    pub closed: Option<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Key {
    pub holder: Option<usize>,
    pub version: Time,
    /// The transaction that wrote it last, and the last that its row shows.
    pub writer: Option<usize>,
    pub row: Option<usize>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Base {
    /// The cut that it follows.
    pub after: u8,
    pub rows: Vec<Option<usize>>,
    /// The first cut that it serves, once it is whole.
    pub good_from: Option<u8>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct World {
    pub without: Option<Rule>,
    /// What may still happen.
    pub left: Scenario,
    pub tick: u8,
    /// The first cut. The archive has only the transactions after it.
    pub first: Option<u8>,
    pub tenures: Vec<Tenure>,
    pub keys: Vec<Key>,
    /// The record group's, and what its leader last read of it.
    pub latest_time: Time,
    pub latest_time_read: Option<Time>,
    /// In their serial order.
    pub transactions: Vec<Transaction>,
    pub base: Option<Base>,
    pub story: Option<Vec<String>>,
}

impl World {
    pub(super) fn new(scenario: &Scenario, without: Option<Rule>) -> Self {
        let first = (!scenario.is_starting).then_some(0);
        let timing = Tenure { is_timing: true, clock: (1, 0), closed: first, is_retired: false };
        Self {
            without,
            left: *scenario,
            tick: 1,
            first,
            tenures: vec![first.map_or(Tenure::default(), |_| timing); scenario.tenures.into()],
            keys: vec![Key::default(); scenario.keys.into()],
            latest_time: (0, 0),
            latest_time_read: None,
            transactions: Vec::new(),
            base: None,
            story: None,
        }
    }

    pub(super) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The latest cut.
    pub(super) fn resolved(&self) -> Option<u8> {
        let closed = self.tenures.iter().map(|tenure| tenure.closed).min()??;
        Some(closed.min(self.tick - 1)).filter(|cut| self.first.is_some_and(|first| *cut >= first))
    }

    pub(super) fn wrong(&self) -> Option<String> {
        let first = self.first?;
        let standing = self.transactions.iter().zip(1..).filter(|(it, _)| it.stage > Stage::Lost);
        for (transaction, number) in standing {
            for seen in transaction.saw.into_iter().flatten() {
                let time = self.transactions[seen].time;
                if time.0 > first && time >= transaction.time {
                    return Some(format!(
                        "T{number} saw T{}, and is not timed after it.",
                        seen + 1
                    ));
                }
            }
            let tick = transaction.time.0;
            if tick > first && Some(tick) <= self.resolved() && !transaction.is_uploaded {
                return Some(format!("Cut {tick} is resolved, and the archive lacks T{number}."));
            }
        }
        let base = self.base.as_ref()?;
        (base.good_from?..=self.resolved()?).find_map(|cut| self.misrestored(base, cut))
    }

    fn misrestored(&self, base: &Base, cut: u8) -> Option<String> {
        base.rows.iter().enumerate().find_map(|(key, row)| {
            let is_in_cut =
                |it: &Transaction| it.key == key && it.stage > Stage::Lost && it.time.0 <= cut;
            let last = self.transactions.iter().rposition(is_in_cut);
            let restored = last.filter(|it| self.transactions[*it].time.0 > base.after).or(*row);
            (restored != last)
                .then(|| format!("A restore to cut {cut} gets {} wrong.", key_name(key)))
        })
    }
}

pub(super) fn key_name(key: usize) -> char {
    ['x', 'y'][key]
}

pub(super) fn name(tenure: usize) -> char {
    (b'A' + tenure as u8).into()
}
