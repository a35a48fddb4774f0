//! Resolving [cuts](leaseflow_protocol::archive): which ticks every tenure has uploaded.
//!
//! - Every tenure is *owing* from its beginning until its journal's tail is uploaded, and no tick is
//!   resolved before all that are owing have closed it (rule 20).
//! - A timeline's first cut is after every transaction that was not timed for it.
//! - A cut has two times. A late segment puts off its date, and never the time until which it is whole.
//! - Whatever may have lost a transaction ends the timeline, and is remembered as a gap.

mod guards;
mod span;

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::archive::claim::{Lineage, NextHead, Predecessor};
use leaseflow_protocol::archive::{
    Cut, Gap, Progress, Report, ReportedPortions, Scanned, Setting, Status, Uploaded,
};
use leaseflow_protocol::self_describing::is_default;
use leaseflow_protocol::standby::Following;
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::time::{Archiving, Scanning, TICK_MS, Tick, Timeline};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{Tenure, Value};
use serde::{Deserialize, Serialize};

use self::guards::Guards;
use self::span::Span;

/// Cuts that may wait to be written: twenty minutes' worth.
const PENDING_MAX: usize = 2400;
const CUTS_PER_REPLY_MAX: usize = 32;
/// Beyond this, whoever writes a cut finds the portions in the segments themselves.
const PORTIONS_BYTES_MAX: usize = 4 << 20;
/// A tenure that is so many ticks behind is said to be waited for.
const LAGGING_TICKS: u64 = 6;

/// The wall clock, and the membership service's logical one.
#[derive(Clone, Copy)]
pub(crate) struct Now {
    pub wall_ms: u64,
    pub uptime_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Archive {
    pub owner: String,
    pub settings: u64,
    /// What the archive's clock is ahead of the logical one.
    lead_ms: u64,
    timeline: Timeline,
    running: Option<Running>,
    /// Retired tenures whose journals are yet to be uploaded and trimmed.
    pub untrimmed: BTreeSet<Tenure>,
    /// What is known of the latest archive, even once it is off.
    span: Span,
    pub standby: Following,
    #[serde(default, skip_serializing_if = "is_default")]
    pub lineage: Lineage,
    #[serde(default, skip_serializing_if = "is_default")]
    pub guards: Guards,
    #[serde(default, skip_serializing_if = "is_default")]
    predecessor: Option<Predecessor>,
    #[serde(default, skip_serializing_if = "is_default")]
    next_head: Option<NextHead>,
}

/// One timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Running {
    keep_ms: u64,
    owing: BTreeMap<Tenure, Uploaded>,
    /// The tick of its first cut, once every tenure has heard of it.
    first: Option<Tick>,
    /// The first tick that has yet to end.
    open: Tick,
    pending: BTreeMap<Tick, Cut>,
    #[serde(default, skip_serializing_if = "is_default")]
    portions: ReportedPortions,
    #[serde(default, skip_serializing_if = "is_default")]
    portions_bytes: usize,
    /// The time until which each pending cut is whole.
    #[serde(default, skip_serializing_if = "is_default")]
    whole_ms: BTreeMap<Tick, u64>,
    /// When the open tick began, by the wall clock.
    #[serde(default, skip_serializing_if = "is_default")]
    opened_ms: Option<u64>,
    /// The last cut in the archive, and the time until which it is whole.
    written: Option<(Tick, u64)>,
    /// The cut that its latest base is after.
    base: Option<Tick>,
    /// The same for one that is being made, and how far that has got.
    scan: Option<(Tick, BTreeMap<Shard, Scanned>)>,
}

impl Archive {
    pub(crate) fn clock_ms(&self, now: Now) -> u64 {
        // There is always a tick before the present one.
        (now.uptime_ms + TICK_MS).saturating_add(self.lead_ms)
    }

    pub(crate) fn archiving(&self, now: Now) -> Option<Archiving> {
        self.running.as_ref().map(|running| Archiving {
            url: self.span.url.clone(),
            owner: self.owner.clone(),
            timeline: self.timeline,
            clock_ms: self.clock_ms(now),
            scanning: running.scanning(),
            first: running.first,
        })
    }

    pub(crate) fn first(&self) -> Option<Tick> {
        self.running.as_ref()?.first
    }

    pub(crate) fn latest_ms(&self) -> Option<u64> {
        self.span.latest_ms
    }

    pub(crate) fn is_in(&self, timeline: Timeline) -> bool {
        self.running.is_some() && self.timeline == timeline
    }

    pub(crate) fn skip(&mut self, skipped_ms: u64) {
        self.lead_ms = self.lead_ms.saturating_add(skipped_ms);
    }

    pub(crate) fn set(
        &mut self,
        setting: Option<Setting>,
        after: Timeline,
        members: Vec<Tenure>,
        now: Now,
    ) {
        self.settings += 1;
        let Some(Setting { url, keep_ms }) = setting else {
            if self.span.trouble.is_some() {
                self.span = Span::default();
            }
            self.span.note_gap("the archive was stopped");
            self.running = None;
            return;
        };
        match &mut self.running {
            Some(running) if url == self.span.url => return running.keep_ms = keep_ms,
            None if url == self.span.url && after > Timeline::default() => {}
            _ => self.span = Span { url, ..Span::default() },
        }
        (self.timeline, self.span.covered_ms) = (self.timeline.max(after), now.uptime_ms);
        // Another archive counts its heads anew.
        self.next_head = None;
        self.begin_timeline(keep_ms, members, now);
    }

    fn begin_timeline(&mut self, keep_ms: u64, members: Vec<Tenure>, now: Now) {
        self.timeline = Timeline(now.wall_ms.max(self.timeline.0.saturating_add(1)));
        let owing = members.into_iter().map(|tenure| (tenure, Uploaded::default())).collect();
        self.running = Some(Running { keep_ms, owing, ..Running::default() });
    }

    /// Says whether there was one.
    pub(crate) fn break_timeline(&mut self, reason: &str, members: Vec<Tenure>, now: Now) -> bool {
        let Some(Running { keep_ms, .. }) = self.running else { return false };
        self.span.note_gap(reason);
        self.begin_timeline(keep_ms, members, now);
        true
    }

    /// Says whether the timeline must end, since its latest base is of no more use.
    pub(crate) fn lose(&mut self, gap: Gap) -> bool {
        let has_base = self.running.as_ref().is_some_and(|running| running.base.is_some());
        let ends = gap.to_ms.is_none() && has_base;
        self.span.lose(gap);
        ends
    }

    /// The next timeline will be later than this one.
    pub(crate) fn pass(&mut self, timeline: Timeline) {
        self.timeline = self.timeline.max(timeline);
    }

    pub(crate) fn set_trouble(&mut self, trouble: Option<String>) {
        self.span.trouble = trouble;
    }

    pub(crate) fn begin_term(&mut self, keeper: u64, now: Now) {
        self.lineage.begin(keeper, self.clock_ms(now), self.next_head);
    }

    pub(crate) fn announce(&mut self, next: NextHead) {
        if self.lineage.keeper() == Some(next.keeper) {
            // A head that was announced earlier may yet arrive.
            let count = self.next_head.map_or(0, |known| known.count).max(next.count);
            self.next_head.insert(next).count = count;
        }
    }

    /// The lineage begins anew, so that the rival cannot take this cluster for a copy of itself.
    pub(crate) fn succeed(&mut self, predecessor: Predecessor) {
        (self.lineage, self.predecessor) = (Lineage::default(), Some(predecessor));
    }

    pub(crate) fn yield_to_rival(&mut self, version: ClusterVersion) {
        let url = &self.span.url;
        let trouble = if version >= ClusterVersion::PREDECESSORS {
            format!(
                "it was turned off, since this store is behind {url}: the store has gone back, or \
                 another copy of this cluster writes there. If this is not the live cluster, run \
                 `leaseflow archive stop`. If it is, stop any other, see `leaseflow tokens list` for \
                 tokens to revoke again, and run `leaseflow archive start {url}`, which makes this \
                 store's state the archive's latest"
            )
        } else {
            format!(
                "it was turned off, since another copy of this cluster writes {url}; if this is the \
                 live one, stop the other and run `leaseflow archive start`, and if not, `leaseflow \
                 archive stop`"
            )
        };
        self.settings += 1;
        (self.running, self.span) = (None, Span { trouble: Some(trouble), ..Span::default() });
    }

    /// A new tenure starts from a view whose clock is at least this far on.
    pub(crate) fn begin(&mut self, tenure: Tenure, now: Now) {
        let closed = Some(Tick::at(self.clock_ms(now)).previous());
        if let Some(running) = &mut self.running {
            running.owing.insert(tenure, Uploaded { closed, exposed: None });
        }
    }

    /// Says whether some of its transactions were only in its memory.
    pub(crate) fn retire(&mut self, tenure: Tenure) -> bool {
        let Some(running) = &mut self.running else { return false };
        let Uploaded { closed, exposed } = running.owing.get(&tenure).copied().unwrap_or_default();
        if closed.is_some() {
            self.untrimmed.insert(tenure);
        } else {
            // The first cut is yet to be chosen, and will be after all that it did.
            running.owing.remove(&tenure);
        }
        closed.is_some() && exposed > closed
    }

    pub(crate) fn trimmed(&mut self, tenure: Tenure) {
        if self.running.as_ref().is_none_or(|running| !running.owing.contains_key(&tenure)) {
            self.untrimmed.remove(&tenure);
        }
    }

    /// Ends the ticks that the clock has passed. `present` is what a cut made now would say.
    pub(crate) fn advance(&mut self, now: Now, present: &Cut, version: ClusterVersion) {
        let clock_ms = self.clock_ms(now);
        let (Some(running), tick) = (&mut self.running, Tick::at(clock_ms)) else { return };
        if running.first.is_none() {
            if running.owing.values().any(|uploaded| uploaded.closed.is_none()) {
                return;
            }
            (running.first, running.open) = (Some(tick.next()), tick.next());
        }
        while running.open < tick {
            let cut = running.pending.entry(running.open).or_default();
            cut.unix_ms = now.wall_ms.saturating_sub(clock_ms - running.open.end_ms());
            (cut.deployment, cut.id_window) = (present.deployment, present.id_window);
            if version >= ClusterVersion::WHOLE_DATES {
                // If the store stalled in this tick, workers went on to the next without it (rule 19).
                let due_ms = running.opened_ms.replace(cut.unix_ms).map(|it| it + TICK_MS);
                running.whole_ms.insert(running.open, cut.unix_ms.min(due_ms.unwrap_or(u64::MAX)));
            }
            running.open = running.open.next();
        }
    }

    pub(crate) fn is_overdue(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.pending.len() > PENDING_MAX)
    }

    /// Gives how the tenure then stands, unless it owes nothing more.
    pub(crate) fn report(
        &mut self,
        report: &Report,
        mut portions: BTreeMap<Tick, Value>,
        now: Now,
    ) -> Option<Uploaded> {
        let running = self.running.as_mut().filter(|_| self.timeline == report.timeline)?;
        let known = running.owing.get_mut(&report.tenure)?;
        for &(tick, is_late) in &report.segments {
            if Some(tick) > known.closed && running.first.is_some_and(|first| tick > first) {
                running.pending.entry(tick).or_default().tenures.insert(report.tenure);
                if let Some(bytes) = portions.remove(&tick) {
                    let fits = running.portions_bytes + bytes.len() <= PORTIONS_BYTES_MAX;
                    running.portions_bytes += if fits { bytes.len() } else { 0 };
                    let of_cut = running.portions.entry(tick).or_default();
                    of_cut.insert(report.tenure, fits.then_some(bytes));
                }
                if is_late {
                    running.pending.range_mut(tick..).for_each(|(_, it)| it.unix_ms = now.wall_ms);
                }
            }
        }
        known.closed = known.closed.max(report.uploaded.closed);
        // Once it is retired, somebody may be counting on its journal.
        if !self.untrimmed.contains(&report.tenure) {
            known.exposed = known.exposed.max(report.uploaded.exposed);
        }
        if known.closed == Some(Tick(u64::MAX)) {
            running.owing.remove(&report.tenure);
        }
        running.owing.get(&report.tenure).copied()
    }

    pub(crate) fn written(&mut self, through: Tick) {
        let Some(running) = &mut self.running else { return };
        while let Some(entry) = running.pending.first_entry().filter(|it| *it.key() <= through) {
            let portions = running.portions.remove(entry.key()).unwrap_or_default();
            running.portions_bytes -= portions.values().flatten().map(|it| it.len()).sum::<usize>();
            let (tick, cut) = entry.remove_entry();
            running.written = Some((tick, running.whole_ms.remove(&tick).unwrap_or(cut.unix_ms)));
        }
        if let Some((tick, whole_ms)) = running.written.filter(|_| running.base.is_some()) {
            self.span.latest_ms = Some(whole_ms);
            self.span.covered_ms = tick.previous().end_ms().saturating_sub(self.lead_ms);
        }
    }

    pub(crate) fn begin_scan(&mut self, after: Tick) {
        let Some(running) = &mut self.running else { return };
        if Some(after) > running.base.max(running.scanning().map(|it| it.after)) {
            running.scan = Some((after, BTreeMap::new()));
        }
    }

    pub(crate) fn scanned(&mut self, after: Tick, shard: Shard, scanned: Scanned) {
        let scan = self.running.as_mut().and_then(|running| running.scan.as_mut());
        if let Some((_, shards)) = scan.filter(|scan| scan.0 == after) {
            let known = shards.entry(shard).or_default();
            *known = scanned.max(*known);
        }
    }

    pub(crate) fn restorable(&mut self, after: Tick, from_ms: u64, earliest_ms: u64, now: Now) {
        let Some(running) = &mut self.running else { return };
        running.base = running.base.max(Some(after));
        running.scan.take_if(|scan| scan.0 <= after);
        // Once there are audits, a gap may have taken the first of the times that should be kept.
        let kept_ms = now.wall_ms.saturating_sub(running.keep_ms);
        let old_ms = if self.lineage.is_empty() { earliest_ms } else { earliest_ms.min(kept_ms) };
        self.span.restorable(from_ms, earliest_ms, old_ms);
        self.written(Tick::default());
    }

    /// Those that hold the next cut up.
    pub(crate) fn lagging(&self, now: Now) -> impl Iterator<Item = Tenure> {
        let due = Tick(Tick::at(self.clock_ms(now)).0.saturating_sub(LAGGING_TICKS));
        let owing = self.running.iter().flat_map(|running| &running.owing);
        owing.filter(move |(_, it)| it.closed < Some(due)).map(|(tenure, _)| *tenure)
    }

    pub(crate) fn progress(&self, waiting_for: Vec<String>, has_cuts: bool, now: Now) -> Progress {
        let (running, span) = (self.running.as_ref(), &self.span);
        let shards = running.and_then(|running| Some(running.scan.as_ref()?.1.values()));
        let (resolved, portions) =
            running.filter(|_| has_cuts).map(Running::resolved).unwrap_or_default();
        let whole_ms = |(tick, _): &(Tick, Cut)| Some((*tick, *running?.whole_ms.get(tick)?));
        let (earliest_ms, latest_ms) = span.offered();
        Progress {
            status: Status {
                url: running.map(|_| span.url.clone()),
                keep_ms: running.map(|running| running.keep_ms),
                earliest_ms,
                latest_ms,
                lag_ms: running.map(|_| now.uptime_ms.saturating_sub(span.covered_ms)),
                scanned_keys: shards.clone().map(|shards| shards.map(|it| it.keys).sum()),
                gaps: span.gaps.clone(),
                waiting_for,
                trouble: span.trouble.clone(),
                is_guarded: self.guards.in_force().is_some(),
                revision: None,
            },
            settings: self.settings,
            owner: self.owner.clone(),
            archiving: self.archiving(now),
            written: running.and_then(|running| running.written).map(|(tick, _)| tick),
            whole_ms: resolved.iter().filter_map(whole_ms).collect(),
            resolved,
            portions,
            standby: self.standby.clone(),
            wall_ms: now.wall_ms,
            lineage: self.lineage.clone(),
            predecessor: self.predecessor,
            next_head: self.next_head,
            scanned_shards: shards.into_iter().flatten().filter(|it| it.is_whole).count(),
        }
    }
}

impl Running {
    fn scanning(&self) -> Option<Scanning> {
        self.scan.as_ref().map(|&(after, _)| Scanning { after, is_urgent: self.base.is_none() })
    }

    fn resolved(&self) -> (Vec<(Tick, Cut)>, ReportedPortions) {
        let is_closed = |tick: Tick| self.owing.values().all(|it| it.closed >= Some(tick));
        let resolved = self.pending.range(..self.open).take_while(|(tick, _)| is_closed(**tick));
        let portions = |tick: Tick| (tick, self.portions.get(&tick).cloned().unwrap_or_default());
        let resolved = resolved.take(CUTS_PER_REPLY_MAX);
        resolved.map(|(&tick, cut)| ((tick, cut.clone()), portions(tick))).unzip()
    }
}
