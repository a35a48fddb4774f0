//! Finding one entry in pages that are fetched from elsewhere, such as an archive.

use leaseflow_protocol::collection::{SortKey, is_collection};
use leaseflow_protocol::{Key, Space, Value};

use super::page::{Child, EVERYTHING, Page, page_name};

/// The way from a collection's root to one sort key's leaf.
pub struct Descent {
    collection: String,
    key: SortKey,
    page: Page,
}

impl Descent {
    /// `root` is what the collection's own key holds.
    pub fn new(collection: &str, key: SortKey, root: Option<Value>) -> Self {
        let page = root.filter(|root| is_collection(root)).map(Page).unwrap_or_default();
        Self { collection: collection.to_owned(), key, page }
    }

    fn item(&self) -> Option<(&[u8], &[u8])> {
        let (items, _) = self.page.items(EVERYTHING);
        items.get(self.page.place_of(&items, self.key.encoded())).copied()
    }

    /// The page to [enter](Self::enter), unless it has come to a leaf.
    pub fn next_page(&self) -> Option<Key> {
        let (_, child) = self.item().filter(|_| self.page.height() > 0)?;
        Some(Key::new(Space::Page, &page_name(&self.collection, Child::decode(child).id)))
    }

    /// Takes what that page holds.
    pub fn enter(&mut self, stored: Option<Value>) {
        self.page = Page::below(self.page.height(), stored);
    }

    /// The entry's value, once there is no next page.
    pub fn value(&self) -> Option<Value> {
        self.item().filter(|(key, _)| *key == self.key.encoded()).map(|(_, value)| value.into())
    }
}
