//! Turning the archive on and off.

use std::time::Duration;

use leaseflow_archive::{Archive, Error, Identity, Name};
use leaseflow_protocol::access::{TokenHash, wrong_or_revoked};
use leaseflow_protocol::archive::claim::Predecessor;
use leaseflow_protocol::archive::{ArchiveRequest, Order, Progress, Seen, Setting, Status};
use leaseflow_protocol::guard::GuardRequest;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::time::{Archiving, Timeline};
use tokio::time::{sleep, timeout};

use super::audits::Audit;
use super::holding::stand_in;
use super::progress::{POLL_INTERVAL, current, cut_after, tell};
use crate::shell::{Shell, misfit};
use crate::standby::guarding;

const KEEP_MS_DEFAULT: u64 = 30 * 24 * 3_600_000;
const KEEP_MS_MIN: u64 = 1000;
/// An archive that is out of reach must still be possible to stop.
const CUT_TIMEOUT: Duration = Duration::from_secs(4);
const END_TIMEOUT: Duration = Duration::from_secs(2);
const CLAIMED: &str = "a standby has claimed that archive for its promotion, so using it would stop \
                       this cluster for good; if this one is to serve, choose a new place";

pub(crate) async fn status(shell: &Shell) -> Result<Status, Problem> {
    let Progress { mut status, settings, archiving, .. } = current(shell).await;
    // The live cluster's stays on in a drill's store, in case that copy is made live.
    if let Some(archiving) = archiving.filter(|_| shell.config.is_drill) {
        let identity = async { shell.uploads.reach(&archiving).await?.identity().await };
        if identity.await.is_ok_and(|identity| !identity.is_drill) {
            status = Status::default();
        }
    }
    let trouble = status.trouble.or(forgotten(shell, settings));
    Ok(Status { revision: Some(settings), trouble, ..status })
}

/// Only a worker that has run on knows of an archive that its restored store has never had.
fn forgotten(shell: &Shell, settings: u64) -> Option<String> {
    let url = shell.uploads.last_url().filter(|_| settings == 0)?;
    Some(format!(
        "it is off, since the store went back to before it was started; run `leaseflow archive \
         start {url}`, or `leaseflow archive stop`"
    ))
}

pub(crate) async fn start(
    shell: &Shell,
    Order { mut url, keep_ms, revision }: Order,
    by: Option<TokenHash>,
) -> Result<Status, Problem> {
    let refused = |message: String| Err(Problem::new(Code::BadRequest, message));
    if keep_ms.is_some_and(|keep_ms| keep_ms < KEEP_MS_MIN) {
        return refused(format!("an archive keeps at least {KEEP_MS_MIN} ms"));
    }
    check_is_not_replaced(shell).await?;
    url.truncate(url.trim_end_matches('/').len());
    let Progress { status, settings, .. } = current(shell).await;
    if let Some(url) = status.url.as_ref().filter(|present| **present != url) {
        return refused(format!(
            "this cluster is archived to {url}; run `leaseflow archive stop` first"
        ));
    }
    let Progress { owner, wall_ms, .. } = tell(shell, ArchiveRequest::Name(new_name(shell))).await;
    let found = async {
        let archive = Archive::connect(&url, &owner).await?;
        let identity = open(shell, &archive, status.url.is_some()).await?;
        let rival = rival_in(shell, &archive, &identity).await?;
        // A store that is behind its archive may have an older setting.
        let own_keep_ms = status.keep_ms.filter(|_| rival.is_none());
        let keep_ms = match keep_ms.or(own_keep_ms).or(identity.keep_ms) {
            Some(keep_ms) => keep_ms,
            None => KEEP_MS_DEFAULT.max(age_ms(&archive, wall_ms).await?),
        };
        Ok::<_, Error>((keep_ms, archive.timelines().await?.pop().unwrap_or_default(), rival))
    };
    let (keep_ms, after, rival) = match found.await {
        Ok(found) => found,
        Err(error) => return refused(error.to_string()),
    };
    let seen = revision.unwrap_or(settings);
    if let Some(rival) = rival {
        tell(shell, ArchiveRequest::Succeed(rival, seen)).await;
    }
    let status = set(shell, Some(Setting { url, keep_ms }), after, seen, by).await?;
    timeout(CUT_TIMEOUT, first_cut(shell)).await.ok();
    Ok(status)
}

/// The archive's head, unless this cluster wrote it.
async fn rival_in(
    shell: &Shell,
    archive: &Archive,
    identity: &Identity,
) -> Result<Option<Predecessor>, Error> {
    let (head, progress) = (archive.head().await?, tell(shell, ArchiveRequest::Status).await);
    let rivals = match head {
        Some(head) => Some(head).filter(|head| progress.is_behind(head)),
        None => stand_in(archive, identity, &progress).await?,
    };
    Ok(rivals.as_ref().map(Predecessor::at))
}

async fn check_is_not_replaced(shell: &Shell) -> Result<(), Problem> {
    let checked = shell.current_view().await?.check_is_not_replaced();
    checked.map_err(|problem| Problem::new(Code::BadRequest, problem.message))
}

/// PostgreSQL's cluster id is drawn at random, and is in every dump. So a cluster that is put back to
/// before it was named can take its archive up again. Our own store can be made anew under its old id.
fn new_name(shell: &Shell) -> String {
    let is_postgres = shell.store.has_durable_claims();
    match &shell.config.cluster_id {
        id if is_postgres && !id.is_empty() => id.clone(),
        _ => format!("{:032x}", rand::random::<u128>()),
    }
}

/// The feed has every commit after it.
async fn first_cut(shell: &Shell) {
    while let Progress { archiving: Some(_), written: None, .. } =
        tell(shell, ArchiveRequest::Status).await
    {
        sleep(POLL_INTERVAL).await;
    }
}

/// One that `is_on` is never made again, since its folder may only be unmounted.
async fn open(shell: &Shell, archive: &Archive, is_on: bool) -> Result<Identity, Error> {
    let identity = if is_on {
        archive.identity().await.map_err(|error| {
            Error::Refused(format!("{error}; to begin anew, run `leaseflow archive stop` first"))
        })?
    } else {
        archive
            .create_as(Identity { is_drill: shell.config.is_drill, ..Identity::default() })
            .await?
    };
    shell.uploads.check_may_write(&identity)?;
    if !is_on && archive.promoted().await?.is_some() {
        return Err(Error::Refused(CLAIMED.to_owned()));
    }
    archive.check_keeps_bases().await?;
    archive.shut_others_out().await.map(|()| identity)
}

/// That of its oldest base. An archive that does not say how long it keeps things must lose none.
async fn age_ms(archive: &Archive, wall_ms: u64) -> Result<u64, Error> {
    let stretches = archive.stretches(Timeline(0)).await?;
    Ok(stretches.first().map_or(0, |oldest| wall_ms.saturating_sub(oldest.base.good_from_ms)))
}

/// It first waits a little for a cut that has all which has been acknowledged. A guard ends with it.
pub(crate) async fn stop(
    shell: &Shell,
    Seen { revision, abandon_standby }: Seen,
    by: Option<TokenHash>,
) -> Result<Status, Problem> {
    check_is_not_replaced(shell).await?;
    let Progress { status, settings, archiving, .. } = current(shell).await;
    let seen = revision.unwrap_or(settings);
    let release = async || match shell.current_view().await?.guard_in_force() {
        Some(guard) => guarding::release(shell, guard, abandon_standby).await.map(Some),
        None => Ok(None),
    };
    // Before anything else, so that a stop which is refused has no effect.
    let mut released = if seen == settings { release().await? } else { None };
    let is_abandoned = matches!(released, Some(GuardRequest::Abandon(_)));
    if let Some(archiving) = archiving.as_ref().filter(|_| seen == settings && !is_abandoned) {
        timeout(CUT_TIMEOUT, cut_after(shell, archiving)).await.ok();
        timeout(END_TIMEOUT, mark_end(shell, archiving)).await.ok();
    } else if archiving.is_none()
        && released.is_none()
        && status.trouble.is_none()
        && forgotten(shell, settings).is_none()
    {
        return Ok(status);
    }
    let mut status = set(shell, None, Timeline::default(), seen, by).await?;
    // The keeper may have raised another guard until the archive was off.
    while status.is_guarded && status.url.is_none() {
        if released.is_none() {
            released = release().await?;
        }
        let request = released.take().map_or(ArchiveRequest::Status, ArchiveRequest::Guard);
        status = tell(shell, request).await.status;
    }
    Ok(status)
}

/// Names the last cut, and checks what its status will go on saying.
async fn mark_end(shell: &Shell, then: &Archiving) -> Option<()> {
    let Progress { archiving, written, status, .. } = tell(shell, ArchiveRequest::Status).await;
    let now = archiving.filter(|now| now.timeline == then.timeline)?;
    let archive = shell.uploads.open(&now).await.ok()?;
    archive.put(now.timeline, Name::End, [written?]).await.ok()?;
    let identity = Identity { keep_ms: status.keep_ms, ..archive.identity().await.ok()? };
    archive.change_identity(identity).await.ok()?;
    Audit::hurry(shell, &archive, now.timeline).await.ok()
}

async fn set(
    shell: &Shell,
    setting: Option<Setting>,
    after: Timeline,
    seen: u64,
    by: Option<TokenHash>,
) -> Result<Status, Problem> {
    let wanted = setting.clone().map(|Setting { url, keep_ms }| (url, keep_ms));
    let request = MetaRequest::Archive(ArchiveRequest::Set { setting, after, seen, by });
    match shell.ask_store(Request::Meta(request)).await {
        Reply::Archive(now) if now.status.url.clone().zip(now.status.keep_ms) == wanted => {
            Ok(now.status)
        }
        Reply::Archive(_) => Err(Problem::new(
            Code::BadRequest,
            "the archive was started or stopped meanwhile; run it again",
        )),
        Reply::Revoked => Err(wrong_or_revoked()),
        Reply::Refused(problem) => Err(problem),
        _ => Err(misfit()),
    }
}
