//! Holding a group to the entries that its workers have had answers from.
//!
//! A node that is put back with its marker cannot tell, and nor can a peer that had missed the same
//! writes. But a running worker can. A leader names its last committed entry ahead of its answers, and
//! a worker shows the latest to each node that it connects to.
//!
//! - Nobody is elected without that entry while a voter that may have it is silent: see
//!   [`log_check`](crate::rollback::log_check).
//! - A deposed leader needs no election. So a replica that is out of touch gives up every leader from
//!   before that entry's, as Raft does when a peer shows it a later term. So does one that a leader
//!   connects to. If it has just started, and a voter is silent, workers are first given time to connect.
//! - A leader that lacks it never serves that worker. If the entry is of its own term, it has been put
//!   back with its memory, and stops.
//! - If it can commit without the entry, that is lost, and workers start afresh.
//!
//! What a witness shows is kept only in memory, and only until there is a leader. So one that is wrong
//! can delay an election that lacks a voter, until that is back or given up on. It can also end its own
//! incarnation, or raise the term of a replica that is out of touch. Workers are trusted not to lie.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::fingerprint::Fingerprint;
use crate::raft::peer::validator::fit_one_log;
use crate::raft::replica::Replica;
use crate::raft::replica::proposer::QUORUM_SILENCE_MAX;
use crate::raft::{Raft, leader_in_touch, take_vote, vote_for_nobody};
use crate::rollback::startup::Startup;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a follower keeps what it was shown, in case its leader is about to stop for lack of it.
const FOLLOWER_MEMORY: Duration = Duration::from_secs(1);

impl Replica {
    pub(crate) fn hear_witness(&self, entry: Fingerprint) {
        self.peers.witnessed.record(entry, self.context.directory.placement().incarnation);
        // Only a leader that has run since its election is sure to have all of its own entries.
        if self.leading() == Some(entry.id.leader_id)
            && self.log.header().last.is_some_and(|last| {
                last.leader_id == entry.id.leader_id && last.index < entry.id.index
            })
        {
            self.peers.found_forgetful("a worker");
        }
    }

    pub(crate) async fn judge_witnesses(&self, raft: &Raft) -> io::Result<Infallible> {
        let (context, witnessed) = (&self.context, &self.peers.witnessed);
        loop {
            sleep(CHECK_INTERVAL).await;
            if self.leading().is_none() && leader_in_touch(raft, CHECK_INTERVAL).is_some() {
                witnessed.forget_older_than(FOLLOWER_MEMORY);
            }
            if leader_in_touch(raft, QUORUM_SILENCE_MAX).is_none() {
                self.renounce_deposed_leaders(raft).await?;
            }
            while self.leading().is_some()
                && leader_in_touch(raft, QUORUM_SILENCE_MAX).is_some()
                && let Some((entry, incarnation)) = witnessed.take_latest()
            {
                let is_news = || context.directory.placement().incarnation == incarnation;
                let is_lacked = async || self.has_entry(entry).await.is_ok_and(|has_it| !has_it);
                if !is_news() || !is_lacked().await {
                    continue;
                }
                // A leader that has been deposed lacks it too, but can commit nothing.
                if !self.log_own(raft, None, None).await {
                    witnessed.record(entry, incarnation);
                    break;
                }
                if is_lacked().await && is_news() {
                    tracing::error!(
                        group = %self.group,
                        entry = %entry.id,
                        "this group went on without writes that a worker saw acknowledged, so \
                         workers will start afresh"
                    );
                    context.begin_incarnation().await?;
                    context.exchange_placements(&context.other_nodes()).await?;
                }
            }
        }
    }

    /// Call it as a leader connects. It fails while this replica may have forgotten deposing that one.
    pub(crate) async fn prepare_to_follow(&self, raft: &Raft) -> io::Result<()> {
        if self.standing.follows_from.get().is_some_and(|from| Instant::now() < *from) {
            return Err(io::Error::other("workers have not had time to show what they have seen"));
        }
        self.renounce_deposed_leaders(raft).await
    }

    /// It stops short of the witnessed term if it can, so as not to depose that term's leader too.
    async fn renounce_deposed_leaders(&self, raft: &Raft) -> io::Result<()> {
        let own = self.log.header().hard_state().leadership();
        let witnessed = self.peers.witnessed.latest().map(|entry| entry.leader_id);
        let Some((own, later)) = own.zip(witnessed).filter(|(own, later)| own < later) else {
            return Ok(());
        };
        let vote = vote_for_nobody(own.term.max(later.term.saturating_sub(1)));
        if self.startup() == Startup::Voting
            && vote.leader_id > own
            && self.peers.check_term(vote).is_ok()
        {
            take_vote(vote, raft).await?;
        }
        Ok(())
    }

    /// Of an entry that it has dropped, only the id can be checked.
    pub(crate) async fn has_entry(&self, entry: Fingerprint) -> io::Result<bool> {
        let id = entry.id;
        if self.log.fingerprints(id.index, id.index).await?.contains(&entry) {
            return Ok(true);
        }
        let purged = self.log.header().purged.filter(|purged| purged.index >= id.index);
        Ok(purged.is_some_and(|purged| {
            self.machine.history().ids().chain([purged]).all(|own| fit_one_log(own, id))
        }))
    }
}
