//! Finding that two replicas have different entries where Raft would take them for the same.
//!
//! A leader that is put back with its memory goes on in its term, and logs other entries under ids that
//! it has used. So a follower begins each connection with the fingerprints of its last entries.
//!
//! - If they show that the leader has forgotten entries of its own, and it has committed no others in
//!   their place, the leader's replica stops. Nothing is lost.
//! - Otherwise the follower's does. It is a former leader that was put back, or was heard too late.
//!
//! Entries that the leader has dropped are compared with [what it has sent](sent). That tells
//! nothing after an election, so the follower also [compares the snapshot](absence).
//! A replica that has [moved away](departure) asks to be compared.
//!
//! Either way workers start afresh: see [`stopping`].

mod absence;
mod compare;
mod departure;
mod holdings;
pub(crate) mod quarantine;
mod roll_call;
pub(crate) mod sent;
mod stopping;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::SetOnce;

use crate::consensus::{Leadership, LogId};
use crate::rollback::startup::has_skipped;
use crate::shape::Group;
use crate::storage::Stop;

/// What a forked replica may have that no other does.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stake {
    /// Acknowledged writes.
    Writes,
    /// The same, up to this term. The group has since gone on without some node, which may be this one.
    WritesBeforeSkip(u64),
    Nothing,
}

/// Whether one replica's log has been found not to be its group's. It then takes no further part.
pub(crate) struct Fork {
    finding: SetOnce<(String, Stake)>,
    /// What an earlier boot found. Raft does not start until that is lifted.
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

    /// The stop from an earlier boot, for as long as it holds.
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

    /// For a replica that has `committed` an entry which the log of `leader` lacks.
    pub(crate) fn found_overruled(
        &self,
        group: Group,
        committed: LogId,
        leader: Leadership,
    ) -> io::Error {
        let term = committed.leader_id.term;
        let stake = match has_skipped(term, leader.term) {
            true => Stake::WritesBeforeSkip(term),
            false => Stake::Writes,
        };
        self.found(format!("{group} went on without writes applied here"), stake)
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
        let is_unwanted = self.finding.get().is_some_and(|(_, stake)| *stake == Stake::Nothing);
        self.is_told.load(Ordering::Relaxed)
            && (is_unwanted || self.is_given_up.load(Ordering::Relaxed))
    }
}
