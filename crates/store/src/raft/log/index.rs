//! A sparse index of one group's log, which is saved with it.
//!
//! Reading an entry costs its whole group commit, so a start must not search the log. It
//! needs two things from it: where each leader's entries end, and how old they are in bytes.
//!
//! Invariants, for the entries that the log has now:
//! - Landmarks are in order, and each names one of those entries.
//! - Every entry that is followed by another leader's has a landmark.

use serde::{Deserialize, Serialize};

use crate::consensus::LogId;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Landmark {
    pub id: LogId,
    /// How many bytes this replica had ever appended, once it had that entry.
    pub offset: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index(Vec<Landmark>);

impl Index {
    pub(crate) fn landmarks(&self) -> &[Landmark] {
        &self.0
    }

    /// The log's length, but for what is before the first landmark or after the last.
    pub fn span_bytes(&self) -> u64 {
        let ends = self.0.first().zip(self.0.last());
        ends.map_or(0, |(first, last)| last.offset.saturating_sub(first.offset))
    }

    /// The last entry of each leader, in a log that ends with `last`.
    pub(crate) fn leaders_ends(&self, last: LogId) -> Vec<LogId> {
        let ids: Vec<_> = self.0.iter().map(|landmark| landmark.id).chain([last]).collect();
        let leaders = ids.chunk_by(|one, next| one.leader_id == next.leader_id);
        leaders.filter_map(|ids| ids.last().copied()).collect()
    }

    /// The id of the entry at `index`, which a log that ends with `last` must have.
    pub(crate) fn id_at(&self, index: u64, last: LogId) -> LogId {
        let next = self.0.get(self.0.partition_point(|landmark| landmark.id.index < index));
        LogId { index, ..next.map_or(last, |landmark| landmark.id) }
    }

    pub fn push(&mut self, landmark: Landmark) {
        let last = self.0.last().map(|last| last.id);
        assert!(last <= Some(landmark.id), "a landmark is at the end of the log");
        if last < Some(landmark.id) {
            self.0.push(landmark);
        }
    }

    /// Keeps those that are after `purged`, and not after `last`.
    pub fn trim(&mut self, purged: Option<LogId>, last: Option<LogId>) {
        self.0.retain(|landmark| purged < Some(landmark.id) && Some(landmark.id) <= last);
    }
}
