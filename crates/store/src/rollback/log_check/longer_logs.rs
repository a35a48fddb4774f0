//! Copying the log of a peer that is [deferred to](crate::rollback::log_check), and is not elected.
//!
//! It may be waiting to start, or reach too few of the others. Once this replica has its entries,
//! Raft's own rule protects them, and nobody need wait for that peer.
//!
//! They are appended as if by a leader of the next term, which commits nothing. That is as safe as to
//! follow the leader who wrote them: a log that is more up to date has all of ours that can be committed.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendEntriesRequest, AppendError};
use tokio::time::sleep;

use crate::membership::Membership;
use crate::net::Connection;
use crate::raft::peer::validator::fit_one_log;
use crate::raft::replica::Replica;
use crate::raft::replica::proposer::QUORUM_SILENCE_MAX;
use crate::raft::{Raft, leader_in_touch, take_vote, vote_for_nobody};
use crate::rollback::excerpt::{Delivery, Excerpt};
use crate::rollback::log_check::Extent;
use crate::rollback::startup::{ABANDONMENT_TERMS, Startup};
use crate::shape::NodeIndex;
use crate::state_machine::{Holdings, Verdict};
use crate::storage::Header;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// For the peer to be elected, which a copy would cut short.
const ELECTION_WAIT: Duration = Duration::from_secs(1);

impl Replica {
    pub(crate) async fn copy_longer_logs(&self, raft: &Raft) -> io::Result<Infallible> {
        let log_check = &self.peers.log_check;
        loop {
            sleep(CHECK_INTERVAL).await;
            // A leader dates each answer from its question, so it is a round trip old when it comes.
            let age_max = self.leading().map_or(Duration::ZERO, |_| QUORUM_SILENCE_MAX);
            if leader_in_touch(raft, age_max + CHECK_INTERVAL).is_some() {
                log_check.record_leader();
            } else if self.startup() == Startup::Voting
                && let Some(node) = log_check.awaited_for(ELECTION_WAIT, self.log.header().last)
                && let Err(error) = self.copy_log_of(node, raft).await
            {
                tracing::debug!(group = %self.group, node, %error, "a longer log was not copied");
                sleep(ELECTION_WAIT).await;
            }
        }
    }

    /// Ends the wait for committed entries that an operator has given up on. Workers may have seen them.
    pub(crate) async fn give_up_longer_logs(&self, raft: &Raft) -> io::Result<Infallible> {
        let (context, log_check) = (&self.context, &self.peers.log_check);
        loop {
            sleep(CHECK_INTERVAL).await;
            let nodes = log_check.to_abandon(self.log.header().last);
            if !nodes.is_empty() {
                tracing::warn!(
                    group = %self.group,
                    ?nodes,
                    "an operator gave up on acknowledged writes, so workers will start afresh"
                );
                let skipped_to = || {
                    let term = self.log.header().hard_state().leadership().map_or(0, |it| it.term);
                    term.saturating_add(ABANDONMENT_TERMS)
                };
                context.rule_out(&(&nodes | &context.departed())).await?;
                self.record_given_up(&nodes, skipped_to()).await?;
                context.begin_incarnation().await?;
                context.exchange_placements(&context.other_nodes()).await?;
                // Or those entries could win later, over all that is written from now on.
                take_vote(vote_for_nobody(skipped_to()), raft).await?;
                log_check.abandon(&nodes);
            }
        }
    }

    pub(crate) async fn serve_extent(&self, mut caller: Connection) -> io::Result<()> {
        let membership = match self.raft.get() {
            Some(raft) => Some(Membership::of(&raft.metrics().borrow_watched().membership_config)),
            None => self.first_membership.get().cloned(),
        };
        let (me, Header { purged, last, committed, .. }) =
            (self.context.identity.index, self.log.header());
        // A log with no trace of a committed move may be a second group's.
        let moved = self.context.directory.membership(self.group);
        if !membership.is_some_and(|own| own.gives_a_vote(me) && own.since >= moved.since) {
            return Err(io::Error::other("this replica's log is not one to defer to"));
        }
        let committed = committed.filter(|id| Some(*id) <= last).max(purged);
        caller.send(&Extent { purged, committed, last }).await
    }

    /// Gives up once there is a leader, since a slow copy may take far longer than it is waited for.
    async fn fetch(
        &self,
        (node, start): (NodeIndex, u64),
        delivery: &mut Delivery,
        raft: &Raft,
    ) -> io::Result<Option<Excerpt>> {
        let fetching = async {
            match self.peers.excerpt(node, start, *delivery).await {
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                    *delivery = Delivery::InPieces;
                    self.peers.excerpt(node, start, *delivery).await
                }
                fetched => fetched,
            }
        };
        let led = async {
            while leader_in_touch(raft, CHECK_INTERVAL).is_none() {
                sleep(CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = led => Err(io::Error::other("this replica has a leader now")),
            fetched = fetching => fetched,
        }
    }

    async fn copy_log_of(&self, node: NodeIndex, raft: &Raft) -> io::Result<()> {
        let own = Holdings { last: self.log.last_fingerprints(), ..Holdings::default() };
        if let Verdict::Lacks(id) = self.peers.verdict_of(node, &own).await? {
            return Err(io::Error::other(format!("it has another entry at {id}")));
        }
        let (mut raised, mut delivery) = (None, Delivery::Whole);
        loop {
            let own = self.log.header();
            let excerpt = self.fetch((node, own.last.next_index()), &mut delivery, raft).await?;
            let Excerpt { previous, entries, last } = excerpt.ok_or(io::ErrorKind::NotFound)?;
            let Some(last) = last.filter(|last| Some(*last) > own.last) else { return Ok(()) };
            // Raft would take any entry at an index that it has committed for its own.
            let committed = raft.metrics().borrow_watched().local_committed.max(own.committed);
            if previous.next_index() < committed.next_index()
                || previous.zip(committed).is_some_and(|(one, other)| !fit_one_log(one, other))
            {
                return Err(io::Error::other("it lacks entries that were committed here"));
            }
            let (vote, prev_log_id, entries) = match raised {
                Some(vote) => (vote, previous, entries),
                // From then on, no leader can change this log between a comparison and an append.
                None => {
                    let term = own.hard_state().leadership().max(Some(last.leader_id));
                    let term = term.map_or(0, |it| it.term).saturating_add(1);
                    (*raised.insert(vote_for_nobody(term)), None, Vec::new())
                }
            };
            self.peers.check_term(vote)?;
            if last.leader_id > vote.leader_id {
                return Err(io::Error::other("it has a leader now"));
            }
            let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit: None };
            match raft.append_entries(request).await.map_err(io::Error::other)? {
                Err(AppendError::HigherVote(_)) => return Ok(()),
                // Raft has dropped what conflicts, so the next excerpt starts earlier.
                Ok(_) | Err(AppendError::Conflict { .. }) => self.log.hard_state().await?,
            };
            if self.log.header().last != own.last {
                self.peers.log_check.record_progress();
            }
        }
    }
}
