//! For each member, the fingerprints of entries that it has not been seen to have.
//!
//! They show whether a replica that comes back is of its group's history, however long it was away.
//! Every replica keeps all the backlogs, and they change only as entries are applied. So these hold:
//!
//! - In one history, an entry that is in a member's backlog stays there until a leader logs that the
//!   member has it. If a replica finds one in its own that the group's later one lacks, they have forked.
//! - A backlog that is full takes no more, and no [answer](crate::rollback::second_round) rests on its
//!   member until it does again. So what only that member has, its backlog shows.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use itertools::Itertools;
use leaseflow_protocol::version::ClusterVersion;
use openraft::LogIdOptionExt;
use openraft::type_config::alias::StoredMembershipOf;
use serde::{Deserialize, Serialize};

use crate::consensus::{LogId, Types};
use crate::fingerprint::Fingerprint;
use crate::shape::NodeIndex;

/// About 90 KB of a table. A busy leader logs as many entries in a second.
pub(crate) const BACKLOG_MAX: usize = 4096;
/// A leader logs what a member has once that would take this many from its backlog.
const CONFIRMED_MIN: usize = BACKLOG_MAX / 8;
/// How many former members' backlogs are kept.
const DEPARTED_MAX: usize = 8;

/// Empty until an entry names [`ClusterVersion::BACKLOGS`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Backlogs(BTreeMap<NodeIndex, Backlog>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Backlog {
    /// It says nothing of earlier indexes.
    began: u64,
    /// The member has been seen to have this history up to here.
    confirmed: Option<LogId>,
    entries: VecDeque<Fingerprint>,
    /// The last indexes that it took with none left out.
    unbroken: Range<u64>,
    /// The index at which the member left.
    ended: Option<u64>,
}

/// What a replica shows of its log, to be compared.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// The end of its own backlog, as of its last commit.
    pub committed: Vec<Fingerprint>,
    /// The end of its log, which may never be committed.
    pub last: Vec<Fingerprint>,
}

impl Holdings {
    /// Whether the replica has no more than its founding entry, which every history shares.
    pub(crate) fn is_of_no_history(&self) -> bool {
        self.committed.is_empty() && self.last.iter().all(|entry| entry.id.index == 0)
    }
}

/// How a history stands to a replica's [`Holdings`].
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// It has every entry for which an answer may have rested on that replica.
    HasAll,
    Lacks(LogId),
    Unknown,
}

impl Backlogs {
    pub(super) fn have_begun(&self) -> bool {
        !self.0.is_empty()
    }

    /// Ends the applying of `entry`, which names `version`, and has left the group with `members`.
    pub(crate) fn record(
        &mut self,
        entry: Fingerprint,
        version: ClusterVersion,
        members: &StoredMembershipOf<Types>,
    ) {
        let index = entry.id.index;
        let has_new_members = match self.0.is_empty() {
            true => version >= ClusterVersion::BACKLOGS,
            false => *members.log_id() == Some(entry.id),
        };
        if has_new_members {
            self.enroll(index, members);
        }
        for backlog in self.0.values_mut().filter(|backlog| backlog.room() > 0) {
            backlog.entries.push_back(entry);
            let Range { start, end } = backlog.unbroken;
            backlog.unbroken = if end == index { start } else { index }..index + 1;
        }
    }

    fn enroll(&mut self, index: u64, members: &StoredMembershipOf<Types>) {
        self.0.values_mut().for_each(|backlog| backlog.ended = backlog.ended.or(Some(index)));
        for (node, _) in members.nodes() {
            let new = Backlog { began: index, ..Backlog::default() };
            self.0.entry(*node).or_insert(new).ended = None;
        }
        let departed = self.0.iter().filter_map(|(node, backlog)| Some((backlog.ended?, *node)));
        for (_, node) in departed.sorted().rev().skip(DEPARTED_MAX) {
            self.0.remove(&node);
        }
    }

    pub(crate) fn confirm(&mut self, matched: &BTreeMap<NodeIndex, LogId>) {
        for (node, backlog) in &mut self.0 {
            backlog.confirmed = backlog.confirmed.max(matched.get(node).copied());
            backlog.entries.drain(..backlog.count_through(backlog.confirmed));
        }
    }

    /// Whether it is time to log that `node` has `matched` so much.
    pub(crate) fn is_due(&self, node: NodeIndex, matched: LogId) -> bool {
        self.0.get(&node).is_some_and(|it| it.count_through(Some(matched)) >= CONFIRMED_MIN)
    }

    /// Whether the backlog of `node` took the entry at `index`, or is sure to. Also if there are none.
    pub(crate) fn covers(&self, node: NodeIndex, index: u64) -> bool {
        self.0.get(&node).is_none_or(|backlog| {
            (backlog.unbroken.start..backlog.unbroken.end + backlog.room()).contains(&index)
        })
    }

    /// The last `count` of the backlog of `node`.
    pub(crate) fn end_of(&self, node: NodeIndex, count: usize) -> Vec<Fingerprint> {
        let entries = self.0.get(&node).into_iter().flat_map(|backlog| &backlog.entries);
        entries.copied().tail(count).collect()
    }

    /// Judges the holdings of `node` as far as `position`, which these backlogs must have reached.
    pub(crate) fn judge(
        &self,
        node: NodeIndex,
        held: &Holdings,
        position: Option<LogId>,
    ) -> Verdict {
        let Some(backlog) = self.0.get(&node) else { return Verdict::Unknown };
        let is_known =
            |entry: &Fingerprint| (backlog.began..position.next_index()).contains(&entry.id.index);
        let lacked = held.committed.iter().find(|entry| {
            is_known(entry)
                && Some(entry.id) > backlog.confirmed
                && !backlog.entries.contains(entry)
        });
        match lacked.or_else(|| Fingerprint::clash(&held.last, &backlog.entries)) {
            Some(entry) => Verdict::Lacks(entry.id),
            None if held.committed.last().is_some_and(is_known) => Verdict::HasAll,
            None => Verdict::Unknown,
        }
    }
}

impl Backlog {
    fn room(&self) -> u64 {
        if self.ended.is_some() { 0 } else { BACKLOG_MAX.saturating_sub(self.entries.len()) as u64 }
    }

    fn count_through(&self, last: Option<LogId>) -> usize {
        self.entries.partition_point(|entry| Some(entry.id) <= last)
    }
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;

    use super::*;
    use crate::consensus::{Entry, Leadership};
    use crate::membership::Membership;

    #[derive(Clone, Default)]
    struct Table {
        backlogs: Backlogs,
        members: StoredMembershipOf<Types>,
        last: Option<LogId>,
    }

    impl Table {
        fn apply(&mut self, term: u64, voters: Option<[NodeIndex; 3]>) {
            let log_id = LogId::new(Leadership::unelected(term, 0), self.last.next_index());
            self.last = Some(log_id);
            if let Some(members) = voters.map(Membership::founding) {
                self.members = StoredMembershipOf::<Types>::new(self.last, members.to_raft());
            }
            let entry = Fingerprint::of(&Entry { log_id, payload: EntryPayload::Blank });
            self.backlogs.record(entry, ClusterVersion::BACKLOGS, &self.members);
        }

        fn judge_node_2(&self, own: &Self) -> Verdict {
            let held = Holdings { committed: own.backlogs.end_of(2, 16), last: Vec::new() };
            self.backlogs.judge(2, &held, self.last)
        }
    }

    /// A table, and one that has applied an entry more.
    fn forked() -> (Table, Table) {
        let mut sound = Table::default();
        sound.apply(1, Some([0, 1, 2]));
        let mut forked = sound.clone();
        forked.apply(1, None);
        (sound, forked)
    }

    #[test]
    fn a_fork_is_told_from_an_absence_after_any_number_of_elections() {
        let (sound, forked) = forked();
        let mut group = sound.clone();
        (2..10_000).for_each(|term| group.apply(term, None));
        assert_eq!(group.judge_node_2(&sound), Verdict::HasAll);
        assert_eq!(group.judge_node_2(&forked), Verdict::Lacks(forked.last.unwrap()));
    }

    #[test]
    fn a_member_that_has_been_forgotten_is_neither_cleared_nor_accused() {
        let (sound, forked) = forked();
        let mut group = sound.clone();
        (3..20).for_each(|node| group.apply(2, Some([0, 1, node])));
        for _ in 0..2 {
            assert_eq!(group.judge_node_2(&sound), Verdict::Unknown);
            assert_eq!(group.judge_node_2(&forked), Verdict::Unknown);
            group.apply(2, Some([0, 1, 2]));
        }
    }
}
