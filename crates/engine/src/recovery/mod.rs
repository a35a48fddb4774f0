//! Bringing records up to date from somebody else's journal.
//!
//! To recover a tenure is to seal its journal, write the tail back, and retire
//! it. Anyone may do that, at the same time as anyone else. The cost follows
//! the tail, never the number of keys held.

mod turns;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{
    JournalRequest, Layout, MetaRequest, RecordRequest, Reply, Request, Sequence, Unavailable,
};

pub(crate) use self::turns::Recoveries;
use crate::errands::{Errands, Facts, WRITE_BACK_KEYS_MAX};
use crate::{Entry, Errand};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Sealing,
    /// The journal's `end` is as it was when first seen.
    Reading {
        end: Option<Sequence>,
    },
    WritingBack {
        end: Sequence,
    },
    Leaving,
}

/// Writes one journal back, up to where it ends when it is first read.
///
/// Send what [`Settlement::poll`] gives, hand each result to
/// [`Settlement::handle`], and poll again, if need be after a short pause.
pub struct Settlement {
    tenure: Tenure,
    layout: Layout,
    retires: bool,
    step: Step,
    facts: Facts,
    errands: Errands,
}

impl Settlement {
    /// Leaves the tenure undisturbed.
    pub fn new(tenure: Tenure, layout: Layout) -> Self {
        let first = JournalRequest::Read { after: Sequence::default() };
        Self::starting_with(first, Step::Reading { end: None }, tenure, layout)
    }

    /// Seals the journal first, and retires the tenure afterwards.
    pub fn recovery(tenure: Tenure, layout: Layout) -> Self {
        Self::starting_with(JournalRequest::Seal, Step::Sealing, tenure, layout)
    }

    fn starting_with(first: JournalRequest, step: Step, tenure: Tenure, layout: Layout) -> Self {
        let mut errands = Errands::default();
        errands.push(Request::Journal(tenure, first));
        let retires = step == Step::Sealing;
        Self { tenure, layout, retires, step, facts: Facts::default(), errands }
    }

    /// Whether there is nothing left to do.
    pub fn is_done(&self) -> bool {
        self.errands.is_empty()
    }

    /// The next call to make, if one is due.
    pub fn poll(&mut self, now_ms: u64) -> Option<(Errand, Request)> {
        self.errands.poll(now_ms)
    }

    /// Takes the result of a call. One that failed will be made again.
    pub fn handle(&mut self, now_ms: u64, errand: Errand, reply: Result<Reply, Unavailable>) {
        if !self.errands.is_in_flight(errand) {
            return;
        }
        let succeeded = reply.ok().and_then(|reply| self.advance(reply)).is_some();
        self.errands.finish(errand, succeeded, now_ms);
        if let Step::WritingBack { end } = self.step
            && self.errands.is_empty()
            && self.retires
        {
            self.step = Step::Leaving;
            self.errands.push(Request::Journal(self.tenure, JournalRequest::Trim { through: end }));
            self.errands.push(Request::Meta(MetaRequest::Retire(self.tenure)));
        }
    }

    /// `None` if the reply is of no use. That includes an entry in a newer
    /// format, which must be left for a worker that can read it.
    fn advance(&mut self, reply: Reply) -> Option<()> {
        match (self.step, reply) {
            (Step::Sealing, Reply::Journal { end, sealed: true }) => {
                self.read_on(Sequence::default(), end);
            }
            (Step::Reading { end: first_end }, Reply::Entries { entries, end }) => {
                let end = first_end.unwrap_or(end);
                let read = entries.last().map_or(end, |(sequence, _)| *sequence);
                let entries = entries.iter().map(|(_, entry)| Entry::decode(entry));
                for entry in entries.collect::<Option<Vec<_>>>()? {
                    self.facts.extend(entry.into_facts());
                }
                self.read_on(read, end);
            }
            (Step::WritingBack { .. } | Step::Leaving, Reply::Done) => {}
            _ => return None,
        }
        Some(())
    }

    fn read_on(&mut self, after: Sequence, end: Sequence) {
        if after < end {
            self.step = Step::Reading { end: Some(end) };
            self.errands.push(Request::Journal(self.tenure, JournalRequest::Read { after }));
            return;
        }
        self.step = Step::WritingBack { end };
        self.errands.push_facts(&mut self.facts, &self.layout, WRITE_BACK_KEYS_MAX);
        if self.retires {
            // Each shard frees the tenure's keys only after it has their last facts (rule 4).
            for shard in self.layout.shards() {
                self.errands.push(Request::Records(shard, RecordRequest::Retire(self.tenure)));
            }
        }
    }
}
