//! How one page is named and stored. Backups have pages as they are, so this never changes.
//!
//! A page is the tag, its height, and its items in order. An item is two lengths, a key and a value.
//! A leaf has height 0, and its items are entries. In any other page, an item's value is a [`Child`],
//! and its key is where that child begins. The first child begins where its parent does.

use leaseflow_protocol::collection::{Entry, Range, SortKey};
use leaseflow_protocol::{Tag, Value};

const ID_DIGITS: usize = 16;
const LENGTHS_BYTES: usize = 4;

/// A key and a value, in a page's bytes or on their way there.
pub(super) type Item<'a> = (&'a [u8], &'a [u8]);

/// Where a page begins and ends, by its parent.
pub(super) type Bounds<'a> = (&'a [u8], &'a [u8]);
pub(super) const EVERYTHING: Bounds<'static> = (&[], Range::END);

pub(super) fn item_bytes((key, value): &Item<'_>) -> usize {
    LENGTHS_BYTES + key.len() + value.len()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Child {
    pub id: u64,
    /// It has no fewer items than this, and so no fewer entries.
    pub floor: u16,
}

impl Child {
    const BYTES: usize = 10;

    /// Half leaves room for deletions, which would otherwise each write the parent.
    pub(super) fn with_items(id: u64, items: usize) -> Self {
        Self { id, floor: items.div_ceil(2) as u16 }
    }

    pub(super) fn encode(self) -> Value {
        [&self.id.to_le_bytes()[..], &self.floor.to_le_bytes()].concat().into()
    }

    pub(super) fn decode(value: &[u8]) -> Self {
        let [id @ .., low, high] = <[u8; Self::BYTES]>::try_from(value).expect("a page is sound");
        Self { id: u64::from_le_bytes(id), floor: u16::from_le_bytes([low, high]) }
    }
}

/// The default is an empty leaf.
#[derive(Clone, Default)]
pub(super) struct Page(pub Value);

impl Page {
    pub(super) fn new(height: u8, items: &[Item<'_>]) -> Self {
        let mut bytes = Vec::with_capacity(2 + items.iter().map(item_bytes).sum::<usize>());
        bytes.extend([Tag::Collection as u8, height]);
        for (place, &(key, value)) in items.iter().enumerate() {
            let key = if height > 0 && place == 0 { &[] } else { key };
            bytes.extend((key.len() as u16).to_le_bytes());
            bytes.extend((value.len() as u16).to_le_bytes());
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
        }
        Self(bytes.into())
    }

    /// What a parent finds under a child's name. If the store has lost that child, it is empty.
    pub(super) fn below(parent_height: u8, stored: Option<Value>) -> Self {
        stored.map(Self).filter(|page| page.height() < parent_height).unwrap_or_default()
    }

    pub(super) fn height(&self) -> u8 {
        self.0.get(1).copied().unwrap_or(0)
    }

    /// Those within its bounds, and whether it *fits* them: it has some, and no others.
    pub(super) fn items(&self, (start, end): Bounds<'_>) -> (Vec<Item<'_>>, bool) {
        let mut items = Vec::with_capacity(self.0.len() / 24 + 1);
        items.extend(items_of(&self.0));
        let count = items.len();
        if self.height() > 0 {
            // An earlier release could split a page before its start. The last such piece has what counts.
            items.dedup_by(|next, last| (next.0 <= last.0).then(|| last.1 = next.1).is_some());
        }
        items.truncate(items.partition_point(|(key, _)| *key < end));
        items.drain(..self.place_of(&items, start));
        let fits = count > 0 && items.len() == count;
        (items, fits)
    }

    /// The first of its `items` that can have anything from `key` on.
    pub(super) fn place_of(&self, items: &[Item<'_>], key: &[u8]) -> usize {
        match self.height() {
            0 => items.partition_point(|(first, _)| *first < key),
            _ => items.partition_point(|(first, _)| *first <= key).saturating_sub(1),
        }
    }
}

fn items_of(page: &[u8]) -> impl Iterator<Item = Item<'_>> {
    let mut rest = page.get(2..).unwrap_or_default();
    std::iter::from_fn(move || {
        let lengths = rest.split_off(..LENGTHS_BYTES)?;
        let mut take = |at: usize| {
            rest.split_off(..usize::from(u16::from_le_bytes([lengths[at], lengths[at + 1]])))
        };
        take(0).zip(take(2))
    })
}

/// The bounds of the child at `place`, given its parent's.
pub(super) fn bounds_of<'a, Bytes: AsRef<[u8]>>(
    children: &'a [(Bytes, Bytes)],
    place: usize,
    (start, end): Bounds<'a>,
) -> Bounds<'a> {
    let start = if place == 0 { start } else { children[place].0.as_ref() };
    (start, children.get(place + 1).map_or(end, |(key, _)| key.as_ref()))
}

pub(super) fn page_name(collection: &str, id: u64) -> String {
    format!("{collection}/{id:0ID_DIGITS$x}")
}

/// The collection that a page of this name belongs to.
pub fn collection_of_page(name: &str) -> Option<&str> {
    name.rsplit_once('/').filter(|(_, id)| id.len() == ID_DIGITS).map(|(collection, _)| collection)
}

/// The sort keys and values in a root or another page, as JSON. Only a leaf has any.
pub fn entries_in(page: &[u8]) -> impl Iterator<Item = (Vec<u8>, &[u8])> {
    let is_leaf = page.starts_with(&[Tag::Collection as u8, 0]);
    items_of(if is_leaf { page } else { &[] }).map(|(key, value)| {
        let mut json = Vec::new();
        SortKey::write_json(key, &mut json).expect("a page is sound");
        (json, value)
    })
}

/// Whether bytes from outside are a page that this layer could have written.
pub(crate) fn is_sound_page(page: &[u8]) -> bool {
    let (items, height) = (Vec::from_iter(items_of(page)), page.get(1).copied().unwrap_or(0));
    let is_sound = |(key, value): &Item<'_>| match height {
        0 => Entry::checked(key, value).is_some(),
        _ => value.len() == Child::BYTES,
    };
    // A root rises only when it has two children.
    u32::from(height) < u64::BITS
        && !items.is_empty()
        && (height > 0 || items.is_sorted_by(|one, next| one.0 < next.0))
        && items.iter().all(is_sound)
        && *Page::new(height, &items).0 == *page
}
