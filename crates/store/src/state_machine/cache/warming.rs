//! Filling a cache by scanning its table, in the background.
//!
//! A scan reads a row some twenty times faster than a lookup does. So the filters of the mutable part
//! are built that way,
//! and so is a leader's first stock of rows, as far as there is room. A replica that is meant to
//! lead does both while it still follows, and is handed its group only once it is warm.
//!
//! A slot may be of any size, so checkpoints go on while its filter is made, and it notes the keys
//! that come meanwhile. Its stock of rows is small, so no checkpoint is made while that is loaded,
//! and the buffer then has every change that was missed.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::Space;

use super::budget::SHORT_ROW_BYTES;
use super::filter::Filter;
use super::rows::Rows;
use super::{Cache, Share, Slot};
use crate::state_machine::StateMachine;
use crate::storage::table::changes::settle;
use crate::storage::table::rows::{hash_of, key_of, rows_of_slots, stem};
use crate::storage::{Census, Table};
use crate::threads::background;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A thread is given slots with about this many rows, or else one slot.
const SCAN_ROWS: u64 = 64 << 10;
/// While a leader is cold. Otherwise a node has one.
const SCANNERS_MAX: usize = 3;
/// Filters are made again once the mutable part has become this many times smaller.
const SHRINKAGE_MIN: u64 = 8;
/// Long rows that were written once get only one byte in this many of a first stock.
const BYTES_PER_LONG_BYTE_MIN: usize = 8;

impl StateMachine {
    /// Keeps the cache ready for claims, for as long as it is polled.
    pub(crate) async fn keep_cache_warm(
        &self,
        keeps_rows: impl Fn() -> bool,
    ) -> io::Result<Infallible> {
        loop {
            if !self.warm_cache(keeps_rows()).await? {
                tokio::time::sleep(CHECK_INTERVAL).await;
            }
        }
    }

    pub(crate) fn is_cache_warm(&self) -> bool {
        let applier = self.applier.lock();
        applier.records().is_none() || applier.cache.is_warm
    }

    /// Does some of what is needed. Says whether anything was.
    pub async fn warm_cache(&self, keeps_rows: bool) -> io::Result<bool> {
        let ((need, wanted), is_urgent, table, share) = {
            let applier = &mut *self.applier.lock();
            let cache = &mut applier.cache;
            cache.give_up_slots_before(applier.state.key_range.first_slot_kept(self.shape));
            cache.follow_size(applier.table_rows);
            let share = SCAN_ROWS * cache.own_slots.len() as u64
                / (applier.table_rows + cache.share.generations.keys as u64 + 1);
            let wanted = cache.review(keeps_rows);
            (wanted, keeps_rows && !cache.is_warm, cache.table.clone(), share.max(1) as usize)
        };
        if wanted.is_empty() {
            return Ok(false);
        }
        let _scanning = if is_urgent { None } else { Some(self.budget.scan_turn.lock().await) };
        let shares = wanted.chunks(share).take(if is_urgent { SCANNERS_MAX } else { 1 });
        let shares = Vec::from_iter(shares);
        match need {
            Need::Filters => {
                self.with_cache_of(&table, |cache| {
                    shares.concat().into_iter().for_each(|number| cache.await_latecomers(number));
                });
                let bytes = self.budget.slot_bytes();
                self.scan(&table, &shares, bytes, make_filter, Cache::install_filter).await?;
            }
            Need::Rows => {
                let _no_checkpoint = self.table_turn.lock().await;
                let bytes = self.budget.preload_bytes_max();
                self.scan(&table, &shares, bytes, load_rows, Cache::install_rows).await?;
            }
        }
        Ok(true)
    }

    /// Each share of slots is `read` on a thread of its own, within so many `bytes` for each slot.
    async fn scan<T: Send + 'static>(
        &self,
        table: &Arc<dyn Table>,
        shares: &[&[u16]],
        bytes: usize,
        read: fn(&dyn Table, u16, usize) -> io::Result<T>,
        install: fn(&mut Cache, u16, T) -> io::Result<()>,
    ) -> io::Result<()> {
        let scans = shares.iter().map(|numbers| {
            let (numbers, table) = (numbers.to_vec(), table.clone());
            let scan = move |number| Ok((number, read(&*table, number, bytes)?));
            background(move || numbers.into_iter().map(scan).collect::<io::Result<Vec<_>>>())
        });
        for (number, scanned) in all_or_first_error(scans).await?.into_iter().flatten() {
            self.with_cache_of(table, |cache| install(cache, number, scanned)).transpose()?;
        }
        Ok(())
    }

    /// Unless a snapshot has been installed.
    fn with_cache_of<T>(
        &self,
        table: &Arc<dyn Table>,
        work: impl FnOnce(&mut Cache) -> T,
    ) -> Option<T> {
        let cache = &mut self.applier.lock().cache;
        Arc::ptr_eq(&cache.table, table).then(|| work(cache))
    }
}

enum Need {
    Filters,
    Rows,
}

impl Cache {
    fn give_up_slots_before(&mut self, first: u16) {
        let count = self.own_slots.partition_point(|number| *number < first);
        for number in self.own_slots.drain(..count) {
            self.budget.change(&mut self.slots[usize::from(number)], std::mem::take);
        }
    }

    /// Pays for the generations, and has the filters shrink once most rows have left for those.
    fn follow_size(&mut self, table_rows: u64) {
        let has_shrunk = self.table_rows_max > SHRINKAGE_MIN * table_rows.max(SCAN_ROWS);
        self.table_rows_max =
            if has_shrunk { table_rows } else { self.table_rows_max.max(table_rows) };
        let mut mutable = Census::default();
        for number in &self.own_slots {
            let Some(filter) = &mut self.slots[usize::from(*number)].filter else { continue };
            mutable.keys += filter.keys();
            mutable.filter_bytes += filter.size_bytes();
            if has_shrunk {
                filter.mark_full();
            }
        }
        let (slots, generations) = (self.own_slots.len(), self.table.census_of_generations());
        self.budget.change_share(&mut self.share, Share { slots, mutable, generations });
    }

    /// Drops rows unless it `keeps_rows`, and says what is most needed, and by which slots.
    fn review(&mut self, keeps_rows: bool) -> (Need, Vec<u16>) {
        self.keeps_rows = keeps_rows;
        if !keeps_rows {
            for slot in self.slots.iter_mut().filter(|slot| slot.is_preloaded || slot.has_rows()) {
                self.budget.change(slot, |slot| {
                    (slot.young, slot.old, slot.is_preloaded) = Default::default();
                });
            }
        }
        // Room may come later, as when a group that was led for a while is handed back.
        let wants_rows = keeps_rows && self.budget.has_room_to_spare();
        let those = |is_wanted: &dyn Fn(&Slot) -> bool| {
            let numbers = self.own_slots.iter().copied();
            Vec::from_iter(numbers.filter(|number| is_wanted(&self.slots[usize::from(*number)])))
        };
        let unfiltered = those(&|slot| slot.filter.is_none());
        let unloaded = those(&|slot| wants_rows && !slot.is_preloaded);
        self.is_warm = keeps_rows && (self.is_warm || unfiltered.is_empty() && unloaded.is_empty());
        if !unfiltered.is_empty() {
            (Need::Filters, unfiltered)
        } else if !unloaded.is_empty() {
            (Need::Rows, unloaded)
        } else {
            // A full filter serves meanwhile.
            (Need::Filters, those(&|slot| slot.filter.as_ref().is_some_and(Filter::is_full)))
        }
    }

    fn await_latecomers(&mut self, number: u16) {
        let changes = Space::ALL.map(|space| self.buffer.of_stem(stem(space, number.into())));
        let hashes = changes.into_iter().flatten().map(|(row_key, _)| hash_of(row_key));
        self.slots[usize::from(number)].latecomers = Some(hashes.collect());
    }

    fn install_filter(&mut self, number: u16, mut filter: Filter) -> io::Result<()> {
        self.budget.change(&mut self.slots[usize::from(number)], |slot| {
            for hash in slot.latecomers.take().expect("a cache has one scan at a time") {
                filter.insert(hash);
            }
            filter.finish();
            slot.filter = Some(filter);
        });
        Ok(())
    }

    fn install_rows(&mut self, number: u16, mut rows: Rows) -> io::Result<()> {
        for (row_key, operand) in self.buffer.of_stem(stem(Space::User, number.into())) {
            let key = key_of(row_key)?;
            if rows.get(&key).is_some_and(|row| std::ptr::eq(settle(row, operand), operand)) {
                rows.put(&key, operand);
            }
        }
        self.budget.change(&mut self.slots[usize::from(number)], |slot| {
            slot.is_preloaded = true;
            if rows.len() > slot.old.len() {
                slot.old = rows;
            }
        });
        Ok(())
    }
}

fn make_filter(table: &dyn Table, number: u16, slot_bytes: usize) -> io::Result<Filter> {
    let mut hashes = Vec::new();
    for keys in rows_of_slots(number..number + 1) {
        table.for_each(keys, &mut |row_key, _| {
            hashes.push(hash_of(row_key));
            true
        })?;
    }
    Ok(Filter::of(&hashes, slot_bytes))
}

/// Those of the mutable part come first, since they have been written more than once.
fn load_rows(table: &dyn Table, number: u16, bytes_max: usize) -> io::Result<Rows> {
    let [start, end] = [number, number + 1].map(|slot| stem(Space::User, slot.into()).to_vec());
    let mut rows = Rows::default();
    let mut load = |row_key: &[u8], row: &[u8]| {
        let has_room = rows.size_bytes() < bytes_max;
        // No claim can name a row that has no key.
        if let Some(key) = key_of(row_key).ok().filter(|key| has_room && rows.get(key).is_none()) {
            rows.put(&key, row);
        }
        has_room
    };
    table.for_each(start.clone()..end.clone(), &mut load)?;
    let mut long_bytes = 0;
    table.for_each_in_generations(start..end, &mut |row_key, row| {
        long_bytes += if row.len() > SHORT_ROW_BYTES { row.len() } else { 0 };
        long_bytes <= bytes_max / BYTES_PER_LONG_BYTE_MIN && load(row_key, row)
    })?;
    Ok(rows)
}
