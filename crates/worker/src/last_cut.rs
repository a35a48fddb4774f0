//! Having the archive take every commit before a worker stops, so that a clean stop leaves nothing
//! out, and a backlog that is only in its memory makes no gap.

use std::time::Duration;

use leaseflow_promotion::Flush;
use leaseflow_protocol::archive::ArchiveRequest;
use tokio::time::{Instant, sleep, timeout_at};

use crate::archive::progress::{POLL_INTERVAL, tell};
use crate::inbox::Standing;
use crate::shell::Shell;

/// How long it waits with nothing getting on, if others could upload its commits from its journal.
const PATIENCE: Duration = Duration::from_secs(3);
/// The same, if they could not, or if its uploads may just be slow.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(60);
/// The engine keeps a backlog of this size in its journal, however old it is.
const JOURNALED_BYTES_MAX: usize = 4 << 20;

pub(crate) async fn wait(shell: &Shell) {
    let is_archived = shell.standing.borrow().view.archive.is_some() && !shell.config.is_drill;
    if is_archived && flush(shell).await.is_none() {
        tracing::warn!(
            "stopping before the archive has the last commits, since it is not getting on"
        );
    }
}

fn writes_cuts(shell: &Shell) -> bool {
    let Standing { view, tenure, .. } = &*shell.standing.borrow();
    view.live().next().is_some_and(|oldest| Some(oldest.tenure) == *tenure)
}

async fn flush(shell: &Shell) -> Option<()> {
    let (mut flush, mut moved, mut before) = (Flush::default(), Instant::now(), None);
    let (mut written, mut failures) = (None, 0);
    loop {
        let bytes = shell.report().await.gauges.archive_bytes;
        if before.replace((written, bytes)).is_none_or(|it| written > it.0 || bytes < it.1) {
            (moved, failures) = (Instant::now(), shell.uploads.failures.get());
        }
        let is_uploading =
            (bytes > 0 || writes_cuts(shell)) && shell.uploads.failures.get() == failures;
        let has_backlog = is_uploading || bytes > JOURNALED_BYTES_MAX;
        let deadline = moved + if has_backlog { BACKLOG_PATIENCE } else { PATIENCE };
        // With no store, nothing more can be reported as uploaded.
        let asked = if bytes > JOURNALED_BYTES_MAX { deadline } else { Instant::now() + PATIENCE };
        let progress = timeout_at(asked, tell(shell, ArchiveRequest::Status)).await.ok()?;
        if flush.poll(&progress) {
            return Some(());
        }
        written = progress.written;
        (Instant::now() < deadline).then_some(sleep(POLL_INTERVAL))?.await;
    }
}
