//! How many bits of each filter's cells a node keeps in memory.
//!
//! One *level* holds for all its tables. It is what a full generation keeps. A smaller generation
//! keeps a bit more for each halving, since it costs less and spares as many reads.

use std::array;
use std::sync::Arc;

use parking_lot::Mutex;

use super::cells::CELL_BITS;
use super::fuse::Geometry;
use super::generation::Generation;
use super::settings::Settings;

/// This is 9 bits a key. Further bits spare fewer reads than cached rows do.
const SUFFICIENT_LEVEL: usize = 8;

/// The bytes that filters and indexes take at each level.
type Needs = [usize; CELL_BITS + 1];

/// Of all a node's tables.
#[derive(Default)]
pub(super) struct Allowance {
    needs: Needs,
    level: usize,
}

/// One table's part of that, until it is dropped.
pub(super) struct Portion {
    needs: Mutex<Needs>,
    settings: Arc<Settings>,
}

impl Settings {
    /// What the generations' filters and indexes take, once their tables have been tended.
    pub fn memory_bytes(&self) -> usize {
        let allowance = self.allowance.lock();
        allowance.needs[allowance.level]
    }

    pub(super) fn cell_bits(&self, geometry: Geometry) -> usize {
        self.cell_bits_at(self.allowance.lock().level, geometry)
    }

    fn cell_bits_at(&self, level: usize, geometry: Geometry) -> usize {
        let halvings = (2 * self.sealed_rows / geometry.cells()).max(1).ilog2() as usize;
        CELL_BITS.min(level + halvings.min(level))
    }
}

impl Portion {
    pub(super) fn new(settings: Arc<Settings>) -> Self {
        Self { needs: Mutex::default(), settings }
    }

    pub(super) fn set(&self, generations: &[Arc<Generation>]) {
        let Self { settings, needs: own } = self;
        let bytes = |level, it: &Generation| {
            it.index_bytes() + it.geometry.cells() * settings.cell_bits_at(level, it.geometry) / 8
        };
        let new = array::from_fn(|level| generations.iter().map(|it| bytes(level, it)).sum());
        let Allowance { needs, level } = &mut *settings.allowance.lock();
        let old = std::mem::replace(&mut *own.lock(), new);
        *needs = array::from_fn(|level| needs[level] + new[level] - old[level]);
        let fits = |next: &usize| {
            let thirds = if *next > SUFFICIENT_LEVEL { 2 } else { 3 };
            // A change has every filter read again, so a rise waits until it will last a while.
            let eighths = if next > level { 7 } else { 8 };
            needs[*next] <= settings.memory_bytes_max / 24 * thirds * eighths
        };
        *level = (0..=CELL_BITS).rfind(fits).unwrap_or(0);
    }
}

impl Drop for Portion {
    fn drop(&mut self) {
        self.set(&[]);
    }
}
