//! Dropping what is too old.

use leaseflow_protocol::time::{Tick, Timeline};

use crate::error::{Error, unless_lost};
use crate::layout::{Base, Name, PERIOD_TICKS, Start, TIMELINES, within};
use crate::objects::Archive;
use crate::survey::Stretch;

impl Stretch {
    /// Of an archive's stretches, the first that a restore to the `keep_ms` before a cut would need.
    /// A base is old only by both clocks, so a wrong one destroys nothing.
    pub fn first_kept(all: &[Self], (tick, unix_ms): (Tick, u64), keep_ms: u64) -> usize {
        let is_old = |Self { base, .. }: &&Self| {
            let steady_ms = tick.end_ms().saturating_sub(base.good_from.end_ms());
            steady_ms.min(unix_ms.saturating_sub(base.good_from_ms)) >= keep_ms
        };
        all.iter().skip(1).take_while(is_old).count()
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
        for kind in ["cuts", "log"] {
            for period in self.numbers_in(within(timeline, kind)).await? {
                if period <= first.0 / PERIOD_TICKS {
                    self.delete_in(within(timeline, &format!("{kind}/{period}")), is_old).await?;
                }
            }
        }
        Ok(())
    }
}
