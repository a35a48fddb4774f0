//! Answering a request only once a quorum's disks show that its entry is committed, where
//! [one round](one_round) will not do.
//!
//! Raft needs only the entry there. But the leader may be put back with its memory, and its follower
//! lose power. The entry would then look like a deposed leader's, and be dropped in silence.
//!
//! It is only for an entry that was committed in its own term, which every later leader has. So it needs no
//! vote, and goes on after a change of leader. Of any other entry, a voter must hear from Raft, which first
//! has it refuse the leaders between. It would take their logs for a [fork](crate::raft::peer::validator).
//!
//! A connection carries the latest such entry one way, and the latest that is saved the other. Where a
//! leader and one voter are a quorum, the voter need not wait a round trip to hear of the commit. It is told
//! what the leader's disk has accepted, and knows that whatever its own has accepted too is committed.

mod exchange;
mod one_round;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::consensus::LogId;
use crate::raft::log::rising::Rising;
use crate::shape::NodeIndex;

#[derive(Default)]
pub(crate) struct SecondRound {
    /// The last committed entry that an answer has waited for.
    wanted: Rising,
    /// The last that a quorum has saved as such.
    saved: Rising,
    /// Each answer that waits holds a clone.
    waiting: Arc<()>,
    /// Whether the last answer needed this round.
    is_expected: AtomicBool,
}

impl SecondRound {
    /// For an entry that was committed in its own term. Returns once a quorum has saved that.
    async fn hold(&self, entry: LogId) {
        let mut saved = None;
        self.wanted.raise(entry);
        while self.saved.next(&mut saved).await < entry {}
    }

    /// Has the voters save a later entry of that kind too.
    pub(crate) fn extend_to(&self, entry: LogId) {
        self.wanted.raise(entry);
    }

    /// The voters are kept in touch with until this is dropped.
    fn waiter(&self) -> Arc<()> {
        self.waiting.clone()
    }

    fn expect(&self, is_expected: bool) {
        self.is_expected.store(is_expected, Ordering::Relaxed);
    }

    fn is_expected(&self) -> bool {
        self.is_expected.load(Ordering::Relaxed)
    }

    fn is_awaited(&self) -> bool {
        Arc::strong_count(&self.waiting) > 1
    }
}

/// The most that each follower has said that its disk has of this replica's log.
#[derive(Default)]
pub(crate) struct Matched(Mutex<BTreeMap<NodeIndex, Arc<Rising>>>);

impl Matched {
    pub(crate) fn of(&self, follower: NodeIndex) -> Arc<Rising> {
        self.0.lock().entry(follower).or_default().clone()
    }
}
