//! Finding the keys that a run missed among those gathered for the rest of its part.
//!
//! A part runs in order, and has its writable keys to itself, so any of its runs
//! may use any of its keys. One that starts over at once finds the values unchanged,
//! and so gets further. The longer a backlog, the larger its parts, and the fewer
//! runs go back to gathering.

use leaseflow_protocol::Key;

use crate::ids::{Map, Set};
use crate::transaction::{Cell, Want};

/// Each cell's index by its key. It is filled at a part's first miss, since most have none.
#[derive(Default)]
pub(super) struct Neighbours(Map<Key, usize>);

impl Neighbours {
    /// The cells to add to `gathered`, if there are some, and they make up all that is wanted.
    pub(super) fn supply(
        &mut self,
        wants: &[Want],
        cells: &[Cell],
        gathered: &[usize],
    ) -> Option<Vec<usize>> {
        if self.0.is_empty() {
            self.0.extend(cells.iter().map(|cell| cell.key.clone()).zip(0..));
        }
        let gathered: Set<usize> = gathered.iter().copied().collect();
        let mut more = Vec::new();
        for Want { key, exclusive, is_counter } in wants {
            // Only placement knows whether a counter or an escrow of it should be used.
            let suits = |index: &usize| !is_counter && (cells[*index].writable || !exclusive);
            let index = self.0.get(key).copied().filter(suits)?;
            more.extend((!gathered.contains(&index)).then_some(index));
        }
        (!more.is_empty()).then_some(more)
    }
}
