//! Adding to a counter, taking from it, and merging it.

use std::cell::OnceCell;

use leaseflow_protocol::feed::Edit;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::portion::Era;
use leaseflow_protocol::workflow::{NotACounter, Stop, count_of};
use leaseflow_protocol::{Key, Space, Value};

use super::additions::Additions;
use super::split::{Owner, Split, TAKES_PER_REFILL_MIN, sum};
use crate::ids::Set;
use crate::transaction::{IMAGE_OVERHEAD_BYTES, Transaction};

/// A counter is split no further than this, which bounds the keys of a merge.
pub(crate) const ESCROWS_MAX: usize = 1024;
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

pub(super) fn escrows_max(counter: &str) -> usize {
    let name_bytes = 1 + Owner::PREFIX_BYTES + counter.len();
    ESCROWS_MAX.min(ESCROWS_BYTES_MAX / (IMAGE_OVERHEAD_BYTES + name_bytes))
}

/// Reads a user's key for the user, which takes the whole count if it is a counter.
pub(crate) fn read_whole(keys: &mut Transaction<'_>, key: &str) -> Result<Option<Value>, Stop> {
    merge(keys, key).inspect(|_| keys.note_read_whole(key))
}

/// Reads a user's key, and leaves it a plain number if it was split.
pub(crate) fn merge(keys: &mut Transaction<'_>, key: &str) -> Result<Option<Value>, Stop> {
    let value = keys.read(Space::User, key)?;
    let Some(split) = value.as_deref().and_then(Split::decode) else { return Ok(value) };
    if keys.peek(Space::User, key).is_none() {
        // It is a guess, and so would these escrows be.
        return Ok(Some(split.total([])));
    }
    // One escrow may be this run's own doing, over and over.
    keys.chores += usize::from(split.owners.len() > 1);
    let total = Some(split.total(drain(keys, &split.escrows(key))?));
    keys.begin_change(key);
    keys.write(Space::User, key, total.clone());
    keys.end_change(key, || None);
    Ok(total)
}

/// Clears the escrows, and gives what they held. Every one is touched before any miss stops the
/// run, so all are gathered at once. A run that speculates goes on, to find other counters' too.
fn drain(keys: &mut Transaction<'_>, escrows: &[Key]) -> Result<Vec<Option<Value>>, Stop> {
    let drain_one = |escrow: &Key| {
        let value = keys.read(Space::Escrow, escrow.name());
        keys.write(Space::Escrow, escrow.name(), None);
        value
    };
    let values: Vec<_> = escrows.iter().map(drain_one).collect();
    values.into_iter().filter(|value| value.is_ok() || !keys.speculates()).collect()
}

/// Writes a user's key, whatever it held.
pub(crate) fn replace(keys: &mut Transaction<'_>, key: &str, value: Option<Value>) {
    let split = keys.peek(Space::User, key).flatten().and_then(|value| Split::decode(&value));
    for escrow in split.iter().flat_map(|split| split.escrows(key)) {
        keys.write(Space::Escrow, escrow.name(), None);
    }
    keys.write(Space::User, key, value);
}

fn write_escrow(keys: &mut Transaction<'_>, name: &str, held: i128) {
    keys.write(Space::Escrow, name, Some(held.to_string().into()));
}

/// Whose escrows one run may open and close.
pub(crate) struct Counters<'a> {
    /// Who would be given an escrow of any contended counter that it uses.
    escrow_owner: Option<Owner>,
    /// Who is in the cluster, if escrows of those who are not may be closed.
    view: Option<&'a View>,
    /// The same as owners, once that has been needed.
    members: OnceCell<Set<Owner>>,
    /// That of the plain values which it may split, or use a portion of, if any.
    pub(crate) era: Option<Era>,
}

impl<'a> Counters<'a> {
    pub(crate) fn new(escrow_owner: Option<Owner>, view: Option<&'a View>) -> Self {
        Self { escrow_owner, view, members: OnceCell::new(), era: None }
    }

    pub(crate) fn additions(&self) -> Additions {
        Additions::new(self.era, self.escrow_owner)
    }

    fn has_departed(&self, owner: Owner) -> bool {
        let Some(view) = self.view else { return false };
        let owners = || view.members.iter().map(|it| Owner::of_member(it, view)).collect();
        !self.members.get_or_init(owners).contains(&owner)
    }

    /// Returns to the pool a few escrows whose workers have gone. Every newcomer does this, so a
    /// counter has about as many escrows as it has had users at once, however their names change.
    fn fold_departed(
        &self,
        keys: &mut Transaction<'_>,
        key: &str,
        split: &mut Split<i128>,
    ) -> Result<(), Stop> {
        let departed = split.owners.extract_if(.., |owner| self.has_departed(*owner));
        let escrows: Vec<Key> = (departed.take(FOLDS_PER_NEWCOMER_MAX))
            .map(|owner| Key::new(Space::Escrow, &owner.escrow_of(key)))
            .collect();
        split.pool = sum(split.pool, drain(keys, &escrows)?);
        Ok(())
    }

    /// Changes a counter by up to `change` without taking it below zero, and gives the change made.
    pub(crate) fn count(
        &self,
        keys: &mut Transaction<'_>,
        key: &str,
        change: i128,
    ) -> Result<Result<i128, NotACounter>, Stop> {
        keys.begin_change(key);
        let made = self.count_unexplained(keys, key, change)?;
        keys.end_change(key, || made.as_ref().ok().filter(|it| **it != 0).map(|it| Edit::Add(*it)));
        Ok(made)
    }

    fn count_unexplained(
        &self,
        keys: &mut Transaction<'_>,
        key: &str,
        change: i128,
    ) -> Result<Result<i128, NotACounter>, Stop> {
        let escrow = self.escrow_at_hand(keys, key)?;
        if change == 0 {
            let value = if escrow.is_some() { None } else { keys.read(Space::User, key)? };
            let plain = match value.filter(|value| Split::of_counter(value).is_none()) {
                Some(_) => merge(keys, key)?,
                None => None,
            };
            return Ok(count_of(plain.as_deref()).map(|_| 0));
        }
        if let Some(Escrow { key, held }) = escrow.as_ref().filter(|it| it.held + change >= 0) {
            write_escrow(keys, key.name(), held + change);
            return Ok(Ok(change));
        }
        if self.count_in_pool(keys, key, escrow, change)? {
            return Ok(Ok(change));
        }
        let Ok(count) = count_of(merge(keys, key)?.as_deref()) else { return Ok(Err(NotACounter)) };
        let change = change.max(-count.max(0));
        if change != 0 {
            keys.write(Space::User, key, Some((count + change).to_string().into()));
        }
        Ok(Ok(change))
    }

    /// Any escrow of the counter that was gathered, and has a value.
    fn escrow_at_hand(
        &self,
        keys: &mut Transaction<'_>,
        counter: &str,
    ) -> Result<Option<Escrow>, Stop> {
        let whole = keys.peek(Space::User, counter);
        // A run that wrote over the counter without its lease could not clear the escrows.
        if whole.as_ref().is_some_and(|whole| !whole.as_deref().is_some_and(Split::is_split)) {
            return Ok(None);
        }
        let is_escrow = |key: &&Key| Owner::is_escrow_of(key, counter);
        // One that was gathered to be folded would otherwise be used instead, and so never go.
        let is_in_use = |whole: &Value, owner: Owner| {
            Split::decode(whole).is_some_and(|split| split.owners.contains(&owner))
                && !self.has_departed(owner)
        };
        let is_open = |key: &&Key| {
            let is_in_use = |whole| Owner::of(key).is_some_and(|(it, _)| is_in_use(whole, it));
            keys.peek(Space::Escrow, key.name()).flatten().is_some()
                && whole.iter().flatten().all(is_in_use)
        };
        let Some(key) = keys.gathered_keys().filter(is_escrow).find(is_open).cloned() else {
            let is_ungathered = whole.is_none() && !keys.gathered_keys().any(|key| is_escrow(&key));
            return if is_ungathered { Err(keys.miss_counter(counter)) } else { Ok(None) };
        };
        let held = count_of(keys.read(Space::Escrow, key.name())?.as_deref());
        Ok(held.ok().map(|held| Escrow { key, held }))
    }

    /// Makes the change in the pool, and refills an escrow that is `short` or opens a new one.
    /// Does nothing, and says so, if the counter is better off as a plain number.
    fn count_in_pool(
        &self,
        keys: &mut Transaction<'_>,
        key: &str,
        short: Option<Escrow>,
        change: i128,
    ) -> Result<bool, Stop> {
        let (value, needed) = (keys.read(Space::User, key)?, -change.min(0));
        let escrow_owner = if keys.note_counted(key) { self.escrow_owner } else { None };
        let split = value.as_deref().and_then(Split::of_counter).or_else(|| {
            let pool = count_of(value.as_deref()).ok()?;
            // It starts only with room to spare, or it would be merged again at once.
            let is_worthwhile = escrow_owner.is_some()
                && pool >= needed * TAKES_PER_REFILL_MIN * ESCROWS_MAX as i128;
            is_worthwhile.then_some(Split { pool, owners: Vec::new() })
        });
        let Some(mut split) = split.filter(|split| split.pool >= needed) else { return Ok(false) };
        split.pool += change;
        if short.is_none() && escrow_owner.is_some_and(|it| !split.owners.contains(&it)) {
            self.fold_departed(keys, key, &mut split)?;
        }
        let newcomer = escrow_owner
            .filter(|it| !split.owners.contains(it) && split.owners.len() < escrows_max(key));
        match (short, newcomer, split.refill(needed)) {
            (Some(_), _, None) => return Ok(false),
            (Some(Escrow { key, held }), _, Some(refill)) => {
                split.pool -= refill;
                write_escrow(keys, key.name(), held + refill);
            }
            (None, Some(newcomer), Some(refill)) => {
                split.owners.push(newcomer);
                split.pool -= refill;
                write_escrow(keys, &newcomer.escrow_of(key), refill);
            }
            (None, ..) => {}
        }
        keys.write(Space::User, key, Some(split.encode()));
        Ok(true)
    }
}
