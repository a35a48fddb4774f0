//! A row cache and a Bloom filter in front of a table, so that few claims need to read it.
//!
//! Most claims are of a key that is new, which the filter says is absent, or of one that was
//! written before, whose row is cached. Every replica keeps the filters, so that any can take over
//! under load. Only one that leads, or is meant to, keeps rows. See [`warming`].
//!
//! Both stand for the table alone, and know nothing of the [buffer](super::buffer). So applying an
//! entry never touches them. These always hold, but for the changes that are being
//! [written](Cache::absorb), which the buffer still has:
//!
//! - A cached row is the table's, or else an obsolete one that the table has dropped.
//! - Every key of the table is in its slot's filter, if the slot has one.
//!
//! Each slot has its own lock. A claim that finds one taken reads the table rather than wait.

mod filter;
#[cfg(test)]
mod tests;
mod warming;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Instant;

use futures::future::try_join_all;
use leaseflow_protocol::{SLOT_COUNT, Space};
use parking_lot::Mutex;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use self::filter::Filter;
use crate::shape::Shape;
use crate::storage::Table;
use crate::storage::changes::{Bucket, Changes, settle};
use crate::storage::rows::{RowKey, slot_of};
use crate::threads::blocking;

/// As many as RocksDB reads together.
const BATCH_KEYS: usize = 32;
/// A thread takes at least this many rows, which may be a wait for the disk each.
const READER_KEYS_MIN: usize = 8;
const READERS_MAX: usize = 8;
/// Waking a reader costs more than reading so few rows, if they are in the page cache.
const IN_PLACE_KEYS_MAX: usize = 3;
/// Slower reads than this are waiting for the disk.
const IN_PLACE_READ_NS_MAX: u64 = 75_000;

/// A usual one needs no allocation.
pub(super) type Row = SmallVec<[u8; 64]>;

/// The memory that all of a node's caches share.
pub(crate) struct CacheBudget {
    bytes_max: usize,
    /// For one slot. Filters leave room for rows, though a node has one for every replica.
    filter_bytes_max: usize,
    /// For one slot, of rows that are loaded before anybody asks for them.
    preload_bytes_max: usize,
    used_bytes: AtomicUsize,
    /// Held for a scan that no leader is waiting for. A node's tables grow at one pace, so their
    /// filters all fill up together.
    pub scan_turn: tokio::sync::Mutex<()>,
}

impl CacheBudget {
    pub(crate) fn new(bytes_max: usize, shape: Shape) -> Arc<Self> {
        let slots_led = SLOT_COUNT.div_ceil(shape.nodes.into());
        let filter_bytes_max = bytes_max / usize::from(shape.replicas + 1).max(4) / slots_led;
        let (preload_bytes_max, (used_bytes, scan_turn)) =
            (bytes_max / 2 / slots_led, Default::default());
        Arc::new(Self { bytes_max, filter_bytes_max, preload_bytes_max, used_bytes, scan_turn })
    }

    fn used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Whether rows that nobody has read may be cached too. They never evict any.
    fn has_room_to_spare(&self) -> bool {
        self.used_bytes() < self.bytes_max / 4 * 3
    }
}

pub(super) struct Cache {
    pub table: Arc<dyn Table>,
    /// The slots that the table may have rows of.
    own_slots: Vec<u16>,
    slots: Box<[Mutex<Slot>]>,
    /// How many writes it has begun to absorb.
    writes: AtomicU64,
    /// A moving average of how long a row takes to read from the table.
    read_ns: AtomicU64,
    keeps_rows: AtomicBool,
    /// Whether it has had every filter, and has loaded its rows since it was told to keep them.
    is_warm: AtomicBool,
    /// Held while the table is scanned.
    building: Mutex<()>,
    budget: Arc<CacheBudget>,
}

/// Rows are evicted a generation at a time, which takes no list and no allocation for each.
#[derive(Default)]
struct Slot {
    filter: Option<Filter>,
    /// While a filter is being built: the hashes of the keys that were written meanwhile.
    latecomers: Option<Vec<u64>>,
    /// Rows that were read or changed since the last eviction. They hide those in `old`.
    young: Bucket,
    old: Bucket,
    is_preloaded: bool,
}

impl Cache {
    /// Every write to `table` from now on must be [absorbed](Self::absorb).
    pub(super) fn new(
        table: Arc<dyn Table>,
        own_slots: Vec<u16>,
        budget: Arc<CacheBudget>,
    ) -> Self {
        let count = own_slots.iter().max().map_or(0, |last| last + 1);
        let slots = (0..count).map(|_| Mutex::default()).collect();
        let (writes, read_ns, keeps_rows, is_warm, building) = Default::default();
        Self { table, own_slots, slots, writes, read_ns, keeps_rows, is_warm, building, budget }
    }

    /// The table's rows, empty where it has none. Reads that may be slow are on other threads.
    pub(super) async fn read(self: &Arc<Self>, keys: &[RowKey]) -> io::Result<Vec<Row>> {
        keys.iter().for_each(|key| self.prefetch(key));
        let (mut rows, mut missed) = (Vec::with_capacity(keys.len()), Vec::new());
        for (place, key) in keys.iter().enumerate() {
            let known = self.peek(key);
            missed.extend(known.is_none().then(|| (place, key.clone())));
            rows.push(known.unwrap_or_default());
        }
        if missed.is_empty() {
            return Ok(rows);
        }
        let is_quick = missed.len() <= IN_PLACE_KEYS_MAX
            && self.read_ns.load(Ordering::Relaxed) <= IN_PLACE_READ_NS_MAX;
        let share = missed.len().div_ceil(READERS_MAX).max(READER_KEYS_MIN);
        let readers = missed.chunks(share).map(|share| {
            let (cache, (places, keys)): (_, (Vec<_>, Vec<_>)) =
                (self.clone(), share.iter().cloned().unzip());
            let load = move || Ok(places.into_iter().zip(cache.load(&keys)?));
            async move { if is_quick { load() } else { blocking(load).await } }
        });
        for (place, row) in try_join_all(readers).await?.into_iter().flatten() {
            rows[place] = row.into();
        }
        Ok(rows)
    }

    /// So that the waits for memory overlap, for all of a claim's keys.
    fn prefetch(&self, key: &[u8]) {
        if let Some(slot) = self.slots.get(slot_of(key)).and_then(Mutex::try_lock) {
            slot.filter.iter().for_each(|filter| filter.prefetch(xxh3_64(key)));
            if key[0] != Space::Id as u8 {
                slot.young.prefetch_index(slot.young.hash(key));
                slot.old.prefetch_index(slot.old.hash(key));
            }
        }
    }

    /// The row of `key`, if that is known without the table.
    fn peek(&self, key: &[u8]) -> Option<Row> {
        let slot = self.slots.get(slot_of(key))?.try_lock()?;
        if slot.filter.as_ref().is_some_and(|filter| !filter.may_have(xxh3_64(key))) {
            return Some(Row::new());
        }
        slot.young.get(key).or_else(|| slot.old.get(key)).map(Row::from_slice)
    }

    fn load(&self, keys: &[RowKey]) -> io::Result<Vec<Vec<u8>>> {
        let (writes, mut rows) = (self.writes.load(Ordering::SeqCst), Vec::new());
        let began = Instant::now();
        for batch in keys.chunks(BATCH_KEYS) {
            let batch = self.table.get_many(&Vec::from_iter(batch.iter().map(|key| &**key)))?;
            rows.extend(batch.into_iter().map(Option::unwrap_or_default));
        }
        let read_ns = began.elapsed().as_nanos() as u64 / keys.len() as u64;
        let average_ns = (self.read_ns.load(Ordering::Relaxed) * 31 + read_ns) / 32;
        self.read_ns.store(average_ns, Ordering::Relaxed);
        for (key, row) in keys.iter().zip(&rows).filter(|(_, row)| !row.is_empty()) {
            // A write since the read may have passed this slot, and would never reach the row.
            if let Some(mut slot) = self.slots.get(slot_of(key)).and_then(Mutex::try_lock)
                && self.writes.load(Ordering::SeqCst) == writes
            {
                self.change(&mut slot, |slot| slot.young.add(key, row));
            }
        }
        Ok(rows)
    }

    /// Takes on `changes`, which the table has just been given.
    pub(super) fn absorb(&self, changes: &Changes) {
        self.writes.fetch_add(1, Ordering::SeqCst);
        for (stem, operands) in changes.buckets() {
            let Some(slot) = self.slots.get(slot_of(stem)) else { continue };
            // An id is read again only by a retry.
            let keeps_new =
                self.keeps_rows() && stem[0] != Space::Id as u8 && self.budget.has_room_to_spare();
            self.change(&mut slot.lock(), |slot| {
                if slot.size_bytes() > 0 || slot.latecomers.is_some() {
                    operands.iter().for_each(|(key, operand)| slot.absorb(key, operand, keeps_new));
                }
            });
        }
    }

    /// Whichever slot grows while the node is over its budget evicts its old rows. So that it has
    /// some, its young ones become old as the budget runs short.
    fn change(&self, slot: &mut Slot, change: impl FnOnce(&mut Slot)) {
        let (budget, before_bytes) = (&self.budget, slot.size_bytes());
        change(slot);
        if slot.old.len() == 0 && !budget.has_room_to_spare() {
            slot.old = std::mem::take(&mut slot.young);
        }
        let others_bytes = budget.used_bytes().saturating_sub(before_bytes);
        while slot.young.len() + slot.old.len() > 0
            && others_bytes + slot.size_bytes() > budget.bytes_max
        {
            slot.old = std::mem::take(&mut slot.young);
        }
        // It wraps, so that this can also subtract.
        budget
            .used_bytes
            .fetch_add(slot.size_bytes().wrapping_sub(before_bytes), Ordering::Relaxed);
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        for slot in &self.slots {
            self.change(&mut slot.lock(), |slot| *slot = Slot::default());
        }
    }
}

impl Slot {
    fn size_bytes(&self) -> usize {
        let filter_bytes = self.filter.as_ref().map_or(0, Filter::size_bytes);
        filter_bytes + self.young.size_bytes() + self.old.size_bytes()
    }

    fn absorb(&mut self, key: &[u8], operand: &[u8], keeps_new: bool) {
        let hash = xxh3_64(key);
        self.latecomers.iter_mut().for_each(|latecomers| latecomers.push(hash));
        let is_new = self.filter.as_mut().is_some_and(|filter| filter.insert(hash));
        // Even a key that is new to the table may still have its dropped tombstone here.
        if self.young.get(key).is_some() {
            self.young.add(key, operand);
        } else if let Some(row) = self.old.get(key) {
            self.young.add(key, settle(row, operand));
        } else if is_new && keeps_new && !settle(&[], operand).is_empty() {
            self.old.add(key, operand);
        }
    }
}
