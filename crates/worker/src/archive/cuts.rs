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
    totals: Option<(Tick, Totals)>,
}

pub(super) async fn keep(shell: &Shell, archiving: &Archiving) -> Result<Infallible, Error> {
    let (archive, timeline) = (&shell.uploads.reach(archiving).await?, archiving.timeline);
    let (tokens, code, codeless, totals) = Default::default();
    let mut writer = Writer { shell, archive, timeline, tokens, code, codeless, totals };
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
        let Progress { status, written, resolved, portions, .. } = progress;
        let Some((&(first, _), &(last, _))) = resolved.first().zip(resolved.last()) else {
            return Ok(());
        };
        if written.is_none() {
            archive.put(timeline, Name::Start, [start(first, &status)]).await?;
        }
        self.tokens = save_tokens(shell, archive, timeline, self.tokens).await?;
        let tokens_revision = self.tokens.unwrap_or_default();
        let sums = async {
            let totals = self.totals_at(written).await?;
            Ok::<_, Error>((totals, archive.portions(timeline, &resolved, portions).await?))
        };
        let sums = sums.await;
        // No later cut can be written without them.
        if let Some(loss) = sums.as_ref().err().filter(|error| error.is_loss()) {
            archive.identity().await?;
            Audit::hurry(shell, archive, timeline).await?;
            end_timeline(shell, timeline, loss.to_string()).await;
        }
        let (mut totals, portions) = sums?;
        let mut together = Vec::new();
        for ((tick, cut), portions) in resolved.into_iter().zip(portions) {
            self.save_code_of(&cut).await?;
            totals.advance(tick, &portions);
            let stored = StoredCut { cut, tokens_revision, totals: totals.clone() };
            // Nothing would show that a timeline's first cut is still missing.
            if may_overlap && (written.is_some() || tick > first) {
                together.push((tick, stored));
            } else {
                archive.put(timeline, Name::Cut(tick), [stored]).await?;
            }
        }
        archive.put_cuts(timeline, together).await?;
        self.totals = Some((last, totals));
        Ok(())
    }

    async fn totals_at(&mut self, written: Option<Tick>) -> Result<Totals, Error> {
        let Some(written) = written else { return Ok(Totals::default()) };
        match self.totals.take().filter(|(tick, _)| *tick == written) {
            Some((_, totals)) => Ok(totals),
            None => {
                Ok(self.archive.get::<StoredCut>(self.timeline, Name::Cut(written)).await?.totals)
            }
        }
    }

    /// A cut whose code the store has dropped is in a gap, which lasts until the next that has code.
    async fn save_code_of(&mut self, cut: &Cut) -> Result<(), Error> {
        let Self { shell, archive, timeline, .. } = *self;
        if cut.deployment > self.code {
            self.code = cut.deployment;
            if !save_code(shell, archive, timeline, self.code).await? {
                let reason =
                    format!("deployment {} was replaced before it could be archived", self.code.0);
                let from_ms = cut.unix_ms.saturating_sub(1);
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
