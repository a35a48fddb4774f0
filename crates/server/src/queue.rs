//! Work for a pool of threads, which sleep rather than spin while there is none.
//!
//! The thread that fell asleep last is woken first: it wakes soonest, and its sandbox is still
//! in its core's cache. The bound is the owner's to keep.

use std::collections::VecDeque;
use std::thread::{self, Thread};

use parking_lot::Mutex;

pub(crate) struct Queue<T>(Mutex<State<T>>);

struct State<T> {
    /// `None` once it is closed.
    items: Option<VecDeque<T>>,
    sleepers: Vec<Thread>,
}

impl<T> Queue<T> {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(State { items: Some(VecDeque::new()), sleepers: Vec::new() }))
    }

    /// A closed queue drops them. One thread is woken, and wakes the next if there is more.
    pub(crate) fn put(&self, more: impl IntoIterator<Item = T>) {
        let mut state = self.0.lock();
        if let Some(items) = &mut state.items {
            items.extend(more);
        }
        let sleeper = state.sleeper_for_items();
        drop(state);
        sleeper.iter().for_each(Thread::unpark);
    }

    /// Waits for an item. `None` once it is closed.
    pub(crate) fn take(&self) -> Option<T> {
        let this = thread::current();
        loop {
            let mut state = self.0.lock();
            // It is still listed if it woke for no reason.
            state.sleepers.retain(|sleeper| sleeper.id() != this.id());
            if let Some(item) = state.items.as_mut()?.pop_front() {
                let sleeper = state.sleeper_for_items();
                drop(state);
                sleeper.iter().for_each(Thread::unpark);
                return Some(item);
            }
            state.sleepers.push(this.clone());
            drop(state);
            thread::park();
        }
    }

    pub(crate) fn close(&self) {
        let mut state = self.0.lock();
        state.items = None;
        state.sleepers.drain(..).for_each(|sleeper| sleeper.unpark());
    }
}

impl<T> State<T> {
    fn sleeper_for_items(&mut self) -> Option<Thread> {
        self.items.as_ref()?.front()?;
        self.sleepers.pop()
    }
}
