//! Seeing, before each write of cuts, that the archive is at its URL and is this cluster's to write.
//!
//! The rules are those of [`claim`](leaseflow_protocol::archive::claim). This carries them out.

use leaseflow_archive::{Archive, Error, Identity, Name, unless_lost};
use leaseflow_protocol::archive::claim::{Claim, Head, NextHead, Verdict};
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::standby::Pulse;
use leaseflow_protocol::time::{Archiving, Tick, Timeline};
use leaseflow_protocol::version::ClusterVersion;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::progress::tell;
use crate::clock::steady_ms;
use crate::shell::Shell;
use crate::standby::guarding;

/// A store that is away for longer may have been restored elsewhere, and that cluster is no mere copy.
const FAILOVER_MS_MAX: u64 = 15 * 60_000;

/// A worker's standing as a keeper of the archive, now or later. It outlasts timelines.
pub(crate) struct Holder {
    keeper: u64,
    /// With the URL that it is for.
    claim: Mutex<(String, Claim)>,
    /// When this worker was last seen to serve.
    ready_ms: Mutex<u64>,
}

/// Leave to write some cuts, and then a head.
pub(super) struct Hold {
    timeline: Timeline,
    identity: Identity,
    head: Option<Head>,
    /// That of the head's timeline, if it is another.
    pulse: Option<Pulse>,
    /// As read after that.
    progress: Progress,
}

impl Hold {
    /// `None` until a keeper has begun a term.
    fn next_head(&self, last: Option<Tick>) -> Option<Head> {
        let Progress { lineage, archiving, written, .. } = &self.progress;
        Some(Head {
            count: self.head.as_ref().map_or(0, |head| head.count) + 1,
            lineage: lineage.clone(),
            clock_ms: archiving.as_ref().filter(|_| !lineage.is_empty())?.clock_ms,
            timeline: self.timeline,
            last: last.max(*written),
        })
    }

    /// Whether the archive ends before what was written to it, as an earlier copy of it does.
    pub(super) async fn has_gone_back(&self, archive: &Archive) -> Result<bool, Error> {
        let Some(written) = self.progress.written else { return Ok(false) };
        let Some(head) = &self.head else { return Ok(self.identity.has_head) };
        if head.timeline != self.timeline || head.last >= Some(written) {
            return Ok(head.timeline < self.timeline);
        }
        // An earlier head that was sent twice may just have landed late.
        Ok(archive.loss_of(self.timeline, Name::Cut(written)).await?.is_some())
    }

    /// Whether every program that can open the archive looks for a hole among its last cuts.
    pub(super) fn lets_cuts_overlap(&self) -> bool {
        self.identity.version >= Some(ClusterVersion::OVERLAPPING_CUTS)
    }
}

impl Holder {
    pub(crate) fn new() -> Self {
        Self { keeper: rand::random(), claim: Mutex::default(), ready_ms: Mutex::default() }
    }

    /// Takes on what this worker knew in its store's last incarnation.
    pub(crate) fn inherit(&self, former: &Self) {
        let (ready_ms, (url, claim)) = (*former.ready_ms.lock(), &*former.claim.lock());
        if steady_ms() < ready_ms + FAILOVER_MS_MAX {
            *self.ready_ms.lock() = ready_ms;
            *self.claim_to(url) = claim.inherited();
        }
    }

    fn claim_to(&self, url: &str) -> MappedMutexGuard<'_, Claim> {
        let mut known = self.claim.lock();
        if known.0 != url {
            *known = (url.to_owned(), Claim::default());
        }
        MutexGuard::map(known, |(_, claim)| claim)
    }

    /// Sees its cluster write each timeline, since any worker may be the keeper after a pause.
    pub(super) async fn witness(&self, shell: &Shell, archiving: &Archiving) -> Result<(), Error> {
        *self.ready_ms.lock() = steady_ms();
        let is_known = self.claim_to(&archiving.url).holds(archiving.timeline);
        if is_known {
            return Ok(());
        }
        let Some(head) = shell.uploads.reach(archiving).await?.head().await? else { return Ok(()) };
        let progress = tell(shell, ArchiveRequest::Status).await;
        if head.timeline == archiving.timeline && is_own(Some(&head), &progress) {
            self.claim_to(&archiving.url).handle_written(head);
        }
        Ok(())
    }

    /// `None` if nothing is to be written now.
    pub(super) async fn check(
        &self,
        shell: &Shell,
        archive: &Archive,
        &Archiving { ref url, timeline, .. }: &Archiving,
    ) -> Result<Option<Hold>, Error> {
        let look = self.look(shell, archive, timeline).await;
        let hold = look.inspect_err(|_| self.claim_to(url).handle_failure(steady_ms()))?;
        if !self.keeps(timeline, &hold.progress) {
            return Ok(None);
        }
        let found = (hold.head.as_ref(), hold.pulse);
        let verdict = self.claim_to(url).judge(found, &hold.progress, steady_ms());
        let may_write = match verdict {
            Verdict::Write => true,
            Verdict::Wait => false,
            Verdict::Succeed => overtake(shell, archive, &hold, None).await?,
            Verdict::TakeBack(held) => overtake(shell, archive, &hold, Some(held)).await?,
            Verdict::Yield => {
                guarding::recall(shell, archive).await?;
                *self.claim_to(url) = Claim::default();
                give_up(shell, timeline).await;
                false
            }
        };
        let may_write = may_write && self.announce(shell, &hold).await;
        if may_write { mark(shell, archive, hold).await.map(Some) } else { Ok(None) }
    }

    fn keeps(&self, timeline: Timeline, Progress { archiving, lineage, .. }: &Progress) -> bool {
        archiving.as_ref().is_some_and(|now| now.timeline == timeline)
            && lineage.keeper() == Some(self.keeper)
    }

    /// Tells the store of the next head, and says whether this keeper may still write it.
    async fn announce(&self, shell: &Shell, &Hold { timeline, ref head, .. }: &Hold) -> bool {
        let request =
            ArchiveRequest::Announce(timeline, NextHead::after(head.as_ref(), self.keeper));
        self.keeps(timeline, &tell(shell, request).await)
    }

    /// Begins this keeper's term, unless `progress` shows that it has.
    pub(super) async fn begin_term(&self, shell: &Shell, progress: &Progress) {
        let tenure = shell.standing.borrow().tenure;
        if let Some(tenure) = tenure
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
        let (head, mut pulse) = (head?, None);
        if let Some(other) = head.as_ref().map(|it| it.timeline).filter(|it| *it != timeline) {
            pulse = unless_lost(archive.get(other, Name::Pulse).await)?;
        }
        let progress = tell(shell, ArchiveRequest::Status).await;
        let mut hold = Hold { timeline, identity: Identity::default(), head, pulse, progress };
        let found = match identity {
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(_) if !shell.config.is_drill && mend_identity(archive, &hold).await? => {
                Ok(Identity::default())
            }
            found => found,
        };
        let found = found.and_then(|it| shell.uploads.check_may_write(&it).map(|()| it));
        let trouble = found.as_ref().err().map(Error::to_string);
        if trouble != hold.progress.status.trouble {
            tell(shell, ArchiveRequest::Absent(timeline, trouble)).await;
        }
        hold.identity = found?;
        if hold.head.is_none() {
            hold.head = stand_in(archive, &hold.identity, &hold.progress).await?;
        }
        Ok(hold)
    }

    /// Call it once the cuts through `last` are written, and before the store is told so.
    pub(super) async fn write_head(
        &self,
        archive: &Archive,
        hold: Hold,
        last: Option<Tick>,
    ) -> Result<(), Error> {
        let (next, Hold { identity, head, progress, .. }) = (hold.next_head(last), hold);
        if let Some((next, now)) = next.zip(progress.archiving) {
            if head.is_none_or(|head| head.lineage.is_empty()) {
                archive.put_head(Head { count: 0, ..next.clone() }).await?;
            }
            archive.put_head(next.clone()).await?;
            self.claim_to(&now.url).handle_written(next);
        }
        let has_head = !progress.lineage.is_empty();
        let wanted = Identity { keep_ms: progress.status.keep_ms, has_head, ..identity };
        if wanted == identity { Ok(()) } else { archive.change_identity(wanted).await }
    }
}

/// Writes what must come before any cut: the cluster's version, and whose the timeline is.
async fn mark(shell: &Shell, archive: &Archive, mut hold: Hold) -> Result<Hold, Error> {
    let version = shell.standing.borrow().view.version;
    if hold.identity.version < Some(version) {
        hold.identity.version = Some(version);
        archive.change_identity(hold.identity.clone()).await?;
    }
    if hold.head.as_ref().is_none_or(|head| head.timeline != hold.timeline) {
        archive.put(hold.timeline, Name::FirstHead, hold.next_head(None)).await?;
    }
    Ok(hold)
}

/// Whether this cluster wrote `head`, which was read before `progress`.
pub(crate) fn is_own(head: Option<&Head>, progress: &Progress) -> bool {
    progress.archiving.is_some() && head.is_some_and(|head| !progress.is_behind(head))
}

/// A rival's head for an archive that has lost both of its own, if the store never heard of its last cut.
pub(super) async fn stand_in(
    archive: &Archive,
    identity: &Identity,
    Progress { archiving, written, status, .. }: &Progress,
) -> Result<Option<Head>, Error> {
    if !identity.has_head {
        return Ok(None);
    }
    let is_known = |(head, date_ms): &(Head, u64)| match archiving {
        Some(now) if now.timeline == head.timeline => head.last <= *written,
        _ => Some(*date_ms) <= status.latest_ms,
    };
    Ok(archive.head_at_last_cut().await?.filter(|last| !is_known(last)).map(|(head, _)| head))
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
    // Under a guard, a standby's claim may have been deleted with the rest.
    Ok(!archive.is_folder() && !hold.progress.status.is_guarded && archive.adopt().await.is_ok())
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
        let first: Option<Head> = unless_lost(archive.get(other, Name::FirstHead).await)?;
        // Not by its count, which may be from before the heads were lost.
        let Progress { archiving, lineage, .. } = tell(shell, ArchiveRequest::Status).await;
        if !first.zip(archiving).is_some_and(|(it, now)| lineage.has_written(&it, now.clock_ms)) {
            archive.disown(other).await?;
        }
    }
    let archiving = &hold.progress.archiving;
    // A store that was restored may have shards with times that its clock lacks.
    let rivals_ms = hold.head.as_ref().filter(|_| held.is_none()).map_or(0, |head| head.clock_ms);
    let last = others.into_iter().max().unwrap_or_default();
    if last < own && archiving.as_ref().is_some_and(|now| now.clock_ms >= rivals_ms) {
        return Ok(true);
    }
    tell(shell, ArchiveRequest::Overtake(own, (last, rivals_ms))).await;
    Ok(false)
}

async fn give_up(shell: &Shell, timeline: Timeline) {
    tracing::warn!(
        "this store is behind its archive, so that is turned off; see `leaseflow archive status`"
    );
    tell(shell, ArchiveRequest::Yield(timeline)).await;
}
