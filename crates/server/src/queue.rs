//! Work for a pool of threads, which sleep rather than spin while there is none.
//!
//! The bound is the owner's to keep.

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

    /// Waits for an item. `None` once it is closed.
    pub(crate) fn take(&self) -> Option<T> {
        let mut guard = self.items.lock();
        self.filled.wait_while(&mut guard, |items| items.as_ref().is_some_and(VecDeque::is_empty));
        let items = guard.as_mut()?;
        if items.len() > 1 {
            self.filled.notify_one();
        }
        items.pop_front()
    }

    pub(crate) fn close(&self) {
        self.items.lock().take();
        self.filled.notify_all();
    }
}
