//! What an operator asks of a standby. None of it waits for the work, which the workers do by themselves.

use leaseflow_archive::{Archive, Error, Moment};
use leaseflow_promotion::{Showing, consent_needed};
use leaseflow_protocol::IdWindow;
use leaseflow_protocol::access::{TokenHash, TokenList, wrong_or_revoked};
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::load::{Load, LoadStage, LoadStep};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::{
    Consent, Follow, Followed, OUTRUN, Opening, Promotion, Stage, StandbyRequest, StandbyStatus,
};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};

use super::crossing::{self, Beyond, NO_BASE_YET};
use super::lanes::check_has_room;
use super::source::Source;
use super::{asking, seat, takeover};
use crate::archive::progress::{current, tell};
use crate::loader::Loader;
use crate::shell::Shell;

/// One that lasts is told again sooner than this.
const TROUBLE_SHOWN_MS: u64 = 15_000;
const PRIMARYS_TOKEN: &str = "this standby now has no such token of its own, but a promotion may \
                              bring the primary's; revoke it there, or here after the promotion";
const OWN_WINDOW: &str = "this cluster was given an id window, so it would refuse ids that the \
                          primary takes; make a new cluster the standby";

fn refusal(message: impl ToString) -> Problem {
    Problem::new(Code::BadRequest, message.to_string())
}

fn followed(view: &View) -> Option<(&Load, Followed)> {
    use LoadStage::{Ended, Ending, Loading};
    let load = view.load.as_deref().filter(|it| matches!(it.stage, Loading | Ending | Ended))?;
    Some((load, Followed::of(load)?))
}

pub(crate) async fn status(shell: &Shell) -> Result<StandbyStatus, Problem> {
    let view = shell.current_view().await?;
    let Some((&Load { stage: load, .. }, followed)) = followed(&view) else {
        let stage = if view.is_replaced() { Stage::Replaced } else { Stage::None };
        return Ok(StandbyStatus { stage, ..StandbyStatus::default() });
    };
    let Progress { standby, wall_ms, .. } = current(shell).await;
    let is_outrun = standby.trouble.as_ref().is_some_and(|(trouble, _)| trouble == OUTRUN);
    let (stage, has_every_commit) = match standby.promotion {
        Promotion::Asked if is_outrun => (Stage::Following, None),
        Promotion::Concluded { is_whole } if !load.is_closed() => {
            (Stage::Promoted, Some(is_whole && followed.opening != Some(Opening::Torn)))
        }
        Promotion::Concluded { .. } | Promotion::Asked => (Stage::Promoting, None),
        Promotion::Unasked if standby.latest_ms.is_some() => (Stage::Following, None),
        Promotion::Unasked => (Stage::Loading, None),
    };
    let parts_left = standby.released.saturating_sub(standby.loaded());
    let age_ms = |then_ms| load.is_closed().then(|| wall_ms.abs_diff(then_ms));
    let full = check_has_room(&view).err().filter(|_| load.is_closed());
    let told = standby.trouble.and_then(|(it, ms)| (age_ms(ms)? < TROUBLE_SHOWN_MS).then_some(it));
    Ok(StandbyStatus {
        stage,
        url: Some(followed.url),
        latest_ms: standby.latest_ms,
        lag_ms: standby.latest_ms.and_then(age_ms),
        parts_left,
        trouble: full.map(|it| it.message).or(told),
        is_guarded: standby.is_guarded && !standby.wants_no_guard && load.is_closed(),
        has_every_commit,
    })
}

pub(crate) async fn follow(
    shell: &Shell,
    Follow { url, unguarded }: &Follow,
    by: Option<TokenHash>,
) -> Result<StandbyStatus, Problem> {
    let (url, view) = (url.trim_end_matches('/'), shell.current_view().await?);
    match followed(&view).filter(|_| view.is_closed()) {
        Some((_, followed)) if followed.url == url => {
            if choose_guard(shell, *unguarded).await? && *unguarded {
                let archive = Archive::open_as(url, &followed.owner).await?;
                archive.withdraw_guard_request().await?;
            }
        }
        Some((_, other)) => return Err(refusal(format!("this cluster follows {}", other.url))),
        None => {
            let source = latest_of(url, view.id_window).await.map_err(refusal)?.source();
            choose_guard(shell, *unguarded).await?;
            Loader { shell, by }.take(LoadStep::Begin(source)).await?;
        }
    }
    status(shell).await
}

/// Says whether that is a change.
async fn choose_guard(shell: &Shell, wants_none: bool) -> Result<bool, Problem> {
    let is_change = current(shell).await.standby.wants_no_guard != wants_none;
    if is_change {
        tell(shell, ArchiveRequest::Standby(StandbyRequest::WantGuard(!wants_none))).await;
    }
    Ok(is_change)
}

async fn latest_of(url: &str, own: IdWindow) -> Result<Followed, Error> {
    let archive = Archive::open(url).await?;
    archive.is_claimed_by("").await?;
    // One that may not write yet can still follow. Its promotion asks again.
    if let Err(refusal @ Error::Refused(_)) = archive.check_creates_once().await {
        return Err(refusal);
    }
    let Moment { timeline, base, cut, .. } = archive.moment(None).await?;
    let theirs = cut.cut.id_window;
    if own.horizon_ms > theirs.horizon_ms
        && (own.length_ms != theirs.length_ms || !theirs.is_in_force())
    {
        return Err(Error::Refused(OWN_WINDOW.to_owned()));
    }
    Ok(Followed {
        url: url.to_owned(),
        owner: archive.owner().to_owned(),
        timeline,
        after: base.after,
        pages: base.pages.len() as u64,
        good_from: base.good_from,
        first_part: 0,
        opening: None,
    })
}

/// Fails if a promotion could bring a token of this name, which has just been revoked here.
pub(crate) async fn check_stays_revoked(
    shell: &Shell,
    lacks_it: impl Fn(&TokenList) -> bool,
) -> Result<(), Problem> {
    let view = shell.standing.borrow().view.clone();
    let Some((_, followed)) = followed(&view).filter(|_| view.is_standby()) else { return Ok(()) };
    let theirs = async { Archive::open_as(&followed.url, &followed.owner).await?.tokens().await };
    if theirs.await.is_ok_and(|theirs| lacks_it(&theirs)) {
        return Ok(());
    }
    Err(refusal(PRIMARYS_TOKEN))
}

/// It cannot be taken back, so whatever is known to stand in its way refuses it.
pub(crate) async fn promote(
    shell: &Shell,
    consent: Consent,
    by: Option<TokenHash>,
) -> Result<StandbyStatus, Problem> {
    let view = shell.current_view().await?;
    let Some((load, followed)) = followed(&view) else {
        return Err(refusal("this cluster is no standby; check --url"));
    };
    let progress = current(shell).await;
    let is_first = progress.standby.promotion == Promotion::Unasked;
    let adds_consent = progress.standby.promotion == Promotion::Asked && consent > Consent::None;
    if progress.standby.latest_ms.is_none() {
        return Err(refusal("it has no whole cut yet; see `leaseflow standby status`"));
    } else if is_first || adds_consent {
        let source = Source::open(shell, &followed, load.token).await.map_err(refusal)?;
        if is_first {
            check_has_room(&view)?;
            let checked = check_can_end(&source, &progress, consent).await;
            checked.map_err(|problem| refusal(problem.message))?;
        }
        let promote = ArchiveRequest::Standby(StandbyRequest::Promote(by));
        if shell.ask_store(Request::Meta(MetaRequest::Archive(promote))).await == Reply::Revoked {
            return Err(wrong_or_revoked());
        }
        source.archive.put_consent(&progress.owner, consent).await?;
    }
    match status(shell).await? {
        StandbyStatus { stage: Stage::Following, trouble: Some(why), .. } => Err(refusal(why)),
        status => Ok(status),
    }
}

async fn check_can_end(
    source: &Source<'_>,
    progress: &Progress,
    consent: Consent,
) -> Result<(), Problem> {
    let Source { archive, followed, .. } = source;
    let is_claimed = archive.is_claimed_by(&progress.owner).await?;
    seat::take(source).await?;
    archive.check_creates_once().await?;
    let Beyond { latest, base } = crossing::beyond(source).await?;
    let needed = consent_needed(asking::is_guarded(source, &progress.standby).await?);
    let needs_primary = consent < needed && !is_claimed;
    // Only a primary that still runs has what is beyond a gap with no base.
    let is_behind_a_gap = latest.is_some() && base.is_none();
    if needs_primary || is_behind_a_gap {
        let showing = takeover::showing(archive, latest.unwrap_or(followed.timeline)).await?;
        // A write that was under way as the archive stopped is no sign of a primary that will answer.
        match if archive.was_stopped().await? { Showing::Silent } else { showing } {
            Showing::Silent if needs_primary => {
                let progress = current(source.shell).await;
                return Err(refusal(takeover::consent_wanted(needed, &progress)));
            }
            Showing::Silent => {}
            _ if is_behind_a_gap => return Err(refusal(NO_BASE_YET)),
            Showing::FallsBehind(lag_ms) => {
                return Err(refusal(format!(
                    "the archive is {} s behind the primary, and falling further, so neither cluster \
                     would serve for long; see the primary's `leaseflow archive status`, and promote \
                     once its lag has stopped growing",
                    lag_ms / 1000
                )));
            }
            Showing::Lives => {}
        }
    }
    if base.is_some() {
        return Ok(());
    }
    let last = archive.last_cut(followed.timeline).await?;
    takeover::check_can_open(source, last.map_or(followed.good_from, |(tick, _)| tick)).await
}
