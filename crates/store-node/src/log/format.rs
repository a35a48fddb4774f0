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
use std::iter;
use std::path::Path;

/// Its version is 2, and it has no alignment.
pub(super) const FILE_HEADER: &[u8; 69] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0";
/// What a disk writes whole or not at all.
pub(crate) const SECTOR_BYTES: usize = 512;
const BATCH_HEADER_BYTES: usize = 16;
const NUMBER_DIGITS: usize = 16;

/// In either, each batch is synced before the next is written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Queue {
    Append,
    /// Of entries that were moved so that old files could go.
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

/// The number of the file that a sound footer was written to. Any other bytes give one at random.
fn signature(footer: &[u8]) -> Option<u32> {
    let (items, checksum) = footer.split_last_chunk().filter(|(items, _)| !items.is_empty())?;
    Some(crc32fast::hash(items) ^ u32::from_le_bytes(*checksum))
}

/// The length and the signature of the batch with which `bytes` begin, if they seem to.
fn first_batch(bytes: &[u8]) -> Option<(usize, u32)> {
    let batch = Batch::parse(bytes, bytes.len())?;
    Some((batch.length, signature(&bytes[batch.footer_offset..batch.length])?))
}

/// Whether a batch was written to `file`, which has these `bytes`, after the one at `start`. That
/// one may be whole, torn or never begun.
pub(super) fn has_later_batch(bytes: &[u8], start: usize, file: FileId) -> bool {
    let is_own = |found| found == file.number as u32;
    let rest = bytes.get(start..).unwrap_or_default();
    let Some((length, _)) = first_batch(rest).filter(|(_, found)| is_own(*found)) else {
        return signatures(rest.get(1..).unwrap_or_default(), file).any(is_own);
    };
    // Its checksum reached the disk, and so did the zeros that filled the rest of that sector.
    // Whatever is there now was written later, even if it is broken.
    let end = start + length;
    let sector_end = (end - size_of::<u32>() + 1).next_multiple_of(SECTOR_BYTES).min(bytes.len());
    bytes.get(end..sector_end).unwrap_or_default().iter().any(|byte| *byte != 0)
        || signatures(&bytes[end..], file).any(is_own)
}

/// Of whatever looks like a batch, at any byte. A batch from the file's earlier use is stepped
/// over, since the inside of its header looks like that of one with a huge footer.
fn signatures(rest: &[u8], file: FileId) -> impl Iterator<Item = u32> {
    let mut next = 0;
    iter::from_fn(move || {
        (next..rest.len()).find_map(|start| {
            let (length, found) = first_batch(&rest[start..])?;
            next = start + if (1..file.number as u32).contains(&found) { length } else { 1 };
            Some(found)
        })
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
            reader.read_exact(&mut footer)?;
            return Ok(signature(&footer) == Some(file.number as u32));
        }
        reader.seek_relative((batch.length - BATCH_HEADER_BYTES) as i64)?;
        start += batch.length;
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of the size that an idle store writes.
    fn batch(file_number: u32) -> Vec<u8> {
        batch_of(&[7; 80], file_number)
    }

    fn batch_of(entries: &[u8], file_number: u32) -> Vec<u8> {
        let items = [9; 50];
        let footer_offset = (BATCH_HEADER_BYTES + entries.len()) as u64;
        let length = footer_offset + items.len() as u64 + 4;
        let checksum = (crc32fast::hash(&items) ^ file_number).to_le_bytes();
        let header = [length << 8, footer_offset].map(u64::to_be_bytes).concat();
        [&header[..], entries, &items, &checksum].concat()
    }

    #[test]
    fn the_batches_of_a_files_earlier_use_are_checked_once() {
        let (file, stale) = (FileId { queue: Queue::Append, number: 9 }, batch(2).repeat(1000));
        assert_eq!(signatures(&stale[50..], file).count(), 999);
        assert!(!has_later_batch(&stale, 50, file));
        assert!(has_later_batch(&[stale, batch(9)].concat(), 0, file));
    }

    #[test]
    fn an_entry_that_looks_like_a_batch_is_not_a_later_one() {
        let outer = batch_of(&batch(9), 9);
        assert!(!has_later_batch(&outer, 0, FileId { queue: Queue::Append, number: 9 }));
    }
}
