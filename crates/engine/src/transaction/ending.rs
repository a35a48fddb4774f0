//! How a run ends: its writes are committed to its cells, or it says what it wanted.

use std::mem;
use std::sync::Arc;

use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::feed::Change;
use leaseflow_protocol::{Key, Space, Value};

use super::cell::{IMAGE_OVERHEAD_BYTES, SequenceHint, Want};
use super::keys::{Access, Transaction};

impl Transaction<'_> {
    /// For a run that missed. If it has no more use for a key that it had discovered, and an
    /// earlier run has just written that, then that one took its number. Any key that both
    /// have used may be the sequence.
    pub(crate) fn notice_sequences(&mut self, declared: &[Key]) {
        let changed = |is_touched: bool| {
            let accesses = self.gathered.iter().zip(&self.accesses);
            accesses
                .filter(move |(_, access)| matches!(access, Access::Untouched) != is_touched)
                .map(|(index, _)| *index)
                .filter(|index| self.cells[*index].writes > 0)
                .filter(|index| {
                    !matches!(self.cells[*index].key.space(), Space::Queue | Space::Page)
                })
        };
        // Where keys are only changed, and read, runs are chasing pointers that no guess foretells.
        let taken = changed(false)
            .map(|index| &self.cells[index])
            .filter(|cell| !declared.contains(&cell.key))
            .find(|cell| !self.read_ungathered || cell.original.is_some() != cell.value.is_some());
        let Some(taken) = taken else { return };
        let sequence_hint =
            Arc::new(SequenceHint { key: taken.key.clone(), value: taken.original.clone() });
        for index in changed(true).collect::<Vec<_>>() {
            let cell = &mut self.cells[index];
            (cell.sequence_hint, cell.is_sequence_news) = (Some(Arc::clone(&sequence_hint)), true);
        }
    }

    pub(crate) fn writes_a_sequence(&self) -> bool {
        self.gathered.iter().zip(&self.accesses).any(|(index, access)| {
            matches!(access, Access::Wrote(_)) && self.cells[*index].sequence_hint.is_some()
        })
    }

    /// Whether it writes more than its outcome, and the deletions of keys that it found expired.
    pub(crate) fn has_effects(&self) -> bool {
        self.accesses.iter().enumerate().any(|(place, access)| match access {
            Access::Wrote(None) if self.expired.contains(&place) => false,
            Access::Wrote(_) => self.key(place).space() != Space::Id,
            _ => false,
        })
    }

    /// The most that the after-images of its writes will take in the journal.
    pub(crate) fn image_bytes(&self, keeps_before_images: bool) -> usize {
        let image_bytes = |(index, access): (&usize, &Access)| {
            let (Access::Wrote(value), cell) = (access, &self.cells[*index]) else { return 0 };
            let kept_bytes = if keeps_before_images { cell.before_image_bytes } else { 0 };
            let value_bytes = value.as_ref().map_or(0, |value| value.len());
            IMAGE_OVERHEAD_BYTES + cell.key.encoded().len() + value_bytes + kept_bytes as usize
        };
        let changes = self.explained.iter().flat_map(|explained| &explained.changes);
        let images = self.gathered.iter().zip(&self.accesses).map(image_bytes);
        images.chain(changes.map(Change::size_bytes)).sum()
    }

    /// Whether it stores anything, and does not shrink its keys. Ids are never held against that,
    /// and count as stored only if `counts_ids`.
    pub(crate) fn needs_room(&self, counts_ids: bool) -> bool {
        let (mut stores, mut growth) = (false, 0);
        for (index, access) in self.gathered.iter().zip(&self.accesses) {
            let (Access::Wrote(new), cell) = (access, &self.cells[*index]) else { continue };
            let bytes = |value: &Value| (cell.key.encoded().len() + value.len()) as isize;
            let more = new.as_ref().map_or(0, bytes) - cell.value.as_ref().map_or(0, bytes);
            let (counts, more) = match cell.key.space() {
                Space::Id => (counts_ids, 0),
                // It is the worker that chooses to open one.
                Space::Escrow => (true, more.min(0)),
                // Deleting an entry that is not there writes its leaf as it was.
                Space::Page => (*new != cell.value, more),
                Space::User if new.as_deref().is_some_and(is_collection) => {
                    (*new != cell.value, more)
                }
                Space::User | Space::Queue => (true, more),
            };
            stores |= counts && new.is_some();
            growth += more;
        }
        stores && growth >= 0
    }

    /// Shows the writes to later runs, and gives the most that the run adds to the journal.
    /// Only a key's last value goes there, however often the part writes it.
    #[inline]
    pub(crate) fn commit(mut self) -> usize {
        let mut bytes = 0;
        let length = |value: &Option<Value>| value.as_ref().map_or(0, |value| value.len());
        for (index, access) in self.gathered.iter().zip(&mut self.accesses) {
            let cell = &mut self.cells[*index];
            bytes += mem::take(&mut cell.record_bytes) as usize;
            if let Access::Wrote(value) = access {
                assert!(
                    cell.writable || self.sequence_hint.is_some(),
                    "a run wrote a key without its lease"
                );
                let old = mem::replace(&mut cell.value, value.take());
                if cell.writes == 0 {
                    bytes += cell.key.encoded().len() + length(&cell.value);
                    cell.original = old;
                } else {
                    bytes += length(&cell.value).saturating_sub(length(&old));
                }
                cell.writes += 1;
            }
        }
        bytes
    }

    pub(crate) fn wants(&self) -> Vec<Want> {
        let places = self.accesses.iter().enumerate();
        places
            .filter(|(_, access)| !matches!(access, Access::Untouched))
            .map(|(place, access)| Want {
                key: self.key(place).clone(),
                exclusive: matches!(access, Access::Wrote(_)),
                is_counter: self.ungathered_counter == Some(place),
            })
            .collect()
    }
}
