//! Opening a promoted standby again, once some of its shards have gone back to before the promotion.
//!
//! Those are loaded anew from a base. The others have what clients wrote, and
//! [are left alone](Source::sparing), so it does not matter which token the load has.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_archive::{Error, Name, Part, Stretch, unless_lost};
use leaseflow_engine::is_outbox;
use leaseflow_protocol::load_parts::PartName;
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::standby::{Opening, PartOf, StandbyRequest};
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::{Key, Value};

use super::source::Source;
use super::takeover;

const PARTS_AT_ONCE: usize = 8;

/// The cut at which it first opened, if that was in this timeline, and whether it had every commit.
async fn opened(source: &Source<'_>, timeline: Timeline) -> Result<Option<(Tick, bool)>, Error> {
    match source.followed.opening {
        Some(Opening::At { timeline: own, cut, is_whole }) => {
            Ok((own == timeline).then_some((cut, is_whole)))
        }
        // The first shard has lost its note, and with it whatever clients wrote there.
        _ => {
            let opened = unless_lost(source.archive.get(timeline, Name::Opened).await)?;
            Ok(opened.map(|(cut, _): (Tick, bool)| (cut, false)))
        }
    }
}

/// If a stretch serves the cut at which it first opened, this drops the later ones. They may have
/// commits that the other shards never had.
pub(super) async fn drop_later(
    source: &Source<'_>,
    stretches: &mut Vec<Stretch>,
) -> Result<(), Error> {
    for (place, Stretch { timeline, base, .. }) in stretches.iter().enumerate().rev() {
        if opened(source, *timeline).await?.is_some_and(|(last, _)| last >= base.good_from) {
            stretches.truncate(place + 1);
            break;
        }
    }
    Ok(())
}

/// The cut at which it first opened, or else the timeline's last, and whether that has every commit.
async fn end(source: &Source<'_>) -> Result<(Tick, bool), Error> {
    let timeline = source.followed.timeline;
    match opened(source, timeline).await? {
        Some((last, is_whole)) => Ok((last.max(source.followed.good_from), is_whole)),
        None => Ok((source.archive.last_tick(timeline).await?.unwrap_or_default(), false)),
    }
}

/// Fails unless it could open from `next`. Once it has crossed to that, it cannot be abandoned.
pub(super) async fn check(next: &Source<'_>) -> Result<(), Problem> {
    let (followed, (last, _)) = (next.followed, end(next).await?);
    next.check(followed.parts_through(followed.good_from)..followed.parts_through(last)).await?;
    takeover::check_can_open(next, last).await
}

pub(super) async fn conclude(source: &Source<'_>) -> Result<(), Problem> {
    let (last, is_whole) = end(source).await?;
    let parts = source.followed.parts_through(last);
    source.tell(StandbyRequest::Conclude { parts, is_whole }).await;
    Ok(())
}

/// The primary's outboxes after so many parts, by name. A shard that is spared has deleted those that
/// it had, though some of their chunks belong in the others.
pub(super) async fn outboxes(
    source: &Source<'_>,
    parts: u64,
) -> Result<Vec<(String, Value)>, Error> {
    let numbers = stream::iter(source.followed.first_part..parts);
    let mut parts = numbers.map(|part| writes_to_outboxes(source, part)).buffered(PARTS_AT_ONCE);
    let mut outboxes = BTreeMap::new();
    while let Some(writes) = parts.try_next().await? {
        outboxes.extend(writes.into_iter().map(|(key, value)| (key.name().to_owned(), value)));
    }
    Ok(outboxes.into_iter().filter_map(|(name, value)| Some((name, value?))).collect())
}

async fn writes_to_outboxes(
    source: &Source<'_>,
    part: u64,
) -> Result<Vec<(Key, Option<Value>)>, Error> {
    let (archive, timeline, after) =
        (&source.archive, source.followed.timeline, source.followed.after);
    let of =
        |part: Part| Vec::from_iter(part.queued.into_iter().filter(|it| is_outbox(it.0.name())));
    let part = match source.followed.part(part) {
        PartOf::Page(place) => PartName::Page(source.page(place).await?),
        PartOf::Sweep => return Ok(Vec::new()),
        PartOf::Cut(tick) => PartName::Cut(tick, source.cut(tick).await?.tenures),
    };
    archive.pieces(timeline, after, part).await?.map_ok(of).try_concat().await
}

pub(super) fn with_advice(Problem { code, message, .. }: Problem) -> Problem {
    let advice = "some shards have gone back to before the promotion; to open with just what they \
                  have, run `leaseflow restore --abandon`, and deploy if it has no code";
    Problem::new(code, format!("{message} ({advice})"))
}
