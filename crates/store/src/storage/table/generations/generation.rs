//! One generation: a file of sorted rows, whose index is in memory.
//!
//! The file has its [blocks](super::block), then the pages of its [filter](super::fuse), then its
//! [`Index`]. Each of those ends with a checksum.

use std::io;
use std::ops::Range;

use leaseflow_machines::Records;
use leaseflow_protocol::FencingToken;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::block::{self, Block};
use super::files::{CHECKSUM_BYTES, Stored, checksum};
use super::fuse::Geometry;
use super::lane::Lane;
use crate::codec::decode;

/// A filter that is not whole in memory is read a page at a time.
pub(super) const PAGE_CELLS: usize = 256;
const PAGE_BYTES: usize = 2 * PAGE_CELLS + CHECKSUM_BYTES;
/// How much of a file is read at once, when all of it is wanted.
const PIECE_BYTES: usize = 2048 * PAGE_BYTES;

/// What a manifest says of a file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Listed {
    pub number: u64,
    pub index_offset: u64,
    pub bytes: u64,
    /// Of the whole file.
    pub checksum: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Summary {
    pub lane: Lane,
    pub is_sealed: bool,
    pub rows: usize,
    pub token_max: FencingToken,
    pub date_ms_min: u64,
    pub date_ms_max: u64,
}

/// Where each block is, and which keys it may have.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Blocks {
    /// For each, where it ends in the file, and where its bound ends in `bounds`.
    pub ends: Vec<(u32, u32)>,
    /// A block's bound is after every earlier key, and after none of its own. The first is a key.
    pub bounds: Vec<u8>,
    pub last_key: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Index(pub Summary, pub Geometry, pub Blocks);

pub(super) struct Generation {
    pub file: Stored,
    pub listed: Listed,
    pub summary: Summary,
    pub geometry: Geometry,
    blocks: Blocks,
}

impl Generation {
    pub(super) fn open(file: Stored, listed: Listed) -> io::Result<Self> {
        let index = file.read_checked(listed.index_offset..listed.bytes, |it| decode(it).ok());
        let Index(summary, geometry, mut blocks) = index?;
        let is_within = |(offset, bound): &(u32, u32)| {
            u64::from(*offset) + 2 * geometry.cells() as u64 <= listed.index_offset
                && *bound as usize == blocks.bounds.len()
        };
        let is_sorted = blocks.ends.is_sorted_by(|one, next| one.0 < next.0 && one.1 < next.1);
        if !(geometry.is_well_formed() && is_sorted && blocks.ends.last().is_some_and(is_within)) {
            return Err(file.damaged());
        }
        blocks.ends.shrink_to_fit();
        blocks.bounds.shrink_to_fit();
        Ok(Self { file, listed, summary, geometry, blocks })
    }

    /// Whether every row is obsolete, now that `records` is saved.
    pub(super) fn has_expired(&self, records: &Records) -> bool {
        let Summary { lane, token_max, date_ms_max, .. } = self.summary;
        token_max < records.low_water_mark() && date_ms_max < lane.horizon_ms(records)
    }

    pub(super) fn index_bytes(&self) -> usize {
        size_of_val(&self.blocks.ends[..]) + self.blocks.bounds.len()
    }

    pub(super) fn block_count(&self) -> usize {
        self.blocks.ends.len()
    }

    pub(super) fn first_key(&self) -> &[u8] {
        self.bound(0)
    }

    pub(super) fn last_key(&self) -> &[u8] {
        &self.blocks.last_key
    }

    fn starts(&self, block: usize) -> (u32, u32) {
        block.checked_sub(1).map_or((0, 0), |before| self.blocks.ends[before])
    }

    fn bound(&self, block: usize) -> &[u8] {
        &self.blocks.bounds[self.starts(block).1 as usize..self.blocks.ends[block].1 as usize]
    }

    /// The only block that may have `key`.
    pub(super) fn block_for(&self, key: &[u8]) -> usize {
        let ends = &self.blocks.ends;
        let number = |end| ends.element_offset(end).expect("it is one of them");
        ends.binary_search_by_key(&key, |end| self.bound(number(end)))
            .unwrap_or_else(|next| next.saturating_sub(1))
    }

    /// The block that has this byte of the file.
    pub(super) fn block_at(&self, offset: u64) -> usize {
        self.blocks.ends.partition_point(|(end, _)| u64::from(*end) <= offset)
    }

    /// Those that may have any of `keys`.
    pub(super) fn blocks_of(&self, keys: &Range<Vec<u8>>) -> Range<usize> {
        let overlaps = *keys.start <= *self.last_key() && *self.first_key() < *keys.end;
        if overlaps { self.block_for(&keys.start)..self.block_for(&keys.end) + 1 } else { 0..0 }
    }

    pub(super) fn block(
        &self,
        number: usize,
        wants_rows: impl FnOnce(&Block) -> bool,
    ) -> io::Result<Block> {
        self.file.read_checked(self.block_bytes(number), |block| Block::decode(block, wants_rows))
    }

    pub(super) fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.file.read_checked(self.block_bytes(self.block_for(key)), |it| block::find(it, key))
    }

    pub(super) fn block_bytes(&self, number: usize) -> Range<u64> {
        self.starts(number).0.into()..self.blocks.ends[number].0.into()
    }

    fn filter_bytes(&self) -> Range<u64> {
        self.starts(self.block_count()).0.into()..self.listed.index_offset
    }

    /// Gives `take` each place of the filter, and its cell.
    pub(super) fn read_filter(&self, mut take: impl FnMut(usize, u16)) -> io::Result<()> {
        let mut places = 0..self.geometry.cells();
        let mut piece = Vec::new();
        for bytes in pieces_of(self.filter_bytes()) {
            self.file.read(bytes.clone(), &mut piece)?;
            for (page, offset) in piece.chunks(PAGE_BYTES).zip(bytes.step_by(PAGE_BYTES)) {
                let page = page.split_last_chunk().filter(|it| checksum(it.0, offset) == *it.1);
                let stored = page.ok_or_else(|| self.file.damaged())?.0.as_chunks().0.iter();
                stored
                    .zip(&mut places)
                    .for_each(|(it, place)| take(place, u16::from_le_bytes(*it)));
            }
        }
        Ok(())
    }

    /// Asks the filter where it is in the file.
    pub(super) fn may_have(&self, hash: u64) -> io::Result<bool> {
        let ((places, mut rest), filter) = (self.geometry.probe(hash), self.filter_bytes());
        for place in places {
            let start = filter.start + (place / PAGE_CELLS * PAGE_BYTES) as u64;
            let cell = |page: &[u8]| page.as_chunks().0.get(place % PAGE_CELLS).copied();
            let page = start..filter.end.min(start + PAGE_BYTES as u64);
            rest ^= u16::from_le_bytes(self.file.read_checked(page, cell)?);
        }
        Ok(rest == 0)
    }
}

/// All the bytes of a generation's file. An error takes the place of the last piece if any was wrong.
pub(super) fn pieces(
    generation: impl AsRef<Generation>,
) -> impl Iterator<Item = io::Result<(u64, Vec<u8>)>> {
    let (listed, mut hasher) = (generation.as_ref().listed, Xxh3Default::new());
    pieces_of(0..listed.bytes).map(move |bytes| {
        let file = &generation.as_ref().file;
        let mut piece = Vec::new();
        file.read(bytes.clone(), &mut piece)?;
        hasher.update(&piece);
        if bytes.end == listed.bytes && hasher.digest() != listed.checksum {
            return Err(file.damaged());
        }
        Ok((bytes.start, piece))
    })
}

fn pieces_of(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (start..end).step_by(PIECE_BYTES).map(move |start| start..end.min(start + PIECE_BYTES as u64))
}
