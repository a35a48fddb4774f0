//! Gathering keys to claim into few calls.
//!
//! A call costs the store far more than a key does. So while a shard is busy
//! with a few calls of ours, further keys wait for company.

use std::collections::BTreeMap;

use leaseflow_protocol::store::Shard;

use crate::Config;
use crate::cache::Slot;
use crate::message::Attempt;

/// A claim's reply carries values, and so may its leads. This keeps both to a few megabytes.
const CLAIM_KEYS_MAX: usize = 128;

pub(super) type Batch = Vec<(Slot, Attempt)>;

#[derive(Default)]
struct Lane {
    unsent: Batch,
    calls_in_flight: usize,
    keys_in_flight: usize,
}

#[derive(Default)]
pub(super) struct Claims(BTreeMap<Shard, Lane>);

impl Claims {
    /// How many keys each shard has yet to answer for.
    pub(super) fn backlogs(&self) -> impl Iterator<Item = usize> {
        self.0.values().map(|lane| lane.unsent.len() + lane.keys_in_flight)
    }

    pub(super) fn push(&mut self, shard: Shard, slot: Slot, attempt: Attempt) {
        self.0.entry(shard).or_default().unsent.push((slot, attempt));
    }

    /// The calls to make now, of those attempts that are still in progress.
    pub(super) fn poll(
        &mut self,
        config: &Config,
        is_current: impl Fn(Slot, Attempt) -> bool,
    ) -> Vec<(Shard, Batch)> {
        let keys_max = config.call_keys_max.min(CLAIM_KEYS_MAX);
        let mut calls = Vec::new();
        for (shard, lane) in &mut self.0 {
            while lane.unsent.len() >= keys_max
                || !lane.unsent.is_empty() && lane.calls_in_flight < config.claims_in_flight_max
            {
                let taken = lane.unsent.drain(..keys_max.min(lane.unsent.len()));
                let batch: Batch =
                    taken.filter(|(slot, attempt)| is_current(*slot, *attempt)).collect();
                if !batch.is_empty() {
                    lane.calls_in_flight += 1;
                    lane.keys_in_flight += batch.len();
                    calls.push((*shard, batch));
                }
            }
        }
        calls
    }

    pub(super) fn finish(&mut self, shard: Shard, batch: &Batch) {
        let lane = self.0.entry(shard).or_default();
        lane.calls_in_flight = lane.calls_in_flight.saturating_sub(1);
        lane.keys_in_flight = lane.keys_in_flight.saturating_sub(batch.len());
    }
}
