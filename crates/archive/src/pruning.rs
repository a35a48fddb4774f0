//! Dropping what is too old.

use leaseflow_protocol::time::{Tick, Timeline};

use crate::error::{Error, unless_lost};
use crate::layout::{Base, Name, PERIOD_TICKS, Start, TIMELINES, within};
use crate::objects::Archive;
use crate::survey::Stretch;

impl Stretch {
    /// Of an archive's stretches, the first that a restore to the `keep_ms` before a cut would need.
    /// A base is old only by both clocks, so a wrong one destroys nothing.
    ///
    /// Ticks skip between timelines, so only those within stretches count.
    pub fn first_kept(all: &[Self], unix_ms: u64, keep_ms: u64) -> usize {
        let length_ms = |it: &Self| it.last.end_ms() - it.base.good_from.end_ms();
        let is_old = |&place: &usize| {
            let steady_ms: u64 = all[place..].iter().map(length_ms).sum();
            steady_ms.min(unix_ms.saturating_sub(all[place].base.good_from_ms)) >= keep_ms
        };
        (1..all.len()).take_while(is_old).count()
    }
}

impl Archive {
    /// Drops all that is before a base.
    pub async fn prune(&self, timeline: Timeline, base: &Base) -> Result<(), Error> {
        let timelines = self.numbers_in(TIMELINES.into()).await?.into_iter().map(Timeline);
        for earlier in timelines.filter(|earlier| *earlier < timeline) {
            self.delete(earlier, Name::End).await?;
            self.drop_before(earlier, Tick(u64::MAX)).await?;
            self.delete_in(within(earlier, ""), |_| true).await?;
        }
        self.drop_before(timeline, base.after).await
    }

    /// What names an object goes before that object does.
    async fn drop_before(&self, timeline: Timeline, first: Tick) -> Result<(), Error> {
        let is_old = move |name: &str| {
            name.split('-')
                .next()
                .and_then(|tick| tick.parse().ok())
                .is_some_and(|tick| Tick(tick) < first)
        };
        self.delete_in(within(timeline, "bases"), is_old).await?;
        let start: Option<Start> = unless_lost(self.get(timeline, Name::Start).await)?;
        if let Some(start) = start.filter(|start| start.first < first) {
            self.put(timeline, Name::Start, [Start { first, ..start }]).await?;
        }
        for after in self.numbers_in(within(timeline, "pages")).await? {
            if after < first.0 {
                self.delete_in(within(timeline, &format!("pages/{after}")), |_| true).await?;
            }
        }
        self.delete_in(within(timeline, "setbacks"), is_old).await?;
        for kind in ["index", "cuts", "log"] {
            for period in self.numbers_in(within(timeline, kind)).await? {
                if period <= first.0 / PERIOD_TICKS {
                    self.delete_in(within(timeline, &format!("{kind}/{period}")), is_old).await?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_with_a_fast_clock_makes_no_base_old() {
        const HOUR_MS: u64 = 3_600_000;
        // Each lasts a minute, and a restart skips two hours of ticks.
        let stretch = |number: u64| {
            let (first, good_from_ms) = (Tick::at(2 * HOUR_MS * number), 60_000 * number);
            let base =
                Base { after: first, good_from: first, good_from_ms, pages: vec![], keys: 0 };
            let (last, last_ms) = (Tick(first.0 + 120), good_from_ms + 60_000);
            Stretch { timeline: Timeline(number), base, last, last_ms, whole_ms: last_ms }
        };
        let all = [0, 1, 2].map(stretch);
        assert_eq!(Stretch::first_kept(&all, 24 * HOUR_MS, HOUR_MS), 0);
        assert_eq!(Stretch::first_kept(&all, 180_000, 120_000), 1);
        assert_eq!(Stretch::first_kept(&all, 170_000, 120_000), 0);
    }
}
