//! Gathering keys to claim into few calls, and keeping each call until it is over.
//!
//! A call costs the store far more than a key does. So while a shard is busy
//! with a few calls of ours, further keys wait for company.

use std::collections::BTreeMap;

use leaseflow_protocol::store::Shard;

use crate::cache::Slot;
use crate::message::Attempt;
use crate::{Config, spacing};

/// A claim's reply carries values, and so may its leads. This keeps both to a few megabytes.
const CLAIM_KEYS_MAX: usize = 128;

pub(super) type Batch = Vec<(Slot, Attempt)>;

#[derive(Default)]
struct Lane {
    unsent: Batch,
    calls: BTreeMap<u64, Batch>,
}

#[derive(Default)]
pub(super) struct Claims {
    lanes: BTreeMap<Shard, Lane>,
    latest: u64,
}

impl Claims {
    /// How many keys each shard has yet to answer for.
    pub(super) fn backlogs(&self) -> impl Iterator<Item = usize> {
        let in_flight = |lane: &Lane| lane.calls.values().map(Vec::len).sum::<usize>();
        self.lanes.values().map(move |lane| lane.unsent.len() + in_flight(lane))
    }

    pub(super) fn push(&mut self, shard: Shard, slot: Slot, attempt: Attempt) {
        self.lanes.entry(shard).or_default().unsent.push((slot, attempt));
    }

    /// The calls to make now, of those attempts that are still in progress.
    pub(super) fn poll(
        &mut self,
        config: &Config,
        workers: usize,
        is_current: impl Fn(Slot, Attempt) -> bool,
    ) -> Vec<(Shard, u64, Batch)> {
        let keys_max = config.call_keys_max.min(CLAIM_KEYS_MAX);
        let mut calls = Vec::new();
        for (shard, lane) in &mut self.lanes {
            while !lane.unsent.is_empty() {
                let (waiting, count) = (lane.unsent.len(), lane.calls.len());
                let is_due = count < config.claims_in_flight_max
                    && spacing::is_affordable(waiting, count, workers)
                    && spacing::is_due(waiting, lane.calls.values().map(Vec::len));
                if !is_due && waiting < keys_max {
                    break;
                }
                let taken = lane.unsent.drain(..keys_max.min(waiting));
                let batch: Batch =
                    taken.filter(|(slot, attempt)| is_current(*slot, *attempt)).collect();
                if !batch.is_empty() {
                    self.latest += 1;
                    lane.calls.insert(self.latest, batch.clone());
                    calls.push((*shard, self.latest, batch));
                }
            }
        }
        calls
    }

    pub(super) fn finish(&mut self, shard: Shard, number: u64) -> Batch {
        self.lanes.get_mut(&shard).and_then(|lane| lane.calls.remove(&number)).unwrap_or_default()
    }
}
