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
