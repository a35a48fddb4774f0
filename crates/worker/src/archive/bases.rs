//! Scanning a base, and dropping what is too old.
//!
//! A scan needs no snapshot (rule 21), so it may take hours, and go on at another worker.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::try_join_all;
use leaseflow_archive::{Archive, Base, Error, Name, Pair, Scan, StoredCut};
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::store::{RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::time::{Archiving, Tick, Timeline};
use leaseflow_protocol::{AfterImage, Space, Value};
use tokio::time::{Instant, sleep};

use super::progress::{POLL_INTERVAL, cut_after, tell};
use crate::reads::records::write_back_every_journal;
use crate::shell::{Shell, misfit};

/// A restore replays at most so much of the log, or half of what is kept.
const BASE_INTERVAL_MS_MAX: u64 = 24 * 3_600_000;
/// What is too old is dropped so many times between two bases.
const REVIEWS_PER_BASE: u64 = 24;
const REVIEW_PAUSE: Duration = Duration::from_secs(1);
/// More would take the store from the cluster's own work.
const PAGES_AT_ONCE: usize = 4;
const PAGE_BYTES: usize = 4 << 20;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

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
        let Some(base) = latest
            .as_ref()
            .filter(|base| age_ms(base.good_from) < interval_ms || reviewed.is_none())
        else {
            (latest, reviewed) = (Some(make(shell, &archive, timeline, written).await?), None);
            continue;
        };
        if reviewed.is_none_or(|reviewed| age_ms(reviewed) >= interval_ms / REVIEWS_PER_BASE) {
            let from_ms = base.good_from_ms;
            let earliest_ms = status.earliest_ms.unwrap_or(from_ms);
            tell(shell, ArchiveRequest::Restorable { timeline, from_ms, earliest_ms }).await;
            let StoredCut { cut, .. } = archive.get(timeline, Name::Cut(written)).await?;
            let earliest_ms =
                archive.prune((written, cut.unix_ms), keep_ms).await?.unwrap_or(from_ms);
            tell(shell, ArchiveRequest::Restorable { timeline, from_ms, earliest_ms }).await;
            reviewed = Some(written);
        }
        sleep(REVIEW_PAUSE).await;
    }
}

fn unless_damaged<T>(found: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    if matches!(found, Err(Error::Damaged(_))) { Ok(None) } else { found }
}

async fn make(
    shell: &Shell,
    archive: &Archive,
    timeline: Timeline,
    written: Tick,
) -> Result<Base, Error> {
    let last = archive.bases(timeline).await?.pop();
    let begun: Option<Scan> = unless_damaged(archive.find(timeline, Name::Scan).await)?;
    let mut scan = begun.filter(|scan| Some(scan.after) > last).unwrap_or_else(|| {
        let all_of = |space| shell.store.layout().shards().map(move |shard| (shard, space, None));
        Scan {
            after: written,
            pages: Vec::new(),
            keys: 0,
            left: Space::ALL.into_iter().flat_map(all_of).collect(),
        }
    });
    write_back_every_journal(shell.store.as_ref())
        .await
        .map_err(|it| Error::Unavailable(it.message))?;
    let (after, mut saved) = (scan.after, Instant::now());
    while !scan.left.is_empty() {
        let copy = async |(shard, space, cursor)| {
            let ((pairs, cursor), number) =
                (read_page(shell, shard, space, cursor).await?, rand::random());
            let keys = pairs.len() as u64;
            if keys > 0 {
                archive.put(timeline, Name::Page(after, number), pairs).await?;
            }
            Ok::<_, Error>((number, keys, cursor.map(|cursor| (shard, space, Some(cursor)))))
        };
        let next = scan.left.split_off(scan.left.len().saturating_sub(PAGES_AT_ONCE));
        for (number, keys, rest) in try_join_all(next.into_iter().map(copy)).await? {
            scan.pages.extend((keys > 0).then_some(number));
            scan.keys += keys;
            scan.left.extend(rest);
        }
        if saved.elapsed() >= CHECKPOINT_INTERVAL {
            archive.put(timeline, Name::Scan, [scan.clone()]).await?;
            tell(shell, ArchiveRequest::Scanned(timeline, scan.keys)).await;
            saved = Instant::now();
        }
    }
    let ended = || Error::Unavailable("a timeline ended before its base was whole".to_owned());
    let now = tell(shell, ArchiveRequest::Status).await.archiving;
    let now = now.filter(|now| now.timeline == timeline).ok_or_else(ended)?;
    let good_from = cut_after(shell, &now).await.ok_or_else(ended)?;
    let StoredCut { cut, .. } = archive.get(timeline, Name::Cut(good_from)).await?;
    let base =
        Base { after, good_from, good_from_ms: cut.unix_ms, pages: scan.pages, keys: scan.keys };
    archive.put(timeline, Name::Base(after), [base.clone()]).await.map(|()| base)
}

async fn read_page(
    shell: &Shell,
    shard: Shard,
    space: Space,
    mut next: Option<Value>,
) -> Result<(Vec<Pair>, Option<Value>), Error> {
    let (mut pairs, mut bytes) = (Vec::new(), 0);
    loop {
        let scan = RecordRequest::Scan { space, prefix: String::new(), cursor: next };
        let Reply::Page { images, cursor } = shell.ask_store(Request::Records(shard, scan)).await
        else {
            return Err(Error::Unavailable(misfit().message));
        };
        for AfterImage { key, record } in images {
            bytes += key.encoded().len() + record.value_bytes();
            pairs.extend(record.value.map(|value| (key, value)));
        }
        if cursor.is_none() || bytes >= PAGE_BYTES {
            return Ok((pairs, cursor));
        }
        next = cursor;
    }
}
