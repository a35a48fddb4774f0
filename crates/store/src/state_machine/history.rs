//! Which log a table was made of, so that a snapshot can be compared with the log that it replaces.
//!
//! One leader has one log. So the entries on both sides of each change of leader name all the rest.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::consensus::LogId;

/// Two for each leader. A replica that is further behind than that is not compared.
const IDS_MAX: usize = 2048;

/// The last entry of each of a group's latest leaders, and the first of the next.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct History(VecDeque<LogId>);

impl History {
    /// Notes that `next` was applied just after `last`.
    pub(super) fn record(&mut self, last: Option<LogId>, next: LogId) {
        if let Some(last) = last.filter(|last| last.leader_id != next.leader_id) {
            self.0.extend([last, next]);
            self.0.drain(..self.0.len().saturating_sub(IDS_MAX));
        }
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = LogId> {
        self.0.iter().copied()
    }
}
