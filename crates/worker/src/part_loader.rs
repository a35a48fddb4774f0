//! Reading one part of an archive for a restore, so that its writes never cross the command's link.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_archive::{Archive, Error, Name, Part, StoredCut};
use leaseflow_protocol::load::LoadWrites;
use leaseflow_protocol::load_parts::{
    BATCHES_PER_PART_MAX, Origin, PartOrder, PartReport, PartTask,
};
use leaseflow_protocol::request::Problem;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::loader::Leave;
use crate::shell::Shell;

/// That of four large parts, each of which may have two hundred mebibytes in hand.
const WEIGHT_MAX: u32 = 4 * BATCHES_PER_PART_MAX;
/// Of a cut's objects. The rest is fetched twice more. 400,000 small commits a second make half of it.
const KEPT_BYTES_MAX: usize = 96 << 20;
/// With an archive that has been reached, and then fails.
const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct PartLoader {
    room: Semaphore,
    /// The last that was found to be right, which keeps its connections.
    opened: Mutex<Option<(Origin, Archive)>>,
}

impl Default for PartLoader {
    fn default() -> Self {
        Self { room: Semaphore::new(WEIGHT_MAX as usize), opened: Mutex::default() }
    }
}

impl PartLoader {
    pub(crate) async fn take(
        &self,
        shell: &Shell,
        order: PartOrder,
    ) -> Result<PartReport, Problem> {
        let PartOrder { origin, part, weight, task } = order;
        let _room = self.room.acquire_many(weight.clamp(1, BATCHES_PER_PART_MAX)).await;
        let archive = self.open(&origin).await?;
        let shards = shell.store.layout().shards().len();
        let record_groups = shell.store.groups().map_or(shards, |groups| groups.all().len());
        let mut report =
            PartReport { part: part.clone(), stored_bytes: 0, record_groups, queued: Vec::new() };
        let leave = match &task {
            PartTask::Check => {
                report.stored_bytes = archive.check_part(&origin, part).await?;
                return Ok(report);
            }
            PartTask::Read => None,
            PartTask::Load(source) => Some(Leave::ask(shell, source).await?),
        };
        let mut pieces =
            archive.pieces_keeping(origin.timeline, origin.after, part, KEPT_BYTES_MAX).await?;
        while let Some(Part { version, batches, queued, .. }) = pieces.try_next().await? {
            report.queued.extend(queued);
            let Some(leave) = &leave else { continue };
            let write = |it: LoadWrites| leave.write(version, it.into_writes());
            let batches = stream::iter(batches).map(Ok);
            batches.try_for_each_concurrent(BATCHES_PER_PART_MAX as usize, write).await?;
        }
        Ok(report)
    }

    async fn open(&self, origin: &Origin) -> Result<Archive, Error> {
        if let Some((_, archive)) = self.opened.lock().as_ref().filter(|it| it.0 == *origin) {
            return Ok(archive.clone());
        }
        let Origin { url, owner, timeline, end: (tick, unix_ms), .. } = origin;
        let archive = Archive::open_as(url, owner).await?;
        if archive.get::<StoredCut>(*timeline, Name::Cut(*tick)).await?.cut.unix_ms != *unix_ms {
            return Err(Error::Refused(format!("{url} is another copy of the archive here")));
        }
        let archive = archive.with_patience(PATIENCE);
        *self.opened.lock() = Some((origin.clone(), archive.clone()));
        Ok(archive)
    }
}
