//! What a transaction is indexed under. Stored spans depend on this, so it never changes.
//!
//! Decoding every transaction would cost as much as packing it did. So this reads a
//! [`Transaction`](leaseflow_protocol::feed::Transaction)'s bytes by hand, and copies nothing.

use leaseflow_protocol::feed::{Abort, Meaning};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::portion::OWNER_BYTES;
use leaseflow_protocol::{Key, SnapshotEpoch, Space, Version};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

/// 31 bits of a key's hash, and one that says what a transaction did with that key.
pub(super) type Mark = u32;

/// The transaction wrote this very key.
pub(super) fn written(key: &Key) -> Mark {
    of_hash(key.stable_hash())
}

/// It changed this user's key in another way, or used it and aborted.
pub(super) fn concerned(key: &Key) -> Mark {
    written(key) | 1
}

fn of_hash(hash: u64) -> Mark {
    (hash >> u32::BITS) as Mark & !1
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields are read only to be passed")]
enum BorrowedEdit<'a> {
    Set(Option<&'a [u8]>),
    Add(i128),
    SetEntry(&'a [u8], Option<&'a [u8]>),
}

fn next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(item)
}

/// Passes the transaction that `bytes` begin with, and gives its marks to `take`.
pub(super) fn pass_transaction(bytes: &mut &[u8], mut take: impl FnMut(Mark)) -> Option<()> {
    type Head<'a> = (Version, SnapshotEpoch, Option<(&'a [u8], DeploymentId)>, usize);
    let (.., writes): Head<'_> = next(bytes)?;
    for _ in 0..writes {
        let (key, ..): (&[u8], Option<&[u8]>, Meaning) = next(bytes)?;
        let space = *key.first()?;
        if space != Space::Id as u8 && space != Space::Queue as u8 {
            take(of_hash(xxh3_64(key)));
        }
        if space == Space::Escrow as u8 {
            take(concerned(&Key::user(str::from_utf8(key.get(1 + OWNER_BYTES..)?).ok()?)));
        }
    }
    for _ in 0..next::<usize>(bytes)? {
        match next::<(&[u8], BorrowedEdit<'_>)>(bytes)? {
            (key, _) if *key.first()? == Space::User as u8 => take(of_hash(xxh3_64(key)) | 1),
            (Abort::NOTE, BorrowedEdit::Set(Some(abort))) => {
                let abort: Abort = postcard::from_bytes(abort).ok()?;
                abort.keys.iter().for_each(|key| take(concerned(key)));
            }
            _ => {}
        }
    }
    Some(())
}
