//! Reading a tree.

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::{Range, SortKey};
use leaseflow_protocol::workflow::Stop;

use super::page::{Bounds, Child, EVERYTHING, Item, Page, bounds_of};
use super::tree::Tree;

pub(super) fn get(tree: &mut Tree<'_, '_>, key: &SortKey) -> Result<Option<Value>, Stop> {
    let (start, end) = (key.encoded().to_vec(), [key.encoded(), &[0]].concat());
    let mut found = None;
    let range = Range { start, end, reverse: false, limit: 1 };
    scan(tree, &range, &mut |(_, value)| found = Some(value.into()))?;
    Ok(found)
}

/// The JSON of `{ entries, next }`.
pub(super) fn range(tree: &mut Tree<'_, '_>, range: &Range) -> Result<Value, Stop> {
    let (mut json, mut count, mut last_key) = (br#"{"entries":["#.to_vec(), 0, 0..0);
    scan(tree, range, &mut |(key, value)| {
        json.extend_from_slice(if count == 0 { br#"{"key":"# } else { br#",{"key":"# });
        let start = json.len();
        SortKey::write_json(key, &mut json).expect("a page is sound");
        (count, last_key) = (count + 1, start..json.len());
        json.extend_from_slice(br#","value":"#);
        json.extend_from_slice(value);
        json.push(b'}');
    })?;
    json.push(b']');
    if count == range.limit {
        json.extend_from_slice(br#","next":"#);
        json.extend_from_within(last_key);
    }
    json.push(b'}');
    Ok(json.into())
}

fn scan(
    tree: &mut Tree<'_, '_>,
    range: &Range,
    visit: &mut dyn FnMut(Item<'_>),
) -> Result<(), Stop> {
    let mut scan = Scan { range, left: range.limit, visit };
    match tree.root().filter(|_| range.start < range.end) {
        Some(root) => scan.page(tree, &root, EVERYTHING),
        None => Ok(()),
    }
}

struct Scan<'a> {
    range: &'a Range,
    /// How many more entries it needs, beyond those that the missed pages are sure to have.
    left: usize,
    visit: &'a mut dyn FnMut(Item<'_>),
}

impl Scan<'_> {
    fn page(
        &mut self,
        tree: &mut Tree<'_, '_>,
        page: &Page,
        bounds: Bounds<'_>,
    ) -> Result<(), Stop> {
        let ((items, _), Range { start, end, reverse, .. }) = (page.items(bounds), self.range);
        let first = page.place_of(&items, start);
        let mut places = first..items.partition_point(|(key, _)| *key < end.as_slice());
        while self.left > 0
            && let Some(place) = if *reverse { places.next_back() } else { places.next() }
        {
            if page.height() == 0 {
                (self.visit)(items[place]);
                self.left -= 1;
                continue;
            }
            let Child { id, floor } = Child::decode(items[place].1);
            let bounds = bounds_of(&items, place, bounds);
            if let Some(child) = tree.child(page, id)? {
                self.page(tree, &child, bounds)?;
                continue;
            }
            if start.as_slice() <= bounds.0 && bounds.1 <= end.as_slice() {
                self.left = self.left.saturating_sub(floor.into());
            }
            let before = items[..place].iter().rev().map(|(_, child)| *child);
            let after = items[place + 1..].iter().map(|(_, child)| *child);
            if *reverse { tree.read_ahead(after, before) } else { tree.read_ahead(before, after) }
        }
        Ok(())
    }
}
