//! Finding a [fork](super) in a replica that has moved away, to which no leader sends anything.
//!
//! If its node was down for the move, it may have the only copy of writes that the others have lost.
//! So it asks a member for all that a leader's messages would have shown it, and is kept until then.
//! That no fork shows is not enough. It is erased only on proof that the group has its last commit.

use std::io;
use std::time::Duration;

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Stake;
use crate::consensus::LogId;
use crate::fingerprint::Fingerprint;
use crate::net::{Connection, Purpose, Service};
use crate::raft::peer::validator::fit_one_log;
use crate::raft::replica::Replica;
use crate::rollback::startup::Startup;
use crate::shape::NodeIndex;
use crate::state_machine::{Attendance, History};

/// After a comparison that proved nothing. Each may read much of the log.
const UNPROVEN_PAUSE: Duration = Duration::from_secs(60);

/// Which log a replica has applied, without its entries.
#[derive(Serialize, Deserialize)]
struct Summary {
    applied: Option<LogId>,
    history: History,
    attendance: Attendance,
    /// Of the entries that were asked about, if it still has them.
    fingerprints: Vec<Fingerprint>,
}

impl Replica {
    pub(crate) async fn serve_summary(&self, mut caller: Connection) -> io::Result<()> {
        let (first, last) = caller.receive().await?;
        if self.startup() != Startup::Voting {
            return Err(io::Error::other("this replica may not be current"));
        }
        let summing_up = async {
            let (attendance, applied) = self.machine.attendance().await;
            let fingerprints = self.log.fingerprints(first, last).await?;
            Ok(Summary { applied, history: self.machine.history(), attendance, fingerprints })
        };
        let summary = caller.while_open(summing_up).await?;
        caller.send(&summary).await
    }

    /// Whether its own log shows it leaving, so that a leader has compared it as late as that.
    pub(crate) async fn has_seen_its_move(&self) -> io::Result<bool> {
        Ok(!self.membership().await?.voters.contains(&self.context.identity.index))
    }

    /// Whether a member is seen to have all that this replica has committed. If one is seen to have
    /// gone on without that, this replica stops.
    pub(crate) async fn is_superseded(&self) -> bool {
        let (directory, own) = (&self.context.directory, self.log.last_fingerprints());
        let index = |entry: Option<&Fingerprint>| entry.map_or(0, |entry| entry.id.index);
        let asked = (index(own.first()), index(own.last()));
        let membership = directory.membership(self.group);
        for node in membership.voters {
            let purpose = Purpose::Replica(self.group, Service::Summary);
            if let Ok(theirs) = directory.converse::<Summary>(node, purpose, &asked).await
                && theirs.applied >= membership.since
            {
                return self.compare_summary(node, &own, &theirs).await.unwrap_or(false);
            }
        }
        false
    }

    async fn compare_summary(
        &self,
        node: NodeIndex,
        own: &[Fingerprint],
        theirs: &Summary,
    ) -> io::Result<bool> {
        let (group, (_, applied)) = (self.group, self.machine.attendance().await);
        let committed = applied.max(self.log.header().committed);
        if let Some((committed, latest)) = committed.zip(theirs.applied)
            && !theirs.history.ids().chain([latest]).all(|id| fit_one_log(id, committed))
        {
            return Err(self.fork().found_overruled(group, committed, latest.leader_id));
        }
        if let Some(Fingerprint { id, .. }) = Fingerprint::clash(own, &theirs.fingerprints) {
            let reason = format!("{group} has other entries than this node at {id}");
            return Err(self.fork().found(reason, Stake::Writes));
        }
        self.peers.compare_attendance(&theirs.attendance, theirs.applied).await?;
        let verdict = self.peers.verdict_of(node, &self.peers.holdings().await?).await?;
        let is_shared =
            |own: &Fingerprint| Some(own.id) >= committed && theirs.fingerprints.contains(own);
        let is_proven = self.peers.heed(verdict, theirs.applied)?
            || committed.is_none()
            || own.iter().any(is_shared)
            || self.peers.is_cleared_by(&theirs.attendance, committed)
            || self.has_seen_its_move().await?;
        if committed.next_index() > theirs.applied.next_index() {
            return Ok(false);
        }
        if !is_proven {
            tracing::warn!(
                %group,
                "this replica has moved away, but nothing shows that the group has all its writes, \
                 so it is kept; see the runbook"
            );
            sleep(UNPROVEN_PAUSE).await;
        }
        Ok(is_proven)
    }
}
