//! A mutable part and its generations, as one [`Table`].

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, iter};

use itertools::Itertools;
use leaseflow_machines::Records;
use leaseflow_protocol::{Lines, Space};
use parking_lot::Mutex;

use super::files::Files;
use super::generation::pieces;
use super::intake;
use super::lane::Lane;
use super::manifest::{MANIFEST_KEY, Parts};
use super::merged::{Direction, Merged};
use super::settings::Settings;
use super::tending::{Shared, Tender};
use super::transfer::{self, Arrival};
use super::view::Current;
use crate::storage::volume::{Footprint, SnapshotRoom};
use crate::storage::{Census, Cursor, Sorted, Table, Visit};
use crate::threads;

const TENDING_INTERVAL: Duration = Duration::from_millis(500);
/// A merge that failed for want of room would otherwise keep taking what little is left.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(30);
/// Few, so that a simulated crash can come in the middle of a sweep.
const STEPS_PER_CHECKPOINT: usize = 3;

pub struct Layered {
    pub(super) shared: Arc<Shared>,
    /// Until it is adopted.
    arrival: Mutex<Option<Arrival>>,
    tender: Arc<Mutex<Tender>>,
    footprint: Arc<Mutex<Footprint>>,
    /// `None` until one is needed, and could be started.
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl Layered {
    /// `mutable` must drop only the rows that `current` [lets go](Current::lets_go).
    pub fn open(
        mutable: Arc<dyn Table>,
        current: Current,
        files: Arc<dyn Files>,
        settings: Arc<Settings>,
    ) -> io::Result<Self> {
        let footprint = settings.volume.add_table();
        let parts = Parts::open(mutable, current, files, settings)?;
        let (leave, is_closing, tender, thread) = Default::default();
        let shared = Arc::new(Shared { parts, leave, is_closing });
        Ok(Self { shared, arrival: Some(Arrival::default()).into(), tender, footprint, thread })
    }

    /// For a staged table.
    pub fn arrive_within(&self, room: SnapshotRoom) {
        self.arrival.lock().as_mut().expect("it is not adopted yet").room = Some(room);
    }

    /// Reads all of one generation's file, if the table still has it.
    pub fn verify(&self, number: u64) -> io::Result<()> {
        let view = self.parts().current.get();
        let named = view.generations.iter().filter(|it| it.file.number == number);
        named.flat_map(pieces).try_for_each(|piece| piece.map(drop))
    }

    /// Does one chore. Says whether there was any.
    pub(super) fn tend(&self) -> io::Result<bool> {
        self.tender.lock().step(&self.shared)
    }

    fn parts(&self) -> &Parts {
        &self.shared.parts
    }

    /// Says whether there is a thread.
    fn start_tending(&self) -> bool {
        let mut thread = self.thread.lock();
        if thread.is_none() && self.parts().settings.has_threads {
            let (shared, tender) = (self.shared.clone(), self.tender.clone());
            let work = move || keep_tending(&shared, &mut tender.lock());
            *thread = threads::spawn("generations", work).ok();
        }
        thread.is_some()
    }

    fn rows(self: Arc<Self>, key: &[u8], direction: Direction) -> Cursor {
        let (mutable, view) = self.parts().read(|mutable| match direction {
            Direction::Forward => mutable.clone().cursor(key),
            Direction::Backward => mutable.clone().cursor_back(key),
        });
        let mut mutable = mutable.filter_ok(|(key, _)| key != MANIFEST_KEY).peekable();
        let mut merged = match Merged::of(&view.generations, key, direction) {
            Ok(merged) => merged,
            Err(error) => return Box::new(iter::once(Err(error))),
        };
        self.outliving(iter::from_fn(move || {
            let order = match (mutable.peek(), merged.next_key()) {
                (Some(Ok((key, _))), Some(other)) => direction.order(key, other),
                (Some(_), _) => Ordering::Less,
                (None, _) => Ordering::Greater,
            };
            match order {
                Ordering::Less => mutable.next(),
                Ordering::Equal => merged.next(|_, _| ()).err().map(Err).or_else(|| mutable.next()),
                Ordering::Greater => merged.next(|key, row| (key.into(), row.into())).transpose(),
            }
        }))
    }

    /// A table that was replaced deletes its files when it is dropped.
    fn outliving(
        self: Arc<Self>,
        rows: impl Iterator<Item = io::Result<(Vec<u8>, Vec<u8>)>> + Send + 'static,
    ) -> Cursor {
        Box::new(rows.inspect(move |_| _ = &self))
    }
}

fn keep_tending(shared: &Shared, tender: &mut Tender) {
    threads::lower_priority();
    while !shared.is_closing.load(Relaxed) {
        let may_tend = shared.parts.settings.is_allowed() && shared.leave.lock().records.is_some();
        let refit = || shared.parts.refit_filters().map(|()| false);
        match if may_tend { tender.step(shared) } else { refit() } {
            Ok(true) => {}
            Ok(false) => thread::park_timeout(TENDING_INTERVAL),
            // Damage has been reported, and a failed write to the mutable part fails the next too.
            Err(error) => {
                tracing::warn!(%error, "a table's generations will be tended later");
                let began = Instant::now();
                // A merge's thread unparks this one as it ends.
                while began.elapsed() < REST_AFTER_FAILURE && !shared.is_closing.load(Relaxed) {
                    thread::park_timeout(TENDING_INTERVAL);
                }
            }
        }
    }
}

impl Drop for Layered {
    fn drop(&mut self) {
        self.shared.is_closing.store(true, Relaxed);
        self.parts().mutable.stop_compacting();
        if let Some(thread) = self.thread.get_mut().take() {
            thread.thread().unpark();
            thread.join().ok();
        }
    }
}

impl Table for Layered {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let (row, view) = self.parts().read(|mutable| mutable.get(key));
        row?.map_or_else(|| view.row(key), |row| Ok(Some(row)))
    }

    fn get_many(&self, keys: &[&[u8]]) -> io::Result<Vec<Option<Vec<u8>>>> {
        let (rows, view) = self.parts().read(|mutable| mutable.get_many(keys));
        let rows = rows?.into_iter().zip(keys);
        rows.map(|(row, key)| row.map_or_else(|| view.row(key), |row| Ok(Some(row)))).collect()
    }

    fn for_each(&self, keys: Range<Vec<u8>>, visit: Visit<'_>) -> io::Result<()> {
        self.parts().mutable.for_each(keys, visit)
    }

    /// The smallest blocks come first, since they have the shortest rows.
    fn for_each_in_generations(&self, keys: Range<Vec<u8>>, visit: Visit<'_>) -> io::Result<()> {
        let generations = self.parts().current.get().generations.clone();
        let blocks = generations.iter().flat_map(|it| iter::repeat(it).zip(it.blocks_of(&keys)));
        let size_bytes = |Range { start, end }| end - start;
        for (generation, number) in blocks.sorted_by_key(|it| size_bytes(it.0.block_bytes(it.1))) {
            let block = generation.block(number, |_| true)?;
            let [start, end] = [&keys.start, &keys.end].map(|key| block.place_of(key));
            if !(start..end).all(|at| visit(block.key(at), block.row(at))) {
                break;
            }
        }
        Ok(())
    }

    fn may_be_in_generations(&self, space: Space, hash: u64) -> bool {
        self.parts().current.view.read().may_have(space, hash)
    }

    fn locate_in_generations(&self, space: Space, hash: u64, lines: &mut Lines) {
        self.parts().current.view.read().locate(space as u8, hash, lines);
    }

    fn census_of_generations(&self) -> Census {
        self.parts().current.view.read().census()
    }

    fn cursor(self: Arc<Self>, from: &[u8]) -> Cursor {
        self.rows(from, Direction::Forward)
    }

    fn cursor_back(self: Arc<Self>, end: &[u8]) -> Cursor {
        self.rows(end, Direction::Backward)
    }

    fn export(self: Arc<Self>) -> Cursor {
        let rows = transfer::export(self.parts());
        self.outliving(rows)
    }

    fn write(&self, changes: Sorted<'_, '_>) -> io::Result<()> {
        if let Some(arrival) = &mut *self.arrival.lock() {
            return arrival.write(self.parts(), changes);
        }
        if self.parts().settings.is_allowed() || self.census_of_generations().keys > 0 {
            intake::write(self.parts(), changes)
        } else {
            self.parts().mutable.write(changes)
        }
    }

    fn flush(&self) -> io::Result<()> {
        self.arrival.lock().iter().try_for_each(Arrival::check_whole)?;
        self.parts().mutable.flush()
    }

    fn drop_obsolete(&self, records: Records, compactions: u64) {
        let mut leave = self.shared.leave.lock();
        (leave.records, leave.asked) = (Some(records.into()), compactions);
        leave.pass_on(self.parts());
        drop(leave);
        if self.parts().settings.is_allowed() && !self.start_tending() {
            // A failure that matters fails the next write too.
            (0..STEPS_PER_CHECKPOINT).all(|_| self.tend().unwrap_or(false));
        }
    }

    fn has_deadlines_before(&self, horizon_ms: u64) -> bool {
        let view = self.parts().current.view.read();
        let expiring = view.generations.iter().filter(|it| it.summary.lane == Lane::Expiring);
        let firsts = expiring.map(|it| it.summary.date_ms_min);
        firsts.chain(*self.parts().first_deadline_ms.lock()).any(|first_ms| first_ms < horizon_ms)
    }

    fn reclaimed(&self) -> Option<Records> {
        self.parts().mutable.reclaimed()
    }

    fn size_bytes(&self) -> u64 {
        let view = self.parts().current.get();
        self.parts().mutable.size_bytes()
            + view.generations.iter().map(|it| it.listed.bytes).sum::<u64>()
    }

    fn keep_room(&self, buffered_bytes: u64) {
        let Parts { current, mutable, .. } = self.parts();
        let largest_bytes = current.get().generations.iter().map(|it| it.listed.bytes).max();
        let copy_bytes = mutable.size_bytes().max(largest_bytes.unwrap_or(0));
        let live_bytes = self.size_bytes();
        *self.footprint.lock() = Footprint { live_bytes, copy_bytes, buffered_bytes };
        mutable.keep_room(buffered_bytes);
    }

    fn row_count_estimate(&self) -> u64 {
        self.parts().mutable.row_count_estimate()
    }

    fn rows_left_by_compaction(&self) -> Option<u64> {
        self.parts().mutable.rows_left_by_compaction()
    }

    fn drop_ranges(&self, ranges: &[Range<Vec<u8>>]) -> io::Result<()> {
        self.shared.leave.lock().ranges = ranges.to_vec();
        self.parts().mutable.drop_ranges(ranges)
    }

    fn adopt(&self) -> io::Result<()> {
        self.arrival.lock().take().iter().try_for_each(Arrival::check_whole)?;
        self.parts().mutable.adopt()?;
        // The tables that open next may need some of its filters' memory.
        if self.census_of_generations().keys > 0 {
            self.start_tending();
        }
        Ok(())
    }
}
