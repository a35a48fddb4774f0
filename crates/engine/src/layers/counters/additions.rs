//! Plain `get` and `put` on a value that is split into [portions](leaseflow_protocol::portion).
//!
//! A `get` gives the value of whichever portion is at hand, in which the split numbers are wrong.
//! The run counts only if its runner then [proves](Additions::prove) that it did nothing with them
//! but add to them. Otherwise it has no effects, and is made again on whole values.
//!
//! The same proof, of a run on a whole value, is what shows that the key is worth splitting.

use leaseflow_protocol::portion::{Era, Places, Portion};
use leaseflow_protocol::workflow::Proof;
use leaseflow_protocol::{Key, Space, Tag, Value};
use smallvec::SmallVec;

use super::split::{Owner, Split, escrows_max};
use crate::transaction::{PlainKey, Transaction};

/// A split value that a run has been given a part of.
struct Partial {
    /// The user's key, or an escrow of it.
    holder: Key,
    portion: Portion,
    /// What the run has put there since.
    written: Option<Value>,
    /// The calls that have named the key, less those that were proved.
    unproved_calls: i64,
}

impl Partial {
    fn is_of(&self, name: &str) -> bool {
        self.holder.is(Space::User, name) || Owner::is_escrow_of(&self.holder, name)
    }
}

/// One run's use of values that are split, or might be.
pub(crate) struct Additions {
    /// `None` if the run may use only whole values.
    era: Option<Era>,
    escrow_owner: Option<Owner>,
    partials: SmallVec<[Partial; 1]>,
    /// The crowded keys that it has read whole, with the numbers that it only added to, once known.
    watched: Vec<(Key, Option<Places>)>,
}

impl Additions {
    pub(super) fn new(era: Option<Era>, escrow_owner: Option<Owner>) -> Self {
        Self { era, escrow_owner, partials: SmallVec::new(), watched: Vec::new() }
    }

    #[inline]
    fn partial(&mut self, name: &str) -> Option<&mut Partial> {
        self.partials.iter_mut().find(|partial| partial.is_of(name))
    }

    /// Call it first for each call of any kind that names a key.
    #[inline]
    pub(crate) fn note_call(&mut self, name: &str) {
        if let Some(partial) = self.partial(name) {
            partial.unproved_calls += 1;
        }
    }

    /// Reads a key that is whole.
    #[inline]
    pub(crate) fn get_plain(&mut self, keys: &mut Transaction<'_>, key: PlainKey) -> Option<Value> {
        match keys.crowded(&key).filter(|_| self.era.is_some()) {
            Some(crowded) if self.watched.iter().any(|(watched, _)| watched == crowded) => {}
            Some(crowded) => self.watched.push((crowded.clone(), None)),
            None => keys.note_read_plain(&key),
        }
        keys.read_plain(key)
    }

    /// Reads a part of a key, if it is split and has a portion at hand.
    pub(crate) fn get(&mut self, keys: &mut Transaction<'_>, name: &str) -> Option<Value> {
        if let Some(Partial { portion, written, .. }) = self.partial(name) {
            return Some(written.clone().unwrap_or_else(|| portion.value()));
        }
        let is_portion = |value: &Value| Tag::Portion.strip(value).is_some();
        let holder = match keys.peek(Space::User, name) {
            Some(whole) => whole.filter(is_portion).map(|_| keys.key_named(Space::User, name))?,
            None => keys.find_gathered(|key, value| {
                Owner::is_escrow_of(key, name) && value.is_some_and(is_portion)
            })?,
        };
        let (portion, _) = Portion::decode(&keys.read(holder.space(), holder.name()).ok()??)?;
        let portion = portion.used_in(self.era?)?;
        let value = portion.value();
        self.partials.push(Partial { holder, portion, written: None, unproved_calls: 1 });
        keys.is_unproved = true;
        Some(value)
    }

    /// Keeps a write back if the run has read a part of that key, and says so.
    pub(crate) fn set(&mut self, name: &str, value: Option<&Value>, bytes_max: usize) -> bool {
        let Some(partial) = self.partial(name) else { return false };
        // The whole value may be longer, and so over the limit.
        let fits = |value: &Value| value.len() + partial.portion.growth_bytes_max() <= bytes_max;
        partial.unproved_calls += i64::from(!value.is_some_and(fits));
        partial.written = value.cloned();
        true
    }

    #[inline]
    pub(crate) fn proof(&self) -> Proof {
        match (self.partials.is_empty(), self.watched.is_empty()) {
            (false, _) => Proof::Needed,
            (true, false) => Proof::Wanted,
            (true, true) => Proof::Needless,
        }
    }

    /// See [`leaseflow_protocol::workflow::Transaction::prove`].
    pub(crate) fn prove(&mut self, name: &str, calls: u32, places: Places) {
        if let Some(partial) = self.partial(name).filter(|it| it.portion.places() & !places == 0) {
            partial.unproved_calls -= i64::from(calls);
        }
        for (_, known) in self.watched.iter_mut().filter(|(key, _)| key.is(Space::User, name)) {
            *known = Some(known.unwrap_or(Places::MAX) & places);
        }
    }

    /// Call it once the workflow has ended. It leaves the run unproved unless all is in order.
    #[inline]
    pub(crate) fn finish(&mut self, keys: &mut Transaction<'_>, commits: bool) {
        if !self.partials.is_empty() {
            keys.is_unproved = self.write_portions(keys, commits).is_none();
        }
        for (key, places) in &self.watched {
            self.learn(keys, key, places.unwrap_or(0), commits);
        }
    }

    fn write_portions(&self, keys: &mut Transaction<'_>, commits: bool) -> Option<()> {
        for Partial { holder, portion, written, unproved_calls } in &self.partials {
            (*unproved_calls == 0).then_some(())?;
            let Some(written) = written.as_ref().filter(|_| commits) else { continue };
            let portion = portion.with_value(written)?;
            if holder.space() == Space::Escrow {
                keys.write_portion(holder, portion.encode(&[]));
            } else {
                let split = Split::decode(&keys.peek(Space::User, holder.name())??)?;
                self.write_pool(keys, holder, portion, split.owners);
            }
        }
        Some(())
    }

    /// Tells placement how a crowded key was used, and splits it if it is time to.
    fn learn(&self, keys: &mut Transaction<'_>, key: &Key, places: Places, commits: bool) {
        let value = keys.peek(Space::User, key.name()).flatten().filter(|it| !Tag::begins(it));
        let portion = value.and_then(|value| Portion::open(value, places, self.era?));
        // Otherwise the run has changed something else in it too.
        let was_added_to = |portion: &Portion| {
            let before = keys.before_run(key).filter(|before| !Tag::begins(before));
            before.is_some_and(|before| portion.with_value(before).is_some())
        };
        let Some(portion) = portion.filter(was_added_to) else {
            return keys.note_read_whole(key.name());
        };
        if commits && keys.written(key).is_some() && keys.note_added(key.name()) {
            self.write_pool(keys, key, portion, Vec::new());
        }
    }

    /// Also opens an escrow, if the run's worker should have one. With none the key stays whole.
    fn write_pool(
        &self,
        keys: &mut Transaction<'_>,
        key: &Key,
        portion: Portion,
        mut owners: Vec<Owner>,
    ) {
        let name = key.name();
        let has_room = keys.note_added(name) && owners.len() < escrows_max(name);
        if let Some(newcomer) = self.escrow_owner.filter(|it| has_room && !owners.contains(it)) {
            owners.push(newcomer);
            let empty = portion.sibling().encode(&[]);
            keys.write(Space::Escrow, &newcomer.escrow_of(name), Some(empty));
        }
        if !owners.is_empty() {
            keys.write_portion(key, Split { pool: portion, owners }.encode());
        }
    }
}
