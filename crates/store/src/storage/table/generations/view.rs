//! A table's generations at one moment, and which of them has a key.
//!
//! Filters of one geometry are interleaved on a *shelf*, so that three cache lines answer for all.
//! A shelf has only the [bits](super::allowance) that there is room for, and a file confirms a match.

use std::cell::LazyCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use leaseflow_machines::Records;
use leaseflow_protocol::{FencingToken, Lines, Space};
use parking_lot::RwLock;

use super::allowance::Portion;
use super::cells::{CELL_BITS, Cells};
use super::fuse::Geometry;
use super::generation::Generation;
use super::settings::Settings;
use crate::storage::Census;
use crate::storage::table::rows::{hash_of, is_obsolete_row};

/// As many cells as fit in a cache line.
const SHELF_FILTERS_MAX: usize = 32;
/// A shelf is copied whenever it changes.
const SHELF_BYTES_MAX: usize = 320 << 20;

/// A table's latest view. Clones are the same.
#[derive(Clone, Default)]
pub struct Current {
    pub(super) view: Arc<RwLock<Arc<View>>>,
    /// Whether an obsolete row has been kept for what it hides.
    pub(super) has_spared: Arc<AtomicBool>,
}

impl Current {
    pub(super) fn get(&self) -> Arc<View> {
        self.view.read().clone()
    }

    pub(super) fn set(&self, view: View) {
        // Freed with no lock held.
        let _old = std::mem::replace(&mut *self.view.write(), view.into());
    }

    /// Gives each shelf the bits that there is now room for. The table's writer is held up, by
    /// `lock`, only to put a new shelf in place. One that has changed meanwhile is left for next time.
    pub(super) fn refit<T>(
        &self,
        settings: &Settings,
        lock: impl Fn() -> io::Result<T>,
    ) -> io::Result<()> {
        let shelves = self.get().shelves.clone();
        for (place, old) in shelves.into_iter().enumerate() {
            let bits = settings.cell_bits(old.geometry);
            if bits != old.cells.bits {
                let (new, _writing) = (Shelf::of(old.members.clone(), None, bits)?, lock()?);
                let mut view = View::clone(&self.get());
                if view.shelves.get(place).is_some_and(|it| Arc::ptr_eq(it, &old)) {
                    view.shelves[place] = new;
                    self.set(view);
                }
            }
        }
        Ok(())
    }

    /// Whether the mutable part may drop a row: it is obsolete, and hides no other (G3).
    pub fn lets_go(&self, row_key: &[u8], row: &[u8], records: &Records) -> bool {
        if !is_obsolete_row(row_key, row, records) {
            return false;
        }
        let hides = !row.is_empty() && !matches!(self.get().row(row_key), Ok(None));
        self.has_spared.fetch_or(hides, Ordering::Relaxed);
        !hides
    }
}

#[derive(Clone, Default)]
pub(super) struct View {
    /// The oldest first.
    pub generations: Vec<Arc<Generation>>,
    /// Not yet read, but perhaps listed already.
    pub coming: Vec<Arc<Generation>>,
    shelves: Vec<Arc<Shelf>>,
}

struct Shelf {
    space: Space,
    geometry: Geometry,
    token_max: FencingToken,
    members: Vec<Arc<Generation>>,
    cells: Cells,
}

impl View {
    /// It never waits for the disk.
    pub(super) fn may_have(&self, space: Space, hash: u64) -> bool {
        self.shelves_of(space as u8).any(|shelf| shelf.matches(hash) != 0)
    }

    /// Notes the lines that [`Self::may_have`] reads.
    pub(super) fn locate(&self, space: u8, hash: u64, lines: &mut Lines) {
        for shelf in self.shelves_of(space) {
            for cells in shelf.geometry.probe(hash).0.map(|place| shelf.cells.at(place)) {
                lines.add(cells.as_ptr(), size_of_val(cells));
            }
        }
    }

    pub(super) fn row(&self, row_key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.row_since(row_key, FencingToken(0))
    }

    /// The same, except that it may miss a row whose token is below `token`.
    pub(super) fn row_since(&self, key: &[u8], token: FencingToken) -> io::Result<Option<Vec<u8>>> {
        self.find(key, token, |generation| generation.get(key))
    }

    /// It asks only filters, and decompresses nothing.
    pub(super) fn may_have_row(&self, row_key: &[u8]) -> io::Result<bool> {
        Ok(self.find(row_key, FencingToken(0), |_| Ok(Some(())))?.is_some())
    }

    /// Asks each generation that may have a row of `key` with `token` or a later one.
    fn find<T>(
        &self,
        key: &[u8],
        token: FencingToken,
        ask: impl Fn(&Generation) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let [space, _, _, ..] = *key else { return Ok(None) };
        let hash = LazyCell::new(|| hash_of(key));
        for shelf in self.shelves_of(space).filter(|shelf| shelf.token_max >= token) {
            let mut matches = shelf.matches(*hash);
            while let Some(generation) = shelf.members.get(matches.trailing_zeros() as usize) {
                matches &= matches - 1;
                if generation.summary.token_max >= token
                    && (shelf.cells.bits == CELL_BITS || generation.may_have(*hash)?)
                    && let Some(found) = ask(generation)?
                {
                    return Ok(Some(found));
                }
            }
        }
        Ok(None)
    }

    fn shelves_of(&self, space: u8) -> impl Iterator<Item = &Arc<Shelf>> {
        self.shelves.iter().filter(move |shelf| shelf.space as u8 == space)
    }

    pub(super) fn census(&self) -> Census {
        Census {
            keys: self.generations.iter().map(|it| it.summary.rows).sum(),
            filter_bytes: self.shelves.iter().map(|it| it.cells.size_bytes()).sum(),
            index_bytes: self.generations.iter().map(|it| it.index_bytes()).sum(),
        }
    }

    pub(super) fn expecting(&self, coming: &[Arc<Generation>]) -> Self {
        Self { coming: coming.to_vec(), ..self.clone() }
    }

    /// Without those that are `gone`, and with the `added`.
    pub(super) fn changed(
        &self,
        gone: &[Arc<Generation>],
        added: &[Arc<Generation>],
        (portion, settings): (&Portion, &Settings),
    ) -> io::Result<Self> {
        let kept = |all: &[Arc<Generation>]| {
            Vec::from_iter(all.iter().filter(|it| place_among(gone, it).is_none()).cloned())
        };
        let generations = [&kept(&self.generations), added].concat();
        portion.set(&generations);
        let mut view = Self { generations, ..Self::default() };
        let mut plans = Vec::from_iter(self.shelves.iter().map(|it| (Some(it), kept(&it.members))));
        plans.retain(|(_, members)| !members.is_empty());
        for generation in added.iter().cloned() {
            let bytes = generation.geometry.cells() * size_of::<u16>();
            let kind = |it: &Generation| (it.summary.lane.space(), it.geometry);
            let width_max = SHELF_FILTERS_MAX.min(SHELF_BYTES_MAX / bytes);
            let mut shelves = plans.iter_mut().map(|(_, members)| members);
            match shelves.find(|it| kind(&it[0]) == kind(&generation) && it.len() < width_max) {
                Some(members) => members.push(generation),
                None => plans.push((None, vec![generation])),
            }
        }
        for (old, members) in plans {
            let bits = old.map_or(settings.cell_bits(members[0].geometry), |old| old.cells.bits);
            view.shelves.push(Shelf::of(members, old, bits)?);
        }
        Ok(view)
    }
}

fn place_among(all: &[Arc<Generation>], one: &Arc<Generation>) -> Option<usize> {
    all.iter().position(|it| Arc::ptr_eq(it, one))
}

impl Shelf {
    /// `members` begins with those that it keeps from the `old` shelf.
    fn of(
        members: Vec<Arc<Generation>>,
        old: Option<&Arc<Self>>,
        bits: usize,
    ) -> io::Result<Arc<Self>> {
        let kept = Vec::from_iter(members.iter().map_while(|it| place_among(&old?.members, it)));
        let (width, geometry) = (members.len(), members[0].geometry);
        if let Some(old) = old.filter(|old| old.members.len() == width && kept.len() == width) {
            return Ok(old.clone());
        }
        let (mut cells, mut column) = (Cells::new(geometry.cells(), width, bits), 0);
        for (run, old) in kept.chunk_by(|one, next| one + 1 == *next).zip(old.iter().cycle()) {
            cells.copy(column, &old.cells, run[0]..run[0] + run.len());
            column += run.len();
        }
        for (column, member) in members.iter().enumerate().skip(column) {
            member.read_filter(|place, cell| cells.set(place, column, cell))?;
        }
        let token_max = members.iter().map(|it| it.summary.token_max).max().unwrap_or_default();
        let space = members[0].summary.lane.space();
        Ok(Arc::new(Self { space, geometry, token_max, members, cells }))
    }

    /// A bit for each member that may have the key.
    fn matches(&self, hash: u64) -> u64 {
        self.cells.matches(self.geometry.probe(hash))
    }
}
