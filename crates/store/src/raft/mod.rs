//! One node's part in its Raft groups.
//!
//! A [`replica`] takes a group's requests and proposes them. Its [`log`] makes entries durable,
//! [`peer`] copies them to the other replicas, and the [state machine](crate::state_machine) applies them.
//! What Raft itself lacks is in [`rollback`](crate::rollback), [`health`](mod@crate::health) and [`control`](crate::control).

pub(crate) mod clock;
pub(crate) mod context;
pub(crate) mod epochs;
pub(crate) mod log;
pub(crate) mod peer;
pub(crate) mod replica;

use std::io;
use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendEntriesRequest;

use crate::consensus::{Leadership, Types, Vote};
use crate::rollback::startup::NOBODY;
use crate::shape::NodeIndex;
use crate::state_machine::StateMachine;

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;

/// The leader, if it has been heard by this replica, or by its quorum, within `silence_max`
/// on Raft's [`clock`].
pub(crate) fn leader_in_touch(raft: &Raft, silence_max: Duration) -> Option<NodeIndex> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let heard = metrics.last_quorum_acked.or(metrics.last_leader_contact);
    let in_touch = heard.is_some_and(|at| at.into_inner().elapsed() < silence_max);
    let alone = metrics.membership_config.voter_ids().count() == 1;
    metrics.current_leader.filter(|leader| *leader != NOBODY && (in_touch || alone))
}

/// Later than that of any leader of `term`.
pub(crate) fn vote_for_nobody(term: u64) -> Vote {
    Vote { leader_id: Leadership::unelected(term, NOBODY), committed: true }
}

/// Raft ignores it, unless it is later than its own.
pub(crate) async fn take_vote(vote: Vote, raft: &Raft) -> io::Result<()> {
    let raise =
        AppendEntriesRequest { vote, prev_log_id: None, entries: Vec::new(), leader_commit: None };
    raft.append_entries(raise).await.map(drop).map_err(io::Error::other)
}
