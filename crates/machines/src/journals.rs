//! The journals of one shard: an append-only log for each tenure, fenced as a BookKeeper ledger is.
//!
//! A worker commits by appending. To take all of its leases away, anyone *seals* its journal. If
//! that ends at entry 7, an append of 8 is taken, a repeat of 7 is acknowledged, and 9 is ignored.
//! After a seal, all three are told that it ends at 7, for ever.
//!
//! - A sealed journal's end never moves (rule 1).
//! - The end moves by one entry at a time, so there are no gaps (rule 10).
//! - A seal is never forgotten, because the owner may wake from a pause of any length. All that
//!   stays of a sealed and trimmed journal is where it ended.

use std::collections::{BTreeMap, VecDeque};

use leaseflow_protocol::store::{JournalRequest, Reply, Sequence, Traces};
use leaseflow_protocol::{Tenure, Value};
use serde::{Deserialize, Serialize};

use crate::PAGE_BYTES;

/// Every journal of one shard, in memory. Cloning shares the entries' bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Journals {
    journals: BTreeMap<Tenure, Journal>,
    untrimmed_bytes: u64,
    /// Up to here, a journal is sealed even if it was never heard of.
    sealed_through: Option<Tenure>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Journal {
    /// The untrimmed entries. The last is at `end`.
    tail: VecDeque<Value>,
    end: Sequence,
    sealed: bool,
}

impl Journals {
    /// Carries out a request about `tenure`'s journal.
    pub fn apply(&mut self, tenure: Tenure, request: JournalRequest) -> Reply {
        match request {
            JournalRequest::Append { sequence, entry } => self.append(tenure, sequence, entry),
            JournalRequest::Seal => {
                let journal = self.journals.entry(tenure).or_default();
                journal.sealed = true;
                journal.status()
            }
            JournalRequest::Read { after } => self.read(tenure, after),
            JournalRequest::Trim { through } => {
                if let Some(journal) = self.journals.get_mut(&tenure) {
                    self.untrimmed_bytes -= journal.trim(through);
                }
                Reply::Done
            }
            JournalRequest::SealThrough => self.seal_through(tenure),
        }
    }

    fn seal_through(&mut self, through: Tenure) -> Reply {
        self.sealed_through = self.sealed_through.max(Some(through));
        let mut traces = Traces { last_tenure: self.last_tenure(), ..Traces::default() };
        for (tenure, journal) in self.journals.range_mut(..=through) {
            journal.sealed = true;
            traces.untrimmed.extend((!journal.tail.is_empty()).then_some(tenure));
        }
        Reply::Traces(traces)
    }

    fn read(&self, tenure: Tenure, after: Sequence) -> Reply {
        let Some(journal) = self.journals.get(&tenure) else {
            return Reply::Entries { entries: Vec::new(), end: Sequence::default() };
        };
        let skipped = journal.untrimmed_through(after);
        let mut sequence = Sequence(journal.trimmed() + skipped as u64);
        let mut entries = Vec::new();
        let mut bytes = 0;
        for entry in journal.tail.range(skipped..) {
            sequence = sequence.next();
            entries.push((sequence, entry.clone()));
            bytes += size_of::<Sequence>() + entry.len();
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        Reply::Entries { entries, end: journal.end }
    }

    /// Every later tenure's journal is empty and open.
    pub fn last_tenure(&self) -> Option<Tenure> {
        self.journals.keys().next_back().copied().max(self.sealed_through)
    }

    /// The size of all the entries that are not yet trimmed.
    pub fn untrimmed_bytes(&self) -> u64 {
        self.untrimmed_bytes
    }

    fn append(&mut self, tenure: Tenure, sequence: Sequence, entry: Value) -> Reply {
        let journal = self.journals.entry(tenure).or_default();
        journal.sealed |= Some(tenure) <= self.sealed_through;
        let end = journal.end;
        if !journal.sealed && sequence == journal.end.next() {
            self.untrimmed_bytes += entry.len() as u64;
            journal.tail.push_back(entry);
            journal.end = sequence;
        }
        assert!(!journal.sealed || journal.end == end, "rule 1: a sealed journal takes no append");
        assert!((end..=end.next()).contains(&journal.end), "rule 10: a journal has no gaps");
        journal.status()
    }
}

impl Journal {
    fn status(&self) -> Reply {
        Reply::Journal { end: self.end, sealed: self.sealed }
    }

    fn trimmed(&self) -> u64 {
        self.end.0 - self.tail.len() as u64
    }

    /// How many entries of the tail are at or before `position`.
    fn untrimmed_through(&self, position: Sequence) -> usize {
        position.min(self.end).0.saturating_sub(self.trimmed()) as usize
    }

    /// Returns how many bytes it dropped.
    fn trim(&mut self, through: Sequence) -> u64 {
        let count = self.untrimmed_through(through);
        let bytes = self.tail.drain(..count).map(|entry| entry.len() as u64).sum();
        if self.tail.is_empty() {
            self.tail.shrink_to_fit();
        }
        bytes
    }
}
