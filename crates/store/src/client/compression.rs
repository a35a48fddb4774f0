//! Compressing journal entries, at the client.
//!
//! Only recovery ever reads an entry, so the store keeps it just as it arrives. That spreads the
//! work over all workers, and keeps it off the one thread that every commit waits for.

use futures::{FutureExt, future};
use leaseflow_machines::PAGE_BYTES;
use leaseflow_protocol::Value;
use leaseflow_protocol::limits::ENTRY_BYTES_MAX;
use leaseflow_protocol::store::{JournalRequest, PendingReply, Reply, Request, Unavailable};

use crate::codec::decompress;

/// The store bounds a page only as it is compressed. What is beyond this is read again later.
const UNPACKED_PAGE_BYTES: usize = 4 * PAGE_BYTES;

/// Makes a call through `send`, which sees only compressed entries.
pub(super) fn call(
    mut request: Request,
    send: impl FnOnce(Request) -> PendingReply,
) -> PendingReply {
    match &mut request {
        Request::Journal(_, JournalRequest::Append { entry, .. }) => {
            if entry.len() > ENTRY_BYTES_MAX {
                return future::ok(Reply::TooLarge).boxed();
            }
            *entry = lz4_flex::block::compress_prepend_size(entry).into();
            send(request)
        }
        Request::Journal(_, JournalRequest::Read { .. }) => {
            send(request).map(|reply| unpack_page(reply?)).boxed()
        }
        _ => send(request),
    }
}

fn unpack_page(mut reply: Reply) -> Result<Reply, Unavailable> {
    if let Reply::Entries { entries, .. } = &mut reply {
        let mut bytes = 0;
        for (sequence, packed) in std::mem::take(entries) {
            let entry =
                unpack(&packed).ok_or(Unavailable("a journal entry is malformed".into()))?;
            bytes += entry.len();
            entries.push((sequence, entry));
            if bytes >= UNPACKED_PAGE_BYTES {
                break;
            }
        }
    }
    Ok(reply)
}

fn unpack(packed: &[u8]) -> Option<Value> {
    let (bytes, compressed) = lz4_flex::block::uncompressed_size(packed).ok()?;
    decompress(compressed, bytes).map(Value::from)
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::Tenure;
    use leaseflow_protocol::store::Sequence;
    use rand::rngs::SmallRng;
    use rand::{RngCore, SeedableRng};

    use super::*;
    use crate::codec::{MESSAGE_BYTES_MAX, encode};

    async fn append(entry: Vec<u8>) -> Result<Reply, Unavailable> {
        let append = JournalRequest::Append { sequence: Sequence(1), entry: entry.into() };
        let send = |request| {
            let page_bytes = PAGE_BYTES + encode(&request).len();
            assert!(page_bytes < MESSAGE_BYTES_MAX, "it could not be sent, or not read back");
            future::ok(Reply::Done).boxed()
        };
        call(Request::Journal(Tenure(1), append), send).await
    }

    #[tokio::test]
    async fn the_largest_entry_fits_in_a_message_though_compression_makes_it_longer() {
        let mut entry = vec![0; ENTRY_BYTES_MAX];
        SmallRng::seed_from_u64(0).fill_bytes(&mut entry);
        assert_eq!(append(entry).await, Ok(Reply::Done));
    }

    #[tokio::test]
    async fn a_larger_one_is_refused_for_good() {
        assert_eq!(append(vec![0; ENTRY_BYTES_MAX + 1]).await, Ok(Reply::TooLarge));
    }
}
