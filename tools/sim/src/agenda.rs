//! Simulated time: what will happen next, and when.

use std::collections::BTreeMap;

/// Microseconds in a millisecond.
pub(crate) const MS: u64 = 1000;

/// Events that are due at the same time happen in the order that they were added.
pub(crate) struct Agenda<E> {
    events: BTreeMap<(u64, u64), E>,
    added: u64,
    now_us: u64,
}

impl<E> Agenda<E> {
    pub(crate) fn new() -> Self {
        Self { events: BTreeMap::new(), added: 0, now_us: 0 }
    }

    pub(crate) fn now_us(&self) -> u64 {
        self.now_us
    }

    pub(crate) fn at(&mut self, due_us: u64, event: E) {
        self.added += 1;
        self.events.insert((due_us.max(self.now_us), self.added), event);
    }

    pub(crate) fn after(&mut self, delay_us: u64, event: E) {
        self.at(self.now_us + delay_us, event);
    }

    /// Moves time on to the next event, or to `limit_us` if that is sooner.
    pub(crate) fn next_until(&mut self, limit_us: u64) -> Option<E> {
        let next = self.events.first_entry().filter(|next| next.key().0 <= limit_us);
        self.now_us = next.as_ref().map_or(limit_us, |next| next.key().0);
        next.map(|next| next.remove())
    }
}
