//! Keys that a watch has read.
//!
//! Such a key is neither let go nor evicted, but any worker that asks may have it. The first change
//! to its record or its lease is reported, and from then on it is no longer watched.

use leaseflow_protocol::Key;

use super::table::Leases;
use crate::transaction::Cell;

impl Leases {
    /// Watches the key of a cell that is yet to be checked in, unless it has already changed or left.
    /// A read lease can do both while a run has its value.
    pub(crate) fn watch(&mut self, cell: &Cell) -> bool {
        let cached = &mut self.cache[cell.line];
        let is_as_read = cached.is_usable(false) && cached.record.value == cell.value;
        cached.is_watched |= is_as_read;
        is_as_read
    }

    pub(crate) fn unwatch(&mut self, key: &Key) {
        if let Some(line) = self.cache.find(key) {
            self.cache[line].is_watched = false;
            self.mark_dirty(line);
        }
    }

    /// A key that was watched, and may have changed.
    pub(crate) fn poll_changed(&mut self) -> Option<Key> {
        self.cache.changed.pop()
    }
}
