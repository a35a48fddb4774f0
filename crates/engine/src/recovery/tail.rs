//! What has been read of somebody else's journal, and how much of that counts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use leaseflow_protocol::Fact;
use leaseflow_protocol::forecast::Premise;
use leaseflow_protocol::store::{Layout, Sequence, Shard};

use crate::Entry;
use crate::errands::Facts;

#[derive(Default)]
pub(super) struct Tail {
    /// Of the entries whose premises are known to be met.
    certain: Facts,
    /// The entries after those, oldest first.
    doubtful: VecDeque<Doubtful>,
    unmet: BTreeSet<Premise>,
}

struct Doubtful {
    sequence: Sequence,
    facts: Vec<Fact>,
    premises: Vec<Premise>,
}

impl Tail {
    /// Adds the next entry.
    pub(super) fn push(&mut self, sequence: Sequence, entry: Entry) {
        let (facts, premises, doubtful_from) = match entry {
            Entry::Facts(facts) => (facts, Vec::new(), sequence.next()),
            Entry::Premised { facts, premises, doubtful_from } => (facts, premises, doubtful_from),
        };
        self.doubtful.push_back(Doubtful { sequence, facts, premises });
        while let Some(met) = self.doubtful.pop_front_if(|entry| entry.sequence < doubtful_from) {
            self.certain.extend(met.facts);
        }
    }

    /// What each shard must be asked. One that is down holds up nothing unless it is here.
    pub(super) fn doubts(&self, layout: &Layout) -> BTreeMap<Shard, Vec<Premise>> {
        let mut doubts = BTreeMap::<_, Vec<_>>::new();
        for premise in self.doubtful.iter().flat_map(|entry| &entry.premises) {
            doubts.entry(layout.shard_of(&premise.key)).or_default().push(premise.clone());
        }
        doubts
    }

    pub(super) fn handle_unmet(&mut self, unmet: Vec<Premise>) {
        self.unmet.extend(unmet);
    }

    /// Once every shard has answered: the facts before the first premise that is unmet.
    pub(super) fn take_facts(&mut self) -> Facts {
        let Self { mut certain, doubtful, unmet } = mem::take(self);
        let is_met =
            |entry: &Doubtful| !entry.premises.iter().any(|premise| unmet.contains(premise));
        doubtful.into_iter().take_while(is_met).for_each(|entry| certain.extend(entry.facts));
        certain
    }
}
