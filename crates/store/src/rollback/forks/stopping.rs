//! What a replica does when its group turns out to have had two histories.
//!
//! This replica may have led a second group, made of old copies of its former nodes. Or its log may be
//! contradicted. Copies that kept their markers drew no incarnation as they started. So workers would go
//! on with tenures and leases that the group never gave, or gave to others. They start afresh.
//!
//! A replica whose log is contradicted stops, and keeps its data, which may be the only copy of its
//! history. The node's other replicas go on. What becomes of that data is for [`quarantine`](super::quarantine) to say.
//!
//! The stop is saved, since what showed the fork may be gone by the next start. It lasts until the
//! node's data is quarantined, or the other history is.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::consensus::LogId;
use crate::fingerprint::Fingerprint;
use crate::membership::{FIRST_LOG_ID, Membership};
use crate::net::Connection;
use crate::raft::replica::Replica;
use crate::raft::{Raft, leader_in_touch};
use crate::rollback::forks::{Fork, Stake};
use crate::shape::Group;
use crate::storage::Stop;
use crate::threads::blocking;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Its followers may hear of the move a round of gossip sooner, and fall silent. A leader that was
/// merely deposed this short a time before a whole move costs the workers a needless start.
const SILENCE_MAX: Duration = Duration::from_secs(3);

impl Replica {
    pub(crate) async fn expose_fork(&self, raft: &Raft) -> io::Result<Infallible> {
        while !self.leads_in_ignorance(raft) {
            sleep(CHECK_INTERVAL).await;
        }
        tracing::warn!(
            group = %self.group,
            "this replica led in ignorance of a move, so workers will start afresh"
        );
        self.context.begin_incarnation().await?;
        self.context.exchange_placements(&self.context.other_nodes()).await?;
        std::future::pending().await
    }

    /// For a replica that has just stopped taking part.
    pub(crate) async fn stand_apart(&self, stake: Stake) -> io::Result<Infallible> {
        let (context, fork) = (&self.context, &self.peers.fork);
        if let Some(raft) = self.raft.get() {
            raft.runtime_config().elect(false);
            raft.runtime_config().heartbeat(false);
        }
        self.machine.end_leading();
        context.epochs.set(self.group, None);
        match stake {
            // The store drew an incarnation for those writes then.
            Stake::WritesBeforeSkip(term) if self.was_given_up_after(term).await? => fork.give_up(),
            Stake::Writes | Stake::WritesBeforeSkip(_) => self.announce_stop().await?,
            Stake::Nothing => self.tell_workers().await?,
        }
        fork.record_told();
        std::future::pending().await
    }

    /// Returns once no stop from an earlier boot holds.
    pub(crate) async fn stay_stopped(&self) -> io::Result<()> {
        let (group, fork) = (self.group, self.fork());
        let Some(Stop { reason, is_told }) = fork.saved() else { return Ok(()) };
        if *is_told {
            tracing::error!(%group, reason, "this replica is still stopped, and keeps its data");
        } else {
            self.announce_stop().await?;
        }
        fork.record_told();
        while !self.has_the_only_history().await {
            sleep(CHECK_INTERVAL).await;
        }
        tracing::warn!(%group, "no other replica has a history now, so this one takes part again");
        self.save_stop(None).await?;
        fork.lift();
        Ok(())
    }

    /// Whether every other replica has been emptied, or else is silent and has been given up on.
    async fn has_the_only_history(&self) -> bool {
        let mut others = self.context.directory.membership(self.group).nodes();
        if !others.remove(&self.context.identity.index) {
            // It has moved away. Without its stop, the next start would erase it.
            return false;
        }
        let reports = self.ask_for_reports(&others).await;
        others.iter().all(|node| match reports.get(node) {
            Some(report) => report.hard_state.position <= Some(FIRST_LOG_ID),
            None => self.context.boot.given_up.lock().contains(node),
        })
    }

    /// In this order, so that a crash loses neither the stop nor the news of it.
    async fn announce_stop(&self) -> io::Result<()> {
        let stop = |is_told| self.fork().reason().map(|it| Stop { reason: it.into(), is_told });
        self.save_stop(stop(false)).await?;
        self.tell_workers().await?;
        self.save_stop(stop(true)).await
    }

    async fn save_stop(&self, stop: Option<Stop>) -> io::Result<()> {
        let (disk, group) = (self.context.disk.clone(), self.group);
        blocking(move || disk.save_stop(group, stop.as_ref())).await
    }

    async fn tell_workers(&self) -> io::Result<()> {
        tracing::error!(
            group = %self.group,
            reason = self.fork().reason(),
            "this group has had two histories, and acknowledged writes may be lost, so workers \
             will start afresh; this replica has stopped, and keeps its data"
        );
        self.context.begin_incarnation().await?;
        self.context.exchange_placements(&self.context.other_nodes()).await.map(drop)
    }

    pub(crate) fn fork(&self) -> &Fork {
        &self.peers.fork
    }

    /// The last entry that it knows to be committed, unless its log is not the group's.
    pub(crate) fn last_commit(&self) -> Option<(Group, LogId)> {
        Some((self.group, self.log.header().committed?)).filter(|_| self.fork().reason().is_none())
    }

    /// For people, if it has stopped.
    pub(crate) fn fork_advice(&self) -> Option<String> {
        let (reason, me) = (self.fork().reason()?, self.context.identity.index);
        Some(match self.fork().is_settled() {
            true => format!(
                "{reason}. This node's data will be set aside once the others have all the rest of \
                 it. Start every store node"
            ),
            false => format!(
                "{reason}, so this replica has stopped. It may hold the only copy of acknowledged \
                 writes. To lose them, tell the store to go on without node {me}. To keep them, and \
                 lose what the others have written since, see the runbook"
            ),
        })
    }

    pub(crate) async fn serve_contradiction(&self, mut leader: Connection) -> io::Result<()> {
        let wrong: Fingerprint = leader.receive().await?;
        // The leader may have seen an earlier boot of this node, with another disk.
        if self.log.last_fingerprints().contains(&wrong) {
            let (group, id) = (self.group, wrong.id);
            let reason = format!("{group} has other entries than this node at {id}");
            self.peers.fork.found(reason, Stake::Writes);
        }
        leader.send(&()).await
    }

    /// Whether it has just had a quorum, though its log has no trace of a move that was committed.
    fn leads_in_ignorance(&self, raft: &Raft) -> bool {
        let committed = self.context.directory.membership(self.group);
        let own = Membership::of(&raft.metrics().borrow_watched().membership_config);
        own.since < committed.since
            && own.nodes() == own.voters
            && !committed.voters.is_superset(&own.voters)
            && leader_in_touch(raft, SILENCE_MAX) == Some(self.context.identity.index)
    }
}
