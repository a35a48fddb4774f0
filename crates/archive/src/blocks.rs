//! Reading a segment a block at a time, since a whole one may be hundreds of megabytes.
//!
//! One pass checks the segment, and notes where each block is. Blocks are kept
//! while an allowance lasts, so a usual cut is fetched once. The others are fetched again when they
//! are wanted.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::feed::Transaction;
use leaseflow_protocol::time::{Tick, Timeline};
use object_store::path::Path;
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::error::Error;
use crate::layout::Name;
use crate::objects::{Archive, decode};
use crate::packing::{self, CHECKSUM_BYTES, HEAD_BYTES};
use crate::place::Download;

/// Hundreds of workers' segments must come from S3 within a tick.
pub(crate) const OBJECTS_AT_ONCE: usize = 64;
const CHECKED_BYTES_MAX: usize = 64 << 20;
/// A cut may have thousands of blocks, and one that fails has its reader begin them all again.
const BLOCK_PATIENCE_MIN: Duration = Duration::from_secs(20);

/// Bounds the bytes of the blocks that are being checked. None waits for a client.
static CHECKING: Semaphore = Semaphore::const_new(CHECKED_BYTES_MAX);

/// Some transactions of a segment that was whole.
#[derive(Clone)]
pub(crate) struct Block {
    pub(crate) tenure: Tenure,
    pub(crate) unpacked_bytes: usize,
    path: Arc<Path>,
    pub(crate) range: Range<u64>,
    pub(crate) hash: u64,
    kept: Option<Bytes>,
}

impl Archive {
    /// All the blocks of a cut's segments, in their order. It fails unless each is whole.
    ///
    /// `note` is given each one's bytes, which are yet to be checked, and `None` means damage.
    pub(crate) async fn blocks<Note: Send + 'static>(
        &self,
        (timeline, tick): (Timeline, Tick),
        tenures: BTreeSet<Tenure>,
        kept_bytes_max: usize,
        note: impl Fn(&[u8]) -> Option<Note> + Clone + Send + Sync + 'static,
    ) -> Result<Vec<(Block, Note)>, Error> {
        let (allowance, note) = (&Arc::new(AtomicUsize::new(kept_bytes_max)), &note);
        let of_segment = |tenure| {
            let path = Arc::new(Name::Segment(tick, tenure).path(timeline));
            self.patiently(move |place| {
                let (seed, url) = (self.seed(&path), format!("{}/{path}", self.url));
                let (path, allowance, note) = (path.clone(), allowance.clone(), note.clone());
                async move {
                    let download = place.download((*path).clone(), None).await?;
                    let Some(download) = download else { return Err(Error::Missing(url)) };
                    scan(download, seed, (tenure, path), &allowance, note)
                        .await?
                        .ok_or(Error::Damaged(url))
                }
            })
        };
        stream::iter(tenures).map(of_segment).buffered(OBJECTS_AT_ONCE).try_concat().await
    }

    /// Gives each transaction of a block to `take`, on another thread.
    pub(crate) async fn fold_block<State: Send + 'static>(
        &self,
        Block { path, range, hash, kept, .. }: Block,
        mut state: State,
        mut take: impl FnMut(&mut State, Transaction) + Send + 'static,
    ) -> Result<State, Error> {
        let url = || format!("{}/{path}", self.url);
        let bytes = match kept {
            Some(kept) => Some(kept),
            None => {
                let patient = self.clone().with_patience(self.patience.max(BLOCK_PATIENCE_MIN));
                patient.patiently(|it| it.get((*path).clone(), Some(range.clone()))).await?
            }
        };
        let bytes = bytes.ok_or_else(|| Error::Missing(url()))?;
        let read = move || {
            (xxh3_64(&bytes) == hash).then_some(())?;
            packing::unpack(&bytes, |item| take(&mut state, item)).map(|()| state)
        };
        // Whoever recovers a tenure may have written the segment again.
        let changed = || Error::Unavailable(format!("{} changed while it was read", url()));
        decode(read).await?.ok_or_else(changed)
    }
}

/// Keeps their order. No more join a group once it has `bytes`.
pub(crate) fn grouped<Note>(blocks: Vec<(Block, Note)>, bytes: usize) -> Vec<Vec<(Block, Note)>> {
    let (mut groups, mut last_bytes) = (Vec::<Vec<_>>::new(), bytes);
    for (block, note) in blocks {
        if last_bytes >= bytes {
            groups.push(Vec::new());
            last_bytes = 0;
        }
        last_bytes += block.unpacked_bytes;
        groups.last_mut().expect("one was added").push((block, note));
    }
    groups
}

/// `None` if the segment is damaged.
async fn scan<Note: Send + 'static>(
    mut download: Download,
    seed: u64,
    (tenure, path): (Tenure, Arc<Path>),
    allowance: &AtomicUsize,
    note: impl Fn(&[u8]) -> Option<Note> + Clone + Send + Sync + 'static,
) -> Result<Option<Vec<(Block, Note)>>, Error> {
    let Some(end) = download.size_bytes.checked_sub(CHECKSUM_BYTES as u64) else { return Ok(None) };
    let (mut checksum, mut blocks) = (Xxh3::with_seed(seed), Vec::new());
    let mut start = 0;
    while start < end {
        let mut bytes = Vec::new();
        download.fill(&mut bytes, HEAD_BYTES).await?;
        let sizes = packing::sizes(&bytes).filter(|(packed, _)| start + *packed as u64 <= end);
        let Some((packed_bytes, unpacked_bytes)) = sizes else { return Ok(None) };
        let needed = (packed_bytes + 2 * unpacked_bytes).min(CHECKED_BYTES_MAX);
        let _room = CHECKING.acquire_many(needed as u32).await;
        download.fill(&mut bytes, packed_bytes).await?;
        checksum.update(&bytes);
        let note = note.clone();
        let read = move || Some((note(&bytes)?, xxh3_64(&bytes), bytes));
        let Some((noted, hash, bytes)) = decode(read).await? else { return Ok(None) };
        let taken = allowance.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(packed_bytes));
        let (kept, path) = (taken.is_ok().then(|| bytes.into()), path.clone());
        let range = start..start + packed_bytes as u64;
        start = range.end;
        blocks.push((Block { tenure, unpacked_bytes, path, range, hash, kept }, noted));
    }
    let mut stated = Vec::new();
    download.fill(&mut stated, CHECKSUM_BYTES).await?;
    Ok((stated == checksum.digest().to_le_bytes()).then_some(blocks))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;
    use std::pin::pin;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_block_that_cannot_be_fetched_is_tried_again_by_itself() {
        let folder = tempfile::tempdir().unwrap();
        let url = format!("file://{}", folder.path().display());
        let archive = Archive::create(&url, "a").await.unwrap();
        let (timeline, name) = (Timeline(1), Name::Segment(Tick(1), Tenure(1)));
        let (time, snapshot, workflow, writes, explained) = Default::default();
        let transaction = Transaction { time, snapshot, workflow, writes, explained };
        archive.put(timeline, name, [transaction]).await.unwrap();
        let blocks = archive.blocks((timeline, Tick(1)), [Tenure(1)].into(), 0, |_| Some(()));
        let (block, ()) = blocks.await.unwrap().remove(0);

        // A link to itself cannot be opened.
        let [segment, aside] =
            [name.path(timeline).as_ref(), "aside"].map(|it| folder.path().join(it));
        fs::rename(&segment, &aside).and_then(|()| symlink(&segment, &segment)).unwrap();
        let mut read = pin!(archive.fold_block(block, 0, |count, _| *count += 1));
        assert!(timeout(Duration::from_millis(300), &mut read).await.is_err());
        fs::rename(aside, segment).unwrap();
        assert_eq!(read.await, Ok(1));
    }
}
