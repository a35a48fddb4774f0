//! Changing a tree: all of a run's puts and deletes, in one walk from the root.
//!
//! A parent is written only if a child is split, is emptied, or falls below its floor.

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::{Range, SortKey};
use leaseflow_protocol::workflow::Stop;

use super::page::{Child, Item, Page, end_of, item_bytes};
use super::tree::{Shape, Tree};

/// A put, or with no value a delete.
pub(super) type Update = (SortKey, Option<Value>);
/// Items of an inner page: where each child begins, and the encoded child.
type Children = Vec<(Value, Value)>;

/// `updates` are in order, one for each sort key.
pub(super) fn apply(tree: &mut Tree<'_, '_>, updates: &[Update]) -> Result<(), Stop> {
    let Some(root) = tree.root() else { return Ok(()) };
    edit(tree, &root, Range::END, updates, &mut |tree, items, is_append| {
        write_root(tree, root.height(), items, is_append).map(|()| None)
    })
    .map(drop)
}

/// Stores a page's new items, given whether the last of them is new and ends the collection. Gives
/// what takes that page's place in its parent, if anything does.
type Store<'a> =
    &'a mut dyn FnMut(&mut Tree<'_, '_>, &[Item<'_>], bool) -> Result<Option<Children>, Stop>;

/// Makes the updates under `page`, and calls `store` if that changes the page itself.
fn edit(
    tree: &mut Tree<'_, '_>,
    page: &Page,
    end: &[u8],
    mut updates: &[Update],
    store: Store<'_>,
) -> Result<Option<Children>, Stop> {
    let old = page.items(end);
    let mut replaced = Vec::new();
    let new = if page.height() == 0 {
        merge(&old, updates)
    } else {
        while let [(first, _), ..] = updates {
            let place = old.partition_point(|(key, _)| *key <= first.encoded()) - 1;
            let end = end_of(&old, place, end);
            let own;
            (own, updates) = updates.split_at(updates.partition_point(|it| it.0.encoded() < end));
            let children = edit_child(tree, page, old[place], end, own)?;
            replaced.extend(children.map(|children| (place, children)));
        }
        if replaced.is_empty() {
            return Ok(None);
        }
        let mut new = old.clone();
        for (place, children) in replaced.iter().rev() {
            new.splice(place..=place, borrowed(children));
        }
        new
    };
    if new == old {
        return Ok(None);
    }
    let is_append = end == Range::END && new.last().map(|it| it.0) > old.last().map(|it| it.0);
    store(tree, &new, is_append)
}

fn borrowed(children: &Children) -> impl Iterator<Item = Item<'_>> {
    children.iter().map(|(start, child)| (&**start, &**child))
}

fn merge<'a>(mut entries: &[Item<'a>], updates: &'a [Update]) -> Vec<Item<'a>> {
    let mut merged = Vec::with_capacity(entries.len() + updates.len());
    for (key, value) in updates {
        let found = entries.binary_search_by_key(&key.encoded(), |(key, _)| key);
        let (Ok(place) | Err(place)) = found;
        merged.extend(&entries[..place]);
        merged.extend(value.as_deref().map(|value| (key.encoded(), value)));
        entries = &entries[place + usize::from(found.is_ok())..];
    }
    merged.extend(entries);
    merged
}

fn edit_child(
    tree: &mut Tree<'_, '_>,
    parent: &Page,
    (start, child): Item<'_>,
    end: &[u8],
    updates: &[Update],
) -> Result<Option<Children>, Stop> {
    let Child { id, floor } = Child::decode(child);
    let Some(page) = tree.child(parent, id)? else {
        if parent.height() == 1 {
            // A read lease of a leaf would only cost another round.
            tree.write(id, None)?;
        }
        return Ok(None);
    };
    edit(tree, &page, end, updates, &mut |tree, items, is_append| {
        if items.is_empty() {
            return tree.write(id, None).map(|()| Some(Vec::new()));
        }
        let pieces = split(tree.shape, page.height(), items, is_append);
        if pieces.len() > 1 && page.height() == 0 && end == Range::END {
            tree.gather_spares(id);
        }
        let children = write_pieces(tree, id, page.height(), &pieces, (start, end))?;
        Ok((pieces.len() > 1 || items.len() < floor.into()).then_some(children))
    })
}

/// Cuts items into pages of about one size. Appends leave full ones behind, since they seldom return.
fn split<'a>(
    shape: Shape,
    height: u8,
    mut items: &'a [Item<'a>],
    is_append: bool,
) -> Vec<&'a [Item<'a>]> {
    let bytes_max = if height == 0 { shape.leaf_bytes_max } else { shape.inner_bytes_max };
    let items_min = if height == 0 { 1 } else { 2 };
    let weight = |item| item_bytes(item).max(bytes_max / shape.items_max);
    let (mut pieces, mut left) = (Vec::new(), items.iter().map(weight).sum::<usize>());
    while !items.is_empty() {
        let share = if is_append { bytes_max } else { left / left.div_ceil(bytes_max) };
        let (mut count, mut bytes) = (0, 0);
        while let Some(more) = items.get(count).map(weight)
            && (count < items_min || bytes < share && bytes + more <= bytes_max)
        {
            (count, bytes) = (count + 1, bytes + more);
        }
        pieces.extend(items.split_off(..count));
        left -= bytes;
    }
    pieces
}

/// The first piece keeps the id, and begins where the page did.
fn write_pieces(
    tree: &mut Tree<'_, '_>,
    mut id: u64,
    height: u8,
    pieces: &[&[Item<'_>]],
    (start, end): (&[u8], &[u8]),
) -> Result<Children, Stop> {
    let mut children = Children::with_capacity(pieces.len());
    let mut key_before = None;
    for piece in pieces {
        let start = match key_before {
            None => start,
            Some(key_before) => {
                id = tree.new_id(id, end);
                if height == 0 { separator(key_before, piece[0].0) } else { piece[0].0 }
            }
        };
        tree.write(id, Some(Page::new(height, piece)))?;
        children.push((start.into(), Child::with_items(id, piece.len()).encode()));
        key_before = piece.last().map(|(key, _)| *key);
    }
    Ok(children)
}

/// The shortest beginning of `after` that sorts after `before`. Short ones keep inner pages wide.
fn separator<'a>(before: &[u8], after: &'a [u8]) -> &'a [u8] {
    &after[..=before.iter().zip(after).take_while(|(one, other)| one == other).count()]
}

/// The root keeps its name, so the tree grows and shrinks beneath it.
fn write_root(
    tree: &mut Tree<'_, '_>,
    height: u8,
    items: &[Item<'_>],
    is_append: bool,
) -> Result<(), Stop> {
    let pieces = split(tree.shape, height, items, is_append);
    if pieces.len() > 1 {
        let id = tree.new_id(height.into(), &[]);
        let children = write_pieces(tree, id, height, &pieces, (&[], Range::END))?;
        return write_root(tree, height + 1, &Vec::from_iter(borrowed(&children)), is_append);
    }
    let root = Page::new(height, items);
    if let ([(_, only)], 1..) = (items, height) {
        let id = Child::decode(only).id;
        let child = tree.child(&root, id)?.unwrap_or_default();
        tree.write(id, None)?;
        return write_root(tree, child.height(), &child.items(Range::END), false);
    }
    tree.write_root((!items.is_empty()).then_some(root));
    Ok(())
}
