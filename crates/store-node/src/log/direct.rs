//! Log files that are written in whole blocks, past the page cache, over zeros.
//!
//! Through the page cache, each sync would first have to find and send the dirty pages.
//! And space that is only reserved costs the file system a journal commit at each sync,
//! which also waits for whatever the tables have written. Space that has been written
//! costs none. So a write into new space brings a few zeros along, too few to be a stall.
//! Once the log is recycling its files, no more are needed.
//!
//! A file always reads as if it had been written byte by byte, and then perhaps zeros.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;

const BLOCK_BYTES: usize = 4 << 10;
/// The most that goes to the disk in one call.
const BUFFER_BYTES: usize = 256 << 10;
/// How far a write into new space is padded with zeros, for the next few to write over.
const FILL_BYTES: usize = 64 << 10;

pub(super) struct DirectWriter {
    file: File,
    length: u64,
    /// The space before this has been written, if only with zeros.
    filled: u64,
    position: u64,
    /// Begins with the file's bytes from the start of `position`'s block up to `position`.
    buffer: Box<Buffer>,
}

#[repr(align(4096))]
struct Buffer([u8; BUFFER_BYTES]);

impl DirectWriter {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let open = |flags: OFlags| {
            File::options().read(true).write(true).custom_flags(flags.bits() as i32).open(path)
        };
        // Some file systems have no direct writes, and the same ones work through the cache.
        let file = match open(OFlags::DIRECT) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => open(OFlags::empty())?,
            opened => opened?,
        };
        let (length, buffer) = (file.metadata()?.len(), Box::new(Buffer([0; _])));
        Ok(Self { file, length, filled: length, position: 0, buffer })
    }

    /// Where `position`'s block starts, and how much of that is before `position`.
    fn block(&self) -> (u64, usize) {
        let within = self.position % BLOCK_BYTES as u64;
        (self.position - within, within as usize)
    }

    pub(super) fn seek(&mut self, position: u64) -> io::Result<()> {
        self.position = position;
        let (start, kept) = self.block();
        if kept > 0 && self.file.read_at(&mut self.buffer.0[..BLOCK_BYTES], start)? < kept {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(())
    }

    pub(super) fn truncate(&mut self, offset: usize) -> io::Result<()> {
        (self.length, self.filled) = (offset as u64, self.filled.min(offset as u64));
        self.file.set_len(self.length)
    }

    /// Makes the file at least `length` long. Its new space is filled as writes reach it.
    pub(super) fn allocate(&mut self, length: usize) -> io::Result<()> {
        self.length = self.length.max(length as u64);
        self.file.set_len(self.length)
    }
}

impl Write for DirectWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (start, kept) = self.block();
        let taken = bytes.len().min(BUFFER_BYTES - kept);
        let end = kept + taken;
        let mut padded = end.next_multiple_of(BLOCK_BYTES);
        if start + padded as u64 > self.filled {
            let room = (self.length.saturating_sub(start) as usize).min(FILL_BYTES);
            padded = padded.max(room - room % BLOCK_BYTES);
            self.filled = start + padded as u64;
        }
        self.buffer.0[kept..end].copy_from_slice(&bytes[..taken]);
        self.buffer.0[end..padded].fill(0);
        self.file.write_all_at(&self.buffer.0[..padded], start)?;
        let length = self.length.max(start + end as u64);
        if start + padded as u64 > length {
            self.file.set_len(length)?;
        }
        (self.length, self.position) = (length, start + end as u64);
        self.buffer.0.copy_within(end - end % BLOCK_BYTES..end, 0);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Debug)]
    enum Action {
        Write(usize),
        Allocate(usize),
        Truncate,
        Reopen,
    }

    fn step() -> impl Strategy<Value = Action> {
        let bytes = || prop_oneof![0..2 * BLOCK_BYTES, Just(BLOCK_BYTES), 0..3 * BUFFER_BYTES];
        prop_oneof![
            bytes().prop_map(Action::Write),
            bytes().prop_map(Action::Allocate),
            Just(Action::Truncate),
            Just(Action::Reopen),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn a_file_reads_as_if_written_plainly(steps in prop::collection::vec(step(), 1..12)) {
            let file = tempfile::NamedTempFile::new()?;
            let mut writer = DirectWriter::open(file.path())?;
            let (mut written, mut length) = (Vec::new(), 0);
            for step in steps {
                match step {
                    Action::Write(bytes) => {
                        let start = written.len();
                        written.extend((start..start + bytes).map(|place| (place % 251) as u8 + 1));
                        writer.write_all(&written[start..])?;
                    }
                    Action::Allocate(bytes) => {
                        length += bytes;
                        writer.allocate(length)?;
                    }
                    Action::Truncate => {
                        length = written.len();
                        writer.truncate(length)?;
                    }
                    Action::Reopen => {
                        writer = DirectWriter::open(file.path())?;
                        writer.seek(written.len() as u64)?;
                    }
                }
                length = length.max(written.len());
                let expected = [written.clone(), vec![0; length - written.len()]].concat();
                prop_assert!(std::fs::read(file.path())? == expected);
            }
        }
    }
}
