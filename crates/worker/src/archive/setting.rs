//! Turning the archive on and off.

use std::time::Duration;

use leaseflow_archive::{Archive, Name};
use leaseflow_protocol::access::{TokenHash, wrong_or_revoked};
use leaseflow_protocol::archive::{ArchiveRequest, Progress, Setting, Status};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::time::{Archiving, Timeline};
use tokio::time::timeout;

use super::progress::{current, cut_after, tell};
use crate::shell::{Shell, misfit};

const KEEP_MS_MIN: u64 = 1000;
/// An archive that is out of reach must still be possible to stop.
const LAST_CUT_TIMEOUT: Duration = Duration::from_secs(4);
const END_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn start(
    shell: &Shell,
    mut setting: Setting,
    by: Option<TokenHash>,
) -> Result<Status, Problem> {
    let refused = |message: String| Err(Problem::new(Code::BadRequest, message));
    if setting.keep_ms < KEEP_MS_MIN {
        return refused(format!("an archive keeps at least {KEEP_MS_MIN} ms"));
    }
    setting.url.truncate(setting.url.trim_end_matches('/').len());
    let Progress { status, settings, .. } = current(shell).await?;
    if let Some(url) = status.url.filter(|url| *url != setting.url) {
        return refused(format!(
            "this cluster is archived to {url}; run `leaseflow archive stop` first"
        ));
    }
    let name = format!("{:032x}", rand::random::<u128>());
    let Progress { owner, .. } = tell(shell, ArchiveRequest::Name(name)).await;
    let timelines = async { Archive::create(&setting.url, &owner).await?.timelines().await };
    match timelines.await {
        Ok(mut timelines) => {
            set(shell, Some(setting), timelines.pop().unwrap_or_default(), settings, by).await
        }
        Err(error) => refused(error.to_string()),
    }
}

/// It first waits a little for a cut that has all which has been acknowledged.
pub(crate) async fn stop(shell: &Shell, by: Option<TokenHash>) -> Result<Status, Problem> {
    let Progress { status, settings, archiving, .. } = current(shell).await?;
    let Some(archiving) = archiving else { return Ok(status) };
    timeout(LAST_CUT_TIMEOUT, cut_after(shell, &archiving)).await.ok();
    timeout(END_TIMEOUT, mark_end(shell, &archiving)).await.ok();
    set(shell, None, archiving.timeline, settings, by).await
}

/// Nothing else names the last cut, so its loss would pass for an earlier end.
async fn mark_end(shell: &Shell, then: &Archiving) -> Option<()> {
    let Progress { archiving, written, .. } = tell(shell, ArchiveRequest::Status).await;
    let now = archiving.filter(|now| now.timeline == then.timeline)?;
    shell.uploads.open(&now).await.ok()?.put(now.timeline, Name::End, [written?]).await.ok()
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
