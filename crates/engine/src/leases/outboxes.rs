//! Giving each part an outbox, so that a run which emits or schedules seldom misses one.
//!
//! No job waits for it, so it joins no chains. This is only for speed: a run with no outbox
//! gathers one as it would any key. Until a run has done that, parts are given none.

use super::table::Leases;
use crate::context::Context;
use crate::execute::Cell;
use crate::queues::{OUTBOXES, outbox_key, outbox_of};

/// An outbox is journaled whole each time, so above this an emptier one is looked for.
const SMALL_BYTES_MAX: usize = 1 << 10;
/// But an entry keeps only a key's last value, so one that is in the open entry counts as empty.
/// Otherwise a slow journal would make outboxes larger, and they the journal slower.
const REUSED_BYTES_MAX: usize = 64 << 10;

impl Leases {
    /// Adds an outbox that nobody is using to a part's `cells`, if one is here, and gives its place.
    pub(crate) fn check_out_outbox(
        &mut self,
        cx: &Context,
        executor: usize,
        cells: &mut Vec<Cell>,
    ) -> Option<usize> {
        let mut emptiest = None;
        for line_id in self.outboxes.keys.iter().filter_map(|key| self.cache.find(key)) {
            let line = &self.cache[line_id];
            let bytes = line.record.value_bytes();
            let is_in_open_entry = line.journaled_at == cx.commit.journal.open_sequence();
            let bytes = if is_in_open_entry && bytes <= REUSED_BYTES_MAX { 0 } else { bytes };
            if line.is_writable() && line.is_idle() && emptiest.is_none_or(|(it, _)| bytes < it) {
                emptiest = Some((bytes, line_id));
                if bytes <= SMALL_BYTES_MAX {
                    break;
                }
            }
        }
        Some(self.check_out_key(cx, emptiest?.1, executor, cells))
    }

    pub(super) fn notice_if_outbox(&mut self, cx: &Context, cell: &Cell) {
        let Some(number) = outbox_of(&cell.key, cx.tenure) else { return };
        let has_posts = cell.value.as_ref().is_some_and(|value| value.len() > 1);
        self.outboxes.written |= u64::from(has_posts) << number;
        if self.outboxes.keys.is_empty() {
            self.outboxes.keys = (0..OUTBOXES).map(|it| outbox_key(cx.tenure, it)).collect();
        }
    }

    pub(crate) fn take_written_outboxes(&mut self) -> u64 {
        std::mem::take(&mut self.outboxes.written)
    }
}
