//! What tests on real tables need to see of a state machine, or do to it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::StateMachine;
use crate::storage::Table;

impl StateMachine {
    /// Does the first step of a checkpoint, and no more.
    pub fn freeze_buffer(&self) {
        self.applier.lock().freeze().unwrap();
    }

    /// The rows that have changed since the buffer was last frozen.
    pub fn fresh_rows(&self) -> usize {
        self.applier.lock().cache.buffer.fresh_rows()
    }

    /// The table beneath the buffer.
    pub fn bare_table(&self) -> Arc<dyn Table> {
        self.applier.lock().cache.table.clone()
    }

    /// Has the next reads of the table be taken for slow ones.
    pub fn expect_slow_reads(&self) {
        self.read_ns.store(u32::MAX.into(), Ordering::Relaxed);
    }

    /// No entry is applied until the result is dropped.
    pub async fn hold_entries(&self) -> impl Sized {
        self.entry_turn.lock().await
    }
}
