//! One run's view of its keys. Its writes stay private until it commits.
//!
//! A read of a key that was not gathered stops the run, so a workflow that declares none of its
//! keys would find one at each try. A run that *speculates* is given a guess instead, and goes on. It
//! has no effects, so a wrong guess costs only a key that is gathered in vain.

use std::cell::OnceCell;
use std::mem;
use std::sync::Arc;

use leaseflow_protocol::limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX, WORKFLOW_KEYS_MAX};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::workflow::{self, NotACounter, Stop};
use leaseflow_protocol::{Key, Space, Value};
use smallvec::{SmallVec, smallvec};

use super::cell::{Cell, IMAGE_OVERHEAD_BYTES, SequenceHint, Want};
use super::split::Owner;
use crate::health::Outage;
use crate::ids::{Map, Set};

/// A run with no more keys than this allocates nothing here.
const USUAL_KEYS: usize = 10;
/// Up to this many keys are searched one by one, which beats hashing for a usual workflow.
/// A merge of counters can have tens of thousands.
const SEARCHED_KEYS_MAX: usize = 2 * WORKFLOW_KEYS_MAX;

/// A guess may send a workflow round a loop, so a run is stopped after this many.
const GUESSES_MAX: usize = 4 * WORKFLOW_KEYS_MAX;

/// What a run has done to one key.
#[derive(Clone, Default)]
enum Access {
    #[default]
    Untouched,
    Read,
    Wrote(Option<Value>),
}

pub(crate) struct Transaction<'a> {
    cells: &'a mut [Cell],
    /// The cells of the keys that were gathered for this run.
    gathered: &'a [usize],
    /// The keys that it touched besides.
    ungathered: Vec<Key>,
    /// One for each gathered key, then one for each other one.
    accesses: SmallVec<[Access; USUAL_KEYS]>,
    /// Every key's place in `accesses`, once there are too many to search.
    places: Map<Key, usize>,
    /// Who would be given an escrow of any contended counter that it uses.
    escrow_owner: Option<Owner>,
    /// Who is in the cluster, if escrows of those who are not may be closed.
    view: Option<&'a View>,
    /// The same as owners, once that has been needed.
    members: OnceCell<Set<Owner>>,
    outage: Option<&'a Outage>,
    /// See [`workflow::Transaction::chores`].
    pub(super) chores: usize,
    /// The keys that the workflow has named, which is what its limit counts.
    named: SmallVec<[Key; USUAL_KEYS]>,
    /// Keys tend to be touched in the order declared, so searches start here.
    cursor: usize,
    read_ungathered: bool,
    guesses_left: usize,
    /// In a reconnaissance run, what the last key of the sequence held.
    sequence_hint: Option<&'a SequenceHint>,
    /// The place of the counter that the run stopped at, with no part of it gathered.
    ungathered_counter: Option<usize>,
    keys_max: usize,
    key_bytes_max: usize,
    value_bytes_max: usize,
    passed_limit: Option<String>,
}

impl<'a> Transaction<'a> {
    pub(super) fn new(
        cells: &'a mut [Cell],
        gathered: &'a [usize],
        escrow_owner: Option<Owner>,
    ) -> Self {
        let mut transaction = Self {
            cells,
            gathered,
            ungathered: Vec::new(),
            accesses: smallvec![Access::Untouched; gathered.len()],
            places: Map::default(),
            escrow_owner,
            view: None,
            members: OnceCell::new(),
            outage: None,
            chores: 0,
            named: SmallVec::new(),
            cursor: 0,
            read_ungathered: false,
            guesses_left: 0,
            sequence_hint: None,
            ungathered_counter: None,
            keys_max: WORKFLOW_KEYS_MAX,
            key_bytes_max: KEY_BYTES_MAX,
            value_bytes_max: VALUE_BYTES_MAX,
            passed_limit: None,
        };
        transaction.index_new_keys();
        transaction
    }

    pub(super) fn speculating(
        self,
        speculates: bool,
        sequence_hint: Option<&'a SequenceHint>,
    ) -> Self {
        Self { guesses_left: if speculates { GUESSES_MAX } else { 0 }, sequence_hint, ..self }
    }

    pub(super) fn among(self, view: &'a View) -> Self {
        Self { view: Some(view), ..self }
    }

    pub(super) fn during(self, outage: &'a Outage) -> Self {
        Self { outage: Some(outage), ..self }
    }

    pub(crate) fn outage(&self) -> &'a Outage {
        self.outage.expect("a run that uses queues is part of a tenure")
    }

    /// Whether the key is at hand, or could be gathered without waiting for a lost shard.
    pub(crate) fn can_reach(&self, key: &Key) -> bool {
        !self.outage().covers(key) || self.gathered_keys().any(|gathered| gathered == key)
    }

    pub(super) fn has_departed(&self, owner: Owner) -> bool {
        let Some(view) = self.view else { return false };
        !self
            .members
            .get_or_init(|| view.members.iter().map(Owner::from).collect())
            .contains(&owner)
    }

    pub(super) fn speculates(&self) -> bool {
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

    fn key(&self, place: usize) -> &Key {
        self.cell(place)
            .map_or_else(|| &self.ungathered[place - self.gathered.len()], |cell| &cell.key)
    }

    fn find(&self, space: Space, name: &str) -> Option<usize> {
        let mut places = (self.cursor..self.accesses.len()).chain(0..self.cursor);
        let is_wanted = |place: &usize| self.key(*place).is(space, name);
        if self.places.is_empty() {
            return places.find(is_wanted);
        }
        places.take(2).find(is_wanted).or_else(|| self.places.get(&Key::new(space, name)).copied())
    }

    /// `None` if the key is an ungathered key that has not been written.
    fn value_at(&self, place: usize) -> Option<Option<Value>> {
        match (&self.accesses[place], self.cell(place)) {
            (Access::Wrote(value), _) | (_, Some(Cell { value, .. })) => Some(value.clone()),
            (_, None) => None,
        }
    }

    pub(super) fn gathered_keys(&self) -> impl Iterator<Item = &Key> {
        self.gathered.iter().map(|index| &self.cells[*index].key)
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

    /// Notes that a key is used as a counter, and says who should have an escrow of it, if anyone.
    pub(super) fn begin_count(&mut self, name: &str) -> Option<Owner> {
        let escrow_owner = self.escrow_owner;
        let cell = self.user_cell(name)?;
        cell.counting.is_counted = true;
        escrow_owner.filter(|_| cell.is_contended)
    }

    /// Reads a user's key for the user, which takes the whole count if it is a counter.
    pub(super) fn read_whole(&mut self, name: &str) -> Result<Option<Value>, Stop> {
        let value = self.merge(name)?;
        if let Some(cell) = self.user_cell(name) {
            cell.counting.is_read = true;
        }
        Ok(value)
    }

    fn user_cell(&mut self, name: &str) -> Option<&mut Cell> {
        let index = *self.gathered.get(self.find(Space::User, name)?)?;
        Some(&mut self.cells[index])
    }

    /// What the key holds, if it is at hand. This does not make the run need the key.
    pub(super) fn peek(&self, space: Space, name: &str) -> Option<Option<Value>> {
        self.value_at(self.find(space, name)?)
    }

    /// Ends the run, and leaves it to placement whether to gather the counter or an escrow.
    pub(super) fn miss_counter(&mut self, name: &str) -> Stop {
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
        let place = self.touch(space, name);
        let value = self.value_at(place);
        self.read_ungathered |= value.is_none();
        value.map_or_else(|| self.guess(space, name), Ok)
    }

    /// One account is much like another, and the next item of a queue like the last. A key with
    /// no such likeness is taken to be new.
    fn guess(&mut self, space: Space, name: &str) -> Result<Option<Value>, Stop> {
        self.guesses_left =
            self.guesses_left.checked_sub(1).filter(|_| space == Space::User).ok_or(Stop)?;
        if let Some(SequenceHint { key, value }) = self.sequence_hint {
            return Ok(value.clone().filter(|_| are_alike(key.name(), name)));
        }
        let mut cells = self.gathered.iter().rev().map(|index| &self.cells[*index]);
        let like = cells.find(|cell| cell.key.space() == space && are_alike(cell.key.name(), name));
        Ok(like.and_then(|cell| cell.value.clone()))
    }

    /// Succeeds even without the lease, so that one run discovers many keys.
    pub(crate) fn write(&mut self, space: Space, name: &str, value: Option<Value>) {
        let place = self.touch(space, name);
        self.accesses[place] = Access::Wrote(value);
    }

    pub(super) fn discard_writes(&mut self) {
        for access in self.accesses.iter_mut().filter(|access| matches!(access, Access::Wrote(_))) {
            *access = Access::Read;
        }
    }

    pub(super) fn passed_limit(&mut self) -> Option<String> {
        self.passed_limit.take()
    }

    /// Whether the run needs a lease that it was not given.
    pub(crate) fn has_missed(&self) -> bool {
        self.read_ungathered
            || self.accesses.iter().enumerate().any(|(place, access)| {
                matches!(access, Access::Wrote(_))
                    && !self.cell(place).is_some_and(|cell| cell.writable)
            })
    }

    /// Whether the run is to be committed, as things stand.
    pub(super) fn is_for_real(&self) -> bool {
        !self.has_missed() && self.sequence_hint.is_none()
    }

    /// For a run that missed. If it has no more use for a key that it had discovered, and an
    /// earlier run has just written that, then that one took its number. Any key that both
    /// have used may be the sequence.
    pub(super) fn notice_sequences(&mut self, declared: &[Key]) {
        let changed = |is_touched: bool| {
            let accesses = self.gathered.iter().zip(&self.accesses);
            accesses
                .filter(move |(_, access)| matches!(access, Access::Untouched) != is_touched)
                .map(|(index, _)| *index)
                .filter(|index| self.cells[*index].writes > 0)
                .filter(|index| self.cells[*index].key.space() != Space::Queue)
        };
        // Where keys are only changed, and read, runs are chasing pointers that no guess foretells.
        let taken = changed(false)
            .map(|index| &self.cells[index])
            .filter(|cell| !declared.contains(&cell.key))
            .find(|cell| !self.read_ungathered || cell.original.is_some() != cell.value.is_some());
        let Some(taken) = taken else { return };
        let sequence_hint =
            Arc::new(SequenceHint { key: taken.key.clone(), value: taken.original.clone() });
        for index in changed(true).collect::<Vec<_>>() {
            let cell = &mut self.cells[index];
            (cell.sequence_hint, cell.is_sequence_news) = (Some(Arc::clone(&sequence_hint)), true);
        }
    }

    pub(super) fn writes_a_sequence(&self) -> bool {
        self.gathered.iter().zip(&self.accesses).any(|(index, access)| {
            matches!(access, Access::Wrote(_)) && self.cells[*index].sequence_hint.is_some()
        })
    }

    /// The most that the after-images of its writes will take in the journal.
    pub(super) fn image_bytes(&self, keeps_before_images: bool) -> usize {
        let image_bytes = |(index, access): (&usize, &Access)| {
            let (Access::Wrote(value), cell) = (access, &self.cells[*index]) else { return 0 };
            let kept_bytes = if keeps_before_images { cell.before_image_bytes } else { 0 };
            let value_bytes = value.as_ref().map_or(0, |value| value.len());
            IMAGE_OVERHEAD_BYTES + cell.key.encoded().len() + value_bytes + kept_bytes as usize
        };
        self.gathered.iter().zip(&self.accesses).map(image_bytes).sum()
    }

    /// Shows the writes to later runs, and gives the most that the run adds to the journal.
    /// Only a key's last value goes there, however often the part writes it.
    pub(super) fn commit(self) -> usize {
        let mut bytes = 0;
        let length = |value: &Option<Value>| value.as_ref().map_or(0, |value| value.len());
        for (index, access) in self.gathered.iter().zip(self.accesses) {
            let cell = &mut self.cells[*index];
            bytes += mem::take(&mut cell.record_bytes) as usize;
            if let Access::Wrote(value) = access {
                assert!(
                    cell.writable || self.sequence_hint.is_some(),
                    "a run wrote a key without its lease"
                );
                let old = mem::replace(&mut cell.value, value);
                if cell.writes == 0 {
                    bytes += cell.key.encoded().len() + length(&cell.value);
                    cell.original = old;
                } else {
                    bytes += length(&cell.value).saturating_sub(length(&old));
                }
                cell.writes += 1;
            }
        }
        bytes
    }

    pub(super) fn wants(&self) -> Vec<Want> {
        let places = self.accesses.iter().enumerate();
        places
            .filter(|(_, access)| !matches!(access, Access::Untouched))
            .map(|(place, access)| Want {
                key: self.key(place).clone(),
                exclusive: matches!(access, Access::Wrote(_)),
                is_counter: self.ungathered_counter == Some(place),
            })
            .collect()
    }

    pub(crate) fn check(&mut self, what: &str, amount: usize, limit: usize) -> Result<(), Stop> {
        if amount > limit {
            self.passed_limit = Some(format!("{what}: {amount} is over the limit of {limit}"));
            return Err(Stop);
        }
        Ok(())
    }

    fn check_key(&mut self, key: &str) -> Result<(), Stop> {
        self.check("bytes in a key", key.len(), self.key_bytes_max)?;
        if !self.named.iter().any(|named| named.is(Space::User, key)) {
            let at_hand = self.find(Space::User, key).map(|place| self.key(place).clone());
            self.named.push(at_hand.unwrap_or_else(|| Key::user(key)));
            self.chores += 1;
        }
        self.check("keys in a workflow", self.named.len(), self.keys_max)
    }
}

/// Whether two names differ only in their digits, or after the separator that ends a prefix.
fn are_alike(one: &str, other: &str) -> bool {
    let names = [one, other];
    let [prefix, other_prefix] = names.map(|name| name.rfind([':', '/']).map(|end| &name[..end]));
    let [letters, other_letters] = names.map(|name| name.bytes().filter(|it| !it.is_ascii_digit()));
    prefix.is_some() && prefix == other_prefix || letters.eq(other_letters)
}

impl workflow::Transaction for Transaction<'_> {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        self.check_key(key)?;
        self.read_whole(key)
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.check_key(key)?;
        let bytes = value.as_ref().map_or(0, |value| value.len());
        self.check("bytes in a value", bytes, self.value_bytes_max)?;
        self.replace(key, value);
        Ok(())
    }

    fn set_limits(&mut self, keys: usize, key_bytes: usize, value_bytes: usize) {
        (self.keys_max, self.key_bytes_max, self.value_bytes_max) = (keys, key_bytes, value_bytes);
    }

    fn chores(&self) -> usize {
        self.chores
    }

    fn add(&mut self, key: &str, amount: u64) -> Result<Result<(), NotACounter>, Stop> {
        self.check_key(key)?;
        Ok(self.count(key, amount.into())?.map(drop))
    }

    fn take(&mut self, key: &str, amount: u64) -> Result<Result<u64, NotACounter>, Stop> {
        self.check_key(key)?;
        Ok(self.count(key, -i128::from(amount))?.map(|change| -change as u64))
    }
}
