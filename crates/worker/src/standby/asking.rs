//! The standby's side of the [guard](leaseflow_protocol::guard): asking for one, and seeing it.

use std::convert::Infallible;
use std::time::Duration;

use leaseflow_archive::Error;
use leaseflow_promotion::GUARD_REQUEST_INTERVAL_MS;
use leaseflow_protocol::standby::{Following, StandbyRequest};
use leaseflow_protocol::time::TICK_MS;
use tokio::time::sleep;

use super::source::Source;

/// The first few looks come quickly, since a primary that lives answers within a second or two.
const EAGER_ROUNDS: u64 = 10;

/// Whether the standby may count on its primary's lease.
pub(super) async fn is_guarded(source: &Source<'_>, following: &Following) -> Result<bool, Error> {
    Ok(!following.wants_no_guard
        && source.archive.guard_marks().await?.is_guarded()
        && !source.archive.was_stopped().await?)
}

/// A standby that may only read the archive can follow it, so a failure here is no trouble.
pub(super) async fn keep(source: &Source<'_>) -> Infallible {
    let mut unguarded_rounds = 0;
    loop {
        let following = source.following().await;
        let is_guarded = ask(source, &following).await.unwrap_or_else(|error| {
            tracing::debug!("the standby cannot ask for a guard: {error}");
            following.is_guarded
        });
        if is_guarded != following.is_guarded {
            source.tell(StandbyRequest::Guarded(is_guarded)).await;
        }
        unguarded_rounds = if is_guarded { 0 } else { unguarded_rounds + 1 };
        let is_eager = (1..=EAGER_ROUNDS).contains(&unguarded_rounds);
        let pause_ms = if is_eager { TICK_MS } else { GUARD_REQUEST_INTERVAL_MS };
        sleep(Duration::from_millis(pause_ms)).await;
    }
}

async fn ask(source: &Source<'_>, following: &Following) -> Result<bool, Error> {
    if !following.wants_no_guard {
        source.archive.request_guard(rand::random()).await?;
    }
    is_guarded(source, following).await
}
