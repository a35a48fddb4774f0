//! Backing off from splitting a key whose whole value is often wanted.

use crate::layers::counters::{Owner, Split};
use crate::transaction::Counting;

/// A key stays whole for a while after its value was wanted, in case it is wanted again.
const WHOLE_MS_MIN: u64 = 100;
const WHOLE_MS_MAX: u64 = 60_000;
/// A split that is merged sooner than this was not worth making.
const SPLIT_MS_MIN: u64 = 1000;

/// How a hot key has fared with being split, at its home.
pub(super) struct Splitting {
    /// Who has escrows, while it is split.
    pub owners: Option<Vec<Owner>>,
    /// When it was split. While it is whole, when it was last merged or read.
    changed_ms: u64,
    whole_ms: u64,
    /// When it was last a plain value that was split for its rate, or ready to be, if that is recent.
    spread_ms: Option<u64>,
    /// Its last part added to it, with a plain get and put.
    pub is_added_to: bool,
}

impl Splitting {
    pub(super) fn new(now_ms: u64) -> Self {
        Self {
            owners: None,
            changed_ms: now_ms,
            whole_ms: WHOLE_MS_MIN,
            spread_ms: None,
            is_added_to: false,
        }
    }

    pub(super) fn record(
        &mut self,
        split: Option<Split>,
        counting: Counting,
        is_crowd: bool,
        now_ms: u64,
    ) {
        if self.owners.is_some() && split.is_none() {
            let was_brief = now_ms < self.changed_ms + SPLIT_MS_MIN;
            self.whole_ms =
                if was_brief { WHOLE_MS_MAX.min(4 * self.whole_ms) } else { WHOLE_MS_MIN };
        }
        if self.owners.is_some() != split.is_some() || counting.is_read && split.is_none() {
            self.changed_ms = now_ms;
        }
        let is_ready = counting.is_added_to && self.may_split(now_ms);
        let is_plain = split.as_ref().map_or(is_ready, Split::is_plain);
        self.is_added_to = counting.is_added_to;
        self.spread_ms = match is_plain && (is_crowd || self.is_spread_out()) {
            true => Some(now_ms),
            false => self.spread_ms.filter(|spread_ms| now_ms < spread_ms + SPLIT_MS_MIN),
        };
        self.owners = split.map(|split| split.owners);
    }

    pub(super) fn may_split(&self, now_ms: u64) -> bool {
        now_ms >= self.changed_ms + self.whole_ms
    }

    /// Whether it is a plain value whose work should be left where it enters. That outlasts a merge.
    pub(super) fn is_spread_out(&self) -> bool {
        self.spread_ms.is_some()
    }
}
