//! A small value with a checksum, which also tells one format from another.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::FORMAT;
use crate::codec::{decode, encode};

pub(super) fn close(value: &impl Serialize) -> Vec<u8> {
    let body = encode(value);
    encode(&(checksum(&body), body))
}

/// Whatever follows the body is left from a longer one.
pub(super) fn open<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (expected, body): (u64, Vec<u8>) = decode(bytes).ok()?;
    decode(&body).ok().filter(|_| checksum(&body) == expected)
}

fn checksum(body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, FORMAT.into())
}
