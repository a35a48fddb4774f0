//! Which times a cut may stand for.
//!
//! A cut has two times. Nothing in it began after its *date*, and it has everything that began before
//! the time until which it is *whole*. They are usually equal. But say that the store stalls at 10:00:00
//! while the bucket is out until 10:00:20. A segment is then late, and forty cuts are dated 10:00:20.
//! The last cut that is dated by 10:00:15 lacks fifteen seconds of commits, and no later one is known to
//! have nothing from after that time. So that time is refused.
//!
//! The object of a cut has the cut as its last item, which is all that earlier releases read. An item
//! before it has the time until which the cut is whole, as its date. Cuts from before cluster version 27
//! have no such item, and their time is reckoned from the dates of the cuts before them.

use std::ops::RangeInclusive;

use futures::{StreamExt, stream};
use leaseflow_protocol::archive::Cut;
use leaseflow_protocol::time::{TICK_MS, Tick, Timeline};

use super::time;
use crate::error::{Error, unless_lost};
use crate::feed::Cursor;
use crate::layout::{Name, StoredCut};
use crate::objects::Archive;

/// A cut stands for the times until this long after it was whole. With no stall, the next one is
/// dated a tick later.
const SLACK_MS: u64 = 3 * TICK_MS;
/// Cuts that were put off together have one date. Three whose dates are this far apart were not put off.
const STEADY_MS: RangeInclusive<u64> = TICK_MS..=SLACK_MS;
/// No more cuts can have waited together.
const RECKONED_MAX: u64 = 2400;

/// A cut's two times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dating {
    /// Its date. No transaction in it began later.
    pub unix_ms: u64,
    /// It has every transaction that began earlier.
    pub whole_ms: u64,
    is_steady: bool,
}

impl Dating {
    fn first(unix_ms: u64, noted_ms: Option<u64>) -> Self {
        Self { unix_ms, whole_ms: noted_ms.unwrap_or(unix_ms), is_steady: false }
    }

    /// That of the next cut. Ticks never outrun the time, so it is whole for at least a tick more.
    fn next(self, unix_ms: u64, noted_ms: Option<u64>) -> Self {
        let is_steady = is_steady(self.unix_ms, unix_ms);
        let is_trusted = is_steady && self.is_steady;
        let reckoned_ms = if is_trusted { unix_ms } else { unix_ms.min(self.whole_ms + TICK_MS) };
        Self { unix_ms, whole_ms: noted_ms.unwrap_or(reckoned_ms), is_steady }
    }

    /// Whether the cut is whole until about this time, or a later one.
    pub(crate) fn reaches(self, limit_ms: u64) -> bool {
        limit_ms <= self.whole_ms.saturating_add(SLACK_MS)
    }

    /// The time to show for the cut's state: its date, unless it cannot stand for that.
    pub fn state_ms(self) -> u64 {
        if self.reaches(self.unix_ms) { self.unix_ms } else { self.whole_ms }
    }
}

fn is_steady(earlier_ms: u64, later_ms: u64) -> bool {
    STEADY_MS.contains(&later_ms.saturating_sub(earlier_ms))
}

/// A cut, and the time until which its writer knew it to be whole.
pub type NotedCut = (StoredCut, Option<u64>);

impl Archive {
    /// Writes one cut.
    pub async fn put_cut(
        &self,
        timeline: Timeline,
        tick: Tick,
        (stored, whole_ms): NotedCut,
    ) -> Result<(), Error> {
        let cut = whole_ms.map(|unix_ms| Cut { unix_ms, ..Cut::default() });
        let note = cut.map(|cut| StoredCut { cut, ..StoredCut::default() });
        self.put(timeline, Name::Cut(tick), note.into_iter().chain([stored])).await
    }

    pub(crate) async fn noted_cut(
        &self,
        timeline: Timeline,
        tick: Tick,
    ) -> Result<NotedCut, Error> {
        let read = |blocks: &[u8]| {
            let mut items = Vec::<StoredCut>::new();
            crate::packing::unpack(blocks, |item| items.push(item))?;
            Some((items.pop()?, items.pop().map(|note| note.cut.unix_ms)))
        };
        self.read(Name::Cut(tick).path(timeline), read).await
    }

    /// A cut's two times.
    pub async fn dating(&self, timeline: Timeline, tick: Tick) -> Result<Dating, Error> {
        self.dating_of((timeline, tick), &self.noted_cut(timeline, tick).await?, None).await
    }

    /// The same for a cut that has been read. That of the cut `before` may save some reads.
    pub(crate) async fn dating_of(
        &self,
        (timeline, tick): (Timeline, Tick),
        (stored, noted_ms): &NotedCut,
        before: Option<Dating>,
    ) -> Result<Dating, Error> {
        if let Some(before) = before {
            return Ok(before.next(stored.cut.unix_ms, *noted_ms));
        }
        let mut dates = vec![(stored.cut.unix_ms, *noted_ms)];
        let is_settled = |dates: &[(u64, Option<u64>)]| match *dates {
            [.., (_, Some(_))] => true,
            [.., (last, _), (middle, _), (first, _)] => {
                is_steady(first, middle) && is_steady(middle, last)
            }
            _ => false,
        };
        let earlier = stream::iter((tick.0.saturating_sub(RECKONED_MAX)..tick.0).rev());
        let mut earlier = earlier.map(|tick| self.noted_cut(timeline, Tick(tick))).buffered(2);
        while !is_settled(&dates)
            && let Some(read) = earlier.next().await
            && let Some((stored, noted_ms)) = unless_lost(read)?
        {
            dates.push((stored.cut.unix_ms, noted_ms));
        }
        let (unix_ms, noted_ms) = dates.pop().expect("it has the cut's own");
        let next = |before: Dating, (unix_ms, noted_ms)| before.next(unix_ms, noted_ms);
        Ok(dates.into_iter().rev().fold(Dating::first(unix_ms, noted_ms), next))
    }

    /// Fails if a cut after `found`, which is the last that is dated by `limit_ms`, may have commits
    /// from well before that time. Says whether the cuts through `last` suffice to rule that out.
    pub async fn check_stands_for(
        &self,
        timeline: Timeline,
        [found, last]: [Tick; 2],
        limit_ms: u64,
    ) -> Result<bool, Error> {
        let noted = self.noted_cut(timeline, found).await?;
        let (mut tick, mut dating) =
            (found, self.dating_of((timeline, found), &noted, None).await?);
        while !dating.reaches(limit_ms) && tick < last {
            tick = tick.next();
            let (StoredCut { cut, .. }, noted_ms) = self.noted_cut(timeline, tick).await?;
            if !cut.tenures.is_empty() || cut.deployment != noted.0.cut.deployment {
                return Err(self.doubt(timeline, [tick, last], dating, limit_ms).await?);
            }
            dating = dating.next(cut.unix_ms, noted_ms);
        }
        Ok(dating.reaches(limit_ms))
    }

    /// The refusal of a time, with the cuts on both sides of it. `before` is of the cut before `late`.
    async fn doubt(
        &self,
        timeline: Timeline,
        [late, last]: [Tick; 2],
        before: Dating,
        limit_ms: u64,
    ) -> Result<Error, Error> {
        let mut message = format!(
            "the store stalled before {}, so the archive cannot tell which commits that time had; \
             choose another time, or a cursor: {} has every commit until {}",
            time(limit_ms),
            Cursor::after(timeline, late.previous()),
            time(before.whole_ms),
        );
        let (mut cuts, mut dating) = (self.noted_cuts(timeline, late, last).boxed(), before);
        while let Some(read) = cuts.next().await
            && let Some((tick, (stored, noted_ms))) = unless_lost(read)?
        {
            dating = dating.next(stored.cut.unix_ms, noted_ms);
            if dating.whole_ms >= limit_ms {
                let (cursor, date) = (Cursor::after(timeline, tick), time(dating.unix_ms));
                message +=
                    &format!(", and {cursor} has all until that time, and none after {date}");
                break;
            }
        }
        Ok(Error::Refused(message))
    }
}
