//! Seeing, before each write of cuts, that the archive is at its URL and is this cluster's to write.
//!
//! The rules are those of [`claim`](leaseflow_protocol::archive::claim). This carries them out.

use std::time::Instant;

use leaseflow_archive::{Archive, Error, Identity, Name, unless_lost};
use leaseflow_protocol::archive::claim::{Claim, Head, Verdict};
use leaseflow_protocol::archive::{ArchiveRequest, Progress, Setting};
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::version::ClusterVersion;
use parking_lot::Mutex;

use super::progress::{end_timeline, speaks, tell};
use crate::shell::Shell;

/// A worker's standing as the keeper of one archive. It outlasts timelines.
pub(super) struct Holder {
    pub url: String,
    keeper: u64,
    claim: Mutex<Claim>,
    began: Instant,
}

/// Leave to write some cuts, and then a head.
pub(super) struct Hold {
    timeline: Timeline,
    identity: Identity,
    head: Option<Head>,
    /// As read after that.
    progress: Progress,
}

impl Hold {
    /// Whether the archive ends before what was written to it, as an earlier copy of it does.
    pub(super) fn has_gone_back(&self) -> bool {
        let written = self.progress.written;
        let is_behind = |head: &Head| (head.timeline, head.last) < (self.timeline, written);
        written.is_some() && self.head.as_ref().map_or(self.identity.has_head, is_behind)
    }
}

impl Holder {
    pub(super) fn new(url: String) -> Self {
        Self { url, keeper: rand::random(), claim: Mutex::default(), began: Instant::now() }
    }

    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    /// `None` if nothing is to be written now.
    pub(super) async fn check(
        &self,
        shell: &Shell,
        archive: &Archive,
        timeline: Timeline,
    ) -> Result<Option<Hold>, Error> {
        let look = self.look(shell, archive, timeline).await;
        let hold = look.inspect_err(|_| self.claim.lock().handle_failure(self.now_ms()))?;
        let Progress { archiving, lineage, .. } = &hold.progress;
        let Some(now) = archiving.as_ref().filter(|now| now.timeline == timeline) else {
            return Ok(None);
        };
        if lineage.keeper() != Some(self.keeper) && !lineage.is_empty() {
            return Ok(None);
        }
        let verdict =
            self.claim.lock().judge(hold.head.as_ref(), (lineage, now.clock_ms), self.now_ms());
        let may_write = match verdict {
            Verdict::Write => true,
            Verdict::Wait => false,
            Verdict::Succeed => overtake(shell, archive, &hold, None).await?,
            Verdict::TakeBack(held) => overtake(shell, archive, &hold, Some(held)).await?,
            Verdict::Yield => {
                *self.claim.lock() = Claim::default();
                give_up(shell, &hold).await;
                false
            }
        };
        Ok(may_write.then_some(hold))
    }

    /// Begins this keeper's term, unless `progress` shows that it has.
    pub(super) async fn begin_term(&self, shell: &Shell, progress: &Progress) {
        let tenure = shell.standing.borrow().tenure;
        if let Some(tenure) = tenure.filter(|_| speaks(shell, ClusterVersion::AUDITS))
            && progress.lineage.keeper() != Some(self.keeper)
        {
            tell(shell, ArchiveRequest::Keep(tenure, self.keeper)).await;
        }
    }

    async fn look(
        &self,
        shell: &Shell,
        archive: &Archive,
        timeline: Timeline,
    ) -> Result<Hold, Error> {
        let (identity, head) = tokio::join!(archive.identity(), archive.head());
        let (head, progress) = (head?, tell(shell, ArchiveRequest::Status).await);
        let mut hold = Hold { timeline, identity: Identity::default(), head, progress };
        let found = match identity {
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(_) if !shell.config.is_drill && mend_identity(archive, &hold).await? => {
                Ok(Identity::default())
            }
            found => found,
        };
        let found = found.and_then(|it| shell.uploads.check_may_write(&it).map(|()| it));
        let trouble = found.as_ref().err().map(Error::to_string);
        if trouble != hold.progress.status.trouble && speaks(shell, ClusterVersion::AUDITS) {
            tell(shell, ArchiveRequest::Absent(timeline, trouble)).await;
        }
        hold.identity = found?;
        Ok(hold)
    }

    /// Call it once the cuts through `last` are written, and before the store is told so.
    pub(super) async fn write_head(
        &self,
        archive: &Archive,
        Hold { timeline, identity, head, progress }: Hold,
        last: Option<Tick>,
    ) -> Result<(), Error> {
        let Progress { lineage, archiving, written, status, .. } = progress;
        let has_head = !lineage.is_empty();
        if let Some(now) = archiving.filter(|_| has_head) {
            for count in head.map_or(0..=1, |head| head.count + 1..=head.count + 1) {
                let (lineage, clock_ms, last) = (lineage.clone(), now.clock_ms, last.max(written));
                archive.put_head(Head { count, lineage, clock_ms, timeline, last }).await?;
            }
            self.claim.lock().handle_written(timeline);
        }
        let wanted = Identity { keep_ms: status.keep_ms, has_head, ..identity };
        if wanted == identity { Ok(()) } else { archive.change_identity(wanted).await }
    }
}

/// Writes `archive.json` again if the rest is there, or if a bucket has been emptied. A folder that is
/// empty may only be unmounted, and a write that was under way may have put one object below it.
async fn mend_identity(archive: &Archive, hold: &Hold) -> Result<bool, Error> {
    let mut found = usize::from(hold.head.is_some());
    for name in hold.progress.written.map(Name::Cut).into_iter().chain([Name::Start]) {
        found += usize::from(unless_lost(archive.check(hold.timeline, name).await)?.is_some());
    }
    if found > 1 {
        return archive.put_identity(Identity::default()).await.map(|()| true);
    }
    Ok(!archive.is_folder() && archive.adopt().await.is_ok())
}

/// Says whether the timeline is later than all of a rival's, and else ends it for one that is.
async fn overtake(
    shell: &Shell,
    archive: &Archive,
    hold: &Hold,
    held: Option<Timeline>,
) -> Result<bool, Error> {
    let (own, mut others) = (hold.timeline, archive.timelines().await?);
    others.retain(|other| *other != own);
    others.extend(hold.head.as_ref().map(|head| head.timeline));
    for &other in others.iter().filter(|it| held.is_some_and(|held| **it > held)) {
        archive.disown(other).await?;
    }
    let Progress { archiving, status, settings, .. } = &hold.progress;
    // A store that was restored may have an older setting, and shards with times that its clock lacks.
    let is_restored = held.is_none() && speaks(shell, ClusterVersion::AUDITS);
    let rivals_ms = hold.head.as_ref().filter(|_| is_restored).map_or(0, |head| head.clock_ms);
    if is_restored && hold.identity.keep_ms > status.keep_ms {
        let setting = status.url.clone().zip(hold.identity.keep_ms);
        let setting = setting.map(|(url, keep_ms)| Setting { url, keep_ms });
        tell(shell, ArchiveRequest::Set { setting, after: own, seen: *settings, by: None }).await;
        return Ok(false);
    }
    let last = others.into_iter().max().unwrap_or_default();
    if last < own && archiving.as_ref().is_some_and(|now| now.clock_ms >= rivals_ms) {
        return Ok(true);
    }
    if speaks(shell, ClusterVersion::AUDITS) {
        tell(shell, ArchiveRequest::Overtake(own, (last, rivals_ms))).await;
    } else {
        end_timeline(shell, own, "the archive has a later timeline".to_owned()).await;
    }
    Ok(false)
}

async fn give_up(shell: &Shell, &Hold { timeline, ref progress, .. }: &Hold) {
    tracing::warn!("another copy of this cluster writes its archive, so this one turns it off");
    let request = match speaks(shell, ClusterVersion::AUDITS) {
        true => ArchiveRequest::Yield(timeline),
        false => ArchiveRequest::Set {
            setting: None,
            after: timeline,
            seen: progress.settings,
            by: None,
        },
    };
    tell(shell, request).await;
}
