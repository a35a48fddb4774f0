//! Each worker's looks for a standby's claim, by which [`Lookout`] decides whether it serves.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use leaseflow_archive::Error;
use leaseflow_promotion::{Lookout, Service};
use leaseflow_protocol::guard::{Guard, LEASE_MS};
use leaseflow_protocol::load::Load;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::store::{MetaRequest, Request, Store};
use leaseflow_protocol::time::TICK_MS;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::clock::steady_ms;
use crate::shell::{Shell, ask, current_view};

/// A slow archive delays each pulse and each look, but does not space them out. Nor do calls that hang
/// keep the next from beginning while a lease lasts.
const CALLS_AT_ONCE_MAX: usize = (LEASE_MS / TICK_MS) as usize + 1;
const START_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The archive in which a standby would make its claim.
#[derive(Clone)]
pub(crate) struct Place {
    url: String,
    owner: String,
    is_guarded: bool,
}

impl Place {
    pub(crate) fn of(view: &View) -> Option<Self> {
        let guard = view.guard_in_force().map(|it| (&it.url, &it.owner));
        let (url, owner) = guard.or(view.archive.as_ref().map(|it| (&it.url, &it.owner)))?;
        Some(Self { url: url.clone(), owner: owner.clone(), is_guarded: guard.is_some() })
    }
}

/// They go on from one incarnation of the store to the next.
#[derive(Default)]
pub(crate) struct Looks {
    lookout: Mutex<Lookout>,
    is_claimed: watch::Sender<bool>,
    /// Where it was last told to look, which holds until the engine has a view.
    place: Mutex<Option<Place>>,
    /// The last URL that was seen to have this cluster's archive.
    owned: Mutex<String>,
    /// The owner of the archive in which it has read a claim.
    claimed_from: Mutex<Option<String>>,
    /// That of the store whose view it last looked by.
    creation: Mutex<Option<NonZeroU32>>,
}

impl Looks {
    pub(crate) fn service(&self, guard: Option<&Guard>) -> Service {
        self.lookout.lock().poll(steady_ms(), guard)
    }

    pub(crate) fn lease_age_ms(&self, guard: &Guard) -> u64 {
        self.lookout.lock().lease_age_ms(steady_ms(), guard)
    }

    pub(crate) fn is_claimed(&self) -> bool {
        *self.is_claimed.borrow()
    }

    /// A store that was created anew is another cluster's, of which the old archive says nothing.
    pub(crate) fn forget(&self) {
        let mut place = self.place.lock();
        *place = None;
        let mut lookout = Lookout::default();
        lookout.handle_tick(steady_ms());
        *self.lookout.lock() = lookout;
        self.owned.lock().clear();
        *self.claimed_from.lock() = None;
        self.is_claimed.send_replace(false);
    }

    /// The same, if `view` is of a later creation. A store that has gone back keeps its own.
    pub(crate) fn meet(&self, view: &View) {
        let before = std::mem::replace(&mut *self.creation.lock(), view.creation);
        if view.creation.is_some() && view.creation != before {
            self.forget();
        }
    }

    /// Waits for the look that a start or a freeze calls for, unless that is given up on.
    pub(crate) async fn until_looked(&self) {
        while self.service(None) == Service::Waiting {
            sleep(START_POLL_INTERVAL).await;
        }
    }

    pub(super) async fn until_claimed(&self) {
        self.is_claimed.subscribe().wait_for(|it| *it).await.ok();
    }
}

pub(crate) async fn keep(shell: Arc<Shell>) {
    let shell = &*shell;
    let tick = || async {
        shell.looks.lookout.lock().handle_tick(steady_ms());
        Ok(())
    };
    let stop = async {
        loop {
            shell.looks.until_claimed().await;
            tell_of_claim(&shell.looks, shell.store.as_ref()).await;
            shell.looks.is_claimed.subscribe().wait_for(|it| !*it).await.ok();
        }
    };
    tokio::join!(every(shell, TICK_MS, tick), every(shell, TICK_MS, || look(shell)), stop);
}

/// If it finds a claim, the store knows before any tenure begins.
pub(crate) async fn before_serving(shell: &Shell, store: &dyn Store, place: Place) {
    let claimed_from = shell.looks.claimed_from.lock().clone();
    if claimed_from.is_some_and(|owner| owner != place.owner) {
        shell.looks.forget();
    }
    let url = place.url.clone();
    if shell.looks.place.lock().replace(place).is_none_or(|before| before.url != url) {
        shell.looks.lookout.lock().handle_start(steady_ms());
    }
    tokio::select! {
        () = every(shell, TICK_MS, || look(shell)) => {}
        () = shell.looks.until_looked() => {}
    }
    if shell.looks.is_claimed() {
        tell_of_claim(&shell.looks, store).await;
    }
}

async fn look(shell: &Shell) -> Result<(), Error> {
    let (looks, began_ms, view) = (&shell.looks, steady_ms(), shell.standing.borrow().view.clone());
    looks.lookout.lock().handle_tick(began_ms);
    let has_view = view.revision > 0;
    if has_view {
        *looks.creation.lock() = view.creation;
        *looks.place.lock() = Place::of(&view);
    }
    let read = looks.place.lock().clone();
    let is_claimed = match &read {
        _ if view.is_replaced() => true,
        Some(read) if !shell.config.is_drill => has_claim(shell, read).await?,
        None if !has_view => return Ok(()),
        _ => false,
    };
    // It is held to the end, so that a claim which was forgotten meanwhile does not come back.
    let place = looks.place.lock();
    let is_another_clusters =
        place.as_ref().zip(read.as_ref()).is_some_and(|(now, then)| now.owner != then.owner);
    if is_another_clusters || !has_view && place.is_none() {
        return Ok(());
    }
    if is_claimed {
        if let Some(read) = &read {
            *looks.claimed_from.lock() = Some(read.owner.clone());
        }
        looks.is_claimed.send_replace(true);
    }
    looks.lookout.lock().handle_look(began_ms, read.as_ref().map(|it| &*it.url), is_claimed);
    Ok(())
}

/// It takes one round trip, and no right to write there.
async fn has_claim(shell: &Shell, place: &Place) -> Result<bool, Error> {
    let archive = shell.uploads.reach_at(&place.url, &place.owner).await?;
    let check_owner = async {
        // A bucket that is gone, or a proxy that has lost its way there, has no claim either.
        if place.is_guarded || *shell.looks.owned.lock() != place.url {
            archive.identity().await?;
            shell.looks.owned.lock().clone_from(&place.url);
        }
        Ok(())
    };
    Ok(tokio::try_join!(archive.promoted(), check_owner)?.0.is_some())
}

async fn tell_of_claim(looks: &Looks, store: &dyn Store) {
    while let Ok(view) = current_view(store).await
        && !view.is_replaced()
        && looks.is_claimed()
    {
        replace(store, view.load.unwrap_or_default().yielding()).await;
    }
}

pub(super) async fn replace(store: &dyn Store, load: Load) {
    tracing::warn!("this cluster's standby is being promoted, so it stops for good");
    let load = Box::new(Load { revision: load.revision + 1, ..load });
    ask(store, Request::Meta(MetaRequest::ReplaceLoad { load, tenures: 0, by: None })).await;
}

pub(super) async fn every<Call: Future<Output = Result<(), Error>>>(
    shell: &Shell,
    interval_ms: u64,
    call: impl Fn() -> Call,
) {
    let later = stream::repeat(Duration::from_millis(interval_ms)).then(sleep);
    let calls = stream::iter([()]).chain(later).map(|()| call());
    let mut results = std::pin::pin!(calls.buffer_unordered(CALLS_AT_ONCE_MAX));
    while let Some(result) = results.next().await {
        result.unwrap_or_else(|error| shell.uploads.note_failure(&error));
    }
}
