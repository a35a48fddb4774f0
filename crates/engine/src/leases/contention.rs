//! Who gets a key that jobs at two workers want. Placement decides, with two exceptions.
//!
//! **A key stays with its backlog.** While it is away, all that wait for it stand still. So it does
//! not leave a backlog for work that could as well come to it.
//!
//! **Fights are ended by moving the work.** When jobs at several workers each want several of the
//! same keys, every worker has some of the keys and hardly a job has all of its own. The oldest always
//! finishes, but that is about one job for each trip that the keys make. So a job that has been
//! forwarded or set back a few times *rallies*: it stops following hints. Where rallying jobs at two
//! workers want one key, the jobs and the key go to the older tenure, for good. That order needs no
//! agreement and has no cycles, so all who fight end up in one place, where batches settle them.
//!
//! It takes two to fight. Only a job's own troubles make it rally, and it only borrows a hot key whose
//! own jobs have none. Otherwise one slow worker could draw in the work of the whole cluster.

use super::entry::Entry;
use super::table::Leases;
use crate::context::Context;
use crate::ids::{JobId, Slot};
use crate::message::Ask;
use crate::placement::{Escort, Pull, Ruling};

/// Counts of uses lag behind a backlog. It gives way only to a key that pulls this much harder.
const PULL_FACTOR: u64 = 4;

/// One key's jobs get up to half of admission's window, and less beside other work.
fn backlog_jobs_min(cx: &Context) -> usize {
    cx.config.window_jobs.div_ceil(4)
}

impl Leases {
    /// What to do about an ask for a held key.
    pub(super) fn rule(&self, cx: &Context, slot: Slot, ask: &Ask) -> Ruling {
        let entry = &self.cache[slot];
        let ruling = cx.placement.rule(&entry.key, ask.from, ask.terms);
        if !ask.terms.anchor.is_rally() {
            let would_leave = matches!(ruling, Ruling::Lend | Ruling::Give);
            let backlog = would_leave.then(|| self.pull_of_backlog(cx, entry, ask)).flatten();
            return backlog.map_or(ruling, Ruling::Stay);
        }
        let own = Pull::of_rally(cx.tenure);
        let is_fought_over = entry.users().any(|user| self.requests[user.job].anchor == own);
        match ruling {
            _ if is_fought_over && own > ask.terms.anchor => Ruling::Stay(own),
            Ruling::Lend if is_fought_over => Ruling::Give,
            // A share is recalled whatever the age of its reader, who might never have a turn.
            Ruling::Share => Ruling::Give,
            ruling => ruling,
        }
    }

    /// The pull of a held key's backlog, if it has one, and the asker should join it.
    fn pull_of_backlog(&self, cx: &Context, entry: &Entry, ask: &Ask) -> Option<Pull> {
        if entry.user_count() < backlog_jobs_min(cx) {
            return None;
        }
        let anchors =
            entry.users().take(backlog_jobs_min(cx)).map(|user| self.requests[user.job].anchor);
        let pull = anchors.filter(|anchor| anchor.is_of_hot_key()).max()?.times(PULL_FACTOR);
        (pull > ask.terms.anchor && !ask.terms.is_lender).then_some(pull)
    }

    /// Whether the job is in a backlog whose key has been lent. That is no fight: it was not
    /// yet its turn.
    pub(crate) fn has_anchor_on_loan(&self, cx: &Context, job: JobId) -> bool {
        let request = &self.requests[job];
        request.needs.iter().map(|need| &self.cache[need.slot]).any(|entry| {
            entry.contention().is_some_and(|contention| contention.lent_ms.is_some())
                && Escort::of(&entry.key) == request.escort
                && entry.user_count() >= backlog_jobs_min(cx)
        })
    }
}
