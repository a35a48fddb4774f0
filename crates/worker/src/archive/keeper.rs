//! What the oldest worker does for the whole archive.
//!
//! It keeps nothing that the next could not learn from the store and the archive. Two at once write
//! the same cuts, and either's base is whole.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_archive::{Archive, Error, Name, Start, StoredCut};
use leaseflow_protocol::Value;
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::time::{Archiving, Tick, Timeline};
use leaseflow_protocol::totals::Totals;
use tokio::time::sleep;

use super::bases;
use super::progress::{POLL_INTERVAL, insist, tell};
use crate::inbox::Standing;
use crate::shell::Shell;

const STATUS_INTERVAL: Duration = Duration::from_secs(1);

fn duty(Standing { view, tenure, .. }: &Standing) -> Option<&Archiving> {
    let is_oldest = view.live().next().is_some_and(|oldest| Some(oldest.tenure) == *tenure);
    view.archive.as_deref().filter(|_| is_oldest)
}

pub(crate) async fn keep(shell: Arc<Shell>) {
    let (shell, mut standing) = (&*shell, shell.standing.subscribe());
    loop {
        let due = standing.wait_for(|now| duty(now).is_some()).await;
        let Some(archiving) = due.ok().and_then(|now| duty(&now).cloned()) else { return };
        let is_over = |now: &Standing| duty(now).is_none_or(|it| it.timeline != archiving.timeline);
        tokio::select! {
            () = async { drop(standing.wait_for(is_over).await) } => {}
            () = insist(shell, || write_cuts(shell, &archiving)) => {}
            () = insist(shell, || bases::keep(shell, &archiving)) => {}
            () = watch(shell) => {}
        }
        *shell.uploads.status.lock() = None;
    }
}

/// Apart from the rest, so that the alert comes even if the archive hangs.
async fn watch(shell: &Shell) {
    loop {
        let Progress { status, .. } = tell(shell, ArchiveRequest::Status).await;
        *shell.uploads.status.lock() = Some(status);
        sleep(STATUS_INTERVAL).await;
    }
}

async fn write_cuts(shell: &Shell, archiving: &Archiving) -> Result<Infallible, Error> {
    let (archive, timeline) = (shell.uploads.open(archiving).await?, archiving.timeline);
    let (mut saved_tokens, mut saved_code, mut last_totals) = (None, DeploymentId(0), None);
    loop {
        let Progress { archiving, status, written, resolved, .. } =
            tell(shell, ArchiveRequest::Status).await;
        let is_current = archiving.is_some_and(|now| now.timeline == timeline);
        let Some((&(first, _), &(last, _))) =
            resolved.first().zip(resolved.last()).filter(|_| is_current)
        else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        if written.is_none() {
            let reason = status.gaps.last().map_or("the archive was started", |gap| &gap.reason);
            archive
                .put(timeline, Name::Start, [Start { first, reason: reason.to_owned() }])
                .await?;
        }
        let tokens = Request::Meta(MetaRequest::Tokens { known: saved_tokens });
        if let Reply::Tokens(tokens) = shell.ask_store(tokens).await {
            saved_tokens = Some(tokens.revision);
            archive.put(timeline, Name::Tokens(tokens.revision), [tokens]).await?;
        }
        for (_, cut) in &resolved {
            if cut.deployment > saved_code {
                saved_code = cut.deployment;
                save_code(shell, &archive, timeline, saved_code).await?;
            }
        }
        let tokens_revision = saved_tokens.unwrap_or_default();
        let mut totals = match last_totals.take().filter(|(tick, _)| Some(*tick) == written) {
            Some((_, totals)) => totals,
            None => read_totals(shell, &archive, timeline, written).await?,
        };
        // In order, or the last cut of a cluster that died meanwhile might follow one that is missing.
        for (tick, cut) in resolved {
            archive.advance_totals(timeline, (tick, &cut), &mut totals).await?;
            let stored = StoredCut { cut, tokens_revision, totals: totals.clone() };
            archive.put(timeline, Name::Cut(tick), [stored]).await?;
        }
        last_totals = Some((last, totals));
        tell(shell, ArchiveRequest::Written(timeline, last)).await;
    }
}

/// Those of the last cut. No later one can be written without them, so their loss is a gap.
async fn read_totals(
    shell: &Shell,
    archive: &Archive,
    timeline: Timeline,
    written: Option<Tick>,
) -> Result<Totals, Error> {
    let Some(written) = written else { return Ok(Totals::default()) };
    let cut = archive.get::<StoredCut>(timeline, Name::Cut(written)).await;
    if let Err(error @ (Error::Missing(_) | Error::Damaged(_))) = &cut {
        let request = ArchiveRequest::Break(timeline, error.to_string());
        shell.ask_store(Request::Meta(MetaRequest::Archive(request))).await;
    }
    Ok(cut?.totals)
}

async fn save_code(
    shell: &Shell,
    archive: &Archive,
    timeline: Timeline,
    id: DeploymentId,
) -> Result<(), Error> {
    let code: Option<Value> = match shell.ask_store(Request::Meta(MetaRequest::Code(id))).await {
        Reply::Code(Some(code)) => Some(code),
        _ => archive.find(timeline, Name::Code(id)).await?.flatten(),
    };
    archive.put(timeline, Name::Code(id), [code]).await
}
