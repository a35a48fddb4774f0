//! Electing nobody over a peer that answers, and has a longer log.
//!
//! Raft lets any majority elect, since some voter in it has each acknowledged entry. A node that was
//! put back with its marker or its memory breaks that, and cannot tell. But the replica that votes
//! with it has missed those entries, and so has just started, or has been without a leader for a while.
//!
//! So such a replica first asks its peers how far they have got. It neither grants a pre-vote nor counts
//! one for a shorter log than it is shown. An ordinary failover is over before any of this applies.
//! If the peer is not elected soon, its entries are copied: see [`longer_logs`].
//!
//! Entries that it knows to be committed are awaited even if it falls silent, until an operator gives up on it.
//! So is an entry that a worker has [witnessed](super::witnessed), from each voter that may have it.

mod longer_logs;
mod survey;

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::consensus::LogId;
use crate::membership::Nodes;
use crate::shape::NodeIndex;

/// Twice what a failover takes.
const LEADERLESS_MAX: Duration = Duration::from_secs(1);
/// How long a peer's log is heeded after it was last shown, unless it is known to be committed.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// For entries that are slow to copy, and not known to be committed. Most likely they never were.
const WAIT_MAX: Duration = Duration::from_secs(15);
/// For workers to connect to a node that has just started, if some voter is silent.
pub(super) const WITNESS_WAIT: Duration = Duration::from_secs(1);

/// What one replica has been shown since it last had a leader.
#[derive(Default)]
pub(crate) struct LogCheck {
    state: Mutex<State>,
    /// When the last survey ended. Held during one.
    surveyed_at: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct State {
    led_at: Option<Instant>,
    /// What each peer last showed, and when.
    shown: BTreeMap<NodeIndex, (Extent, Instant)>,
    /// The other voters, as of the last survey.
    voters: Nodes,
    /// When its node began to take calls, unless it has had a leader since.
    started_at: Option<Instant>,
    /// The latest entry that a worker has shown.
    witnessed: Option<LogId>,
    /// When it first turned a candidate down, or last copied an entry.
    waiting_since: Option<Instant>,
    /// Whom an operator has given up on.
    given_up: Nodes,
    /// Those of them for whose committed entries workers have been made to start afresh.
    abandoned: Nodes,
}

/// How far a replica's log goes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub purged: Option<LogId>,
    /// No log that ends before this may ever win. Nor could it, unless a voter has forgotten entries.
    pub committed: Option<LogId>,
    pub last: Option<LogId>,
}

impl State {
    fn is_led(&self) -> bool {
        self.led_at.is_some_and(|at| at.elapsed() < LEADERLESS_MAX)
    }

    fn logs(&self) -> impl Iterator<Item = (NodeIndex, &Extent)> {
        let recent = self.shown.iter().filter(|(_, (_, at))| at.elapsed() < SILENCE_MAX);
        recent.map(|(node, (log, _))| (*node, log))
    }

    /// The peers that have shown a committed entry beyond `position`, however long ago, or may have
    /// one that a worker has.
    fn keepers(&self, position: Option<LogId>) -> Nodes {
        let ahead = self.shown.iter().filter(|(_, (log, _))| log.committed > position);
        let may_have_it = |node: &&NodeIndex| {
            self.witnessed > position
                && self.shown.get(node).is_none_or(|(log, _)| log.last >= self.witnessed)
        };
        let keepers = ahead.map(|(node, _)| node).chain(self.voters.iter().filter(may_have_it));
        &keepers.copied().collect() - &self.abandoned
    }

    fn awaits_witnesses(&self) -> bool {
        self.started_at.is_some_and(|at| at.elapsed() < WITNESS_WAIT)
            && self.voters.iter().any(|node| !self.shown.contains_key(node))
    }
}

impl LogCheck {
    pub(crate) fn record_start(&self, at: Instant) {
        let mut state = self.state.lock();
        state.started_at = state.started_at.max(Some(at));
    }

    pub(crate) fn record_leader(&self) {
        *self.state.lock() = State { led_at: Some(Instant::now()), ..State::default() };
    }

    pub(crate) fn record_progress(&self) {
        let mut state = self.state.lock();
        state.waiting_since = state.waiting_since.map(|_| Instant::now());
    }

    /// The peers whose committed entries a log that ends at `own` has long been waiting for.
    pub(crate) fn overdue(&self, own: Option<LogId>) -> Nodes {
        let state = self.state.lock();
        let is_long = state.waiting_since.is_some_and(|since| since.elapsed() >= WAIT_MAX);
        if is_long { state.keepers(own) } else { Nodes::new() }
    }

    /// Until there is a leader.
    pub(crate) fn give_up_on(&self, node: NodeIndex) {
        self.state.lock().given_up.insert(node);
    }

    /// Those that were given up on, have committed entries beyond `own`, and are still waited for.
    pub(crate) fn to_abandon(&self, own: Option<LogId>) -> Nodes {
        let state = self.state.lock();
        &state.keepers(own) & &state.given_up
    }

    pub(crate) fn abandon(&self, nodes: &Nodes) {
        let mut state = self.state.lock();
        let still_given_up = nodes & &state.given_up;
        state.abandoned.extend(still_given_up);
    }

    /// The peer with the longest log, if that is longer than `own`, and has been waited for this long.
    pub(crate) fn awaited_for(&self, wait: Duration, own: Option<LogId>) -> Option<NodeIndex> {
        let state = self.state.lock();
        state.waiting_since.filter(|since| since.elapsed() >= wait)?;
        let longer = state.logs().filter(|(_, log)| log.purged <= own && own < log.last);
        longer.max_by_key(|(_, log)| log.last).map(|(node, _)| node)
    }
}
