//! Exponentially decayed counts, in eight bytes.

use std::f32::consts::LN_2;

const HALF_LIFE_MS: f32 = 2000.0;
/// A key is hot from this count, which is about three uses a second.
pub(crate) const HOT_USES: f32 = 8.0;

pub(crate) fn decay_factor(elapsed_ms: u64) -> f32 {
    (-(elapsed_ms as f32) / HALF_LIFE_MS).exp2()
}

/// The steady rate that would keep a count at `uses`.
pub(crate) fn per_second(uses: f32) -> f32 {
    uses * LN_2 * 1000.0 / HALF_LIFE_MS
}

/// How much a key has been used lately.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Heat {
    uses: f32,
    /// Wraps, which is harmless: a key is idle, and gone, long before.
    at_ms: u32,
}

impl Heat {
    pub(crate) fn new(uses: f32, now_ms: u64) -> Self {
        Self { uses, at_ms: now_ms as u32 }
    }

    pub(crate) fn idle_ms(&self, now_ms: u64) -> u32 {
        (now_ms as u32).wrapping_sub(self.at_ms)
    }

    pub(crate) fn uses(&self, now_ms: u64) -> f32 {
        match self.idle_ms(now_ms) {
            idle_ms @ 1.. if self.uses != 0.0 => self.uses * decay_factor(idle_ms.into()),
            _ => self.uses,
        }
    }

    pub(crate) fn uses_per_second(&self, now_ms: u64) -> f32 {
        per_second(self.uses(now_ms))
    }

    pub(crate) fn add(&mut self, uses: f32, now_ms: u64) {
        *self = Self::new(self.uses(now_ms) + uses, now_ms);
    }

    pub(crate) fn is_hot(&self, now_ms: u64) -> bool {
        self.uses >= HOT_USES && self.uses(now_ms) >= HOT_USES
    }
}
