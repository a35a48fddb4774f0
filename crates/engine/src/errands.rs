//! Calls to the store that are made until they succeed.
//!
//! Errands in one lane run in order, one at a time, and lanes run side by
//! side. With a lane for each shard, background work paces itself to the
//! shard, and never puts a long queue in front of somebody's claim.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use leaseflow_protocol::store::{Layout, RecordRequest, Request, Shard};
use leaseflow_protocol::{Fact, Key, Record};

use crate::Map;
use crate::config::RETRY_PAUSE_MS;
use crate::journal::fact_bytes;

/// Nobody's claim should wait behind a larger write-back than this.
pub(crate) const WRITE_BACK_KEYS_MAX: usize = 1024;
/// A write-back takes no more facts once it is this large.
const WRITE_BACK_BYTES_MAX: usize = 1 << 20;

/// Names one call to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errand {
    pub(crate) lane: Option<Shard>,
    number: u64,
}

#[derive(Default)]
struct Lane {
    requests: VecDeque<Request>,
    in_flight: Option<Errand>,
    resume_ms: u64,
}

#[derive(Default)]
pub(crate) struct Errands {
    /// One for each record shard, and one for everything else. None is empty.
    lanes: BTreeMap<Option<Shard>, Lane>,
    sent: u64,
}

impl Errands {
    pub(crate) fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    pub(crate) fn push(&mut self, request: Request) {
        let lane = if let Request::Records(shard, _) = request { Some(shard) } else { None };
        self.lanes.entry(lane).or_default().requests.push_back(request);
    }

    /// Queues write-backs that leave `facts` empty.
    pub(crate) fn push_facts(&mut self, facts: &mut Facts, layout: &Layout, keys_max: usize) {
        let mut batches = vec![(Vec::new(), 0); layout.shards().len()];
        for (key, record) in facts.0.drain() {
            let shard = layout.shard_of(&key);
            let (batch, bytes) = &mut batches[usize::from(shard.0)];
            let fact = Fact { key, record };
            *bytes += fact_bytes(&fact);
            batch.push(fact);
            if batch.len() >= keys_max || *bytes >= WRITE_BACK_BYTES_MAX {
                self.push(Request::Records(shard, RecordRequest::WriteBack(mem::take(batch))));
                *bytes = 0;
            }
        }
        for (shard, (batch, _)) in layout.shards().zip(batches) {
            if !batch.is_empty() {
                self.push(Request::Records(shard, RecordRequest::WriteBack(batch)));
            }
        }
    }

    pub(crate) fn poll(&mut self, now_ms: u64) -> Option<(Errand, Request)> {
        let is_due = |lane: &Lane| lane.in_flight.is_none() && lane.resume_ms <= now_ms;
        let (name, lane) = self.lanes.iter_mut().find(|(_, lane)| is_due(lane))?;
        self.sent += 1;
        let errand = Errand { lane: *name, number: self.sent };
        lane.in_flight = Some(errand);
        Some((errand, lane.requests[0].clone()))
    }

    pub(crate) fn is_in_flight(&self, errand: Errand) -> bool {
        self.lanes.get(&errand.lane).is_some_and(|lane| lane.in_flight == Some(errand))
    }

    pub(crate) fn finish(&mut self, errand: Errand, succeeded: bool, now_ms: u64) {
        let lane = self.lanes.get_mut(&errand.lane);
        let Some(lane) = lane.filter(|lane| lane.in_flight == Some(errand)) else { return };
        lane.in_flight = None;
        if succeeded {
            lane.requests.pop_front();
        } else {
            lane.resume_ms = now_ms + RETRY_PAUSE_MS;
        }
        if lane.requests.is_empty() {
            self.lanes.remove(&errand.lane);
        }
    }
}

/// The last fact about each key in a stretch of one journal.
#[derive(Default)]
pub(crate) struct Facts(Map<Key, Record>);

impl Facts {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    /// Adds facts that follow those already here.
    pub(crate) fn extend(&mut self, facts: Vec<Fact>) {
        self.0.extend(facts.into_iter().map(|fact| (fact.key, fact.record)));
    }
}
