//! Getting at one collection's pages.
//!
//! A page that was not gathered stops nothing here. The walk goes on to its siblings, so that a whole
//! level is gathered at once.

use leaseflow_protocol::Space;
use leaseflow_protocol::collection::Range;
use leaseflow_protocol::workflow::Stop;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::page::{Child, Page, page_name};
use crate::ids::Set;
use crate::transaction::Transaction;

/// Leaves that are gathered ahead of a busy collection's end.
const SPARE_LEAVES: usize = 16;
/// A run reads ahead once its earlier calls have come through this many pages.
const READ_AHEAD_PAGES_MIN: usize = 8;

/// When a page is split. Trees of any shape can be read.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub leaf_bytes_max: usize,
    pub inner_bytes_max: usize,
    pub items_max: usize,
}

impl Shape {
    /// Each write journals a leaf, so those are small. Each level costs a round, so the rest are wide.
    pub(super) const USUAL: Self =
        Self { leaf_bytes_max: 2 << 10, inner_bytes_max: 16 << 10, items_max: usize::MAX };
}

/// The pages that one run has touched, by the hashes of their names.
pub(super) struct PageBudget {
    pub touched: Set<u64>,
    pub pages_max: usize,
    /// How often it has come to one below a root that was not gathered.
    pub misses: usize,
}

pub(super) struct Tree<'a, 'b> {
    pub keys: &'a mut Transaction<'b>,
    pub name: &'a str,
    pub shape: Shape,
    pub budget: &'a mut PageBudget,
    /// How many pages the run's earlier calls have touched.
    pub earlier_pages: usize,
    /// It has read a page that was not gathered, so what it found or wrote means nothing.
    pub has_missed: bool,
    /// How many of the pages that it has come to for a change did not fit their bounds.
    pub misfits: usize,
    /// With this in its id, a new page is not one that a parent has lost and still names.
    pub salt: u32,
}

impl Tree<'_, '_> {
    /// `None` if it was not gathered. The key must not hold anything but a collection.
    pub(super) fn root(&mut self) -> Option<Page> {
        let root = self.keys.read_if_gathered(Space::User, self.name);
        self.has_missed |= root.is_none();
        Some(Page(root?.unwrap_or_default()))
    }

    /// The same for a child of `parent`.
    pub(super) fn child(&mut self, parent: &Page, id: u64) -> Result<Option<Page>, Stop> {
        let name = self.touch(id)?;
        Ok(self.read(parent, &name))
    }

    /// The same, for one that the workflow has not asked for, and which is not held against it.
    pub(super) fn neighbour(&mut self, parent: &Page, id: u64) -> Option<Page> {
        self.read(parent, &page_name(self.name, id))
    }

    fn read(&mut self, parent: &Page, name: &str) -> Option<Page> {
        let stored = self.keys.read_if_gathered(Space::Page, name);
        self.has_missed |= stored.is_none();
        self.budget.misses += usize::from(stored.is_none());
        stored.map(|stored| Page::below(parent.height(), stored))
    }

    /// After a child was missed. A run that goes from each page to the next would find only one at
    /// each try. So at its first miss, if it came through the children `behind`, it asks for as many
    /// of those `ahead` as it has touched. Both are encoded, and the nearest comes first.
    pub(super) fn read_ahead<'c>(
        &mut self,
        behind: impl Iterator<Item = &'c [u8]>,
        ahead: impl Iterator<Item = &'c [u8]>,
    ) {
        let name = |child| page_name(self.name, Child::decode(child).id);
        let is_touched = |child| self.budget.touched.contains(&xxh3_64(name(child).as_bytes()));
        if self.budget.misses == 1
            && self.earlier_pages >= READ_AHEAD_PAGES_MIN
            && behind.take(READ_AHEAD_PAGES_MIN / 2).all(is_touched)
        {
            for child in ahead.take(self.earlier_pages) {
                self.keys.read_if_gathered(Space::Page, &name(child));
            }
        }
    }

    pub(super) fn write_root(&mut self, page: Option<Page>) {
        self.keys.write(Space::User, self.name, page.map(|page| page.0));
    }

    pub(super) fn write(&mut self, id: u64, page: Option<Page>) -> Result<(), Stop> {
        let name = self.touch(id)?;
        self.keys.write(Space::Page, &name, page.map(|page| page.0));
        Ok(())
    }

    /// An id for a page that is split off the page `id`, which ended at `end`. Every run that would
    /// split that page finds the same one, so it is gathered once. A run commits only with the new
    /// page at hand, and so never takes one that is in use.
    pub(super) fn new_id(&mut self, mut id: u64, end: &[u8]) -> u64 {
        loop {
            id = xxh3_64_with_seed(end, id ^ u64::from(self.salt));
            let name = page_name(self.name, id);
            if !self.keys.holds(Space::Page, &name, |_| true) {
                return id;
            }
            // Or the next run would not have it, and would try it again.
            self.keys.read_if_gathered(Space::Page, &name);
        }
    }

    /// Before the last leaf is split. If runs queue for it and this one will miss the new leaf, it asks
    /// for the next ones too. Otherwise the queue would wait for a claim at every leaf that it filled.
    pub(super) fn gather_spares(&mut self, mut id: u64) {
        if !self.keys.is_busy(Space::Page, &page_name(self.name, id)) {
            return;
        }
        for _ in 0..SPARE_LEAVES {
            id = self.new_id(id, Range::END);
            let name = page_name(self.name, id);
            if self.keys.peek(Space::Page, &name).is_some() {
                return;
            }
            self.keys.write(Space::Page, &name, None);
        }
    }

    fn touch(&mut self, id: u64) -> Result<String, Stop> {
        let (name, PageBudget { touched, pages_max, .. }) =
            (page_name(self.name, id), &mut *self.budget);
        touched.insert(xxh3_64(name.as_bytes()));
        self.keys.check("pages of collections in a workflow", touched.len(), *pages_max)?;
        Ok(name)
    }
}
