//! Stopping a primary for good, once its [standby](leaseflow_protocol::standby) is being promoted.

use std::convert::Infallible;
use std::time::Duration;

use leaseflow_archive::{Archive, Error, Name};
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::time::{Archiving, TICK_MS, Tick, Timeline};
use tokio::time::sleep;

use super::progress::{cut_after, tell};
use crate::loader::Loader;
use crate::shell::Shell;

pub(super) async fn watch(shell: &Shell, archiving: &Archiving) -> Result<Infallible, Error> {
    let archive = shell.uploads.open(archiving).await?;
    loop {
        if archive.promoted().await?.is_some() {
            stop(shell, &archive, archiving.timeline).await?;
        }
        sleep(Duration::from_millis(TICK_MS)).await;
    }
}

/// Closing ends this worker's tenure too, so whichever is the oldest next goes on from there.
async fn stop(shell: &Shell, archive: &Archive, timeline: Timeline) -> Result<(), Error> {
    match archive.find::<Option<Tick>>(timeline, Name::Replaced).await? {
        Some(Some(_)) => return Ok(()),
        Some(None) => {}
        None => archive.put(timeline, Name::Replaced, [None::<Tick>]).await?,
    }
    tracing::warn!("this cluster's standby is being promoted, so it stops for good");
    let closed = Loader { shell, by: None }.close_for_good().await;
    closed.map_err(|problem| Error::Unavailable(problem.message))?;
    let now = tell(shell, ArchiveRequest::Status).await.archiving;
    let Some(now) = now.filter(|now| now.timeline == timeline) else { return Ok(()) };
    archive.put(timeline, Name::Replaced, [cut_after(shell, &now).await]).await
}
