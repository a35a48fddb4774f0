//! Finding that two replicas have different entries where Raft would take them for the same.
//!
//! A leader that is put back with its memory goes on in its term, and logs other entries under ids that
//! it has used. So a follower begins each connection with the fingerprints of its last entries.
//!
//! - If they show that the leader has forgotten entries of its own, and it has committed no others in
//!   their place, the leader's replica stops. Nothing is lost.
//! - Otherwise the follower's does. It is a former leader that was put back, or was heard too late.
//!
//! Entries that the leader has dropped are compared with [what it has sent](super::sent). That tells
//! nothing after an election, so the follower also [compares the snapshot](super::absence).
//!
//! Either way workers start afresh: see `replica::forks`.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use openraft::async_runtime::WatchReceiver;
use tokio::sync::SetOnce;

use super::Peers;
use super::excerpt::{Delivery, Excerpt};
use crate::consensus::LogId;
use crate::fingerprint::Fingerprint;
use crate::net::{Purpose, Service};
use crate::shape::NodeIndex;
use crate::startup::Report;
use crate::storage::Stop;

/// What a forked replica may have that no other does.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stake {
    /// Acknowledged writes.
    Writes,
    /// Writes that an operator has given up on. The store drew an incarnation for them then.
    AbandonedWrites,
    Nothing,
}

/// Whether one replica's log has been found not to be its group's. It then takes no further part.
pub(crate) struct Fork {
    finding: SetOnce<(String, Stake)>,
    /// What an earlier run found. Raft does not start until that is lifted.
    saved: Option<Stop>,
    is_lifted: AtomicBool,
    /// Whether workers have been made to start afresh.
    is_told: AtomicBool,
    is_given_up: AtomicBool,
}

impl Fork {
    pub(crate) fn new(saved: Option<Stop>) -> Self {
        let (finding, is_lifted, is_told, is_given_up) = Default::default();
        Self { finding, saved, is_lifted, is_told, is_given_up }
    }

    /// The stop from an earlier run, for as long as it holds.
    pub(crate) fn saved(&self) -> Option<&Stop> {
        self.saved.as_ref().filter(|_| !self.is_lifted.load(Ordering::Relaxed))
    }

    /// Nothing that was said or done about that stop counts for the next.
    pub(crate) fn lift(&self) {
        self.is_told.store(false, Ordering::Relaxed);
        self.is_lifted.store(true, Ordering::Relaxed);
        self.is_given_up.store(false, Ordering::Relaxed);
    }

    pub(crate) fn found(&self, reason: String, stake: Stake) -> io::Error {
        self.finding.set((reason.clone(), stake)).ok();
        io::Error::other(reason)
    }

    pub(crate) async fn wait(&self) -> Stake {
        self.finding.wait().await.1
    }

    pub(crate) fn reason(&self) -> Option<&str> {
        let found = self.finding.get().map(|(reason, _)| reason.as_str());
        found.or_else(|| Some(&self.saved()?.reason))
    }

    /// For while Raft runs.
    pub(crate) fn check(&self) -> io::Result<()> {
        self.finding.get().map_or(Ok(()), |(reason, _)| Err(io::Error::other(reason.as_str())))
    }

    pub(crate) fn record_told(&self) {
        self.is_told.store(true, Ordering::Relaxed);
    }

    /// An operator's word counts only for a fork that was there to be seen.
    pub(crate) fn give_up(&self) {
        self.is_given_up.store(self.reason().is_some(), Ordering::Relaxed);
    }

    /// Whether one has been found, workers have been told, and nobody wants this replica's log.
    pub(crate) fn is_settled(&self) -> bool {
        let is_unwanted = self.finding.get().is_some_and(|(_, stake)| *stake != Stake::Writes);
        self.is_told.load(Ordering::Relaxed)
            && (is_unwanted || self.is_given_up.load(Ordering::Relaxed))
    }
}

impl Peers {
    /// For a leader, before it sends `follower` anything on a connection that began with `theirs`.
    pub(super) async fn compare_logs(
        &self,
        follower: NodeIndex,
        theirs: &[Fingerprint],
    ) -> io::Result<()> {
        let (Some(first), Some(last)) = (theirs.first(), theirs.last()) else { return Ok(()) };
        let metrics = self.metrics.get().ok_or(io::ErrorKind::NotConnected)?;
        let matched = || *metrics.borrow_watched().replication.as_ref()?.get(&follower)?;
        if Some(last.id) <= matched() {
            return Ok(());
        }
        let own = self.log.fingerprints(first.id.index, last.id.index).await?;
        let clash = theirs.iter().find(|it| own.iter().any(|own| own.id == it.id && own != *it));
        // A log loses entries only after it has taken a later vote.
        let header = self.log.header();
        let is_own = |id: LogId| {
            id.leader_id.node_id == self.me
                && header.hard_state().leadership() == Some(id.leader_id)
        };
        let forgotten = Some(last).filter(|last| is_own(last.id) && Some(last.id) > header.last);
        let is_dropped = Some(last.id) <= header.purged;
        let wrong = match clash.or(forgotten) {
            Some(wrong) => wrong,
            None if is_dropped && is_own(last.id) && self.never_sent(follower, last).await? => last,
            None => return Ok(()),
        };

        if is_own(wrong.id) && !is_dropped && !self.has_committed_against(follower).await? {
            return Err(self.found_forgetful(&format!("store node {follower}")));
        }
        let purpose = Purpose::Replica(self.group, Service::Contradict);
        self.directory.converse::<()>(follower, purpose, wrong).await?;
        Err(io::Error::other("that replica has other entries than this one"))
    }

    /// For a leader that lacks entries of its own, as `witness` has shown.
    pub(crate) fn found_forgetful(&self, witness: &str) -> io::Error {
        let reason = format!(
            "this node has forgotten entries of {} that {witness} had from it, as if it had been put \
             back from a snapshot of its running machine",
            self.group
        );
        self.fork.found(reason, Stake::Nothing)
    }

    /// Whether `follower` can only have got this leader's `entry` from it, and yet did not.
    async fn never_sent(&self, follower: NodeIndex, entry: &Fingerprint) -> io::Result<bool> {
        if !self.sent.excludes(follower, entry) {
            return Ok(false);
        }
        // It takes a later vote before it gets entries from any other replica.
        let purpose = Purpose::Replica(self.group, Service::Report);
        let report: Report = self.directory.ask(follower, purpose).await?;
        Ok(report.hard_state.leadership() == Some(entry.id.leader_id))
    }

    /// Whether `follower` is seen to have another entry in place of the last that was committed here.
    async fn has_committed_against(&self, follower: NodeIndex) -> io::Result<bool> {
        let committed = self.metrics.get().and_then(|it| it.borrow_watched().local_committed);
        let Some(committed @ LogId { index, .. }) = committed else { return Ok(false) };
        let own = self.log.fingerprints(index, index).await?;
        let own = own.into_iter().find(|own| own.id == committed);
        let excerpt = self.excerpt(follower, index, Delivery::Whole).await?;
        Ok(excerpt.is_some_and(|Excerpt { entries, .. }| {
            entries.first().is_none_or(|entry| own.is_some_and(|own| own != Fingerprint::of(entry)))
        }))
    }
}
