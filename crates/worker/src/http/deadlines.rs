//! Deadlines for the calls that are not transactions, and so do not pass through the engine.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use leaseflow_protocol::request::{Code, Problem};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use super::reading;

pub(super) const STORE_IS_LATE: &str = "the store did not answer in time; check its status";

pub(super) fn deadline(headers: &HeaderMap) -> Result<Instant, Problem> {
    Ok(Instant::now() + Duration::from_millis(reading::timeout_ms(headers)?.into()))
}

pub(super) async fn by<T>(
    deadline: Instant,
    if_late: &str,
    work: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    timeout_at(deadline, work).await.unwrap_or_else(|_| Err(Problem::new(Code::Timeout, if_late)))
}

pub(super) async fn acquire(
    limit: &Arc<Semaphore>,
    deadline: Instant,
) -> Result<OwnedSemaphorePermit, Problem> {
    let waiting = async { Ok(limit.clone().acquire_owned().await.expect("it is never closed")) };
    by(deadline, "too many calls of this kind are under way; try again later", waiting).await
}
