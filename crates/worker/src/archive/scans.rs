//! Each worker's share of the scan for a base.
//!
//! A scan needs no snapshot (rule 21), so a shard's may take hours, and go on at another worker. Two
//! that scan one shard at once each write their own pages, and either's list of them is whole.
//!
//! While nothing commits, several ranges of a shard are read at once. What is saved is one cursor and
//! the pages before it, so a later range's pages are listed only once the earlier ranges have ended.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::future::pending;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_archive::index::Outline;
use leaseflow_archive::{Archive, Error, Name, Scan, StoredCut};
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::archive::{ArchiveRequest, Scanned};
use leaseflow_protocol::membership::rendezvous_hash;
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::time::{Archiving, Scanning, Tick, Timeline};
use leaseflow_protocol::{AfterImage, Key, Space, Tenure};
use tokio::time::{Instant, sleep};

use super::progress::{insist, tell, unless_damaged};
use crate::inbox::Standing;
use crate::reads::scan_range::{RANGES_MAX, ScanRange};
use crate::shell::Shell;

/// Their replies are decoded by the thread that has the worker's sockets.
const SHARDS_AT_ONCE: usize = 2;
/// After each read, a scan rests so many times as long as that took. So it slows with the store.
const URGENT_RESTS: u32 = 3;
const ROUTINE_RESTS: u32 = 15;
/// A read that waited for an election says nothing of the load.
const REST_MAX: Duration = Duration::from_millis(500);
const PAGE_BYTES: usize = 4 << 20;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(PartialEq)]
struct Duty {
    timeline: Timeline,
    scanning: Scanning,
    shards: Vec<Shard>,
}

fn duty(shell: &Shell, Standing { view, tenure, .. }: &Standing) -> Option<Duty> {
    let archiving = view.archive.as_ref()?;
    let (scanning, own) = (archiving.scanning?, (*tenure)?);
    let is_own = |shard: &Shard| {
        let line = view.live().map(|member| member.tenure);
        line.min_by_key(|worker| rendezvous_hash(Tenure(shard.0.into()), *worker)) == Some(own)
    };
    let shards = shell.store.layout().shards().filter(is_own).collect();
    Some(Duty { timeline: archiving.timeline, scanning, shards })
}

pub(crate) async fn share(shell: Arc<Shell>) {
    let (shell, mut standing) = (&*shell, shell.standing.subscribe());
    loop {
        let due = standing.wait_for(|now| duty(shell, now).is_some()).await;
        let due = due.ok().and_then(|now| duty(shell, &now).zip(now.view.archive.clone()));
        let Some((due, archiving)) = due else { return };
        let is_over = |now: &Standing| duty(shell, now).as_ref() != Some(&due);
        tokio::select! {
            () = async { drop(standing.wait_for(is_over).await) } => {}
            () = insist(shell, || scan_all(shell, &archiving, &due)) => {}
        }
    }
}

async fn scan_all(shell: &Shell, archiving: &Archiving, duty: &Duty) -> Result<Infallible, Error> {
    let archive = shell.uploads.open(archiving).await?;
    let shards = stream::iter(duty.shards.clone()).map(Ok);
    shards.try_for_each_concurrent(SHARDS_AT_ONCE, |it| scan(shell, &archive, duty, it)).await?;
    pending().await
}

async fn scan(shell: &Shell, archive: &Archive, duty: &Duty, shard: Shard) -> Result<(), Error> {
    let (timeline, Scanning { after, is_urgent }) = (duty.timeline, duty.scanning);
    let [partial, whole] = [Name::Scan(after, shard), Name::Scanned(after, shard)];
    let mut begun: Option<Scan> = unless_damaged(archive.find(timeline, whole).await)?;
    if begun.is_none() {
        begun = unless_damaged(archive.find(timeline, partial).await)?;
    }
    let left = Space::ALL.map(|space| (shard, space, None)).into();
    let mut scan = begun.unwrap_or(Scan { after, pages: Vec::new(), keys: 0, left });
    let rests = if is_urgent { URGENT_RESTS } else { ROUTINE_RESTS };
    let ranges = RANGES_MAX / duty.shards.len().min(SHARDS_AT_ONCE);
    // Those of the last space that is left.
    let mut parts = VecDeque::new();
    let mut outlines = BTreeMap::new();
    loop {
        let is_idle = is_idle(shell, archive, timeline).await;
        let (rests, at_once) = if is_idle { (0, ranges) } else { (rests, 1) };
        let due = Instant::now() + CHECKPOINT_INTERVAL;
        while let Some((_, space, cursor)) = scan.left.pop_if(|_| Instant::now() < due) {
            // One page shows whether it is worth splitting.
            let due = if parts.is_empty() { Instant::now() } else { due };
            if parts.len() <= 1 {
                let whole = ScanRange::to_end(shard, Key::new(space, ""), cursor);
                let range = parts.pop_front().map_or(whole, |part: Part| part.range);
                let part = |range| Part { range, pages: Vec::new(), keys: 0 };
                parts.extend(range.split(shell.store.as_ref(), at_once).into_iter().map(part));
            }
            let copy = |part| copy(shell, archive, duty, part, rests, due);
            let copied = all_or_first_error(parts.iter_mut().take(at_once).map(copy)).await?;
            outlines.extend(copied.into_iter().flatten());
            while let Some(Part { range, pages, keys }) = parts.front_mut() {
                scan.pages.append(pages);
                scan.keys += mem::take(keys);
                if let Some(cursor) = range.next.clone() {
                    scan.left.push((shard, space, cursor));
                    break;
                }
                parts.pop_front();
            }
        }
        let keys = parts.iter().fold(scan.keys, |keys, part| keys + part.keys);
        let scanned = Scanned { is_whole: scan.left.is_empty(), keys };
        if scanned.is_whole {
            archive.put_outlines(timeline, (after, shard), &scan.pages, outlines.clone()).await?;
        }
        archive
            .put(timeline, if scanned.is_whole { whole } else { partial }, [scan.clone()])
            .await?;
        tell(shell, ArchiveRequest::Scanned { timeline, after, shard, scanned }).await;
        if scanned.is_whole {
            return Ok(());
        }
    }
}

/// A range, and what has been uploaded from it but is not listed yet.
struct Part {
    range: ScanRange,
    pages: Vec<u64>,
    keys: u64,
}

/// Uploads a page of `part`, and more until it ends or a checkpoint is `due`.
async fn copy(
    shell: &Shell,
    archive: &Archive,
    duty: &Duty,
    part: &mut Part,
    rests: u32,
    due: Instant,
) -> Result<Vec<(u64, Outline)>, Error> {
    let (mut unsent, mut outlines) = (None, Vec::new());
    loop {
        let reading = read(shell, &mut part.range, rests);
        let (Page { replies, keys }, outline) =
            try_join(reading, upload(archive, duty.timeline, unsent.take())).await?;
        outlines.extend(outline);
        if keys > 0 {
            let number = rand::random();
            unsent = Some(((duty.scanning.after, number), replies));
            part.pages.push(number);
            part.keys += keys;
        }
        if part.range.next.is_none() || Instant::now() >= due {
            outlines.extend(upload(archive, duty.timeline, unsent).await?);
            return Ok(outlines);
        }
    }
}

/// Whether the latest cut has no commit, so that there is nothing to make way for.
async fn is_idle(shell: &Shell, archive: &Archive, timeline: Timeline) -> bool {
    let Some(written) = tell(shell, ArchiveRequest::Status).await.written else { return false };
    let latest = archive.get::<StoredCut>(timeline, Name::Cut(written)).await;
    latest.is_ok_and(|latest| latest.cut.tenures.is_empty())
}

/// The cut that its base is after, and its number.
type PageName = (Tick, u64);

async fn upload(
    archive: &Archive,
    timeline: Timeline,
    page: Option<(PageName, Vec<Vec<AfterImage>>)>,
) -> Result<Option<(u64, Outline)>, Error> {
    let Some((name, replies)) = page else { return Ok(None) };
    let pair = |image: AfterImage| Some((image.key, image.record.value?));
    let pairs = replies.into_iter().flatten().filter_map(pair);
    Ok(Some((name.1, archive.put_page(timeline, name, pairs).await?)))
}

struct Page {
    replies: Vec<Vec<AfterImage>>,
    /// How many of those have values.
    keys: u64,
}

async fn read(shell: &Shell, range: &mut ScanRange, rests: u32) -> Result<Page, Error> {
    let (mut page, mut bytes) = (Page { replies: Vec::new(), keys: 0 }, 0);
    // However slow it is, it must be seen to get on.
    let due = Instant::now() + 2 * CHECKPOINT_INTERVAL;
    loop {
        let began = Instant::now();
        let images = range.read(shell.store.as_ref()).await;
        let images = images.map_err(|problem| Error::Unavailable(problem.message))?;
        for AfterImage { key, record } in &images {
            bytes += key.encoded().len() + record.value_bytes();
            page.keys += u64::from(record.value.is_some());
        }
        page.replies.push(images);
        if range.next.is_some() && rests > 0 {
            sleep(REST_MAX.min(began.elapsed() * rests)).await;
        }
        if range.next.is_none() || bytes >= PAGE_BYTES || Instant::now() >= due {
            return Ok(page);
        }
    }
}
