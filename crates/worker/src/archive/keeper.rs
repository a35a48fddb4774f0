//! What the oldest worker does for the whole archive.
//!
//! It keeps nothing that the next could not learn from the store and the archive. Two at once write
//! the same cuts, and the first base that either writes stands.

use std::sync::Arc;
use std::time::Duration;

use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::time::Archiving;
use tokio::time::sleep;

use super::progress::{insist, tell};
use super::{audits, bases, cuts};
use crate::inbox::Standing;
use crate::shell::Shell;
use crate::standby::guarding;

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
            () = insist(shell, || cuts::keep(shell, &archiving)) => {}
            () = insist(shell, || audits::keep(shell, &archiving)) => {}
            () = insist(shell, || bases::keep(shell, &archiving)) => {}
            () = insist(shell, || guarding::keep(shell, &archiving)) => {}
            () = watch(shell) => {}
        }
        *shell.uploads.status.lock() = None;
    }
}

/// Keeps every worker ready to be the keeper.
pub(crate) async fn stand_by(shell: Arc<Shell>) {
    loop {
        let Standing { view, ready, .. } = shell.standing.borrow().clone();
        if let Some(archiving) = view.archive.as_ref().filter(|_| ready && !shell.config.is_drill) {
            let seen = shell.holder.witness(&shell, archiving).await;
            seen.unwrap_or_else(|error| shell.uploads.note_failure(&error));
        }
        sleep(STATUS_INTERVAL).await;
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
