//! Finding a [fork](super) in a snapshot, whose leader no longer has the entries to compare.
//!
//! The snapshot says at which entry this replica fell silent. If they are of one history, this log
//! agrees with the digests before that entry, or else has that entry, and no return after it.

use std::io;

use openraft::{EntryPayload, LogIdOptionExt};

use super::Stake;
use crate::command::Command;
use crate::consensus::{Entry, LogId};
use crate::raft::peer::Peers;
use crate::state_machine::{Attendance, StateMachine};
use crate::storage::Header;

impl Peers {
    /// For a snapshot as of `position`, whose ids fit this replica's log.
    pub(crate) async fn compare_attendance(
        &self,
        machine: &StateMachine,
        theirs: &Attendance,
        position: Option<LogId>,
    ) -> io::Result<()> {
        let Some((absence, missed)) = theirs.absence_of(self.me) else { return Ok(()) };
        let in_its_place = self.log.page(absence.index..absence.index.saturating_add(1)).await?;
        let is_another = |entry: Entry| {
            let (id, mut alone) = (entry.log_id, Attendance::default());
            replay(entry, &mut alone);
            id == absence && alone.absence_of(self.me).is_none()
        };
        if self.log.last_fingerprints().iter().any(|own| missed.contradict(own))
            || in_its_place.into_iter().any(is_another)
            || self.has_committed_otherwise(machine, absence, position).await?
        {
            let reason = format!("{} has other entries than this node near {absence}", self.group);
            return Err(self.fork.found(reason, Stake::Writes));
        }
        Ok(())
    }

    /// Whether its commits end between `absence` and `position`, and do not leave it absent since then.
    async fn has_committed_otherwise(
        &self,
        machine: &StateMachine,
        absence: LogId,
        position: Option<LogId>,
    ) -> io::Result<bool> {
        let (mut own, applied) = machine.attendance().await;
        let Header { last, committed, .. } = self.log.header();
        let end = committed.filter(|_| committed <= last).max(applied);
        if !(Some(absence)..=position).contains(&end) {
            return Ok(false);
        }
        // Since a start, it has applied only what its table had.
        let mut unapplied = applied.next_index()..end.next_index();
        while !unapplied.is_empty() {
            let page = self.log.page(unapplied.clone()).await?;
            if page.first().is_none_or(|first| first.log_id.index != unapplied.start) {
                return Err(io::Error::other("this log changed while it was read"));
            }
            unapplied.start += page.len() as u64;
            page.into_iter().for_each(|entry| replay(entry, &mut own));
        }
        Ok(own.absence_of(self.me).is_none_or(|(since, _)| since != absence))
    }
}

fn replay(Entry { log_id, payload }: Entry, attendance: &mut Attendance) {
    let EntryPayload::Normal(packed) = payload else { return };
    let (version, proposal) = (packed.version, packed.unpack());
    for command in proposal.iter().flat_map(|proposal| &proposal.commands) {
        if let Some(Command::Attendance(node, missed)) = Command::decode(command, version) {
            attendance.record(log_id, node, missed.as_ref());
        }
    }
}
