//! An entry's id, with a digest of what is in it.
//!
//! A leader that is put back with its memory logs other entries under ids that it has used.

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::encode;
use crate::consensus::{Body, Entry, LogId};

/// Ordered by id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint {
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

    /// The first of `these` whose id `those` have for another entry.
    pub(crate) fn clash<'a, 'b>(
        these: &'a [Self],
        those: impl IntoIterator<Item = &'b Self> + Copy,
    ) -> Option<&'a Self> {
        these.iter().find(|one| those.into_iter().any(|other| other.id == one.id && other != *one))
    }
}

/// Many fingerprints in little room: each run of one leader's entries, by its first id.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Digests(Vec<(LogId, Vec<u32>)>);

impl Digests {
    /// The most entries that it is given. A leader logs about as many in a second.
    pub(crate) const ENTRIES_MAX: usize = 4096;

    pub(crate) fn of(entries: &[Fingerprint]) -> Self {
        let runs = entries
            .chunk_by(|one, next| next.id == LogId { index: one.id.index + 1, ..one.id })
            .map(|run| (run[0].id, run.iter().map(|entry| entry.digest as u32).collect()));
        Self(runs.collect())
    }

    pub(crate) fn is_within_bounds(&self) -> bool {
        self.0.iter().map(|(_, run)| run.len().max(1)).sum::<usize>() <= Self::ENTRIES_MAX
    }

    /// Whether it has another entry under the same id.
    pub(crate) fn contradict(&self, entry: &Fingerprint) -> bool {
        self.digest_of(entry.id).is_some_and(|digest| digest != entry.digest as u32)
    }

    pub(crate) fn contain(&self, entry: &Fingerprint) -> bool {
        self.digest_of(entry.id) == Some(entry.digest as u32)
    }

    /// Whether it is of one leader's entries from just after `last`, with none left out for want of room.
    pub(crate) fn follow(&self, last: LogId) -> bool {
        let next = LogId { index: last.index + 1, ..last };
        matches!(&self.0[..], [(first, run)] if *first == next && run.len() < Self::ENTRIES_MAX)
    }

    fn digest_of(&self, id: LogId) -> Option<u32> {
        let mut runs = self.0.iter().filter(|(first, _)| first.leader_id == id.leader_id);
        runs.find_map(|(first, run)| run.get(id.index.checked_sub(first.index)? as usize).copied())
    }
}
