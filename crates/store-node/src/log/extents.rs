//! The file that says how much of a log must be there.
//!
//! A log's own files cannot say. Damage to the last batch looks like a write that a power cut
//! tore, a lost file looks like a purged one, and one that is cut between two batches looks whole.
//! So for each queue of files this keeps the first file that is needed, how far the last has been
//! synced, and the size of those before it. These always hold:
//!
//! - It is never ahead of the log: a sync is noted only after it has ended.
//! - It is durable before any file is deleted or used again.
//! - It is durable before the log has any file, and is always one sector, so no power cut tears it.
//!
//! With peers, no commit waits for it: killing the process loses nothing of it, and a power cut the
//! last second or so. One that is lost says nothing, and is filled in again. At worst that leaves an
//! old disk, which the startup check repairs.
//!
//! The only replica has no such repair, so its extents are *strict*: durable after each batch,
//! before that is acknowledged or the next is begun. Any that are lost or further behind are damage.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use leaseflow_store::parts::Fault;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::format::{FileId, Queue, SECTOR_BYTES};
use crate::seal;

const NAME: &str = "extents";
/// What an operator puts in the file, to go on without it.
const WAIVER: &str = "accept-data-loss";

/// Of one queue.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Extent {
    /// The files before this one have been purged.
    pub first_file: Option<u64>,
    /// A file and an offset in it. All before that was synced.
    pub synced: (u64, u64),
    /// Of the files from the first up to that one, together. They never change.
    pub closed_bytes: u64,
}

/// Of one queue's files, by number.
pub(super) type Lengths = BTreeMap<u64, u64>;

impl Extent {
    pub(super) fn measure_closed(&self, lengths: &Lengths) -> u64 {
        lengths.range(..self.synced.0).map(|(_, length)| length).sum()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Found {
    Sound,
    /// Missing or damaged.
    Nothing,
    Waiver,
}

pub(super) struct Extents {
    file: File,
    path: PathBuf,
    is_strict: bool,
    /// As it was at the opening.
    pub found: Found,
    /// By queue.
    known: Mutex<([Extent; 2], [Lengths; 2])>,
    changes: AtomicU64,
    /// Rises only once a sync has ended, so that no thread relies on one that another has begun.
    synced_changes: AtomicU64,
}

impl Extents {
    pub(super) fn open(directory: &Path, is_strict: bool) -> io::Result<Self> {
        let (path, mut bytes) = (directory.join(NAME), Vec::new());
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.read_to_end(&mut bytes).map_err(|error| Fault::of_read(path.display(), &error))?;
        let (found, known) = match seal::open(&bytes) {
            Some(known) => (Found::Sound, known),
            None if bytes.trim_ascii() == WAIVER.as_bytes() => (Found::Waiver, Default::default()),
            None => (Found::Nothing, Default::default()),
        };
        let known = Mutex::new((known, Default::default()));
        Ok(Self {
            file,
            path,
            is_strict,
            found,
            known,
            changes: 0.into(),
            synced_changes: 0.into(),
        })
    }

    /// Whether they must be there, and at most one batch behind the log.
    pub(super) fn must_be_current(&self) -> bool {
        self.is_strict && self.found != Found::Waiver
    }

    pub(super) fn report_damage(&self, finding: &str) -> io::Error {
        let path = self.path.display();
        let reason = format!(
            "{path} {finding}, so nothing shows that the log has its last commits; \
             to go on with those that it has, make `{WAIVER}` the whole of that file"
        );
        Fault::Corrupt(reason).into()
    }

    pub(super) fn of(&self, queue: Queue) -> Extent {
        self.known.lock().0[queue as usize]
    }

    /// Call it before noting anything, with the files that are needed.
    pub(super) fn set_lengths(&self, queue: Queue, lengths: Lengths) {
        self.known.lock().1[queue as usize] = lengths;
    }

    /// Whether a sync has covered the byte at `offset`.
    pub(super) fn was_synced(&self, file: FileId, offset: u64) -> bool {
        (file.number, offset) < self.of(file.queue).synced
    }

    pub(super) fn note_synced(&self, file: FileId, end: u64) -> io::Result<()> {
        self.change(file.queue, |extent, lengths| {
            extent.synced = extent.synced.max((file.number, end));
            lengths.insert(file.number, end);
        })?;
        if self.is_strict { self.sync_if_changed() } else { Ok(()) }
    }

    /// Durably. It also makes durable how much was rewritten, which purging relies on.
    pub(super) fn note_first_file(&self, queue: Queue, number: u64) -> io::Result<()> {
        self.change(queue, |extent, lengths| {
            extent.first_file = extent.first_file.max(Some(number));
            lengths.retain(|file, _| *file >= number);
        })?;
        self.sync_if_changed()
    }

    pub(super) fn sync_if_changed(&self) -> io::Result<()> {
        let changes = self.changes.load(Ordering::Acquire);
        if self.synced_changes.load(Ordering::Acquire) < changes {
            self.file.sync_data()?;
            self.synced_changes.fetch_max(changes, Ordering::Release);
        }
        Ok(())
    }

    fn change(
        &self,
        queue: Queue,
        change: impl FnOnce(&mut Extent, &mut Lengths),
    ) -> io::Result<()> {
        let (extents, lengths) = &mut *self.known.lock();
        let (extent, lengths) = (&mut extents[queue as usize], &mut lengths[queue as usize]);
        change(extent, lengths);
        extent.closed_bytes = extent.measure_closed(lengths);
        let mut sector = seal::close(extents);
        sector.resize(SECTOR_BYTES, 0);
        self.file.write_all_at(&sector, 0)?;
        self.changes.fetch_add(1, Ordering::Release);
        Ok(())
    }
}
