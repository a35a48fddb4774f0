//! An object's bytes: blocks, and then an eight-byte checksum of them all.
//!
//! A block is a four-byte length, and some items in postcard, end to end, compressed with LZ4. The
//! checksum is seeded by the object's owner and name, so one that is misplaced counts as damaged.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A block takes no more items once it is this long, so that it stays in a core's cache.
const BLOCK_BYTES: usize = 128 << 10;
/// LZ4 can do no better.
const COMPRESSION_MAX: usize = 256;
const LENGTH_BYTES: usize = 4;
/// A block's length, and that of its items.
pub(crate) const HEAD_BYTES: usize = 8;
pub(crate) const CHECKSUM_BYTES: usize = 8;

pub(crate) fn pack<T: Serialize>(items: impl IntoIterator<Item = T>, seed: u64) -> Vec<u8> {
    let (mut object, mut block, mut items) = (Vec::new(), Vec::new(), items.into_iter().peekable());
    while let Some(item) = items.next() {
        postcard::to_io(&item, &mut block).expect("it is plain data");
        if block.len() >= BLOCK_BYTES || items.peek().is_none() {
            let compressed = lz4_flex::block::compress_prepend_size(&block);
            object.extend((compressed.len() as u32).to_le_bytes());
            object.extend(compressed);
            block.clear();
        }
    }
    object.extend(xxh3_64_with_seed(&object, seed).to_le_bytes());
    object
}

/// The blocks of an object that is whole.
pub(crate) fn checked(object: &[u8], seed: u64) -> Option<&[u8]> {
    let (blocks, checksum) = object.split_last_chunk()?;
    (u64::from_le_bytes(*checksum) == xxh3_64_with_seed(blocks, seed)).then_some(blocks)
}

/// The sizes of the block that begins so: as it is, and unpacked.
pub(crate) fn sizes(head: &[u8]) -> Option<(usize, usize)> {
    let (length, rest) = head.split_first_chunk()?;
    let packed = length.len() + u32::from_le_bytes(*length) as usize;
    let unpacked = u32::from_le_bytes(*rest.first_chunk()?) as usize;
    (packed >= HEAD_BYTES).then_some((packed, unpacked))
}

/// The bytes of the items in one block.
pub(crate) fn items_of(block: &[u8]) -> Option<Vec<u8>> {
    let (bytes, compressed) =
        lz4_flex::block::uncompressed_size(block.get(LENGTH_BYTES..)?).ok()?;
    lz4_flex::block::decompress(compressed, bytes.min(compressed.len() * COMPRESSION_MAX)).ok()
}

/// `None` if the blocks do not hold such items.
pub(crate) fn unpack<T: DeserializeOwned>(
    mut blocks: &[u8],
    mut take: impl FnMut(T),
) -> Option<()> {
    while let Some(length) = blocks.first_chunk() {
        let block =
            items_of(blocks.split_off(..LENGTH_BYTES + u32::from_le_bytes(*length) as usize)?)?;
        let mut items = &block[..];
        while !items.is_empty() {
            let (item, rest) = postcard::take_from_bytes(items).ok()?;
            take(item);
            items = rest;
        }
    }
    Some(())
}
