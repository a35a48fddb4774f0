//! What the generations of all a node's tables share. Only the version affects what is correct.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use leaseflow_protocol::version::ClusterVersion;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::allowance::Allowance;
use crate::storage::volume::Volume;

/// Sealing takes about this much memory for each row, and may take as much as one buffer.
const SEALING_BYTES_PER_ROW: usize = 16;
/// A step of a sweep then takes less time than a checkpoint does.
const BUFFER_BYTES_PER_SWEPT_ROW: usize = 1 << 10;
/// Any more would take the cores and the disk that commits need.
const MERGES_MAX: usize = 2;

pub struct Settings {
    /// Fewer rows than this make no file, but stay in the mutable part until a sweep.
    pub(super) young_rows_min: usize,
    /// A lane is merged once it has this many young generations, however small they are.
    pub(super) young_count_max: usize,
    /// Sealed generations have just this many rows, so that their filters can be interleaved.
    pub(super) sealed_rows: usize,
    /// How many rows one step of a sweep reads. Checkpoints wait for it.
    pub(super) sweep_rows: usize,
    /// A lane that has gained nothing for this long is merged. While keys are being deleted,
    /// generations are sampled as often.
    pub(super) idle: Duration,
    /// How often generations are sampled, and how long one with few dead rows waits for more.
    pub(super) patience: Duration,
    /// A simulation has no threads, so there a table is tended at its checkpoints.
    pub(super) has_threads: bool,
    /// For filters and indexes. Filters [shrink](super::allowance) to fit.
    pub(super) memory_bytes_max: usize,
    pub(super) allowance: Mutex<Allowance>,
    pub(super) merge_turns: Semaphore,
    /// A table has its rows twice until its sweep ends.
    pub(super) sweep_turn: Arc<Semaphore>,
    /// Held while a piece of a snapshot is written, so that a sync of the log waits for just one.
    pub(super) arrival_turn: Mutex<()>,
    pub(super) is_allowed: AtomicBool,
    pub volume: Arc<Volume>,
}

impl Settings {
    pub fn new(buffer_bytes_max: usize, memory_bytes_max: usize) -> Self {
        Self {
            young_rows_min: 1 << 10,
            young_count_max: 48,
            sealed_rows: 1 << (buffer_bytes_max / SEALING_BYTES_PER_ROW).max(1).ilog2(),
            sweep_rows: (buffer_bytes_max / BUFFER_BYTES_PER_SWEPT_ROW).max(32 << 10),
            idle: Duration::from_secs(60),
            patience: Duration::from_secs(300),
            has_threads: true,
            memory_bytes_max,
            allowance: Mutex::default(),
            merge_turns: Semaphore::new(MERGES_MAX),
            sweep_turn: Semaphore::new(1).into(),
            arrival_turn: Mutex::default(),
            is_allowed: false.into(),
            volume: Arc::default(),
        }
    }

    /// Call it once no program that lacks `floor` can open this disk, or be sent its tables.
    pub fn handle_version_floor(&self, floor: ClusterVersion) {
        self.is_allowed.fetch_or(floor >= ClusterVersion::GENERATIONS, Ordering::Relaxed);
    }

    pub(super) fn is_merging(&self) -> bool {
        self.merge_turns.available_permits() < MERGES_MAX
    }

    pub(super) fn is_allowed(&self) -> bool {
        self.is_allowed.load(Ordering::Relaxed)
    }
}
