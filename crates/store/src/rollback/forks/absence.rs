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
use crate::state_machine::Attendance;
use crate::storage::Header;

impl Peers {
    /// For a snapshot as of `position`, whose ids fit this replica's log.
    pub(crate) async fn compare_attendance(
        &self,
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
            || self.has_committed_otherwise(absence, position).await?
        {
            let reason = format!("{} has other entries than this node near {absence}", self.group);
            return Err(self.fork.found(reason, Stake::Writes));
        }
        Ok(())
    }

    /// Whether its commits end between `absence` and `position`, and do not leave it absent since then.
    async fn has_committed_otherwise(
        &self,
        absence: LogId,
        position: Option<LogId>,
    ) -> io::Result<bool> {
        let (mut own, applied) = self.machine.attendance().await;
        if !(Some(absence)..=position).contains(&self.last_commit(applied)) {
            return Ok(false);
        }
        let end = self.replay_commits(applied, |entry| replay(entry, &mut own)).await?;
        Ok(end <= position && own.absence_of(self.me).is_none_or(|(since, _)| since != absence))
    }

    /// Whether its note shows that the group has `committed`, the last that this replica did.
    pub(super) fn is_cleared_by(&self, theirs: &Attendance, committed: Option<LogId>) -> bool {
        let Some((absence, missed)) = theirs.absence_of(self.me) else { return false };
        // A leader remembers its own entries, so those of its note begin after what it had matched.
        let was_matched = |id: LogId| id.leader_id == absence.leader_id && missed.follow(id);
        (self.log.last_fingerprints().iter())
            .any(|own| Some(own.id) >= committed && (missed.contain(own) || was_matched(own.id)))
    }

    fn last_commit(&self, applied: Option<LogId>) -> Option<LogId> {
        let Header { last, committed, .. } = self.log.header();
        committed.filter(|_| committed <= last).max(applied)
    }

    /// Visits the committed entries after `applied`, and says where they end. Since a start, it may
    /// have applied only what its table had.
    pub(super) async fn replay_commits(
        &self,
        applied: Option<LogId>,
        mut visit: impl FnMut(Entry),
    ) -> io::Result<Option<LogId>> {
        let end = self.last_commit(applied);
        let mut unapplied = applied.next_index()..end.next_index();
        while !unapplied.is_empty() {
            let page = self.log.page(unapplied.clone()).await?;
            if page.first().is_none_or(|first| first.log_id.index != unapplied.start) {
                return Err(io::Error::other("this log changed while it was read"));
            }
            unapplied.start += page.len() as u64;
            page.into_iter().for_each(&mut visit);
        }
        Ok(end)
    }
}

fn replay(entry: Entry, attendance: &mut Attendance) {
    let id = entry.log_id;
    for command in commands_in(entry) {
        if let Command::Attendance(node, missed) = command {
            attendance.record(id, node, missed.as_ref());
        }
    }
}

pub(super) fn commands_in(entry: Entry) -> Vec<Command> {
    let EntryPayload::Normal(packed) = entry.payload else { return Vec::new() };
    let (version, proposal) = (packed.version, packed.unpack());
    let commands = proposal.iter().flat_map(|proposal| &proposal.commands);
    commands.filter_map(|command| Command::decode(command, version)).collect()
}
