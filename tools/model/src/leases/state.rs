//! The variables of the model: all that one state of the world holds.

use super::ledger::Ledger;
use super::network::{AfterImages, Message, Sequence};
use super::{Budget, Rule};
use crate::record::{Key, PerKey, PerTenure, Record, Stamp, Tenures};
use crate::set::Set;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct World {
    pub leases: PerTenure<PerKey<Lease>>,
    pub pipelines: PerTenure<Pipeline>,
    pub journals: PerTenure<Journal>,
    pub shards: PerKey<Shard>,
    pub network: Set<Message>,
    pub ledger: Ledger,
    /// What the scenario still allows.
    pub left: Budget,
    pub without: Option<Rule>,
    /// Kept only while a counterexample is retold.
    pub story: Option<Vec<String>>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Journal {
    /// The entries not yet trimmed.
    pub tail: Vec<(Sequence, AfterImages)>,
    pub end: Sequence,
    pub sealed: bool,
}

/// A record shard, with its one key.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Shard {
    pub record: Option<Record>,
    pub highest_removed_token: u8,
    pub retired: Tenures,
    /// Tenures whose tails have been written back here. Only recovery knows this.
    pub recovered: Tenures,
}

/// All that one worker knows about one key.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Lease {
    pub record: Record,
    pub role: Role,
    /// The number of the latest attempt. Numbers are never reused.
    pub attempts: u8,
    pub attempting: bool,
    /// The highest stamp revoked during the attempt in progress.
    pub revoked: Option<Stamp>,
    /// Set while the holder waits for its sharers to let go.
    pub revoking: Option<Revoking>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    #[default]
    Bystander,
    Sharer,
    Holder,
}

impl Lease {
    pub(crate) fn is_untried(&self) -> bool {
        self.attempts == 0
    }

    pub(crate) fn keep_if_newer(&mut self, record: Record) {
        if record.stamp > self.record.stamp {
            self.record = record;
        }
    }

    pub(super) fn end_attempt(&mut self) {
        self.attempting = false;
        self.revoked = None;
    }
}

/// A revocation in progress, as the holder sees it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Revoking {
    pub stamp: Stamp,
    pub awaited: Tenures,
}

/// A worker's side of its journal.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Pipeline {
    pub appended: Sequence,
    pub durable: Sequence,
    /// Messages that wait for an entry to be durable.
    pub held_back: Vec<(Sequence, Message)>,
    /// After-images that no acknowledged write-back covers yet.
    pub unwritten: Vec<Unwritten>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Unwritten {
    pub sequence: Sequence,
    pub key: Key,
    pub stamp: Stamp,
}

impl Pipeline {
    pub(crate) fn has_sent(&self, sequence: Sequence) -> bool {
        sequence <= self.appended
    }

    pub(crate) fn has_written_back(&self, key: Key) -> bool {
        self.newest_unwritten(key).is_none()
    }

    pub(super) fn newest_unwritten(&self, key: Key) -> Option<Sequence> {
        self.unwritten.iter().rfind(|image| image.key == key).map(|image| image.sequence)
    }

    /// An after-image is a key's whole state, so it covers all those before it.
    pub(crate) fn on_written_back(&mut self, key: Key, stamp: Stamp) {
        self.unwritten.retain(|image| image.key != key || image.stamp > stamp);
    }
}
