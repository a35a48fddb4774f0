//! A few neighbouring rows, compressed with zstd.
//!
//! Keys and rows are compressed apart. Each then has an alphabet of its own, which is smaller, and
//! a search need not decompress the rows. A key is stored as what it adds to the one before.

use std::cell::RefCell;
use std::io;

use postcard::take_from_bytes;
use zstd::bulk::{Compressor, Decompressor};

use super::files::with_scratch;
use crate::codec::{FRAME_BYTES_MAX, encode_after};

/// Larger blocks are hardly smaller on disk, and cost each lookup more.
const BLOCK_BYTES: usize = 16 << 10;
/// With this many, the index takes about a fifth of a byte for each row.
const BLOCK_ROWS: usize = 160;
/// Rows this short are the like of balances, which are read far more often than ids or receipts.
const SHORT_ROW_BYTES: usize = 56;
const SHORT_BLOCK_ROWS: usize = 64;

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
        let (count, bytes) = (usize::from(self.count), self.keys.len() + self.rows.len());
        let is_short = count == SHORT_BLOCK_ROWS && bytes < count * SHORT_ROW_BYTES;
        is_short || count == BLOCK_ROWS || bytes >= BLOCK_BYTES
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
        let mut block = Self::default();
        let Strings { bytes, spans } = &mut block.keys;
        bytes.reserve(BLOCK_BYTES / 2);
        spans.reserve(BLOCK_ROWS);
        with_scratch(|packed| {
            decompress(keys, packed)?;
            let next = |rest, _| {
                let (shared, own, rest) = take_key(rest)?;
                let (last, start) = spans.last().copied().unwrap_or_default();
                bytes.extend_from_within((shared <= start - last).then(|| last..last + shared)?);
                bytes.extend_from_slice(own);
                spans.push((start, bytes.len()));
                Some(rest)
            };
            (0..count).try_fold(&packed[..], next).map(drop)
        })?;
        if wants_rows(&block) {
            decompress(rows, &mut block.rows.bytes)?;
            block.rows.spans.reserve(BLOCK_ROWS);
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
    pub(super) fn place_of(&self, key: &[u8]) -> usize {
        self.keys.spans.partition_point(|(start, end)| self.keys.bytes[*start..*end] < *key)
    }
}

impl Strings {
    fn get(&self, at: usize) -> &[u8] {
        &self.bytes[self.spans[at].0..self.spans[at].1]
    }
}

/// The row of `key` in a block, if it has one. It builds no other key, and allocates only the row.
pub(super) fn find(encoded: &[u8], key: &[u8]) -> Option<Option<Vec<u8>>> {
    let (count, [keys, rows]): Encoded = postcard::from_bytes(encoded).ok()?;
    with_scratch(|bytes| {
        decompress(keys, bytes)?;
        // How much of `key` the last one had.
        let (mut rest, mut matched) = (&bytes[..], 0);
        for at in 0..count {
            let (shared, own);
            (shared, own, rest) = take_key(rest)?;
            if shared <= matched {
                matched = shared + shared_bytes(own, &key[shared..]);
            }
            if matched == key.len() && shared + own.len() == matched {
                decompress(rows, bytes)?;
                let next = |(_, rest), _| take_from_bytes::<&[u8]>(rest).ok();
                return Some(Some((0..=at).try_fold((&[][..], &bytes[..]), next)?.0.to_vec()));
            }
        }
        Some(None)
    })
}

pub(super) fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(one, other)| one == other).count()
}

/// How much a key shares with the last, its own bytes, and what follows it.
fn take_key(keys: &[u8]) -> Option<(usize, &[u8], &[u8])> {
    let ((length, shared), after) = take_from_bytes::<(usize, usize)>(keys).ok()?;
    let (own, rest) = after.split_at_checked(length.checked_sub(shared)?)?;
    Some((shared, own, rest))
}

/// Replaces what is in `bytes`.
fn decompress((length, compressed): (usize, &[u8]), bytes: &mut Vec<u8>) -> Option<()> {
    bytes.clear();
    bytes.reserve(
        Some(length).filter(|length| *length <= FRAME_BYTES_MAX)?.next_multiple_of(4 << 10),
    );
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(compressed, bytes).ok().map(drop))
}
