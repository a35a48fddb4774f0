//! Finding a cut by its date. Those are by the store's clock, which may have been ahead for a while.

use leaseflow_protocol::time::{TICK_MS, Tick};

use crate::error::Error;

/// The last cut that is dated by `limit_ms`, as `first` is. Also gives the loss of the next, if any.
pub(super) async fn last_dated_by<Date: Future<Output = Result<u64, Error>>>(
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
    use super::*;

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
