//! Backing off from splitting a counter whose whole count is often wanted.

use crate::layers::counters::{Owner, Split};

/// A counter stays whole for a while after its count was wanted, in case it is wanted again.
const WHOLE_MS_MIN: u64 = 100;
const WHOLE_MS_MAX: u64 = 60_000;
/// A split that is merged sooner than this was not worth making.
const SPLIT_MS_MIN: u64 = 1000;

/// How a hot key has fared as a counter, at its home.
pub(super) struct Splitting {
    /// Who has escrows, while it is split.
    pub owners: Option<Vec<Owner>>,
    /// When it was split. While it is whole, when it was last merged or read.
    changed_ms: u64,
    whole_ms: u64,
}

impl Splitting {
    pub(super) fn new(now_ms: u64) -> Self {
        Self { owners: None, changed_ms: now_ms, whole_ms: WHOLE_MS_MIN }
    }

    pub(super) fn record(&mut self, split: Option<Split>, is_read: bool, now_ms: u64) {
        if self.owners.is_some() && split.is_none() {
            let was_brief = now_ms < self.changed_ms + SPLIT_MS_MIN;
            self.whole_ms =
                if was_brief { WHOLE_MS_MAX.min(4 * self.whole_ms) } else { WHOLE_MS_MIN };
        }
        if self.owners.is_some() != split.is_some() || is_read && split.is_none() {
            self.changed_ms = now_ms;
        }
        self.owners = split.map(|split| split.owners);
    }

    pub(super) fn may_split(&self, now_ms: u64) -> bool {
        now_ms >= self.changed_ms + self.whole_ms
    }
}
