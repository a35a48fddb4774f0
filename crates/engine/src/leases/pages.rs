//! A slab whose items never move, since it grows by a page at a time.
//!
//! One that grew by copying would stall the engine for as long as millions of items take. And
//! one that chained its free places through their own memory would miss the processor's cache at
//! each insert, with no way to ask for the next in good time.

use std::ops::{Index, IndexMut};

use leaseflow_protocol::prefetch;

const PAGE_ITEMS: usize = 1 << 12;
/// A free place is prefetched this many inserts before it is used.
const PREFETCH_DISTANCE: usize = 12;

pub(super) struct Pages<T> {
    pages: Vec<Vec<Option<T>>>,
    capacity: usize,
    /// The last is used first.
    free: Vec<u32>,
}

impl<T> Pages<T> {
    pub(super) fn new() -> Self {
        Self { pages: Vec::new(), capacity: 0, free: Vec::new() }
    }

    pub(super) fn len(&self) -> usize {
        self.capacity - self.free.len()
    }

    /// Every place is below this.
    pub(super) fn capacity(&self) -> usize {
        self.capacity
    }

    fn at(&self, place: u32) -> Option<&Option<T>> {
        self.pages.get(place as usize / PAGE_ITEMS)?.get(place as usize % PAGE_ITEMS)
    }

    fn at_mut(&mut self, place: u32) -> &mut Option<T> {
        &mut self.pages[place as usize / PAGE_ITEMS][place as usize % PAGE_ITEMS]
    }

    pub(super) fn get(&self, place: u32) -> Option<&T> {
        self.at(place)?.as_ref()
    }

    /// Unlike [`Self::get`], this does not wait to see whether the place is taken.
    #[inline]
    pub(super) fn prefetch(&self, place: u32) {
        if let Some(item) = self.at(place) {
            prefetch(item);
        }
    }

    /// Gives the item's place. It is made there, so that it is not copied.
    #[inline]
    pub(super) fn insert(&mut self, make: impl FnOnce() -> T) -> u32 {
        let place = self.free.pop().unwrap_or_else(|| self.grow());
        if let Some(later) = self.free.len().checked_sub(PREFETCH_DISTANCE + 1) {
            self.prefetch(self.free[later]);
        }
        self.at_mut(place).get_or_insert_with(make);
        place
    }

    /// Adds a place, which is neither taken nor listed as free.
    fn grow(&mut self) -> u32 {
        let place = self.capacity;
        if place.is_multiple_of(PAGE_ITEMS) {
            self.pages.push(Vec::with_capacity(PAGE_ITEMS));
        }
        self.pages[place / PAGE_ITEMS].push(None);
        self.capacity += 1;
        u32::try_from(place).expect("memory runs out before places do")
    }

    pub(super) fn remove(&mut self, place: u32) {
        self.at_mut(place).take().expect("an item is removed once");
        self.free.push(place);
    }
}

impl<T> Index<u32> for Pages<T> {
    type Output = T;

    #[inline]
    fn index(&self, place: u32) -> &T {
        self.get(place).expect("the place is taken")
    }
}

impl<T> IndexMut<u32> for Pages<T> {
    #[inline]
    fn index_mut(&mut self, place: u32) -> &mut T {
        self.at_mut(place).as_mut().expect("the place is taken")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_are_kept_and_then_reused_before_a_page_is_added() {
        let count = 2 * PAGE_ITEMS;
        let mut pages = Pages::new();
        let mut places: Vec<u32> = (0..count).map(|item| pages.insert(|| item)).collect();
        for item in (0..count).step_by(7) {
            assert_eq!(pages[places[item]], item);
            pages.remove(places[item]);
            assert_eq!(pages.get(places[item]), None);
        }
        for item in (0..count).step_by(7) {
            places[item] = pages.insert(|| item);
        }
        assert_eq!((pages.len(), pages.capacity()), (count, count));
        assert!(places.iter().enumerate().all(|(item, place)| pages[*place] == item));
    }
}
