//! Finding that two replicas have different entries where Raft would take them for the same.
//!
//! A leader that is put back with its memory goes on in its term, and logs other entries under ids that
//! it has used. So a follower begins each connection with the fingerprints of its last entries.
//!
//! - If they show that the leader has forgotten entries of its own, and it has committed no others in
//!   their place, it sets its data aside. Nothing is lost.
//! - Otherwise the follower does. It is a former leader that was put back, or was heard too late.
//!
//! Entries that the leader has dropped are compared with [what it has sent](super::sent).
//!
//! Either way workers start afresh: see `replica::forks`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use openraft::async_runtime::WatchReceiver;
use tokio::sync::SetOnce;

use super::Peers;
use super::excerpt::{Delivery, Excerpt};
use crate::consensus::LogId;
use crate::net::{Purpose, Service};
use crate::raft::log::fingerprints::Fingerprint;
use crate::shape::NodeIndex;
use crate::startup::Report;
use crate::storage::Disk;

/// Whether one replica's log has been found not to be its group's. It then takes no further part.
pub(crate) struct Fork {
    disk: Arc<dyn Disk>,
    reason: SetOnce<String>,
    /// Its node stops once the disk is condemned, so that waits until the others have been told.
    is_announced: AtomicBool,
}

impl Fork {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, reason: SetOnce::new(), is_announced: false.into() }
    }

    pub(crate) fn found(&self, reason: String) -> io::Error {
        self.reason.set(reason.clone()).ok();
        self.check().err().unwrap_or_else(|| io::Error::other(reason))
    }

    /// For one that the store has drawn an incarnation for already.
    pub(crate) fn expected(&self, reason: String) -> io::Error {
        self.is_announced.store(true, Ordering::Relaxed);
        self.found(reason)
    }

    /// Waits until one is found, and says whether workers have yet to be told.
    pub(crate) async fn is_news(&self) -> bool {
        self.reason.wait().await;
        !self.is_announced.load(Ordering::Relaxed)
    }

    pub(crate) fn check(&self) -> io::Result<()> {
        match self.reason.get().cloned() {
            None => Ok(()),
            Some(why) if self.is_announced.load(Ordering::Relaxed) => Err(self.disk.condemn(why)),
            Some(why) => Err(io::Error::other(why)),
        }
    }

    pub(crate) fn condemn(&self) {
        self.is_announced.store(true, Ordering::Relaxed);
        self.check().ok();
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
            let group = self.group;
            return Err(self.fork.found(format!(
                "this node has forgotten entries of {group} that it sent to store node {follower}, \
                 as if it had been put back from a snapshot of its running machine"
            )));
        }
        let purpose = Purpose::Replica(self.group, Service::Contradict);
        self.directory.converse::<()>(follower, purpose, wrong).await?;
        Err(io::Error::other("that replica has other entries than this one"))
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
