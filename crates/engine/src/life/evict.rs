//! Keeping the cache within its bound, and free of keys that nobody uses.
//!
//! A key that still names a holder is the slowest kind for anyone else to get,
//! and is stuck while that holder is paused. So a key leaves the cache by being
//! handed to nobody, and is forgotten once that is written back.

use super::Life;
use crate::Counter;
use crate::cache::{Lease, Slot};
use crate::engine::TICK_MS;

/// How far the clock hand may move, and how many keys be forgotten, in one poll.
const STEPS_PER_POLL_MAX: usize = 4096;

impl Life {
    pub(super) fn evict_while_full(&mut self) {
        for _ in 0..STEPS_PER_POLL_MAX.min(self.cache.circumference()) {
            if self.cache.resident_bytes() <= self.config.cache_bytes_max {
                break;
            }
            let Some(slot) = self.cache.advance_hand() else { continue };
            match &mut self.cache[slot].credit {
                0 => self.evict(slot),
                credit => *credit -= 1,
            }
        }
    }

    /// Moves the hand fast enough to go round twice in each idle timeout.
    pub(super) fn evict_idle(&mut self, elapsed_ms: u64) {
        let (timeout_ms, circumference) = (self.config.idle_timeout_ms, self.cache.circumference());
        let steps = (2 * circumference as u64 * elapsed_ms).div_ceil(timeout_ms.max(1).into());
        for _ in 0..(steps as usize).min(circumference).min(STEPS_PER_POLL_MAX) {
            if let Some(slot) = self.cache.advance_hand()
                && self.cache[slot].heat.idle_ms(self.now_ms) >= timeout_ms
            {
                self.evict(slot);
            }
        }
    }

    /// Lets go of the cold keys whose workflows have followed a hot key elsewhere.
    pub(super) fn evict_orphans(&mut self) {
        let mut budget = (u64::from(self.config.moves_per_second_max) * TICK_MS).div_ceil(1000);
        for _ in 0..STEPS_PER_POLL_MAX {
            if budget == 0 || !self.placement.retention.step() {
                break;
            }
            if let Some(slot) = self.cache.advance_hand()
                && self.placement.retention.has_departed(self.cache[slot].escort)
                && !self.cache[slot].heat.is_hot(self.now_ms)
            {
                self.evict(slot);
                budget -= 1;
            }
        }
    }

    fn evict(&mut self, slot: Slot) {
        self.stats.count(Counter::Evictions);
        if self.cache[slot].lease() == Lease::Held {
            self.release(slot);
            self.journal.boundary_after_release(&self.config);
        } else {
            self.cache.drop_share(slot);
        }
        self.forget_if_done(slot);
    }

    /// Hands a held key to nobody.
    pub(super) fn release(&mut self, slot: Slot) {
        self.stats.count(Counter::Releases);
        self.pass(slot, None);
        self.placement.handle_departure(&self.cache[slot].key, None, self.now_ms);
    }

    /// A key is forgotten only when all that we journaled about it is written
    /// back (rule 8), and never during an attempt to acquire it (rule 9).
    pub(super) fn forget_if_done(&mut self, slot: Slot) {
        let entry = &mut self.cache[slot];
        let is_written_back = entry.journaled_at <= self.write_back.through();
        if entry.settle() && entry.lease() == Lease::None && is_written_back {
            self.cache.remove(slot);
        }
    }

    pub(super) fn forget_departed(&mut self) {
        let through = self.write_back.through();
        for _ in 0..STEPS_PER_POLL_MAX {
            let Some((_, slot)) = self.departed.pop_front_if(|(at, _)| *at <= through) else {
                break;
            };
            if self.cache.get(slot).is_some() {
                self.forget_if_done(slot);
            }
        }
    }
}
