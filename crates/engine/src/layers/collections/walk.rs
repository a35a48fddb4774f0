//! Reading whole trees from their records, as an export does.
//!
//! It goes down from the roots, as a range does. A scan of the pages would also find those that a
//! store which went back has left with no parent.

use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::{Key, Space, Value};

use super::page::{Bounds, Child, EVERYTHING, Page, bounds_of, page_name};

/// A page that is yet to be read.
struct Branch {
    collection: String,
    id: u64,
    parent_height: u8,
    bounds: (Value, Value),
}

/// The way to the leaves of some collections.
#[derive(Default)]
pub struct Walk(Vec<Branch>);

impl Walk {
    /// Of those users' keys that hold a collection of more than one page.
    pub fn below(pairs: &[(String, Value)]) -> Self {
        let mut walk = Self::default();
        for (name, root) in pairs.iter().filter(|(_, value)| is_collection(value)) {
            walk.branch_out(name, &Page(root.clone()), EVERYTHING);
        }
        walk
    }

    /// The next pages to read. There are none once it has ended.
    pub fn wanted(&self) -> impl Iterator<Item = Key> {
        self.0.iter().rev().map(|it| Key::new(Space::Page, &page_name(&it.collection, it.id)))
    }

    /// Takes what the first of those hold. Gives the leaves among them, by their collections' names.
    pub fn take(&mut self, pages: Vec<Option<Value>>) -> Vec<(String, Value)> {
        let (read, mut leaves) = (self.0.split_off(self.0.len() - pages.len()), Vec::new());
        for (branch, stored) in read.into_iter().rev().zip(pages) {
            let page = Page::below(branch.parent_height, stored);
            let bounds = (&*branch.bounds.0, &*branch.bounds.1);
            self.branch_out(&branch.collection, &page, bounds);
            if page.height() == 0 {
                leaves.push((branch.collection, Page::new(0, &page.items(bounds).0).0));
            }
        }
        leaves
    }

    fn branch_out(&mut self, collection: &str, page: &Page, bounds: Bounds<'_>) {
        let children = if page.height() > 0 { page.items(bounds).0 } else { Vec::new() };
        self.0.extend((0..children.len()).rev().map(|place| {
            let (start, end) = bounds_of(&children, place, bounds);
            Branch {
                collection: collection.to_owned(),
                id: Child::decode(children[place].1).id,
                parent_height: page.height(),
                bounds: (start.into(), end.into()),
            }
        }));
    }
}
