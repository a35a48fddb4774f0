//! Counters that are split over workers by escrow (O'Neil), or the demarcation protocol.
//!
//! A hot counter's count is its *pool*, in its own key, plus one *escrow* for each worker that uses
//! it, in a key of its own. A budget of 1,000 might be a pool of 940, with 30 at A and 30 at B. A
//! takes 5 from its own without asking anyone, and refills from the pool when it is short. Whatever
//! depends on the whole count *merges* them back into a plain number.
//!
//! The pool stays at the counter's home. Work that has no escrow comes to it there, and opens one
//! for the worker that it came from.
//!
//! - Neither the pool nor an escrow is ever negative.
//! - An escrow has a value exactly while its counter is split and lists it.
//! - Escrows are ordinary keys, changed by ordinary transactions. So a dead worker's is never lost,
//!   and the lease protocol knows nothing of this.

use leaseflow_protocol::workflow::{NotACounter, Stop, count_of};
use leaseflow_protocol::{Key, Space, Value};

use super::cell::IMAGE_OVERHEAD_BYTES;
use super::split::{Owner, Split, TAKES_PER_REFILL_MIN};
use super::transaction::Transaction;

/// A counter is split no further than this, which bounds the keys of a merge.
pub(super) const ESCROWS_MAX: usize = 1024;
/// Nor beyond where clearing its escrows, whose names are longer than its own, would take this
/// much of a journal entry. An import may replace a thousand counters.
const ESCROWS_BYTES_MAX: usize = 80 << 10;
/// More than one, so that a list shrinks after a cluster has. The newcomer waits for their claims.
const FOLDS_PER_NEWCOMER_MAX: usize = 4;

/// An escrow that a run has at hand.
struct Escrow {
    key: Key,
    held: i128,
}

fn escrows_max(counter: &str) -> usize {
    let name_bytes = 1 + Owner::PREFIX_BYTES + counter.len();
    ESCROWS_MAX.min(ESCROWS_BYTES_MAX / (IMAGE_OVERHEAD_BYTES + name_bytes))
}

impl Transaction<'_> {
    /// Reads a user's key, and leaves it a plain number if it was split.
    pub(super) fn merge(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        let value = self.read(Space::User, key)?;
        let Some(split) = value.as_deref().and_then(Split::decode) else { return Ok(value) };
        if self.peek(Space::User, key).is_none() {
            // It is a guess, and so would these escrows be.
            return Ok(Some(split.total([])));
        }
        // One escrow may be this run's own doing, over and over.
        self.chores += usize::from(split.owners.len() > 1);
        let total = Some(split.total(self.drain(&split.escrows(key))?));
        self.write(Space::User, key, total.clone());
        Ok(total)
    }

    /// Clears the escrows, and gives what they held. Every one is touched before any miss stops the
    /// run, so all are gathered at once. A run that speculates goes on, to find other counters' too.
    fn drain(&mut self, escrows: &[Key]) -> Result<Vec<Option<Value>>, Stop> {
        let drain_one = |escrow: &Key| {
            let value = self.read(Space::Escrow, escrow.name());
            self.write(Space::Escrow, escrow.name(), None);
            value
        };
        let values: Vec<_> = escrows.iter().map(drain_one).collect();
        values.into_iter().filter(|value| value.is_ok() || !self.speculates()).collect()
    }

    /// Returns to the pool a few escrows whose workers have gone. Every newcomer does this, so a
    /// counter has about as many escrows as it has had users at once, however their names change.
    fn fold_departed(&mut self, key: &str, split: &mut Split) -> Result<(), Stop> {
        let departed = split.owners.extract_if(.., |owner| self.has_departed(*owner));
        let escrows: Vec<Key> = (departed.take(FOLDS_PER_NEWCOMER_MAX))
            .map(|owner| Key::new(Space::Escrow, &owner.escrow_of(key)))
            .collect();
        split.pool = split.count(self.drain(&escrows)?);
        Ok(())
    }

    /// Writes a user's key, whatever it held.
    pub(super) fn replace(&mut self, key: &str, value: Option<Value>) {
        let split = self.peek(Space::User, key).flatten().and_then(|value| Split::decode(&value));
        for escrow in split.iter().flat_map(|split| split.escrows(key)) {
            self.write(Space::Escrow, escrow.name(), None);
        }
        self.write(Space::User, key, value);
    }

    /// Changes a counter by up to `change` without taking it below zero, and gives the change made.
    pub(super) fn count(
        &mut self,
        key: &str,
        change: i128,
    ) -> Result<Result<i128, NotACounter>, Stop> {
        let escrow = self.escrow_at_hand(key)?;
        if change == 0 {
            let value = if escrow.is_some() { None } else { self.read(Space::User, key)? };
            let plain = value.filter(|value| !Split::is_split(value));
            return Ok(count_of(plain.as_deref()).map(|_| 0));
        }
        if let Some(Escrow { key, held }) = escrow.as_ref().filter(|it| it.held + change >= 0) {
            self.write_escrow(key.name(), held + change);
            return Ok(Ok(change));
        }
        if self.count_in_pool(key, escrow, change)? {
            return Ok(Ok(change));
        }
        let Ok(count) = count_of(self.merge(key)?.as_deref()) else { return Ok(Err(NotACounter)) };
        let change = change.max(-count.max(0));
        if change != 0 {
            self.write(Space::User, key, Some((count + change).to_string().into()));
        }
        Ok(Ok(change))
    }

    /// Any escrow of the counter that was gathered, and has a value.
    fn escrow_at_hand(&mut self, counter: &str) -> Result<Option<Escrow>, Stop> {
        let whole = self.peek(Space::User, counter);
        // A run that wrote over the counter without its lease could not clear the escrows.
        if whole.as_ref().is_some_and(|whole| !whole.as_deref().is_some_and(Split::is_split)) {
            return Ok(None);
        }
        let is_escrow = |key: &&Key| Owner::of(key).is_some_and(|(_, of)| of == counter);
        // One that was gathered to be folded would otherwise be used instead, and so never go.
        let is_open = |key: &&Key| {
            self.peek(Space::Escrow, key.name()).flatten().is_some()
                && (whole.is_none() || Owner::of(key).is_some_and(|(it, _)| !self.has_departed(it)))
        };
        let Some(key) = self.gathered_keys().filter(is_escrow).find(is_open).cloned() else {
            let is_ungathered = whole.is_none() && !self.gathered_keys().any(|key| is_escrow(&key));
            return if is_ungathered { Err(self.miss_counter(counter)) } else { Ok(None) };
        };
        let held = count_of(self.read(Space::Escrow, key.name())?.as_deref());
        Ok(held.ok().map(|held| Escrow { key, held }))
    }

    /// Makes the change in the pool, and refills an escrow that is `short` or opens a new one.
    /// Does nothing, and says so, if the counter is better off as a plain number.
    fn count_in_pool(
        &mut self,
        key: &str,
        short: Option<Escrow>,
        change: i128,
    ) -> Result<bool, Stop> {
        let (value, needed) = (self.read(Space::User, key)?, -change.min(0));
        let escrow_owner = self.begin_count(key);
        let split = value.as_deref().and_then(Split::decode).or_else(|| {
            let pool = count_of(value.as_deref()).ok()?;
            // It starts only with room to spare, or it would be merged again at once.
            let is_worthwhile = escrow_owner.is_some()
                && pool >= needed * TAKES_PER_REFILL_MIN * ESCROWS_MAX as i128;
            is_worthwhile.then_some(Split { pool, owners: Vec::new() })
        });
        let Some(mut split) = split.filter(|split| split.pool >= needed) else { return Ok(false) };
        split.pool += change;
        if short.is_none() && escrow_owner.is_some_and(|it| !split.owners.contains(&it)) {
            self.fold_departed(key, &mut split)?;
        }
        let newcomer = escrow_owner
            .filter(|it| !split.owners.contains(it) && split.owners.len() < escrows_max(key));
        match (short, newcomer, split.refill(needed)) {
            (Some(_), _, None) => return Ok(false),
            (Some(Escrow { key, held }), _, Some(refill)) => {
                split.pool -= refill;
                self.write_escrow(key.name(), held + refill);
            }
            (None, Some(newcomer), Some(refill)) => {
                split.owners.push(newcomer);
                split.pool -= refill;
                self.write_escrow(&newcomer.escrow_of(key), refill);
            }
            (None, ..) => {}
        }
        self.write(Space::User, key, Some(split.encode()));
        Ok(true)
    }

    fn write_escrow(&mut self, name: &str, held: i128) {
        self.write(Space::Escrow, name, Some(held.to_string().into()));
    }
}
