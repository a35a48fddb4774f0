//! An archive in memory, and a reader of it that judges each cut as it is written.
//!
//! The reader replays the transactions in the feed's order, once as a restore would, and once as
//! a user of the feed would. Each run must have read what the replay has been through, so no cut has
//! a transaction without one that it saw.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_engine::{Split, UploadId};
use leaseflow_protocol::archive::{Cut, ReportedPortions};
use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::feed::{Edit, Meaning, Transaction};
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::totals::{Portions, Totals};
use leaseflow_protocol::workflow::count_of;
use leaseflow_protocol::{Key, SnapshotEpoch, Space, Value};

use crate::history::{Cell, History, Run, Writer};
use crate::shelves;
use crate::violation::{Checked, require, violated};

#[derive(Default)]
pub(crate) struct Archive {
    pub(crate) segments: BTreeMap<UploadId, Vec<Transaction>>,
    pub(crate) down_until_us: u64,
    pub(crate) outage_chance: f64,
    pub(crate) replay: Option<Replay>,
    /// As the keeper stores them with each cut.
    pub(crate) totals: BTreeMap<(Timeline, Tick), Totals>,
    /// The snapshot that each split value's latest put in the feed was after.
    pub(crate) snapshots: BTreeMap<String, SnapshotEpoch>,
}

/// One timeline, from its base on.
pub(crate) struct Replay {
    pub(crate) timeline: Timeline,
    /// The cut that the base follows, the first that it serves, and the last that is replayed.
    pub(crate) after: Tick,
    pub(crate) good_from: Tick,
    pub(crate) reached: Tick,
    pub(crate) stored: BTreeMap<Key, Option<Value>>,
    /// Users' keys, by the feed's changes alone, from `good_from` on.
    pub(crate) fed: Option<BTreeMap<Key, Value>>,
    pub(crate) seen: BTreeSet<Value>,
    pub(crate) written: BTreeSet<(Key, Tick)>,
}

/// Stands for a segment's portions, which the engine and the store only pass on. Some have an object.
pub(crate) fn reported_portions(id: UploadId) -> Option<Value> {
    (!id.tick.0.is_multiple_of(5)).then(|| format!("{id:?}").as_str().into())
}

impl Archive {
    pub(crate) fn put(&mut self, id: UploadId, transactions: Vec<Transaction>) -> Checked {
        let first = self.segments.entry(id).or_insert_with(|| transactions.clone());
        let is_read = |it: &Replay| it.timeline == id.timeline && it.after < id.tick;
        let is_same = *first == transactions || !self.replay.as_ref().is_some_and(is_read);
        require!(is_same, Cut, "{id:?} was {first:?}, and is now {transactions:?}");
        *first = transactions;
        Ok(())
    }

    /// Call it for every cut, as it is written.
    pub(crate) fn add_up(
        &mut self,
        timeline: Timeline,
        tick: Tick,
        cut: &Cut,
        reported: &ReportedPortions,
    ) -> Checked {
        for &tenure in &cut.tenures {
            let (id, kept) = (UploadId { timeline, tick, tenure }, reported[&tick].get(&tenure));
            let is_own = kept.cloned() == reported_portions(id).map(Some);
            require!(is_own, Cut, "the store gives {kept:?} for the portions of {id:?}");
        }
        let portions = |&tenure| {
            let (mut portions, id) = (Portions::default(), UploadId { timeline, tick, tenure });
            self.segments.get(&id).into_iter().flatten().for_each(|it| portions.note(it));
            portions
        };
        let mut totals = self.totals.get(&(timeline, tick.previous())).cloned().unwrap_or_default();
        totals.advance(tick, &Vec::from_iter(cut.tenures.iter().map(portions)));
        self.totals.insert((timeline, tick), totals);
        Ok(())
    }

    /// Gives how many transactions it had, and how many puts to split values.
    pub(crate) fn replay(&mut self, tick: Tick, cut: &Cut, history: &History) -> Checked<[u64; 2]> {
        let replay = self.replay.as_mut().expect("it has a base");
        require!(tick == replay.reached.next(), Cut, "cut {tick} follows {}", replay.reached);
        let mut transactions = Vec::new();
        for &tenure in &cut.tenures {
            let id = UploadId { timeline: replay.timeline, tick, tenure };
            let Some(segment) = self.segments.get(&id) else { violated!(Cut, "{id:?} is missing") };
            transactions.extend(segment.iter().cloned());
        }
        transactions.sort_by_key(|transaction| transaction.time);
        let mut totals = self.totals[&(replay.timeline, tick.previous())].clone();
        let mut portions = 0;
        for transaction in &mut transactions {
            let puts = transaction.writes.iter().filter(|it| it.meaning == Meaning::Portion);
            for name in puts.filter_map(|put| put.total_of()) {
                let before = self.snapshots.insert(name.to_owned(), transaction.snapshot);
                let is_in_order = before <= Some(transaction.snapshot);
                require!(is_in_order, Cut, "the feed could not continue an export of {name}");
                portions += 1;
            }
            replay.restore(transaction, tick);
            totals.resolve(transaction);
            replay.feed(transaction, history)?;
        }
        replay.reached = tick;
        if tick >= replay.good_from && (replay.fed.is_none() || !transactions.is_empty()) {
            let restored = replay.users_keys();
            let fed = replay.fed.get_or_insert_with(|| restored.clone());
            let odd = fed.keys().chain(restored.keys()).find(|it| fed.get(it) != restored.get(it));
            let odd = odd.map(|key| (key, fed.get(key), restored.get(key)));
            require!(odd.is_none(), Cut, "at cut {tick}, the feed and a restore differ in {odd:?}");
        }
        Ok([transactions.len() as u64, portions])
    }
}

impl Replay {
    fn restore(&mut self, transaction: &Transaction, tick: Tick) {
        for write in &transaction.writes {
            self.stored.insert(write.key.clone(), write.value.clone());
            self.seen.extend(write.value.clone());
            self.written.insert((write.key.clone(), tick));
        }
    }

    fn feed(&mut self, transaction: &Transaction, history: &History) -> Checked {
        let Some(fed) = &mut self.fed else { return Ok(()) };
        let cell = transaction.writes.iter().find_map(|write| Cell::parse(write.value.as_ref()?));
        if let Some(Cell { by: Writer::Run(run), .. }) = cell {
            require!(transaction.workflow.is_some(), Cut, "run {run} is no workflow in the feed");
            let Run { reads, writes, .. } = &history.runs[run];
            for (key, read) in reads {
                let held = fed.get(&Key::user(key));
                // A later write of a key that it only read may be timed before it.
                let is_overtaken = writes.iter().all(|(written, _)| written != key)
                    && read.as_ref().is_none_or(|read| self.seen.contains(read));
                require!(
                    held == read.as_ref() || is_overtaken,
                    Cut,
                    "run {run} read {key} as {read:?}, not {held:?}"
                );
            }
        }
        for (key, edit) in transaction.changes() {
            let key = &match &edit {
                Edit::SetEntry { sort_key, .. } => shelves::slot_key(key.name(), sort_key),
                _ => key.clone(),
            };
            let count = count_of(fed.remove(key).as_deref());
            let value = match (edit, count) {
                (Edit::Set(value) | Edit::SetEntry { value, .. }, _) => value,
                (Edit::Add(change), Ok(count)) => Some((count + change).to_string().into()),
                (edit, _) => violated!(Cut, "the feed does {edit:?} to {key:?}"),
            };
            fed.extend(value.map(|value| (key.clone(), value)));
        }
        Ok(())
    }

    fn users_keys(&self) -> BTreeMap<Key, Value> {
        let total = |key: &Key, value: &Value| {
            let Some(split) = Split::decode(value) else { return value.clone() };
            split.total(split.escrows(key.name()).iter().map(|it| self.stored.get(it)?.clone()))
        };
        let users = self.stored.iter().filter(|(key, _)| key.space() == Space::User);
        let users =
            users.filter_map(|(key, value)| Some((key.clone(), total(key, value.as_ref()?))));
        let pages = self.stored.iter().filter_map(|(key, value)| Some((key, value.as_ref()?)));
        let slots = pages.flat_map(|(key, value)| shelves::slots_in(key, value));
        users.filter(|(_, value)| !is_collection(value)).chain(slots).collect()
    }
}
