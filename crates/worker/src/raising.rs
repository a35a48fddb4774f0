//! Raising a cluster that is older than [the oldest version served](ClusterVersion::OLDEST_SERVED).
//!
//! This runs after the [succession](crate::succession), and before anything else may use the store. So
//! no other code of a worker meets an older version.
//!
//! 1. Wait until every node that answers speaks that version, and each group has a majority of those.
//! 2. Recover the tenures of earlier releases, whose workers have stopped.
//! 3. Shut those releases out, and raise the version, as [finalizing](crate::admin::upgrade) does.
//!
//! It goes no higher, so the last release can still be put back. Any worker may repeat any step.

use std::time::Duration;

use futures::future::join_all;
use leaseflow_engine::Redo;
use leaseflow_protocol::membership::{Member, Profile, View};
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use leaseflow_protocol::upgrade::Upgrade;
use leaseflow_protocol::version::ClusterVersion;
use tokio::time::{Instant, sleep};

use crate::reads::records::settle;
use crate::shell::{ask, current_view};

const TARGET: ClusterVersion = ClusterVersion::OLDEST_SERVED;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// Returns once the cluster is at a version that this release serves.
pub(crate) async fn raise_if_older(store: &dyn Store, profile: &Profile) {
    let (nonce, mut warned) = (rand::random(), Instant::now());
    loop {
        if let Ok(view) = current_view(store).await {
            if view.version >= TARGET {
                return;
            }
            if let Err(obstacle) = try_to_raise(store, &view, profile, nonce).await
                && warned.elapsed() >= WARNING_INTERVAL
            {
                warned = Instant::now();
                tracing::warn!(
                    "the cluster is at version {}, and this worker serves nothing until it has \
                     raised that to {TARGET}: {obstacle}",
                    view.version
                );
            }
        }
        // The membership service expires tenures, and takes its version, only as it logs an entry.
        ask(store, Request::Meta(MetaRequest::Clock)).await;
        sleep(RETRY_PAUSE).await;
    }
}

async fn try_to_raise(
    store: &dyn Store,
    view: &View,
    profile: &Profile,
    nonce: u64,
) -> Result<(), String> {
    let mut stores = store.health().await;
    // A node that is down learns of the version when it returns, so it holds up only a group that needs it.
    if !stores.iter().any(|it| it.lacks_majority) {
        stores.retain(|it| it.program.is_some());
    }
    let obstacles = Upgrade::of(view, &stores).obstacles_to(TARGET);
    if !obstacles.is_empty() {
        return Err(obstacles.join(". "));
    }
    let is_older = |member: &&Member| member.profile.program.versions.newest < TARGET;
    let recover = |it: &Member| settle(store, Redo::recovery(it.tenure, store.layout().clone()));
    // None of these is live, or it would have been an obstacle.
    join_all(view.members.iter().filter(is_older).map(recover)).await;
    // Only a member shows the store that some program speaks the version. This tenure runs nothing,
    // and the engine's first replaces it.
    if view.members.iter().all(|member| is_older(&member)) {
        ask(store, Request::Meta(MetaRequest::Begin { profile: profile.clone(), nonce })).await;
    }
    let floor = MetaRequest::RaiseVersionFloor { floor: TARGET, by: None };
    match ask(store, Request::Meta(floor)).await {
        Reply::Done => store.raise_version(TARGET).await.map_err(|error| error.to_string())?,
        Reply::Refused(problem) => return Err(problem.message),
        _ => return Err("the store's reply does not fit the request".to_owned()),
    }
    tracing::info!("raised the cluster from version {} to {TARGET}", view.version);
    Ok(())
}
