//! Finding a cut by its date. Those are by the store's clock, which may have been ahead for a while,
//! or have gone back.

use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use leaseflow_protocol::time::{TICK_MS, Tick};

use crate::error::{Error, unless_lost};

/// Ticks stand still while the store is out, so dates may outrun them by this, even in a short range.
const OUTAGE_MS: u64 = 30_000;

/// A cut, and its date.
pub(super) type Dated = (Tick, u64);

/// Each cut between `ends` that is dated by `limit_ms` while the next is not, with that next.
///
/// Either end of a range says what its other dates should be, since a tick takes half a second. A range
/// is halved while `limit_ms` is within its own length of those. So it overlooks only a clock that left
/// by more than that and came back, and what is beside a lost cut. So `ends` should span no setback.
pub(super) async fn crossings<Date: Future<Output = Result<u64, Error>>>(
    limit_ms: u64,
    ends: [Dated; 2],
    date_of: impl Fn(Tick) -> Date,
) -> Result<Vec<[Dated; 2]>, Error> {
    let (mut found, mut ranges) = (Vec::new(), vec![ends]);
    while !ranges.is_empty() {
        let pairs = ranges.extract_if(.., |[first, last]| first.0.next() >= last.0);
        found.extend(pairs.filter(|[cut, next]| (cut.1..next.1).contains(&limit_ms)));
        ranges.retain(|&[(first, first_ms), (last, last_ms)]| {
            let length_ms = (last.0 - first.0) * TICK_MS;
            let earliest_ms = first_ms.min(last_ms.saturating_sub(length_ms));
            let latest_ms = last_ms.max(first_ms + length_ms);
            limit_ms.abs_diff(limit_ms.clamp(earliest_ms, latest_ms)) <= length_ms + OUTAGE_MS
        });
        let halves = ranges.iter().map(|&[first, last]| {
            let middle = Tick(first.0.0.midpoint(last.0.0));
            let date = date_of(middle);
            async move {
                let middle = unless_lost(date.await)?.map(|date_ms| (middle, date_ms));
                Ok::<_, Error>(middle.map(|middle| [[first, middle], [middle, last]]))
            }
        });
        let halves: Vec<_> = FuturesUnordered::from_iter(halves).try_collect().await?;
        ranges = halves.into_iter().flatten().flatten().collect();
        ranges.sort_by_key(|[(first, _), _]| *first);
    }
    Ok(found)
}

/// The last cut that is dated by `limit_ms`, as `first` is. Also gives the loss of the next, if any.
pub(crate) async fn last_dated_by<Date: Future<Output = Result<u64, Error>>>(
    limit_ms: u64,
    [first, last]: [Tick; 2],
    date_of: impl Fn(Tick) -> Date,
) -> Result<(Tick, Option<Error>), Error> {
    // The open ranges that are left, the latest on top, each with the date of its end if that is known.
    let (mut found, mut ranges, mut losses) = (first, vec![(first, last.next(), None)], Vec::new());
    while let Some((start, end, end_ms)) = ranges.pop() {
        if start.next() >= end {
            continue;
        }
        let probe = if end > last { last } else { Tick(start.0.midpoint(end.0)) };
        match date_of(probe).await {
            Ok(date_ms) if date_ms <= limit_ms => {
                (found, ranges) = (probe, vec![(probe, end, end_ms)]);
            }
            Ok(date_ms) => {
                ranges.push((start, probe, Some(date_ms)));
                // Ticks never outrun the time, so by the later date the next cut may be early enough.
                let between_ms = (end.0 - probe.0 - 1) * TICK_MS;
                if end_ms.is_some_and(|it: u64| it.saturating_sub(between_ms) <= limit_ms) {
                    ranges.push((probe, end, end_ms));
                }
            }
            // Every later cut needs it, so only an earlier one can be restored.
            Err(error) if error.is_loss() => {
                ranges.push((start, probe, None));
                losses.push((probe, error));
            }
            Err(error) => return Err(error),
        }
    }
    Ok((found, losses.into_iter().find(|(tick, _)| *tick == found.next()).map(|(_, loss)| loss)))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_clock_that_goes_back_in_a_day_of_cuts_is_found_in_a_few_hundred_reads() {
        const LAST: u64 = 172_800;
        for (setback, setback_ms) in [(7, 1700), (90_000, 20_000), (150_000, 3_600_000)] {
            // The store was out for 25 s just before.
            let date_ms = |tick| {
                10_000_000 + tick * TICK_MS + u64::from(tick >= setback - 6) * 25_000
                    - u64::from(tick >= setback) * setback_ms
            };
            for limit_ms in [2, 5, 1000].map(|ticks| date_ms(setback + ticks) + 100) {
                let reads = Cell::new(0);
                let date_of = |tick: Tick| {
                    reads.update(|count| count + 1);
                    std::future::ready(Ok(date_ms(tick.0)))
                };
                let ends = [0, LAST].map(|tick| (Tick(tick), date_ms(tick)));
                let found = crossings(limit_ms, ends, date_of).await.unwrap();
                let mut found = Vec::from_iter(found.iter().map(|[cut, _]| cut.0.0));
                found.sort_unstable();
                let is_passed =
                    |tick: &u64| (date_ms(*tick)..date_ms(tick + 1)).contains(&limit_ms);
                assert_eq!(found, Vec::from_iter((0..LAST).filter(is_passed)));
                assert!(reads.get() < 400, "{}", reads.get());
            }
        }
    }

    #[tokio::test]
    async fn cuts_that_were_dated_ahead_hide_no_later_one() {
        for lead_ms in [3 * TICK_MS, 20 * TICK_MS, 86_400_000] {
            for ahead in [2..40, 25..35, 30..58] {
                let date_ms = |tick| tick * TICK_MS + u64::from(ahead.contains(&tick)) * lead_ms;
                for limit_ms in (0..62).map(|tick| tick * TICK_MS) {
                    let date_of = |tick: Tick| std::future::ready(Ok(date_ms(tick.0)));
                    let found = last_dated_by(limit_ms, [Tick(0), Tick(60)], date_of).await;
                    let wanted = (0..=60).rfind(|tick| date_ms(*tick) <= limit_ms).map(Tick);
                    assert_eq!(Some(found.unwrap().0), wanted);
                }
            }
        }
    }
}
