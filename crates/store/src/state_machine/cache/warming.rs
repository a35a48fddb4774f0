//! Filling a cache by scanning its table, in the background.
//!
//! A scan reads a row some twenty times faster than a lookup does. So filters are built that way,
//! and so is a leader's first stock of rows, as far as there is room. A replica that is meant to
//! lead does both while it still follows, and is handed its group only once it is warm.
//!
//! No checkpoint is made during a scan, so the buffer has every change that the scan missed.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use leaseflow_protocol::Space;

use super::filter::Filter;
use super::{Cache, CacheBudget, Slot};
use crate::state_machine::StateMachine;
use crate::storage::Table;
use crate::storage::table::rows::{key_of, rows_of_slots, stem};
use crate::threads::background;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A thread is given slots with about this many rows, or else one slot.
const SCAN_ROWS: u64 = 64 << 10;
/// While a leader is cold. Otherwise a node has one.
const SCANNERS_MAX: usize = 3;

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
    pub(in crate::state_machine) async fn warm_cache(&self, keeps_rows: bool) -> io::Result<bool> {
        let (wanted, is_urgent, table, share) = {
            let applier = &mut *self.applier.lock();
            let cache = &mut applier.cache;
            let share = SCAN_ROWS * cache.own_slots.len() as u64 / (applier.table_rows + 1);
            let wanted = cache.review(keeps_rows);
            (wanted, keeps_rows && !cache.is_warm, cache.table.clone(), share.max(1) as usize)
        };
        if wanted.is_empty() {
            return Ok(false);
        }
        let _scanning = if is_urgent { None } else { Some(self.budget.scan_turn.lock().await) };
        let _no_checkpoint = self.table_turn.lock().await;
        let shares = wanted.chunks(share).take(if is_urgent { SCANNERS_MAX } else { 1 });
        let scans = shares.map(|numbers| {
            let (numbers, table, budget) = (numbers.to_vec(), table.clone(), self.budget.clone());
            let scan = move |number| Ok((number, scan(&*table, number, keeps_rows, &budget)?));
            background(move || numbers.into_iter().map(scan).collect::<io::Result<Vec<_>>>())
        });
        for (number, scanned) in try_join_all(scans).await?.into_iter().flatten() {
            let cache = &mut self.applier.lock().cache;
            // Unless a snapshot has been installed.
            if Arc::ptr_eq(&cache.table, &table) {
                cache.install(number, scanned)?;
            }
        }
        Ok(true)
    }
}

impl Cache {
    /// Drops rows unless it `keeps_rows`, and says which slots to scan, the most pressing first.
    fn review(&mut self, keeps_rows: bool) -> Vec<u16> {
        self.keeps_rows = keeps_rows;
        if !keeps_rows {
            for slot in self.slots.iter_mut().filter(|slot| slot.is_preloaded || slot.has_rows()) {
                self.budget.change(slot, |slot| {
                    *slot = Slot { filter: slot.filter.take(), ..Slot::default() };
                });
            }
        }
        // Room may come later, as when a group that was led for a while is handed back.
        let wants_rows = keeps_rows && self.budget.has_room_to_spare();
        let slots =
            self.own_slots.iter().map(|number| (*number, &self.slots[usize::from(*number)]));
        let (cold, warm): (Vec<_>, Vec<_>) =
            slots.partition(|(_, slot)| slot.filter.is_none() || wants_rows && !slot.is_preloaded);
        self.is_warm = keeps_rows && (self.is_warm || cold.is_empty());
        // A full filter serves meanwhile.
        let full = warm.into_iter().filter(|it| it.1.filter.as_ref().is_some_and(Filter::is_full));
        cold.into_iter().chain(full).map(|(number, _)| number).collect()
    }

    fn install(&mut self, number: u16, mut scanned: Slot) -> io::Result<()> {
        for space in Space::ALL {
            for (row_key, operand) in self.buffer.of_stem(stem(space, number.into())) {
                scanned.merge(&key_of(row_key)?, operand, scanned.is_preloaded);
            }
        }
        scanned.filter.iter_mut().for_each(Filter::finish);
        self.budget.change(&mut self.slots[usize::from(number)], |slot| {
            slot.filter = scanned.filter;
            slot.is_preloaded |= scanned.is_preloaded;
            if scanned.old.len() > slot.old.len() {
                slot.old = scanned.old;
            }
        });
        Ok(())
    }
}

/// A slot as the table has it.
fn scan(
    table: &dyn Table,
    number: u16,
    keeps_rows: bool,
    budget: &CacheBudget,
) -> io::Result<Slot> {
    let is_preloaded = keeps_rows && budget.has_room_to_spare();
    let rows_bytes_max = if is_preloaded { budget.preload_bytes_max } else { 0 };
    let (mut slot, mut hashes) = (Slot { is_preloaded, ..Slot::default() }, Vec::new());
    for keys in rows_of_slots(number..number + 1) {
        table.for_each(keys, &mut |row_key, row| {
            // No claim can name a row that has no key.
            let Ok(key) = key_of(row_key) else { return };
            hashes.push(key.stable_hash());
            if key.space() == Space::User && slot.old.size_bytes() < rows_bytes_max {
                slot.old.put(&key, row);
            }
        })?;
    }
    slot.filter = Some(Filter::of(&hashes, budget.filter_bytes_max));
    Ok(slot)
}
