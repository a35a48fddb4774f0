//! What an operator asks of a standby. None of it waits for the work, which the workers do by themselves.

use std::time::Duration;

use futures::future::try_join3;
use leaseflow_archive::{Archive, Error, Moment};
use leaseflow_protocol::access::{TokenHash, wrong_or_revoked};
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::load::{LoadStage, LoadStep};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::{Followed, Promotion, Stage, StandbyRequest, StandbyStatus};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::time::{TICK_MS, Timeline};
use tokio::time::{Instant, sleep};

use super::leading::{SILENCE_MAX, STRANDED};
use crate::archive::progress::current;
use crate::loader::Loader;
use crate::shell::Shell;

/// One that lasts is told again sooner than this.
const TROUBLE_SHOWN_MS: u64 = 15_000;

fn refusal(message: impl ToString) -> Problem {
    Problem::new(Code::BadRequest, message.to_string())
}

async fn followed(shell: &Shell) -> Result<(LoadStage, Option<Followed>), Problem> {
    use LoadStage::{Ended, Ending, Loading};
    let load = shell.current_view().await?.load.unwrap_or_default();
    Ok((load.stage, Followed::of(&load).filter(|_| matches!(load.stage, Loading | Ending | Ended))))
}

pub(crate) async fn status(shell: &Shell) -> Result<StandbyStatus, Problem> {
    let (load, followed) = followed(shell).await?;
    let Some(followed) = followed else {
        let stage = if load == LoadStage::Replaced { Stage::Replaced } else { Stage::None };
        return Ok(StandbyStatus { stage, ..StandbyStatus::default() });
    };
    let Progress { standby, wall_ms, .. } = current(shell).await?;
    let (stage, has_every_commit) = match standby.promotion {
        Promotion::Concluded { is_whole } if !load.is_closed() => (Stage::Promoted, Some(is_whole)),
        Promotion::Concluded { .. } | Promotion::Asked => (Stage::Promoting, None),
        Promotion::Unasked if standby.latest_ms.is_some() => (Stage::Following, None),
        Promotion::Unasked => (Stage::Loading, None),
    };
    let age_ms = |then_ms| load.is_closed().then(|| wall_ms.saturating_sub(then_ms));
    Ok(StandbyStatus {
        stage,
        url: Some(followed.url),
        latest_ms: standby.latest_ms,
        lag_ms: standby.latest_ms.and_then(age_ms),
        parts_left: standby.released.saturating_sub(standby.loaded()),
        trouble: standby
            .trouble
            .and_then(|(it, told_ms)| (age_ms(told_ms)? < TROUBLE_SHOWN_MS).then_some(it)),
        has_every_commit,
    })
}

pub(crate) async fn follow(
    shell: &Shell,
    url: &str,
    by: Option<TokenHash>,
) -> Result<StandbyStatus, Problem> {
    let (url, (stage, followed)) = (url.trim_end_matches('/'), followed(shell).await?);
    match followed.filter(|_| stage.is_closed()) {
        Some(followed) if followed.url == url => {}
        Some(Followed { url, .. }) => return Err(refusal(format!("this cluster follows {url}"))),
        None => {
            let source = latest_of(url).await.map_err(refusal)?.source();
            Loader { shell, by }.take(LoadStep::Begin(source)).await?;
        }
    }
    status(shell).await
}

async fn latest_of(url: &str) -> Result<Followed, Error> {
    let archive = Archive::open(url).await?;
    archive.check_is_free_for("").await?;
    let Moment { timeline, base, .. } = archive.moment(None).await?;
    Ok(Followed {
        url: url.to_owned(),
        owner: archive.owner().to_owned(),
        timeline,
        after: base.after,
        pages: base.pages.len() as u64,
        good_from: base.good_from,
    })
}

/// It cannot be taken back, so whatever is known to stand in its way refuses it.
pub(crate) async fn promote(
    shell: &Shell,
    by: Option<TokenHash>,
) -> Result<StandbyStatus, Problem> {
    let (_, Some(followed)) = followed(shell).await? else {
        return Err(refusal("this cluster is no standby; check --url"));
    };
    let Progress { standby, owner, .. } = current(shell).await?;
    if standby.latest_ms.is_none() {
        return Err(refusal("it has no whole cut yet; see `leaseflow standby status`"));
    } else if standby.promotion == Promotion::Unasked {
        check_can_end(&followed, &owner).await.map_err(refusal)?;
        let promote = ArchiveRequest::Standby(StandbyRequest::Promote(by));
        if shell.ask_store(Request::Meta(MetaRequest::Archive(promote))).await == Reply::Revoked {
            return Err(wrong_or_revoked());
        }
    }
    status(shell).await
}

async fn check_can_end(followed: &Followed, name: &str) -> Result<(), Error> {
    let archive = Archive::open_as(&followed.url, &followed.owner).await?;
    archive.check_is_free_for(name).await?;
    let stranded = || Error::Refused(STRANDED.to_owned());
    // A later timeline with no base has nothing that a restore could keep either. But a primary that
    // still runs has all of it, and must not be stopped.
    let (timelines, last) = (archive.timelines(), archive.last_cut(followed.timeline));
    let (mut later, last, _) = try_join3(timelines, last, archive.tokens()).await?;
    later.retain(|timeline| *timeline > followed.timeline);
    for &timeline in &later {
        if !archive.bases(timeline).await?.is_empty() {
            return Err(stranded());
        }
    }
    if let Some(&latest) = later.last()
        && is_growing(&archive, latest).await?
    {
        return Err(stranded());
    }
    let (_, last) = last.ok_or_else(stranded)?;
    archive.code(followed.timeline, last.cut.deployment).await.map(drop)
}

/// Whether it gets a cut before its primary would be taken for dead.
async fn is_growing(archive: &Archive, timeline: Timeline) -> Result<bool, Error> {
    let last = async || archive.last_cut(timeline).await.map(|last| Some(last?.0));
    let (before, deadline) = (last().await?, Instant::now() + SILENCE_MAX);
    while Instant::now() < deadline {
        sleep(Duration::from_millis(TICK_MS)).await;
        if last().await? > before {
            return Ok(true);
        }
    }
    Ok(false)
}
