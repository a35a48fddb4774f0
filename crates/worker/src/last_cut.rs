//! Having the archive take every commit before a worker stops, so that a clean stop leaves nothing
//! out, and a backlog that is only in its memory makes no gap.

use std::time::Duration;

use leaseflow_promotion::Flush;
use leaseflow_protocol::archive::ArchiveRequest;
use tokio::time::{Instant, sleep, timeout_at};

use crate::archive::progress::{POLL_INTERVAL, tell};
use crate::shell::Shell;

/// How long it waits with nothing getting on. Another worker could upload from its journal, but may be
/// about to stop too.
const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) async fn wait(shell: &Shell) {
    let is_archived = shell.standing.borrow().view.archive.is_some() && !shell.config.is_drill;
    if is_archived && flush(shell).await.is_none() {
        tracing::warn!(
            "stopping before the archive has the last commits, since it is not getting on"
        );
    }
}

async fn flush(shell: &Shell) -> Option<()> {
    let (mut flush, mut deadline, mut before) = (Flush::default(), Instant::now() + PATIENCE, None);
    loop {
        let progress = timeout_at(deadline, tell(shell, ArchiveRequest::Status)).await.ok()?;
        if flush.poll(&progress) {
            return Some(());
        }
        let (written, bytes) = (progress.written, shell.report().await.gauges.archive_bytes);
        if before.replace((written, bytes)).is_some_and(|it| written > it.0 || bytes < it.1) {
            deadline = Instant::now() + PATIENCE;
        }
        (Instant::now() < deadline).then_some(sleep(POLL_INTERVAL))?.await;
    }
}
