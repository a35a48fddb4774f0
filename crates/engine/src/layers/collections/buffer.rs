//! One run's calls on collections.
//!
//! Puts and deletes wait here until the run ends, or reads a range of that collection. So the pages
//! of all its trees are gathered together, and a leaf is encoded once.

use std::collections::BTreeMap;
use std::mem;

use leaseflow_protocol::collection::{Misuse, SortKey, is_collection};
use leaseflow_protocol::feed::Edit;
use leaseflow_protocol::limits::{WORKFLOW_ENTRY_WRITES_MAX, WORKFLOW_PAGES_MAX};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::workflow::{SortedCall, Stop};
use leaseflow_protocol::{Space, Value};

use super::tree::{PageBudget, Shape, Tree};
use super::{search, update};
use crate::ids::Set;
use crate::transaction::Transaction;

const IS_PLAIN: Misuse =
    c"the key holds a plain value, so it cannot be a sorted collection; give that its own key";
const IS_COLLECTION: Misuse =
    c"the key is a sorted collection, and has no value of its own; use tx.sorted for its entries";

type Updates = BTreeMap<SortKey, Option<Value>>;

pub(crate) struct Collections {
    salt: u32,
    pub(super) shape: Shape,
    budget: PageBudget,
    pending: BTreeMap<String, Updates>,
    writes: usize,
    /// What the last `get` found in a tree.
    last_found: Option<Value>,
}

impl Collections {
    pub(crate) fn new(view: &View) -> Self {
        let budget =
            PageBudget { touched: Set::default(), pages_max: WORKFLOW_PAGES_MAX, misses: 0 };
        Self {
            salt: view.salt,
            shape: Shape::USUAL,
            budget,
            pending: BTreeMap::new(),
            writes: 0,
            last_found: None,
        }
    }

    /// The size of a batch bounds its pages.
    pub(crate) fn for_import(view: &View) -> Self {
        let mut collections = Self::new(view);
        collections.budget.pages_max = usize::MAX;
        collections
    }

    pub(crate) fn call(
        &mut self,
        keys: &mut Transaction<'_>,
        name: &str,
        call: SortedCall,
    ) -> Result<Option<Value>, Stop> {
        self.open(keys, name)?;
        match call {
            SortedCall::Open => Ok(None),
            SortedCall::Get(key) => match self.pending.get(name).and_then(|it| it.get(&key)) {
                Some(value) => Ok(value.clone()),
                None => self.get(keys, name, &key),
            },
            SortedCall::Range(range) => {
                self.flush_if_pending(keys, name)?;
                self.read(keys, name, |tree| search::range(tree, &range)).map(Some)
            }
            SortedCall::Put(entry) => {
                let (key, value) = entry.into_parts();
                self.set(keys, name, key, Some(value)).map(|()| None)
            }
            SortedCall::Delete(key) => self.set(keys, name, key, None).map(|()| None),
        }
    }

    /// If the key was not gathered, the next run will tell.
    fn open(&self, keys: &mut Transaction<'_>, name: &str) -> Result<(), Stop> {
        match keys.read_if_gathered(Space::User, name).flatten() {
            Some(value) if !is_collection(&value) => Err(keys.misuse(IS_PLAIN)),
            _ => Ok(()),
        }
    }

    /// Comes before any use of `name` as a plain key, which would orphan a collection's pages.
    #[inline]
    pub(crate) fn check_plain(
        &mut self,
        keys: &mut Transaction<'_>,
        name: &str,
    ) -> Result<(), Stop> {
        if !self.pending.is_empty() {
            self.flush_if_pending(keys, name)?;
        }
        if !keys.holds(Space::User, name, is_collection) {
            return Ok(());
        }
        keys.read(Space::User, name)?;
        Err(keys.misuse(IS_COLLECTION))
    }

    /// Whether every key holds what the run has made of it.
    pub(crate) fn is_flushed(&self) -> bool {
        self.pending.is_empty()
    }

    /// One entry is much like another. Told that a page which it lacks has none, a run might throw,
    /// and so find only one page at each try.
    fn get(
        &mut self,
        keys: &mut Transaction<'_>,
        name: &str,
        key: &SortKey,
    ) -> Result<Option<Value>, Stop> {
        let guess = self.last_found.take();
        self.last_found = self.read(keys, name, |tree| {
            Ok(search::get(tree, key)?.or(guess.filter(|_| tree.has_missed)))
        })?;
        Ok(self.last_found.clone())
    }

    /// Puts an entry, or deletes it if there is no value.
    fn set(
        &mut self,
        keys: &mut Transaction<'_>,
        name: &str,
        key: SortKey,
        value: Option<Value>,
    ) -> Result<(), Stop> {
        self.writes += 1;
        keys.check("writes of entries in a workflow", self.writes, WORKFLOW_ENTRY_WRITES_MAX)?;
        self.pending.entry(name.to_owned()).or_default().insert(key, value);
        Ok(())
    }

    /// Writes all that is waiting. A run must do this before it commits.
    pub(crate) fn flush(&mut self, keys: &mut Transaction<'_>) -> Result<(), Stop> {
        let mut has_missed = false;
        for (name, updates) in mem::take(&mut self.pending) {
            keys.begin_change(&name);
            let (mut tree, updates) = (self.tree(keys, &name), Vec::from_iter(updates));
            update::apply(&mut tree, &updates)?;
            has_missed |= tree.has_missed;
            let edit = |(key, value): (SortKey, _)| Edit::SetEntry {
                sort_key: key.to_json().into(),
                value,
            };
            keys.end_change(&name, || updates.into_iter().map(edit));
        }
        if has_missed { Err(Stop) } else { Ok(()) }
    }

    fn flush_if_pending(&mut self, keys: &mut Transaction<'_>, name: &str) -> Result<(), Stop> {
        if self.pending.contains_key(name) { self.flush(keys) } else { Ok(()) }
    }

    /// A run that speculates goes on with what was at hand, to find other trees' pages too.
    fn read<T>(
        &mut self,
        keys: &mut Transaction<'_>,
        name: &str,
        search: impl FnOnce(&mut Tree<'_, '_>) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        let mut tree = self.tree(keys, name);
        let found = search(&mut tree)?;
        if tree.has_missed {
            keys.spend_guess()?;
        }
        Ok(found)
    }

    fn tree<'a, 'b>(&'a mut self, keys: &'a mut Transaction<'b>, name: &'a str) -> Tree<'a, 'b> {
        let (shape, salt, budget) = (self.shape, self.salt, &mut self.budget);
        let earlier_pages = budget.touched.len();
        Tree { keys, name, shape, budget, earlier_pages, has_missed: false, misfits: 0, salt }
    }
}
