//! Giving each part an outbox, so that a run which emits or schedules seldom misses one.
//!
//! No job waits for it, so it joins no chains. This is only for speed: a run with no outbox
//! gathers one as it would any key. Until a run has done that, parts are given none.

use leaseflow_protocol::Key;

use super::cache::Cache;
use crate::context::Context;
use crate::ids::LineId;
use crate::layers::queues::{OUTBOXES, outbox_key, outbox_of};
use crate::transaction::Cell;

/// An outbox is journaled whole each time, so above this an emptier one is looked for.
const SMALL_BYTES_MAX: usize = 1 << 10;
/// But an entry keeps only a key's last value, so one that is in the open entry counts as empty.
/// Otherwise a slow journal would make outboxes larger, and they the journal slower.
const REUSED_BYTES_MAX: usize = 64 << 10;

/// This tenure's.
#[derive(Default)]
pub(crate) struct Outboxes {
    /// Empty until one has been written.
    keys: Vec<Key>,
    /// A bit for each that has been written since this was last taken.
    written: u64,
}

impl Outboxes {
    /// One that is here, and that nobody is using.
    pub(super) fn choose(&self, cx: &Context, cache: &Cache) -> Option<LineId> {
        let mut emptiest = None;
        for line in self.keys.iter().filter_map(|key| cache.find(key)) {
            let cached = &cache[line];
            let bytes = cached.record.value_bytes();
            let is_in_open_entry = cached.journaled_at == cx.commit.journal.open_sequence();
            let bytes = if is_in_open_entry && bytes <= REUSED_BYTES_MAX { 0 } else { bytes };
            if cached.is_writable() && cached.is_idle() && emptiest.is_none_or(|(it, _)| bytes < it)
            {
                emptiest = Some((bytes, line));
                if bytes <= SMALL_BYTES_MAX {
                    break;
                }
            }
        }
        Some(emptiest?.1)
    }

    pub(super) fn notice_write(&mut self, cx: &Context, cell: &Cell) {
        let Some(number) = outbox_of(&cell.key, cx.tenure) else { return };
        let has_posts = cell.value.as_ref().is_some_and(|value| value.len() > 1);
        self.written |= u64::from(has_posts) << number;
        if self.keys.is_empty() {
            self.keys = (0..OUTBOXES).map(|it| outbox_key(cx.tenure, it)).collect();
        }
    }

    pub(crate) fn take_written(&mut self) -> u64 {
        std::mem::take(&mut self.written)
    }
}
