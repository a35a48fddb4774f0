//! What a part did, run by run, in as few bytes as its after-images leave to be said.
//!
//! An entry has one after-image for each key that a part wrote, side by side, in the order of the
//! part's cells. So a transcript names a key by its cell, and has only those values that a later
//! run of the same part replaced.

use leaseflow_protocol::feed::{Change, Meaning, Transaction, Write};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::time::Tick;
use leaseflow_protocol::{AfterImage, SnapshotEpoch, Value, Version};
use serde::{Deserialize, Serialize};

/// One write of one run.
#[derive(Serialize, Deserialize)]
pub(crate) struct Written {
    pub cell: u32,
    /// A byte of the key's hash, so that a write is never put down to another key in silence.
    pub check: u8,
    pub meaning: Meaning,
    /// What an earlier run of the part had written there, if one had.
    pub replaced: Option<Option<Value>>,
}

type Run = (Option<(Value, DeploymentId)>, Vec<Written>, Vec<Change>);

/// The runs that wrote anything, end to end.
#[derive(Debug, Default)]
pub(crate) struct Transcript(Vec<u8>);

impl Transcript {
    /// Gives how many bytes that took.
    pub(crate) fn push(
        &mut self,
        workflow: Option<(&str, DeploymentId)>,
        writes: &[Written],
        [explained, notes]: [&[Change]; 2],
    ) -> usize {
        let before = self.0.len();
        if !writes.is_empty() {
            let count = explained.len() + notes.len();
            postcard::to_io(&(workflow, writes, count), &mut self.0).expect("it is plain data");
            for change in explained.iter().chain(notes) {
                postcard::to_io(change, &mut self.0).expect("it is plain data");
            }
        }
        self.0.len() - before
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.0
    }
}

/// One part, as it follows an entry's after-images.
#[derive(Serialize, Deserialize)]
pub(super) struct Mark {
    pub(super) time: Version,
    /// Its tick should have ended well before, but the tenure could not learn that.
    pub(super) is_late: bool,
    pub(super) snapshot: SnapshotEpoch,
    pub(super) first_image: usize,
    pub(super) transcript: Value,
}

impl Mark {
    /// Reads all that follows an entry's after-images.
    pub(super) fn decode_all(bytes: &[u8]) -> Option<Vec<Self>> {
        end_to_end(bytes)
    }

    pub(super) fn tick(&self) -> Tick {
        self.time.tick().unwrap_or_default()
    }

    /// Adds its transactions, in order. `None` if it does not fit the entry's `images`.
    pub(super) fn read(&self, images: &mut [AfterImage], all: &mut Vec<Transaction>) -> Option<()> {
        let runs: Vec<Run> = end_to_end(&self.transcript)?;
        let mut cells: Vec<u32> = runs.iter().flat_map(|run| &run.1).map(|it| it.cell).collect();
        cells.sort_unstable();
        cells.dedup();
        let (images, first) = (images.get_mut(self.first_image..)?, all.len());
        // Backwards, so that each after-image is wound back to what the run before had left.
        for (workflow, written, explained) in runs.into_iter().rev() {
            let mut writes = Vec::with_capacity(written.len());
            for Written { cell, check, meaning, replaced } in written {
                let image = images.get_mut(cells.binary_search(&cell).ok()?);
                let AfterImage { key, record } =
                    image.filter(|image| image.key.stable_hash() as u8 == check)?;
                let value = std::mem::replace(&mut record.value, replaced.flatten());
                writes.push(Write { key: key.clone(), value, meaning });
            }
            let (time, snapshot) = (self.time, self.snapshot);
            all.push(Transaction { time, snapshot, workflow, writes, explained });
        }
        all[first..].reverse();
        Some(())
    }
}

fn end_to_end<T: for<'a> Deserialize<'a>>(mut bytes: &[u8]) -> Option<Vec<T>> {
    let mut items = Vec::new();
    while !bytes.is_empty() {
        let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
        items.push(item);
        bytes = rest;
    }
    Some(items)
}
