//! Looking at each key that something has happened to, and doing what that calls for.

use std::cmp::Reverse;

use leaseflow_protocol::membership::View;

use super::entry::Lease;
use super::table::Leases;
use crate::context::Context;
use crate::ids::Slot;

impl Leases {
    /// Reconciles dirty keys until there is none.
    pub(crate) fn reconcile(&mut self, cx: &mut Context) {
        while let Some(slot) = self.dirty.pop_front() {
            self.reconcile_key(cx, slot);
        }
    }

    fn reconcile_key(&mut self, cx: &mut Context, slot: Slot) {
        let entry = &mut self.cache[slot];
        entry.is_dirty = false;
        match (entry.contention().is_some(), entry.lease) {
            (false, _) => {}
            (true, Lease::Held) => {
                self.reconcile_revocation(cx, slot);
                self.serve_requests(cx, slot);
            }
            (true, _) => {
                if self.reconcile_grant(cx, slot) {
                    self.redirect_requests(cx, slot);
                }
                self.reconcile_acquisition(cx, slot);
            }
        }
        self.release_if_useless(cx, slot);
        self.forget_if_done(cx, slot);
    }

    /// Every key that waits for another worker has a timer, and that worker may have ended.
    pub(crate) fn handle_view(&mut self, view: &View) {
        self.seals.handle_view(view);
        let waiting: Vec<Slot> = self.timers.iter().map(|Reverse((_, slot))| *slot).collect();
        waiting.into_iter().for_each(|slot| self.wake(slot));
    }

    pub(crate) fn tick(&mut self, cx: &mut Context, elapsed_ms: u64) {
        while let Some(&Reverse((wake_ms, slot))) = self.timers.peek()
            && wake_ms <= cx.now_ms
        {
            self.timers.pop();
            self.wake(slot);
        }
        self.claims.tick(cx.now_ms);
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
