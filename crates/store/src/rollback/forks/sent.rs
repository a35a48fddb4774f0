//! What a leader has sent to each follower, by which a [fork](super) is found in a part of its log
//! that it has dropped.
//!
//! This is put back with the rest of its memory. So a follower that has more, or something else, got it
//! from a leader that this one has forgotten having been.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::consensus::{Entry, LogId};
use crate::fingerprint::Fingerprint;
use crate::shape::NodeIndex;

#[derive(Default)]
pub(crate) struct Sent(Mutex<BTreeMap<NodeIndex, Record>>);

#[derive(Default)]
struct Record {
    last: Option<LogId>,
    /// No more than a connection leaves unanswered, since the next begins with the same.
    unanswered: BTreeMap<LogId, Fingerprint>,
}

impl Sent {
    /// Call it before they are sent.
    pub(crate) fn record(&self, follower: NodeIndex, entries: &[Entry]) {
        let Some(last) = entries.last() else { return };
        let mut records = self.0.lock();
        let record = records.entry(follower).or_default();
        record.last = record.last.max(Some(last.log_id));
        record.unanswered.extend(entries.iter().map(|it| (it.log_id, Fingerprint::of(it))));
    }

    pub(crate) fn record_answer(&self, follower: NodeIndex, matched: Option<LogId>) {
        let mut records = self.0.lock();
        let Some(Record { unanswered, .. }) = records.get_mut(&follower) else { return };
        while let Some(first) = unanswered.first_entry().filter(|it| Some(*it.key()) <= matched) {
            first.remove();
        }
    }

    /// Whether this replica is sure never to have sent `follower` that entry, which is of its own term.
    pub(super) fn excludes(&self, follower: NodeIndex, entry: &Fingerprint) -> bool {
        self.0.lock().get(&follower).is_none_or(|record| {
            Some(entry.id) > record.last
                || record.unanswered.get(&entry.id).is_some_and(|sent| sent != entry)
        })
    }
}
