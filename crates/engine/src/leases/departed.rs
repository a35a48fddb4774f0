//! The keys that were given away, each to be forgotten once that is written back (rule 8).

use std::collections::VecDeque;

use leaseflow_protocol::store::{Groups, RecordGroup, Sequence};

use super::cache::Cache;
use crate::ids::LineId;

/// By group, and then in the order of the journal.
pub(super) struct Departed(Vec<VecDeque<(Sequence, LineId)>>);

impl Departed {
    pub(super) fn new(groups: &Groups) -> Self {
        Self(groups.all().map(|_| VecDeque::new()).collect())
    }

    pub(super) fn push(&mut self, group: RecordGroup, at: Sequence, line: LineId) {
        self.0[usize::from(group.0)].push_back((at, line));
    }

    pub(super) fn regroup(&mut self, groups: &Groups, cache: &Cache) {
        let mut all: Vec<_> = self.0.drain(..).flatten().collect();
        all.sort_by_key(|(at, _)| *at);
        *self = Self::new(groups);
        for (at, line) in all {
            if let Some(cached) = cache.get(line) {
                self.push(groups.group_of(&cached.key), at, line);
            }
        }
    }

    /// Those that left in entries up to `through`.
    pub(super) fn due(
        &self,
        group: RecordGroup,
        through: Sequence,
    ) -> impl Iterator<Item = LineId> + Clone {
        self.0[usize::from(group.0)].iter().take_while(move |it| it.0 <= through).map(|it| it.1)
    }

    pub(super) fn pop(&mut self, group: RecordGroup) -> LineId {
        self.0[usize::from(group.0)].pop_front().expect("one was due").1
    }
}
