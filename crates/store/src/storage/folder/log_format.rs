//! As much of raft-engine's format as it takes to check what raft-engine does not.
//!
//! ```text
//! file    FILE_HEADER, then batches, then zeros or batches from the file's earlier use
//! batch   length (7 bytes), compression type (1), offset of the footer (8), entries, footer
//! footer  what the batch does, then a CRC-32 of that, XORed with the file's number
//! ```
//!
//! The file's header and the compression type have no checksum. Here they never vary.

use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

/// Its version is 2, and it has no alignment.
pub(super) const FILE_HEADER: &[u8; 69] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0";
const BATCH_HEADER_BYTES: usize = 16;
const NUMBER_DIGITS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Queue {
    /// Each batch is synced before the next is written.
    Append,
    /// Of entries that were moved so that old files could go. Many batches share a sync.
    Rewrite,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct FileId {
    pub queue: Queue,
    pub number: u64,
}

impl FileId {
    pub(super) fn of(path: &Path) -> Option<Self> {
        let id = |queue, ending| Some(Self { queue, number: number_of(path, ending)? });
        id(Queue::Append, ".raftlog").or_else(|| id(Queue::Rewrite, ".rewrite"))
    }
}

/// If the file holds nothing, and only waits to be used again.
pub(super) fn number_of_spare(path: &Path) -> Option<u64> {
    number_of(path, ".raftlog.reserved")
}

fn number_of(path: &Path, ending: &str) -> Option<u64> {
    let number = path.file_name()?.to_str()?.strip_suffix(ending)?;
    number.parse().ok().filter(|_| number.len() == NUMBER_DIGITS)
}

struct Batch {
    length: usize,
    is_compressed: bool,
    footer_offset: usize,
}

impl Batch {
    /// If `header` could begin a batch of at most `room` bytes.
    fn parse(header: &[u8], room: usize) -> Option<Self> {
        let (first, rest) = header.split_first_chunk()?;
        let length = (u64::from_be_bytes(*first) >> 8) as usize;
        let footer_offset = u64::from_be_bytes(*rest.first_chunk()?) as usize;
        let fits = (BATCH_HEADER_BYTES..length).contains(&footer_offset) && length <= room;
        fits.then_some(Self { length, is_compressed: first[7] != 0, footer_offset })
    }
}

fn is_signed(footer: &[u8], file: FileId) -> bool {
    footer.split_last_chunk().is_some_and(|(items, checksum)| {
        !items.is_empty()
            && crc32fast::hash(items) ^ file.number as u32 == u32::from_le_bytes(*checksum)
    })
}

/// Whether a batch was written to `file` after the broken one with which `rest` begins. That
/// one does not count, since a torn write may have left its footer whole.
pub(super) fn has_later_batch(rest: &[u8], file: FileId) -> bool {
    (1..rest.len()).map(|start| &rest[start..]).any(|bytes| {
        Batch::parse(bytes, bytes.len())
            .is_some_and(|batch| is_signed(&bytes[batch.footer_offset..batch.length], file))
    })
}

/// Whether any batch of `file` claims to be compressed. raft-engine would believe it, and take
/// the entries' first bytes for how much memory to ask for.
pub(super) fn has_compressed_batch(
    reader: impl Read + Seek,
    length: usize,
    file: FileId,
) -> io::Result<bool> {
    let (mut reader, mut start) = (BufReader::new(reader), FILE_HEADER.len());
    reader.seek(SeekFrom::Start(start as u64))?;
    let mut header = [0; BATCH_HEADER_BYTES];
    while start + BATCH_HEADER_BYTES <= length {
        reader.read_exact(&mut header)?;
        let Some(batch) = Batch::parse(&header, length - start) else { break };
        if batch.is_compressed {
            let mut footer = vec![0; batch.length - batch.footer_offset];
            reader.seek(SeekFrom::Start((start + batch.footer_offset) as u64))?;
            return reader.read_exact(&mut footer).map(|()| is_signed(&footer, file));
        }
        reader.seek_relative((batch.length - BATCH_HEADER_BYTES) as i64)?;
        start += batch.length;
    }
    Ok(false)
}
