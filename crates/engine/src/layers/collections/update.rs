//! Changing a tree: all of a run's puts and deletes, in one walk from the root.
//!
//! A parent is written only if a child is split, is emptied, or falls below its floor. A leaf is
//! written even if it stays the same, since only a write puts a run before the next in the feed.

use std::borrow::Cow;
use std::iter;

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::{Range, SortKey};
use leaseflow_protocol::workflow::Stop;

use super::page::{Bounds, Child, EVERYTHING, Item, Page, bounds_of, item_bytes};
use super::tree::{Shape, Tree};

/// A put, or with no value a delete.
pub(super) type Update = (SortKey, Option<Value>);
/// Items of an inner page: where each child begins, and the encoded child. One that has just been
/// emptied leaves a *gap*, which has no bytes for that.
type Children<'a> = Vec<(Cow<'a, [u8]>, Cow<'a, [u8]>)>;

/// What to do under a page.
#[derive(Clone, Copy)]
enum Task<'a> {
    Update(&'a [Update]),
    /// See that the pages down to its first leaf fit their bounds.
    FitFirst,
    FitLast,
}

/// `updates` are in order, one for each sort key.
pub(super) fn apply(tree: &mut Tree<'_, '_>, updates: &[Update]) -> Result<(), Stop> {
    let Some(root) = tree.root() else { return Ok(()) };
    edit(tree, &root, EVERYTHING, Task::Update(updates), &mut |tree, items, is_append| {
        write_root(tree, root.height(), items, is_append).map(|()| None)
    })
    .map(drop)
}

/// What takes a page's place in its parent, if anything does.
type Edited = Result<Option<Children<'static>>, Stop>;
/// Stores a page's new items, given whether the last of them is new and ends the collection.
type Store<'a> = &'a mut dyn FnMut(&mut Tree<'_, '_>, &[Item<'_>], bool) -> Edited;

/// Does the task under `page`, and calls `store` if the page itself is to be written.
fn edit(
    tree: &mut Tree<'_, '_>,
    page: &Page,
    bounds: Bounds<'_>,
    task: Task<'_>,
    store: Store<'_>,
) -> Edited {
    let ((old, fits), mut children) = (page.items(bounds), Children::new());
    tree.misfits += usize::from(!fits);
    let new = match (page.height(), task) {
        (0, Task::Update(updates)) => merge(&old, updates),
        (0, _) if fits => return Ok(None),
        (0, _) => old.clone(),
        _ => {
            let mut replaced = Vec::new();
            for (place, task) in share_out(page, &old, bounds, task) {
                let bounds = bounds_of(&old, place, bounds);
                let edited = edit_child(tree, page, old[place].1, bounds, task)?;
                replaced.extend(edited.map(|children| (place, children)));
            }
            if replaced.is_empty() && fits {
                return Ok(None);
            }
            children.extend(old.iter().map(|&(start, child)| (start.into(), child.into())));
            for (place, replacement) in replaced.into_iter().rev() {
                children.splice(place..=place, replacement);
            }
            tidy(tree, page, &mut children, bounds)?;
            borrowed(&children)
        }
    };
    let is_append = bounds.1 == Range::END && new.last().map(|it| it.0) > old.last().map(|it| it.0);
    store(tree, &new, is_append)
}

/// The children that have a part in `task`, by their places.
fn share_out<'a>(
    page: &Page,
    children: &[Item<'_>],
    bounds: Bounds<'_>,
    task: Task<'a>,
) -> Vec<(usize, Task<'a>)> {
    let mut updates = match task {
        Task::Update(updates) => updates,
        Task::FitFirst => return vec![(0, task)],
        Task::FitLast => return vec![(children.len() - 1, task)],
    };
    Vec::from_iter(iter::from_fn(|| {
        let place = page.place_of(children, updates.first()?.0.encoded());
        let (_, end) = bounds_of(children, place, bounds);
        let own = updates.split_off(..updates.partition_point(|it| it.0.encoded() < end))?;
        Some((place, Task::Update(own)))
    }))
}

/// Closes the gaps. The neighbour that takes one over must fit first, or what it has outside its
/// bounds would come to light. So must both ends of a page that is to be split, and so deleted: only
/// they can show that another parent names it too.
fn tidy(
    tree: &mut Tree<'_, '_>,
    page: &Page,
    children: &mut Children<'_>,
    bounds: Bounds<'_>,
) -> Result<(), Stop> {
    let fit = |tree: &mut Tree<'_, '_>, children: &mut Children<'_>, place: usize, task| {
        let bounds = bounds_of(children, place, bounds);
        let edited = edit_child(tree, page, &children[place].1, bounds, task)?;
        Ok(edited.map(|replacement| drop(children.splice(place..=place, replacement))).is_none())
    };
    loop {
        children.dedup_by(|next, one| next.1.is_empty() && one.1.is_empty());
        let (gap, count) = (children.iter().position(|it| it.1.is_empty()), children.len());
        if let Some(gap) = gap {
            let (heir, task) = if gap > 0 { (gap - 1, Task::FitLast) } else { (1, Task::FitFirst) };
            if count == 1 || fit(tree, children, heir, task)? {
                children.remove(gap);
                if tree.has_missed {
                    read_ahead_from_an_end(tree, children, gap);
                }
            }
        } else if split(tree.shape, page.height(), &borrowed(children), false).len() <= 1
            || fit(tree, children, 0, Task::FitFirst)?
                && fit(tree, children, count - 1, Task::FitLast)?
        {
            return Ok(());
        }
    }
}

/// A run that has emptied the page at either end may be taking entries from there, one by one.
fn read_ahead_from_an_end(tree: &mut Tree<'_, '_>, children: &Children<'_>, emptied: usize) {
    let rest = children.iter().map(|(_, child)| &**child).filter(|child| !child.is_empty());
    if emptied == 0 {
        tree.read_ahead(iter::empty(), rest);
    } else if emptied == children.len() {
        tree.read_ahead(iter::empty(), rest.rev());
    }
}

fn borrowed<'a>(children: &'a Children<'_>) -> Vec<Item<'a>> {
    children.iter().map(|(start, child)| (&**start, &**child)).collect()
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
    child: &[u8],
    bounds @ (start, end): Bounds<'_>,
    task: Task<'_>,
) -> Edited {
    let (Child { id, floor }, is_update) = (Child::decode(child), matches!(task, Task::Update(_)));
    let page = if is_update { tree.child(parent, id)? } else { tree.neighbour(parent, id) };
    let Some(page) = page else {
        if is_update && parent.height() == 1 {
            // A read lease of a leaf would only cost another round.
            tree.write(id, None)?;
        }
        return Ok(None);
    };
    let misfits_before = tree.misfits;
    edit(tree, &page, bounds, task, &mut |tree, items, is_append| {
        // Otherwise another parent may name it too, so it is copied, and left as it is.
        let is_own = tree.misfits == misfits_before;
        let pieces = split(tree.shape, page.height(), items, is_append);
        if pieces.len() > 1 && page.height() == 0 && end == Range::END {
            tree.gather_spares(id);
        }
        let keeps_id = is_own && (pieces.len() == 1 || pieces.len() > 1 && page.height() == 0);
        let children = match (pieces.is_empty(), keeps_id) {
            (true, _) => vec![(start.to_vec().into(), Cow::default())],
            (_, true) => write_pieces(tree, id, page.height(), &pieces, bounds)?,
            (_, false) => {
                let id = tree.new_id(id, end);
                write_pieces(tree, id, page.height(), &pieces, bounds)?
            }
        };
        if is_own && !keeps_id {
            tree.write(id, None)?;
        }
        Ok((!keeps_id || pieces.len() > 1 || items.len() < floor.into()).then_some(children))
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

/// The first piece has that id, and begins where the page did.
fn write_pieces(
    tree: &mut Tree<'_, '_>,
    mut id: u64,
    height: u8,
    pieces: &[&[Item<'_>]],
    (start, end): Bounds<'_>,
) -> Result<Children<'static>, Stop> {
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
        let child = Child::with_items(id, piece.len()).encode();
        children.push((start.to_vec().into(), child.to_vec().into()));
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
        let children = write_pieces(tree, id, height, &pieces, EVERYTHING)?;
        return write_root(tree, height + 1, &borrowed(&children), is_append);
    }
    let root = Page::new(height, items);
    if let ([(_, only)], 1..) = (items, height) {
        let id = Child::decode(only).id;
        let child = tree.child(&root, id)?.unwrap_or_default();
        tree.write(id, None)?;
        return write_root(tree, child.height(), &child.items(EVERYTHING).0, false);
    }
    tree.write_root((!items.is_empty()).then_some(root));
    Ok(())
}
