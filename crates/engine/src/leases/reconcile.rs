//! Looking at each key that something has happened to, and doing what that calls for.

use std::cmp::Reverse;

use leaseflow_protocol::membership::View;

use super::line::Lease;
use super::table::Leases;
use crate::context::Context;
use crate::ids::LineId;

impl Leases {
    /// Reconciles dirty keys until there is none.
    pub(crate) fn reconcile(&mut self, cx: &mut Context) {
        while let Some(line) = self.dirty.pop_front() {
            self.reconcile_key(cx, line);
        }
    }

    fn reconcile_key(&mut self, cx: &mut Context, line: LineId) {
        let cached = &mut self.cache[line];
        cached.is_dirty = false;
        match (cached.contention().is_some(), cached.lease) {
            (false, _) => {}
            (true, Lease::Held) => {
                self.reconcile_revocation(cx, line);
                self.serve_requests(cx, line);
            }
            (true, _) => {
                if self.reconcile_grant(cx, line) {
                    self.redirect_requests(cx, line);
                }
                self.reconcile_acquisition(cx, line);
            }
        }
        self.release_if_useless(cx, line);
        self.forget_if_done(cx, line);
    }

    /// Every key that waits for another worker has a timer, and that worker may have ended.
    pub(crate) fn handle_view(&mut self, view: &View) {
        self.seals.handle_view(view);
        let waiting: Vec<LineId> = self.timers.iter().map(|Reverse((_, line))| *line).collect();
        waiting.into_iter().for_each(|line| self.wake(line));
    }

    pub(crate) fn tick(&mut self, cx: &mut Context, elapsed_ms: u64) {
        while let Some(&Reverse((wake_ms, line))) = self.timers.peek()
            && wake_ms <= cx.now_ms
        {
            self.timers.pop();
            self.wake(line);
        }
        self.tick_claims(cx);
        let mut cut_off_from = self.claims.cut_off_from(cx.now_ms);
        // Work that is turned away for a stuck group makes no claim that could go unanswered.
        if cx.commit.is_full_for_stuck_shards(cx.view.members.len()) {
            cut_off_from.extend(cx.groups.all().filter(|it| cx.commit.write_back.is_stuck(*it)));
            cut_off_from.sort_unstable();
            cut_off_from.dedup();
        }
        cx.health.cuts.groups = cut_off_from;
        // These can wait, and would keep new work from starting.
        if !cx.commit.journal.is_full() {
            self.evict_idle(cx, elapsed_ms);
            self.evict_orphans(cx);
        }
    }
}
