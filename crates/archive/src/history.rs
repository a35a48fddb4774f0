//! What an archive can restore.

pub(crate) mod dates;
#[cfg(test)]
mod tests;
pub(crate) mod wholeness;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use leaseflow_protocol::Value;
use leaseflow_protocol::access::TokenList;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::time::{TICK_MS, Tick, Timeline, calendar_time};

use self::dates::{Dated, crossings, last_dated_by};
use self::wholeness::NotedCut;
use crate::error::{Error, unless_lost};
use crate::feed::Cursor;
use crate::layout::{Base, Name, StoredCut, within};
use crate::objects::Archive;
use crate::survey::Stretch;

const CUTS_AT_ONCE: usize = 32;
/// With no fault, some cut is dated so shortly before any time.
const NEAR_MS: u64 = 4 * TICK_MS;

/// A cut that can be restored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Moment {
    /// Where it is.
    pub timeline: Timeline,
    /// The latest that serves it.
    pub base: Base,
    /// Which it is,
    pub tick: Tick,
    /// and what it says.
    pub cut: StoredCut,
}

pub(crate) fn time(unix_ms: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_millis(calendar_time(unix_ms))
}

impl Archive {
    /// The cuts from `first` through `last`, in order.
    pub fn cuts(
        &self,
        timeline: Timeline,
        first: Tick,
        last: Tick,
    ) -> impl Stream<Item = Result<(Tick, StoredCut), Error>> + use<> {
        self.noted_cuts(timeline, first, last).map_ok(|(tick, (stored, _))| (tick, stored))
    }

    pub(crate) fn noted_cuts(
        &self,
        timeline: Timeline,
        first: Tick,
        last: Tick,
    ) -> impl Stream<Item = Result<(Tick, NotedCut), Error>> + use<> {
        let archive = self.clone();
        let read = move |tick| {
            let archive = archive.clone();
            async move { Ok((Tick(tick), archive.noted_cut(timeline, Tick(tick)).await?)) }
        };
        stream::iter(first.0..=last.0).map(read).buffered(CUTS_AT_ONCE)
    }

    /// The cuts that the timeline's bases follow, oldest first.
    pub async fn bases(&self, timeline: Timeline) -> Result<Vec<Tick>, Error> {
        Ok(self.numbers_in(within(timeline, "bases")).await?.into_iter().map(Tick).collect())
    }

    /// The last cut at or before a time, or else the latest. A time that is in a gap, or after the
    /// last cut, or that two cuts have, or that [none stands for](wholeness), is refused. Only damage to
    /// what that cut needs is in its way.
    pub async fn moment(&self, to_ms: Option<u64>) -> Result<Moment, Error> {
        let head = if to_ms.is_some() { self.head().await? } else { self.sure_head().await? };
        let (limit_ms, mut next_ms, mut has_later) = (to_ms.unwrap_or(u64::MAX), None, false);
        let mut lost_base = None;
        for timeline in self.timelines().await?.into_iter().rev() {
            let named = head.as_ref().filter(|it| it.timeline == timeline).and_then(|it| it.last);
            let last = self.last_tick(timeline).await?.max(named);
            has_later |= head.as_ref().is_some_and(|head| head.timeline > timeline);
            for after in self.bases(timeline).await?.into_iter().rev() {
                let base: Base = match self.get(timeline, Name::Base(after)).await {
                    Err(error) if error.is_loss() => {
                        lost_base = Some(error);
                        continue;
                    }
                    read => read?,
                };
                if base.good_from_ms > limit_ms {
                    (next_ms, lost_base) = (Some(base.good_from_ms), None);
                    continue;
                }
                let last = last.unwrap_or_default().max(base.good_from);
                let moment = self.last_by(timeline, base, last, limit_ms).await?;
                let cut_ms = moment.cut.cut.unix_ms;
                let mut is_reached = true;
                if let Some(to_ms) = to_ms {
                    self.check_is_the_only(&moment, to_ms).await?;
                    is_reached =
                        self.check_stands_for(timeline, [moment.tick, last], to_ms).await?;
                }
                if is_reached
                    && (moment.tick < last
                        || limit_ms <= cut_ms
                        || !has_later && self.ends_near(cut_ms, to_ms).await?)
                {
                    return Ok(moment);
                }
                return Err(match lost_base.filter(|_| has_later) {
                    Some(loss) => loss,
                    None => self.beyond(timeline, last, has_later).await?,
                });
            }
            has_later |= last.is_some() || next_ms.is_some() || lost_base.is_some();
        }
        Err(lost_base.unwrap_or(Error::Refused(match next_ms {
            Some(next_ms) => format!("the archive can restore nothing before {}", time(next_ms)),
            None => "the archive has no base, so nothing can be restored from it".to_owned(),
        })))
    }

    /// The last cut before a place in the feed. No clock bears on it.
    pub async fn moment_before(&self, cursor: Cursor) -> Result<Moment, Error> {
        let (timeline, tick) = (cursor.timeline, cursor.tick().previous());
        let serves =
            |it: &Stretch| it.timeline == timeline && (it.base.good_from..=it.last).contains(&tick);
        let Some(Stretch { base, .. }) = self.stretches(timeline).await?.into_iter().rfind(serves)
        else {
            return Err(Error::Refused(format!(
                "the archive cannot restore the cut before {cursor}: it is in a gap, or no longer \
                 kept, or another archive's; pass a time instead"
            )));
        };
        Ok(Moment { timeline, base, tick, cut: self.get(timeline, Name::Cut(tick)).await? })
    }

    /// Whether the archive's last cut stands for a later time. No cut was due before then, unless
    /// a stop began a gap.
    async fn ends_near(&self, cut_ms: u64, to_ms: Option<u64>) -> Result<bool, Error> {
        let Some(to_ms) = to_ms else { return Ok(true) };
        Ok(to_ms < cut_ms + TICK_MS && !self.was_stopped().await?)
    }

    /// The refusal of a time after a timeline's last cut.
    async fn beyond(&self, timeline: Timeline, last: Tick, is_gap: bool) -> Result<Error, Error> {
        let (end, to) = self.name_of(timeline, last).await?;
        Ok(Error::Refused(if is_gap {
            format!(
                "the archive has a gap after {end}, and no base for that time; for the last cut \
                 before the gap, pass --to {to}"
            )
        } else {
            format!("the archive has nothing after {end}; for its last cut, pass --to {to}")
        }))
    }

    /// The time of a cut's state, and what to pass as `--to` for it.
    pub(crate) async fn name_of(
        &self,
        timeline: Timeline,
        tick: Tick,
    ) -> Result<(String, String), Error> {
        let dating = self.dating(timeline, tick).await?;
        let (state, is_dated) =
            (time(dating.state_ms()).to_string(), dating.reaches(dating.unix_ms));
        let to = if is_dated { state.clone() } else { Cursor::after(timeline, tick).to_string() };
        Ok((state, to))
    }

    /// The code that a cut names, if it names any.
    pub async fn code(&self, timeline: Timeline, id: DeploymentId) -> Result<Option<Value>, Error> {
        if id == DeploymentId(0) {
            return Ok(None);
        }
        let code: Option<Value> = self.get(timeline, Name::Code(id)).await?;
        let lost = "was replaced before it could be archived; choose another time";
        code.map(Some).ok_or_else(|| Error::Refused(format!("deployment {} {lost}", id.0)))
    }

    /// The very latest, so that no revoked one comes back.
    pub async fn tokens(&self) -> Result<TokenList, Error> {
        let named = self.head().await?.filter(|head| head.last.is_some()).map(|head| head.timeline);
        for timeline in self.timelines().await?.into_iter().rev() {
            if let Some(named) = named.filter(|named| *named > timeline) {
                return Err(Error::Refused(format!(
                    "{0}/{1} is missing, with the latest tokens; put it back from a copy, or delete \
                     {0}/head-* to take earlier ones, which may have been revoked",
                    self.url,
                    within(named, "")
                )));
            }
            let of_cut = self.last_whole_cut(timeline).await?.map(|(_, it)| it.tokens_revision);
            let listed = self.numbers_in(within(timeline, "tokens")).await?.pop();
            if let Some(revision) = of_cut.max(listed) {
                return self.get(timeline, Name::Tokens(revision)).await;
            }
        }
        Err(Error::Refused("the archive has no cut".to_owned()))
    }

    /// Whether its cluster has gone on without it, and so may have revoked tokens.
    pub async fn was_stopped(&self) -> Result<bool, Error> {
        let Some(last) = self.timelines().await?.pop() else { return Ok(false) };
        Ok(unless_lost(self.check(last, Name::End).await)?.is_some())
    }

    /// Fails if the clock also passed `limit_ms` at another cut, or stopped no further from it. One of
    /// the two was then dated by a wrong clock, and nothing says which.
    async fn check_is_the_only(&self, found: &Moment, limit_ms: u64) -> Result<(), Error> {
        let found = (found.timeline, (found.tick, found.cut.cut.unix_ms));
        let is_as_near = |(_, date_ms): Dated| (found.1.1..=limit_ms).contains(&date_ms);
        let mut stretches = self.stretches(Timeline(0)).await?.into_iter().peekable();
        while let Some(Stretch { timeline, base, last, last_ms, .. }) = stretches.next() {
            let ends = [(base.good_from, base.good_from_ms), (last, last_ms)];
            let date_of = |tick| self.date_of(timeline, tick);
            let mut passed = Vec::new();
            for ends in self.between_setbacks(timeline, ends).await? {
                passed.extend(crossings(limit_ms, ends, date_of).await?);
            }
            let passed = passed.into_iter();
            let passed = passed.filter(|[cut, next]| is_as_near(*cut) || next.1 - cut.1 <= NEAR_MS);
            let is_last = stretches.peek().is_none_or(|next| next.timeline != timeline);
            let end = Some(ends[1]).filter(|end| is_last && is_as_near(*end));
            let mut cuts = passed.map(|[cut, _]| cut).chain(end).map(|cut| (timeline, cut));
            if let Some(other) = cuts.find(|cut| *cut != found) {
                return Err(ambiguous([other.min(found), other.max(found)]));
            }
        }
        Ok(())
    }

    /// Divides some cuts wherever their writer noted that the clock went back.
    async fn between_setbacks(
        &self,
        timeline: Timeline,
        [mut first, last]: [Dated; 2],
    ) -> Result<Vec<[Dated; 2]>, Error> {
        let mut ranges = Vec::new();
        for tick in self.numbers_in(within(timeline, "setbacks")).await?.into_iter().map(Tick) {
            if first.0 < tick
                && tick <= last.0
                && let Some([before_ms, after_ms]) =
                    unless_lost(self.get::<[u64; 2]>(timeline, Name::Setback(tick)).await)?
            {
                ranges.push([first, (tick.previous(), before_ms)]);
                first = (tick, after_ms);
            }
        }
        ranges.push([first, last]);
        Ok(ranges)
    }

    /// Call it with the dates of the cut before `tick` and of that one, before that is written.
    pub async fn note_any_setback(
        &self,
        timeline: Timeline,
        tick: Tick,
        [before_ms, after_ms]: [u64; 2],
    ) -> Result<(), Error> {
        if before_ms > after_ms + TICK_MS {
            self.put(timeline, Name::Setback(tick), [[before_ms, after_ms]]).await?;
        }
        Ok(())
    }

    pub(crate) async fn date_of(&self, timeline: Timeline, tick: Tick) -> Result<u64, Error> {
        self.get(timeline, Name::Cut(tick)).await.map(|it: StoredCut| it.cut.unix_ms)
    }

    async fn last_by(
        &self,
        timeline: Timeline,
        base: Base,
        last: Tick,
        limit_ms: u64,
    ) -> Result<Moment, Error> {
        let date_of = |tick| self.date_of(timeline, tick);
        let (tick, loss) = last_dated_by(limit_ms, [base.good_from, last], date_of).await?;
        let cut: StoredCut = self.get(timeline, Name::Cut(tick)).await?;
        match loss.filter(|_| limit_ms >= cut.cut.unix_ms + TICK_MS) {
            Some(loss) => Err(loss),
            None => Ok(Moment { timeline, base, tick, cut }),
        }
    }
}

fn ambiguous(cuts: [(Timeline, Dated); 2]) -> Error {
    let [before, after] = cuts.map(|(timeline, (tick, date_ms))| {
        format!("dated {}, pass --to {}", time(date_ms), Cursor::after(timeline, tick))
    });
    Error::Refused(format!(
        "the archive's clock went back, so it cannot tell which cut that time had; for the earlier \
         cut, {before}; for the later, {after}"
    ))
}
