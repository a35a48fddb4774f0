//! The chores of one table's generations, one at a time: expiring, sealing, cleaning and sweeping.
//!
//! A row is *dead* if it is obsolete, belongs to another group by now, or is hidden. A generation
//! whose rows expire together is deleted unread. Any other is sampled now and then, and is written
//! again once enough of it is dead. No chore changes an answer, so replicas do them when they like,
//! and only with [room](crate::storage::volume) for them.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use itertools::Itertools;
use leaseflow_machines::Records;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use super::generation::Generation;
use super::lane::Lane;
use super::manifest::Parts;
use super::rewrite::rewrite;
use super::settings::Settings;
use super::sweep;
use crate::storage::table::rows::is_obsolete_row;

const SEALED_BYTES_MAX: u64 = 1 << 30;
const SAMPLE_ROWS: usize = 64;
/// With this many of them dead, a generation is cleaned at once.
const MOSTLY_DEAD_ROWS: usize = SAMPLE_ROWS / 2;
/// With this many, it is cleaned once it has waited for more.
const PARTLY_DEAD_ROWS: usize = SAMPLE_ROWS / 16;

/// What the table has been told that it may drop.
#[derive(Clone, Default)]
pub(super) struct Leave {
    /// As of the last flush.
    pub records: Option<Arc<Records>>,
    pub ranges: Vec<Range<Vec<u8>>>,
    /// How often the group has asked for room back.
    pub asked: u64,
    /// How often a chore has left the mutable part with rows to drop.
    pub owed: u64,
}

impl Leave {
    pub(super) fn covers(&self, key: &[u8], row: &[u8]) -> bool {
        self.covers_all(key, key)
            || self.records.as_ref().is_some_and(|records| is_obsolete_row(key, row, records))
    }

    fn covers_all(&self, first: &[u8], last: &[u8]) -> bool {
        self.ranges.iter().any(|keys| *keys.start <= *first && *last < *keys.end)
    }

    fn tombstones(&self) -> Option<u64> {
        self.records.as_deref().map(Records::tombstones)
    }

    fn horizon_ms_within(&self, generation: &Generation) -> Option<u64> {
        let horizon_ms = generation.summary.lane.horizon_ms(self.records.as_ref()?);
        (horizon_ms > generation.summary.date_ms_min).then_some(horizon_ms)
    }

    pub(super) fn pass_on(&self, parts: &Parts) {
        if let Some(records) = &self.records {
            parts.mutable.drop_obsolete(Records::clone(records), self.asked + self.owed);
        }
    }
}

/// What a table shares with its tender.
pub(super) struct Shared {
    pub parts: Parts,
    pub leave: Mutex<Leave>,
    pub is_closing: AtomicBool,
}

#[derive(Default)]
pub(super) struct Tender {
    /// By the numbers of their files.
    notes: HashMap<u64, Note>,
    sweep_turn: Option<OwnedSemaphorePermit>,
    /// Once this sweep has ended.
    has_room_to_give_back: bool,
}

struct Note {
    found_at: Instant,
    sampled: Option<(Instant, Leave)>,
    dead_rows: usize,
    partly_dead_since: Option<Instant>,
}

impl Tender {
    /// Does the most pressing chore. Says whether there was any.
    pub(super) fn step(&mut self, shared: &Shared) -> io::Result<bool> {
        shared.parts.refit_filters()?;
        let (all, leave) =
            (shared.parts.current.get().generations.clone(), shared.leave.lock().clone());
        self.notes.retain(|number, _| all.iter().any(|it| it.file.number == *number));
        for generation in &all {
            let found_at = Instant::now();
            let note = Note { found_at, sampled: None, dead_rows: 0, partly_dead_since: None };
            self.notes.entry(generation.file.number).or_insert(note);
        }
        if expire(shared, &all, &leave)? || self.clean(shared, &all, &leave)? {
            if shared.parts.current.has_spared.swap(false, Ordering::Relaxed) {
                owe_a_compaction(shared);
            }
            return Ok(true);
        }
        for lane in Lane::ALL {
            if self.seal(shared, &all, lane, &leave)? {
                return Ok(true);
            }
        }
        self.sweep(shared, &leave)
    }

    fn seal(
        &self,
        shared: &Shared,
        all: &[Arc<Generation>],
        lane: Lane,
        leave: &Leave,
    ) -> io::Result<bool> {
        let settings = &shared.parts.settings;
        let is_small = |it: &Generation| {
            it.summary.rows < settings.sealed_rows / 2 && it.listed.bytes < SEALED_BYTES_MAX / 2
        };
        let own = all.iter().filter(|it| it.summary.lane == lane);
        let (mut small, young): (Vec<_>, Vec<_>) = own.partition(|it| it.summary.is_sealed);
        let Some(latest) = young.last().map(|it| &self.notes[&it.file.number]) else {
            return Ok(false);
        };
        small.retain(|it| is_small(it));
        small.sort_by_key(|it| it.summary.rows);
        let (mut inputs, mut rows, mut bytes, mut is_full) = (Vec::new(), 0, 0, false);
        for generation in young.iter().copied().chain(small) {
            // A row that is merged again is then in a generation half as large again, or more.
            if is_full || generation.summary.is_sealed && generation.summary.rows > 2 * rows {
                break;
            }
            (rows, bytes) = (rows + generation.summary.rows, bytes + generation.listed.bytes);
            is_full = rows >= settings.sealed_rows || bytes >= SEALED_BYTES_MAX;
            inputs.push(generation.clone());
        }
        let is_idle = latest.found_at.elapsed() >= settings.idle;
        let is_due = is_full || is_idle || young.len() >= settings.young_count_max;
        // A node's lanes fill together, and can wait for each other unless they fall behind.
        let young_rows: usize = young.iter().map(|it| it.summary.rows).sum();
        let can_wait = settings.is_merging() && young_rows < settings.sealed_rows / 2 * 3;
        let room = (is_due && !can_wait).then(|| settings.volume.allot_spare(bytes)).flatten();
        room.map_or(Ok(false), |room| rewrite(shared, &inputs, leave, false, &room))
    }

    fn clean(
        &mut self,
        shared: &Shared,
        all: &[Arc<Generation>],
        leave: &Leave,
    ) -> io::Result<bool> {
        let Settings { patience, idle, ref volume, .. } = *shared.parts.settings;
        for generation in all {
            let note = self.notes.get_mut(&generation.file.number).expect("each has a note");
            let is_fresh = note.sampled.as_ref().is_some_and(|(at, then)| {
                let may_have_lost_keys =
                    generation.summary.lane != Lane::Ids && then.tombstones() != leave.tombstones();
                at.elapsed() < patience
                    && (at.elapsed() < idle || !may_have_lost_keys)
                    && (then.asked, &then.ranges) == (leave.asked, &leave.ranges)
                    && then.horizon_ms_within(generation) == leave.horizon_ms_within(generation)
            });
            if !is_fresh && !shared.is_closing.load(Ordering::Relaxed) {
                note.dead_rows = sample(&shared.parts, generation, leave)?;
                note.sampled = Some((Instant::now(), leave.clone()));
                let since = note.partly_dead_since.unwrap_or_else(Instant::now);
                note.partly_dead_since = (note.dead_rows >= PARTLY_DEAD_ROWS).then_some(since);
            }
            let is_due = note.dead_rows >= MOSTLY_DEAD_ROWS
                || note.dead_rows > 0 && volume.is_short()
                || note.partly_dead_since.is_some_and(|since| since.elapsed() >= patience);
            let live_rows = (SAMPLE_ROWS - note.dead_rows) as u64;
            let live_bytes = generation.listed.bytes * live_rows / SAMPLE_ROWS as u64;
            if is_due && let Some(room) = volume.allot(live_bytes) {
                return rewrite(shared, std::slice::from_ref(generation), leave, true, &room);
            }
        }
        Ok(false)
    }

    fn sweep(&mut self, shared: &Shared, leave: &Leave) -> io::Result<bool> {
        let (parts, Some(records)) = (&shared.parts, &leave.records) else { return Ok(false) };
        if !sweep::is_due(parts, records)? || parts.mutable.is_compaction_behind() {
            return Ok(false);
        }
        let turn = self.sweep_turn.take();
        let Some(turn) =
            turn.or_else(|| parts.settings.sweep_turn.clone().try_acquire_owned().ok())
        else {
            return Ok(false);
        };
        let swept = sweep::step(parts, records, |key, row| leave.covers(key, row))?;
        self.has_room_to_give_back |= swept.has_room_to_give_back;
        if !swept.has_ended {
            self.sweep_turn = Some(turn);
        } else if std::mem::take(&mut self.has_room_to_give_back) {
            owe_a_compaction(shared);
        }
        Ok(true)
    }
}

fn owe_a_compaction(shared: &Shared) {
    let mut leave = shared.leave.lock();
    leave.owed += 1;
    leave.pass_on(&shared.parts);
}

fn expire(shared: &Shared, all: &[Arc<Generation>], leave: &Leave) -> io::Result<bool> {
    let is_dead = |it: &&Arc<Generation>| {
        leave.records.as_ref().is_some_and(|records| it.has_expired(records))
            || leave.covers_all(it.first_key(), it.last_key())
    };
    let dead = Vec::from_iter(all.iter().filter(is_dead).cloned());
    if dead.is_empty() { Ok(false) } else { shared.parts.replace(&dead, &[]).map(|()| true) }
}

/// How many of [`SAMPLE_ROWS`] are dead. They are spread over its bytes, so large rows count for more.
fn sample(parts: &Parts, generation: &Generation, leave: &Leave) -> io::Result<usize> {
    let mut dead_rows = 0;
    let (bytes, count) =
        (generation.block_bytes(generation.block_count() - 1).end, SAMPLE_ROWS as u64);
    let offsets = (0..count).map(|number| (2 * number + 1) * bytes / (2 * count));
    for (number, offsets) in &offsets.chunk_by(|offset| generation.block_at(*offset)) {
        let block = generation.block(number, |_| true)?;
        let Range { start, end } = generation.block_bytes(number);
        let mut unpacked_bytes = 0;
        let row_ends = Vec::from_iter((0..block.len()).map(|at| {
            unpacked_bytes += (block.key(at).len() + block.row(at).len()) as u64;
            unpacked_bytes
        }));
        let places = offsets.map(|offset| (offset - start) * unpacked_bytes / (end - start));
        let rows = places.map(|place| row_ends.partition_point(|end| *end <= place));
        for (count, at) in rows.dedup_with_count() {
            let (key, row) = (block.key(at), block.row(at));
            if leave.covers(key, row) || parts.mutable.get(key)?.is_some() {
                dead_rows += count;
            }
        }
    }
    Ok(dead_rows)
}
