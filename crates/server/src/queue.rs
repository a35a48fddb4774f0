//! Work for a pool of threads, put in and taken out many at a time.
//!
//! A channel would take its lock and wake a thread for each item. The bound is
//! the owner's to keep.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex};

pub(crate) struct Queue<T> {
    /// `None` once it is closed.
    items: Mutex<Option<VecDeque<T>>>,
    filled: Condvar,
}

impl<T> Queue<T> {
    pub(crate) fn new() -> Self {
        Self { items: Mutex::new(Some(VecDeque::new())), filled: Condvar::new() }
    }

    /// A closed queue drops them.
    pub(crate) fn put(&self, more: impl IntoIterator<Item = T>) {
        if let Some(items) = &mut *self.items.lock() {
            items.extend(more);
        }
        self.filled.notify_one();
    }

    /// Waits for items, and moves up to `count_max` to `taken`. False once it is closed.
    pub(crate) fn take(&self, count_max: usize, taken: &mut Vec<T>) -> bool {
        let mut guard = self.items.lock();
        self.filled.wait_while(&mut guard, |items| items.as_ref().is_some_and(VecDeque::is_empty));
        let Some(items) = &mut *guard else { return false };
        taken.extend(items.drain(..count_max.min(items.len())));
        if !items.is_empty() {
            self.filled.notify_one();
        }
        true
    }

    pub(crate) fn close(&self) {
        self.items.lock().take();
        self.filled.notify_all();
    }
}
