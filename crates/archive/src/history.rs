//! What an archive can restore, and dropping what is too old.

use futures::{Stream, StreamExt, stream};
use leaseflow_protocol::Value;
use leaseflow_protocol::access::TokenList;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::time::{TICK_MS, Tick, Timeline, calendar_time};

use crate::error::Error;
use crate::layout::{Base, Name, PERIOD_TICKS, Start, StoredCut, within};
use crate::objects::Archive;

const CUTS_AT_ONCE: usize = 32;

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
    /// The timeline's last cut, if it has any.
    pub async fn last_cut(&self, timeline: Timeline) -> Result<Option<(Tick, StoredCut)>, Error> {
        let mut last = self.find(timeline, Name::End).await?;
        for period in self.numbers_in(within(timeline, "cuts")).await?.into_iter().rev() {
            let ticks = self.numbers_in(within(timeline, &format!("cuts/{period}"))).await?;
            if let Some(&tick) = ticks.last() {
                last = last.max(Some(Tick(tick)));
                break;
            }
        }
        let Some(tick) = last else { return Ok(None) };
        Ok(Some((tick, self.get(timeline, Name::Cut(tick)).await?)))
    }

    /// The cuts from `first` through `last`, in order.
    pub fn cuts(
        &self,
        timeline: Timeline,
        first: Tick,
        last: Tick,
    ) -> impl Stream<Item = Result<(Tick, StoredCut), Error>> + use<> {
        let archive = self.clone();
        let read = move |tick| {
            let archive = archive.clone();
            async move { Ok((Tick(tick), archive.get(timeline, Name::Cut(Tick(tick))).await?)) }
        };
        stream::iter(first.0..=last.0).map(read).buffered(CUTS_AT_ONCE)
    }

    /// The cuts that the timeline's bases follow, oldest first.
    pub async fn bases(&self, timeline: Timeline) -> Result<Vec<Tick>, Error> {
        Ok(self.numbers_in(within(timeline, "bases")).await?.into_iter().map(Tick).collect())
    }

    /// The last cut at or before a time, or else the latest. A time in a gap is refused.
    pub async fn moment(&self, to_ms: Option<u64>) -> Result<Moment, Error> {
        let (limit_ms, mut next_ms) = (to_ms.unwrap_or(u64::MAX), None);
        for timeline in self.timelines().await?.into_iter().rev() {
            let last = self.last_cut(timeline).await?;
            for after in self.bases(timeline).await?.into_iter().rev() {
                let base: Base = self.get(timeline, Name::Base(after)).await?;
                if base.good_from_ms > limit_ms {
                    next_ms = Some(base.good_from_ms);
                    continue;
                }
                let last = last.map_or(base.good_from, |(tick, _)| tick);
                let moment = self.last_by(timeline, base, last, limit_ms).await?;
                let cut_ms = moment.cut.cut.unix_ms;
                if next_ms.is_some() && moment.tick == last && limit_ms >= cut_ms + TICK_MS {
                    return Err(Error::Refused(format!(
                        "the archive has a gap after {0}, and no base for that time; for the last \
                         cut before the gap, pass --to {0}",
                        time(cut_ms)
                    )));
                }
                return Ok(moment);
            }
            next_ms = next_ms.or(last.map(|(_, last)| last.cut.unix_ms));
        }
        Err(Error::Refused(match next_ms.filter(|next_ms| *next_ms > limit_ms) {
            Some(next_ms) => format!("the archive can restore nothing before {}", time(next_ms)),
            None => "the archive has no base, so nothing can be restored from it".to_owned(),
        }))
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
        for timeline in self.timelines().await?.into_iter().rev() {
            if let Some((_, last)) = self.last_cut(timeline).await? {
                return self.get(timeline, Name::Tokens(last.tokens_revision)).await;
            }
        }
        Err(Error::Refused("the archive has no cut".to_owned()))
    }

    async fn last_by(
        &self,
        timeline: Timeline,
        base: Base,
        last: Tick,
        limit_ms: u64,
    ) -> Result<Moment, Error> {
        let (mut tick, mut beyond) = (base.good_from, last.next());
        while tick.next() < beyond {
            let middle = Tick(tick.0.midpoint(beyond.0));
            let StoredCut { cut, .. } = self.get(timeline, Name::Cut(middle)).await?;
            *(if cut.unix_ms <= limit_ms { &mut tick } else { &mut beyond }) = middle;
        }
        Ok(Moment { timeline, base, tick, cut: self.get(timeline, Name::Cut(tick)).await? })
    }

    /// Drops all that no restore to the `keep_ms` before a cut would need, and gives the earliest
    /// time that is left. A base is old only by both clocks, so a wrong one destroys nothing.
    pub async fn prune(
        &self,
        (tick, unix_ms): (Tick, u64),
        keep_ms: u64,
    ) -> Result<Option<u64>, Error> {
        let (timelines, mut oldest) = (self.timelines().await?, None);
        'search: for &timeline in &timelines {
            for after in self.bases(timeline).await? {
                let base: Base = match self.get(timeline, Name::Base(after)).await {
                    // It restores nothing, so it is no reason to keep anything, or to drop it.
                    Err(Error::Damaged(_)) => continue,
                    read => read?,
                };
                let steady_ms = tick.end_ms().saturating_sub(base.good_from.end_ms());
                if oldest.is_some()
                    && steady_ms.min(unix_ms.saturating_sub(base.good_from_ms)) < keep_ms
                {
                    break 'search;
                }
                oldest = Some((timeline, base));
            }
        }
        let Some((timeline, base)) = oldest else { return Ok(None) };
        for earlier in timelines.into_iter().filter(|earlier| *earlier < timeline) {
            self.delete(earlier, Name::End).await?;
            self.drop_before(earlier, Tick(u64::MAX)).await?;
            self.delete_in(within(earlier, ""), |_| true).await?;
        }
        self.drop_before(timeline, base.after).await?;
        Ok(Some(base.good_from_ms))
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
        let start: Option<Start> = self.find(timeline, Name::Start).await?;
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
