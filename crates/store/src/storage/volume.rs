//! The room on a node's disk, and who may take it.
//!
//! Logs and checkpoints cannot wait, and a node stops if they find no room. So all that can wait asks
//! here first: merges, compactions, sweeps and snapshots.
//!
//! - With less than the *reserve* free, a node is *short*, and has writes refused.
//! - Work that only tidies stays out of the reserve.
//! - Work that gives room back may use the reserve, down to a *floor*.
//! - Deleted keys go only when their file is copied without them. So the default reserve has room
//!   for the largest such copy.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::status::Room;

/// Several seconds of a busy node's writes.
const RESERVE_BYTES: u64 = 1 << 30;
/// After a snapshot has run out of room, none is taken for this long.
const SNAPSHOT_REST: Duration = Duration::from_secs(10);
/// And for this long, only one at a time.
const SNAPSHOT_TURNS: Duration = Duration::from_secs(3600);

/// Gives a disk's size and what is free of it, in bytes.
type Gauge = Box<dyn Fn() -> Option<[u64; 2]> + Send + Sync>;

/// One for a node. The default has no limit.
#[derive(Default)]
pub struct Volume {
    gauge: Option<Gauge>,
    reserve_mib: Option<u64>,
    /// All that the tables' files take, with those that are being written or deleted.
    pub files_bytes: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_short: bool,
    is_spent: bool,
    tables: Vec<Weak<Mutex<Footprint>>>,
    allotted_bytes: Vec<Weak<u64>>,
    large_snapshots: Vec<Weak<()>>,
    snapshot_failed_at: Option<Instant>,
}

/// What one table takes, and may soon need.
#[derive(Clone, Copy, Default)]
pub(super) struct Footprint {
    pub live_bytes: u64,
    /// The most that it writes again at once.
    pub copy_bytes: u64,
    /// What its next checkpoint will write.
    pub buffered_bytes: u64,
}

/// Room that is set aside for one piece of work, until this is dropped.
pub struct Allotment {
    volume: Arc<Volume>,
    floor_bytes: u64,
    _bytes: Arc<u64>,
}

/// Leave to take one snapshot, whose size is not known beforehand.
pub struct SnapshotRoom {
    allotment: Allotment,
    _turn: Option<Arc<()>>,
}

impl Volume {
    pub fn of(folder: PathBuf, reserve_mib: Option<u64>) -> Self {
        Self::measured_by(reserve_mib, move || {
            let disk = rustix::fs::statvfs(&folder).ok()?;
            Some([disk.f_blocks, disk.f_bavail].map(|it| it * disk.f_frsize))
        })
    }

    pub fn measured_by(
        reserve_mib: Option<u64>,
        gauge: impl Fn() -> Option<[u64; 2]> + Send + Sync + 'static,
    ) -> Self {
        Self { gauge: Some(Box::new(gauge)), reserve_mib, ..Self::default() }
    }

    /// Finds whether the node is short. Like all that measures, it may block its thread.
    pub fn check(&self) -> Option<Room> {
        let [size_bytes, free_bytes] = self.gauge.as_ref()?()?;
        let state = &mut *self.state.lock();
        let reserve_bytes = self.reserve_bytes(state, size_bytes);
        // So that writes are not let in and refused by turns.
        let margin_bytes = if state.is_short { reserve_bytes / 8 } else { 0 };
        let is_short = free_bytes < reserve_bytes.saturating_add(margin_bytes);
        state.is_short = is_short;
        state.is_spent =
            is_short && free_bytes < self.last_bytes(size_bytes) + state.buffered_bytes();
        Some(Room { size_bytes, free_bytes, full_in_s: None, is_short, reserve_bytes })
    }

    /// As of the last check.
    pub fn is_short(&self) -> bool {
        self.state.lock().is_short
    }

    /// Whether nothing was left then but for logs, and the checkpoints that they will bring.
    pub fn is_spent(&self) -> bool {
        self.state.lock().is_spent
    }

    /// A table counts for as long as it keeps this.
    pub(super) fn add_table(&self) -> Arc<Mutex<Footprint>> {
        enrol(&mut self.state.lock().tables, Mutex::default())
    }

    /// Whether so much could be written, above the floor, if nothing else were.
    pub fn fits(&self, bytes: u64) -> bool {
        let disk @ [_, free_bytes] = self.measure();
        bytes <= free_bytes - self.floor_bytes(disk)
    }

    /// For work that gives room back.
    pub fn allot(self: &Arc<Self>, bytes: u64) -> Option<Allotment> {
        let disk = self.measure();
        self.allot_leaving(&mut self.state.lock(), disk, bytes, self.floor_bytes(disk))
    }

    /// For work that only tidies.
    pub(super) fn allot_spare(self: &Arc<Self>, bytes: u64) -> Option<Allotment> {
        let disk @ [size_bytes, _] = self.measure();
        let state = &mut *self.state.lock();
        let reserve_bytes = self.reserve_bytes(state, size_bytes);
        self.allot_leaving(state, disk, bytes, reserve_bytes)
    }

    pub fn admit_snapshot(
        self: &Arc<Self>,
        is_large: bool,
        now: Instant,
    ) -> io::Result<SnapshotRoom> {
        // Its memtables are written later.
        let floor_bytes = 2 * self.floor_bytes(self.measure());
        let state = &mut *self.state.lock();
        let is_alone = living(&state.large_snapshots).next().is_none();
        let wait = if is_alone { SNAPSHOT_REST } else { SNAPSHOT_TURNS };
        if is_large && state.snapshot_failed_at.is_some_and(|at| now < at + wait) {
            return Err(io::Error::other("this node has no room for a snapshot now"));
        }
        Ok(SnapshotRoom {
            allotment: Allotment { volume: self.clone(), floor_bytes, _bytes: Arc::default() },
            _turn: is_large.then(|| enrol(&mut state.large_snapshots, ())),
        })
    }

    fn allot_leaving(
        self: &Arc<Self>,
        state: &mut State,
        disk @ [_, free_bytes]: [u64; 2],
        bytes: u64,
        left_bytes: u64,
    ) -> Option<Allotment> {
        let others_bytes: u64 = living(&state.allotted_bytes).map(|it| *it).sum();
        (others_bytes + bytes <= free_bytes.saturating_sub(left_bytes)).then(|| Allotment {
            volume: self.clone(),
            floor_bytes: self.floor_bytes(disk),
            _bytes: enrol(&mut state.allotted_bytes, bytes),
        })
    }

    fn measure(&self) -> [u64; 2] {
        self.gauge.as_ref().and_then(|gauge| gauge()).unwrap_or([u64::MAX; 2])
    }

    fn chosen_reserve_bytes(&self) -> Option<u64> {
        self.reserve_mib.map(|mib| mib.saturating_mul(1 << 20))
    }

    fn reserve_bytes(&self, state: &State, size_bytes: u64) -> u64 {
        self.chosen_reserve_bytes().unwrap_or_else(|| {
            let tables = Vec::from_iter(living(&state.tables).map(|it| *it.lock()));
            let live_bytes: u64 = tables.iter().map(|it| it.live_bytes).sum();
            let copy_bytes = tables.iter().map(|it| it.copy_bytes).max().unwrap_or(0);
            // What a copy under way has taken will come back.
            let lent_bytes = self.files_bytes.load(Ordering::Relaxed).saturating_sub(live_bytes);
            let usual_bytes = usual_reserve_bytes(size_bytes);
            let needed_bytes = copy_bytes.saturating_sub(lent_bytes) + state.buffered_bytes();
            usual_bytes.max(needed_bytes + usual_bytes / 2)
        })
    }

    /// However little is free, some may be used to make more.
    fn floor_bytes(&self, [size_bytes, free_bytes]: [u64; 2]) -> u64 {
        self.last_bytes(size_bytes).min(free_bytes / 4)
    }

    /// The last of the reserve, which is for the logs.
    fn last_bytes(&self, size_bytes: u64) -> u64 {
        usual_reserve_bytes(size_bytes).min(self.chosen_reserve_bytes().unwrap_or(u64::MAX)) / 4
    }
}

impl State {
    fn buffered_bytes(&self) -> u64 {
        living(&self.tables).map(|it| it.lock().buffered_bytes).sum()
    }
}

impl Allotment {
    /// Call it as the work goes on, since its size was a guess and others take room too.
    pub(super) fn check(&self) -> io::Result<()> {
        let [_, free_bytes] = self.volume.measure();
        if free_bytes < self.floor_bytes { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl SnapshotRoom {
    /// Call it before each piece.
    pub(super) fn check(&self) -> io::Result<()> {
        self.allotment.check().inspect_err(|_| {
            tracing::warn!("a snapshot is given up for want of room, and will be tried later");
            self.allotment.volume.state.lock().snapshot_failed_at = Some(Instant::now());
        })
    }
}

fn usual_reserve_bytes(size_bytes: u64) -> u64 {
    RESERVE_BYTES.min(size_bytes / 4)
}

fn enrol<T>(all: &mut Vec<Weak<T>>, one: T) -> Arc<T> {
    let one = Arc::new(one);
    all.retain(|it| it.strong_count() > 0);
    all.push(Arc::downgrade(&one));
    one
}

fn living<T>(all: &[Weak<T>]) -> impl Iterator<Item = Arc<T>> {
    all.iter().filter_map(Weak::upgrade)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::dialled;

    const GIB: u64 = 1 << 30;

    #[test]
    fn the_default_reserve_has_room_for_the_largest_copy_and_making_it_refuses_no_write() {
        let (volume, set_free) = dialled(None);
        let is_short_with = |free_bytes| {
            set_free(free_bytes);
            volume.check().unwrap().is_short
        };
        assert!(!is_short_with(2 * GIB));
        let table = volume.add_table();
        *table.lock() = Footprint { live_bytes: 9 * GIB, copy_bytes: 8 * GIB, buffered_bytes: 0 };
        assert!(is_short_with(8 * GIB + GIB / 3) && volume.allot(8 * GIB).is_some());
        assert!(!is_short_with(10 * GIB));
        volume.files_bytes.store(16 * GIB, Ordering::Relaxed);
        assert!(!is_short_with(3 * GIB));
        assert!(is_short_with(GIB / 3) && !volume.is_spent());
        assert!(is_short_with(GIB / 5) && volume.is_spent());
    }

    #[test]
    fn room_is_allotted_once_and_the_reserve_only_to_work_that_gives_some_back() {
        let (volume, set_free) = dialled(None);
        set_free(GIB + GIB / 2);
        assert!(volume.allot_spare(GIB).is_none());
        let first = volume.allot(GIB).unwrap();
        assert!(volume.allot(GIB).is_none() && first.check().is_ok());
        set_free(GIB / 8);
        assert!(first.check().is_err());
        drop(first);
        assert!(volume.allot(GIB / 16).is_some());
    }

    #[test]
    fn snapshots_rest_and_then_take_turns_once_one_has_run_out_of_room() {
        let ((volume, set_free), start) = (dialled(None), Instant::now());
        let both = [(); 2].map(|()| volume.admit_snapshot(true, start).unwrap());
        set_free(GIB / 4);
        assert!(both[0].check().is_err());
        drop(both);
        assert!(volume.admit_snapshot(true, start).is_err());
        let later = Instant::now() + SNAPSHOT_REST;
        let _first = volume.admit_snapshot(true, later).unwrap();
        assert!(volume.admit_snapshot(true, later).is_err());
        assert!(volume.admit_snapshot(false, later).is_ok());
    }
}
