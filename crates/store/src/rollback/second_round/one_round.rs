//! Answering a request as soon as every voter's disk has its entry.
//!
//! Whichever minority is then put back, a majority still has the entry, so Raft's own rule keeps it.
//! If a voter is late, or the voters are changing, the answer waits for a
//! [second round](super) instead.

use std::future::pending;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::consensus::LogId;
use crate::membership::Membership;
use crate::raft::peer::Peers;
use crate::shape::Tier;

/// How long an answer waits for the last voter before it begins a second round.
fn patience(tier: Tier) -> Duration {
    Duration::from_millis(if tier == Tier::Journals { leaseflow_net::lab::or(6, 1).into() } else { 10 })
}

impl Peers {
    /// For an entry that is about to be proposed. `None` until the last change is committed.
    ///
    /// A node that is put back campaigns among the voters of its own time. If those are these, or the
    /// ones just before, it cannot win without a voter that has the entry. If they are older, the change
    /// after them was committed before the last was logged, so the entry's write saves that on a quorum.
    pub(crate) fn settled_membership(&self) -> Option<Membership> {
        let metrics = self.metrics.get()?.borrow_watched();
        let membership = Membership::of(&metrics.committed_membership_config);
        (membership.since == *metrics.membership_config.log_id()).then_some(membership)
    }

    /// For an entry that was committed in its own term, and proposed under `membership`.
    /// Returns once it may be answered.
    pub(crate) async fn hold_answer(&self, entry: LogId, membership: Option<Membership>) {
        let round = &self.second_round;
        let _waiting = round.waiter();
        let once = async {
            match membership.filter(|membership| self.log.is_latest(membership)) {
                Some(membership) => self.await_every_voter(entry, membership).await,
                None => pending().await,
            }
        };
        let twice = async {
            if !round.is_expected() || leaseflow_net::lab::get(6) > 0 {
                sleep(patience(self.group.tier())).await;
            }
            round.hold(entry).await;
        };
        round.expect(tokio::select! {
            biased;
            () = once => false,
            () = twice => true,
        });
    }

    async fn await_every_voter(&self, entry: LogId, membership: Membership) {
        for node in membership.voters.into_iter().chain(membership.outgoing) {
            if node == self.me {
                // Two followers can commit an entry that their leader's disk lacks.
                self.log.accepted().reach(entry).await;
            } else {
                self.matched.of(node).reach(entry).await;
            }
        }
    }
}
