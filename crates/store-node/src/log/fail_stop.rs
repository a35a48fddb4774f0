//! The file system that raft-engine sees, which changes nothing more after its first failure.
//!
//! Left alone, raft-engine takes a failed read of its newest file for a torn end and cuts the
//! file there, passes over a file that it cannot `stat`, and panics when a sync fails, even in
//! a destructor. So the first failure is kept here, every later change is refused, and
//! whoever called raft-engine must ask for [`FailStop::fault`] before believing its result.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use leaseflow_store::parts::{Fault, sync_directory};
use parking_lot::Mutex;
use raft_engine::env::{self, FileSystem, Permission, WriteExt};
use rustix::fs::{Advice, fadvise};

use super::direct::DirectWriter;
use super::extents::Extents;
use super::files::{self, LogFiles, may_be_torn};
use super::format::{FileId, has_compressed_batch};

/// For one opening of one log. Clones are the same.
#[derive(Clone)]
pub(crate) struct FailStop {
    /// How many files were waiting to be used again, at the opening.
    pub spare_files: u64,
    extents: Arc<Extents>,
    fault: Arc<OnceLock<Fault>>,
    /// The log's files that raft-engine has yet to open.
    unopened: Arc<Mutex<BTreeSet<PathBuf>>>,
}

pub(crate) struct Handle {
    system: FailStop,
    file: File,
    path: PathBuf,
    permission: Permission,
    /// Unless the file is a spare.
    id: Option<FileId>,
    /// Whether it is from before this opening, and raft-engine has yet to read it.
    is_unread: AtomicBool,
    /// Where its writer is.
    written: AtomicU64,
    has_unsynced_write: AtomicBool,
}

pub(crate) struct Reader {
    handle: Arc<Handle>,
    position: u64,
}

pub(crate) struct Writer {
    handle: Arc<Handle>,
    direct: DirectWriter,
}

impl FailStop {
    pub(crate) fn over(directory: &Path, is_only_replica: bool) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let extents = Arc::new(Extents::open(directory, is_only_replica)?);
        // A killed process may have left names that can be seen and are not durable.
        sync_directory(directory)?;
        let LogFiles { in_use, spare_count } = files::prepare(directory, &extents)?;
        let unopened = Arc::new(Mutex::new(in_use.into_iter().collect()));
        Ok(Self { spare_files: spare_count, extents, fault: Arc::default(), unopened })
    }

    pub(super) fn sync_extents(&self) -> io::Result<()> {
        self.attempt("the log's extents".as_ref(), || self.extents.sync_if_changed())
    }

    pub(crate) fn fault(&self) -> Option<&Fault> {
        self.fault.get()
    }

    /// Returns the first fault, which may be an earlier one.
    pub(super) fn stop(&self, fault: Fault) -> Fault {
        self.fault.get_or_init(|| fault).clone()
    }

    /// Does `work` on `path`, unless something has failed.
    fn attempt<T>(&self, path: &Path, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if let Some(fault) = self.fault() {
            return Err(fault.clone().into());
        }
        work().map_err(|error| {
            self.stop(Fault::Passing(format!("cannot use {}: {error}", path.display()))).into()
        })
    }

    /// raft-engine opens every file that it has seen before it reads or makes any.
    fn check_none_was_missed(&self) -> io::Result<()> {
        let missed = self.unopened.lock().first().cloned();
        missed.map_or(Ok(()), |path| self.attempt(&path, || Err(io::Error::other("stat failed"))))
    }

    /// raft-engine deletes or renames a file only once it has no use for any up to that one.
    fn note_purged(&self, path: &Path) -> io::Result<()> {
        let Some(FileId { queue, number }) = FileId::of(path) else { return Ok(()) };
        self.attempt(path, || self.extents.note_first_file(queue, number + 1))
    }

    fn sync_name(&self, path: &Path) -> io::Result<()> {
        self.attempt(path, || path.parent().map_or(Ok(()), sync_directory))
    }

    fn handle(&self, path: &Path, permission: Permission, is_new: bool) -> io::Result<Handle> {
        let mut options = File::options();
        options.read(true).write(permission == Permission::ReadWrite).create(is_new);
        let file = self.attempt(path, || options.open(path))?;
        let (id, (is_unread, written, has_unsynced_write)) = (FileId::of(path), Default::default());
        Ok(Handle {
            system: self.clone(),
            file,
            path: path.into(),
            permission,
            id,
            is_unread,
            written,
            has_unsynced_write,
        })
    }
}

impl FileSystem for FailStop {
    type Handle = Handle;
    type Reader = Reader;
    type Writer = Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Handle> {
        self.check_none_was_missed()?;
        let handle = self.handle(path.as_ref(), Permission::ReadWrite, true)?;
        // raft-engine never syncs the name of its first file.
        self.sync_name(path.as_ref()).map(|()| handle)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<Handle> {
        let handle = self.handle(path.as_ref(), permission, false)?;
        let is_old = self.unopened.lock().remove(path.as_ref());
        handle.is_unread.store(is_old, Ordering::Relaxed);
        if is_old && permission == Permission::ReadWrite {
            // Or a power cut could tear a killed process's last batch, and spare the next.
            handle.attempt(File::sync_data)?;
            // After a sync has failed, the cache may show what the disk never took.
            handle.attempt(|file| Ok(fadvise(file, 0, None, Advice::DontNeed)?))?;
        }
        Ok(handle)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.note_purged(path.as_ref())?;
        self.attempt(path.as_ref(), || fs::remove_file(&path))
    }

    /// raft-engine writes over the file before it syncs the folder. A power cut in between would
    /// leave the old name on a file with no first batch, which looks like damage.
    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.note_purged(from.as_ref())?;
        self.attempt(from.as_ref(), || fs::rename(&from, &to))?;
        self.sync_name(to.as_ref())
    }

    fn new_reader(&self, handle: Arc<Handle>) -> io::Result<Reader> {
        self.check_none_was_missed()?;
        let reader = || Reader { handle: handle.clone(), position: 0 };
        if handle.is_unread.swap(false, Ordering::Relaxed)
            && let Some(id) = handle.id
            && has_compressed_batch(reader(), env::Handle::file_size(&*handle)?, id)?
        {
            return Err(handle.report_damage("has a batch of an unknown type"));
        }
        Ok(reader())
    }

    fn new_writer(&self, handle: Arc<Handle>) -> io::Result<Writer> {
        let direct = handle.attempt(|_| DirectWriter::open(&handle.path))?;
        Ok(Writer { handle, direct })
    }
}

impl Handle {
    fn attempt<T>(&self, work: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        self.system.attempt(&self.path, || work(&self.file))
    }

    fn report_damage(&self, finding: &str) -> io::Error {
        self.system.stop(Fault::Corrupt(format!("{} {finding}", self.path.display()))).into()
    }
}

impl env::Handle for Handle {
    /// raft-engine cuts a file at its first broken batch, whatever broke it. Only the newest can
    /// have a torn end, and it opens the others to read.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        let newest = self.id.filter(|_| self.permission == Permission::ReadWrite);
        let is_torn = |id| may_be_torn(&self.path, id, offset, &self.system.extents);
        if !newest.map_or(Ok(false), is_torn).map_err(|fault| self.system.stop(fault))? {
            return Err(self.report_damage(&format!("has a broken batch at byte {offset}")));
        }
        self.attempt(|file| file.set_len(offset as u64))
    }

    fn file_size(&self) -> io::Result<usize> {
        self.attempt(|file| Ok(file.metadata()?.len() as usize))
    }

    /// A failure shows only as the [`FailStop::fault`].
    fn sync(&self) -> io::Result<()> {
        self.has_unsynced_write.store(false, Ordering::Relaxed);
        let written = self.written.load(Ordering::Relaxed);
        let note = |id| self.system.extents.note_synced(id, written);
        self.attempt(|file| file.sync_data().and_then(|()| self.id.map_or(Ok(()), note))).or(Ok(()))
    }
}

impl Read for Reader {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let Handle { system, file, path, .. } = self.handle.as_ref();
        let count = file.read_at(bytes, self.position).map_err(|error| match error.kind() {
            io::ErrorKind::Interrupted => error,
            _ => system.stop(Fault::of_read(path.display(), &error)).into(),
        })?;
        self.position += count as u64;
        Ok(count)
    }
}

impl Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.position = match to {
            SeekFrom::Current(bytes) => self.position.saturating_add_signed(bytes),
            to => offset(to)?,
        };
        Ok(self.position)
    }
}

impl WriteExt for Writer {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.handle.attempt(|_| self.direct.truncate(offset))
    }

    fn allocate(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        self.handle.attempt(|_| self.direct.allocate(offset + bytes))
    }
}

impl Write for Writer {
    /// `bytes` is a whole batch. raft-engine lets rewritten ones share a sync, but after a power
    /// cut checks the entries of the last alone. So none is begun until the one before is durable.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.handle.has_unsynced_write.load(Ordering::Relaxed) {
            env::Handle::sync(&*self.handle)?;
        }
        self.handle.attempt(|_| self.direct.write_all(bytes))?;
        self.handle.has_unsynced_write.store(true, Ordering::Relaxed);
        self.handle.written.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Writer {
    /// raft-engine seeks back after a failed write, and would panic at a second failure. It also
    /// seeks to the end of what it has recovered, which a crash may have kept from the extents.
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = offset(to)?;
        self.handle.attempt(|_| self.direct.seek(position)).ok();
        self.handle.written.store(position, Ordering::Relaxed);
        if position > 0 {
            env::Handle::sync(&*self.handle)?;
        }
        Ok(position)
    }
}

fn offset(to: SeekFrom) -> io::Result<u64> {
    let SeekFrom::Start(offset) = to else { return Err(io::ErrorKind::Unsupported.into()) };
    Ok(offset)
}
