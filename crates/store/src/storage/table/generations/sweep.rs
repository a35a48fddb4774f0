//! Moving rows that have gone cold from the mutable part to generations.
//!
//! The first sweep migrates a table from before there were generations. Later ones find the rows
//! that [intake](super::intake) passed over: those that came a few at a time, were still held, or
//! were written twice. Each is paid for by the writes since the last, so the cost of a write is
//! bounded however large the mutable part is. A sweep also finds how much of that has expired.
//!
//! Tokens tell a row's age, since a grant's token is never below the low-water mark.

use std::io;

use leaseflow_machines::Records;
use leaseflow_protocol::{FencingToken, Space};

use super::intake::{NEW_ROW_CREDIT, Young};
use super::lane::Free;
use super::manifest::{MANIFEST_KEY, Parts, Sweeps};
use crate::storage::table::changes::Change;

/// A step ends early if its rows are larger than this.
const STEP_BYTES_PER_ROW: usize = 256;
/// A new key is granted and released, and its token is then at most this far above the mark.
const FIRST_USE_TOKENS: u64 = 2;
/// The first sweep leaves the rows that were claimed in this last part of the table's life.
const RECENT_DIVISOR: u64 = 8;
/// A sweep for the sake of deadlines waits a millisecond of the horizon for each so many rows.
const ROWS_PER_MS_OF_REST: u64 = 16;
/// The mutable part is compacted once one byte in this many is dead.
const BYTES_PER_DEAD_BYTE_MAX: u64 = 16;

pub(super) struct Swept {
    pub has_room_to_give_back: bool,
    pub has_ended: bool,
}

pub(super) fn is_due(parts: &Parts, records: &Records) -> io::Result<bool> {
    let (sweeps, horizon_ms) = (&parts.begin_writing()?.sweeps, records.expired_before_ms());
    let worthwhile_rows = sweeps.rows_left.saturating_add(parts.settings.sweep_rows as u64) / 2;
    let rest_ms = sweeps.rows_left / ROWS_PER_MS_OF_REST;
    Ok(sweeps.next_key.is_some()
        || sweeps.last_mark.is_none()
        || sweeps.credit / NEW_ROW_CREDIT >= worthwhile_rows
        || sweeps.first_deadline_ms.is_some_and(|deadline_ms| deadline_ms < horizon_ms)
            && horizon_ms.saturating_sub(sweeps.last_horizon_ms) > rest_ms)
}

/// Goes on with a sweep, or begins one.
pub(super) fn step(
    parts: &Parts,
    records: &Records,
    is_dead: impl Fn(&[u8], &[u8]) -> bool,
) -> io::Result<Swept> {
    // Held throughout, so that no row changes between its copy and its deletion.
    let mut writing = parts.begin_writing()?;
    let (view, mark, mut sweeps) =
        (parts.current.get(), records.low_water_mark(), writing.sweeps.clone());
    let cold = sweeps.last_mark.map_or(mark.0 - mark.0 / RECENT_DIVISOR, |last| last.0);
    let cold = FencingToken(cold.saturating_add(FIRST_USE_TOKENS));
    let from = sweeps.next_key.take().unwrap_or_else(|| {
        sweeps = Sweeps { last_mark: sweeps.last_mark, ..Sweeps::default() };
        vec![Space::Id as u8]
    });
    // With no room to spare, it only finds what has expired.
    let step_bytes = parts.settings.sweep_rows * STEP_BYTES_PER_ROW;
    let room = parts.settings.volume.allot_spare(step_bytes as u64);
    let (mut found, mut read, mut bytes) = (Vec::new(), 0, 0);
    parts.mutable.for_each(from..MANIFEST_KEY.to_vec(), &mut |key, row| {
        if read >= parts.settings.sweep_rows || bytes >= step_bytes {
            sweeps.next_key = Some(key.to_vec());
            return false;
        }
        let is_cold = |free: &Free| free.token <= cold || free.lane.space() == Space::Id;
        if is_dead(key, row) {
            sweeps.dead_bytes = sweeps.dead_bytes.saturating_add((key.len() + row.len()) as u64);
        } else {
            sweeps.note_deadline(key, row);
            let cold = Free::of(key, row).filter(|free| room.is_some() && is_cold(free));
            found.extend(cold.map(|free| ([key, row].concat(), key.len(), free)));
        }
        (read, bytes) = (read + 1, bytes + key.len() + row.len());
        true
    })?;
    let (mut young, mut moved) = (Young::of(parts), Vec::new());
    for (bytes, key_bytes, free) in &found {
        let (key, row) = bytes.split_at(*key_bytes);
        // Otherwise it waits until the row that it hides has been dropped (G2).
        if !view.may_have_row(key)? {
            young.push((key, row, *free))?;
            moved.push((key, free.lane));
        }
    }
    let (added, _) = young.finish()?;
    moved.retain(|(_, lane)| added.iter().any(|it| it.summary.lane == *lane));
    sweeps.rows_left = sweeps.rows_left.saturating_add((read - moved.len()) as u64);
    sweeps.read_bytes = sweeps.read_bytes.saturating_add(bytes as u64);
    let has_ended = sweeps.next_key.is_none();
    if has_ended {
        (sweeps.last_mark, sweeps.last_horizon_ms) = (Some(mark), records.expired_before_ms());
    }
    let is_littered = has_ended && sweeps.dead_bytes > sweeps.read_bytes / BYTES_PER_DEAD_BYTE_MAX;
    *parts.first_deadline_ms.lock() = sweeps.first_deadline_ms;
    writing.sweeps = sweeps;
    // Or each start would sweep again. If nothing has moved, the next checkpoint saves it.
    writing.has_manifest |= !has_ended;
    if !added.is_empty() {
        let deletions = moved.into_iter().map(|(key, _)| (key, Change::Put(&[])));
        parts.add(&mut writing, &added, deletions.collect())?;
    }
    Ok(Swept { has_room_to_give_back: is_littered || !added.is_empty(), has_ended })
}
