//! Getting past a gap, or an object that is lost, by loading a later base over what the standby has.
//!
//! It leaves the cut that it is at only for a base that it has checked whole. So until then it can be
//! promoted as it is, and from then on it can get to the other side with no help from the primary.

use std::convert::Infallible;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future;
use leaseflow_archive::{Base, Error, Name, Stretch};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::standby::{Followed, Following, LANES, StandbyRequest};
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::{AfterImage, FencingToken, Space};
use tokio::time::sleep;

use super::reopening;
use super::source::Source;
use crate::loader::{Begun, begin_at_every_shard};
use crate::shell::Shell;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const NO_BASE_YET: &str =
    "the archive has a gap, which the standby will cross once the primary has made its next base";

/// The timelines after the one that is followed.
pub(super) struct Beyond {
    pub(super) latest: Option<Timeline>,
    /// The latest base that any has.
    pub(super) base: Option<(Timeline, Tick)>,
}

pub(super) async fn beyond(source: &Source<'_>) -> Result<Beyond, Error> {
    let mut timelines = source.archive.timelines().await?;
    timelines.retain(|timeline| *timeline > source.followed.timeline);
    let latest = timelines.last().copied();
    for timeline in timelines.into_iter().rev() {
        if let Some(after) = source.archive.bases(timeline).await?.pop() {
            return Ok(Beyond { latest, base: Some((timeline, after)) });
        }
    }
    Ok(Beyond { latest, base: None })
}

pub(super) async fn watch(source: &Source<'_>) -> Result<Infallible, Problem> {
    let mut before = None;
    loop {
        let loaded = source.following().await.loaded();
        if before.replace(loaded) == Some(loaded)
            && let Some(base) = way_on(source, loaded).await?
        {
            cross(source, base).await?;
        }
        sleep(REVIEW_INTERVAL).await;
    }
}

/// The base by which a standby that has stopped at a part can go on, if it needs one.
async fn way_on(source: &Source<'_>, part: u64) -> Result<Option<(Timeline, Tick)>, Problem> {
    let (Beyond { latest, base }, followed) = (beyond(source).await?, source.followed);
    if base.is_some() {
        return Ok(base);
    }
    let after = source.archive.bases(followed.timeline).await?.pop();
    if let Some(after) = after.filter(|after| *after > followed.cut_of(part))
        && is_lost(source, part).await?
    {
        return Ok(Some((followed.timeline, after)));
    }
    if latest.is_some() {
        source.tell(StandbyRequest::Trouble(NO_BASE_YET.to_owned())).await;
    }
    Ok(None)
}

async fn is_lost(source: &Source<'_>, part: u64) -> Result<bool, Error> {
    match source.check(part..part + 1).await {
        Err(Error::Missing(_) | Error::Damaged(_)) => Ok(true),
        checked => checked.map(|()| false),
    }
}

/// How it stands, if no lane can load any more. One that could might write a key behind the sweep.
async fn at_rest(source: &Source<'_>) -> Result<Option<Following>, Error> {
    let following = source.following().await;
    for part in (0..LANES).map(|lane| following.next_in(lane)) {
        if part < following.released && !is_lost(source, part).await? {
            return Ok(None);
        }
    }
    Ok(Some(following))
}

async fn cross(source: &Source<'_>, base: (Timeline, Tick)) -> Result<(), Problem> {
    if at_rest(source).await?.is_none() {
        return Ok(());
    }
    let to = checked(source, base).await?.source();
    if let Some(Following { released, .. }) = at_rest(source).await? {
        source.tell(StandbyRequest::Cross { released, to, token: source.token }).await;
    }
    Ok(())
}

/// Loads everything anew, once the standby's own store may have gone back. No lane runs meanwhile.
pub(super) async fn begin_again(
    shell: &Shell,
    followed: &Followed,
    token: FencingToken,
) -> Result<(), Problem> {
    let Begun { token: lowest, ended } = begin_at_every_shard(shell).await?;
    let was_open = !ended.is_empty() || followed.opening.is_some();
    let crossed = async {
        cross_again(&Source::open(shell, followed, token).await?.sparing(ended), lowest).await
    };
    crossed
        .await
        .map_err(|problem| if was_open { reopening::with_advice(problem) } else { problem })
}

async fn cross_again(source: &Source<'_>, lowest: FencingToken) -> Result<(), Problem> {
    let Following { released, .. } = source.following().await;
    // Even one that is behind a gap, since the primary may never make another.
    let mut stretches = source.archive.stretches(source.followed.timeline).await?;
    if source.is_reopening() {
        reopening::drop_later(source, &mut stretches).await?;
    }
    let no_base = || Error::Unavailable("it has no base from which to load again".to_owned());
    let Stretch { timeline, base, .. } = stretches.pop().ok_or_else(no_base)?;
    let next = checked(source, (timeline, base.after)).await?;
    if source.is_reopening() {
        reopening::check(&Source::open(source.shell, &next, source.token).await?).await?;
        source.tell(StandbyRequest::Promote(None)).await;
    }
    // The membership service may have gone back further than the records.
    let above = AtomicU64::new(lowest.0);
    let note = |images: Vec<AfterImage>| {
        let tokens = images.iter().map(|image| image.record.token.0 + 1);
        above.fetch_max(tokens.max().unwrap_or(0), Relaxed);
        future::ok(())
    };
    for space in Space::ALL {
        source.scan((space, ""), note).await?;
    }
    let token = FencingToken(above.into_inner());
    source.tell(StandbyRequest::Cross { released, to: next.source(), token }).await;
    Ok(())
}

/// What it would follow from a base, if all is whole through the first cut that it serves.
async fn checked(
    source: &Source<'_>,
    (timeline, after): (Timeline, Tick),
) -> Result<Followed, Error> {
    let Base { pages, good_from, .. } = source.archive.get(timeline, Name::Base(after)).await?;
    let next = source.followed.next(timeline, after..good_from, pages.len() as u64);
    let beyond = Source::open(source.shell, &next, source.token).await?;
    beyond.check(next.first_part..next.parts_through(good_from)).await?;
    tracing::info!("the standby goes on from base {after} of timeline {timeline}");
    Ok(next)
}

/// Deletes every key that the base's pages, which are all loaded, have not written.
pub(super) async fn sweep(source: &Source<'_>, part: u64) -> Result<(), Problem> {
    let first = source.token;
    let delete_old = |images: Vec<AfterImage>| {
        let old = images.into_iter().filter(|image| image.record.token < first);
        let deletions: Vec<_> = old.map(|image| Ok((image.key, None))).collect();
        // With the version of a page, so that any cut's write of the key stands.
        source.write((part, 1), deletions.into_iter())
    };
    for space in Space::ALL {
        source.scan((space, ""), delete_old).await?;
    }
    Ok(())
}
