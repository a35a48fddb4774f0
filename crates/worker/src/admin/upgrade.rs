//! Finalizing an upgrade, which raises the [cluster's version](leaseflow_protocol::version).
//!
//! 1. See that every node speaks the new version. If one does not, nothing has changed.
//! 2. Have the membership service shut out workers of the previous release.
//! 3. Have the store shut out its nodes of that release, and then use the new version.
//! 4. Look for [ids with quotes](quoted_ids), and wait until every worker has heard.
//!
//! Each step may be repeated, by any worker, so one that is cut short is simply run again.

use std::time::Duration;

use leaseflow_protocol::access::{TokenHash, wrong_or_revoked};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::upgrade::Upgrade;
use tokio::time::sleep;

use crate::admin::{quoted_ids, rollout};
use crate::shell::{Shell, misfit};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(crate) async fn status(shell: &Shell) -> Result<Upgrade, Problem> {
    let (view, stores) = tokio::join!(shell.current_view(), shell.store.health());
    Ok(Upgrade::of(&view?, &stores))
}

pub(crate) async fn finalize(shell: &Shell, by: Option<TokenHash>) -> Result<Upgrade, Problem> {
    let ask = |request| shell.ask_store(Request::Meta(request));
    // What to say of an obstacle. A refusal promises that nothing has changed.
    let mut code = Code::UpgradePending;
    loop {
        let upgrade @ Upgrade { version, target, .. } = status(shell).await?;
        if !upgrade.obstacles.is_empty() {
            let obstacles = upgrade.obstacles.join(". ");
            let message = format!("the cluster stays at version {version}: {obstacles}");
            return Err(Problem::new(code, message));
        }
        if version == target {
            quoted_ids::look_for(shell).await?;
            rollout::complete(shell).await?;
            return Ok(upgrade);
        }
        code = Code::Unavailable;
        match ask(MetaRequest::RaiseVersionFloor { floor: target, by }).await {
            Reply::Done => match shell.store.raise_version(target).await {
                // The membership service takes its version from the next entry that it logs.
                Ok(()) => drop(ask(MetaRequest::Clock).await),
                Err(error) => tracing::warn!("the upgrade is not finalized yet: {error}"),
            },
            // A tenure of the previous release has yet to be recovered, or has just begun.
            Reply::Refused(_) => {}
            Reply::Revoked => return Err(wrong_or_revoked()),
            _ => return Err(misfit()),
        }
        sleep(RETRY_PAUSE).await;
    }
}
