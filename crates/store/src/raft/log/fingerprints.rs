//! Digests of a log's last entries, by which a [fork](crate::raft::peer::fork) is found.

use std::collections::VecDeque;
use std::io;

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Log, PAGE_BYTES};
use crate::codec::encode;
use crate::consensus::{Body, Entry, LogId};

/// More than a leader logs without a quorum.
const KEPT_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    pub id: LogId,
    digest: u64,
}

impl Fingerprint {
    pub(crate) fn of(entry: &Entry) -> Self {
        let digest = match &entry.payload {
            EntryPayload::Blank => 0,
            EntryPayload::Membership(membership) => xxh3_64_with_seed(&encode(membership), 0),
            EntryPayload::Normal(packed) => match &packed.body {
                Body::Compressed { bytes, .. } => xxh3_64_with_seed(bytes, 0),
                Body::Plain(proposal) => (proposal.commands.iter())
                    .fold(proposal.wall_ms, |digest, command| xxh3_64_with_seed(command, digest)),
            },
        };
        Self { id: entry.log_id, digest }
    }
}

/// Oldest first. They are kept in memory, so that no election waits for a long entry to be read.
#[derive(Default)]
pub(super) struct Latest(VecDeque<Fingerprint>);

impl Latest {
    pub(super) fn push(&mut self, entry: &Entry) {
        if self.0.len() == KEPT_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Fingerprint::of(entry));
    }

    pub(super) fn truncate_after(&mut self, last: Option<LogId>) {
        self.0.retain(|fingerprint| Some(fingerprint.id) <= last);
    }
}

impl Log {
    /// For a log that has just been opened.
    pub(crate) fn read_fingerprints(&self) -> io::Result<()> {
        let (header, mut latest) = (self.header(), Latest::default());
        let end = header.last.next_index();
        let mut next = header.purged.next_index().max(end.saturating_sub(KEPT_MAX as u64));
        while next < end
            && let page @ [.., last] = &self.disk.entries(self.group, next..end, PAGE_BYTES)?[..]
        {
            page.iter().for_each(|entry| latest.push(entry));
            next = last.log_id.index + 1;
        }
        self.state.lock().fingerprints = latest;
        Ok(())
    }

    pub(crate) fn last_fingerprints(&self) -> Vec<Fingerprint> {
        self.state.lock().fingerprints.0.iter().copied().collect()
    }

    /// Of some of the entries from `first` to `last`, if it has any.
    pub(crate) async fn fingerprints(&self, first: u64, last: u64) -> io::Result<Vec<Fingerprint>> {
        let latest = self.last_fingerprints();
        if latest.first().is_some_and(|oldest| oldest.id.index <= last) {
            return Ok(latest);
        }
        Ok(self.page(first..last.saturating_add(1)).await?.iter().map(Fingerprint::of).collect())
    }
}
