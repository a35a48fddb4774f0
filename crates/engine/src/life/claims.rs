//! Gathering keys to claim into few calls, and keeping each call until it is over.
//!
//! A call costs the store far more than a key does. So while a shard is busy
//! with a few calls of ours, further keys wait for company.

use std::collections::BTreeMap;
use std::mem;

use leaseflow_protocol::forecast::{ClaimNumber, Serial};
use leaseflow_protocol::store::{RecordRequest, Shard};
use leaseflow_protocol::{Fact, Key, Stamp, Tenure};

use crate::cache::Slot;
use crate::message::Attempt;
use crate::{Config, spacing};

/// A claim's reply carries values, and so may its leads. This keeps both to a few megabytes.
const CLAIM_KEYS_MAX: usize = 128;

pub(super) type Batch = Vec<(Slot, Attempt)>;

/// One key of a call.
#[derive(Clone, Copy)]
pub(super) struct Claimed {
    pub slot: Slot,
    pub attempt: Attempt,
    pub heard: Heard,
}

/// What was made of a forecast for one key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Heard {
    Nothing,
    /// Its holder is being asked.
    Lead,
    /// It was adopted, with this stamp.
    Premise(Stamp),
}

struct Call {
    claimed: Vec<Claimed>,
    keys: Vec<Key>,
    known: Vec<Fact>,
    is_forecast: bool,
    /// `None` while it is in flight.
    send_at_ms: Option<u64>,
}

#[derive(Default)]
struct Lane {
    unsent: Batch,
    calls: BTreeMap<ClaimNumber, Call>,
}

#[derive(Default)]
pub(super) struct Claims {
    lanes: BTreeMap<Shard, Lane>,
    latest: ClaimNumber,
}

impl Claims {
    /// How many keys each shard has yet to answer for.
    pub(super) fn backlogs(&self) -> impl Iterator<Item = usize> {
        let in_flight =
            |lane: &Lane| lane.calls.values().map(|call| call.keys.len()).sum::<usize>();
        self.lanes.values().map(move |lane| lane.unsent.len() + in_flight(lane))
    }

    pub(super) fn push(&mut self, shard: Shard, slot: Slot, attempt: Attempt) {
        self.lanes.entry(shard).or_default().unsent.push((slot, attempt));
    }

    /// The calls to [open](Self::open) now, of those attempts that are still in progress.
    pub(super) fn poll(
        &mut self,
        config: &Config,
        workers: usize,
        is_current: impl Fn(Slot, Attempt) -> bool,
    ) -> Vec<(Shard, Batch)> {
        let keys_max = config.call_keys_max.min(CLAIM_KEYS_MAX);
        let mut calls: Vec<(Shard, Batch)> = Vec::new();
        for (shard, lane) in &mut self.lanes {
            let first = calls.len();
            while !lane.unsent.is_empty() {
                let opened = calls[first..].iter().map(|(_, batch)| batch.len());
                let in_flight = lane.calls.values().map(|call| call.keys.len()).chain(opened);
                let (waiting, count) = (lane.unsent.len(), in_flight.clone().count());
                let is_due = count < config.claims_in_flight_max
                    && spacing::is_affordable(waiting, count, workers)
                    && spacing::is_due(waiting, in_flight);
                if !is_due && waiting < keys_max {
                    break;
                }
                let taken = lane.unsent.drain(..keys_max.min(waiting));
                let batch: Batch =
                    taken.filter(|(slot, attempt)| is_current(*slot, *attempt)).collect();
                if !batch.is_empty() {
                    calls.push((*shard, batch));
                }
            }
        }
        calls
    }

    pub(super) fn open(&mut self, shard: Shard, batch: Batch, keys: Vec<Key>, known: Vec<Fact>) {
        self.latest.0 += 1;
        let claimed = |(slot, attempt)| Claimed { slot, attempt, heard: Heard::Nothing };
        let claimed = batch.into_iter().map(claimed).collect();
        let call = Call { claimed, keys, known, is_forecast: false, send_at_ms: Some(0) };
        self.lanes.entry(shard).or_default().calls.insert(self.latest, call);
    }

    /// The calls that are due to be made. Each vouches only for calls that are over.
    pub(super) fn poll_requests(
        &mut self,
        tenure: Tenure,
        now_ms: u64,
    ) -> Vec<(Shard, ClaimNumber, RecordRequest)> {
        let mut requests = Vec::new();
        for (shard, lane) in &mut self.lanes {
            let Some(oldest) = lane.calls.keys().next() else { continue };
            let vouched = ClaimNumber(oldest.0 - 1);
            for (&number, call) in &mut lane.calls {
                if call.send_at_ms.take_if(|at_ms| *at_ms <= now_ms).is_some() {
                    let (keys, known) = (call.keys.clone(), call.known.clone());
                    let serial = Serial { number, vouched };
                    requests.push((
                        *shard,
                        number,
                        RecordRequest::Claim { tenure, keys, known, serial },
                    ));
                }
            }
        }
        requests
    }

    fn call(&mut self, shard: Shard, number: ClaimNumber) -> Option<&mut Call> {
        self.lanes.get_mut(&shard)?.calls.get_mut(&number)
    }

    /// Lends out a call's keys, unless it is over or has had a forecast already.
    pub(super) fn take_unforecast(
        &mut self,
        shard: Shard,
        number: ClaimNumber,
    ) -> Option<Vec<Claimed>> {
        let call = self.call(shard, number).filter(|call| !call.is_forecast)?;
        call.is_forecast = true;
        Some(mem::take(&mut call.claimed))
    }

    pub(super) fn put_back(&mut self, shard: Shard, number: ClaimNumber, claimed: Vec<Claimed>) {
        self.call(shard, number).expect("its keys were just taken").claimed = claimed;
    }

    /// Has a call that failed made again, if a premise names it. Says whether one does.
    pub(super) fn repeat_if_premised(
        &mut self,
        shard: Shard,
        number: ClaimNumber,
        at_ms: u64,
    ) -> bool {
        let is_premise = |claimed: &Claimed| matches!(claimed.heard, Heard::Premise(_));
        let call = self.call(shard, number).filter(|call| call.claimed.iter().any(is_premise));
        call.map(|call| call.send_at_ms = Some(at_ms)).is_some()
    }

    pub(super) fn finish(&mut self, shard: Shard, number: ClaimNumber) -> Vec<Claimed> {
        let call = self.lanes.get_mut(&shard).and_then(|lane| lane.calls.remove(&number));
        call.map_or(Vec::new(), |call| call.claimed)
    }
}
