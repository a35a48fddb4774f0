//! Checking that the archive, as a restore would find it, has every time that its status offers.
//!
//! What it lacks is written again if the store still has it, and else becomes a gap. A gap that
//! reaches the present ends the timeline, so that there is a new base. Nothing is called lost until it
//! has been missed twice with the archive in its place, since a folder may be away for a moment.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::select_all;
use leaseflow_archive::{Archive, Depth, Error, Flaw, Name, Stretch, Survey, unless_lost};
use leaseflow_protocol::archive::{ArchiveRequest, Gap, Progress, Status};
use leaseflow_protocol::time::{Archiving, Timeline};
use tokio::time::sleep;

use super::holding::is_own;
use super::mending::{mend, save_code};
use super::progress::tell;
use crate::shell::Shell;

const PAUSE_MIN: Duration = Duration::from_secs(2);
/// A bucket bills each listing as it does a write.
const BUCKET_PAUSE_MIN: Duration = Duration::from_secs(20);
const NO_BASE: &str = "the archive has no base for that time";

/// A long history must not delay the checks of what a restore most likely needs.
#[derive(Clone, Copy)]
enum Part {
    Latest,
    Earlier,
}

pub(super) async fn keep(shell: &Shell, archiving: &Archiving) -> Result<Infallible, Error> {
    let archive = shell.uploads.open(archiving).await?;
    let rounds = [Depth::Names, Depth::Contents].map(|depth| {
        let audit = || Audit::new(shell, &archive, archiving.timeline, depth);
        [Part::Latest, Part::Earlier].map(|part| Box::pin(audit().repeat(part, depth)))
    });
    Ok(select_all(rounds.into_iter().flatten()).await.0)
}

/// The times that no stretch has, from `earliest_ms` until the last of them.
pub(super) fn holes(stretches: &[Stretch], earliest_ms: u64) -> Vec<Gap> {
    let ends =
        [earliest_ms.saturating_sub(1)].into_iter().chain(stretches.iter().map(|it| it.whole_ms));
    let holes = ends.zip(stretches).filter(|(end_ms, next)| end_ms + 1 < next.base.good_from_ms);
    let gap = |from_ms, to_ms| Gap { from_ms, to_ms: Some(to_ms), reason: NO_BASE.to_owned() };
    holes.map(|(end_ms, next)| gap(end_ms, next.base.good_from_ms)).collect()
}

/// Has the store show a gap.
pub(super) async fn report(shell: &Shell, timeline: Timeline, gap: Gap) {
    tracing::warn!("the archive has a gap: {}", gap.reason);
    shell.uploads.gaps_found.inc();
    tell(shell, ArchiveRequest::Lost(timeline, gap)).await;
}

pub(super) struct Audit<'a> {
    shell: &'a Shell,
    archive: &'a Archive,
    timeline: Timeline,
    survey: Survey,
    is_urgent: bool,
}

impl<'a> Audit<'a> {
    fn new(shell: &'a Shell, archive: &'a Archive, timeline: Timeline, depth: Depth) -> Self {
        let survey = Survey::new(archive.clone(), depth);
        Self { shell, archive, timeline, survey, is_urgent: false }
    }

    /// Looks at once for all that the latest cut needs.
    pub(super) async fn hurry(
        shell: &'a Shell,
        archive: &'a Archive,
        timeline: Timeline,
    ) -> Result<(), Error> {
        let mut audit =
            Self { is_urgent: true, ..Self::new(shell, archive, timeline, Depth::Names) };
        audit.latest().await.map(drop)
    }

    /// The pause grows with the time that a round covers, so the cost does not.
    async fn repeat(mut self, part: Part, depth: Depth) -> Infallible {
        loop {
            let round = match part {
                Part::Latest => self.latest().await,
                Part::Earlier => self.earlier().await,
            };
            let warn = |error: &Error| self.shell.uploads.warn("the archive is unchecked", error);
            let covered_ms = round.inspect_err(warn).unwrap_or(0);
            let pause_ms = covered_ms / if depth == Depth::Names { 1000 } else { 10 };
            let pause_min = if self.archive.is_folder() { PAUSE_MIN } else { BUCKET_PAUSE_MIN };
            sleep(pause_min.max(Duration::from_millis(pause_ms))).await;
        }
    }

    async fn status(&self) -> Status {
        tell(self.shell, ArchiveRequest::Status).await.status
    }

    async fn stretches(&self, first: Timeline) -> Result<Vec<Stretch>, Error> {
        self.archive.identity().await?;
        let stretches = self.archive.stretches(first).await?;
        self.archive.identity().await.map(|_| stretches)
    }

    /// Gives the length of time that it covered.
    async fn latest(&mut self) -> Result<u64, Error> {
        let Self { shell, archive, timeline, .. } = *self;
        let Progress { archiving, status, written, .. } = tell(shell, ArchiveRequest::Status).await;
        let is_due = status.has_base() && archiving.is_some_and(|now| now.timeline == timeline);
        let Some(written) = written.filter(|_| is_due) else { return Ok(0) };
        self.pass_later_timelines().await?;
        let mut latest = self.stretches(timeline).await?.pop();
        if latest.is_none() {
            latest = self.stretches(timeline).await?.pop();
        }
        let Some(stretch) = latest else {
            let before = self.stretches(Timeline(0)).await?.pop().map(|it| it.whole_ms);
            let from_ms = before.unwrap_or(status.earliest_ms.unwrap_or(0).saturating_sub(1));
            report(shell, timeline, Gap { from_ms, to_ms: None, reason: NO_BASE.to_owned() }).await;
            return Ok(0);
        };
        if stretch.timeline > timeline {
            return Ok(0);
        }
        let stretch = Stretch { last: written.max(stretch.base.good_from), ..stretch };
        self.survey.forget_before(&stretch);
        self.look(&stretch).await?;
        mend(shell, archive, timeline, &status).await?;
        Ok(stretch.last.end_ms() - stretch.base.after.end_ms())
    }

    /// A restore would take one, and a promotion would wait for it. One whose writer heeded no head is a
    /// copy's, if this cluster still has that.
    async fn pass_later_timelines(&self) -> Result<(), Error> {
        let Self { shell, archive, timeline, .. } = *self;
        let is_later = |it: &Timeline| *it > timeline;
        let later = Vec::from_iter(archive.timelines().await?.into_iter().filter(is_later));
        let Some(&last) = later.last() else { return Ok(()) };
        let (head, progress) = (archive.head().await?, tell(shell, ArchiveRequest::Status).await);
        if !is_own(head.as_ref(), &progress)
            || progress.archiving.is_none_or(|it| it.timeline != timeline)
        {
            return Ok(());
        }
        let mut must_overtake = false;
        for other in later {
            let is_a_copys = archive.loss_of(other, Name::FirstHead).await?.is_some();
            if is_a_copys {
                archive.disown(other).await?;
            }
            // A standby may have crossed to its base, and comes back only by a later one.
            must_overtake |= !is_a_copys || !archive.bases(other).await?.is_empty();
        }
        if must_overtake {
            tell(shell, ArchiveRequest::Overtake(timeline, (last, 0))).await;
        }
        Ok(())
    }

    /// Gives the length of time that it covered.
    async fn earlier(&mut self) -> Result<u64, Error> {
        let status = self.status().await;
        let Some(earliest_ms) = status.earliest_ms else { return Ok(0) };
        let mut stretches = self.stretches(Timeline(0)).await?;
        for hole in holes(&stretches, earliest_ms).into_iter().filter(|it| status.offers_any_of(it))
        {
            if holes(&self.stretches(Timeline(0)).await?, earliest_ms).contains(&hole) {
                self.lose(hole).await;
            }
        }
        stretches.pop_if(|latest| latest.timeline >= self.timeline);
        stretches.iter().take(1).for_each(|first| self.survey.forget_before(first));
        for stretch in stretches.iter().rev() {
            self.look(stretch).await?;
        }
        Ok(stretches.iter().map(|it| it.last.end_ms() - it.base.after.end_ms()).sum())
    }

    async fn look(&mut self, stretch: &Stretch) -> Result<(), Error> {
        let (archive, &Stretch { timeline, ref base, .. }) = (self.archive, stretch);
        for Flaw { name, tick, until } in self.survey.look(stretch, self.is_urgent).await? {
            archive.identity().await?;
            let Some(loss) = archive.loss_of(timeline, name).await? else { continue };
            let dating = async |tick| unless_lost(archive.dating(timeline, tick).await);
            let before = dating(tick.previous()).await?.filter(|_| tick > base.good_from);
            let from_ms = before.map_or(base.good_from_ms.saturating_sub(1), |it| it.whole_ms);
            // It may have been dropped meanwhile, or been followed by another base.
            let rest = self.stretches(timeline).await?;
            let Some(place) = rest.iter().position(|it| it.base == *base) else { break };
            let mut to_ms = rest.get(place + 1).map(|next| next.base.good_from_ms);
            if let Some(until) = until {
                to_ms = dating(until).await?.map(|it| it.unix_ms).or(to_ms);
            }
            if let Name::Code(id) = name
                && timeline == self.timeline
                && loss.is_loss()
                && save_code(self.shell, archive, timeline, id).await?
            {
                continue;
            }
            self.lose(Gap { from_ms, to_ms, reason: loss.to_string() }).await;
        }
        Ok(())
    }

    async fn lose(&self, gap: Gap) {
        if self.status().await.offers_any_of(&gap) {
            report(self.shell, self.timeline, gap).await;
        }
    }
}
