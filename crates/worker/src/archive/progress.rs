//! Asking the store how the archive stands, and getting past the archive's failures.

use std::convert::Infallible;
use std::time::Duration;

use leaseflow_archive::Error;
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::time::{Archiving, Tick, Timeline};
use tokio::time::sleep;

use crate::shell::Shell;

/// Between looks for the next cut.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub(super) async fn insist<Work: Future<Output = Result<Infallible, Error>>>(
    shell: &Shell,
    work: impl Fn() -> Work,
) {
    loop {
        let Err(error) = work().await;
        shell.uploads.note_failure(&error);
        sleep(RETRY_PAUSE).await;
    }
}

pub(crate) fn unless_damaged<T>(found: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    if matches!(found, Err(Error::Damaged(_))) { Ok(None) } else { found }
}

pub(crate) async fn current(shell: &Shell) -> Progress {
    tell(shell, ArchiveRequest::Status).await
}

pub(crate) async fn tell(shell: &Shell, request: ArchiveRequest) -> Progress {
    loop {
        let request = Request::Meta(MetaRequest::Archive(request.clone()));
        if let Reply::Archive(progress) = shell.ask_store(request).await {
            return *progress;
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub(super) async fn end_timeline(shell: &Shell, timeline: Timeline, reason: String) {
    let request = ArchiveRequest::Break(timeline, reason);
    shell.ask_store(Request::Meta(MetaRequest::Archive(request))).await;
}

/// Waits for the cut that has all which had run when `then` was made, unless its timeline ends first.
pub(super) async fn cut_after(shell: &Shell, then: &Archiving) -> Option<Tick> {
    loop {
        let Progress { archiving, written, .. } = tell(shell, ArchiveRequest::Status).await;
        archiving.filter(|now| now.timeline == then.timeline)?;
        if written >= Some(then.tick_max()) {
            return Some(then.tick_max());
        }
        sleep(POLL_INTERVAL).await;
    }
}
