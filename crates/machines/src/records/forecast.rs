//! Saying what a claim will give, while it and the requests before it are still unapplied.
//!
//! A free key's record is its latest state, so no write-back can change it: only another
//! claim can. A key is therefore forecast as taken only if no other unapplied claim names
//! it, and the forecast is wrong only if the requests are not applied in the order given.
//! A record that has another holder is only a lead, so it is given however stale.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use leaseflow_protocol::forecast::Forecast;
use leaseflow_protocol::store::RecordRequest;
use leaseflow_protocol::{Fact, Key, Record, Tenure};

use super::Records;
use crate::Table;

/// What some requests may do that could spoil the forecast of a later claim.
#[derive(Debug, Default)]
pub struct Footprint {
    /// The keys' hashes.
    claimed: Vec<u64>,
    removals: usize,
    /// Requests that may change any record.
    upheavals: usize,
}

/// The sum of the footprints of a shard's unapplied requests.
#[derive(Debug, Default)]
pub struct Unapplied {
    claims: HashMap<u64, u32, foldhash::fast::RandomState>,
    removals: usize,
    upheavals: usize,
}

impl Unapplied {
    fn add(&mut self, footprint: &Footprint) {
        footprint.claimed.iter().for_each(|hash| *self.claims.entry(*hash).or_default() += 1);
        self.removals += footprint.removals;
        self.upheavals += footprint.upheavals;
    }

    /// Counts something that may change any record, such as a move of keys to or from here.
    pub fn register_upheaval(&mut self) -> Footprint {
        self.upheavals += 1;
        Footprint { upheavals: 1, ..Footprint::default() }
    }

    /// For a request that was [registered](Records::register), and has since been applied or lost.
    pub fn remove(&mut self, footprint: &Footprint) {
        for hash in &footprint.claimed {
            if let Entry::Occupied(mut claims) = self.claims.entry(*hash) {
                *claims.get_mut() -= 1;
                if *claims.get() == 0 {
                    claims.remove();
                }
            }
        }
        self.removals -= footprint.removals;
        self.upheavals -= footprint.upheavals;
    }

    fn is_only_claim_of(&self, key: &Key) -> bool {
        self.upheavals == 0 && self.claims.get(&key.stable_hash()) == Some(&1)
    }
}

impl Records {
    /// Counts a request that will be applied after all those in `unapplied`.
    pub fn register(&self, request: &RecordRequest, unapplied: &mut Unapplied) -> Footprint {
        let footprint = self.footprint(request, unapplied);
        unapplied.add(&footprint);
        footprint
    }

    fn footprint(&self, request: &RecordRequest, before: &Unapplied) -> Footprint {
        let (keys, facts): (&[Key], &[Fact]) = match request {
            RecordRequest::Claim { keys, known, .. } => (keys, known),
            RecordRequest::WriteBack(facts) => (&[], facts),
            RecordRequest::ForgetIds { .. } => {
                return Footprint { upheavals: 1, ..Footprint::default() };
            }
            RecordRequest::Retire(_)
            | RecordRequest::Audit { .. }
            | RecordRequest::Read(_)
            | RecordRequest::Scan { .. }
            | RecordRequest::List(_) => (&[], &[]),
        };
        let may_remove =
            |fact: &&Fact| before.upheavals > 0 || self.is_removal(&fact.key, &fact.record);
        Footprint {
            claimed: keys.iter().map(Key::stable_hash).collect(),
            removals: facts.iter().filter(may_remove).count(),
            upheavals: 0,
        }
    }

    /// For the last request registered in `unapplied`. `None` if there is nothing to say.
    pub fn forecast<T: Table>(
        &self,
        table: &T,
        request: &RecordRequest,
        unapplied: &Unapplied,
    ) -> Result<Option<Forecast>, T::Error> {
        let RecordRequest::Claim { tenure, keys, known, .. } = request else { return Ok(None) };
        if !self.admits_claims(*tenure) {
            return Ok(None);
        }
        let known: HashMap<&Key, &Record> =
            known.iter().map(|fact| (&fact.key, &fact.record)).collect();
        let mut forecast = Vec::with_capacity(keys.len());
        for key in keys {
            let latest = self.get(table, key)?.map(|stored| match known.get(key) {
                Some(known) if known.stamp() > stored.stamp() => (*known).clone(),
                _ => stored,
            });
            forecast.push(self.forecast_key(*tenure, key, latest, unapplied).unwrap_or_default());
        }
        Ok(forecast.iter().any(|record| record.holder.is_some()).then_some(forecast))
    }

    fn forecast_key(
        &self,
        taker: Tenure,
        key: &Key,
        latest: Option<Record>,
        unapplied: &Unapplied,
    ) -> Option<Record> {
        let mut record = match latest {
            Some(record) if self.is_removal(key, &record) => return None,
            Some(record) => self.without_retired_holder(record),
            None if self.floor.outlasts(unapplied.removals) => self.unborn(key),
            None => return None,
        };
        match record.holder {
            // The taker's own write-back may be about to change it.
            Some(holder) => (holder != taker).then_some(record),
            None => {
                record.pass_to(Some(taker));
                unapplied.is_only_claim_of(key).then_some(record)
            }
        }
    }
}
