//! Finding a [fork](super) in the fingerprints that a follower begins a connection with.

use std::io;

use openraft::async_runtime::WatchReceiver;

use super::Stake;
use crate::consensus::LogId;
use crate::fingerprint::Fingerprint;
use crate::net::{Purpose, Service};
use crate::raft::peer::Peers;
use crate::rollback::excerpt::{Delivery, Excerpt};
use crate::rollback::startup::Report;
use crate::shape::NodeIndex;

impl Peers {
    /// For a leader, before it sends `follower` anything on a connection that began with `theirs`.
    pub(crate) async fn compare_logs(
        &self,
        follower: NodeIndex,
        theirs: &[Fingerprint],
    ) -> io::Result<()> {
        let Some(last) = theirs.last() else { return Ok(()) };
        let metrics = self.metrics.get().ok_or(io::ErrorKind::NotConnected)?;
        let matched = || *metrics.borrow_watched().replication.as_ref()?.get(&follower)?;
        if Some(last.id) <= matched() {
            return Ok(());
        }
        let own = self.log.fingerprints_beside(theirs).await?;
        let clash = Fingerprint::clash(theirs, &own);
        // A log loses entries only after it has taken a later vote.
        let header = self.log.header();
        let is_own = |id: LogId| {
            id.leader_id.node_id == self.me
                && header.hard_state().leadership() == Some(id.leader_id)
        };
        let forgotten = Some(last).filter(|last| is_own(last.id) && Some(last.id) > header.last);
        let is_dropped = Some(last.id) <= header.purged;
        // Raft would go on from there with no snapshot, though there may be no entry to compare.
        let seam = header.purged.filter(|purged| {
            theirs.iter().any(|it| it.id == *purged) && !theirs.iter().any(|it| own.contains(it))
        });
        let wrong = match clash.or(forgotten) {
            Some(wrong) => wrong,
            None if is_dropped && is_own(last.id) && self.never_sent(follower, last).await? => last,
            None if seam.is_some() && self.differs_before(follower, seam).await? => last,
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
