//! Filling a cache by scanning its table, in the background.
//!
//! A scan reads a row some twenty times faster than a lookup does. So filters are built that way,
//! and so is a leader's first stock of rows, as far as there is room. A replica that is meant to
//! lead does both while it still follows, and is handed its group only once it is warm.

use std::io;
use std::sync::atomic::Ordering;

use leaseflow_protocol::Space;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::filter::Filter;
use super::{Cache, Slot};
use crate::storage::changes::Bucket;
use crate::storage::rows::rows_of_slots;

/// One call goes on to another slot only if it has read fewer rows than this.
const SCAN_ROWS: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    BuildFilter,
    DropRows,
    PreloadRows,
    /// The full one serves meanwhile.
    RebuildFilter,
}

impl Cache {
    pub(in crate::machine) fn keeps_rows(&self) -> bool {
        self.keeps_rows.load(Ordering::Relaxed)
    }

    pub(in crate::machine) fn set_keeps_rows(&self, keeps_rows: bool) {
        if self.keeps_rows.swap(keeps_rows, Ordering::Relaxed) != keeps_rows {
            self.is_warm.store(false, Ordering::Relaxed);
        }
    }

    /// Whether it is ready to serve a leader.
    pub(in crate::machine) fn is_warm(&self) -> bool {
        self.keeps_rows() && self.is_warm.load(Ordering::Relaxed)
    }

    pub(in crate::machine) fn needs_warming(&self) -> bool {
        let (tasks, has_seen_all) = self.tasks();
        if has_seen_all && tasks.iter().all(|(task, _)| *task == Task::RebuildFilter) {
            self.is_warm.store(true, Ordering::Relaxed);
        }
        !tasks.is_empty()
    }

    /// Does some of what is needed, the most pressing first.
    pub(in crate::machine) fn warm(&self) -> io::Result<()> {
        let (_building, mut rows_read) = (self.building.lock(), 0);
        for (task, number) in self.tasks().0 {
            let slot = &self.slots[usize::from(number)];
            match task {
                Task::BuildFilter | Task::RebuildFilter => {
                    rows_read += self.build_filter(number, slot)?;
                }
                Task::PreloadRows if !self.budget.has_room_to_spare() => {}
                Task::PreloadRows => rows_read += self.preload_rows(number, slot)?,
                Task::DropRows => self.change(&mut slot.lock(), |slot| {
                    *slot = Slot { filter: slot.filter.take(), ..Slot::default() };
                }),
            }
            if rows_read >= SCAN_ROWS {
                break;
            }
        }
        Ok(())
    }

    /// Also says whether no slot was passed over for being in use.
    fn tasks(&self) -> (Vec<(Task, u16)>, bool) {
        let (mut tasks, mut has_seen_all) = (Vec::new(), true);
        for &number in &self.own_slots {
            match self.slots[usize::from(number)].try_lock() {
                Some(slot) => tasks.extend(self.task_for(&slot).map(|task| (task, number))),
                None => has_seen_all = false,
            }
        }
        tasks.sort_unstable();
        (tasks, has_seen_all)
    }

    fn task_for(&self, slot: &Slot) -> Option<Task> {
        let has_rows = slot.is_preloaded || slot.young.len() + slot.old.len() > 0;
        // Room may come later, as when a group that was led for a while is handed back.
        let wants_rows = self.keeps_rows() && !slot.is_preloaded && self.budget.has_room_to_spare();
        match &slot.filter {
            None => Some(Task::BuildFilter),
            Some(_) if !self.keeps_rows() && has_rows => Some(Task::DropRows),
            Some(_) if wants_rows => Some(Task::PreloadRows),
            Some(filter) => filter.is_full().then_some(Task::RebuildFilter),
        }
    }

    /// Says how many rows it read.
    fn build_filter(&self, number: u16, slot: &Mutex<Slot>) -> io::Result<usize> {
        slot.lock().latecomers = Some(Vec::new());
        let mut hashes = Vec::new();
        for keys in rows_of_slots(number..number + 1) {
            self.table.for_each_key(keys, &mut |key| hashes.push(xxh3_64(key)))?;
        }
        let mut filter = Filter::of(&hashes, self.budget.filter_bytes_max);
        self.change(&mut slot.lock(), |slot| {
            for hash in slot.latecomers.take().expect("there is one builder at a time") {
                filter.insert(hash);
            }
            slot.filter = Some(filter);
        });
        Ok(hashes.len())
    }

    /// Says how many rows it read.
    fn preload_rows(&self, number: u16, slot: &Mutex<Slot>) -> io::Result<usize> {
        let (writes, mut rows) = (self.writes.load(Ordering::SeqCst), Bucket::default());
        let mut spaces = rows_of_slots(number..number + 1).into_iter();
        let users = spaces.find(|keys| keys.start[0] == Space::User as u8).expect("it is a space");
        for row in self.table.clone().cursor(&users.start) {
            let (key, row) = row?;
            if key >= users.end || rows.size_bytes() >= self.budget.preload_bytes_max {
                break;
            }
            rows.add(&key, &row);
        }
        let count = rows.len();
        self.change(&mut slot.lock(), |slot| {
            // A write since the scan may have passed this slot, and would never reach these rows.
            slot.is_preloaded = self.writes.load(Ordering::SeqCst) == writes;
            if slot.is_preloaded && count > slot.old.len() {
                slot.old = rows;
            }
        });
        Ok(count)
    }
}
