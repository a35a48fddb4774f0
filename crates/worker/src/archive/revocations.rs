//! Seeing a revocation into the archive, from which a restore or a promotion takes its tokens.

use std::time::Duration;

use leaseflow_archive::Error;
use leaseflow_net::access::tokens;
use tokio::time::sleep;

use crate::shell::Shell;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Ends once the archive has no token or issuer that the cluster lacks, or is off.
pub(crate) async fn until_archived(shell: &Shell) {
    while !is_archived(shell).await.unwrap_or(false) {
        sleep(POLL_INTERVAL).await;
    }
}

async fn is_archived(shell: &Shell) -> Result<bool, Error> {
    let Some(archiving) = shell.standing.borrow().view.archive.clone() else { return Ok(true) };
    let archived = shell.uploads.reach(&archiving).await?.tokens().await?;
    let good = tokens::read(&*shell.store).await;
    let is_harmless = |(hash, spec): &(_, _)| good.has(hash) || !tokens::is_restorable(spec);
    Ok(archived.tokens.iter().all(is_harmless)
        && archived.issuers.iter().all(|it| good.issuers.contains(it)))
}
