//! Keys with deadlines.
//!
//! **Expiry is a write.** `tx.now` comes from whichever worker took the request, and does not rise
//! along the serial order. If expiry only filtered reads, a key could be seen gone and then alive.
//! So the first run to find a deadline passed deletes the key, under its lease, even if that run
//! then aborts. Clocks decide when a key goes, and never whether the history is serializable.
//!
//! A run that comes later may have an earlier `tx.now`. So the key is left a tombstone with its
//! deadline, and a run that meets one is dated anew: see `execute/dating.rs`.
//!
//! Listings and exports only filter, which takes a cutoff: see `commit/cutoffs.rs`.
//! The store drops the keys that nobody touches: see `relay/reclaiming.rs`.

use leaseflow_protocol::expiry::{
    CLOCK_TOLERANCE_MS, ClockLag, LEAD_MS_MAX, sheltered, split_deadline, tombstone,
};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::workflow::{Deadline, NotACounter, Stop, count_of};
use leaseflow_protocol::{Space, Value};

use super::counters::{Counters, read_whole, replace};
use crate::transaction::Transaction;

/// No run keeps a date that is older than this. It is half the least time for which the store keeps
/// a key after its deadline, so a run that could be misled by a key's absence finds its tombstone.
pub(crate) const DATE_AGE_MS_MAX: u64 = 30_000;

/// The time, for one run.
#[derive(Clone, Copy)]
pub(crate) struct Expiry<'a> {
    /// `tx.now`.
    pub now_ms: u64,
    /// Of the clock that gave it.
    pub lag: ClockLag,
    pub view: &'a View,
}

impl Expiry<'_> {
    /// A user's key as JSON, and its deadline.
    #[inline]
    pub(crate) fn read(
        self,
        keys: &mut Transaction<'_>,
        key: &str,
    ) -> Result<Option<(Value, Option<u64>)>, Stop> {
        let Some(stored) = read_whole(keys, key)? else { return Ok(None) };
        let Some((deadline_ms, json)) = split_deadline(&stored) else {
            return Ok(Some((stored, None)));
        };
        let is_guess = keys.peek(Space::User, key).is_none();
        match self.has_passed(keys, deadline_ms) {
            Some(true) if !is_guess => {
                keys.delete_regardless(key, self.tombstone(keys, deadline_ms));
                Ok(None)
            }
            None if !is_guess => Err(time_unknown(keys, "a key may have expired")),
            _ => {
                keys.note_deadline(key, deadline_ms);
                Ok(Some((json.into(), Some(deadline_ms))))
            }
        }
    }

    /// The same, but only if the key is at hand with a deadline. Other layers then find it gone.
    pub(crate) fn read_if_expiring(
        self,
        keys: &mut Transaction<'_>,
        key: &str,
    ) -> Result<Option<(Value, Option<u64>)>, Stop> {
        let expires = keys.holds(Space::User, key, |stored| split_deadline(stored).is_some());
        if expires { self.read(keys, key) } else { Ok(None) }
    }

    pub(crate) fn write(
        self,
        keys: &mut Transaction<'_>,
        key: &str,
        json: Value,
        deadline: Deadline,
    ) -> Result<(), Stop> {
        let deadline_ms = match deadline {
            Deadline::At { unix_ms } => unix_ms,
            Deadline::After { ttl_ms } => self.after_ms(keys, ttl_ms)?,
        };
        let stored = match self.has_passed(keys, deadline_ms) {
            Some(true) => self.tombstone(keys, deadline_ms),
            _ => Some(sheltered(json, deadline_ms, self.view.expired_before_ms)),
        };
        replace(keys, key, stored);
        Ok(())
    }

    /// What a key holds once that deadline has passed. It is nothing if no run can have an earlier date.
    fn tombstone(self, keys: &Transaction<'_>, deadline_ms: u64) -> Option<Value> {
        let age_ms = keys.store_time.earliest.passed_ms(0).saturating_sub(deadline_ms);
        let is_needed = age_ms < 2 * DATE_AGE_MS_MAX && deadline_ms >= self.view.expired_before_ms;
        is_needed.then(|| tombstone(deadline_ms))
    }

    /// `None` if the clocks leave that open.
    fn has_passed(self, keys: &mut Transaction<'_>, deadline_ms: u64) -> Option<bool> {
        let has_passed = keys.store_time.has_passed(deadline_ms, self.now_ms, self.lag);
        if has_passed == Some(true) {
            keys.deadlines.note_passed(deadline_ms);
            keys.deadlines.last_ended_ms = keys.deadlines.last_ended_ms.max(deadline_ms);
        }
        has_passed
    }

    /// As [`Counters::count`]. A counter with a deadline keeps it, and is never split.
    pub(crate) fn count(
        self,
        counters: &Counters<'_>,
        keys: &mut Transaction<'_>,
        key: &str,
        change: i128,
    ) -> Result<Result<i128, NotACounter>, Stop> {
        if let Some((json, Some(deadline_ms))) = self.read_if_expiring(keys, key)? {
            let Ok(count) = count_of(Some(&json)) else { return Ok(Err(NotACounter)) };
            let change = change.max(-count.max(0));
            if change != 0 {
                let json = (count + change).to_string().into();
                let stored = sheltered(json, deadline_ms, self.view.expired_before_ms);
                keys.write(Space::User, key, Some(stored));
            }
            return Ok(Ok(change));
        }
        counters.count(keys, key, change)
    }

    /// What a timer's delay counts from. Its workflow may rely on that being no earlier than `tx.now`.
    pub(crate) fn delay_start_ms(self, keys: &mut Transaction<'_>) -> Result<u64, Stop> {
        if self.now_ms > self.after_ms(keys, LEAD_MS_MAX)? {
            return Err(time_unknown(keys, "afterMs counts from now"));
        }
        Ok(self.after_ms(keys, 0)?.max(self.now_ms))
    }

    /// The end of a life that begins with this run, however long its request has waited.
    fn after_ms(self, keys: &mut Transaction<'_>, life_ms: u64) -> Result<u64, Stop> {
        let time = keys.store_time;
        let has_waited = |latest_ms: &u64| {
            let taken = time.when_taken(self.now_ms, self.lag);
            taken.is_some_and(|it| *latest_ms > it.after_ms(CLOCK_TOLERANCE_MS))
        };
        let present_ms = time.latest.map(|it| it.after_ms(0)).filter(has_waited);
        let lag = present_ms.map_or(self.lag, |it| ClockLag::between(self.now_ms, it));
        let start = time.life_start(self.now_ms, lag);
        keys.deadlines.counts_from_now |= start.is_some();
        let unknown = || time_unknown(keys, "ttlMs and afterMs count from now");
        Ok(start.ok_or_else(unknown)?.after_ms(life_ms))
    }
}

fn time_unknown(keys: &mut Transaction<'_>, need: &str) -> Stop {
    let reason = format!(
        "{need}, but the cluster's clocks disagree or cannot be read; try again, and check the \
         clocks if this lasts"
    );
    keys.refuse(Problem::new(Code::Unavailable, reason))
}
