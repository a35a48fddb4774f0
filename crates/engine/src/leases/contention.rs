//! Who gets a key that jobs at two workers want. Placement decides, with four exceptions.
//!
//! **A key that is queued for is hot.** Placement counts uses, but a key that goes to each waiting
//! worker in turn is used only once for each append, however many want it. It would never count as
//! hot, and all the others would chase it. So waiting counts too: the key stays, and the work comes.
//! So does a key with a large value, as soon as anybody asks for it.
//!
//! **A key stays with its backlog.** While it is away, all that wait for it stand still. So it does
//! not leave a backlog for work that could as well come to it. That makes a route, so it goes neither
//! for a key that is only borrowed, nor for one that is mostly read: all its readers would come.
//!
//! **A job stays with its keys**, if it has gathered many. Each would have to be handed off after it, so
//! it borrows a key that is only lukewarm.
//!
//! **Fights are ended by moving the work.** When jobs at several workers each want several of the
//! same keys, every worker has some of the keys and hardly a job has all of its own. The oldest always
//! finishes, but that is about one job for each trip that the keys make. So a job that has been
//! forwarded or restarted a few times *escalates*: it stops following routes. Where escalated jobs at
//! two workers want one key, the jobs and the key go to the older tenure, for good. That order
//! needs no agreement and has no cycles, so all who fight end up in one place, where batches settle
//! them.
//!
//! It takes two to fight. Only a job's own troubles make it escalate, and it only borrows a hot key
//! unless most of that key's own jobs have escalated too. Otherwise one slow worker could draw in the
//! work of the whole cluster, and so could the oldest, since a busy key always has some job in trouble.

use super::line::{Lease, Line};
use super::table::Leases;
use crate::context::Context;
use crate::ids::{JobId, LineId};
use crate::peers::LeaseRequest;
use crate::placement::{Disposition, Weight};

/// A key is hot, whatever its history, once this many local jobs wait for it,
const WAITING_JOBS_MIN: usize = 8;
/// or this many other workers.
const WAITING_WORKERS_MIN: usize = 2;
/// Counts of uses lag behind a backlog. It gives way only to a key with this many times the weight.
const WEIGHT_FACTOR: u64 = 4;
/// A job leaves so many keys behind for any hot one.
const ABANDONED_KEYS_MAX: usize = 8;

/// One key's jobs get up to half of admission's ready jobs, and less beside other work.
fn backlog_jobs_min(cx: &Context) -> usize {
    cx.config.ready_jobs_max.div_ceil(4)
}

impl Leases {
    /// Tells placement of the queue for a held key, if there is one.
    pub(super) fn count_waiters(&self, cx: &mut Context, line: LineId) {
        let cached = &self.cache[line];
        let workers =
            cached.requests().iter().filter(|it| !it.request.terms.only_watches()).count();
        let is_queued_for =
            cached.user_count() >= WAITING_JOBS_MIN || workers >= WAITING_WORKERS_MIN;
        if (is_queued_for || cached.is_large()) && cached.is_at_home() && cached.can_be_hot() {
            let writers = cached.requests().iter().filter(|it| it.request.terms.exclusive).count();
            cx.placement.record_waiters(
                &cached.key,
                workers,
                writers >= WAITING_WORKERS_MIN,
                cx.now_ms,
            );
        }
    }

    /// The weight that it takes to draw a job away from the keys that it has here.
    pub(crate) fn inertia(&self, job: JobId) -> Weight {
        let needs = self.jobs.get(job).into_iter().flat_map(|request| &request.needs);
        let held = needs.filter(|need| self.cache[need.line].lease == Lease::Held).count();
        Weight::of(held.saturating_sub(ABANDONED_KEYS_MAX).pow(2) as u64)
    }

    /// What to do about a lease request for a held key.
    pub(super) fn decide(&self, cx: &Context, line: LineId, request: &LeaseRequest) -> Disposition {
        let cached = &self.cache[line];
        let disposition = cx.placement.decide(&cached.key, request.from, request.terms);
        if !request.terms.hottest.is_escalated() {
            let would_leave = matches!(disposition, Disposition::Lend | Disposition::Give);
            let backlog =
                would_leave.then(|| self.weight_of_backlog(cx, cached, request)).flatten();
            return backlog.map_or(disposition, Disposition::Stay);
        }
        let own = Weight::escalated_at(cx.tenure);
        let fighters = cached.users().filter(|user| self.jobs[user.job].hottest == own).count();
        let is_fought_over = 2 * fighters > cached.user_count();
        match disposition {
            _ if is_fought_over && own > request.terms.hottest => Disposition::Stay(own),
            Disposition::Lend if is_fought_over => Disposition::Give,
            // A read lease is revoked whatever the age of its reader, who might never have a turn.
            Disposition::ReadLease => Disposition::Give,
            disposition => disposition,
        }
    }

    /// The weight of a held key's backlog, if it has one, and the asker should join it.
    fn weight_of_backlog(
        &self,
        cx: &Context,
        cached: &Line,
        request: &LeaseRequest,
    ) -> Option<Weight> {
        if cached.user_count() < backlog_jobs_min(cx)
            || cached.can_be_hot() && !cx.placement.draws_work(&cached.key)
        {
            return None;
        }
        let hottest_keys =
            cached.users().take(backlog_jobs_min(cx)).map(|user| self.jobs[user.job].hottest);
        let weight =
            hottest_keys.filter(|hottest| hottest.is_of_hot_key()).max()?.times(WEIGHT_FACTOR);
        (weight > request.terms.hottest && !request.terms.is_lender).then_some(weight)
    }
}
