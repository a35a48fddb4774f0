//! The commits that were uploaded within a gap, which no cut names.
//!
//! They are the segments after a timeline's last cut, and up to the next timeline's first. Some may be
//! missing, so they are no consistent state, and have no `resolved` line. A primary that was replaced
//! gives them before the line for its gap, since its standby lacks them.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::feed::Transaction;
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::totals::Totals;

use super::{Cursor, Filter, Style, push_line, spelled_time};
use crate::error::{Error, unless_lost};
use crate::layout::{Name, PERIOD_TICKS, within};
use crate::objects::Archive;
use crate::survey::segments_in;
use crate::threads::compute;

/// The segments of one tick, each with the timeline that has it.
type Segments = BTreeMap<Tenure, Timeline>;

struct Leftovers {
    archive: Archive,
    from: Cursor,
    /// The last cut before the gap.
    last: Tick,
    left: BTreeMap<Tick, Segments>,
    totals: Totals,
    style: Style,
}

impl Archive {
    /// The lines after `from`, which is at its timeline's end, a tick at a time. `first` is the first
    /// cut after the gap, whose date they are given.
    pub async fn leftovers(
        &self,
        from: Cursor,
        (first, first_ms): (Tick, u64),
        filter: Filter,
    ) -> Result<BoxStream<'static, Result<Vec<u8>, Error>>, Error> {
        let Some((last, stored)) = self.last_whole_cut(from.timeline).await? else {
            return Ok(stream::empty().boxed());
        };
        let (mut left, timelines) = (BTreeMap::<_, Segments>::new(), self.timelines().await?);
        let periods = last.0 / PERIOD_TICKS..=first.0 / PERIOD_TICKS;
        for timeline in timelines.into_iter().filter(|it| *it >= from.timeline) {
            // A later timeline has them if the cluster went down again before they were uploaded.
            let listed = self.numbers_in(within(timeline, "log")).await?.into_iter();
            for period in listed.filter(|period| periods.contains(period)) {
                for (tick, tenure) in segments_in(self, timeline, period).await? {
                    if last < tick && tick <= first {
                        // What is left in a journal may be only the end of a segment.
                        left.entry(tick).or_default().entry(tenure).or_insert(timeline);
                    }
                }
            }
        }
        let style = Style { filter, at: spelled_time(first_ms), callers: BTreeMap::new() };
        let state =
            Leftovers { archive: self.clone(), from, last, left, totals: stored.totals, style };
        let lines = stream::try_unfold(state, Leftovers::step);
        Ok(lines.try_filter(|lines| future::ready(!lines.is_empty())).boxed())
    }
}

impl Leftovers {
    async fn step(mut self) -> Result<Option<(Vec<u8>, Self)>, Error> {
        let Some((tick, segments)) = self.left.pop_first() else { return Ok(None) };
        let mut all = Vec::new();
        for (tenure, timeline) in segments {
            let take = move |found: &mut Vec<_>, transaction: Transaction| {
                let place = (transaction.time, u64::from(tenure.0), found.len() as u64 + 1);
                found.push((place, transaction));
            };
            let read = self.archive.fold(timeline, Name::Segment(tick, tenure), Vec::new(), take);
            all.extend(unless_lost(read.await)?.unwrap_or_default());
        }
        for mark in BTreeSet::from_iter(all.iter().filter_map(|(_, it)| it.caller())) {
            let name = self.archive.caller(self.from.timeline, self.last, mark).await?;
            self.style.callers.insert(mark, name);
        }
        compute(move || {
            let (from, mut text) = (self.from, Vec::new());
            all.sort_by_key(|(place, _)| *place);
            for (place, mut transaction) in all {
                self.totals.resolve(&mut transaction);
                if from.is_before(place, &transaction) {
                    push_line(&mut text, Cursor { place, ..from }, &transaction, &self.style);
                }
            }
            Some((text, self))
        })
        .await
    }
}
