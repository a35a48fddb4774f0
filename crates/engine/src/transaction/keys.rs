//! A run's reads and writes.
//!
//! A read of a key that was not gathered stops the run, so a workflow that declares none of its
//! keys would find one at each try. A run that *speculates* is given a guess instead, and goes on. It
//! has no effects, so a wrong guess costs only a key that is gathered in vain.

use leaseflow_protocol::collection::Misuse;
use leaseflow_protocol::expiry::{CLOCK_TOLERANCE_MS, StoreTime, is_tombstone, kept_until_ms};
use leaseflow_protocol::failure::Fault;
use leaseflow_protocol::feed::Change;
use leaseflow_protocol::limits::WORKFLOW_KEYS_MAX;
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Key, Space, Tag, Value};
use smallvec::{SmallVec, smallvec};

use super::cell::{Cell, SequenceHint};
use crate::health::Outage;
use crate::ids::Map;

/// A run with no more keys than this allocates nothing here.
pub(super) const USUAL_KEYS: usize = 10;
/// Up to this many keys are searched one by one, which beats hashing for a usual workflow.
/// A merge of counters can have tens of thousands.
const SEARCHED_KEYS_MAX: usize = 2 * WORKFLOW_KEYS_MAX;

/// A guess may send a workflow round a loop, so a run is stopped after this many.
const GUESSES_MAX: usize = GUESSES_PER_KEY_MAX * WORKFLOW_KEYS_MAX;
/// Or sooner if they find no more keys, as when the guess for a key refers to that key.
const GUESSES_PER_KEY_MAX: usize = 4;

/// What a run has done to one key.
#[derive(Clone, Default)]
pub(super) enum Access {
    #[default]
    Untouched,
    Read,
    Wrote(Option<Value>),
}

/// What layers have said of their writes.
#[derive(Default)]
pub(super) struct Explained {
    pub changes: Vec<Change>,
    /// What each key had been written with when it was last explained.
    pub values: Map<Key, Option<Value>>,
}

/// See [`Transaction::name_key`].
pub(crate) struct PlainKey(usize);

pub(crate) struct Transaction<'a> {
    pub(super) cells: &'a mut [Cell],
    /// The cells of the keys that were gathered for this run.
    pub(super) gathered: &'a [usize],
    /// The keys that it touched besides.
    ungathered: Vec<Key>,
    /// One for each gathered key, then one for each other one.
    pub(super) accesses: SmallVec<[Access; USUAL_KEYS]>,
    /// Every key's place in `accesses`, once there are too many to search.
    places: Map<Key, usize>,
    outage: Option<&'a Outage>,
    /// See [`leaseflow_protocol::workflow::Transaction::chores`].
    pub(crate) chores: usize,
    /// Why the workflow was aborted, unless it chose that.
    pub(crate) fault: Option<Fault>,
    /// The user's keys that the workflow has named: a bit for each of the first gathered places,
    /// the others, and how many there are in all.
    named_places: u64,
    named_others: Vec<Key>,
    named_count: usize,
    /// Keys tend to be touched in the order declared, so searches start here.
    cursor: usize,
    pub(super) read_ungathered: bool,
    guesses_left: usize,
    /// In a reconnaissance run, what the last key of the sequence held.
    pub(super) sequence_hint: Option<&'a SequenceHint>,
    /// The place of the counter that the run stopped at, with no part of it gathered.
    pub(super) ungathered_counter: Option<usize>,
    passed_limit: Option<String>,
    misuse: Option<Misuse>,
    refusal: Option<Problem>,
    /// Only while the archive is on.
    pub(super) explained: Option<Explained>,
    /// As the part began.
    pub(crate) store_time: StoreTime,
    /// The places of the keys that are deleted even if the writes are discarded, and their tombstones.
    pub(super) expired: Vec<(usize, Option<Value>)>,
    pub(crate) deadlines: Deadlines,
    /// It has seen a part of a split value, and may depend on the whole.
    pub(crate) is_unproved: bool,
    /// The places of the writes that stand for puts to split values.
    pub(super) portions: SmallVec<[usize; 2]>,
}

/// What a run has made of the time.
#[derive(Default)]
pub(crate) struct Deadlines {
    /// The earliest deadline of the keys that it has found alive.
    pub first_alive_ms: Option<u64>,
    /// The latest deadline for which it has found a key gone, or has not stored one.
    pub last_passed_ms: u64,
    /// The latest that it has itself judged to have passed, and not learnt of from a tombstone.
    pub last_ended_ms: u64,
    /// It has counted a life or a delay from the present.
    pub counts_from_now: bool,
    /// It has set a deadline or a timer, which it may have counted from `tx.now`.
    pub sets_a_time: bool,
}

impl Deadlines {
    pub(crate) fn note_passed(&mut self, deadline_ms: u64) {
        self.last_passed_ms = self.last_passed_ms.max(deadline_ms);
    }

    /// Whether it would be wrong, if its date were too early.
    pub(crate) fn needs_upper_bound(&self) -> bool {
        self.first_alive_ms.is_some() || self.counts_from_now
    }
}

impl<'a> Transaction<'a> {
    #[inline]
    pub(crate) fn new(cells: &'a mut [Cell], gathered: &'a [usize]) -> Self {
        let mut places = Map::default();
        if gathered.len() > SEARCHED_KEYS_MAX {
            places.extend(gathered.iter().map(|index| cells[*index].key.clone()).zip(0..));
        }
        Self {
            cells,
            gathered,
            ungathered: Vec::new(),
            accesses: match gathered.len() {
                count @ ..=USUAL_KEYS => SmallVec::from_buf_and_len(Default::default(), count),
                count => smallvec![Access::Untouched; count],
            },
            places,
            outage: None,
            chores: 0,
            fault: None,
            named_places: 0,
            named_others: Vec::new(),
            named_count: 0,
            cursor: 0,
            read_ungathered: false,
            guesses_left: 0,
            sequence_hint: None,
            ungathered_counter: None,
            passed_limit: None,
            misuse: None,
            refusal: None,
            explained: None,
            store_time: StoreTime::default(),
            expired: Vec::new(),
            deadlines: Deadlines::default(),
            is_unproved: false,
            portions: SmallVec::new(),
        }
    }

    /// This and the next two change it where it is, since it is too large to be moved for each.
    pub(crate) fn speculate(&mut self, speculates: bool, sequence_hint: Option<&'a SequenceHint>) {
        self.guesses_left = if speculates { GUESSES_MAX } else { 0 };
        self.sequence_hint = sequence_hint;
    }

    pub(crate) fn explain(&mut self, explains: bool) {
        self.explained = explains.then(Explained::default);
    }

    pub(crate) fn place_in(&mut self, outage: &'a Outage, store_time: StoreTime) {
        (self.outage, self.store_time) = (Some(outage), store_time);
    }

    /// That of a key which it has found alive. One that it gave the key itself does not count.
    pub(crate) fn note_deadline(&mut self, name: &str, deadline_ms: u64) {
        let access = self.find(Space::User, name).map(|place| &self.accesses[place]);
        if !matches!(access, Some(Access::Wrote(_))) {
            let first_ms = self.deadlines.first_alive_ms.get_or_insert(deadline_ms);
            *first_ms = deadline_ms.min(*first_ms);
        }
    }

    pub(crate) fn outage(&self) -> &'a Outage {
        self.outage.expect("a run that uses queues is part of a tenure")
    }

    /// Whether the key is at hand, or could be gathered without waiting for a lost shard.
    pub(crate) fn can_reach(&self, key: &Key) -> bool {
        !self.outage().covers(key) || self.gathered_keys().any(|gathered| gathered == key)
    }

    pub(crate) fn speculates(&self) -> bool {
        self.guesses_left > 0
    }

    fn index_new_keys(&mut self) {
        if self.accesses.len() > SEARCHED_KEYS_MAX {
            self.places.reserve(self.accesses.len() - self.places.len());
            for place in self.places.len()..self.accesses.len() {
                self.places.insert(self.key(place).clone(), place);
            }
        }
    }

    fn cell(&self, place: usize) -> Option<&Cell> {
        self.gathered.get(place).map(|index| &self.cells[*index])
    }

    pub(super) fn key(&self, place: usize) -> &Key {
        self.cell(place)
            .map_or_else(|| &self.ungathered[place - self.gathered.len()], |cell| &cell.key)
    }

    /// One call of a workflow's goes through several layers, and each asks for the same key.
    #[inline]
    pub(super) fn find(&self, space: Space, name: &str) -> Option<usize> {
        let is_wanted = |index: &usize| self.cells[*index].key.is(space, name);
        if !self.places.is_empty() {
            return self.look_up(space, name);
        }
        let (earlier, later) = self.gathered.split_at(self.cursor.min(self.gathered.len()));
        if let Some(steps) = later.iter().position(is_wanted) {
            return Some(earlier.len() + steps);
        }
        earlier.iter().position(is_wanted).or_else(|| {
            Some(self.gathered.len() + self.ungathered.iter().position(|it| it.is(space, name))?)
        })
    }

    fn look_up(&self, space: Space, name: &str) -> Option<usize> {
        let places = (self.cursor..self.accesses.len()).chain(0..self.cursor);
        let is_wanted = |place: &usize| self.key(*place).is(space, name);
        places.take(2).find(is_wanted).or_else(|| self.places.get(&Key::new(space, name)).copied())
    }

    /// `None` if the key is an ungathered key that has not been written.
    fn stored_at(&self, place: usize) -> Option<&Option<Value>> {
        match (&self.accesses[place], self.cell(place)) {
            (Access::Wrote(value), _) | (_, Some(Cell { value, .. })) => Some(value),
            (_, None) => None,
        }
    }

    /// The same as layers see it, to which a tombstone is no value.
    #[inline]
    pub(super) fn value_at(&self, place: usize) -> Option<&Option<Value>> {
        if self.expired_at_ms(place).is_some() { Some(&None) } else { self.stored_at(place) }
    }

    /// The deadline of a key that holds a tombstone.
    #[inline]
    fn expired_at_ms(&self, place: usize) -> Option<u64> {
        let stored = self.stored_at(place)?.as_deref()?;
        (is_tombstone(stored) && self.key(place).space() == Space::User)
            .then(|| kept_until_ms(stored))?
    }

    pub(crate) fn gathered_keys(&self) -> impl Iterator<Item = &Key> {
        self.gathered.iter().map(|index| &self.cells[*index].key)
    }

    /// Whether any gathered key had a value that `suits` before this run.
    pub(crate) fn has_gathered(&self, suits: impl Fn(&[u8]) -> bool) -> bool {
        self.gathered.iter().any(|index| self.cells[*index].value.as_deref().is_some_and(&suits))
    }

    /// The last of the gathered keys that is writable, and that `suits` as it was before this run.
    pub(crate) fn find_gathered(
        &self,
        suits: impl Fn(&Key, Option<&Value>) -> bool,
    ) -> Option<Key> {
        let mut cells = self.gathered.iter().rev().map(|index| &self.cells[*index]);
        let cell = cells.find(|cell| cell.writable && suits(&cell.key, cell.value.as_ref()))?;
        Some(cell.key.clone())
    }

    /// The key by that name. Cloning one that is at hand saves hashing it.
    pub(crate) fn key_named(&self, space: Space, name: &str) -> Key {
        self.find(space, name).map_or_else(|| Key::new(space, name), |it| self.key(it).clone())
    }

    /// Counts a user's key among those that the workflow has named. Gives how many those are, and
    /// its place if it was gathered and holds plain JSON or nothing, so that no layer has a say.
    #[inline]
    pub(crate) fn name_key(&mut self, name: &str) -> (usize, Option<PlainKey>) {
        let place = self.find(Space::User, name);
        self.cursor = place.unwrap_or(self.cursor);
        let gathered = place.filter(|place| *place < self.gathered.len());
        let is_new = match gathered.and_then(|place| 1_u64.checked_shl(place as u32)) {
            Some(bit) => {
                let named = self.named_places;
                self.named_places |= bit;
                named & bit == 0
            }
            None => self.name_other(name),
        };
        if is_new {
            (self.chores, self.named_count) = (self.chores + 1, self.named_count + 1);
        }
        let is_plain = |place: &usize| {
            self.stored_at(*place).is_some_and(|value| !value.as_deref().is_some_and(Tag::begins))
        };
        (self.named_count, gathered.filter(is_plain).map(PlainKey))
    }

    #[cold]
    fn name_other(&mut self, name: &str) -> bool {
        let is_new = !self.named_others.iter().any(|named| named.is(Space::User, name));
        self.named_others.extend(is_new.then(|| Key::user(name)));
        is_new
    }

    /// Its key, if that is [crowded](Cell::is_crowded).
    #[inline]
    pub(crate) fn crowded(&self, PlainKey(place): &PlainKey) -> Option<&Key> {
        self.cell(*place).filter(|cell| cell.is_crowded).map(|cell| &cell.key)
    }

    /// As [`Self::note_read_whole`].
    #[inline]
    pub(crate) fn note_read_plain(&mut self, PlainKey(place): &PlainKey) {
        self.cells[self.gathered[*place]].counting.is_read = true;
    }

    #[inline]
    pub(crate) fn read_plain(&mut self, PlainKey(place): PlainKey) -> Option<Value> {
        let cell = &self.cells[self.gathered[place]];
        if let Access::Wrote(value) = &self.accesses[place] {
            return value.clone();
        }
        self.accesses[place] = Access::Read;
        cell.value.clone()
    }

    #[inline]
    pub(crate) fn write_plain(&mut self, PlainKey(place): PlainKey, value: Option<Value>) {
        self.accesses[place] = Access::Wrote(value);
    }

    /// Tells placement that a user's key is used as a counter. Says whether it is contended.
    pub(crate) fn note_counted(&mut self, name: &str) -> bool {
        let Some(cell) = self.user_cell(name) else { return false };
        cell.counting.is_counted = true;
        cell.is_contended
    }

    /// The same for a plain value that was only added to.
    pub(crate) fn note_added(&mut self, name: &str) -> bool {
        let Some(cell) = self.user_cell(name) else { return false };
        cell.counting.is_added_to = true;
        cell.is_contended
    }

    /// What a gathered key held when the run began.
    pub(crate) fn before_run(&self, key: &Key) -> Option<&Value> {
        self.cell(self.find(key.space(), key.name())?)?.value.as_ref()
    }

    /// Writes a portion of a split value, in place of a put of the whole.
    pub(crate) fn write_portion(&mut self, holder: &Key, stored: Value) {
        self.write(holder.space(), holder.name(), Some(stored));
        self.portions.push(self.cursor);
    }

    /// Tells placement that the whole value of a user's key was needed.
    pub(crate) fn note_read_whole(&mut self, name: &str) {
        if let Some(cell) = self.user_cell(name) {
            cell.counting.is_read = true;
        }
    }

    fn user_cell(&mut self, name: &str) -> Option<&mut Cell> {
        let index = *self.gathered.get(self.find(Space::User, name)?)?;
        Some(&mut self.cells[index])
    }

    /// What the key holds, if it is at hand. This does not make the run need the key.
    pub(crate) fn peek(&self, space: Space, name: &str) -> Option<Option<Value>> {
        self.value_at(self.find(space, name)?).cloned()
    }

    /// Whether the key is at hand, with a value that `suits`. Nor does this make the run need it.
    #[inline]
    pub(crate) fn holds(&self, space: Space, name: &str, suits: impl Fn(&[u8]) -> bool) -> bool {
        let Some(place) = self.find(space, name) else { return false };
        self.value_at(place).is_some_and(|value| value.as_deref().is_some_and(suits))
    }

    /// Whether an earlier run of the same part has written the key, so that more are likely to follow.
    pub(crate) fn is_busy(&self, space: Space, name: &str) -> bool {
        self.find(space, name)
            .and_then(|place| self.cell(place))
            .is_some_and(|cell| cell.writes > 0)
    }

    /// Ends the run, and leaves it to placement whether to gather the counter or an escrow.
    pub(crate) fn miss_counter(&mut self, name: &str) -> Stop {
        self.ungathered_counter = Some(self.touch(Space::User, name));
        self.read_ungathered = true;
        Stop
    }

    /// Finds the key's place in `accesses`, making one if need be.
    fn touch(&mut self, space: Space, name: &str) -> usize {
        self.cursor = self.find(space, name).unwrap_or_else(|| {
            self.ungathered.push(Key::new(space, name));
            self.accesses.push(Access::Untouched);
            self.index_new_keys();
            self.accesses.len() - 1
        });
        if let access @ Access::Untouched = &mut self.accesses[self.cursor] {
            *access = Access::Read;
        }
        self.cursor
    }

    pub(crate) fn read(&mut self, space: Space, name: &str) -> Result<Option<Value>, Stop> {
        self.read_if_gathered(space, name).map_or_else(|| self.guess(space, name), Ok)
    }

    /// `None` is a miss, after which the caller may go on to find other keys.
    pub(crate) fn read_if_gathered(&mut self, space: Space, name: &str) -> Option<Option<Value>> {
        let place = self.touch(space, name);
        let value = self.value_at(place).cloned();
        self.read_ungathered |= value.is_none();
        if let Some(deadline_ms) = self.expired_at_ms(place) {
            // One that is still to come was judged by clocks that have since been put back.
            let latest = self.store_time.latest;
            if latest.is_none_or(|it| deadline_ms <= it.after_ms(CLOCK_TOLERANCE_MS)) {
                self.deadlines.note_passed(deadline_ms);
            }
        }
        value
    }

    /// For a layer that has missed, and has a guess of its own. Stops a run that may make no more.
    pub(crate) fn spend_guess(&mut self) -> Result<(), Stop> {
        self.guesses_left = self.guesses_left.checked_sub(1).ok_or(Stop)?;
        Ok(())
    }

    /// One account is much like another, and the next item of a queue like the last. A key with
    /// no such likeness is taken to be new.
    fn guess(&mut self, space: Space, name: &str) -> Result<Option<Value>, Stop> {
        self.guesses_left =
            self.guesses_left.checked_sub(1).filter(|_| space == Space::User).ok_or(Stop)?;
        if GUESSES_MAX - self.guesses_left > GUESSES_PER_KEY_MAX * self.ungathered.len() {
            return Err(Stop);
        }
        if let Some(SequenceHint { key, value }) = self.sequence_hint {
            return Ok(value.clone().filter(|_| are_alike(key.name(), name)));
        }
        let mut cells = self.gathered.iter().rev().map(|index| &self.cells[*index]);
        let like = cells.find(|cell| cell.key.space() == space && are_alike(cell.key.name(), name));
        Ok(like.and_then(|cell| cell.value.clone()).filter(|it| !is_tombstone(it)))
    }

    /// Succeeds even without the lease, so that one run discovers many keys.
    pub(crate) fn write(&mut self, space: Space, name: &str, value: Option<Value>) {
        let place = self.touch(space, name);
        self.accesses[place] = Access::Wrote(value);
    }

    /// A write throws if the key is a collection. So even a run whose writes are to be discarded has
    /// missed any user's key that it wrote unseen.
    pub(crate) fn miss_unseen_writes(&mut self) {
        self.read_ungathered |= self.ungathered.iter().any(|key| key.space() == Space::User);
    }

    /// A delete that is the engine's and not the run's, so that no abort undoes it.
    pub(crate) fn delete_regardless(&mut self, name: &str, tombstone: Option<Value>) {
        self.write(Space::User, name, tombstone.clone());
        self.expired.push((self.cursor, tombstone));
    }

    pub(crate) fn discard_writes(&mut self) {
        self.portions.clear();
        self.explained.iter_mut().for_each(|explained| *explained = Explained::default());
        for access in self.accesses.iter_mut().filter(|access| matches!(access, Access::Wrote(_))) {
            *access = Access::Read;
        }
        for (place, tombstone) in &self.expired {
            self.accesses[*place] = Access::Wrote(tombstone.clone());
        }
    }

    pub(crate) fn passed_limit(&mut self) -> Option<String> {
        self.passed_limit.take()
    }

    /// Stops a call that has had no effects, so that it throws.
    pub(crate) fn misuse(&mut self, misuse: Misuse) -> Stop {
        self.misuse = Some(misuse);
        Stop
    }

    pub(crate) fn take_misuse(&mut self) -> Option<Misuse> {
        self.misuse.take()
    }

    /// Stops the run, so that its request is refused and its id stays unused.
    pub(crate) fn refuse(&mut self, problem: Problem) -> Stop {
        self.refusal = Some(problem);
        Stop
    }

    pub(crate) fn take_refusal(&mut self) -> Option<Problem> {
        self.refusal.take()
    }

    /// Whether the run needs a lease that it was not given.
    pub(crate) fn has_missed(&self) -> bool {
        self.read_ungathered
            || self.is_unproved
            || self.accesses.iter().enumerate().any(|(place, access)| {
                matches!(access, Access::Wrote(_))
                    && !self.cell(place).is_some_and(|cell| cell.writable)
            })
    }

    /// Whether the run is to be committed, as things stand.
    pub(crate) fn is_for_real(&self) -> bool {
        !self.has_missed() && self.sequence_hint.is_none()
    }

    #[inline]
    pub(crate) fn check(&mut self, what: &str, amount: usize, limit: usize) -> Result<(), Stop> {
        if amount > limit { Err(self.pass_limit(what, amount, limit)) } else { Ok(()) }
    }

    #[cold]
    fn pass_limit(&mut self, what: &str, amount: usize, limit: usize) -> Stop {
        self.passed_limit = Some(format!("{what}: {amount} is over the limit of {limit}"));
        Stop
    }
}

/// Whether two names differ only in their digits, or after the separator that ends a prefix.
fn are_alike(one: &str, other: &str) -> bool {
    let names = [one, other];
    let [prefix, other_prefix] = names.map(|name| name.rfind([':', '/']).map(|end| &name[..end]));
    let [letters, other_letters] = names.map(|name| name.bytes().filter(|it| !it.is_ascii_digit()));
    prefix.is_some() && prefix == other_prefix || letters.eq(other_letters)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_given_guesses_only_while_they_find_more_keys() {
        let guesses = |keys: usize| {
            let mut transaction = Transaction::new(&mut [], &[]);
            transaction.speculate(true, None);
            let names = (0..).map(|number| (number % keys).to_string());
            names.take_while(|name| transaction.read(Space::User, name).is_ok()).count()
        };
        assert_eq!([1, WORKFLOW_KEYS_MAX].map(guesses), [GUESSES_PER_KEY_MAX, GUESSES_MAX]);
    }
}
