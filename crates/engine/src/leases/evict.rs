//! Keeping the cache within its bound, and free of keys that nobody uses.
//!
//! A key that still names a holder is the slowest kind for anyone else to get,
//! and is stuck while that holder is paused. So a key leaves the cache by being
//! handed to nobody, and is forgotten once that is written back.

use leaseflow_protocol::Space;
use leaseflow_protocol::store::Groups;

use super::line::{Lease, Line};
use super::table::Leases;
use crate::context::Context;
use crate::ids::LineId;
use crate::stats::Counter;

const FORGOTTEN_PER_POLL_MAX: usize = 1024;
/// How far the clock hand may move in one poll.
const STEPS_PER_POLL_MAX: usize = 4096;
/// How many keys a sweep may let go at each tick.
const ORPHANS_PER_TICK_MAX: usize = 200;

impl Leases {
    pub(crate) fn evict_while_full(&mut self, cx: &mut Context) {
        for _ in 0..STEPS_PER_POLL_MAX.min(self.cache.circumference()) {
            if self.cache.resident_bytes() <= cx.config.cache_bytes_max {
                break;
            }
            let Some(line) = self.cache.advance_hand() else { continue };
            match &mut self.cache[line].credit {
                0 => self.evict(cx, line),
                credit => *credit -= 1,
            }
        }
    }

    /// Moves the hand fast enough to go round twice in each idle timeout.
    pub(super) fn evict_idle(&mut self, cx: &mut Context, elapsed_ms: u64) {
        let (timeout_ms, circumference) = (cx.config.idle_timeout_ms, self.cache.circumference());
        let steps = (2 * circumference as u64 * elapsed_ms).div_ceil(timeout_ms.max(1).into());
        for _ in 0..(steps as usize).min(circumference).min(STEPS_PER_POLL_MAX) {
            if let Some(line) = self.cache.advance_hand()
                && self.cache[line].heat.idle_ms(cx.now_ms) >= timeout_ms
            {
                self.evict(cx, line);
            }
        }
    }

    /// Lets go of the cold keys that wander.
    pub(super) fn evict_orphans(&mut self, cx: &mut Context) {
        let mut budget = ORPHANS_PER_TICK_MAX;
        for _ in 0..STEPS_PER_POLL_MAX {
            if budget == 0 || !cx.placement.retention.step() {
                break;
            }
            if let Some(line) = self.cache.advance_hand()
                && let cached @ Line { key, role, heat, .. } = &self.cache[line]
                && !cached.is_large()
                && !heat.is_hot(cx.now_ms)
                && cx.placement.retention.sweeps(key, *role, cx.now_ms)
            {
                self.evict(cx, line);
                budget -= 1;
            }
        }
    }

    fn evict(&mut self, cx: &mut Context, line: LineId) {
        // It could not be forgotten, nor claimed again, and its value would fill the journal.
        if cx.commit.write_back.is_stuck(cx.groups.group_of(&self.cache[line].key)) {
            return;
        }
        // A record that names a sharer is never dropped. Once they have let go, it is released as useless.
        let Line { lease, record, .. } = &self.cache[line];
        if *lease == Lease::Held && record.value.is_none() && !record.sharers().is_empty() {
            return self.begin_revocation(cx, line);
        }
        cx.stats.count(Counter::Evictions);
        if self.cache[line].lease == Lease::Held {
            self.release(cx, line);
            cx.commit.journal.boundary_after_release();
        } else {
            self.cache.drop_read_lease(line);
        }
        self.forget_if_done(cx, line);
    }

    /// An id is seldom used again, and a key with no value would leave a record for good. So
    /// neither is kept once it is idle, though it may never have been used at all.
    pub(super) fn release_if_useless(&mut self, cx: &mut Context, line: LineId) {
        let cached = &self.cache[line];
        let is_empty = cached.record.value.is_none() && !cached.heat.is_hot(cx.now_ms);
        if cached.is_writable() && cached.is_idle() && (is_empty || cached.key.space() == Space::Id)
        {
            self.release(cx, line);
            cx.commit.journal.boundary_after_release();
        }
    }

    /// Hands a held key to nobody.
    pub(super) fn release(&mut self, cx: &mut Context, line: LineId) {
        cx.stats.count(Counter::Releases);
        self.pass(cx, line, None);
        cx.placement.handle_departure(&self.cache[line].key, None, &cx.health, cx.now_ms);
    }

    /// A key is forgotten only when all that we journaled about it is written
    /// back (rule 8), and never during an attempt to acquire it (rule 9).
    pub(super) fn forget_if_done(&mut self, cx: &Context, line: LineId) {
        let cached = &mut self.cache[line];
        let written_back = cx.commit.write_back.through_for(cx.groups.group_of(&cached.key));
        let is_written_back = cached.journaled_at <= written_back;
        cached.shrink_if_idle();
        if !cached.is_at_rest() || cached.lease != Lease::None {
            return;
        }
        if is_written_back {
            self.cache.remove(line, written_back);
        } else if cached.awaits_packing {
            // Only once, or a key that is asked for again and again could fill a stuck group's log.
            self.cache.pack(line);
        }
    }

    pub(crate) fn regroup(&mut self, groups: &Groups) {
        self.claims.regroup(groups);
        self.cache.regroup(groups);
    }

    pub(crate) fn forget_departed(&mut self, cx: &Context) {
        let mut budget = FORGOTTEN_PER_POLL_MAX;
        for group in cx.groups.all() {
            let through = cx.commit.write_back.through_for(group);
            for line in self.cache.forget_packed((group, through), &mut budget) {
                if self.cache.get(line).is_some() {
                    self.forget_if_done(cx, line);
                }
            }
        }
    }
}
