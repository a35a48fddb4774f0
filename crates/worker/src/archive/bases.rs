//! Having a base [scanned](super::scans), and dropping what is too old.

use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_archive::{Archive, Base, Depth, Error, Name, Scan, StoredCut, Stretch, Survey};
use leaseflow_protocol::archive::{ArchiveRequest, Progress, Status};
use leaseflow_protocol::time::{Archiving, Scanning, Tick, Timeline};
use tokio::time::sleep;

use super::audits::{holes, report};
use super::mending::renew;
use super::progress::{POLL_INTERVAL, cut_after, end_timeline, tell, unless_damaged};
use crate::reads::records::write_back_every_journal;
use crate::shell::Shell;

/// A restore replays at most so much of the log, or half of what is kept.
const BASE_INTERVAL_MS_MAX: u64 = 24 * 3_600_000;
/// What is too old is dropped so many times between two bases.
const REVIEWS_PER_BASE: u64 = 24;
const REVIEW_PAUSE: Duration = Duration::from_secs(1);
const LISTS_AT_ONCE: usize = 16;

pub(super) async fn keep(shell: &Shell, archiving: &Archiving) -> Result<Infallible, Error> {
    let (archive, timeline) = (shell.uploads.open(archiving).await?, archiving.timeline);
    let mut latest: Option<Base> = match archive.bases(timeline).await?.pop() {
        Some(after) => unless_damaged(archive.find(timeline, Name::Base(after)).await)?,
        None => None,
    };
    let mut reviewed = None;
    loop {
        let Progress { archiving, status, written, .. } = tell(shell, ArchiveRequest::Status).await;
        let is_current = archiving.is_some_and(|now| now.timeline == timeline);
        let Some((written, keep_ms)) = written.zip(status.keep_ms).filter(|_| is_current) else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        let interval_ms = BASE_INTERVAL_MS_MAX.min(keep_ms / 2);
        let age_ms = |tick: Tick| written.end_ms().saturating_sub(tick.end_ms());
        let will_do =
            |base: &Base| age_ms(base.good_from) < interval_ms && status.scanned_keys.is_none();
        let Some(base) = latest.as_ref().filter(|base| will_do(base) || reviewed.is_none()) else {
            (latest, reviewed) = (Some(make(shell, &archive, timeline).await?), None);
            continue;
        };
        if reviewed.is_none_or(|reviewed| age_ms(reviewed) >= interval_ms / REVIEWS_PER_BASE) {
            review(shell, &archive, timeline, base, (written, keep_ms)).await?;
            reviewed = Some(written);
        }
        sleep(REVIEW_PAUSE).await;
    }
}

/// Tells the store what can be restored, and only then drops the rest.
async fn review(
    shell: &Shell,
    archive: &Archive,
    timeline: Timeline,
    &Base { after, good_from_ms: from_ms, .. }: &Base,
    (written, keep_ms): (Tick, u64),
) -> Result<(), Error> {
    let stretches = archive.stretches(Timeline(0)).await?;
    let StoredCut { cut, .. } = archive.get(timeline, Name::Cut(written)).await?;
    let kept = &stretches[Stretch::first_kept(&stretches, cut.unix_ms, keep_ms)..];
    let oldest = kept.first().ok_or_else(ended)?;
    let earliest_ms = oldest.base.good_from_ms;
    // The archive may have timelines from before what the store knows of it.
    let known = tell(shell, ArchiveRequest::Status).await.status;
    let next = Status { earliest_ms: Some(earliest_ms), latest_ms: Some(from_ms), ..known };
    for hole in holes(kept, earliest_ms).into_iter().filter(|hole| next.offers_any_of(hole)) {
        report(shell, timeline, hole).await;
    }
    tell(shell, ArchiveRequest::Restorable { timeline, after, from_ms, earliest_ms }).await;
    if let Err(error) = archive.prune(oldest.timeline, &oldest.base).await {
        shell.uploads.warn("the archive keeps what is too old", &error);
    }
    Ok(())
}

fn ended() -> Error {
    Error::Unavailable("a timeline ended before its base was whole".to_owned())
}

async fn make(shell: &Shell, archive: &Archive, timeline: Timeline) -> Result<Base, Error> {
    let (after, scans) = have_scanned(shell, archive, timeline).await?;
    // Only now that its pages are chosen is this after all that they may have seen (rule 21).
    let now = tell(shell, ArchiveRequest::Status).await.archiving;
    let now = now.filter(|now| now.timeline == timeline).ok_or_else(ended)?;
    let good_from = cut_after(shell, &now).await.ok_or_else(ended)?;
    let StoredCut { cut, .. } = archive.get(timeline, Name::Cut(good_from)).await?;
    // The shards take turns, so that a restore keeps every group busy.
    let mut pages: Vec<_> = scans.iter().flat_map(|scan| scan.pages.iter().enumerate()).collect();
    pages.sort_by_key(|(place, _)| *place);
    let pages = pages.into_iter().map(|(_, number)| *number).collect();
    let keys = scans.iter().map(|scan| scan.keys).sum();
    let base = Base { after, good_from, good_from_ms: cut.unix_ms, pages, keys };
    renew(shell, archive, timeline).await?;
    let (last, last_ms) = (good_from, cut.unix_ms);
    let stretch = Stretch { timeline, base: base.clone(), last, last_ms, whole_ms: last_ms };
    for flaw in Survey::new(archive.clone(), Depth::Names).look(&stretch, true).await? {
        archive.identity().await?;
        if let Some(loss) = archive.loss_of(timeline, flaw.name).await? {
            archive.identity().await?;
            end_timeline(shell, timeline, loss.to_string()).await;
            return Err(loss);
        }
    }
    let first = archive.put_base(timeline, base).await;
    if let Err(loss @ Error::Damaged(_)) = &first {
        end_timeline(shell, timeline, loss.to_string()).await;
    }
    first
}

/// Waits for the scan that is under way, or for a new one if there is none or its lists are lost.
async fn have_scanned(
    shell: &Shell,
    archive: &Archive,
    timeline: Timeline,
) -> Result<(Tick, Vec<Scan>), Error> {
    loop {
        let Progress { archiving, written, scanned_shards, .. } =
            tell(shell, ArchiveRequest::Status).await;
        let (now, written) =
            archiving.filter(|now| now.timeline == timeline).zip(written).ok_or_else(ended)?;
        // A shard is being loaded again, and no log will have those writes.
        if shell.standing.borrow().view.is_standby() {
            sleep(POLL_INTERVAL).await;
            continue;
        }
        if let Some(Scanning { after, .. }) = now.scanning {
            let shards = shell.store.layout().shards();
            if scanned_shards < shards.len() {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let lists =
                stream::iter(shards).map(|it| archive.find(timeline, Name::Scanned(after, it)));
            let lists: Vec<_> =
                lists.buffered(LISTS_AT_ONCE).map(unless_damaged).try_collect().await?;
            if let Some(scans) = lists.into_iter().collect() {
                return Ok((after, scans));
            }
        }
        let written_back = write_back_every_journal(shell.store.as_ref()).await;
        written_back.map_err(|it| Error::Unavailable(it.message))?;
        tell(shell, ArchiveRequest::Scan(timeline, written)).await;
        sleep(POLL_INTERVAL).await;
    }
}
