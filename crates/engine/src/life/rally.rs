//! Ending a fight over keys by moving the work.
//!
//! When jobs at several workers each want several of the same keys, every worker
//! has some of the keys and hardly a job has all of its own. The oldest always
//! finishes, but that is about one job for each trip that the keys make.
//!
//! So a job that has been forwarded or set back a few times *rallies*. It stops
//! following hints. Where rallying jobs at two workers want one key, the jobs and the
//! key go to the older tenure, for good. That order needs no agreement and has no
//! cycles, so all who fight end up in one place, where batches settle them. The keys
//! become hot there, and new work comes straight to them.
//!
//! It takes two to fight. Only a job's own troubles make it rally, and it only borrows
//! a hot key whose own jobs have none. Otherwise one slow worker could draw in the
//! work of the whole cluster.

use super::Life;
use crate::cache::Slot;
use crate::job::Task;
use crate::message::Ask;
use crate::placement::{Pull, Ruling};

/// A job rallies after this many hops and setbacks together.
const DETOURS_MAX: u8 = 4;

impl Task {
    pub(super) fn must_rally(&self) -> bool {
        self.hops.saturating_add(self.setbacks) >= DETOURS_MAX
    }
}

impl Life {
    /// What to do about an ask for a held key. Placement decides, unless the asker rallies
    /// or the key has a backlog.
    pub(super) fn rule(&self, slot: Slot, ask: &Ask) -> Ruling {
        let entry = &self.cache[slot];
        let ruling = self.placement.rule(&entry.key, ask);
        if !ask.terms.anchor.is_rally() {
            let would_leave = matches!(ruling, Ruling::Lend | Ruling::Give);
            let backlog = would_leave.then(|| self.pull_of_backlog(slot, ask)).flatten();
            return backlog.map_or(ruling, Ruling::Stay);
        }
        let own = Pull::of_rally(self.tenure);
        let mut users = entry.activity().into_iter().flat_map(|activity| &activity.users);
        let is_fought_over = users.any(|user| self.jobs[user.job].anchor == own);
        match ruling {
            _ if is_fought_over && own > ask.terms.anchor => Ruling::Stay(own),
            Ruling::Lend if is_fought_over => Ruling::Give,
            // A share is recalled whatever the age of its reader, who might never have a turn.
            Ruling::Share => Ruling::Give,
            ruling => ruling,
        }
    }
}
