//! Driving the standby's side of a promotion, which [`Takeover`] decides.

use std::time::Duration;

use leaseflow_archive::{Archive, Error, Name};
use leaseflow_promotion::{SILENCE_MS_MAX, Sight, Signs, Silence, Step, Takeover};
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::{AWAITED, Promotion, StandbyRequest};
use leaseflow_protocol::time::{Tick, Timeline};
use tokio::time::{Instant, sleep};

use super::crossing::{self, Beyond};
use super::lanes::check_has_room;
use super::seat;
use super::source::Source;
use crate::archive::progress::{POLL_INTERVAL, unless_damaged};
use crate::reads::records::write_back_every_journal;

/// A wait for the primary is told as a trouble each time that it has lasted so long.
const WAIT_TOLD_AFTER: Duration = Duration::from_secs(10);

/// Returns once the store has the last release.
pub(super) async fn conclude(source: &Source<'_>, name: &str) -> Result<(), Problem> {
    let (mut takeover, origin) = (Takeover::default(), Instant::now());
    let mut waiting_since = origin;
    loop {
        let progress = source.ask(ArchiveRequest::Status).await;
        if progress.standby.promotion > Promotion::Asked {
            return Ok(());
        }
        let now_ms = origin.elapsed().as_millis() as u64;
        let step = takeover.poll(now_ms, source.followed, &look(source, progress).await?);
        if step != Step::AwaitPrimary {
            waiting_since = Instant::now();
        }
        match step {
            Step::AwaitPrimary if waiting_since.elapsed() > WAIT_TOLD_AFTER => {
                source.tell(StandbyRequest::Trouble(AWAITED.to_owned())).await;
                waiting_since = Instant::now();
            }
            Step::AwaitPrimary | Step::AwaitLoading => sleep(POLL_INTERVAL).await,
            Step::Check(last) => check_can_take_over(source, last).await?,
            Step::Claim => source.archive.promote(name).await?,
            Step::Conclude(request) => drop(source.tell(request).await),
        }
    }
}

async fn look(source: &Source<'_>, progress: Progress) -> Result<Sight, Error> {
    let (archive, Progress { standby, owner, wall_ms, .. }) = (&source.archive, progress);
    let (is_claimed, followed) =
        tokio::try_join!(archive.is_claimed_by(&owner), signs(archive, source.followed.timeline))?;
    // Last, so that a primary which has moved on is not taken for a silent one.
    let Beyond { latest, base } = crossing::beyond(source).await?;
    let later = match latest {
        Some(latest) => Some(signs(archive, latest).await?),
        None => None,
    };
    let has_later_base = base.is_some();
    let may_cross = crossing::check_may_cross(source).await.is_ok();
    Ok(Sight {
        followed,
        later,
        has_later_base,
        may_cross,
        is_claimed,
        following: standby,
        wall_ms,
    })
}

/// A primary that lives replaces a pulse or an answer that is damaged.
async fn signs(archive: &Archive, timeline: Timeline) -> Result<Signs, Error> {
    let (cut, pulse, answer) = tokio::join!(
        archive.last_cut(timeline),
        archive.find(timeline, Name::Pulse),
        archive.find(timeline, Name::Replaced),
    );
    let cut = cut?.map(|(tick, stored)| (tick, stored.cut.unix_ms));
    Ok(Signs { timeline, cut, pulse: unless_damaged(pulse)?, answer: unless_damaged(answer)? })
}

/// Whether the primary writes to a timeline before it would be taken for dead.
pub(super) async fn lives_in(archive: &Archive, timeline: Timeline) -> Result<bool, Error> {
    let (mut silence, origin) = (Silence::default(), Instant::now());
    loop {
        let now_ms = origin.elapsed().as_millis() as u64;
        let silent_ms = silence.observe(now_ms, signs(archive, timeline).await?);
        if silence.was_broken() || silent_ms >= SILENCE_MS_MAX {
            return Ok(silence.was_broken());
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// What it takes to open at a cut and to serve, beside the parts.
pub(super) async fn check_can_open(source: &Source<'_>, last: Tick) -> Result<(), Problem> {
    let Source { shell, archive, followed, .. } = source;
    let code = async { archive.code(followed.timeline, source.cut(last).await?.deployment).await };
    let (identity, ..) = tokio::try_join!(archive.identity(), code, archive.tokens())?;
    let view = shell.current_view().await?;
    if let Some(old) =
        view.live().find(|it| Some(it.profile.program.versions.newest) < identity.version)
    {
        let why =
            format!("{} runs an earlier release than the primary; upgrade it", old.profile.name);
        return Err(Problem::new(Code::UpgradePending, why));
    }
    check_has_room(&view)
}

async fn check_can_take_over(source: &Source<'_>, last: Tick) -> Result<(), Problem> {
    seat::take(source).await?;
    // An idle primary's cuts are loaded even if most of the store's groups are down.
    write_back_every_journal(source.shell.store.as_ref()).await?;
    let loaded = source.following().await.loaded();
    source.advance(loaded).await?;
    source.check(loaded..source.followed.parts_through(last)).await?;
    check_can_open(source, last).await
}
