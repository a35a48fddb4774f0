//! Keys with deadlines.
//!
//! **Expiry is a write.** `tx.now` comes from whichever worker took the request, and does not rise
//! along the serial order. If expiry only filtered reads, a key could be seen gone and then alive.
//! So the first run to find a deadline passed deletes the key, under its lease, even if that run
//! then aborts. Clocks decide when a key goes, and never whether the history is serializable.
//!
//! The store drops the keys that nobody touches: see `relay/reclaiming.rs`.

use leaseflow_protocol::expiry::{
    ClockLag, DEADLINE_MS_MAX, StoreTime, split_deadline, with_deadline,
};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::workflow::{Deadline, NotACounter, Stop, count_of};
use leaseflow_protocol::{Space, Value};

use super::counters::{Counters, read_whole, replace};
use crate::transaction::Transaction;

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
        match keys.store_time.has_passed(deadline_ms, self.now_ms) {
            Some(true) if !is_guess => {
                keys.delete_regardless(Space::User, key);
                Ok(None)
            }
            None if !is_guess => {
                let reason =
                    "a key may have expired, but the store's clock cannot be read; try again";
                Err(keys.refuse(Problem::new(Code::Unavailable, reason)))
            }
            _ => Ok(Some((json.into(), Some(deadline_ms)))),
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
        let allowed = self.view.version.require(ClusterVersion::EXPIRY, "a key with a deadline");
        allowed.map_err(|problem| keys.refuse(problem))?;
        let deadline_ms = self.deadline_ms(deadline, keys.store_time);
        let has_passed = deadline_ms <= keys.store_time.passed_ms(self.now_ms);
        if !has_passed && deadline_ms < self.view.expired_before_ms {
            let reason = "a deadline is still ahead by one worker's clock, and long past by the \
                          store's; check the clocks, and try again";
            return Err(keys.refuse(Problem::new(Code::Unavailable, reason)));
        }
        replace(keys, key, (!has_passed).then(|| with_deadline(json, Some(deadline_ms))));
        Ok(())
    }

    /// As [`Counters::count`]. A counter with a deadline keeps it, and is never split.
    pub(crate) fn count(
        self,
        counters: &Counters<'_>,
        keys: &mut Transaction<'_>,
        key: &str,
        change: i128,
    ) -> Result<Result<i128, NotACounter>, Stop> {
        if let Some((json, deadline_ms)) = self.read_if_expiring(keys, key)? {
            let Ok(count) = count_of(Some(&json)) else { return Ok(Err(NotACounter)) };
            let change = change.max(-count.max(0));
            if change != 0 {
                let json = (count + change).to_string().into();
                keys.write(Space::User, key, Some(with_deadline(json, deadline_ms)));
            }
            return Ok(Ok(change));
        }
        counters.count(keys, key, change)
    }

    /// A clock that is behind must not cut a key's life short.
    fn deadline_ms(self, deadline: Deadline, store: StoreTime) -> u64 {
        let from_ms = self.lag.start_ms(self.now_ms, store);
        match deadline {
            Deadline::At { unix_ms } => unix_ms,
            Deadline::After { ttl_ms } => from_ms.saturating_add(ttl_ms).min(DEADLINE_MS_MAX),
        }
    }
}
