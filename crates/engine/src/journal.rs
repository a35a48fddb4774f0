//! A tenure's journal, from the writer's side: the commit pipeline.
//!
//! Facts gather in an open entry, along with whatever must wait for them.
//! Entries are numbered and sent without waiting for earlier ones, and become
//! durable in order (rule 10). An entry closes as soon as the pipeline is
//! ready for it, so entries are small at light load and large at heavy load.

use std::collections::VecDeque;
use std::mem;

use leaseflow_protocol::store::{JournalRequest, Sequence};
use leaseflow_protocol::{Fact, Value};
use serde::{Deserialize, Serialize};

use crate::config::RETRY_PAUSE_MS;
use crate::{Config, spacing};

/// Answers and grants queue behind full entries, so new work stops when this many have no
/// place in the pipeline.
const QUEUED_ENTRIES_MAX: usize = 14;
/// Releases wait for company until their entry has this much.
const RELEASE_BYTES_MIN: usize = 16 << 10;

/// What one append holds. A new format is a new variant.
#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    /// Facts that take effect together or not at all.
    Facts(Vec<Fact>),
}

impl Entry {
    /// `None` if the entry is in a format that this version does not know.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// Its facts, oldest first.
    pub fn into_facts(self) -> Vec<Fact> {
        let Self::Facts(facts) = self;
        facts
    }
}

/// Roughly what a fact takes, in a journal or on its way to a record.
pub(crate) fn fact_bytes(fact: &Fact) -> usize {
    16 + fact.key.encoded().len() + fact.record.value_bytes()
}

/// One sending of one entry.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Append {
    sequence: Sequence,
    rewinds: u64,
    pub sent_ms: u64,
}

/// An entry that takes no more facts, with the `W`s that wait for it.
pub(crate) struct Closed<W> {
    pub sequence: Sequence,
    pub facts: Vec<Fact>,
    pub fact_bytes: usize,
    pub waiting: Vec<W>,
    encoded: Value,
}

pub(crate) struct Journal<W> {
    facts: Vec<Fact>,
    fact_bytes: usize,
    waiting: Vec<W>,
    /// Not known to be durable, oldest first. The first `sent` are in flight.
    closed: VecDeque<Closed<W>>,
    sent: usize,
    /// The last entry that the store is known to have.
    appended: Sequence,
    durable: Sequence,
    undurable_bytes: usize,
    rewinds: u64,
    resume_ms: u64,
    /// Since when appends have been in flight without any becoming durable.
    stalled_since_ms: Option<u64>,
}

impl<W> Journal<W> {
    pub(crate) fn new() -> Self {
        Self {
            facts: Vec::new(),
            fact_bytes: 0,
            waiting: Vec::new(),
            closed: VecDeque::new(),
            sent: 0,
            appended: Sequence::default(),
            durable: Sequence::default(),
            undurable_bytes: 0,
            rewinds: 0,
            resume_ms: 0,
            stalled_since_ms: None,
        }
    }

    pub(crate) fn durable(&self) -> Sequence {
        self.durable
    }

    pub(crate) fn undurable_bytes(&self) -> usize {
        self.undurable_bytes
    }

    /// Whether what is journaled now would wait behind many round trips to the store.
    pub(crate) fn is_congested(&self, config: &Config) -> bool {
        self.closed.len() >= config.appends_in_flight_max + QUEUED_ENTRIES_MAX
    }

    pub(crate) fn stalled_since_ms(&self) -> Option<u64> {
        self.stalled_since_ms
    }

    fn open_sequence(&self) -> Sequence {
        Sequence(self.durable.0 + self.closed.len() as u64).next()
    }

    /// Adds a fact, and gives the number of the entry that it will be in.
    pub(crate) fn push(&mut self, fact: Fact) -> Sequence {
        self.fact_bytes += fact_bytes(&fact);
        self.undurable_bytes += fact_bytes(&fact);
        self.facts.push(fact);
        self.open_sequence()
    }

    /// Keeps `waiter` until an append that has not been sent yet is durable,
    /// even if that append has to be empty (rule 2).
    pub(crate) fn hold(&mut self, waiter: W) {
        self.waiting.push(waiter);
    }

    /// Marks a point between workflows, where a full entry may end.
    pub(crate) fn boundary(&mut self, config: &Config) {
        if self.fact_bytes >= config.entry_bytes_max {
            self.close();
        }
    }

    /// The same, after a key was let go. Nobody waits for that, so however small entries
    /// are meant to be, it should not take a round trip from those who do.
    pub(crate) fn boundary_after_release(&mut self, config: &Config) {
        if self.fact_bytes >= RELEASE_BYTES_MIN {
            self.boundary(config);
        }
    }

    fn close(&mut self) {
        if self.facts.is_empty() && self.waiting.is_empty() {
            return;
        }
        let entry = Entry::Facts(mem::take(&mut self.facts));
        let buffer = Vec::with_capacity(self.fact_bytes + 16);
        let encoded = postcard::to_extend(&entry, buffer).expect("facts can be encoded");
        self.closed.push_back(Closed {
            sequence: self.open_sequence(),
            facts: entry.into_facts(),
            fact_bytes: mem::take(&mut self.fact_bytes),
            waiting: mem::take(&mut self.waiting),
            encoded: encoded.into(),
        });
    }

    /// The next append to send, if the pipeline has room.
    pub(crate) fn poll(
        &mut self,
        now_ms: u64,
        config: &Config,
    ) -> Option<(Append, JournalRequest)> {
        if self.sent >= config.appends_in_flight_max || now_ms < self.resume_ms {
            return None;
        }
        let in_flight = self.closed.iter().map(|entry| entry.waiting.len());
        if self.sent == self.closed.len() && spacing::is_due(self.waiting.len(), in_flight) {
            self.close();
        }
        let Closed { sequence, ref encoded, .. } = *self.closed.get(self.sent)?;
        self.sent += 1;
        self.stalled_since_ms.get_or_insert(now_ms);
        let request = JournalRequest::Append { sequence, entry: encoded.clone() };
        Some((Append { sequence, rewinds: self.rewinds, sent_ms: now_ms }, request))
    }

    /// Notes where the store's journal ends.
    pub(crate) fn handle_end(&mut self, end: Sequence) {
        self.appended = self.appended.max(end);
    }

    /// Takes the oldest entry, if it has become durable.
    pub(crate) fn pop_durable(&mut self, now_ms: u64) -> Option<Closed<W>> {
        let oldest = self.durable.next();
        if oldest > self.appended {
            return None;
        }
        let entry = self.closed.pop_front()?;
        self.durable = entry.sequence;
        self.undurable_bytes -= entry.fact_bytes;
        self.sent = self.sent.saturating_sub(1);
        self.stalled_since_ms = (!self.closed.is_empty()).then_some(now_ms);
        Some(entry)
    }

    /// Notes that `append` is over. If it did not get through, then neither did
    /// any after it, so all are sent again. Says whether that was needed.
    pub(crate) fn rewind_unless_appended(&mut self, append: Append, now_ms: u64) -> bool {
        let is_lost = append.sequence > self.appended && append.rewinds == self.rewinds;
        if is_lost {
            self.rewinds += 1;
            self.sent = 0;
            self.resume_ms = now_ms + RETRY_PAUSE_MS;
        }
        is_lost
    }
}
