//! Values with deadlines: how one is stored, and when its time has come.
//!
//! Such a value is [its tag](Tag::Expiring), the deadline in eight bytes, and then its JSON. So
//! records, handoffs and backups know nothing of it.
//!
//! The time is an interval, as in Spanner. A life ends by its [`Earliest`] bound, and begins at its
//! [`Latest`]. Between the two, nobody knows whether a deadline has passed. The engine's
//! `relay/timekeeping.rs` has the rule for acting on them.

use serde::{Deserialize, Serialize};

use crate::id::{encode_date, split_date};
use crate::{Space, Tag, Value};

/// The last moment that a JavaScript `Date` can hold.
pub const DEADLINE_MS_MAX: u64 = 8_640_000_000_000_000;
/// Clocks that are no further apart than this agree.
pub const CLOCK_TOLERANCE_MS: u64 = 100;
/// The most that a life may gain from the clock of the worker that takes its request.
pub const LEAD_MS_MAX: u64 = 60_000;
/// And from any other clock. A slow reading, or an election, leaves about as much in doubt.
const DOUBT_MS_MAX: u64 = 2000;

/// A user's number of milliseconds, rounded up, if it can be a deadline.
pub fn whole_ms(number_ms: f64) -> Option<u64> {
    (0.0..=DEADLINE_MS_MAX as f64).contains(&number_ms).then(|| number_ms.ceil() as u64)
}

/// What to store for `json` with that deadline, if it has one.
pub fn with_deadline(json: Value, deadline_ms: Option<u64>) -> Value {
    let Some(deadline_ms) = deadline_ms else { return json };
    [&[Tag::Expiring as u8], &encode_date(deadline_ms)[..], &json].concat().into()
}

/// The same, in a cluster whose [expiry horizon](crate::membership::View::expired_before_ms) is
/// `horizon_ms`. Clocks that were ahead may have left that beyond the deadline, and it never falls.
/// The value is then *sheltered*: it is wrapped once more, with a date that the store keeps it until.
pub fn sheltered(json: Value, deadline_ms: u64, horizon_ms: u64) -> Value {
    let stored = with_deadline(json, Some(deadline_ms));
    with_deadline(stored, (deadline_ms < horizon_ms).then_some(horizon_ms))
}

/// Any value that another cluster stored, as one with this horizon must store it.
pub fn resheltered(space: Space, stored: Value, horizon_ms: u64) -> Value {
    match split_deadline(&stored).filter(|_| space == Space::User) {
        Some((at_ms, json)) if kept_until_ms(&stored) != Some(at_ms.max(horizon_ms)) => {
            sheltered(json.into(), at_ms, horizon_ms)
        }
        _ => stored,
    }
}

/// What an expired key holds until the store drops it, so that a run can tell when it expired. It is a
/// sheltered value whose own deadline is 0, so every clock takes it for expired.
pub fn tombstone(deadline_ms: u64) -> Value {
    sheltered("null".into(), 0, deadline_ms)
}

/// Whether a user's stored value is a [`tombstone`]. [`kept_until_ms`] then gives the key's deadline.
#[inline]
pub fn is_tombstone(stored: &[u8]) -> bool {
    split_deadline(stored).is_some_and(|(deadline_ms, _)| deadline_ms == 0)
}

/// The deadline and the JSON, if a user's stored value has a deadline.
#[inline]
pub fn split_deadline(stored: &[u8]) -> Option<(u64, &[u8])> {
    let outer = split_first_date(stored)?;
    Some(split_first_date(outer.1).unwrap_or(outer))
}

/// When the store may drop a user's stored value: its deadline, unless it is [`sheltered`].
#[inline]
pub fn kept_until_ms(stored: &[u8]) -> Option<u64> {
    Some(split_first_date(stored)?.0)
}

#[inline]
fn split_first_date(stored: &[u8]) -> Option<(u64, &[u8])> {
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

/// A lower bound on the time, in Unix milliseconds. No one clock that is ahead raises it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Earliest(u64);

impl Earliest {
    /// The last deadline that has passed, for one whose own clock shows `own_ms`.
    pub fn passed_ms(self, own_ms: u64) -> u64 {
        own_ms.clamp(self.0, self.0.saturating_add(CLOCK_TOLERANCE_MS))
    }
}

/// An upper bound on the time. No one clock that is behind lowers it, and nor does a pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Latest(u64);

impl Latest {
    /// The end of a life that begins now.
    pub fn after_ms(self, life_ms: u64) -> u64 {
        self.0.saturating_add(life_ms).min(DEADLINE_MS_MAX)
    }

    /// The latest that it can have been, so long ago.
    pub fn before_ms(self, age_ms: u64) -> u64 {
        self.0.saturating_sub(age_ms)
    }
}

/// What a worker knows of the store's time at one moment. The default knows nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreTime {
    /// It is at least this.
    pub earliest: Earliest,
    /// And at most this, if that is known.
    pub latest: Option<Latest>,
    /// A life that begins by this is not too long. It ends none.
    reached_ms: u64,
    /// The lower bound as it was read, before this machine's clock counted on from it.
    read: Earliest,
}

impl StoreTime {
    /// From its two bounds.
    pub fn between(earliest_ms: u64, latest_ms: u64) -> Self {
        Self {
            earliest: Earliest(earliest_ms),
            latest: Some(Latest(latest_ms)),
            reached_ms: earliest_ms,
            read: Earliest(earliest_ms),
        }
    }

    /// So much later, by this machine's clock alone.
    #[must_use]
    pub fn counted_on(self, elapsed_ms: u64) -> Self {
        Self {
            earliest: Earliest(self.earliest.0 + elapsed_ms),
            latest: self.latest.map(|it| Latest(it.0 + elapsed_ms)),
            reached_ms: self.reached_ms + elapsed_ms,
            read: self.read,
        }
    }

    /// Whether the reading had itself reached this deadline. No key ends without that.
    pub fn was_read_past(self, deadline_ms: u64) -> bool {
        deadline_ms <= self.read.passed_ms(deadline_ms)
    }

    /// For a worker that has counted on to `reached_ms` from a lower bound, which has since fallen.
    #[must_use]
    pub fn having_reached(self, reached_ms: u64) -> Self {
        Self { reached_ms: self.reached_ms.max(reached_ms), ..self }
    }

    /// Known exactly.
    pub fn at(unix_ms: u64) -> Self {
        Self::between(unix_ms, unix_ms)
    }

    /// When a request was taken, by a clock that showed `now_ms` and had this `lag`. While the
    /// clocks agree, that is `now_ms`.
    pub fn when_taken(self, now_ms: u64, lag: ClockLag) -> Option<Latest> {
        let lag = match lag {
            ClockLag::UNKNOWN => ClockLag::between(now_ms, self.latest?.0),
            known => known,
        };
        let taken_ms = lag.corrected_ms(now_ms);
        let is_ahead = |latest: &Latest| taken_ms.saturating_sub(latest.0) > CLOCK_TOLERANCE_MS;
        Some(self.latest.filter(is_ahead).unwrap_or(Latest(taken_ms)))
    }

    /// A date for such a request: `now_ms`, unless both bounds show that clock to be wrong.
    pub fn date_ms(self, now_ms: u64, lag: ClockLag) -> u64 {
        self.when_taken(now_ms, lag).map_or(now_ms, |it| it.0.min(now_ms.max(self.reached_ms)))
    }

    /// Where a life begins for such a request. `None` if that may be far ahead of the true time.
    pub fn life_start(self, now_ms: u64, lag: ClockLag) -> Option<Latest> {
        let by_own_clock_ms = now_ms.max(self.reached_ms).saturating_add(DOUBT_MS_MAX);
        let limit_ms = by_own_clock_ms.min(self.reached_ms.saturating_add(LEAD_MS_MAX));
        // With no bounds here, only the worker that took it has compared the clocks.
        let limit_ms = if self.latest.is_some() { limit_ms } else { by_own_clock_ms };
        self.when_taken(now_ms, lag).filter(|start| start.0 <= limit_ms)
    }

    /// Whether the deadline has passed for such a request. `None` if the clocks leave that open.
    pub fn has_passed(self, deadline_ms: u64, now_ms: u64, lag: ClockLag) -> Option<bool> {
        let is_after = |bound: Option<Latest>| bound.is_some_and(|it| deadline_ms > it.0);
        let taken = self.when_taken(now_ms, lag);
        if is_after(taken) {
            return Some(false);
        }
        if deadline_ms <= self.earliest.passed_ms(taken.map_or(now_ms, |it| it.0)) {
            return Some(true);
        }
        is_after(self.latest).then_some(false)
    }
}

/// How far a worker's clock was behind the [`Latest`] time, when it took a request. Only that worker
/// can tell: to another, a slow clock looks like a request that has waited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockLag(u64);

impl ClockLag {
    /// The clocks agreed, or the worker's was ahead.
    pub const NONE: Self = Self(0);
    /// The worker had yet to read the store's in its tenure.
    pub const UNKNOWN: Self = Self(u64::MAX);

    /// Of a clock that shows `own_ms` when the time is at most `latest_ms`.
    pub fn between(own_ms: u64, latest_ms: u64) -> Self {
        let lag_ms = latest_ms.saturating_sub(own_ms);
        if lag_ms > CLOCK_TOLERANCE_MS { Self(lag_ms) } else { Self::NONE }
    }

    /// A reading of that clock, plus whatever it is known to lag.
    pub fn corrected_ms(self, own_ms: u64) -> u64 {
        if self == Self::UNKNOWN { own_ms } else { own_ms.saturating_add(self.0) }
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
    fn nor_does_that_of_a_sheltered_value() {
        let stored = sheltered("{}".into(), 2, 3);
        assert_eq!(&stored[..], b"\x01\0\0\0\0\0\0\0\x03\x01\0\0\0\0\0\0\0\x02{}");
        assert_eq!(split_deadline(&stored), Some((2, &b"{}"[..])));
        assert_eq!(kept_until_ms(&stored), Some(3));
        assert_eq!(sheltered("{}".into(), 3, 3), with_deadline("{}".into(), Some(3)));
    }

    #[test]
    fn nor_does_that_of_a_tombstone_which_stays_one_in_another_cluster() {
        let stored = tombstone(3);
        assert_eq!(&stored[..], b"\x01\0\0\0\0\0\0\0\x03\x01\0\0\0\0\0\0\0\0null");
        assert!(!is_unexpired(&stored, 0));
        assert!([0, 9].iter().all(|it| is_tombstone(&resheltered(
            Space::User,
            stored.clone(),
            *it
        ))));
    }

    #[test]
    fn a_deadline_passes_only_by_both_clocks() {
        let store = StoreTime::between(1000, 2000);
        assert_eq!(store.has_passed(1100, 1100, ClockLag::NONE), Some(true));
        assert_eq!(store.has_passed(900, 899, ClockLag::NONE), Some(false));
        assert_eq!(store.has_passed(2001, 9000, ClockLag::NONE), Some(false));
        assert_eq!(store.has_passed(1101, 9000, ClockLag::NONE), None);
    }

    #[test]
    fn no_one_wrong_clock_dates_a_request() {
        let date_ms = |now_ms, [earliest_ms, latest_ms]: [u64; 2]| {
            let lag = ClockLag::between(now_ms, latest_ms);
            StoreTime::between(earliest_ms, latest_ms).date_ms(now_ms, lag)
        };
        assert_eq!([date_ms(1000, [5000, 5000]), date_ms(9000, [5000, 5000])], [5000; 2]);
        assert_eq!([date_ms(5000, [1000, 5000]), date_ms(5000, [5000, 9000])], [5000; 2]);
    }

    #[test]
    fn with_no_upper_bound_no_life_begins_and_no_key_is_shown() {
        let store = StoreTime::default();
        assert_eq!(store.when_taken(1000, ClockLag::UNKNOWN), None);
        assert_eq!(store.has_passed(9000, 1000, ClockLag::UNKNOWN), None);
    }
}
