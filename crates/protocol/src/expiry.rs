//! Values with deadlines: how one is stored, and when its time has come.
//!
//! Such a value is [its tag](Tag::Expiring), the deadline in eight bytes, and then its JSON. So
//! records, handoffs and backups know nothing of it.
//!
//! A deadline has passed only when two clocks say so, the request's and the store's. No one wrong
//! clock can therefore destroy a key.

use serde::{Deserialize, Serialize};

use crate::id::{encode_date, split_date};
use crate::{Space, Tag, Value};

/// The last moment that a JavaScript `Date` can hold.
pub const DEADLINE_MS_MAX: u64 = 8_640_000_000_000_000;
/// Clocks that are no further apart than this agree.
pub const CLOCK_TOLERANCE_MS: u64 = 100;

/// A user's number of milliseconds, rounded up, if it can be a deadline.
pub fn whole_ms(number_ms: f64) -> Option<u64> {
    (0.0..=DEADLINE_MS_MAX as f64).contains(&number_ms).then(|| number_ms.ceil() as u64)
}

/// What to store for `json` with that deadline, if it has one.
pub fn with_deadline(json: Value, deadline_ms: Option<u64>) -> Value {
    let Some(deadline_ms) = deadline_ms else { return json };
    [&[Tag::Expiring as u8], &encode_date(deadline_ms)[..], &json].concat().into()
}

/// The deadline and the JSON, if a user's stored value has a deadline.
#[inline]
pub fn split_deadline(stored: &[u8]) -> Option<(u64, &[u8])> {
    split_date(Tag::Expiring.strip(stored)?)
}

/// The deadline of a record's value. Only users' keys have them.
#[inline]
pub fn deadline_of(space: Space, stored: Option<&[u8]>) -> Option<u64> {
    Some(split_deadline(stored.filter(|_| space == Space::User)?)?.0)
}

/// What follows `"value":` in an object that shows a user's stored value.
pub fn spelled(stored: &Value) -> Value {
    let Some((deadline_ms, json)) = split_deadline(stored) else { return stored.clone() };
    [json, format!(r#","expiresAtMs":{deadline_ms}"#).as_bytes()].concat().into()
}

/// Whether a user's stored value has no deadline, or one after `now_ms`.
pub fn is_unexpired(stored: &[u8], now_ms: u64) -> bool {
    split_deadline(stored).is_none_or(|(deadline_ms, _)| deadline_ms > now_ms)
}

/// What a worker knows of the store's wall clock at one moment. The default knows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreTime {
    /// It shows at least this.
    pub earliest_ms: u64,
    /// And at most this.
    pub latest_ms: u64,
}

impl Default for StoreTime {
    fn default() -> Self {
        Self { earliest_ms: 0, latest_ms: u64::MAX }
    }
}

impl StoreTime {
    /// Known exactly.
    pub fn at(unix_ms: u64) -> Self {
        Self { earliest_ms: unix_ms, latest_ms: unix_ms }
    }

    /// The last deadline that has surely passed for a request made at `now_ms`.
    pub fn passed_ms(self, now_ms: u64) -> u64 {
        now_ms.min(self.earliest_ms + CLOCK_TOLERANCE_MS)
    }

    /// Whether the deadline has passed for a request made at `now_ms`. `None` if that takes a
    /// better reading of the store's clock.
    pub fn has_passed(self, deadline_ms: u64, now_ms: u64) -> Option<bool> {
        if deadline_ms <= self.passed_ms(now_ms) {
            return Some(true);
        }
        (deadline_ms > now_ms.min(self.latest_ms)).then_some(false)
    }
}

/// How far behind the store's clock a worker's was, when it took a request. Only that worker can
/// tell: to another, a slow clock looks like a request that has waited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockLag(u64);

impl ClockLag {
    /// The clocks agreed, or the worker's was ahead.
    pub const NONE: Self = Self(0);
    /// The worker had yet to read the store's.
    pub const UNKNOWN: Self = Self(u64::MAX);

    /// Of a clock that shows `own_ms` when the store's shows at least `store_ms`.
    pub fn between(own_ms: u64, store_ms: u64) -> Self {
        let lag_ms = store_ms.saturating_sub(own_ms);
        if lag_ms > CLOCK_TOLERANCE_MS { Self(lag_ms) } else { Self::NONE }
    }

    /// What a `ttlMs` counts from, in a request made at `now_ms`. In doubt, a key lives longer.
    pub fn start_ms(self, now_ms: u64, store: StoreTime) -> u64 {
        match self {
            Self::UNKNOWN => now_ms + Self::between(now_ms, store.earliest_ms).0,
            Self(lag_ms) => now_ms.saturating_add(lag_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_layout_never_changes() {
        let stored = with_deadline("{}".into(), Some(0x0102));
        assert_eq!(&stored[..], b"\x01\0\0\0\0\0\0\x01\x02{}");
        assert_eq!(split_deadline(&stored), Some((0x0102, &b"{}"[..])));
        assert_eq!(deadline_of(Space::Queue, Some(&stored)), None);
    }

    #[test]
    fn a_deadline_passes_only_by_both_clocks() {
        let store = StoreTime { earliest_ms: 1000, latest_ms: 2000 };
        assert_eq!(store.has_passed(1100, 1100), Some(true));
        assert_eq!(store.has_passed(900, 899), Some(false));
        assert_eq!(store.has_passed(2001, 9000), Some(false));
        assert_eq!(store.has_passed(1101, 9000), None);
    }
}
