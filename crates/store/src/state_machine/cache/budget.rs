//! The memory that all of a node's caches share.
//!
//! Filters come first, since a new key that one cannot answer for costs a read of every sorted run.
//! Rows get what is left, of which the generations take three quarters at most. Both are divided
//! among the slots that the node has now.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use derive_more::{Add, Sub};
use parking_lot::Mutex;

use crate::shape::Shape;
use crate::storage::Census;
use crate::storage::table::arena::ARENA_BYTES_MAX;

/// A longer row saves no more for being cached. Most are the like of receipts, and are never read.
pub(super) const SHORT_ROW_BYTES: usize = 128;

#[derive(Default)]
pub struct CacheBudget {
    pub(super) bytes_max: usize,
    pub(super) used_bytes: AtomicUsize,
    /// The part of that which the generations take.
    paid_bytes: AtomicUsize,
    replicas: usize,
    total: Mutex<Share>,
    /// Held for a scan that no leader is waiting for. A node's tables grow at one pace, so their
    /// filters all fill up together.
    pub(super) scan_turn: tokio::sync::Mutex<()>,
}

/// What one replica counts for.
#[derive(Clone, Copy, Default, Add, Sub)]
pub(crate) struct Share {
    pub slots: usize,
    pub mutable: Census,
    pub generations: Census,
}

impl Share {
    /// The tables' block cache pays for the rest.
    fn paid_bytes(&self) -> usize {
        (self.generations.filter_bytes + self.generations.index_bytes) / 3 * 2
    }
}

impl CacheBudget {
    pub fn new(bytes_max: usize, shape: Shape) -> Arc<Self> {
        Arc::new(Self { bytes_max, replicas: shape.replicas.into(), ..Self::default() })
    }

    pub(crate) fn total(&self) -> Share {
        *self.total.lock()
    }

    pub(super) fn change_share(&self, share: &mut Share, new: Share) {
        let (total, old) = (&mut *self.total.lock(), std::mem::replace(share, new));
        *total = *total + new - old;
        // It wraps, so that this can also subtract.
        let growth = new.paid_bytes().wrapping_sub(old.paid_bytes());
        self.used_bytes.fetch_add(growth, Ordering::Relaxed);
        self.paid_bytes.store(total.paid_bytes(), Ordering::Relaxed);
    }

    /// For one slot of any replica, once the generations have had theirs.
    pub(super) fn slot_bytes(&self) -> usize {
        let total = self.total();
        self.bytes_max.saturating_sub(total.paid_bytes()).max(self.bytes_max / 8)
            / total.slots.max(1)
    }

    /// For one slot that is led, of rows that are loaded before anybody asks for them.
    pub(super) fn preload_bytes_max(&self) -> usize {
        (self.slot_bytes() * self.replicas * 2 / 3).min(ARENA_BYTES_MAX / 2)
    }

    pub(super) fn used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Whether rows that nobody has read may be cached too. They never evict any.
    pub(super) fn has_room_to_spare(&self) -> bool {
        self.uses_under_quarters(3)
    }

    /// Of what the generations leave, or many old rows would keep every row out.
    fn uses_under_quarters(&self, quarters: usize) -> bool {
        let paid_bytes = self.paid_bytes.load(Ordering::Relaxed);
        self.used_bytes() < paid_bytes + self.bytes_max.saturating_sub(paid_bytes) / 4 * quarters
    }

    /// How long such a row may be just now. Long ones leave most of that room to the short.
    pub(super) fn unread_row_bytes_max(&self) -> usize {
        match self.has_room_to_spare() {
            true if self.uses_under_quarters(1) => usize::MAX,
            true => SHORT_ROW_BYTES,
            false => 0,
        }
    }
}
