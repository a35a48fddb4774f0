//! Counters that are split over workers by escrow.
//!
//! A hot counter's count is its *pool*, in its own key, plus one *portion* for
//! each worker that uses it, in a key of its own. None of them is ever negative.
//! So a worker adds to its portion, and takes from it, without asking anyone.
//! Whatever depends on the whole count *merges* them back into a plain number.
//!
//! The counter's own key stays at home, and work that has no portion comes to it and
//! uses the pool. Portions are opened there, for the *guests* that such work comes from.
//!
//! A portion has a value exactly while its counter is split and lists it.
//!
//! Portions are ordinary keys, changed by ordinary transactions. That is why a
//! dead worker's portion is never lost, and the lease protocol knows nothing of this.

use leaseflow_protocol::workflow::{NotACounter, Stop, count_of};
use leaseflow_protocol::{Key, Space, Value};

use super::split::{Owner, Split, TAKES_PER_REFILL_MIN};
use super::transaction::Transaction;

/// A counter is split no further than this, which bounds the keys of a merge.
pub(super) const PORTIONS_MAX: usize = 1024;

/// A portion that a run has at hand.
struct Portion {
    key: Key,
    held: i128,
}

impl Transaction<'_> {
    /// Reads a user's key, and leaves it a plain number if it was split.
    pub(super) fn merge(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        let value = self.read(Space::User, key)?;
        let Some(split) = value.as_deref().and_then(Split::decode) else { return Ok(value) };
        // Every portion is touched before any miss stops the run, so all are gathered at once.
        let portions: Vec<_> = (split.portions(key).iter())
            .map(|portion| {
                let value = self.read(Space::Portion, portion.name());
                self.write(Space::Portion, portion.name(), None);
                value
            })
            .collect();
        let total = Some(split.total(portions.into_iter().collect::<Result<Vec<_>, Stop>>()?));
        self.write(Space::User, key, total.clone());
        Ok(total)
    }

    /// Writes a user's key, whatever it held.
    pub(super) fn replace(&mut self, key: &str, value: Option<Value>) {
        let split = self.peek(Space::User, key).flatten().and_then(|value| Split::decode(&value));
        for portion in split.iter().flat_map(|split| split.portions(key)) {
            self.write(Space::Portion, portion.name(), None);
        }
        self.write(Space::User, key, value);
    }

    /// Changes a counter by up to `change` without taking it below zero, and gives the change made.
    pub(super) fn count(
        &mut self,
        key: &str,
        change: i128,
    ) -> Result<Result<i128, NotACounter>, Stop> {
        let portion = self.portion_at_hand(key)?;
        if change == 0 {
            let value = if portion.is_some() { None } else { self.read(Space::User, key)? };
            let plain = value.filter(|value| !Split::is_split(value));
            return Ok(count_of(plain.as_deref()).map(|_| 0));
        }
        if let Some(Portion { key, held }) = portion.as_ref().filter(|it| it.held + change >= 0) {
            self.write_portion(key.name(), held + change);
            return Ok(Ok(change));
        }
        if self.count_in_pool(key, portion, change)? {
            return Ok(Ok(change));
        }
        let Ok(count) = count_of(self.merge(key)?.as_deref()) else { return Ok(Err(NotACounter)) };
        let change = change.max(-count.max(0));
        if change != 0 {
            self.write(Space::User, key, Some((count + change).to_string().into()));
        }
        Ok(Ok(change))
    }

    /// Any portion of the counter that was gathered, and has a value.
    fn portion_at_hand(&mut self, counter: &str) -> Result<Option<Portion>, Stop> {
        let whole = self.peek(Space::User, counter);
        // A run that wrote over the counter without its lease could not clear the portions.
        if whole.as_ref().is_some_and(|whole| !whole.as_deref().is_some_and(Split::is_split)) {
            return Ok(None);
        }
        let is_portion = |key: &&Key| Owner::of(key).is_some_and(|(_, of)| of == counter);
        let is_open = |key: &&Key| self.peek(Space::Portion, key.name()).flatten().is_some();
        let Some(key) = self.gathered_keys().filter(is_portion).find(is_open).cloned() else {
            let is_stray = whole.is_none() && !self.gathered_keys().any(|key| is_portion(&key));
            return if is_stray { Err(self.miss_counter(counter)) } else { Ok(None) };
        };
        let held = count_of(self.read(Space::Portion, key.name())?.as_deref());
        Ok(held.ok().map(|held| Portion { key, held }))
    }

    /// Makes the change in the pool, and refills a portion that is `short` or opens the guest's.
    /// Does nothing, and says so, if the counter is better off as a plain number.
    fn count_in_pool(
        &mut self,
        key: &str,
        short: Option<Portion>,
        change: i128,
    ) -> Result<bool, Stop> {
        let (value, needed) = (self.read(Space::User, key)?, -change.min(0));
        let guest = self.begin_count(key);
        let split = value.as_deref().and_then(Split::decode).or_else(|| {
            let pool = count_of(value.as_deref()).ok()?;
            // It starts only with room to spare, or it would be merged again at once.
            let is_worthwhile =
                guest.is_some() && pool >= needed * TAKES_PER_REFILL_MIN * PORTIONS_MAX as i128;
            is_worthwhile.then_some(Split { pool, owners: Vec::new() })
        });
        let Some(mut split) = split.filter(|split| split.pool >= needed) else { return Ok(false) };
        split.pool += change;
        let newcomer =
            guest.filter(|it| !split.owners.contains(it) && split.owners.len() < PORTIONS_MAX);
        match (short, newcomer, split.refill(needed)) {
            (Some(_), _, None) => return Ok(false),
            (Some(Portion { key, held }), _, Some(refill)) => {
                split.pool -= refill;
                self.write_portion(key.name(), held + refill);
            }
            (None, Some(newcomer), Some(refill)) => {
                split.owners.push(newcomer);
                split.pool -= refill;
                self.write_portion(&newcomer.portion_of(key), refill);
            }
            (None, ..) => {}
        }
        self.write(Space::User, key, Some(split.encode()));
        Ok(true)
    }

    fn write_portion(&mut self, name: &str, held: i128) {
        self.write(Space::Portion, name, Some(held.to_string().into()));
    }
}
