//! What a standby's oldest worker does for all: releasing parts, and tidying behind them.

use std::convert::Infallible;
use std::time::Duration;

use leaseflow_archive::{Name, StoredCut};
use leaseflow_protocol::IdWindow;
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::{Following, Promotion, StandbyRequest};
use leaseflow_protocol::store::{MetaRequest, Request};
use leaseflow_protocol::time::Tick;
use tokio::time::{Instant, sleep};

use super::duties::insist;
use super::source::Source;
use super::{asking, crossing, opening, reopening, seat, takeover};
use crate::archive::progress::POLL_INTERVAL;

/// So many cuts are asked for by name. Beyond them a listing is cheaper.
const PROBES_MAX: usize = 4;
/// Between listings, which find a cut that is missing.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// Each is a new view for every worker.
const HORIZON_STEPS_PER_WINDOW: u64 = 8;

pub(super) async fn lead(source: &Source<'_>) {
    if source.is_reopening() {
        insist(source.shell, || reopening::conclude(source)).await;
    } else {
        follow_until_concluded(source).await;
    }
    let following = until(source, |following| following.loaded() >= following.released).await;
    assert!(following.promotion > Promotion::Asked, "rule 22: no more parts are released");
    insist(source.shell, || opening::open(source, following.released)).await;
}

async fn follow_until_concluded(source: &Source<'_>) {
    let shell = source.shell;
    // Long before any claim, so that a store which goes back still knows that claim for its own.
    let name = ArchiveRequest::Name(format!("{:032x}", rand::random::<u128>()));
    let name = source.ask(name).await.owner;
    let promote = async {
        until(source, |following| following.promotion > Promotion::Unasked).await;
        takeover::conclude(source, &name).await;
    };
    tokio::select! {
        () = promote => {}
        _ = insist(shell, || release(source)) => {}
        _ = insist(shell, || tidy(source)) => {}
        _ = insist(shell, || crossing::watch(source)) => {}
        _ = seat::keep(source), if !shell.config.is_drill => {}
        _ = asking::keep(source), if !shell.config.is_drill => {}
    }
}

async fn until(source: &Source<'_>, condition: fn(&Following) -> bool) -> Following {
    loop {
        match source.following().await {
            following if condition(&following) => return following,
            _ => sleep(POLL_INTERVAL).await,
        }
    }
}

async fn release(source: &Source<'_>) -> Result<Infallible, Problem> {
    let Source { archive, followed, .. } = source;
    let (mut released, mut review_due) = (source.following().await.released, Instant::now());
    let probe = |tick: Tick| archive.find::<StoredCut>(followed.timeline, Name::Cut(tick));
    let gone = || format!("{} is not mounted, or has dropped what is followed", followed.url);
    loop {
        let (mut last, mut found) = (followed.cut_of(released), 0);
        while found < PROBES_MAX && probe(last.next()).await?.is_some() {
            (last, found) = (last.next(), found + 1);
        }
        if found == PROBES_MAX || Instant::now() >= review_due {
            let listed = archive.last_cut(followed.timeline).await?;
            let (listed, _) = listed.ok_or_else(|| Problem::new(Code::Unavailable, gone()))?;
            (last, review_due) = (listed.max(followed.good_from), Instant::now() + REVIEW_INTERVAL);
        }
        match followed.parts_through(last) {
            parts if parts > released => {
                released = source.tell(StandbyRequest::Release(parts)).await.released;
            }
            _ => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Says how far every lane has got, and lets the store drop what the primary's has.
async fn tidy(source: &Source<'_>) -> Result<Infallible, Problem> {
    let (followed, mut before) = (source.followed, 0);
    loop {
        sleep(POLL_INTERVAL).await;
        let loaded = source.following().await.loaded();
        if loaded == before || followed.cut_of(loaded) < followed.good_from {
            continue;
        }
        let cut = source.reach(followed.cut_of(loaded)).await?;
        if source.token_of(loaded) > source.token_of(std::mem::replace(&mut before, loaded)) {
            source.advance(loaded).await?;
        }
        follow_id_window(source, cut.id_window).await?;
    }
}

async fn follow_id_window(source: &Source<'_>, window: IdWindow) -> Result<(), Problem> {
    let view = source.shell.current_view().await?;
    let step_ms = window.length_ms.map_or(u64::MAX, |it| it / HORIZON_STEPS_PER_WINDOW);
    let is_due = view.id_window.length_ms != window.length_ms
        || window.horizon_ms.saturating_sub(view.id_window.horizon_ms) > step_ms;
    // Asked after the view, so that this loses to whoever is opening the cluster.
    if is_due && source.following().await.promotion <= Promotion::Asked {
        let set = MetaRequest::SetIdWindow { window, revision: view.revision, by: None };
        source.shell.ask_store(Request::Meta(set)).await;
    }
    Ok(())
}
