//! Checks on what a leader sends, which openraft takes for granted.
//!
//! Given a malformed message it would panic or write a broken log. Given a leader
//! whose log contradicts what was committed here, it would diverge in silence. That
//! happens when an operator gave up on this node, and the node came back, or when it went
//! on with old copies of nodes that the group has left.

use std::io;
use std::sync::Arc;

use itertools::Itertools;
use openraft::RaftMetrics;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendEntriesRequest;
use openraft::type_config::alias::WatchReceiverOf;
use parking_lot::Mutex;

use crate::consensus::{LogId, Types, Vote, version_of};
use crate::membership::Nodes;
use crate::net::directory::Directory;
use crate::raft::log::Log;
use crate::rollback::forks::Fork;
use crate::rollback::startup::Reports;
use crate::shape::{Group, NodeIndex};

/// Thousands of times what a group ever skips at once.
const TERMS_AHEAD_MAX: u64 = 1 << 32;
/// No log grows this long, and Raft can still add to it.
pub(super) const INDEX_MAX: u64 = u64::MAX / 2;

pub(crate) struct Validator {
    pub group: Group,
    /// The store's other nodes. Any may lead, since this replica's membership may be old.
    pub others: Nodes,
    pub metrics: WatchReceiverOf<Types, RaftMetrics<Types>>,
    pub directory: Directory,
    pub log: Log,
    pub fork: Arc<Fork>,
    /// A leader that is being replaced, and is sent no acknowledgements meanwhile.
    pub ignored: Arc<Mutex<Option<Vote>>>,
}

impl Validator {
    pub(super) fn check_append(&self, request: &AppendEntriesRequest<Types>) -> io::Result<()> {
        if *self.ignored.lock() == Some(request.vote) {
            return Err(io::Error::other("that leader is being replaced"));
        }
        check_index(request.leader_commit)?;
        self.directory.check_storable(version_of(&request.entries))?;
        let mut last = request.prev_log_id;
        self.check(request.vote, last)?;
        for entry in &request.entries {
            let before = last.replace(entry.log_id);
            if before >= last || before.map(|id| id.index) != entry.log_id.index.checked_sub(1) {
                return Err(io::Error::other("a leader's entries are out of order"));
            }
            self.check(request.vote, last)?;
        }
        Ok(())
    }

    /// This replica's vote, if it has deposed the leader with `vote`. That one's requests must not
    /// reach openraft, which refuses them, but then applies the last commit that it has heard of.
    /// If disks have gone back, this log may not have that entry.
    pub(super) fn vote_above(&self, vote: Vote) -> Option<Vote> {
        self.log.header().vote.filter(|own| own.leader_id > vote.leader_id)
    }

    /// Checks a claim, by the leader with `vote`, that its log has `position`.
    pub(super) fn check(&self, vote: Vote, position: Option<LogId>) -> io::Result<()> {
        self.fork.check()?;
        let could_lead = vote.committed && self.others.contains(&vote.leader_id.node_id);
        if !could_lead || position.is_some_and(|position| position.leader_id > vote.leader_id) {
            return Err(io::Error::other("a message does not fit its sender's vote"));
        }
        let (own_vote, applied) = {
            let metrics = self.metrics.borrow_watched();
            (metrics.vote, metrics.last_applied)
        };
        check_term(vote, own_vote)?;
        check_index(position)?;
        // Since a start, Raft may have applied less than is known to be committed. It would truncate
        // those entries at the first that differs, even if that fits one log with the last of them.
        let header = self.log.header();
        let committed = applied.max(header.committed);
        // A deposed leader may well have entries that lost. A current one cannot.
        if let Some((position, committed)) = position.zip(committed)
            && vote >= own_vote
            && Some(vote) >= header.vote
            && vote.leader_id >= committed.leader_id
            && (!fit_one_log(position, committed) || self.log.has_committed_instead(position))
        {
            return Err(self.fork.found_overruled(self.group, committed, vote.leader_id));
        }
        Ok(())
    }
}

/// Raft adopts any later term, saves it and passes it on. The last one there is would leave a whole
/// group unable to hold an election, or to start.
pub(super) fn check_term(heard: Vote, own: Vote) -> io::Result<()> {
    if heard.leader_id.term.saturating_sub(own.leader_id.term) > TERMS_AHEAD_MAX {
        return Err(io::Error::other("a peer's term is further ahead than any can be"));
    }
    Ok(())
}

/// The node whose term is too far ahead of every other that is reported. The asker's own would be a
/// poor measure, since its disk may be empty or very old.
pub(crate) fn lone_far_term(reports: &Reports) -> Option<NodeIndex> {
    let votes = reports.iter().filter_map(|(node, report)| Some((report.hard_state.vote?, *node)));
    let ((highest, node), (next, _)) =
        votes.k_largest_by_key(2, |(vote, _)| vote.leader_id.term).next_tuple()?;
    check_term(highest, next).is_err().then_some(node)
}

fn check_index(position: Option<LogId>) -> io::Result<()> {
    if position.is_some_and(|position| position.index > INDEX_MAX) {
        return Err(io::Error::other("a peer's log is longer than any can be"));
    }
    Ok(())
}

/// In one log, ids and indexes rise together.
pub(crate) fn fit_one_log(one: LogId, other: LogId) -> bool {
    one.cmp(&other) == one.index.cmp(&other.index)
}
