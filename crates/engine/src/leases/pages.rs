//! A slab whose entries never move. It grows by adding a page, twice the size of the last.
//!
//! One that grew by copying would stall the engine for as long as millions of
//! entries take, and would hold their memory twice while it did.

use std::ops::{Index, IndexMut};

use slab::Slab;

pub(super) struct Pages<T>(Vec<Slab<T>>);

fn page_entries(page: usize) -> usize {
    1 << page
}

fn first_place(page: usize) -> usize {
    page_entries(page) - 1
}

/// The page that a place is on, and where on it.
fn locate(place: usize) -> (usize, usize) {
    let page = (place + 1).ilog2() as usize;
    (page, place - first_place(page))
}

impl<T> Pages<T> {
    pub(super) fn new() -> Self {
        Self(Vec::new())
    }

    pub(super) fn len(&self) -> usize {
        self.0.iter().map(Slab::len).sum()
    }

    /// Every place is below this.
    pub(super) fn capacity(&self) -> usize {
        first_place(self.0.len())
    }

    pub(super) fn get(&self, place: usize) -> Option<&T> {
        let (page, offset) = locate(place);
        self.0.get(page)?.get(offset)
    }

    /// Gives the entry's place. The last page is filled last, since it takes no memory until then.
    pub(super) fn insert(&mut self, entry: T) -> usize {
        let count = self.0.len();
        let page = (0..count).find(|page| self.0[*page].len() < page_entries(*page));
        let page = page.unwrap_or_else(|| {
            self.0.push(Slab::with_capacity(page_entries(count)));
            count
        });
        first_place(page) + self.0[page].insert(entry)
    }

    pub(super) fn remove(&mut self, place: usize) -> T {
        let (page, offset) = locate(place);
        self.0[page].remove(offset)
    }
}

impl<T> Index<usize> for Pages<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        let (page, offset) = locate(place);
        &self.0[page][offset]
    }
}

impl<T> IndexMut<usize> for Pages<T> {
    fn index_mut(&mut self, place: usize) -> &mut T {
        let (page, offset) = locate(place);
        &mut self.0[page][offset]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_are_kept_and_then_reused_before_a_page_is_added() {
        let count = first_place(10);
        let mut pages = Pages::new();
        let mut places: Vec<usize> = (0..count).map(|entry| pages.insert(entry)).collect();
        for entry in (0..count).step_by(7) {
            assert_eq!(pages.remove(places[entry]), entry);
            assert_eq!(pages.get(places[entry]), None);
        }
        for entry in (0..count).step_by(7) {
            places[entry] = pages.insert(entry);
        }
        assert_eq!((pages.len(), pages.capacity()), (count, count));
        assert!(places.iter().enumerate().all(|(entry, place)| pages[*place] == entry));
    }
}
