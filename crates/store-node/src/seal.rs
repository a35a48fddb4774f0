//! A small value with a checksum.

use leaseflow_store::parts::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Never to change. Every marker, placement map and list of extents would then seem to be damaged.
const SEED: u64 = 19;

pub(super) fn close(value: &impl Serialize) -> Vec<u8> {
    let body = encode(value);
    [encode(&(checksum(&body), body.len())), body].concat()
}

pub(super) fn open<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode(&body_of(bytes)?).ok()
}

/// Whatever follows the body is left from a longer one.
pub(super) fn body_of(bytes: &[u8]) -> Option<Vec<u8>> {
    let (expected, body): (u64, Vec<u8>) = decode(bytes).ok()?;
    (checksum(&body) == expected).then_some(body)
}

fn checksum(body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, SEED)
}
