//! Finding a [fork](super) by a group's backlogs, or ruling one out. See `state_machine::backlogs`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use leaseflow_protocol::version::ClusterVersion;
use openraft::EntryPayload;
use openraft::async_runtime::WatchReceiver;
use openraft::type_config::alias::StoredMembershipOf;
use tokio::time::sleep;

use super::absence::commands_in;
use crate::command::Command;
use crate::consensus::{LogId, Types, version_of};
use crate::fingerprint::Fingerprint;
use crate::net::{Connection, Purpose, Service};
use crate::raft::Raft;
use crate::raft::log::fingerprints::SHOWN_MAX;
use crate::raft::peer::Peers;
use crate::raft::replica::Replica;
use crate::shape::NodeIndex;
use crate::state_machine::{Backlogs, Holdings, Verdict};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Peers {
    fn has_backlogs(&self) -> bool {
        self.directory.placement().version() >= ClusterVersion::BACKLOGS
    }

    pub(crate) async fn holdings(&self) -> io::Result<Holdings> {
        let (mut backlogs, applied) = self.machine.backlogs().await;
        let mut members = applied.last_membership;
        let replaying = self.replay_commits(applied.last_log_id, |entry| {
            let (fingerprint, version) = (Fingerprint::of(&entry), version_of([&entry]));
            if let EntryPayload::Membership(new) = &entry.payload {
                members = StoredMembershipOf::<Types>::new(Some(entry.log_id), new.clone());
            }
            for command in commands_in(entry) {
                if let Command::Confirm(matched) = command {
                    backlogs.confirm(&matched);
                }
            }
            backlogs.record(fingerprint, version, &members);
        });
        replaying.await?;
        let committed = backlogs.end_of(self.me, SHOWN_MAX);
        Ok(Holdings { committed, last: self.log.last_fingerprints() })
    }

    /// What `node` makes of this replica's holdings.
    pub(crate) async fn verdict_of(&self, node: NodeIndex, own: &Holdings) -> io::Result<Verdict> {
        if !self.has_backlogs() {
            return Ok(Verdict::Unknown);
        }
        let purpose = Purpose::Replica(self.group, Service::Verdict(self.me));
        self.directory.converse(node, purpose, own).await
    }

    /// Whether a history that ends at `position` has all that this replica answers for. If it is seen
    /// to lack some, this replica stops.
    pub(crate) fn heed(&self, verdict: Verdict, position: Option<LogId>) -> io::Result<bool> {
        if let Verdict::Lacks(entry) = verdict {
            let leader = position.unwrap_or(entry).leader_id;
            return Err(self.fork.found_overruled(self.group, entry, leader));
        }
        Ok(verdict == Verdict::HasAll)
    }

    pub(crate) async fn serve_verdict(
        &self,
        mut caller: Connection,
        node: NodeIndex,
    ) -> io::Result<()> {
        let theirs: Holdings = caller.receive().await?;
        let judging = async {
            let own = self.log.fingerprints_beside(&theirs.last).await?;
            if let Some(entry) = Fingerprint::clash(&theirs.last, &own) {
                return Ok(Verdict::Lacks(entry.id));
            }
            let (backlogs, applied) = self.machine.backlogs().await;
            Ok(backlogs.judge(node, &theirs, applied.last_log_id))
        };
        let verdict = caller.while_open(judging).await?;
        caller.send(&verdict).await
    }

    /// For a leader. Whether `follower` has other entries than it had, up to the last that it has `purged`.
    pub(super) async fn differs_before(
        &self,
        follower: NodeIndex,
        purged: Option<LogId>,
    ) -> io::Result<bool> {
        Ok(matches!(self.judge(follower, purged).await?, Verdict::Lacks(_)))
    }

    /// Whether this history is seen to have every entry for which an answer may have rested on `node`.
    pub(crate) async fn has_all_of(&self, node: NodeIndex) -> io::Result<bool> {
        Ok(self.judge(node, None).await? == Verdict::HasAll)
    }

    /// Judges the holdings of `node` as far as `end`, or else as far as this replica has applied.
    async fn judge(&self, node: NodeIndex, end: Option<LogId>) -> io::Result<Verdict> {
        if !self.has_backlogs() {
            return Ok(Verdict::Unknown);
        }
        let purpose = Purpose::Replica(self.group, Service::Holdings);
        let theirs: Holdings = self.directory.ask(node, purpose).await?;
        if theirs.is_of_no_history() {
            return Ok(Verdict::HasAll);
        }
        let (backlogs, applied) = self.machine.backlogs().await;
        Ok(backlogs.judge(node, &theirs, end.or(applied.last_log_id)))
    }
}

impl Replica {
    /// Whenever it leads, logs how much each member has, often enough that no backlog of one that keeps up fills.
    pub(crate) async fn shorten_backlogs(&self, raft: &Raft) -> io::Result<Infallible> {
        loop {
            sleep(CHECK_INTERVAL).await;
            let matched = raft.metrics().borrow_watched().replication.clone();
            let matched = matched.into_iter().flatten().filter_map(|(node, id)| Some((node, id?)));
            let matched = BTreeMap::from_iter(matched);
            let is_due = |all: &Backlogs| matched.iter().any(|(node, id)| all.is_due(*node, *id));
            if !self.machine.with_backlogs(is_due) {
                continue;
            }
            let note = Some(Command::Confirm(matched.clone()));
            let Some(note) = self.commit_own(raft, None, note).await else { continue };
            let had_room =
                |all: &Backlogs| matched.keys().all(|node| all.covers(*node, note.index - 1));
            if !self.machine.with_backlogs(had_room) {
                // An answer may be waiting for a voter whose backlog was full.
                self.peers.second_round.extend_to(note);
            }
        }
    }
}
