//! What only the leader of a record group does: answering claims from memory, and making
//! its soft grants show in the log wherever an entry depends on them.
//!
//! The rules are those of [`Grants`]. This finds it the rows, with no lock held while the table
//! is read, and keeps it to the group's key range.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use leaseflow_machines::{
    Claim, Directive, GrantLimits, Grants, LeaderEpoch, MemoryTable, Records,
};
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::store::RecordRequest;
use leaseflow_protocol::{Key, Lines, Record, Value};
use tokio::time::Instant;

use super::StateMachine;
use super::applier::{Applier, Leader};
use super::prefetch::{Access, Level};
use super::state::Shard;
use crate::codec::decode;
use crate::command::{ClaimOutcome, Command, Outcome, SplitStep};
use crate::control::splits::key_range::spot_of;
use crate::storage::Table;
use crate::storage::table::rows::{RowKey, record_of, row_key};
use crate::threads::blocking;

/// A thread takes at least this many rows, which may be a wait for the disk each.
const READER_KEYS_MIN: usize = 8;
const READERS_MAX: usize = 8;
/// Waking a reader costs more than reading so few rows, if they are in the page cache.
const IN_PLACE_KEYS_MAX: usize = 3;
/// Slower reads than this are waiting for the disk.
const IN_PLACE_READ_NS_MAX: u64 = 75_000;

impl StateMachine {
    /// Starts a table of soft grants, if the last entry applied is of `epoch`. Says whether it is.
    /// Call it only as that epoch's leader, and never again once it has succeeded (S1).
    pub fn begin_leading(&self, epoch: LeaderEpoch, limits: GrantLimits) -> bool {
        let mut applier = self.applier.lock();
        let Some(records) = applier.records().filter(|records| records.epoch() == epoch) else {
            return false;
        };
        let leader = Leader { grants: Grants::new(records, limits), granting: None };
        assert!(applier.leader.replace(leader).is_none(), "an epoch has one table");
        true
    }

    pub fn end_leading(&self) {
        let _grants = self.applier.lock().leader.take();
    }

    /// `None` unless this replica leads a record group.
    pub(crate) fn with_grants<T>(
        &self,
        work: impl FnOnce(&mut Grants, &Records) -> T,
    ) -> Option<T> {
        let Applier { leader, state, .. } = &mut *self.applier.lock();
        let Shard::Records(records) = &state.shard else { return None };
        Some(work(&mut leader.as_mut()?.grants, records))
    }

    /// What must be applied just before `commands`, which the leader is about to propose.
    pub(crate) fn prepare<'a>(
        &self,
        commands: impl Iterator<Item = &'a Value>,
    ) -> Option<Directive> {
        let Applier { leader, state, .. } = &mut *self.applier.lock();
        let Leader { grants, granting } = leader.as_mut()?;
        let mut directive = Directive { epoch: grants.epoch(), ..Directive::default() };
        for command in commands.filter_map(|bytes| decode::<Command>(bytes).ok()) {
            if let Some(request) = command.about_records() {
                grants.prepare(request, &mut directive);
            } else if let Command::Step(SplitStep::Release(places)) = &command {
                // A page leaves with all its grants in its rows, and gets no more (S10).
                let mut key_range = state.key_range.clone();
                key_range.release(self.shape, places);
                let leaving =
                    grants.iter().filter(|image| !key_range.contains(spot_of(&image.key)));
                directive.persist.extend(leaving.cloned());
                if granting.as_ref().is_none_or(|old| old.places.start < key_range.places.start) {
                    *granting = Some(key_range);
                }
            }
        }
        Some(directive)
    }

    pub async fn claim(&self, claim: &Claim, now_ms: u64) -> io::Result<ClaimOutcome> {
        // What the table had for the keys that were missed, and which table that was, and when.
        let (mut stored, mut source) = (Vec::new(), None::<(Arc<dyn Table>, u64)>);
        loop {
            let (table, missed) = {
                let applier = &mut *self.applier.lock();
                let (table, generation) = (&applier.cache.table, applier.cache.buffer.generation());
                if !source.take().is_some_and(|it| Arc::ptr_eq(&it.0, table) && it.1 == generation)
                {
                    stored.clear();
                }
                match applier.claim(claim, &stored, now_ms)? {
                    Ok(outcome) => return Ok(outcome),
                    Err(missed) => {
                        (source.insert((applier.cache.table.clone(), generation)), missed)
                    }
                }
            };
            let keys = missed.iter().map(|place| row_key(&claim.keys[*place])).collect();
            stored.resize(claim.keys.len(), None);
            for (place, row) in missed.into_iter().zip(self.read(&table.0, keys).await?) {
                stored[place] = Some(row.unwrap_or_default());
            }
        }
    }

    /// No later command is applied meanwhile, and a new leader gets thousands of these. But nearly all
    /// follow a claim from memory, which has cached their rows.
    pub(super) async fn answer_logged_claim(&self, claim: &RecordRequest) -> io::Result<Outcome> {
        let (mut found, mut missed) = (MemoryTable::new(), Vec::new());
        let mut add =
            |key: Key, row: &[u8]| record_in(row).map(|it| found.extend(Some(key).zip(it)));
        for key in claim.keys().map(Cow::into_owned) {
            match self.applier.lock().cache.peek(&key) {
                Some(row) => add(key, row)?,
                None => missed.push(key),
            }
        }
        if !missed.is_empty() {
            let (table, buffer) = {
                let cache = &self.applier.lock().cache;
                (cache.table.clone(), cache.buffer.clone())
            };
            let keys = Vec::from_iter(missed.iter().map(row_key));
            let read = move || table.get_many(&Vec::from_iter(keys.iter().map(|key| &**key)));
            for (key, stored) in missed.iter().zip(blocking(read).await?) {
                add(key.clone(), buffer.row_over(key, &stored.unwrap_or_default()))?;
            }
        }
        let applier = self.applier.lock();
        let Ok(reply) = applier.records().expect("it took a claim").answer(&found, claim);
        Ok(Outcome::Reply(reply))
    }

    /// Reads that may be slow are on other threads.
    async fn read(
        &self,
        table: &Arc<dyn Table>,
        keys: Vec<RowKey>,
    ) -> io::Result<Vec<Option<Vec<u8>>>> {
        let is_quick = keys.len() <= IN_PLACE_KEYS_MAX
            && self.read_ns.load(Ordering::Relaxed) <= IN_PLACE_READ_NS_MAX;
        let readers =
            keys.chunks(keys.len().div_ceil(READERS_MAX).max(READER_KEYS_MIN)).map(|keys| {
                let (table, keys, average_ns) =
                    (table.clone(), keys.to_vec(), self.read_ns.clone());
                let read = move || {
                    let began = Instant::now();
                    let rows = table.get_many(&Vec::from_iter(keys.iter().map(|key| &**key)));
                    let read_ns = began.elapsed().as_nanos() as u64 / keys.len() as u64;
                    let before_ns = average_ns.load(Ordering::Relaxed);
                    average_ns.store((before_ns * 31 + read_ns) / 32, Ordering::Relaxed);
                    rows
                };
                async move { if is_quick { read() } else { blocking(read).await } }
            });
        Ok(all_or_first_error(readers).await?.concat())
    }
}

impl Applier {
    /// Answers `claim`, or says which of its keys must first be read from the table.
    /// `stored` has those that have been.
    fn claim(
        &mut self,
        claim: &Claim,
        stored: &[Option<Vec<u8>>],
        now_ms: u64,
    ) -> io::Result<Result<ClaimOutcome, Vec<usize>>> {
        let (mut lines, mut next) = (Lines::default(), Some(Level::Slots));
        while let Some(level) = next {
            next = self.locate(claim.keys.iter(), (Access::Claim, level), &mut lines);
            lines.prefetch();
        }
        let (key_range, root) = (&self.state.key_range, self.shape.root_of(self.group));
        if !claim.keys.iter().all(|key| self.shape.group_of_key(key) == root) {
            return Ok(Ok(ClaimOutcome::Misrouted));
        }
        let (Some(Leader { grants, granting }), Shard::Records(records)) =
            (&mut self.leader, &self.state.shard)
        else {
            return Ok(Ok(ClaimOutcome::NotNow));
        };
        let spots = || claim.keys.iter().map(spot_of);
        if !spots().all(|spot| key_range.contains(spot)) {
            return Ok(Ok(ClaimOutcome::KeyRange(Box::new(key_range.clone()))));
        }
        if granting.as_ref().is_some_and(|it| spots().any(|spot| spot < it.places.start.spot())) {
            return Ok(Ok(ClaimOutcome::NotNow));
        }
        let (mut rows, mut missed) = (Vec::with_capacity(claim.keys.len()), Vec::new());
        for (place, key) in claim.keys.iter().enumerate() {
            if let Some(row) = self.cache.peek(key) {
                rows.push(record_in(row)?);
            } else if let Some(Some(stored)) = stored.get(place) {
                let row = self.cache.buffer.row_over(key, stored).to_vec();
                self.cache.keep(key, &row);
                rows.push(record_in(&row)?);
            } else {
                missed.push(place);
            }
        }
        Ok(if missed.is_empty() {
            Ok(ClaimOutcome::Answered(grants.claim(records, claim, rows, now_ms)))
        } else {
            Err(missed)
        })
    }
}

fn record_in(row: &[u8]) -> io::Result<Option<Record>> {
    (!row.is_empty()).then(|| record_of(row)).transpose()
}
