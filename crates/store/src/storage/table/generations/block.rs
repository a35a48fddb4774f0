//! A few neighbouring rows, compressed with zstd.
//!
//! Keys and rows are compressed apart. Each then has an alphabet of its own, which is smaller, and
//! a search need not decompress the rows. A key is stored as what it adds to the one before.

use std::cell::RefCell;
use std::io;

use postcard::take_from_bytes;
use zstd::bulk::{Compressor, Decompressor};

use crate::codec::{FRAME_BYTES_MAX, encode_after};

/// Larger blocks are hardly smaller on disk, and cost each lookup more.
const BLOCK_BYTES: usize = 16 << 10;
/// With this many, the index takes about a fifth of a byte for each row.
const BLOCK_ROWS: usize = 160;

thread_local! {
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The number of rows, and then for each part its length and its compressed bytes.
type Encoded<'a> = (u8, [(usize, &'a [u8]); 2]);

#[derive(Default)]
pub(super) struct BlockBuilder {
    count: u8,
    keys: Vec<u8>,
    rows: Vec<u8>,
}

impl BlockBuilder {
    pub(super) fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub(super) fn is_full(&self) -> bool {
        usize::from(self.count) == BLOCK_ROWS || self.keys.len() + self.rows.len() >= BLOCK_BYTES
    }

    /// `key` begins with `shared` bytes of the last, which may be in another block.
    pub(super) fn push(&mut self, key: &[u8], shared: usize, row: &[u8]) {
        let shared = if self.is_empty() { 0 } else { shared };
        // Lengths tend to repeat, where what is left of them would not.
        push_number(&mut self.keys, key.len());
        push_number(&mut self.keys, shared);
        self.keys.extend_from_slice(&key[shared..]);
        push_number(&mut self.rows, row.len());
        self.rows.extend_from_slice(row);
        self.count += 1;
    }

    /// Appends the block to `output`, and begins the next.
    pub(super) fn finish(&mut self, zstd: &mut Compressor, output: &mut Vec<u8>) -> io::Result<()> {
        output.push(std::mem::take(&mut self.count));
        for part in [&mut self.keys, &mut self.rows] {
            let compressed = zstd.compress(part)?;
            push_number(output, part.len());
            push_number(output, compressed.len());
            output.extend(compressed);
            part.clear();
        }
        Ok(())
    }
}

fn push_number(bytes: &mut Vec<u8>, number: usize) {
    *bytes = encode_after(std::mem::take(bytes), &number);
}

/// Byte strings in one allocation.
#[derive(Default)]
struct Strings {
    bytes: Vec<u8>,
    spans: Vec<(usize, usize)>,
}

/// One that is decoded has at least one row.
#[derive(Default)]
pub(super) struct Block {
    keys: Strings,
    rows: Strings,
}

impl Block {
    /// The rows are left out unless `wants_rows` says otherwise, once it has seen the keys.
    pub(super) fn decode(encoded: &[u8], wants_rows: impl FnOnce(&Self) -> bool) -> Option<Self> {
        let (count, [keys, rows]): Encoded = postcard::from_bytes(encoded).ok()?;
        let (mut block, keys) = (Self::default(), decompress(keys)?);
        let (Strings { bytes, spans }, mut rest) = (&mut block.keys, &keys[..]);
        bytes.reserve(2 * keys.len());
        spans.reserve(count.into());
        for _ in 0..count {
            let ((length, shared), after) = take_from_bytes::<(usize, usize)>(rest).ok()?;
            let (own, (last, start)) =
                (length.checked_sub(shared)?, *spans.last().unwrap_or(&(0, 0)));
            bytes.extend_from_within((shared <= start - last).then(|| last..last + shared)?);
            bytes.extend_from_slice(after.get(..own)?);
            spans.push((start, bytes.len()));
            rest = &after[own..];
        }
        if wants_rows(&block) {
            block.rows =
                Strings { bytes: decompress(rows)?, spans: Vec::with_capacity(count.into()) };
            let mut rest = &block.rows.bytes[..];
            for _ in 0..count {
                let row: &[u8];
                (row, rest) = take_from_bytes(rest).ok()?;
                let end = block.rows.bytes.len() - rest.len();
                block.rows.spans.push((end - row.len(), end));
            }
        }
        (count > 0).then_some(block)
    }

    pub(super) fn len(&self) -> usize {
        self.keys.spans.len()
    }

    pub(super) fn key(&self, at: usize) -> &[u8] {
        self.keys.get(at)
    }

    pub(super) fn row(&self, at: usize) -> &[u8] {
        self.rows.get(at)
    }

    /// Where `key` is, or else where it would go.
    pub(super) fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.keys.spans.binary_search_by_key(&key, |(start, end)| &self.keys.bytes[*start..*end])
    }
}

impl Strings {
    fn get(&self, at: usize) -> &[u8] {
        &self.bytes[self.spans[at].0..self.spans[at].1]
    }
}

fn decompress((length, compressed): (usize, &[u8])) -> Option<Vec<u8>> {
    let length = Some(length).filter(|length| *length <= FRAME_BYTES_MAX)?;
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(compressed, length).ok())
}
