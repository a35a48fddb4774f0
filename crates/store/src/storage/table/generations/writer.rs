//! Writing a [generation](super::generation), with one small write at the disk at a time.

use std::io;
use std::sync::Arc;

use xxhash_rust::xxh3::Xxh3Default;
use zstd::bulk::Compressor;

use super::block::{BlockBuilder, shared_bytes};
use super::files::{Stored, checksum};
use super::fuse;
use super::generation::{Blocks, Generation, Index, Listed, PAGE_CELLS, Summary};
use super::lane::{Free, Lane};
use crate::codec::encode;
use crate::scheduling::give_way;
use crate::storage::durable::WRITE_BYTES_MAX;
use crate::storage::table::rows::hash_of;

/// Levels of zstd. A young generation is soon merged, so it gets no entropy coding.
const YOUNG_LEVEL: i32 = -3;
const SEALED_LEVEL: i32 = 1;

pub(super) struct Writer {
    output: Output,
    summary: Summary,
    blocks: Blocks,
    block: BlockBuilder,
    zstd: Compressor<'static>,
    hashes: Vec<u64>,
}

impl Writer {
    pub(super) fn new(file: Stored, lane: Lane, is_sealed: bool) -> io::Result<Self> {
        let (token_max, blocks, block, hashes) = Default::default();
        let zstd = Compressor::new(if is_sealed { SEALED_LEVEL } else { YOUNG_LEVEL })?;
        let summary =
            Summary { lane, is_sealed, rows: 0, token_max, date_ms_min: u64::MAX, date_ms_max: 0 };
        Ok(Self { output: Output::to(file), summary, blocks, block, zstd, hashes })
    }

    pub(super) fn rows(&self) -> usize {
        self.summary.rows
    }

    pub(super) fn push(&mut self, key: &[u8], row: &[u8], free: Free) -> io::Result<()> {
        let Blocks { bounds, last_key, .. } = &mut self.blocks;
        let shared = shared_bytes(key, last_key);
        assert!(key.get(shared) > last_key.get(shared), "G2: keys come once each, and in order");
        if self.block.is_empty() {
            bounds.extend_from_slice(if bounds.is_empty() { key } else { &key[..=shared] });
        }
        last_key.truncate(shared);
        last_key.extend_from_slice(&key[shared..]);
        self.block.push(key, shared, row);
        self.hashes.push(hash_of(key));
        self.summary.rows += 1;
        self.summary.token_max = self.summary.token_max.max(free.token);
        self.summary.date_ms_min = self.summary.date_ms_min.min(free.date_ms);
        self.summary.date_ms_max = self.summary.date_ms_max.max(free.date_ms);
        if self.block.is_full() { self.end_block() } else { Ok(()) }
    }

    fn end_block(&mut self) -> io::Result<()> {
        give_way();
        let end = self.output.push_checked(|bytes| self.block.finish(&mut self.zstd, bytes))?;
        let ends = u32::try_from(end).ok().zip(u32::try_from(self.blocks.bounds.len()).ok());
        self.blocks.ends.push(ends.ok_or_else(|| io::Error::other("a generation is too large"))?);
        Ok(())
    }

    /// It must have a row. The file is durable, but goes with the generation unless it is listed.
    pub(super) fn finish(mut self) -> io::Result<Arc<Generation>> {
        if !self.block.is_empty() {
            self.end_block()?;
        }
        let Self { mut output, summary, blocks, hashes, .. } = self;
        let ((geometry, cells), mut index_offset) = (fuse::build(&hashes), 0);
        for page in cells.chunks(PAGE_CELLS) {
            index_offset = output.push_checked(|bytes| {
                bytes.extend(page.iter().flat_map(|cell| cell.to_le_bytes()));
                Ok(())
            })?;
        }
        let index = encode(&Index(summary, geometry, blocks));
        let bytes = output.push_checked(|bytes| io::Write::write_all(bytes, &index))?;
        output.write_pending()?;
        let (number, checksum) = (output.file.number, output.hasher.digest());
        Generation::open(output.file, Listed { number, index_offset, bytes, checksum })
            .map(Arc::new)
    }
}

/// A file that is being written.
pub(super) struct Output {
    pub file: Stored,
    pub written_bytes: u64,
    /// Of all that has been written.
    pub hasher: Xxh3Default,
    pending: Vec<u8>,
}

impl Output {
    pub(super) fn to(file: Stored) -> Self {
        Self { file, written_bytes: 0, hasher: Xxh3Default::new(), pending: Vec::new() }
    }

    pub(super) fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.written_bytes += bytes.len() as u64;
        self.file.handle.append(bytes)
    }

    /// Adds what `fill` appends, and its checksum. Says where that ends.
    fn push_checked(
        &mut self,
        fill: impl FnOnce(&mut Vec<u8>) -> io::Result<()>,
    ) -> io::Result<u64> {
        if self.pending.len() as u64 >= u64::from(leaseflow_net::lab::or(7, WRITE_BYTES_MAX as u32 >> 10)) << 10 {
            self.write_pending()?;
        }
        let start = self.pending.len();
        fill(&mut self.pending)?;
        let checksum = checksum(&self.pending[start..], self.written_bytes + start as u64);
        self.pending.extend(checksum);
        Ok(self.written_bytes + self.pending.len() as u64)
    }

    fn write_pending(&mut self) -> io::Result<()> {
        let mut pending = std::mem::take(&mut self.pending);
        self.write(&pending)?;
        pending.clear();
        self.pending = pending;
        Ok(())
    }
}
