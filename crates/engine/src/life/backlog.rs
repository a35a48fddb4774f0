//! Keeping a key with its backlog.
//!
//! While a key is away, all that wait for it stand still. So it does not leave a backlog for
//! work that could as well come to it. If it must be lent, it is then at home for as long as it
//! was away, so that the backlogs at both ends move.

use super::Life;
use crate::cache::{Cached, Slot};
use crate::job::{JobId, Need};
use crate::message::Ask;
use crate::placement::{Escort, Pull};

/// Counts of uses lag behind a backlog. It gives way only to a key that pulls this much harder.
const PULL_FACTOR: u64 = 4;

impl Life {
    fn has_backlog(&self, entry: &Cached) -> bool {
        entry.activity().is_some_and(|activity| activity.users.len() >= self.config.turns_max)
    }

    /// The pull of a held key's backlog, if it has one, and the asker should join it.
    pub(super) fn pull_of_backlog(&self, slot: Slot, ask: &Ask) -> Option<Pull> {
        let activity =
            self.cache[slot].activity().filter(|_| self.has_backlog(&self.cache[slot]))?;
        let users = activity.users.iter().take(self.config.turns_max);
        let anchors = users.map(|user| self.jobs[user.job].anchor);
        let strongest = anchors.filter(|anchor| anchor.is_of_hot_key()).max()?;
        let pull = strongest.times(PULL_FACTOR);
        (pull > ask.terms.anchor && !ask.terms.is_lender).then_some(pull)
    }

    /// For a key that has come back from a loan, until when its ready jobs may keep it.
    pub(super) fn end_loan(&mut self, slot: Slot) -> Option<u64> {
        let away_ms = self.now_ms - self.cache[slot].activity_mut().lent_ms.take()?;
        Some(self.now_ms + away_ms.min(self.config.ask_timeout_ms / 2))
    }

    /// Whether the job is in a backlog whose key has been lent. That is no fight: it was not
    /// yet its turn.
    pub(super) fn has_anchor_on_loan(&self, id: JobId) -> bool {
        let job = &self.jobs[id];
        job.needs.iter().any(|Need { slot, .. }| {
            let entry = &self.cache[*slot];
            entry.activity().is_some_and(|activity| activity.lent_ms.is_some())
                && Escort::of(&entry.key) == job.escort
                && self.has_backlog(entry)
        })
    }
}
