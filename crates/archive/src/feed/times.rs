//! Finding a time in the feed. A transaction's time is the date of its cut.

use futures::{StreamExt, TryStreamExt, future, stream};
use leaseflow_protocol::time::{Tick, Timeline};

use super::Cursor;
use crate::error::{Error, unless_lost};
use crate::history::dates::last_dated_by;
use crate::layout::{Name, Start};
use crate::objects::Archive;

const TIMELINES_AT_ONCE: usize = 16;

/// What is kept of one timeline's log: the transactions after the cut `first`, through the cut `last`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept {
    /// Which.
    pub timeline: Timeline,
    /// A cut, and its date.
    pub first: (Tick, u64),
    /// A cut, and the time until which it is whole.
    pub last: (Tick, u64),
    /// Why the timeline before it ended.
    pub reason: String,
}

impl Archive {
    /// Each timeline that has a cut, oldest first. `current` is written through the cut that it names.
    pub async fn kept(&self, current: (Timeline, Option<Tick>)) -> Result<Vec<Kept>, Error> {
        let timelines = self.timelines().await?.into_iter().filter(|it| *it <= current.0);
        let timelines = Vec::from_iter(timelines);
        let all = stream::iter(timelines).map(|timeline| self.kept_of(timeline, current));
        all.buffered(TIMELINES_AT_ONCE).try_filter_map(future::ok).try_collect().await
    }

    async fn kept_of(
        &self,
        timeline: Timeline,
        current: (Timeline, Option<Tick>),
    ) -> Result<Option<Kept>, Error> {
        let last = match current {
            (now, written) if now == timeline => written,
            _ => self.last_whole_cut(timeline).await?.map(|(tick, _)| tick),
        };
        let Some(last) = last else { return Ok(None) };
        let last = (last, self.dating(timeline, last).await?.whole_ms);
        let Start { first, reason } = self.get(timeline, Name::Start).await?;
        // It is being dropped.
        if first > last.0 {
            return Ok(None);
        }
        let first_ms = unless_lost(self.date_of(timeline, first).await)?;
        let reckoned_ms = || last.1.saturating_sub(last.0.end_ms() - first.end_ms());
        Ok(Some(Kept {
            timeline,
            first: (first, first_ms.unwrap_or_else(reckoned_ms)),
            last,
            reason,
        }))
    }

    /// The last of some kept cuts that is dated by `limit_ms`, or else the first. It fails if the later
    /// ones may have commits from well before that time.
    pub async fn cut_at(&self, kept: &Kept, limit_ms: u64) -> Result<Tick, Error> {
        let found = self.last_cut_by(kept, limit_ms).await?;
        if found < kept.last.0 {
            self.check_stands_for(kept.timeline, [found, kept.last.0], limit_ms).await?;
        }
        Ok(found)
    }

    async fn last_cut_by(&self, kept: &Kept, limit_ms: u64) -> Result<Tick, Error> {
        let date_of = |tick| self.date_of(kept.timeline, tick);
        match last_dated_by(limit_ms, [kept.first.0, kept.last.0], date_of).await? {
            (_, Some(loss)) => Err(loss),
            (tick, None) => Ok(tick),
        }
    }

    /// The place that every transaction dated from `since_ms` on is after. `None` if that time is
    /// before all that is kept.
    pub async fn cursor_since(
        &self,
        kept: &[Kept],
        since_ms: u64,
    ) -> Result<Option<Cursor>, Error> {
        let Some(kept) = kept.iter().rfind(|kept| kept.first.1 <= since_ms) else {
            return Ok(None);
        };
        let before = self.last_cut_by(kept, since_ms.saturating_sub(1)).await?;
        Ok(Some(Cursor::after(kept.timeline, before)))
    }
}
