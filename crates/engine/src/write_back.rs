//! Copying a live tenure's durable facts to their records, then trimming its journal.
//!
//! This goes in rounds. A round takes all that is durable when it starts, so a
//! key that was written a thousand times since the last one is copied once.

use std::mem;

use leaseflow_protocol::store::{JournalRequest, Layout, Request, Sequence};
use leaseflow_protocol::{Fact, Tenure};

use crate::errands::{Errands, Facts, WRITE_BACK_KEYS_MAX};
use crate::{Config, Counter, Errand, Stats};

/// A shard takes one call at a time. So a large round makes larger calls, rather than
/// more than this many: otherwise write-back that has fallen behind could never speed up.
const ROUND_TRIPS_WANTED: usize = 8;

/// A round calls every shard, however little it has for each. So with more, rounds are rarer.
const SHARDS_PER_INTERVAL_MAX: usize = 6;

/// The journal up to some entry.
#[derive(Clone, Copy, Default)]
struct Stretch {
    through: Sequence,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct WriteBack {
    facts: Facts,
    /// What is durable, and in no round yet.
    gathered: Stretch,
    round: Option<Stretch>,
    next_round_ms: u64,
    through: Sequence,
    errands: Errands,
}

impl WriteBack {
    /// The last entry whose facts are all in their records.
    pub(crate) fn through(&self) -> Sequence {
        self.through
    }

    pub(crate) fn backlog_bytes(&self) -> usize {
        self.gathered.bytes + self.round.map_or(0, |round| round.bytes)
    }

    /// Takes the facts of the next entry, which must be durable (rule 5).
    pub(crate) fn push(&mut self, sequence: Sequence, facts: Vec<Fact>, bytes: usize) {
        self.facts.extend(facts);
        self.gathered = Stretch { through: sequence, bytes: self.gathered.bytes + bytes };
    }

    /// Starts a round, if one is due.
    pub(crate) fn start(
        &mut self,
        now_ms: u64,
        config: &Config,
        layout: &Layout,
        stats: &mut Stats,
    ) {
        // With a full call for each shard, waiting would save no calls, and make a larger burst.
        let is_full = self.facts.len() >= layout.shards().len() * config.call_keys_max;
        let is_due =
            (is_full || now_ms >= self.next_round_ms) && self.gathered.through > self.through;
        if is_due && self.errands.is_empty() && self.round.is_none() {
            stats.add(Counter::FactsWrittenBack, self.facts.len());
            let share = self.facts.len().div_ceil(layout.shards().len() * ROUND_TRIPS_WANTED);
            let keys_max = share.min(WRITE_BACK_KEYS_MAX).max(config.call_keys_max);
            self.errands.push_facts(&mut self.facts, layout, keys_max);
            let bytes = mem::take(&mut self.gathered.bytes);
            self.round = Some(Stretch { through: self.gathered.through, bytes });
            let intervals = layout.shards().len().div_ceil(SHARDS_PER_INTERVAL_MAX) as u64;
            self.next_round_ms = now_ms + intervals * config.write_back_interval_ms;
        }
    }

    pub(crate) fn poll(&mut self, now_ms: u64, tenure: Tenure) -> Option<(Errand, Request)> {
        if let Some(Stretch { through, .. }) = self.round.take_if(|_| self.errands.is_empty()) {
            self.through = through;
            self.errands.push(Request::Journal(tenure, JournalRequest::Trim { through }));
        }
        self.errands.poll(now_ms)
    }

    pub(crate) fn handle(&mut self, errand: Errand, succeeded: bool, now_ms: u64) {
        self.errands.finish(errand, succeeded, now_ms);
    }
}
