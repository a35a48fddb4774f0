//! Driving the standby's side of a promotion, which [`Takeover`] decides.

use std::time::Duration;

use leaseflow_archive::{Archive, Error, Name};
use leaseflow_promotion::{Prospect, Showing, Sight, Signs, Step, Takeover};
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::{AWAITED, Consent, LEASE_AWAITED, Promotion, StandbyRequest};
use leaseflow_protocol::time::{Tick, Timeline};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::crossing::{self, Beyond};
use super::duties::insist;
use super::lanes::check_has_room;
use super::source::Source;
use super::{asking, seat};
use crate::archive::progress::{POLL_INTERVAL, unless_damaged};
use crate::clock::steady_ms;
use crate::reads::records::write_back_every_journal;

/// A wait is told as a trouble each time that it has lasted so long.
const WAIT_TOLD_AFTER: Duration = Duration::from_secs(10);

/// Returns once the store has the last release.
pub(super) async fn conclude(source: &Source<'_>, name: &str) {
    let takeover = Mutex::<Takeover>::default();
    let attempt = || async {
        drive(source, name, &takeover).await.inspect_err(|_| takeover.lock().handle_failure())
    };
    insist(source.shell, attempt).await;
}

async fn drive(source: &Source<'_>, name: &str, takeover: &Mutex<Takeover>) -> Result<(), Problem> {
    let (mut before, mut told) = (None, Instant::now());
    loop {
        let progress = source.ask(ArchiveRequest::Status).await;
        if progress.standby.promotion > Promotion::Asked {
            return Ok(());
        }
        let (now_ms, sight) = (steady_ms(), look(source, &progress).await?);
        let step = takeover.lock().poll(now_ms, source.followed, &sight);
        let is_new = before.replace(step.clone()).as_ref() != Some(&step);
        let is_due = is_new || told.elapsed() > WAIT_TOLD_AFTER;
        if is_due {
            told = Instant::now();
        }
        let trouble = match step {
            Step::AwaitPrimary if is_due && !is_new => AWAITED.to_owned(),
            Step::AwaitConsent(needed) if is_due => consent_wanted(needed, &progress),
            Step::AwaitLease if is_due => LEASE_AWAITED.to_owned(),
            Step::AwaitPrimary | Step::AwaitConsent(_) | Step::AwaitLease | Step::AwaitLoading => {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            Step::Check(last) => {
                check_can_take_over(source, last).await?;
                continue;
            }
            Step::Claim => {
                source.archive.promote(name).await?;
                continue;
            }
            Step::Conclude(request) => {
                source.tell(request).await;
                continue;
            }
        };
        source.tell(StandbyRequest::Trouble(trouble)).await;
    }
}

/// Says what going on without a silent primary would lose, and how to allow that.
pub(super) fn consent_wanted(
    needed: Consent,
    Progress { standby, wall_ms, .. }: &Progress,
) -> String {
    let age_s = wall_ms.saturating_sub(standby.latest_ms.unwrap_or(*wall_ms)) / 1000;
    let how = match needed {
        Consent::PrimaryIsStopped => {
            "make sure that none of its workers runs or will start again, since it is not known to \
             have a lease, and run `leaseflow standby promote --accept-data-loss --primary-is-stopped`"
        }
        _ => "run `leaseflow standby promote --accept-data-loss`",
    };
    format!(
        "the primary is silent, and may have commits after the standby's last cut, which is {age_s} s \
         old; bring the primary back, or to lose those commits, {how}"
    )
}

async fn look(source: &Source<'_>, progress: &Progress) -> Result<Sight, Error> {
    let (archive, Progress { standby, owner, .. }) = (&source.archive, progress);
    let (is_claimed, consent, followed) = tokio::try_join!(
        archive.is_claimed_by(owner),
        archive.consent(owner),
        signs(archive, source.followed.timeline)
    )?;
    // After the claim, so that a guard which is lifted meanwhile is not counted on. And after the
    // signs, so that a primary which has moved on is not taken for a silent one.
    let (is_guarded, Beyond { latest, base }) =
        tokio::try_join!(asking::is_guarded(source, standby), crossing::beyond(source))?;
    let later = match latest {
        Some(latest) => Some(signs(archive, latest).await?),
        None => None,
    };
    Ok(Sight {
        followed,
        later,
        has_later_base: base.is_some(),
        is_claimed,
        is_guarded,
        consent,
        following: standby.clone(),
        ended_ms: steady_ms(),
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

/// Watches what the primary writes to a timeline.
pub(super) async fn showing(archive: &Archive, timeline: Timeline) -> Result<Showing, Error> {
    let mut prospect = Prospect::default();
    loop {
        if let Some(showing) = prospect.observe(steady_ms(), signs(archive, timeline).await?) {
            return Ok(showing);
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
