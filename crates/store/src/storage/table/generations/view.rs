//! A table's generations at one moment, and which of them has a key.
//!
//! Filters of one geometry are interleaved on a *shelf*, so that three cache lines answer for all.

use std::cell::LazyCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use itertools::izip;
use leaseflow_machines::Records;
use leaseflow_protocol::{FencingToken, Lines, Space};
use parking_lot::RwLock;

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
    /// Those whose filters found no room in memory.
    pub unshelved: Vec<Arc<Generation>>,
}

struct Shelf {
    space: Space,
    geometry: Geometry,
    token_max: FencingToken,
    members: Vec<Arc<Generation>>,
    /// For each place, a cell for each member.
    cells: Vec<u16>,
    paid_from: Arc<AtomicUsize>,
}

impl View {
    /// It never waits for the disk.
    pub(super) fn may_have(&self, space: Space, hash: u64) -> bool {
        let mut shelves = self.shelves_of(space as u8);
        shelves.any(|shelf| shelf.has_match(hash))
            || self.unshelved.iter().any(|it| it.summary.lane.space() == space)
    }

    /// Notes the lines that [`Self::may_have`] reads.
    pub(super) fn locate(&self, space: u8, hash: u64, lines: &mut Lines) {
        for shelf in self.shelves_of(space) {
            for cells in shelf.probe(hash).0 {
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
        for shelf in self.shelves_of(space) {
            if shelf.token_max >= token && shelf.has_match(*hash) {
                for (is_match, generation) in shelf.matches(*hash).zip(&shelf.members) {
                    if is_match
                        && generation.summary.token_max >= token
                        && let Some(found) = ask(generation)?
                    {
                        return Ok(Some(found));
                    }
                }
            }
        }
        for generation in &self.unshelved {
            if generation.summary.lane.space() as u8 == space
                && generation.summary.token_max >= token
                && generation.may_have(*hash)?
                && let Some(found) = ask(generation)?
            {
                return Ok(Some(found));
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
            filter_bytes: self.shelves.iter().map(|it| size_of_val(&it.cells[..])).sum(),
            index_bytes: self.generations.iter().map(|it| it.index_bytes()).sum(),
        }
    }

    pub(super) fn expecting(&self, coming: &[Arc<Generation>]) -> Self {
        Self { coming: coming.to_vec(), ..self.clone() }
    }

    /// Without those that are `gone`, with the `added`, and with every filter that there is room for.
    pub(super) fn changed(
        &self,
        gone: &[Arc<Generation>],
        added: &[Arc<Generation>],
        settings: &Settings,
    ) -> io::Result<Self> {
        let kept = |all: &[Arc<Generation>]| {
            Vec::from_iter(all.iter().filter(|it| place_among(gone, it).is_none()).cloned())
        };
        let generations = [&kept(&self.generations), added].concat();
        let mut view = Self { generations, ..Self::default() };
        let mut plans = Vec::from_iter(self.shelves.iter().map(|it| (Some(it), kept(&it.members))));
        plans.retain(|(_, members)| !members.is_empty());
        let mut room_bytes = settings.filter_bytes_max.saturating_sub(settings.filter_bytes());
        for generation in [added, &kept(&self.unshelved)].concat() {
            let bytes = generation.geometry.cells() * size_of::<u16>();
            // The young are many, and small.
            if bytes > room_bytes && generation.summary.is_sealed {
                view.unshelved.push(generation);
                continue;
            }
            room_bytes = room_bytes.saturating_sub(bytes);
            let kind = |it: &Generation| (it.summary.lane.space(), it.geometry);
            let width_max = SHELF_FILTERS_MAX.min(SHELF_BYTES_MAX / bytes);
            let mut shelves = plans.iter_mut().map(|(_, members)| members);
            match shelves.find(|it| kind(&it[0]) == kind(&generation) && it.len() < width_max) {
                Some(members) => members.push(generation),
                None => plans.push((None, vec![generation])),
            }
        }
        for (old, members) in plans {
            view.shelves.push(Shelf::of(members, old, settings)?);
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
        settings: &Settings,
    ) -> io::Result<Arc<Self>> {
        let kept = Vec::from_iter(members.iter().map_while(|it| place_among(&old?.members, it)));
        let (width, geometry) = (members.len(), members[0].geometry);
        if let Some(old) = old.filter(|old| old.members.len() == width && kept.len() == width) {
            return Ok(old.clone());
        }
        let mut cells = vec![0; geometry.cells() * width];
        if let Some(old) = old {
            let places = cells.chunks_exact_mut(width).zip(old.cells.chunks(old.members.len()));
            let span = kept[0]..kept[0] + kept.len();
            if kept.iter().copied().eq(span.clone()) {
                places.for_each(|(new, old)| new[..span.len()].copy_from_slice(&old[span.clone()]));
            } else {
                places
                    .for_each(|(new, old)| izip!(new, &kept).for_each(|(new, at)| *new = old[*at]));
            }
        }
        for (column, member) in members.iter().enumerate().skip(kept.len()) {
            member.read_filter(cells[column..].iter_mut().step_by(width))?;
        }
        let paid_from = settings.filter_bytes.clone();
        paid_from.fetch_add(size_of_val(&cells[..]), Ordering::Relaxed);
        let token_max = members.iter().map(|it| it.summary.token_max).max().unwrap_or_default();
        let space = members[0].summary.lane.space();
        Ok(Arc::new(Self { space, geometry, token_max, members, cells, paid_from }))
    }

    fn probe(&self, hash: u64) -> ([&[u16]; 3], u16) {
        let ((places, fingerprint), width) = (self.geometry.probe(hash), self.members.len());
        (places.map(|place| &self.cells[place * width..][..width]), fingerprint)
    }

    /// Whether each member may have the key.
    fn matches(&self, hash: u64) -> impl Iterator<Item = bool> {
        let ([first, second, third], fingerprint) = self.probe(hash);
        izip!(first, second, third).map(move |(a, b, c)| a ^ b ^ c == fingerprint)
    }

    /// With no early end, so that it is done with vectors.
    fn has_match(&self, hash: u64) -> bool {
        self.matches(hash).fold(false, |any, is_match| any | is_match)
    }
}

impl Drop for Shelf {
    fn drop(&mut self) {
        self.paid_from.fetch_sub(size_of_val(&self.cells[..]), Ordering::Relaxed);
    }
}
