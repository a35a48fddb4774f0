//! Where one table's generations are kept: numbered files, each written once from start to end.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::shape::Group;
use crate::storage::damage::{DiskPart, Fault, Suspects};
use crate::storage::durable::sync_directory;

const DIRECTORY: &str = "generations";
/// Room for any block that has no large row.
const SCRATCH_BYTES: usize = 20 << 10;
pub(super) const CHECKSUM_BYTES: usize = 4;

pub trait Files: Send + Sync {
    fn numbers(&self) -> io::Result<Vec<u64>>;

    fn create(&self, number: u64) -> io::Result<Box<dyn Handle>>;

    fn open(&self, number: u64) -> io::Result<Box<dyn Handle>>;

    /// One that stays is removed at the next opening.
    fn remove(&self, number: u64);

    /// Reports wrong bytes, and returns the error to stop with.
    fn damaged(&self, number: u64) -> io::Error;
}

pub trait Handle: Send + Sync {
    /// When it returns, they are durable, and so is the file's name.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    fn read_at(&self, piece: &mut [u8], offset: u64) -> io::Result<()>;
}

/// An open file, which is removed with its last reader unless it is to be kept.
pub(super) struct Stored {
    pub number: u64,
    pub handle: Box<dyn Handle>,
    files: Arc<dyn Files>,
    is_kept: AtomicBool,
}

impl Stored {
    pub(super) fn create(files: &Arc<dyn Files>, number: u64) -> io::Result<Self> {
        let handle = files.create(number)?;
        Ok(Self { number, handle, files: files.clone(), is_kept: false.into() })
    }

    pub(super) fn open(files: &Arc<dyn Files>, number: u64) -> io::Result<Self> {
        Ok(Self { number, handle: files.open(number)?, files: files.clone(), is_kept: true.into() })
    }

    pub(super) fn set_kept(&self, is_kept: bool) {
        self.is_kept.store(is_kept, Ordering::Relaxed);
    }

    pub(super) fn damaged(&self) -> io::Error {
        self.files.damaged(self.number)
    }

    /// Replaces what is in `piece`.
    pub(super) fn read(&self, bytes: Range<u64>, piece: &mut Vec<u8>) -> io::Result<()> {
        piece.resize(bytes.end.saturating_sub(bytes.start) as usize, 0);
        self.handle.read_at(piece, bytes.start)
    }

    /// Reads a piece that ends with its [`checksum`], and gives `parse` what comes before that.
    pub(super) fn read_checked<T>(
        &self,
        bytes: Range<u64>,
        parse: impl FnOnce(&[u8]) -> Option<T>,
    ) -> io::Result<T> {
        with_scratch(|piece| {
            self.read(bytes.clone(), piece)?;
            let checked =
                piece.split_last_chunk().filter(|it| checksum(it.0, bytes.start) == *it.1);
            checked.and_then(|(body, _)| parse(body)).ok_or_else(|| self.damaged())
        })
    }
}

/// Lends one of this thread's buffers. Allocating them, in many sizes and on many threads, would
/// cost a lookup more than all its other work.
pub(super) fn with_scratch<T>(work: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    thread_local!(static SPARE: RefCell<Vec<Vec<u8>>> = RefCell::default());
    let spare = SPARE.with_borrow_mut(Vec::pop);
    let mut buffer = spare.unwrap_or_else(|| Vec::with_capacity(SCRATCH_BYTES));
    let result = work(&mut buffer);
    if buffer.capacity() == SCRATCH_BYTES {
        SPARE.with_borrow_mut(|spare| spare.push(buffer));
    }
    result
}

impl Drop for Stored {
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            self.files.remove(self.number);
        }
    }
}

pub(super) fn checksum(body: &[u8], offset: u64) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64_with_seed(body, offset) as u32).to_le_bytes()
}

/// The real [`Files`]: a folder within the table's, which is made with its first file.
#[derive(Clone)]
pub struct Directory {
    path: PathBuf,
    group: Group,
    suspects: Suspects,
}

impl Directory {
    pub fn within(table: &Path, group: Group, suspects: Suspects) -> Self {
        Self { path: table.join(DIRECTORY), group, suspects }
    }

    /// The generation that a fault is about, if it is about one.
    pub fn named_in(complaint: &str) -> Option<u64> {
        complaint.rsplit_once(&format!("/{DIRECTORY}/"))?.1.split_once(".sst")?.0.parse().ok()
    }

    fn path_of(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:06}.sst"))
    }

    fn report(&self, number: u64, error: &io::Error) -> io::Error {
        if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) {
            return self.damaged(number);
        }
        let fault = Fault::of_read(self.path_of(number).display(), error);
        self.suspects.report(DiskPart::Table(self.group), fault)
    }
}

impl Files for Directory {
    fn numbers(&self) -> io::Result<Vec<u64>> {
        if !self.path.try_exists()? {
            return Ok(Vec::new());
        }
        let names = fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name()));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        Ok(names.iter().filter_map(|it| it.to_str()?.strip_suffix(".sst")?.parse().ok()).collect())
    }

    fn create(&self, number: u64) -> io::Result<Box<dyn Handle>> {
        fs::create_dir_all(&self.path)?;
        let file = File::create_new(self.path_of(number))?;
        let synced = self.path.ancestors().take(2).try_for_each(sync_directory);
        synced.inspect_err(|_| self.remove(number))?;
        Ok(Box::new(OpenFile { file, number, directory: self.clone() }))
    }

    fn open(&self, number: u64) -> io::Result<Box<dyn Handle>> {
        let file = File::open(self.path_of(number)).map_err(|error| self.report(number, &error))?;
        Ok(Box::new(OpenFile { file, number, directory: self.clone() }))
    }

    fn remove(&self, number: u64) {
        fs::remove_file(self.path_of(number)).ok();
    }

    fn damaged(&self, number: u64) -> io::Error {
        let path = self.path_of(number);
        let reason = format!("a table is corrupt: {} is missing or has changed", path.display());
        self.suspects.report(DiskPart::Table(self.group), Fault::Corrupt(reason))
    }
}

struct OpenFile {
    file: File,
    number: u64,
    directory: Directory,
}

impl Handle for OpenFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)?;
        self.file.sync_data()
    }

    fn read_at(&self, piece: &mut [u8], offset: u64) -> io::Result<()> {
        let read = self.file.read_exact_at(piece, offset);
        read.map_err(|error| self.directory.report(self.number, &error))
    }
}
