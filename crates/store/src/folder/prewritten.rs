//! Log files that are filled with zeros ahead of their end.
//!
//! Space that is only reserved costs the file system a journal commit at each sync,
//! which also waits for whatever the tables have written. Space that has been written
//! costs none. Once the log is recycling its files, no more zeros are needed.

use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Permission, WriteExt};

/// Kept small, since the page cache would otherwise write as much back for each sync.
static ZEROS: [u8; 16 << 10] = [0; _];

pub(super) struct Prewritten;

pub(super) struct Writer(<DefaultFileSystem as FileSystem>::Writer);

impl FileSystem for Prewritten {
    type Handle = <DefaultFileSystem as FileSystem>::Handle;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Self::Handle> {
        DefaultFileSystem.create(path)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<Self::Handle> {
        DefaultFileSystem.open(path, permission)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(handle)
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> io::Result<Writer> {
        DefaultFileSystem.new_writer(handle).map(Writer)
    }
}

impl WriteExt for Writer {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.0.truncate(offset)
    }

    /// `offset` is never before the end of what the log has written.
    fn allocate(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        let position = self.0.stream_position()?;
        self.0.seek(SeekFrom::Start(offset as u64))?;
        let mut lengths = (0..bytes).step_by(ZEROS.len()).map(|done| ZEROS.len().min(bytes - done));
        let filled = lengths.try_for_each(|length| self.0.write_all(&ZEROS[..length]));
        self.0.seek(SeekFrom::Start(position)).and(filled)
    }
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Seek for Writer {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.seek(position)
    }
}
