//! Writing several cuts at once, and finding where they end.
//!
//! There is a cut for every half second, so one at a time could not keep up with a slower bucket. A
//! writer that dies may therefore leave a hole among its last few. Nothing has named those yet, since the
//! head is written after them all. So a timeline ends before a hole that nothing names, and any other
//! hole is a loss.

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::time::{Tick, Timeline};

use crate::error::{Error, unless_lost};
use crate::history::wholeness::NotedCut;
use crate::layout::{Name, PERIOD_TICKS, StoredCut, within};
use crate::objects::Archive;

/// No cut is begun until the one that is so far before it is written. Readers count on that, so it can
/// never be raised.
const UNSETTLED_MAX: u64 = 16;

/// The last of `listed` that follows `sure` with no hole.
fn unbroken(listed: &[Tick], sure: Tick) -> Tick {
    let follow = |end: Tick, tick: &Tick| if *tick == end.next() { *tick } else { end };
    listed.iter().fold(sure, follow)
}

impl Archive {
    /// Writes the cuts that follow the timeline's last, which must be there.
    pub async fn put_cuts(
        &self,
        timeline: Timeline,
        cuts: Vec<(Tick, NotedCut)>,
    ) -> Result<(), Error> {
        let put = |(tick, cut)| self.put_cut(timeline, tick, cut);
        stream::iter(cuts).map(put).buffered(UNSETTLED_MAX as usize).try_collect().await
    }

    /// The timeline's last cut, if it has any.
    pub async fn last_cut(&self, timeline: Timeline) -> Result<Option<(Tick, StoredCut)>, Error> {
        let Some(tick) = self.last_tick(timeline).await? else { return Ok(None) };
        Ok(Some((tick, self.get(timeline, Name::Cut(tick)).await?)))
    }

    /// The same, whether or not that cut can be read.
    pub async fn last_tick(&self, timeline: Timeline) -> Result<Option<Tick>, Error> {
        Ok(self.end(timeline).await?.max(self.last_settled(timeline).await?))
    }

    /// The last that can be read.
    pub(crate) async fn last_whole_cut(
        &self,
        timeline: Timeline,
    ) -> Result<Option<(Tick, StoredCut)>, Error> {
        let Some(last) = self.last_settled(timeline).await? else { return Ok(None) };
        if let Some(cut) = unless_lost(self.get(timeline, Name::Cut(last)).await)? {
            return Ok(Some((last, cut)));
        }
        for period in self.numbers_in(within(timeline, "cuts")).await?.into_iter().rev() {
            let mut ticks = self.ticks_in(timeline, period).await?;
            ticks.retain(|tick| *tick < last);
            for tick in ticks.into_iter().rev() {
                if let Some(cut) = unless_lost(self.get(timeline, Name::Cut(tick)).await)? {
                    return Ok(Some((tick, cut)));
                }
            }
        }
        Ok(None)
    }

    async fn end(&self, timeline: Timeline) -> Result<Option<Tick>, Error> {
        unless_lost(self.get(timeline, Name::End).await)
    }

    /// The last cut that was written, as all before it were.
    async fn last_settled(&self, timeline: Timeline) -> Result<Option<Tick>, Error> {
        let mut listed = Vec::new();
        for period in self.numbers_in(within(timeline, "cuts")).await?.into_iter().rev() {
            listed = [self.ticks_in(timeline, period).await?, listed].concat();
            let start = period.saturating_mul(PERIOD_TICKS);
            if listed.last().is_some_and(|last| last.0.saturating_sub(start) >= UNSETTLED_MAX) {
                break;
            }
        }
        let Some((&first, &last)) = listed.first().zip(listed.last()) else { return Ok(None) };
        let end = unbroken(&listed, first.max(Tick(last.0.saturating_sub(UNSETTLED_MAX))));
        if end >= last {
            return Ok(Some(end));
        }
        let (head, stopped) = try_join(self.head(), self.end(timeline)).await?;
        let named = head.filter(|head| head.timeline == timeline).and_then(|head| head.last);
        Ok(Some(unbroken(&listed, named.max(stopped).unwrap_or(end).clamp(end, last))))
    }

    /// Those of a period's cuts, in order.
    pub(crate) async fn ticks_in(
        &self,
        timeline: Timeline,
        period: u64,
    ) -> Result<Vec<Tick>, Error> {
        let numbers = self.numbers_in(within(timeline, &format!("cuts/{period}"))).await?;
        Ok(numbers.into_iter().map(Tick).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use leaseflow_protocol::archive::claim::{Head, Lineage};
    use object_store::memory::InMemory;

    use super::*;
    use crate::place::Place;

    const TIMELINE: Timeline = Timeline(1);

    /// Of an archive that has the cuts from 960 through 1005 but for `hole`, and a head that names one.
    async fn end_with(hole: u64, (timeline, named): (Timeline, u64)) -> u64 {
        let archive = Archive::at(Place::of(Arc::new(InMemory::new())), "", "");
        let ticks = (960..=1005).filter(|tick| *tick != hole);
        let cuts = ticks.map(|tick| (Tick(tick), NotedCut::default())).collect();
        archive.put_cuts(TIMELINE, cuts).await.unwrap();
        let (lineage, last) = (Lineage::default(), Some(Tick(named)));
        archive.put_head(Head { count: 1, lineage, clock_ms: 0, timeline, last }).await.unwrap();
        let last = archive.last_tick(TIMELINE).await.unwrap().unwrap();
        assert_eq!(archive.last_whole_cut(TIMELINE).await.unwrap().unwrap().0, last);
        last.0
    }

    #[tokio::test]
    async fn a_timeline_ends_before_a_cut_that_its_writer_had_yet_to_write() {
        for hole in [990, 999, 1000, 1004] {
            assert_eq!(end_with(hole, (TIMELINE, 989)).await, hole - 1);
            assert_eq!(end_with(hole, (Timeline(2), 2000)).await, hole - 1);
        }
    }

    #[tokio::test]
    async fn a_cut_that_was_written_and_is_lost_does_not_pass_for_the_end() {
        assert_eq!(end_with(1002, (TIMELINE, 1002)).await, 1005);
        assert_eq!(end_with(989, (TIMELINE, 980)).await, 1005);
    }
}
