//! Writing each cut that is resolved, after all that it names and before the head that names it.
//!
//! A round writes all that are resolved together, so it takes three round trips however many there are.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use leaseflow_archive::{Archive, Error, Name, StoredCut};
use leaseflow_protocol::archive::{ArchiveRequest, Cut, Gap, Progress};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::time::{Archiving, TICK_MS, Tick, Timeline};
use leaseflow_protocol::totals::Totals;
use tokio::time::sleep;

use super::audits::{Audit, report};
use super::mending::{save_code, save_tokens, start};
use super::progress::{POLL_INTERVAL, end_timeline, tell};
use crate::shell::Shell;

/// Even with no new cut, a copy must see that the archive is being written.
const HEAD_INTERVAL: Duration = Duration::from_secs(1);

struct Writer<'a> {
    shell: &'a Shell,
    archive: &'a Archive,
    timeline: Timeline,
    tokens: Option<u64>,
    code: DeploymentId,
    /// Of the cuts so far whose code the store had dropped, if the last is one.
    codeless: Option<Gap>,
    /// The last cut that it wrote, with its date and its totals.
    last: Option<(Tick, u64, Totals)>,
}

pub(super) async fn keep(shell: &Shell, archiving: &Archiving) -> Result<Infallible, Error> {
    let (archive, timeline) = (&shell.uploads.reach(archiving).await?, archiving.timeline);
    let (tokens, code, codeless, last) = Default::default();
    let mut writer = Writer { shell, archive, timeline, tokens, code, codeless, last };
    let is_current =
        |it: &Progress| it.archiving.as_ref().is_some_and(|it| it.timeline == timeline);
    let mut headed: Option<Instant> = None;
    loop {
        let progress = tell(shell, ArchiveRequest::Resolved).await;
        shell.holder.begin_term(shell, &progress).await;
        let last = progress.resolved.last().map(|(tick, _)| *tick);
        let is_due = last.is_some() || headed.is_none_or(|it| it.elapsed() >= HEAD_INTERVAL);
        let hold = match is_due && is_current(&progress) {
            true => shell.holder.check(shell, archive, archiving).await?,
            false => None,
        };
        let Some(hold) = hold else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        if hold.has_gone_back(archive).await? {
            Audit::hurry(shell, archive, timeline).await?;
            if !is_current(&tell(shell, ArchiveRequest::Status).await) {
                continue;
            }
        }
        if headed.replace(Instant::now()).is_none() {
            archive.shut_others_out().await?;
        }
        writer.write(progress, hold.lets_cuts_overlap()).await?;
        shell.holder.write_head(archive, hold, last).await?;
        if let Some(last) = last {
            tell(shell, ArchiveRequest::Written(timeline, last)).await;
        }
    }
}

impl Writer<'_> {
    async fn write(&mut self, progress: Progress, may_overlap: bool) -> Result<(), Error> {
        let Self { shell, archive, timeline, .. } = *self;
        let Progress { status, written, resolved, portions, whole_ms, .. } = progress;
        let Some((&(first, _), &(last, _))) = resolved.first().zip(resolved.last()) else {
            return Ok(());
        };
        if written.is_none() {
            archive.put(timeline, Name::Start, [start(first, &status)]).await?;
        }
        self.tokens = save_tokens(shell, archive, timeline, self.tokens).await?;
        let tokens_revision = self.tokens.unwrap_or_default();
        let sums = async {
            let before = self.date_and_totals_at(written).await?;
            Ok::<_, Error>((before, archive.portions(timeline, &resolved, portions).await?))
        };
        let sums = sums.await;
        // No later cut can be written without them.
        if let Some(loss) = sums.as_ref().err().filter(|error| error.is_loss()) {
            archive.identity().await?;
            Audit::hurry(shell, archive, timeline).await?;
            end_timeline(shell, timeline, loss.to_string()).await;
        }
        let ((mut date_ms, mut totals), portions) = sums?;
        let mut together = Vec::new();
        for ((tick, cut), portions) in resolved.into_iter().zip(portions) {
            let whole_ms = whole_ms.get(&tick).copied();
            self.save_code_of(&cut, whole_ms).await?;
            archive.note_any_setback(timeline, tick, [date_ms, cut.unix_ms]).await?;
            date_ms = cut.unix_ms;
            totals.advance(tick, &portions);
            let stored = StoredCut { cut, tokens_revision, totals: totals.clone() };
            // Nothing would show that a timeline's first cut is still missing.
            if may_overlap && (written.is_some() || tick > first) {
                together.push((tick, (stored, whole_ms)));
            } else {
                archive.put_cut(timeline, tick, (stored, whole_ms)).await?;
            }
        }
        archive.put_cuts(timeline, together).await?;
        self.last = Some((last, date_ms, totals));
        Ok(())
    }

    async fn date_and_totals_at(&mut self, written: Option<Tick>) -> Result<(u64, Totals), Error> {
        let Some(written) = written else { return Ok(Default::default()) };
        match self.last.take().filter(|(tick, ..)| *tick == written) {
            Some((_, date_ms, totals)) => Ok((date_ms, totals)),
            None => {
                let stored: StoredCut = self.archive.get(self.timeline, Name::Cut(written)).await?;
                Ok((stored.cut.unix_ms, stored.totals))
            }
        }
    }

    /// A cut whose code the store has dropped is in a gap, which lasts until the next that has code.
    async fn save_code_of(&mut self, cut: &Cut, whole_ms: Option<u64>) -> Result<(), Error> {
        let Self { shell, archive, timeline, .. } = *self;
        if cut.deployment > self.code {
            self.code = cut.deployment;
            if !save_code(shell, archive, timeline, self.code).await? {
                let reason =
                    format!("deployment {} was replaced before it could be archived", self.code.0);
                let from_ms = whole_ms.unwrap_or(cut.unix_ms).saturating_sub(1);
                self.codeless.get_or_insert(Gap { from_ms, to_ms: None, reason });
            } else if let Some(gap) = self.codeless.take() {
                report(shell, timeline, Gap { to_ms: Some(cut.unix_ms), ..gap }).await;
            }
        }
        if let Some(gap) = self.codeless.clone() {
            report(shell, timeline, Gap { to_ms: Some(cut.unix_ms + TICK_MS), ..gap }).await;
        }
        Ok(())
    }
}
