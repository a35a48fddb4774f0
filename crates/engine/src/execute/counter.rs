//! Counters that are split over workers by escrow.
//!
//! A hot counter's count is its *pool*, in its own key, plus one *portion* for
//! each worker that uses it, in a key of its own. None of them is ever negative.
//! So a worker adds to its portion, and takes from it, without asking anyone.
//! Whatever depends on the whole count *merges* them back into a plain number.
//!
//! A portion has a value exactly while its counter is split and lists it.
//!
//! Portions are ordinary keys, changed by ordinary transactions. That is why a
//! dead worker's portion is never lost, and the lease protocol knows nothing of this.

use leaseflow_protocol::workflow::{NotACounter, Stop, count_of};
use leaseflow_protocol::{Key, Space, Value};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::transaction::Transaction;
use crate::Counter;

/// No JSON starts with this.
const SPLIT_TAG: u8 = 0;
/// A counter is merged rather than split further than this, which bounds the keys of a merge.
pub(super) const PORTIONS_MAX: usize = 1024;
/// A portion is not worth its trip unless it covers this many takes.
const TAKES_PER_REFILL_MIN: i128 = 4;
/// A refill leaves enough for at least this many others.
const REFILLS_IN_POOL_MIN: i128 = 32;

/// Names a worker's portions. It comes from the worker's name, so it outlasts tenures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner(u32);

impl Owner {
    pub(crate) fn named(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()) as u32)
    }

    pub(super) fn portion_of(self, counter: &str) -> String {
        format!("{:08x}{counter}", self.0)
    }

    /// The counter, if `key` is this worker's portion of one.
    pub(crate) fn counter_of(self, key: &Key) -> Option<Key> {
        let (owner, counter) = parse_portion(key)?;
        (owner == self).then(|| Key::user(counter))
    }
}

fn parse_portion(key: &Key) -> Option<(Owner, &str)> {
    let name = (key.space() == Space::Portion).then(|| key.name())?;
    let (owner, counter) = name.split_at_checked(8)?;
    Some((Owner(u32::from_str_radix(owner, 16).ok()?), counter))
}

/// The value of a counter's own key while it is split.
#[derive(Debug, Serialize, Deserialize)]
pub struct Split {
    pub(super) pool: i128,
    pub(super) owners: Vec<Owner>,
}

impl Split {
    /// `None` if the value is plain JSON.
    pub fn decode(value: &[u8]) -> Option<Self> {
        postcard::from_bytes(value.strip_prefix(&[SPLIT_TAG])?).ok()
    }

    pub(super) fn encode(&self) -> Value {
        postcard::to_extend(self, vec![SPLIT_TAG]).expect("a split can be encoded").into()
    }

    /// The keys that hold the rest of the count.
    pub fn portions(&self, counter: &str) -> Vec<Key> {
        self.owners
            .iter()
            .map(|owner| Key::new(Space::Portion, &owner.portion_of(counter)))
            .collect()
    }

    /// The count as JSON, given the values of those keys.
    pub fn total(&self, portions: impl IntoIterator<Item = Option<Value>>) -> Value {
        let counts = portions.into_iter().filter_map(|value| count_of(value.as_deref()).ok());
        counts.fold(self.pool, i128::saturating_add).to_string().into()
    }

    /// What became of a user's key, if it is or was a split counter.
    pub(crate) fn event(before: Option<&[u8]>, after: Option<&[u8]>) -> Option<Counter> {
        match (before.and_then(Self::decode), after.and_then(Self::decode)) {
            (None, Some(_)) => Some(Counter::Splits),
            (Some(before), Some(after)) if after.pool < before.pool => Some(Counter::Refills),
            (Some(_), None) => Some(Counter::Merges),
            _ => None,
        }
    }

    fn refill(&self) -> i128 {
        self.pool / REFILLS_IN_POOL_MIN.max(2 * self.owners.len() as i128)
    }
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
        let portion = self.owner().portion_of(key);
        let mut held = self.portion_at_hand(key, &portion)?;
        if change == 0 {
            let value = if held.is_some() { None } else { self.read(Space::User, key)? };
            let plain = value.filter(|value| Split::decode(value).is_none());
            return Ok(count_of(plain.as_deref()).map(|_| 0));
        }
        if held.is_none_or(|held| held + change < 0) {
            held = self.escrow(key, &portion, -change.min(0))?;
        }
        if let Some(held) = held {
            self.write(Space::Portion, &portion, Some((held + change).to_string().into()));
            return Ok(Ok(change));
        }
        let Ok(count) = count_of(self.merge(key)?.as_deref()) else { return Ok(Err(NotACounter)) };
        let change = change.max(-count.max(0));
        if change != 0 {
            self.write(Space::User, key, Some((count + change).to_string().into()));
        }
        Ok(Ok(change))
    }

    /// What this worker's portion holds, if it has one and that was gathered.
    fn portion_at_hand(&mut self, key: &str, portion: &str) -> Result<Option<i128>, Stop> {
        match (self.peek(Space::User, key), self.peek(Space::Portion, portion)) {
            (None, None) => Err(self.miss_counter(key)),
            (Some(_), None) => Ok(None),
            // A run that wrote over the counter without its lease could not clear the portions.
            (Some(whole), _) if whole.as_deref().and_then(Split::decode).is_none() => Ok(None),
            _ => Ok(self.read(Space::Portion, portion)?.and_then(|it| count_of(Some(&it)).ok())),
        }
    }

    /// Makes this worker's portion cover `needed`, and gives what it then holds.
    /// `None` if the counter is better off as a plain number.
    fn escrow(&mut self, key: &str, portion: &str, needed: i128) -> Result<Option<i128>, Stop> {
        let value = self.read(Space::User, key)?;
        let split = value.as_deref().and_then(Split::decode).or_else(|| {
            let pool = count_of(value.as_deref()).ok().filter(|count| *count >= 0)?;
            // It starts only with room to spare, or it would be merged again at once.
            let is_worthwhile = self.is_contended(key)
                && pool >= needed * TAKES_PER_REFILL_MIN * PORTIONS_MAX as i128;
            is_worthwhile.then_some(Split { pool, owners: Vec::new() })
        });
        let Some(mut split) = split else { return Ok(None) };
        let is_listed = split.owners.contains(&self.owner());
        let mut held = 0;
        if is_listed {
            held = count_of(self.read(Space::Portion, portion)?.as_deref()).unwrap_or(0);
            if held >= needed {
                return Ok(Some(held));
            }
        } else {
            split.owners.push(self.owner());
        }
        let refill = if needed > 0 { split.refill() } else { 0 };
        if refill < needed * TAKES_PER_REFILL_MIN || split.owners.len() > PORTIONS_MAX {
            return Ok(None);
        }
        split.pool -= refill;
        self.write(Space::User, key, Some(split.encode()));
        Ok(Some(held + refill))
    }
}
