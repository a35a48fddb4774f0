//! How the store encodes what it sends and saves, and how large that may be.

use std::io;

use leaseflow_machines::PAGE_BYTES;
use leaseflow_protocol::limits::ENTRY_BYTES_MAX;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The longest request or reply. Compression may lengthen an entry, and it may end a full page.
pub(crate) const MESSAGE_BYTES_MAX: usize = ENTRY_BYTES_MAX + 2 * PAGE_BYTES;
/// Leaves room for whatever is batched with the longest message.
pub(crate) const FRAME_BYTES_MAX: usize = MESSAGE_BYTES_MAX + (8 << 20);

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types can be encoded")
}

pub fn encode_after(start: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, start).expect("our own types can be encoded")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// `None` if it is malformed, or says that it is longer than any frame.
pub(crate) fn decompress(compressed: &[u8], bytes: usize) -> Option<Vec<u8>> {
    (bytes <= FRAME_BYTES_MAX).then(|| lz4_flex::block::decompress(compressed, bytes).ok())?
}
