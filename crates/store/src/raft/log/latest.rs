//! The fingerprints of a log's last entries.

use std::collections::VecDeque;

use crate::consensus::{Entry, LogId};
use crate::fingerprint::{Digests, Fingerprint};

/// Oldest first. They are kept in memory, so that no election waits for a long entry to be read.
#[derive(Default)]
pub(super) struct Latest(pub VecDeque<Fingerprint>);

impl Latest {
    pub(super) fn push(&mut self, entry: &Entry) {
        if self.0.len() == Digests::ENTRIES_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Fingerprint::of(entry));
    }

    pub(super) fn truncate_after(&mut self, last: Option<LogId>) {
        self.0.retain(|fingerprint| Some(fingerprint.id) <= last);
    }
}
